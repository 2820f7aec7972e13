// The part of GridSimulation in which a supply's output changes, with no help from dispatch.

#include <cmath>
#include <ranges>

#include "sim/physics/grid_simulation.hpp"

namespace ras::sim {

void GridSimulation::start_run_down(ContingencyId contingency, Duration duration) {
  const std::uint32_t unit = model_->contingencies[contingency].element;
  const double output_mw = setpoint_mw_[unit] + compute_redispatch_mw(contingency);
  ramps_[unit] = {contingency, now_, duration, output_mw, 0, output_mw};
  update_governed_units();
}

bool GridSimulation::return_supply(ContingencyId contingency, Duration ramp_time) {
  if (is_element_in_service(contingency)) {
    return false;
  }
  returned_elements_.insert(contingency);
  const Contingency& element = model_->contingencies[contingency];
  const auto run_down = ramps_.extract(element.element);
  const double output_mw = run_down ? run_down.mapped().output_mw : 0;
  set_element_in_service(contingency, true);
  update_dispatch();
  ramps_[element.element] = {contingency, now_, ramp_time, output_mw, setpoint_mw_[element.element],
                             output_mw,   true};
  update_governed_units();
  advance_ramps(now_);
  return true;
}

void GridSimulation::advance_ramps(TimePoint time) {
  bool has_ramp_ended = false;
  for (auto item = ramps_.begin(); item != ramps_.end();) {
    auto& [unit, ramp] = *item;
    const bool has_ended = time >= ramp.started_at + ramp.duration;
    const double output_mw = std::lerp(
        ramp.from_mw, ramp.to_mw, has_ended ? 1 : 1.0 * (time - ramp.started_at) / ramp.duration);
    islands_[power_flow_.get_island(model_->generators[unit].bus)].deficit_mw +=
        ramp.output_mw - output_mw;
    setpoint_mw_[unit] = ramp.output_mw = output_mw;
    flows_.reset();
    if (has_ended) {
      set_element_in_service(ramp.contingency, ramp.is_return);
    }
    has_ramp_ended |= has_ended;
    item = has_ended ? ramps_.erase(item) : std::next(item);
  }
  if (has_ramp_ended) {
    update_governed_units();
  }
}

void GridSimulation::cancel_ramp(ContingencyId contingency) {
  if (std::erase_if(ramps_,
                    [&](const auto& item) { return item.second.contingency == contingency; }) > 0) {
    update_governed_units();
  }
}

void GridSimulation::update_governed_units() {
  auto model = std::make_shared<GridModel>(*model_);
  for (const std::uint32_t unit : std::views::keys(ramps_)) {
    model->generators[unit].participation = 0;
  }
  power_flow_ = PowerFlow(*model, power_flow_.get_topology());
  governed_model_ = std::move(model);
  update_dispatch();
}

}  // namespace ras::sim
