#pragma once

#include "sim/runner/load_meter.hpp"
#include "sim/runner/operator_actions.hpp"
#include "sim/runner/trip_planner.hpp"

namespace ras::sim {

/// Runs steps against an armed cluster, each on time, and writes steps.jsonl. Its construction is
/// scenario time 0. No step waits for its effects.
class StepPlayer {
 public:
  explicit StepPlayer(Cluster& cluster);
  ~StepPlayer();

  TimePoint get_start_time() const { return start_time_; }
  LoadMeter& get_load_meter() { return load_meter_; }

  /// at_s counts from the origin.
  void schedule_step(Step step, TimePoint origin);
  /// Returns the step's line of steps.jsonl.
  nlohmann::json execute_step(const Step& step);

  /// Runs the steps that are due, then the cluster's event loop until the deadline at the latest.
  void run_once(TimePoint deadline);
  /// Whether every step has run, and every trip has had time for its reports and make-up.
  bool is_finished(TimePoint now) const;
  /// Stops retrying the operator's requests.
  void stop_operator() { operator_actions_.stop_actions(); }

  bool has_partition() const { return has_partition_; }

 private:
  /// What a step resolves to.
  struct Execution {
    const Step& step;
    SelectorState state;
    std::vector<NodeId> nodes;
    nlohmann::json record;
  };

  /// Returns when to call it again, or when the step is due.
  TimePoint prepare_next_step(TimePoint now);
  SelectorState get_selector_state(const Step& step);
  void record_network();

  void apply(const action::Trip& trip, Execution& execution);
  void apply(const action::ReturnSupply& supply, Execution& execution);
  void apply(const action::ChangeMeters& meters, Execution& execution);
  void apply(const action::Restore& restore, Execution& execution);
  void apply(const action::CloseByHand& close, Execution& execution);
  void apply(const action::SetSettings& change, Execution& execution);
  void apply(const action::StepLoad& load, Execution& execution);
  void apply(const action::Partition& partition, Execution& execution);
  void apply(const action::Heal& heal, Execution& execution);
  void apply(const action::SetNetwork& change, Execution& execution);
  void apply(const action::SetTelemetry& telemetry, Execution& execution);
  void apply(const action::JamBreakers& jam, Execution& execution);
  void apply(const action::FalseSignal& signal, Execution& execution);
  void apply(const action::FailRelay& failure, Execution& execution);
  static void apply(const action::ScaleInputs& inputs, Execution& execution);
  static void apply(const action::Starve& starve, Execution& execution);
  void apply(const action::TestBreaker& test, Execution& execution);
  void apply(const action::CorruptTelemetry& corruption, Execution& execution);
  void apply(const action::ReplayPackets& replay, Execution& execution);
  /// Every other action applies to each of the step's nodes.
  void apply(const auto& node_action, Execution& execution) {
    for (const NodeId node : execution.nodes) {
      cluster_.get_nodes().apply(node_action, node);
    }
  }

  Cluster& cluster_;
  const TimePoint start_time_;
  NodeResolver resolver_;
  StepSchedule schedule_;
  TripPlanner trip_planner_;
  LoadMeter load_meter_;
  OperatorActions operator_actions_;
  RecordFile steps_;
  TimePoint last_trip_time_{};
  bool has_partition_ = false;
};

}  // namespace ras::sim
