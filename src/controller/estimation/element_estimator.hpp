#pragma once

#include "controller/estimation/element_state.hpp"
#include "controller/estimation/node_liveness.hpp"
#include "controller/state/history.hpp"

namespace ras {

/// What has become of an element since one of its losses.
struct LossEstimate {
  /// Never in_service. It is `returned` for any loss but the element's latest.
  ElementState state = ElementState::unknown;
  /// What a supply delivers. A supply can return at a small part of what it lost.
  double output_mw = 0;
  /// When it was last measured out of service; the epoch if it was not, or carries power.
  TimePoint outage_measured_at{};
  /// Its telemetry has had a gap since the loss, in which it can have returned.
  bool has_telemetry_gap = false;

  /// Of a supply that stayed connected after its event, also once it is out.
  struct RunDown {
    /// Its output was seen to fall. One that opens at its full output had returned.
    bool has_fallen = false;
    TimePoint measured_at{};
  };
  std::optional<RunDown> run_down;

  bool carries_power() const {
    return state == ElementState::returned || state == ElementState::running_down;
  }
};

/// Decides whether an element is in service.
class ElementEstimator {
 public:
  ElementEstimator(const EstimatorParameters& parameters, const TelemetryStore& telemetry,
                   const History& history, const NodeLiveness& nodes)
      : parameters_(parameters), telemetry_(telemetry), history_(history), nodes_(nodes) {}

  /// The event need not be stored.
  LossEstimate estimate_loss(const EventRecord& event, TimePoint now) const;
  /// By contingency. The snapshot gives the positions, which it has checked against the flows.
  std::vector<ElementState> list_states(const GridSnapshot& snapshot) const;

  /// Whether the element's relays report it open, in a sample that was received since the time.
  bool is_reported_open(ContingencyId contingency, TimePoint since = {}) const;
  /// Whether some generator, monitored or not, has opened between the times and is still open.
  bool has_unit_opened_between(TimePoint from, TimePoint to) const;
  /// Whether the event's supply has stayed closed and is falling now, from less than its reported
  /// power to output_mw. One that has returned at a lower output does not fall.
  bool is_supply_falling(const EventRecord& event, double output_mw, TimePoint now) const;

 private:
  std::array<const PointRecord*, 2> get_bays(ContingencyId contingency) const;
  const PointRecord& get_relays(ContingencyId contingency) const;
  bool is_supply(ContingencyId contingency) const;
  bool has_later_loss(const EventRecord& event) const;
  bool has_returned(const EventRecord& event) const;
  bool is_below_reported_power(const EventRecord& event, double output_mw) const;
  /// Sets output_mw and run_down, and state if the supply still delivers power.
  void estimate_supply(const EventRecord& event, LossEstimate& estimate) const;

  const EstimatorParameters& parameters_;
  const TelemetryStore& telemetry_;
  const History& history_;
  const NodeLiveness& nodes_;
};

}  // namespace ras
