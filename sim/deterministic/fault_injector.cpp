#include "sim/deterministic/fault_injector.hpp"

#include "sim/deterministic/controller_process.hpp"
#include "sim/deterministic/process_selector.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr Duration min_fault_duration = 20ms;
constexpr Duration max_fault_duration = 16s;

}  // namespace

FaultInjector::FaultInjector(World& world, FaultMix mix)
    : world_(world), random_(world.random), profile_(draw_fault_profile(random_, mix)) {}

void FaultInjector::start() {
  world_.scheduler.schedule_after(random_.draw_duration(0s, 2 * profile_.mean_interval), [this] {
    if (!is_stopped_) {
      select_process(world_, random_.draw_one_of({Role::controller, Role::substation}))
          .back_up_disk();
      inject_random_fault();
      start();
    }
  });
}

void FaultInjector::inject_around(std::span<const PlannedEvent> burst) {
  const TimePoint time = burst.front().time;
  while (random_.draw_chance(0.35)) {
    const Duration offset = random_.draw_log_duration(1ms, 1500ms);
    world_.scheduler.schedule_at(time + (random_.draw_chance(0.5) ? offset : -offset),
                                 [this] { inject_random_fault(); });
  }
  for (const std::size_t index : std::exchange(spanning_faults_, {})) {
    world_.scheduler.schedule_at(time + random_.draw_duration(-200ms, 100ms),
                                 [this, index] { end_fault(index); });
  }
  for (const FaultPattern& pattern : profile_.patterns) {
    if (random_.draw_chance(pattern.probability)) {
      schedule_pattern(pattern,
                       burst[random_.draw_chance(0.5) ? 0 : random_.draw_index(burst.size())]);
    }
  }
}

void FaultInjector::schedule_pattern(const FaultPattern& pattern, const PlannedEvent& event) {
  const Duration offset = random_.draw_duration(0ms, pattern.max_offset);
  Duration duration = random_.draw_duration(min_fault_duration, pattern.max_duration);
  TimePoint start_at = event.time - offset;
  switch (pattern.timing) {
    case FaultTiming::starts_before:
      break;
    case FaultTiming::starts_after:
      start_at = event.time + offset;
      break;
    case FaultTiming::ends_before:
      duration = std::clamp(start_at - world_.get_time(), min_fault_duration, duration);
      start_at -= duration;
      break;
    case FaultTiming::spans_restoration:
      start_at += pattern.max_offset / 2;
      duration = max_fault_duration;
      break;
  }
  const std::uint32_t site = world_.model.contingencies[event.contingency].detector_site;
  world_.scheduler.schedule_at(start_at, [this, pattern, site, duration] {
    if (is_stopped_) {
      return;
    }
    const std::size_t index =
        inject_fault(pattern.kind, select_processes(world_, pattern.scope, site), duration);
    if (pattern.timing == FaultTiming::spans_restoration) {
      spanning_faults_.push_back(index);
    }
  });
}

void FaultInjector::stop() {
  is_stopped_ = true;
  while (!fault_endings_.empty()) {
    end_fault(fault_endings_.begin()->first);
  }
}

void FaultInjector::inject_random_fault() {
  if (is_stopped_ || profile_.kinds.empty()) {
    return;
  }
  const FaultKind kind = profile_.kinds[random_.draw_index(profile_.kinds.size())];
  const Duration duration = random_.draw_chance(0.15)
                                ? random_.draw_duration(8s, max_fault_duration)
                                : random_.draw_log_duration(min_fault_duration, 6s);
  inject_fault(kind, select_processes(world_, FaultScope::any, 0), duration);
}

std::size_t FaultInjector::inject_fault(FaultKind kind, const std::vector<Process*>& processes,
                                        Duration duration) {
  world_.log("FAULT {} for {} ms", fault_kind_names[static_cast<std::size_t>(kind)],
             duration / 1ms);
  const std::size_t index = world_.trace.faults.size();
  world_.trace.faults.push_back({kind, world_.get_time(), world_.get_time() + duration});
  if (Action ending = start_fault(kind, processes)) {
    fault_endings_[index] = std::move(ending);
    world_.scheduler.schedule_after(duration, [this, index] { end_fault(index); });
  }
  return index;
}

void FaultInjector::end_fault(std::size_t index) {
  if (const auto ending = fault_endings_.extract(index)) {
    FaultTrace& fault = world_.trace.faults[index];
    world_.log("the {} of {:.6f} ends", fault_kind_names[static_cast<std::size_t>(fault.kind)],
               to_run_seconds(fault.from));
    fault.to = world_.get_time();
    ending.mapped()();
  }
}

Action FaultInjector::start_fault(FaultKind kind, const std::vector<Process*>& processes) {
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
      return stop_processes(list_processes(world_, Role::controller), DiskContent::intact);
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
      return skew_clocks(processes, kind == FaultKind::wrong_clock_start);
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

Action FaultInjector::skew_clocks(const std::vector<Process*>& processes, bool restarts_processes) {
  // Controllers can share a time source, so any number of them can have the same error.
  std::vector<Process*> skewed = {processes.front()};
  if (processes.front()->get_id().role == Role::controller) {
    skewed = random_.draw_chance(0.25) ? list_processes(world_, Role::controller) : processes;
    std::erase_if(skewed,
                  [](const Process* other) { return other->get_id().role != Role::controller; });
  }
  const auto error = random_.draw_one_of<Duration>({-37s, -1s, 1s, 37s});
  for (Process* const process : skewed) {
    process->set_wall_clock_error(error);
    if (restarts_processes) {
      process->kill();
      process->start();
    }
  }
  return [skewed] {
    for (Process* const process : skewed) {
      process->set_wall_clock_error(0s);
    }
  };
}

Action FaultInjector::replay_at_past_time() {
  const auto& detections = world_.trace.detections;
  if (detections.empty()) {
    return {};
  }
  // The worst case for at-most-once: the replayed event is live again on the restarted clock.
  const TimePoint detected_at = detections[random_.draw_index(detections.size())].time;
  Process& process = select_process(world_, Role::substation);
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

}  // namespace ras::sim::deterministic
