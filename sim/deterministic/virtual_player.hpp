#pragma once

#include "sim/deterministic/world.hpp"
#include "sim/runner/trip_planner.hpp"

namespace ras::sim::deterministic {

/// Runs a scenario's steps against an armed world. It is also the operator.
class VirtualPlayer {
 public:
  explicit VirtualPlayer(World& world);

  /// Runs until the end of the scenario. Returns a message for each step whose table never came.
  std::vector<std::string> play_steps();
  /// Heals the network, and restarts every controller after a power loss.
  void end_faults();

 private:
  void execute_step(const Step& step);
  const FetchedTable& get_table(const StoredTable& stored);
  const FetchedTable& get_active_table();
  /// Each repeats itself until it has taken effect.
  /// With once_since, the requests end as soon as one from that time on is committed.
  void request_restoration(std::uint64_t trip_count, std::optional<TimePoint> once_since);
  void request_settings();
  /// Pauses and resumes the nodes in turn until the end, and records each stall as two steps.
  void stall_nodes(const std::vector<NodeId>& nodes, Duration max_stall, TimePoint end);

  // Each may add what the step resolved to its record.
  void apply(const action::Trip& trip, nlohmann::json& record);
  void apply(const action::ReturnSupply& supply, nlohmann::json& record);
  void apply(const action::ChangeMeters& meters, nlohmann::json& record);
  void apply(const action::Restore& restore, nlohmann::json& record);
  void apply(const action::CloseByHand& close, nlohmann::json& record);
  void apply(const action::SetSettings& change, nlohmann::json& record);
  void apply(const action::StepLoad& load, nlohmann::json& record);
  void apply(const action::Starve& starve, nlohmann::json& record);
  void apply(const action::Partition& partition, nlohmann::json& record);
  void apply(const action::Heal& heal, nlohmann::json& record);
  void apply(const action::SetNetwork& change, nlohmann::json& record);
  void apply(const action::JamBreakers& jam, nlohmann::json& record);
  void apply(const action::FalseSignal& signal, nlohmann::json& record);
  void apply(const action::FailRelay& failure, nlohmann::json& record);
  void apply(const action::TestBreaker& test, nlohmann::json& record);
  void apply(const action::ReplayPackets& replay, nlohmann::json& record);
  /// Every other action applies to each of the step's nodes, or is not simulated.
  void apply(const auto& node_action, nlohmann::json& record);

  World& world_;
  NodeResolver resolver_;
  TripPlanner trip_planner_;
  std::map<Version, FetchedTable> tables_;
  // Of the step that is running.
  SelectorState selector_state_;
  std::vector<NodeId> nodes_;
  Settings settings_;
  /// A trip ends the restoration that is in progress.
  std::uint64_t trip_count_ = 0;
  TimePoint last_trip_time_{};
  TimePoint starved_until_{};
};

}  // namespace ras::sim::deterministic
