#include "sim/deterministic/controller_process.hpp"

#include <fmt/ranges.h>

#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {

ControllerProcess& get_controller_process(World& world, std::uint32_t index) {
  return static_cast<ControllerProcess&>(world.get_process({Role::controller, index}));
}

void ControllerProcess::start_program(DiskContent disk) {
  if (disk != DiskContent::intact) {
    disk_ = disk == DiskContent::old ? old_disk_ : raft::StoredState{};
    may_lack_commits_ = true;
  }
  const raft::Config consensus{
      .self = id_.index,
      .peer_count = world_.layout.controller_count,
      .seed = world_.random.draw_bits(),
      .snapshot_threshold_entries = world_.random.draw_one_of<std::size_t>({15, 60, 10'000})};
  const ClockReading clocks = read_clocks();
  controller_ = std::make_unique<Controller>(
      ControllerSetup{consensus, world_.trace.model, world_.initial_settings,
                      world_.provisioned_default, [](std::span<TableFragment>) {}},
      disk_, clocks.monotonic, clocks.wall);
}

void ControllerProcess::submit_command(OperatorCommand command) {
  OperatorRequest request{
      fmt::format("{}-{}", id_.index, ++request_count_), {"operator"}, std::move(command)};
  run_local_input([this, request = std::move(request)] {
    controller_->submit_request(request, read_monotonic());
    execute_output();
  });
}

void ControllerProcess::handle_message(const ReceivedMessage& message, std::size_t plane) {
  const auto* const heartbeat = std::get_if<Heartbeat>(&message.message);
  if (heartbeat != nullptr && message.sender.role == Role::substation &&
      heartbeat->newest_table.version != default_version) {
    trace_.deliveries.push_back(
        {world_.get_time(), heartbeat->newest_table, heartbeat->newest_table_received_at});
  }
  controller_->handle_message(message, plane, read_monotonic());
  // Telemetry only changes what the next tick reads.
  if (!std::holds_alternative<Telemetry>(message.message)) {
    execute_output();
  }
}

void ControllerProcess::handle_timer() {
  const ClockReading clocks = read_clocks();
  controller_->observe_wall_clock(clocks.monotonic, clocks.wall);
  execute_output();
}

void ControllerProcess::write_to_disk(const raft::WriteRequest& request) {
  raft::apply_write(disk_, request);
  for (const raft::Entry& entry : request.entries) {
    if (entry.payload->empty()) {
      continue;
    }
    const LogCommand command = decode_log_command(*entry.payload);
    if (const auto* const commit = std::get_if<CommitTable>(&command)) {
      world_.record_table(commit->table).holder_mask |= 1U << id_.index;
    } else if (const auto* const makeup = std::get_if<CommitMakeup>(&command)) {
      world_.log("{} stores a make-up for {}: {} replaced by {}", to_string(id_),
                 to_string(makeup->order.event->id), makeup->excluded_feeders,
                 makeup->order.feeders);
    }
  }
}

void ControllerProcess::record_alarm(const Alarm& alarm) {
  constexpr std::array checked_names = {alarm_names::table_outdated, alarm_names::mixed_versions,
                                        alarm_names::shed_incomplete,
                                        alarm_names::detector_site_lost};
  if (std::ranges::count(checked_names, alarm.name) == 0) {
    return;
  }
  world_.log("{} {} {}: {}", to_string(id_), alarm.is_active ? "raises" : "clears", alarm.get_key(),
             alarm.detail);
  std::set<AlarmKey> alarms = trace_.alarms.get_value(world_.get_time());
  if (alarm.is_active) {
    alarms.emplace(alarm.name, alarm.subject);
  } else {
    alarms.erase({alarm.name, alarm.subject});
  }
  trace_.alarms.set_value(world_.get_time(), std::move(alarms));
}

void ControllerProcess::record_feed(const FeedContent& content) {
  const TimePoint now = world_.get_time();
  if (const auto* const reports = std::get_if<ReportBatch>(&content)) {
    for (const TargetReport& report : reports->reports) {
      if (world_.is_verbose) {
        world_.log("{} reports feeder {} of {} as {}", to_string(id_), report.feeder,
                   to_string(report.event),
                   target_status_names[static_cast<std::size_t>(report.status)]);
      }
      trace_.reports[report.event].push_back({now, report});
    }
  } else if (const auto* const acknowledgements = std::get_if<AcknowledgementBatch>(&content)) {
    for (const AcknowledgedItem& item : acknowledgements->items) {
      world_.trace.acknowledged_items.emplace(item.event, item.feeder);
      world_.trace.event_commit_times.try_emplace(item.event, now);
    }
  } else if (const auto* const committed = std::get_if<VersionCommitted>(&content)) {
    trace_.tables.push_back({now, committed->table});
  } else if (const auto* const batch = std::get_if<AlarmBatch>(&content)) {
    for (const Alarm& alarm : batch->alarms) {
      record_alarm(alarm);
    }
  }
}

void ControllerProcess::execute_output() {
  ControllerOutput output = controller_->take_output(read_monotonic());
  for (const FeedContent& content : output.feed) {
    record_feed(content);
  }
  for (OutgoingMessage& message : output.messages) {
    world_.network.send_message(id_, std::move(message));
  }
  if (output.write) {
    start_write([this, request = std::move(*output.write)] { write_to_disk(request); },
                [this](bool is_durable) {
                  controller_->handle_write_result(is_durable, read_monotonic());
                  execute_output();
                });
  }
  for (Computation& computation : output.computations) {
    schedule_local_input(
        world_.random.draw_duration(1ms, 200ms), [this, run = std::move(computation.run)] {
          ComputationResult result = run(1);
          if (const auto* const commit =
                  result.command ? std::get_if<CommitTable>(&*result.command) : nullptr) {
            world_.record_table(commit->table);
          }
          controller_->handle_computation_result(std::move(result), read_monotonic());
          execute_output();
        });
  }
  for (const Milestone& milestone : output.milestones) {
    if (const auto* const pushed = std::get_if<VersionPushed>(&milestone)) {
      world_.log("{} pushes version {} for {:.3f}", to_string(id_), pushed->version,
                 to_run_seconds(pushed->activation_time));
    } else if (const auto* const elected = std::get_if<BecameLeader>(&milestone)) {
      world_.log("{} leads term {}", to_string(id_), elected->term);
    }
  }
  may_lack_commits_ &= controller_->get_consensus_status().role == raft::NodeRole::recovering;
  update_timer();
}

}  // namespace ras::sim::deterministic
