#include "tests/controller/controller_cluster.hpp"

#include "arming/local_default/compute_default.hpp"
#include "grid/measurement_points.hpp"
#include "scheme/protocol/handover.hpp"
#include "scheme/protocol/target_bitmap.hpp"
#include "scheme/table/entry.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras {

std::shared_ptr<const GridModel> get_test_model() {
  static const auto model =
      std::make_shared<const GridModel>(sim::generate_grid({60, 6, 300, 20}, 1));
  return model;
}

TablePointer get_test_default_table() {
  const GridModel& model = *get_test_model();
  static const auto table = std::make_shared<const StoredTable>(
      make_stored_table(compute_default_table(model, make_default_settings(model)), {}, {}, 0));
  return table;
}

std::map<FeederId, TargetStatus> ControllerRecord::get_statuses(const EventId& event) const {
  std::map<FeederId, TargetStatus> statuses;
  for (const auto& [time, report] : reports) {
    if (report.event == event && report.actuator.is_feeder()) {
      statuses[report.actuator.get_feeder()] = report.status;
    }
  }
  return statuses;
}

ControllerCluster::ControllerCluster() {
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    start_controller(index);
  }
}

void ControllerCluster::start_controller(std::uint32_t index, Duration clock_error) {
  ControllerSetup setup{
      .consensus = {.self = index,
                    .peer_count = controller_count,
                    .seed = ++start_count_,
                    .snapshot_threshold_entries = snapshot_threshold_entries},
      .model = second_model ? second_model : get_test_model(),
      .initial_settings = make_default_settings(model),
      .provisioned_default = provisioned_default,
      .sign_fragments = [this](std::span<TableFragment> /*fragments*/) { on_signing(); },
      .sign_statement = [](std::uint8_t /*epoch*/, ByteView /*statement*/) { return Signature{}; },
      .retention = retention,
      .has_first_model_changed = second_model != nullptr,
      .catches_step_errors = catches_step_errors};
  Node& node = nodes.at(index);
  node.record = {};
  node.controller = std::make_unique<Controller>(std::move(setup), node.disk, monotonic_,
                                                 get_now() + clock_error);
  node.controller->set_provisioning({1, {{.epoch = 1, .scheme = KeyScheme::individual}}}, 0);
}

void ControllerCluster::run_for(Duration duration) {
  for (const Duration end = monotonic_ + duration; monotonic_ < end;) {
    monotonic_ += 1ms;
    grid.advance_to(get_now());
    if (monotonic_ % 250ms == Duration{}) {
      for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
        send_telemetry(substation);
      }
    }
    if (do_detectors_acknowledge && monotonic_ % 250ms == Duration{} &&
        nodes[get_leader()].controller && get_history().find_newest_table()) {
      send_detector_heartbeats(get_history().find_newest_table()->image.id);
    }
    std::set<std::uint32_t> recipients;
    while (!in_flight_.empty() && in_flight_.begin()->first <= monotonic_) {
      const PeerDatagram datagram = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      if (const auto& controller = nodes.at(datagram.recipient).controller) {
        controller->handle_message(datagram.received, 0, monotonic_);
        recipients.insert(datagram.recipient);
      }
    }
    for (std::uint32_t index = 0; index < controller_count; ++index) {
      const auto& controller = nodes.at(index).controller;
      if (controller && (recipients.contains(index) || monotonic_ >= controller->get_deadline())) {
        run_controller(index);
      }
    }
  }
}

void ControllerCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const Duration end = monotonic_ + timeout; !condition(); run_for(10ms)) {
    ASSERT_LT(monotonic_, end) << "the condition is still false";
  }
}

void ControllerCluster::run_until_armed() {
  run_until([&] {
    return std::ranges::all_of(nodes, [&](const Node& node) {
      return !node.controller || node.controller->take_view(monotonic_)->status.is_armed;
    });
  });
}

void ControllerCluster::send_telemetry(SubstationId substation) {
  static const auto points = list_substation_points(model);
  Telemetry telemetry;
  for (const PointId point : points[substation]) {
    edit_sample(telemetry.samples.emplace_back(grid.measure_point(point)));
  }
  for (const Node& node : nodes) {
    if (node.controller && !node.is_cut_from_field && !silent_substations.contains(substation) &&
        !node.unheard_substations.contains(substation)) {
      node.controller->handle_samples({Role::substation, substation}, telemetry.samples,
                                      monotonic_);
    }
  }
}

void ControllerCluster::send_detector_heartbeats(const TableId& table,
                                                 std::uint32_t first_detector) {
  for (auto index = first_detector; index < 2 * model.detector_sites.size(); ++index) {
    send_to_controllers({Role::detector, index}, Heartbeat{get_now(), {}, table, get_now()});
  }
}

void ControllerCluster::run_controller(std::uint32_t index) {
  Node& node = nodes.at(index);
  node.controller->set_telemetry_complete_until(monotonic_ - node.telemetry_queue_delay);
  ControllerOutput output = node.controller->take_output(monotonic_);
  for (const FeedContent& content : output.feed) {
    if (const auto* const reports = std::get_if<ReportBatch>(&content)) {
      for (const TargetReport& report : reports->reports) {
        node.record.reports.emplace_back(get_now(), report);
      }
    } else if (const auto* const batch = std::get_if<AcknowledgementBatch>(&content)) {
      std::ranges::copy(batch->items, std::back_inserter(node.record.acknowledged));
    } else if (std::holds_alternative<FeedGap>(content)) {
      ++node.record.feed_gap_count;
    }
  }
  for (OutgoingMessage& outgoing : output.messages) {
    if (const auto* const shed = std::get_if<ManualShedNotice>(&outgoing.message)) {
      manual_sheds_.add_notice(index, *shed);
    }
    route_message(index, std::move(outgoing));
  }
  for (const RequestAnswer& answer : output.answers) {
    node.record.answers[answer.request_id] = answer.result;
  }
  std::ranges::copy(output.milestones, std::back_inserter(node.record.milestones));
  if (node.is_starved) {
    std::ranges::move(output.computations, std::back_inserter(node.starved_computations));
    output.computations.clear();
  }
  for (const Computation& computation : output.computations) {
    node.controller->handle_computation_result(computation.run(1), monotonic_);
  }
  if (output.archive) {
    if (node.is_archive_writable) {
      node.archive.merge(output.archive->batches);
    }
    node.controller->handle_archive_result(node.is_archive_writable, monotonic_);
  }
  if (output.write) {
    if (!node.is_disk_full) {
      raft::apply_write(node.disk, *output.write);
    }
    node.controller->handle_write_result(!node.is_disk_full, monotonic_);
  }
  if (output.write || !output.computations.empty()) {
    run_controller(index);
  }
}

void ControllerCluster::route_message(std::uint32_t sender, OutgoingMessage outgoing) {
  const Destination& destination = outgoing.destination;
  const bool is_to_group = destination.kind == Destination::Kind::controllers;
  if (const auto* const request = std::get_if<Heartbeat>(&outgoing.message);
      request != nullptr && !is_to_group) {
    if (!nodes.at(sender).is_cut_from_field) {
      const TimeReply reply{*request->time_request, get_now(), 0us, true};
      in_flight_.emplace(monotonic_ + peer_delay, PeerDatagram{sender, {destination.node, reply}});
    }
    return;
  }
  if (!is_to_group &&
      (destination.kind != Destination::Kind::node || destination.node.role != Role::controller)) {
    nodes.at(sender).record.messages.push_back(std::move(outgoing));
    return;
  }
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    if ((is_to_group ? index != sender : index == destination.node.index) &&
        !nodes.at(index).is_cut_from_peers && !nodes.at(sender).is_cut_from_peers &&
        !cut_links.contains({sender, index}) && !is_peer_message_lost(outgoing.message)) {
      in_flight_.emplace(monotonic_ + peer_delay,
                         PeerDatagram{index, {{Role::controller, sender}, outgoing.message}});
    }
  }
}

std::uint32_t ControllerCluster::get_leader() const {
  const auto* const leader = std::ranges::max_element(nodes, {}, [](const Node& node) {
    const raft::Status status =
        node.controller ? node.controller->get_consensus_status() : raft::Status{};
    return std::pair(status.is_ready_leader, status.term);
  });
  return static_cast<std::uint32_t>(leader - nodes.begin());
}

std::shared_ptr<const ControllerView> ControllerCluster::get_view(std::uint32_t index) {
  return nodes.at(index).controller->take_view(monotonic_);
}

const History& ControllerCluster::get_history() const {
  return nodes.at(get_leader()).controller->get_state().get_history();
}

bool ControllerCluster::has_alarm(std::uint32_t index, std::string_view name) {
  return std::ranges::count(*get_view(index)->alarms, name, &Alarm::name) > 0;
}

void ControllerCluster::send_to_controllers(NodeId sender, const Message& message) {
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    if (!nodes.at(index).is_cut_from_field) {
      in_flight_.emplace(monotonic_, PeerDatagram{index, {sender, message}});
    }
  }
}

CommandResult ControllerCluster::execute(std::uint32_t index, OperatorCommand command,
                                         std::string request_id) {
  if (request_id.empty()) {
    request_id = "request-" + std::to_string(++request_count_);
  }
  auto& answers = nodes.at(index).record.answers;
  answers.erase(request_id);
  nodes.at(index).controller->submit_request({request_id, {"engineer"}, std::move(command)},
                                             monotonic_);
  run_until([&] { return answers.contains(request_id); });
  return answers.at(request_id);
}

ContingencyId ControllerCluster::find_large_contingency(std::size_t rank) const {
  const TableDetails details = decode_stored_details(*get_history().find_active_table(get_now()));
  std::vector<std::pair<std::uint32_t, ContingencyId>> sizes;
  sizes.reserve(details.contingencies.size());
  for (ContingencyId id = 0; id < details.contingencies.size(); ++id) {
    if (grid.is_element_in_service(id)) {
      sizes.emplace_back(details.contingencies[id].feeder_count, id);
    }
  }
  std::ranges::sort(sizes, std::greater());
  return sizes.at(rank).second;
}

EventRecord ControllerCluster::trip_contingency(ContingencyId contingency, Duration hold,
                                                std::optional<std::int32_t> power_kw) {
  const TablePointer active = get_history().find_active_table(get_now());
  grid.trip_element(contingency);
  EventRecord event{{contingency, ++sequences_[contingency]}, get_now(), active->image.id, hold};
  event.power_kw = power_kw;
  event.manual_shed_kw = manual_sheds_.sum_load_kw(events_.choose_table(event));
  events_.add_report(event, get_now());
  const EventPrefix prefix = events_.find_prefix(*events_.find_loss(event));
  const ArmingTable table = decode_stored_table(*get_history().find_table(prefix.table)).table;
  std::vector<ContingencyId> contingencies;
  list_contingencies(events_.find_events_since(prefix.table.snapshot_time), contingencies);
  targets = event.manual_shed_kw > 0 ? list_entry_feeders(table, prefix.events)
                                     : get_entry(table, contingencies);
  EventNotice notice{event, {prefix.events.begin(), prefix.events.end() - 1}};
  for (TargetBitmap& bitmap : encode_target_bitmaps(
           prefix.table.version,
           list_targets(events_, prefix, table, [&](const TableId& /*id*/) { return &table; })
               .feeders,
           750)) {
    notice.targets = std::move(bitmap);
  }
  send_to_controllers(get_detector(event.id), notice);
  return event;
}

NodeId ControllerCluster::get_detector(const EventId& event) const {
  return {Role::detector, 2 * model.contingencies[event.contingency].detector_site};
}

NodeId ControllerCluster::get_substation(FeederId feeder) const {
  return {Role::substation, model.get_feeder_substation(feeder)};
}

void ControllerCluster::confirm_trip(const EventRecord& event, FeederId feeder,
                                     TripOutcome outcome) {
  const TripRecord trip{feeder,
                        event.id,
                        event.table.version,
                        TripCause::table,
                        outcome,
                        event.detected_at + 30ms,
                        static_cast<float>(model.feeders[feeder].load_mw)};
  send_to_controllers(get_substation(feeder), Confirmation{{event}, {trip}, get_now()});
}

void ControllerCluster::open_targets(const EventRecord& event, const std::set<FeederId>& excepted) {
  for (const FeederId feeder : targets) {
    if (!excepted.contains(feeder) && grid.set_feeder_closed(feeder, false)) {
      confirm_trip(event, feeder);
    }
  }
}

std::set<FeederId> ControllerCluster::get_ordered_feeders(BreakerAction action) const {
  std::set<FeederId> feeders;
  for (const Node& node : nodes) {
    for (const BreakerOrder& order : node.record.get_messages<BreakerOrder>()) {
      if (order.action == action) {
        feeders.insert(order.feeders.begin(), order.feeders.end());
      }
    }
  }
  return feeders;
}

}  // namespace ras
