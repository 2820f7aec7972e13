#pragma once

#include "controller/estimation/node_liveness.hpp"
#include "controller/state/history.hpp"
#include "controller/types/element_state.hpp"

namespace ras {

/// Decides whether an element is in service.
class ElementEstimator {
 public:
  ElementEstimator(const EstimatorParameters& parameters, const TelemetryStore& telemetry,
                   const History& history)
      : parameters_(parameters), telemetry_(telemetry), history_(history) {}

  /// What has become of the element since the event, which need not be stored. Never in_service.
  ElementState estimate_loss(const EventRecord& event, TimePoint now) const;
  /// By contingency. The snapshot gives the positions, which it has checked against the flows.
  std::vector<ElementState> list_states(const GridSnapshot& snapshot) const;

  /// Whether the element's relays report it open, in a sample that was received since the time.
  bool is_reported_open(ContingencyId contingency, TimePoint since = {}) const;
  /// Whether some generator, monitored or not, has opened between the times and is still open.
  bool has_unit_opened_between(TimePoint from, TimePoint to) const;
  /// Whether some device shows the element open now.
  bool is_measured_open(ContingencyId contingency) const;
  /// When one of its meters last showed power; the epoch if none has. A breaker test shows none.
  TimePoint get_last_powered_time(ContingencyId contingency) const;

 private:
  std::array<const PointRecord*, 2> get_bays(ContingencyId contingency) const;
  const PointRecord& get_relays(ContingencyId contingency) const;
  bool is_supply(ContingencyId contingency) const;
  bool has_later_return(const EventRecord& event) const;
  bool has_returned(const EventRecord& event) const;
  /// The only evidence of a return while the element's substation is silent.
  bool has_relay_power_again(const EventRecord& event) const;

  const EstimatorParameters& parameters_;
  const TelemetryStore& telemetry_;
  const History& history_;
};

}  // namespace ras
