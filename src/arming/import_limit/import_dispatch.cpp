#include "arming/import_limit/import_dispatch.hpp"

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

ImportDispatch::ImportDispatch(const GridModel& model, GridSnapshot snapshot)
    : snapshot_(std::move(snapshot)) {
  const OperatingPoint point = make_operating_point(model, snapshot_);
  const PowerFlow power_flow(model, point.topology);
  output_mw_ = power_flow.solve(point.feeder_mw, point.generator_mw).generator_output_mw;
  load_mw_ = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
  present_mw_ = compute_import_mw(model, power_flow, output_mw_);
  double link_output_mw = 0;
  double link_room_mw = 0;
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
    // With no import at all, the idle interconnectors start in proportion to their capacity.
    if (const double weight = present_mw_ > 0 ? output_mw : max_mw;
        is_external_link(model, index) && weight > 0) {
      interconnectors_.push_back({index, weight, max_mw});
      link_output_mw += output_mw;
      link_room_mw += max_mw - output_mw;
    } else if (!unit.is_interconnector && unit.participation > 0) {
      units_.push_back({index, unit.participation, max_mw});
      unit_output_mw += output_mw;
      unit_room_mw += max_mw - output_mw;
    }
  }
  min_mw_ = std::max(0.0, present_mw_ - std::min(link_output_mw, unit_room_mw));
  max_mw_ = present_mw_ + std::min(link_room_mw, unit_output_mw);
  is_limited_by_capacity_ = link_room_mw <= unit_output_mw;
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
  share_change(interconnectors_, import_mw - present_mw_, output_mw);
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
