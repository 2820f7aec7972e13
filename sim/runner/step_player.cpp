#include "sim/runner/step_player.hpp"

#include "base/errors.hpp"
#include "base/scheduling.hpp"
#include "sim/emulator/placement.hpp"
#include "sim/runner/console_output.hpp"

namespace ras::sim {
namespace {

using nlohmann::json;

/// Covers an event's final statuses, its make-up and its frequency nadir.
constexpr Duration trip_settling_time = 2s;
/// Comparing every pair of entries takes up to 35 ms on a large case, so it precedes the step.
constexpr Duration selection_lead = 100ms;
constexpr std::size_t max_printed_list_size = 10;

std::string describe_step(const json& record) {
  std::string text = record.at("action");
  for (const auto& [key, value] : record.items()) {
    if (value.is_array() && value.size() > max_printed_list_size) {
      text += fmt::format(" {}=({} items)", key, value.size());
    } else if (key != "action" && key != "time_us" && key != "at_s" && !value.empty()) {
      text += fmt::format(" {}={}", key, value.dump());
    }
  }
  std::erase(text, '"');
  return text;
}

}  // namespace

StepPlayer::StepPlayer(Cluster& cluster)
    : cluster_(cluster),
      start_time_(read_wall_clock()),
      resolver_(cluster.get_deployment().get_grid(),
                cluster.get_deployment().get_scenario().controller_count,
                cluster.get_deployment().get_scenario().seed),
      trip_planner_(cluster.get_deployment().get_grid(), cluster.get_deployment().get_scenario().seed,
 {[&]() -> auto& { return cluster.get_tables().get_active_table(read_wall_clock());
}  // namespace ras::sim
, [&]() -> auto& {
  return cluster.get_tables().get_first_table();
}
, [&](ContingencyId id) { return cluster.get_equipment().is_element_in_service(id); }
}),
      load_meter_(cluster),
      operator_actions_(cluster),
      steps_(cluster.get_deployment().get_output().get_path(), "steps.jsonl") {
  request_realtime_priority(runner_priority);
  cluster.set_push_handler([this](const TablePush& push) { schedule_.add_push(push); });
}

StepPlayer::~StepPlayer() {
  cluster_.set_push_handler({});
  release_realtime_priority();
}

void StepPlayer::schedule_step(Step step, TimePoint origin) {
  const TimePoint earliest = origin + step.time;
  schedule_.add_step(std::move(step), earliest);
}

void StepPlayer::run_once(TimePoint deadline) {
  while (const auto step = schedule_.take_due_step(read_wall_clock())) {
    execute_step(*step);
  }
  if (const auto step = schedule_.take_expired_step(read_wall_clock())) {
    cluster_.add_failure(describe_expired_step(*step));
  }
  cluster_.run_once(std::min({deadline, prepare_next_step(read_wall_clock()),
                              operator_actions_.handle_timers(read_wall_clock())}));
}

TimePoint StepPlayer::prepare_next_step(TimePoint now) {
  const TimePoint due_at = schedule_.get_deadline();
  const Step* const step = schedule_.find_next_step();
  const auto* const trip = step != nullptr ? std::get_if<action::Trip>(&step->action) : nullptr;
  if (trip == nullptr || trip->selection != TripSelection::overlapping) {
    return due_at;
  }
  if (now < due_at - selection_lead) {
    return due_at - selection_lead;
  }
  trip_planner_.reserve_contingencies(*trip, false);
  return due_at;
}

bool StepPlayer::is_finished(TimePoint now) const {
  return schedule_.is_empty() && now >= last_trip_time_ + trip_settling_time;
}

SelectorState StepPlayer::get_selector_state(const Step& step) {
  SelectorState state{cluster_.get_monitor().get_leader(), cluster_.get_nodes().list_down_nodes()};
  if (step.has_selector(NodeSelector::Kind::targets)) {
    state.target_substations =
        trip_planner_.find_target_substations(schedule_.get_upcoming_steps());
  }
  return state;
}

json StepPlayer::execute_step(const Step& step) {
  Execution execution{step, get_selector_state(step), {}, step.keys};
  execution.nodes = resolver_.resolve_nodes(step.nodes, execution.state);
  execution.record["nodes"] = list_node_names(execution.nodes);
  const TimePoint now = read_wall_clock();
  execution.record["time_us"] = to_microseconds(now);
  std::visit([&](const auto& action) { apply(action, execution); }, step.action);
  steps_.add_record(execution.record);
  steps_.flush_records();
  print_line("{:8.3f} s  {}", to_seconds(now - start_time_), describe_step(execution.record));
  return execution.record;
}

void StepPlayer::apply(const action::Trip& trip, Execution& execution) {
  operator_actions_.cancel_restoration();
  const std::vector<ContingencyId> contingencies = trip_planner_.take_contingencies(trip);
  execution.record["contingencies"] = contingencies;
  execution.record["event_ids"] = json::array();
  execution.record["near_pickup"] = trip_planner_.describe_near_pickup(
      contingencies,
      std::bind_front(&EquipmentControl::get_element_flow_mw, &cluster_.get_equipment()));
  const TimePoint now = read_wall_clock();
  for (std::size_t index = 0; index < contingencies.size(); ++index) {
    const TimePoint time = now + (index < trip.offsets.size() ? trip.offsets[index] : 0s);
    if (const auto event = cluster_.get_equipment().trip_element(contingencies[index], time,
                                                                 trip.mode, trip.run_down_time)) {
      execution.record["event_ids"].push_back(to_string(*event));
      last_trip_time_ = std::max(last_trip_time_, time);
    } else {
      print_line("warning: contingency {} is out of service already", contingencies[index]);
    }
  }
  cluster_.get_tables().add_event_time(last_trip_time_);
}

void StepPlayer::apply(const action::ReturnSupply& supply, Execution& /*execution*/) {
  for (const ContingencyId contingency : supply.contingencies) {
    if (!cluster_.get_equipment().return_supply(contingency, supply.ramp_time)) {
      print_line("warning: contingency {} is in service already", contingency);
    }
  }
}

void StepPlayer::apply(const action::ChangeMeters& meters, Execution& /*execution*/) {
  cluster_.get_equipment().change_meters(meters.change);
}

void StepPlayer::apply(const action::Restore& restore, Execution& /*execution*/) {
  cluster_.get_equipment().restore_elements();
  operator_actions_.start_restoration(restore.repeats);
}

void StepPlayer::apply(const action::CloseByHand& /*close*/, Execution& /*execution*/) {
  cluster_.get_equipment().restore_elements();
  cluster_.get_equipment().close_feeders();
}

void StepPlayer::apply(const action::SetSettings& change, Execution& /*execution*/) {
  operator_actions_.change_settings(change);
}

void StepPlayer::apply(const action::StepLoad& load, Execution& /*execution*/) {
  cluster_.get_equipment().step_load(load.percent);
}

void StepPlayer::record_network() {
  cluster_.get_availability().record_network(cluster_.get_emulator().get_model(),
                                             read_wall_clock());
}

void StepPlayer::apply(const action::Partition& partition, Execution& execution) {
  const std::vector<NodeId> others = resolver_.resolve_nodes(partition.from, execution.state);
  execution.record["from"] = list_node_names(others);
  cluster_.get_emulator().add_partition(
      {execution.nodes, others, partition.planes, partition.is_one_way});
  has_partition_ = true;
  record_network();
}

void StepPlayer::apply(const action::Heal& /*heal*/, Execution& /*execution*/) {
  cluster_.get_emulator().remove_partitions();
  has_partition_ = false;
  record_network();
  cluster_.get_nodes().heal_disks();
  cluster_.get_equipment().heal_relays();
}

void StepPlayer::apply(const action::SetNetwork& change, Execution& /*execution*/) {
  NetworkSettings settings = cluster_.get_emulator().get_model().get_settings();
  change.apply_to(settings);
  cluster_.get_emulator().set_network(settings);
  record_network();
}

void StepPlayer::apply(const action::SetTelemetry& telemetry, Execution& /*execution*/) {
  cluster_.get_equipment().set_telemetry(telemetry.telemetry_per_s);
  load_meter_.set_telemetry_rate(telemetry.telemetry_per_s);
}

void StepPlayer::apply(const action::JamBreakers& jam, Execution& execution) {
  if (jam.percent) {
    execution.record["feeders"] = cluster_.get_equipment().jam_random_breakers(*jam.percent);
  } else {
    cluster_.get_equipment().jam_breakers(jam.feeders);
  }
  cluster_.get_equipment().jam_units(jam.units);
}

void StepPlayer::apply(const action::FalseSignal& signal, Execution& /*execution*/) {
  for (const ContingencyId contingency : signal.contingencies) {
    cluster_.get_equipment().start_false_signal(contingency, signal.kind);
  }
}

void StepPlayer::apply(const action::FailRelay& failure, Execution& /*execution*/) {
  for (const ContingencyId contingency : failure.contingencies) {
    cluster_.get_equipment().fail_relay(contingency, failure.relay, failure.kind);
  }
}

void StepPlayer::apply(const action::ScaleInputs& /*inputs*/, Execution& /*execution*/) {
  throw InputError(
      "the action \"scale_inputs\" needs ras-simulate: on real processes, set scale in the "
      "detector's station_lan.toml");
}

void StepPlayer::apply(const action::Starve& /*starve*/, Execution& /*execution*/) {
  throw InputError(
      "the action \"starve\" needs ras-simulate: on real processes, use pause and resume");
}

void StepPlayer::apply(const action::TestBreaker& test, Execution& /*execution*/) {
  for (const ContingencyId contingency : test.contingencies) {
    if (!cluster_.get_equipment().test_breaker(contingency)) {
      print_line("warning: contingency {} is in service, so its breaker is not tested",
                 contingency);
    }
  }
}

void StepPlayer::apply(const action::CorruptTelemetry& corruption, Execution& /*execution*/) {
  cluster_.get_equipment().corrupt_telemetry(corruption.percent, corruption.kind);
}

void StepPlayer::apply(const action::ReplayPackets& replay, Execution& /*execution*/) {
  cluster_.get_emulator().replay_packets(replay.age);
}

}  // namespace ras::sim
