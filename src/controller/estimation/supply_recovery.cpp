#include "controller/estimation/supply_recovery.hpp"

#include "controller/estimation/estimator_parameters.hpp"

namespace ras {
namespace {

/// By generator: the most that it has lost in a stored event or can have in an unstored one, or 0.
std::vector<double> list_lost_powers_mw(const GridModel& model, const History& history,
                                        bool has_unstored_loss) {
  std::vector<double> lost_mw(model.generators.size());
  for (const Contingency& contingency : model.contingencies) {
    if (has_unstored_loss && !contingency.is_retired && contingency.kind != ContingencyKind::line) {
      lost_mw[contingency.element] = model.generators[contingency.element].output_mw;
    }
  }
  for (const EventPointer& event : history.events) {
    const EventRecord& record = event->record;
    for (const StoredTrip& stored : event->unit_trips) {
      if (double& max_mw = lost_mw[stored.trip.actuator.index];
          !record.id.is_test && stored.trip.outcome == TripOutcome::tripped) {
        max_mw = std::max<double>(max_mw, stored.trip.load_mw);
      }
    }
    const Contingency& contingency = model.contingencies[record.id.contingency];
    if (!record.id.is_test && !contingency.is_retired &&
        contingency.kind != ContingencyKind::line) {
      const double reported_mw = record.power_kw.value_or(0) / 1000.0;
      const std::uint32_t unit = contingency.element;
      lost_mw[unit] = std::max(lost_mw[unit],
                               reported_mw != 0 ? reported_mw : model.generators[unit].output_mw);
    }
  }
  return lost_mw;
}

}  // namespace

std::vector<SupplyRecovery> list_supply_recoveries(const GridModel& model, const History& history,
                                                   const GridSnapshot& snapshot,
                                                   bool has_unstored_loss) {
  const std::vector<double> lost_mw = list_lost_powers_mw(model, history, has_unstored_loss);
  std::vector<SupplyRecovery> recoveries(lost_mw.size(), SupplyRecovery::complete);
  for (std::size_t unit = 0; unit < lost_mw.size(); ++unit) {
    const double share = lost_mw[unit] > 0 ? snapshot.generators[unit].mw / lost_mw[unit] : 1;
    if (share < EstimatorParameters::min_recovered_share) {
      recoveries[unit] = share < EstimatorParameters::max_idle_share ? SupplyRecovery::negligible
                                                                     : SupplyRecovery::partial;
    }
  }
  return recoveries;
}

}  // namespace ras
