#include "controller/alarms/meter_balance.hpp"

#include <cmath>

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/estimation/substation_inflows.hpp"

namespace ras {
namespace {

/// Class 1 meters whose errors all have the same direction stay within this.
constexpr double max_relative_error = 0.01;
/// For the substation's own consumption.
constexpr double min_tolerance_mw = 0.5;

double get_tolerance_mw(const SubstationSum& sum) {
  return min_tolerance_mw + max_relative_error * sum.gross_mw;
}

}  // namespace

void MeterBalance::check_substations(const TelemetryStore& telemetry, TimePoint now) {
  const std::vector<SubstationSum> sums =
      sum_inflows(telemetry, now - timing::scale_to_telemetry(2s));
  for (SubstationId id = 0; id < sums.size(); ++id) {
    const SubstationSum& sum = sums[id];
    if (sum.is_complete && std::abs(sum.net_inflow_mw) > get_tolerance_mw(sum)) {
      imbalances_[id] = {imbalances_[id].failure_count + 1, sum.net_inflow_mw};
    } else if (sum.is_complete) {
      imbalances_.erase(id);
    }
  }
  if (imbalances_.empty()) {
    return;
  }
  visit_inflows(telemetry, [&](const Inflow& inflow) {
    const SubstationSum& sum = sums[inflow.record.substation];
    if (inflow.has_unexpected_sign && sum.is_complete &&
        imbalances_.contains(inflow.record.substation) &&
        std::abs(sum.net_inflow_mw - 2 * inflow.inflow_mw) <= get_tolerance_mw(sum)) {
      imbalances_[inflow.record.substation].suspects.push_back(inflow.element);
    }
  });
}

void MeterBalance::add_alarms(const GridModel& model, const TelemetryStore& telemetry,
                              TimePoint now, std::vector<Alarm>& alarms) {
  if (checks_.try_acquire(now)) {
    check_substations(telemetry, now);
  }
  std::vector<ElementId> substations;
  std::vector<std::string> descriptions;
  for (const auto& [id, imbalance] : imbalances_) {
    if (imbalance.failure_count >= min_failure_count) {
      substations.push_back({ElementKind::substation, id});
      descriptions.push_back(
          fmt::format("{} by {:+.1f} MW", model.substations[id].name, imbalance.net_inflow_mw));
      if (!imbalance.suspects.empty()) {
        descriptions.back() +=
            fmt::format(" (check the sign of {})", list_first_names(model, imbalance.suspects));
      }
    }
  }
  if (!substations.empty()) {
    add_alarm(alarms, alarm_names::meter_imbalance, "", list_first_items(descriptions),
              std::move(substations));
  }
}

}  // namespace ras
