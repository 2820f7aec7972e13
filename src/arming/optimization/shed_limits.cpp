#include "arming/optimization/shed_limits.hpp"

#include "arming/network/surplus_limit.hpp"

namespace ras {
namespace {

ContingencySet remove_member(const ContingencySet& contingencies, ContingencyId removed) {
  ContingencySet rest;
  for (const ContingencyId id : contingencies) {
    if (id != removed) {
      rest.insert(id);
    }
  }
  return rest;
}

/// An unmeasured unit's loss_mw is a high estimate, which would hide a surplus.
double estimate_least_loss_mw(const GridSnapshot& snapshot, const Contingency& contingency,
                              double loss_mw) {
  if (contingency.kind == ContingencyKind::line) {
    return loss_mw;
  }
  const PointState& unit = snapshot.generators[contingency.element];
  return unit.is_closed && !unit.is_trusted ? std::clamp<double>(unit.mw, 0, loss_mw) : loss_mw;
}

}  // namespace

double ShedLimits::limit_export_mw(double export_mw) const {
  return std::min(export_mw, max_cut_share * surplus_mw / 2);
}

double ShedLimits::compute_allowance_mw(const AvailableUnit& unit) const {
  return unit.output_mw * (1 / max_load_growth - damping_share) - surplus_mw * unit.shares.lowering;
}

double ShedLimits::compute_allowance_mw(const UnitIndices& units) const {
  double allowance_mw = 0;
  for (const std::uint32_t index : units) {
    allowance_mw += compute_allowance_mw(unit_trips->get_units()[index]);
  }
  return allowance_mw;
}

double ShedLimits::compute_unit_allowance_mw(const ContingencySet& contingencies) const {
  return unit_trips == nullptr ? 0 : compute_allowance_mw(unit_trips->list_added(contingencies));
}

double ShedLimits::compute_uncapped_shed_mw(const ContingencySet& contingencies,
                                            double reserved_mw) const {
  double loss_mw = 0;
  double allowed_mw = surplus_mw - reserved_mw + compute_unit_allowance_mw(contingencies);
  double import_mw = 0;
  for (const ContingencyId id : contingencies) {
    for (const ContingencyId line : contingencies) {
      // The two are one loss, and the entry rule sheds for the larger.
      if (radial_lines.is_radial(line) && radial_lines.is_behind(id, line)) {
        return std::max(compute_uncapped_shed_mw(remove_member(contingencies, id), reserved_mw),
                        compute_uncapped_shed_mw(remove_member(contingencies, line), reserved_mw));
      }
    }
    loss_mw += losses_mw[id];
    allowed_mw += allowances_mw[id];
    for (const LoadCut& cut : cuts[id]) {
      import_mw +=
          cut.lines.is_subset_of({contingencies.begin(), contingencies.end()}) ? cut.import_mw : 0;
    }
  }
  if (unit_trips != nullptr) {
    loss_mw += std::max(
        0.0, unit_trips->sum_output_mw(unit_trips->list_added(contingencies)) - reserved_mw);
  }
  return std::max(loss_mw, allowed_mw - std::min(import_mw, max_cut_share * surplus_mw));
}

double ShedLimits::sum_caps_mw(const ContingencySet& contingencies) const {
  double cap_mw = 0;
  for (const ContingencyId id : contingencies) {
    cap_mw += caps_mw[id];
  }
  return cap_mw;
}

double ShedLimits::compute_max_shed_mw(const ContingencySet& contingencies,
                                       double reserved_mw) const {
  return std::min(sum_caps_mw(contingencies), compute_uncapped_shed_mw(contingencies, reserved_mw));
}

// The safe surplus grows with the inertia, the governors' gain and the damping, and in proportion
// if all three do. So it falls by at most the largest share of them that is lost.
ShedLimits make_shed_limits(const GridModel& model, const GridSnapshot& snapshot,
                            const Settings& settings, const BalanceConstraint& balance,
                            std::span<const LoadCut> cuts) {
  ShedLimits limits{compute_quiet_surplus_mw(model, snapshot)};
  limits.max_miscounted_mw = balance.compute_max_unreserved_mw() / 2;
  limits.relief_bound = {settings, balance.get_main_island().feeder_mw};
  limits.radial_lines = balance.get_radial_lines();
  const FrequencyModel& frequency = model.frequency;
  limits.damping_share =
      frequency.load_damping_pu * get_max_rise_hz(frequency) / frequency.nominal_hz;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const double loss_mw = balance.get_real_loss_mw(id);
    limits.losses_mw.push_back(loss_mw);
    const double response_mw =
        limits.surplus_mw * balance.get_lowering_share(id) + limits.damping_share * loss_mw;
    limits.response_shares.push_back(
        response_mw < limits.surplus_mw ? response_mw / limits.surplus_mw : 1);
    const Contingency& contingency = model.contingencies[id];
    const double export_mw = contingency.kind == ContingencyKind::line || loss_mw > 0
                                 ? 0
                                 : std::max(0.0F, -snapshot.generators[contingency.element].mw);
    limits.exports_mw.push_back(export_mw);
    limits.allowances_mw.push_back(estimate_least_loss_mw(snapshot, contingency, loss_mw) /
                                       max_load_growth -
                                   response_mw - limits.limit_export_mw(export_mw));
    limits.caps_mw.push_back(get_contingency_cap_mw(settings, id));
  }
  limits.cuts.resize(model.contingencies.size());
  for (const LoadCut& cut : cuts) {
    if (cut.lines.size() == 1) {
      // A line that separates load is alarmed in any case, and so are its combinations.
      limits.exports_mw[cut.lines[0]] = balance.separates_load(cut.lines[0]) ? 0 : cut.import_mw;
      limits.allowances_mw[cut.lines[0]] -= limits.limit_export_mw(cut.import_mw);
    } else {
      limits.cuts[cut.lines[0]].push_back(cut);
    }
  }
  return limits;
}

}  // namespace ras
