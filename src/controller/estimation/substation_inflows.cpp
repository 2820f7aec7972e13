#include "controller/estimation/substation_inflows.hpp"

#include <cmath>

#include "grid/retirement.hpp"

namespace ras {

void visit_inflows(const TelemetryStore& telemetry,
                   const std::function<void(const Inflow&)>& visit) {
  const GridModel& model = telemetry.get_model();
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

std::vector<SubstationSum> sum_inflows(const TelemetryStore& telemetry, TimePoint min_value_time) {
  std::vector<SubstationSum> sums(telemetry.get_model().substations.size());
  visit_inflows(telemetry, [&](const Inflow& inflow) {
    SubstationSum& sum = sums[inflow.record.substation];
    sum.net_inflow_mw += inflow.inflow_mw;
    sum.gross_mw += std::abs(inflow.inflow_mw);
    sum.is_complete &= !inflow.record.fault && inflow.record.value_at >= min_value_time;
  });
  return sums;
}

}  // namespace ras
