#include "arming/optimization/signed_balance.hpp"

#include <cmath>

namespace ras {
namespace {

/// No supply is taken to deliver more than this multiple of its capacity.
constexpr double max_capacity_ratio = 1.2;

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
    const double gain = std::min(1.0, settings.gains[id] * settings.gain_scale);
    const double max_loss_mw =
        std::min(gain * max_capacity_ratio * model.generators[contingency.element].capacity_mw,
                 get_contingency_cap_mw(settings, id));
    rule.max_power_kw = static_cast<std::uint32_t>(
        std::clamp(std::ceil(1000 * balance.compute_max_power_mw(id)), 1.0, double{INT32_MAX}));
    rule.max_excess = order.round_down_to_units(max_loss_mw - order.unit_mw * rule.loss);
  }
}

}  // namespace ras
