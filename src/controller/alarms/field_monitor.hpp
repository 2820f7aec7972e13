#pragma once

#include "controller/alarms/alarm_parameters.hpp"
#include "controller/types/context.hpp"
#include "controller/types/controller_view.hpp"

namespace ras {

/// Keeps the latest heartbeat of each substation and detector. On the leader it also commits
/// the failures of breakers.
class FieldMonitor {
 public:
  using Context =
      ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Consensus, uses::Output>;

  FieldMonitor(const Context& context, TimePoint now);

  /// Call after the context's model has changed.
  void adopt_model();

  /// The sender must be a substation or detector of the model. Returns false for a heartbeat that
  /// is older than one already received.
  bool add_heartbeat(NodeId sender, const Heartbeat& heartbeat, std::size_t plane, TimePoint now);
  void advance(TimePoint now);
  /// Call after committed entries have been applied.
  void update_breaker_failures() {
    health_.breaker_failures = context_.state.list_breaker_failures();
  }
  /// Call after the clock has been corrected by this much.
  void shift_times(Duration step);

  const FieldHealth& get_health() const { return health_; }
  NodeHealth& get_node(NodeId node) {
    return (node.role == Role::substation ? health_.substations : health_.detectors).at(node.index);
  }
  /// The time from which no detector names a table older than this one, if it has come.
  std::optional<TimePoint> find_settlement_time(const TableId& table, TimePoint now) const;
  /// See TableHeader::unheard_detectors.
  std::vector<std::uint32_t> list_unheard_detectors() const;
  /// A silent detector can fetch tables from other detectors, and names the last one until that
  /// expires, unless it lists the detector as unheard. Returns when the last table expires that
  /// does not list a detector which lacks the given table.
  TimePoint get_unlisted_expiry(const TableId& table) const;

 private:
  void propose_health_changes(TimePoint now) const;
  bool is_unheard(const NodeHealth& detector) const;
  bool is_silent(const NodeHealth& node, TimePoint now) const;

  Context context_;
  FieldHealth health_;
  TimePoint started_at_;
  /// For each detector that has ever been heard: the last time at which is_unheard was false.
  std::map<std::uint32_t, TimePoint> unlisted_at_;
  RateLimit silence_checks_{AlarmParameters::silence_check_interval};
};

}  // namespace ras
