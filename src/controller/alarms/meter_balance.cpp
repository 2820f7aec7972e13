#include "controller/alarms/meter_balance.hpp"

#include <cmath>

#include "controller/alarms/alarm_conditions.hpp"
#include "grid/retirement.hpp"

namespace ras {
namespace {

/// Class 1 meters whose errors all have the same direction stay within this.
constexpr double max_relative_error = 0.01;
/// For the substation's own consumption.
constexpr double min_tolerance_mw = 0.5;

/// One metered flow into a substation.
struct Inflow {
  ElementId element;
  const PointRecord& record;
  double inflow_mw = 0;
  /// Compared with the grid model or, for a branch, with its other end.
  bool has_unexpected_sign = false;
};

struct SubstationSum {
  double net_inflow_mw = 0;
  double tolerance_mw = min_tolerance_mw;
  bool is_complete = true;
};

template <typename Visitor>
void visit_inflows(const GridModel& model, const TelemetryStore& telemetry, Visitor visit) {
  const auto visit_point = [&](PointId point, ElementKind kind, int direction, double expected_mw) {
    const PointRecord& record = *telemetry.find_point(point);
    if (record.is_closed && !is_retired(model, point)) {
      const double value_mw = record.value;
      visit(Inflow{{kind, point.index}, record, direction * value_mw, value_mw * expected_mw < 0});
    }
  };
  for (std::uint32_t index = 0; index < model.feeders.size(); ++index) {
    visit_point({PointKind::feeder, index}, ElementKind::feeder, -1, model.feeders[index].load_mw);
  }
  for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
    visit_point({PointKind::generator, index}, ElementKind::generator, 1,
                model.generators[index].output_mw);
  }
  for (std::uint32_t index = 0; index < model.branches.size(); ++index) {
    const PointId from_end{PointKind::branch_from, index};
    const PointId to_end{PointKind::branch_to, index};
    visit_point(from_end, ElementKind::branch, -1, telemetry.find_point(to_end)->value);
    visit_point(to_end, ElementKind::branch, 1, telemetry.find_point(from_end)->value);
  }
}

std::vector<SubstationSum> sum_inflows(const GridModel& model, const TelemetryStore& telemetry,
                                       TimePoint min_value_time) {
  std::vector<SubstationSum> sums(model.substations.size());
  visit_inflows(model, telemetry, [&](const Inflow& inflow) {
    SubstationSum& sum = sums[inflow.record.substation];
    sum.net_inflow_mw += inflow.inflow_mw;
    sum.tolerance_mw += max_relative_error * std::abs(inflow.inflow_mw);
    sum.is_complete &= !inflow.record.fault && inflow.record.value_at >= min_value_time;
  });
  return sums;
}

}  // namespace

std::vector<double> compute_net_inflows_mw(const GridModel& model, const TelemetryStore& telemetry,
                                           TimePoint min_value_time) {
  std::vector<double> inflows_mw;
  std::ranges::transform(
      sum_inflows(model, telemetry, min_value_time), std::back_inserter(inflows_mw),
      [](const SubstationSum& sum) { return sum.is_complete ? sum.net_inflow_mw : NAN; });
  return inflows_mw;
}

void MeterBalance::check_substations(const GridModel& model, const TelemetryStore& telemetry,
                                     TimePoint now) {
  const std::vector<SubstationSum> sums =
      sum_inflows(model, telemetry, now - timing::scale_to_telemetry(2s));
  for (SubstationId id = 0; id < sums.size(); ++id) {
    const SubstationSum& sum = sums[id];
    if (sum.is_complete && std::abs(sum.net_inflow_mw) > sum.tolerance_mw) {
      imbalances_[id] = {imbalances_[id].failure_count + 1, sum.net_inflow_mw};
    } else if (sum.is_complete) {
      imbalances_.erase(id);
    }
  }
  if (imbalances_.empty()) {
    return;
  }
  visit_inflows(model, telemetry, [&](const Inflow& inflow) {
    const SubstationSum& sum = sums[inflow.record.substation];
    if (inflow.has_unexpected_sign && sum.is_complete &&
        imbalances_.contains(inflow.record.substation) &&
        std::abs(sum.net_inflow_mw - 2 * inflow.inflow_mw) <= sum.tolerance_mw) {
      imbalances_[inflow.record.substation].suspects.push_back(inflow.element);
    }
  });
}

void MeterBalance::add_alarms(const GridModel& model, const TelemetryStore& telemetry,
                              TimePoint now, std::vector<Alarm>& alarms) {
  if (checks_.try_acquire(now)) {
    check_substations(model, telemetry, now);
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
