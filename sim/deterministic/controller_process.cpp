#include "sim/deterministic/controller_process.hpp"

#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {

ControllerProcess& get_controller_process(World& world, std::uint32_t index) {
  return static_cast<ControllerProcess&>(world.get_process({Role::controller, index}));
}

void ControllerProcess::start_program(DiskContent disk) {
  if (disk != DiskContent::intact) {
    disk_ = disk == DiskContent::old ? old_disk_ : raft::StoredState{};
  }
  const raft::Config consensus{
      .self = id_.index,
      .peer_count = world_.layout.controller_count,
      .seed = world_.random.draw_bits(),
      .snapshot_threshold_entries = world_.random.draw_one_of<std::size_t>({15, 60, 10'000})};
  const ClockReading clocks = read_clocks();
  controller_ = std::make_unique<Controller>(
      ControllerSetup{.consensus = consensus,
                      .model = world_.shared_model,
                      .initial_settings = world_.initial_settings,
                      .provisioned_default = world_.provisioned_default,
                      .sign_fragments =
                          [this](std::span<TableFragment> fragments) {
                            for (TableFragment& fragment : fragments) {
                              fragment.signer = id_.index;
                            }
                          },
                      .sign_statement = [](std::uint8_t /*epoch*/,
                                           ByteView /*statement*/) { return Signature{}; },
                      .unicast_rate_mbit_s = world_.scenario.find_unicast_rate_mbit_s()},
      disk_, clocks.monotonic, clocks.wall);
  // The signatures are exchanged, awaited and counted, but not computed.
  controller_->set_provisioning({1, {{.epoch = 1, .scheme = KeyScheme::individual}}}, 0);
}

void ControllerProcess::confirm_openings() {
  if (!is_active()) {
    return;
  }
  const ShedLedger& ledger = controller_->get_state().get_ledger();
  RestoreFeeders restoration;
  for (const BreakerOpening& opening : controller_->get_opening_reports().list_unproven_openings(
           ledger, ledger.get_shed_feeders())) {
    if (opening.id != no_opening_id) {
      restoration.confirmed_openings[opening.feeder] = opening.id;
    }
  }
  if (restoration.has_named_feeders()) {
    submit_command(std::move(restoration));
  }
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
    if (const auto* const commit = std::get_if<CommitTable>(&command);
        commit != nullptr && commit->table.image.id.version != default_version) {
      world_.add_record("versions", {{"controller", id_.index},
                                     {"version", commit->table.image.id.version},
                                     {"digest", format_digest(commit->table.digest)}});
    }
  }
}

void ControllerProcess::record_feed(const FeedContent& content) {
  if (const auto* const reports = std::get_if<ReportBatch>(&content)) {
    for (const TargetReport& report : reports->reports) {
      nlohmann::json record{
          {"controller", id_.index},
          {"event_id", to_string(report.event)},
          {"feeder", nullptr},
          {"status", target_status_names[static_cast<std::size_t>(report.status)]}};
      record[std::string(to_string(report.actuator.kind))] = report.actuator.index;
      world_.add_record("reports", std::move(record));
    }
  } else if (const auto* const acknowledgements = std::get_if<AcknowledgementBatch>(&content)) {
    for (const AcknowledgedItem& item : acknowledgements->items) {
      world_.record_acknowledgement(item.event, item.actuator);
    }

  } else if (const auto* const batch = std::get_if<AlarmBatch>(&content)) {
    for (const Alarm& alarm : batch->alarms) {
      record_alarm(alarm.name, alarm.is_active, alarm.subject, alarm.detail);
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
    const Duration normal_time =
        world_.computation_time.value_or(world_.random.draw_duration(1ms, 200ms));
    schedule_local_input(scale_computation_time(normal_time),
                         [this, run = std::move(computation.run)] {
                           controller_->handle_computation_result(
                               run(world_.computation_thread_count), read_monotonic());
                           execute_output();
                         });
  }
  const TablePointer& local_default = controller_->get_state().get_history().default_table;
  world_.committed_defaults.try_emplace(local_default->image.id, local_default);
  for (const Milestone& milestone : output.milestones) {
    if (const auto* const pushed = std::get_if<VersionPushed>(&milestone)) {
      world_.log("{} pushes version {}", to_string(id_), pushed->version);
      for (const auto& [id, table] : controller_->get_state().get_history().tables) {
        if (id.version != default_version) {
          world_.committed_tables.emplace(id.version, table);
        }
      }
      world_.steps.add_push({pushed->version, world_.get_time(), pushed->activation_time});
    } else if (const auto* const elected = std::get_if<BecameLeader>(&milestone)) {
      world_.log("{} leads term {}", to_string(id_), elected->term);
      world_.leader = id_.index;
    }
  }
  update_timer();
}

}  // namespace ras::sim::deterministic
