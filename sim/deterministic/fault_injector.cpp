#include "sim/deterministic/fault_injector.hpp"

#include "sim/deterministic/controller_process.hpp"

namespace ras::sim::deterministic {

FaultInjector::FaultInjector(World& world)
    : world_(world),
      random_(world.random),
      mean_interval_(random_.draw_one_of<Duration>({1500ms, 4s, 4s, 12s})) {
  const double share = random_.draw_one_of({0.1, 0.3, 0.3, 1.0});
  for (std::size_t kind = 0; kind < fault_kind_names.size(); ++kind) {
    if (random_.draw_chance(share)) {
      enabled_kinds_.push_back(static_cast<FaultKind>(kind));
    }
  }
}

void FaultInjector::start() {
  world_.scheduler.schedule_after(random_.draw_duration(0s, 2 * mean_interval_), [this] {
    if (!is_stopped_) {
      select_process(random_.draw_one_of({Role::controller, Role::substation})).back_up_disk();
      inject_fault();
      start();
    }
  });
}

void FaultInjector::inject_around(TimePoint time) {
  while (random_.draw_chance(0.35)) {
    const Duration offset = random_.draw_log_duration(1ms, 1500ms);
    world_.scheduler.schedule_at(time + (random_.draw_chance(0.5) ? offset : -offset),
                                 [this] { inject_fault(); });
  }
}

void FaultInjector::stop() {
  is_stopped_ = true;
  for (const auto& [index, end_fault] : std::exchange(fault_endings_, {})) {
    end_fault();
  }
}

void FaultInjector::inject_fault() {
  if (is_stopped_ || enabled_kinds_.empty()) {
    return;
  }
  const FaultKind kind = enabled_kinds_[random_.draw_index(enabled_kinds_.size())];
  const Duration duration = random_.draw_chance(0.15) ? random_.draw_duration(8s, 16s)
                                                      : random_.draw_log_duration(20ms, 6s);
  world_.log("FAULT {} for {} ms", fault_kind_names[static_cast<std::size_t>(kind)],
             duration / 1ms);
  const std::size_t index = world_.trace.faults.size();
  world_.trace.faults.push_back({kind, world_.get_time(), world_.get_time() + duration});
  if (Action end_fault = start_fault(kind)) {
    fault_endings_[index] = std::move(end_fault);
    world_.scheduler.schedule_after(duration, [this, index] {
      if (const auto ending = fault_endings_.extract(index)) {
        ending.mapped()();
      }
    });
  }
}

Action FaultInjector::start_fault(FaultKind kind) {
  const std::vector<Process*> processes = select_processes();
  const auto set_temporarily = [&](auto set_value, auto faulty_value, auto normal_value) -> Action {
    const auto set_all = [processes, set_value](auto value) {
      for (Process* const process : processes) {
        (process->*set_value)(value);
      }
    };
    set_all(faulty_value);
    return [=] { set_all(normal_value); };
  };
  switch (kind) {
    case FaultKind::kill:
      return stop_processes(processes, DiskContent::intact);
    case FaultKind::pause:
      return set_temporarily(&Process::set_paused, true, false);
    case FaultKind::power_loss:
      return stop_processes(list_processes(Role::controller), DiskContent::intact);
    case FaultKind::lost_disk:
      return stop_processes(processes, random_.draw_one_of({DiskContent::old, DiskContent::empty}));
    case FaultKind::slow_disk:
      return set_temporarily(&Process::set_sync_time, random_.draw_log_duration(50ms, 4s),
                             Process::normal_sync_time);
    case FaultKind::full_disk:
      return set_temporarily(&Process::set_disk_full, true, false);
    case FaultKind::partition:
      return block_paths(processes, PathFilter::everything);
    case FaultKind::loss_storm:
      world_.network.change_loss_storm(1);
      return [this] { world_.network.change_loss_storm(-1); };
    case FaultKind::missed_push:
      return block_paths(processes, PathFilter::table_fragments);
    case FaultKind::clock_step:
    case FaultKind::wrong_clock_start:
      return skew_clock(kind == FaultKind::wrong_clock_start);
    case FaultKind::replay:
      world_.network.replay_messages(world_.get_time() - random_.draw_log_duration(200ms, 12s),
                                     world_.get_time(), std::nullopt);
      return {};
    case FaultKind::replay_at_past_time:
      return replay_at_past_time();
    case FaultKind::jammed_breakers:
      return jam_breakers();
    case FaultKind::false_signal:
      world_.plant.send_false_signal(random_.draw_index(world_.model.contingencies.size()));
      return {};
  }
  return {};
}

void FaultInjector::restart_process(Process& process, DiskContent disk) {
  std::uint32_t lost_disk_count = 0;
  for (std::uint32_t index = 0; index < world_.layout.controller_count; ++index) {
    lost_disk_count += get_controller_process(world_, index).may_lack_commits() ? 1 : 0;
  }
  const bool must_keep_disk = process.get_id().role == Role::controller &&
                              lost_disk_count >= world_.layout.controller_count / 2;
  process.start(must_keep_disk ? DiskContent::intact : disk);
}

Action FaultInjector::stop_processes(const std::vector<Process*>& processes, DiskContent disk) {
  std::ranges::for_each(processes, &Process::kill);
  return [this, processes, disk] {
    for (Process* const process : processes) {
      restart_process(*process, disk);
    }
  };
}

Action FaultInjector::block_paths(const std::vector<Process*>& processes, PathFilter filter) {
  const bool is_partition = filter == PathFilter::everything;
  const Planes planes =
      is_partition
          ? random_.draw_one_of({Planes::a, Planes::b, Planes::both, Planes::both, Planes::both})
          : Planes::both;
  const bool blocks_outgoing = is_partition && random_.draw_chance(0.75);
  const bool blocks_incoming = !blocks_outgoing || random_.draw_chance(0.67);
  const bool spares_field_nodes = random_.draw_chance(0.25);
  std::vector<std::pair<NodeIndex, NodeIndex>> paths;
  for (const Process* const process : processes) {
    world_.log("{} is cut off: planes {}, outgoing {}, incoming {}, from controllers only {}",
               to_string(process->get_id()), static_cast<int>(planes), blocks_outgoing,
               blocks_incoming, spares_field_nodes);
    const NodeIndex inside = world_.trace.numbering.get_index(process->get_id());
    const std::size_t end =
        spares_field_nodes ? world_.layout.controller_count : world_.processes.size();
    for (NodeIndex outside = 0; outside < end; ++outside) {
      if (is_partition && std::ranges::count(processes, world_.processes[outside].get()) > 0) {
        continue;
      }
      if (blocks_outgoing) {
        paths.emplace_back(inside, outside);
      }
      if (blocks_incoming) {
        paths.emplace_back(outside, inside);
      }
    }
  }
  const auto change_blocks = [this, paths, planes, filter](int change) {
    for (const auto& [from, to] : paths) {
      world_.network.change_block(from, to, planes, filter, change);
    }
  };
  change_blocks(1);
  return [change_blocks] { change_blocks(-1); };
}

Action FaultInjector::skew_clock(bool restarts_process) {
  const Role role = random_.draw_one_of({Role::controller, Role::detector, Role::substation});
  Process& process =
      role == Role::controller ? world_.get_process({role, 0}) : select_process(role);
  process.set_wall_clock_error(random_.draw_one_of<Duration>({-37s, -1s, 1s, 37s}));
  if (restarts_process) {
    process.kill();
    process.start();
  }
  return [&process] { process.set_wall_clock_error(0s); };
}

Action FaultInjector::replay_at_past_time() {
  const auto& detections = world_.trace.detections;
  if (detections.empty()) {
    return {};
  }
  // The worst case for at-most-once: the replayed event is live again on the restarted clock.
  const TimePoint detected_at = detections[random_.draw_index(detections.size())].time;
  Process& process = select_process(Role::substation);
  process.set_wall_clock_error(detected_at + 90ms - world_.get_time());
  process.kill();
  process.start();
  world_.network.replay_messages(detected_at, detected_at + 50ms,
                                 world_.trace.numbering.get_index(process.get_id()));
  return [&process] { process.set_wall_clock_error(0s); };
}

Action FaultInjector::jam_breakers() {
  FeederSet feeders;
  const double share = random_.draw_one_of({0.05, 0.2});
  for (FeederId feeder = 0; feeder < world_.model.feeders.size(); ++feeder) {
    feeders[feeder] = random_.draw_chance(share);
  }
  world_.plant.set_jammed_feeders(feeders);
  return [this] { world_.plant.set_jammed_feeders({}); };
}

std::vector<Process*> FaultInjector::list_processes(Role role) const {
  std::vector<Process*> processes;
  for (const auto& process : world_.processes) {
    if (process->get_id().role == role) {
      processes.push_back(process.get());
    }
  }
  return processes;
}

Process& FaultInjector::select_process(Role role) {
  const std::vector<Process*> processes = list_processes(role);
  return *processes[random_.draw_index(processes.size())];
}

std::vector<Process*> FaultInjector::select_processes() {
  const Role role = random_.draw_one_of({Role::controller, Role::detector, Role::substation});
  if (role == Role::controller && random_.draw_chance(0.4)) {
    for (std::uint32_t index = 0; index < world_.layout.controller_count; ++index) {
      ControllerProcess& process = get_controller_process(world_, index);
      if (process.is_running() &&
          process.get_controller()->get_consensus_status().is_ready_leader) {
        return {&process};
      }
    }
  }
  if (random_.draw_chance(0.5)) {
    return {&select_process(role)};
  }
  const bool mixes_roles = random_.draw_chance(0.3);
  std::vector<Process*> processes;
  for (const auto& process : world_.processes) {
    if ((mixes_roles || process->get_id().role == role) && random_.draw_chance(0.35)) {
      processes.push_back(process.get());
    }
  }
  return processes;
}

}  // namespace ras::sim::deterministic
