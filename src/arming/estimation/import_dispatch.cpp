#include "arming/estimation/import_dispatch.hpp"

#include <algorithm>
#include <numeric>

#include "arming/estimation/operating_point.hpp"

namespace ras {
namespace {

/// A DC line within the grid brings no power into it.
bool is_external_link(const GridModel& model, std::uint32_t unit) {
  return model.generators[unit].is_interconnector &&
         std::ranges::count(model.embedded_dc_terminals, unit) == 0;
}

double compute_area_import_mw(const GridModel& model, const PowerFlow& power_flow,
                              const FlowSolution& solution, const std::vector<bool>& is_importing) {
  double import_mw = 0;
  for (std::size_t index = 0; index < model.branches.size(); ++index) {
    if (const Branch& branch = model.branches[index];
        power_flow.get_island(branch.to_bus) == 0 &&
        is_importing[branch.from_bus] != is_importing[branch.to_bus]) {
      import_mw += (is_importing[branch.to_bus] ? 1 : -1) * solution.branch_flow_mw[index];
    }
  }
  return import_mw;
}

}  // namespace

double compute_import_mw(const GridModel& model, const PowerFlow& power_flow,
                         std::span<const double> generator_mw) {
  double import_mw = 0;
  for (std::uint32_t unit = 0; unit < model.generators.size(); ++unit) {
    if (is_external_link(model, unit) && power_flow.get_island(model.generators[unit].bus) == 0) {
      import_mw += std::max(0.0, generator_mw[unit]);
    }
  }
  return import_mw;
}

ImportDispatch::ImportDispatch(const GridModel& model, GridSnapshot snapshot,
                               const std::vector<bool>& is_importing)
    : snapshot_(std::move(snapshot)), is_area_import_(!is_importing.empty()) {
  const OperatingPoint point = make_operating_point(model, snapshot_);
  const PowerFlow power_flow(model, point.topology);
  const FlowSolution solution = power_flow.solve(point.feeder_mw, point.generator_mw);
  output_mw_ = solution.generator_output_mw;
  load_mw_ = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
  present_mw_ = is_area_import_ ? compute_area_import_mw(model, power_flow, solution, is_importing)
                                : compute_import_mw(model, power_flow, output_mw_);
  double source_output_mw = 0;
  double source_room_mw = 0;
  double unit_output_mw = 0;
  double unit_room_mw = 0;
  for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
    const Generator& unit = model.generators[index];
    const double output_mw = output_mw_[index];
    const double max_mw = std::max(unit.capacity_mw, output_mw);
    if (!point.topology.generators[index] || power_flow.get_island(unit.bus) != 0 ||
        output_mw < 0) {
      continue;
    }
    const bool is_source = is_area_import_ ? !is_importing[unit.bus] && !unit.is_interconnector
                                           : is_external_link(model, index);
    // With no import at all, the idle interconnectors start in proportion to their capacity.
    if (const double weight = is_area_import_   ? unit.participation
                              : present_mw_ > 0 ? output_mw
                                                : max_mw;
        is_source && weight > 0) {
      sources_.push_back({index, weight, max_mw});
      source_output_mw += output_mw;
      source_room_mw += max_mw - output_mw;
    } else if (!unit.is_interconnector && unit.participation > 0) {
      units_.push_back({index, unit.participation, max_mw});
      unit_output_mw += output_mw;
      unit_room_mw += max_mw - output_mw;
    }
  }
  min_mw_ = std::max(0.0, present_mw_ - std::min(source_output_mw, unit_room_mw));
  max_mw_ = present_mw_ + std::min(source_room_mw, unit_output_mw);
  is_limited_by_capacity_ = source_room_mw <= unit_output_mw;
}

void ImportDispatch::share_change(std::vector<Unit> units, double change_mw,
                                  std::vector<double>& output_mw) {
  const auto get_room_mw = [&, is_rising = change_mw > 0](const Unit& unit) {
    return is_rising ? unit.max_mw - output_mw[unit.index] : output_mw[unit.index];
  };
  // In this order, a unit that reaches its bound leaves the rest to those after it.
  std::ranges::sort(units, {}, [&](const Unit& unit) { return get_room_mw(unit) / unit.weight; });
  double weight = 0;
  for (const Unit& unit : units) {
    weight += unit.weight;
  }
  for (const Unit& unit : units) {
    const double room_mw = get_room_mw(unit);
    const double step_mw =
        std::clamp(change_mw * unit.weight / std::max(weight, unit.weight), -room_mw, room_mw);
    output_mw[unit.index] += step_mw;
    change_mw -= step_mw;
    weight -= unit.weight;
  }
}

GridSnapshot ImportDispatch::make_snapshot(double import_mw) const {
  std::vector<double> output_mw = output_mw_;
  share_change(sources_, import_mw - present_mw_, output_mw);
  share_change(units_, present_mw_ - import_mw, output_mw);
  GridSnapshot snapshot = snapshot_;
  for (std::size_t index = 0; index < output_mw.size(); ++index) {
    PointState& unit = snapshot.generators[index];
    const auto change_mw = static_cast<float>(output_mw[index] - output_mw_[index]);
    unit.mw += change_mw;
    unit.max_mw += unit.is_trusted ? 0 : change_mw;
    unit.low_relay_mw.reset();
  }
  for (PointState& branch : snapshot.branches) {
    branch.is_trusted = false;
  }
  return snapshot;
}

}  // namespace ras
