#include "arming/optimization/signed_balance.hpp"

#include <cmath>

#include "arming/network/radial_supplies.hpp"

namespace ras {
namespace {

/// No supply is taken to deliver more than this multiple of its capacity.
constexpr double max_capacity_ratio = 1.2;

double compute_max_counted_mw(const Settings& settings, ContingencyId id, double capacity_mw) {
  const double gain = std::min(1.0, settings.gains[id] * settings.gain_scale);
  return std::min(gain * max_capacity_ratio * capacity_mw, get_contingency_cap_mw(settings, id));
}

}  // namespace

void add_signed_balance(const GridModel& model, const Settings& settings, const ShedOrder& order,
                        const BalanceConstraint& balance, const ShedLimits& limits,
                        CommonSection& common) {
  common.uses_running_maximum = true;
  common.unit_w = static_cast<std::uint32_t>(std::clamp(std::round(1e6 * order.unit_mw), 1.0, 4e9));
  for (ContingencyId id = 0; id < common.contingencies.size(); ++id) {
    ContingencyRule& rule = common.contingencies[id];
    const double export_mw = limits.exports_mw[id];
    rule.relief += order.round_up_to_units(export_mw - limits.limit_export_mw(export_mw));
    const Contingency& contingency = model.contingencies[id];
    if (contingency.kind == ContingencyKind::line) {
      continue;
    }
    const double max_loss_mw =
        compute_max_counted_mw(settings, id, model.generators[contingency.element].capacity_mw);
    rule.max_power_kw = static_cast<std::uint32_t>(
        std::clamp(std::ceil(1000 * balance.compute_max_power_mw(id)), 1.0, double{INT32_MAX}));
    rule.max_excess = order.round_down_to_units(max_loss_mw - order.unit_mw * rule.loss);
  }
}

void add_radial_excesses(const GridModel& model, const GridSnapshot& snapshot,
                         const Settings& settings, const Topology& topology, const ShedOrder& order,
                         CommonSection& common) {
  for (const RadialSupplyDetails& details : list_radial_supplies(model, topology.branches)) {
    const ContingencyId line = details.supply.line;
    double max_loss_mw = compute_max_counted_mw(settings, line, details.capacity_mw);
    if (const auto bound = snapshot.max_repeated_losses_mw.find(line);
        bound != snapshot.max_repeated_losses_mw.end() && details.supply.is_open) {
      max_loss_mw = std::min(max_loss_mw, bound->second);
    }
    ContingencyRule& rule = common.contingencies[line];
    // No witness confirms a line's power, so only a stated loss uses max_excess.
    rule.max_power_kw = INT32_MAX;
    rule.max_excess = order.round_down_to_units(max_loss_mw - order.unit_mw * rule.loss);
    for (const ContingencyId id : details.separated_supplies) {
      if (ContingencyRule& supply = common.contingencies[id];
          !supply.radial_line && !supply.is_on_other_island) {
        supply.radial_line = line;
      }
    }
  }
}

}  // namespace ras
