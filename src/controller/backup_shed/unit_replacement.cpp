#include "controller/backup_shed/unit_replacement.hpp"

#include <cmath>
#include <numeric>

#include "arming/network/surplus_limit.hpp"
#include "arming/optimization/makeup.hpp"
#include "arming/reporting/generator_advice.hpp"
#include "arming/units/unit_availability.hpp"
#include "controller/backup_shed/shed_state.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "grid/radial_lines.hpp"
#include "grid/trippable_units.hpp"

namespace ras {
namespace {

/// The search tries every subset of the units that relieve the most, and of as many that relieve
/// the most for each MW.
constexpr std::size_t ranked_unit_count = BreakerOrder::max_unit_count / 2;
/// Two sets whose remaining overloads differ by less are compared by their cost.
constexpr double overload_resolution_mw = 0.01;
/// A unit that has risen by more than this factor since the snapshot has been dispatched.
constexpr double max_governor_growth = 1.25;

struct CandidateUnit {
  UnitId id{};
  double output_mw = 0;
  double cost = 0;
  /// Of the overloaded branches' flows, for each MW of its output.
  double relief = 0;
  /// By branch.
  std::vector<double> flow_changes_mw;
  /// What it counts towards the entry: its output before the governors answered the losses.
  double counted_mw = 0;
};

/// By branch: the flow that needs no relief.
std::vector<double> list_allowed_flows_mw(const GridModel& model, const TableDetails& details,
                                          const PowerFlow& power_flow) {
  const std::vector<double> ac_limits_mw(details.ac.branch_limits_mw.begin(),
                                         details.ac.branch_limits_mw.end());
  std::vector<double> allowed_mw =
      list_branch_limits_mw(model, details.base_overloads, ac_limits_mw);
  for (std::size_t branch = 0; branch < allowed_mw.size(); ++branch) {
    if (!(allowed_mw[branch] > 0) || power_flow.get_island(model.branches[branch].from_bus) != 0) {
      allowed_mw[branch] = HUGE_VAL;
    }
  }
  return allowed_mw;
}

/// A unit that its substation has not tried, as after a lost event, is its own best replacement.
bool may_command_again(const UnitOpening& opening) {
  return opening.state == OpeningState::failed && opening.is_in_entry &&
         !opening.command.confirmation;
}

class ReplacementSearch {
 public:
  ReplacementSearch(const GridModel& model, const OperatingPoint& point,
                    const TableDetails& details)
      : model_(model),
        point_(point),
        details_(details),
        power_flow_(model, point.topology),
        flows_mw_(power_flow_.solve(point.feeder_mw, point.generator_mw).branch_flow_mw),
        allowed_mw_(list_allowed_flows_mw(model, details, power_flow_)) {}

  /// max_mw bounds the present output, and shortfall.max_mw the counted one.
  UnitReplacement select_units(const PlanInputs& inputs, const UnitShortfall& shortfall,
                               double max_mw) {
    max_mw_ = max_mw;
    max_counted_mw_ = shortfall.max_mw;
    rank_candidates(inputs, shortfall);
    for (std::uint32_t branch = 0; branch < flows_mw_.size(); ++branch) {
      double max_flow_mw = std::abs(flows_mw_[branch]);
      for (const CandidateUnit& unit : candidates_) {
        max_flow_mw += std::abs(unit.flow_changes_mw[branch]);
      }
      if (max_flow_mw > allowed_mw_[branch]) {
        watched_branches_.push_back(branch);
      }
    }
    best_.overload_mw = sum_overloads_mw();
    extend_selection(0, {});
    UnitReplacement replacement{.is_sufficient = best_.overload_mw == 0};
    for (std::size_t index = 0; index < candidates_.size(); ++index) {
      if ((best_.mask >> index & 1U) != 0) {
        replacement.order.units[candidates_[index].id] = candidates_[index].output_mw;
      }
    }
    return replacement;
  }

 private:
  struct Choice {
    /// A bit for each of candidates_.
    std::uint32_t mask = 0;
    double output_mw = 0;
    double cost = 0;
    double overload_mw = 0;
    double counted_mw = 0;
  };

  /// By bus: how much 1 MW less generation there lowers the overloaded branches' flows in all.
  std::vector<double> compute_reliefs() const {
    std::vector<double> reliefs(model_.buses.size());
    for (std::uint32_t branch = 0; branch < flows_mw_.size(); ++branch) {
      if (std::abs(flows_mw_[branch]) > allowed_mw_[branch]) {
        const std::vector<double> row = power_flow_.compute_ptdf_row(branch);
        for (BusIndex bus = 0; bus < reliefs.size(); ++bus) {
          reliefs[bus] += std::copysign(1.0, flows_mw_[branch]) * row[bus];
        }
      }
    }
    return reliefs;
  }

  void rank_candidates(const PlanInputs& inputs, const UnitShortfall& shortfall) {
    const Settings& settings = inputs.settings->settings;
    const std::vector<double> reliefs = compute_reliefs();
    for (const TrippableUnit& unit : model_.trippable_units) {
      const std::uint32_t index = get_generator_index(unit.generator);
      const double output_mw = point_.generator_mw[index];
      const double relief = reliefs[model_.generators[index].bus];
      const auto commanded = shortfall.openings.find(unit.generator);
      const double table_mw =
          index < details_.generator_mw.size() ? details_.generator_mw[index] : 0;
      const double counted_mw =
          std::clamp(table_mw, std::min(output_mw, output_mw / max_governor_growth), output_mw);
      if (output_mw <= max_mw_ && counted_mw <= max_counted_mw_ &&
          relief > settings.min_relief_percent / 100 && point_.topology.generators[index] &&
          (commanded == shortfall.openings.end() || may_command_again(commanded->second)) &&
          is_unit_available(model_, inputs.state, settings, power_flow_, unit.generator)) {
        candidates_.push_back(
            {unit.generator, output_mw, unit.cost * output_mw, relief, {}, counted_mw});
      }
    }
    std::ranges::stable_sort(candidates_, std::greater(), &CandidateUnit::relief);
    if (candidates_.size() > 2 * ranked_unit_count) {
      std::ranges::stable_sort(
          candidates_ | std::views::drop(ranked_unit_count), std::greater(),
          [](const CandidateUnit& unit) { return unit.relief * unit.output_mw; });
      candidates_.resize(2 * ranked_unit_count);
    }
    for (CandidateUnit& unit : candidates_) {
      unit.flow_changes_mw = compute_flow_changes_mw(unit.id);
    }
  }

  /// The unit's governor leaves with it.
  std::vector<double> compute_flow_changes_mw(UnitId unit) const {
    Topology topology = point_.topology;
    topology.generators[get_generator_index(unit)] = false;
    std::vector<double> changes_mw = power_flow_.with_topology(std::move(topology))
                                         .solve(point_.feeder_mw, point_.generator_mw)
                                         .branch_flow_mw;
    std::ranges::transform(changes_mw, flows_mw_, changes_mw.begin(), std::minus());
    return changes_mw;
  }

  double sum_overloads_mw() const {
    double overload_mw = 0;
    for (const std::uint32_t branch : watched_branches_) {
      overload_mw += std::max(0.0, std::abs(flows_mw_[branch]) - allowed_mw_[branch]);
    }
    return overload_mw;
  }

  void add_flow_changes(const CandidateUnit& unit, double sign) {
    for (const std::uint32_t branch : watched_branches_) {
      flows_mw_[branch] += sign * unit.flow_changes_mw[branch];
    }
  }

  /// Tries each superset of choice that adds candidates from first_index on.
  void extend_selection(std::size_t first_index, const Choice& choice) {
    for (std::size_t index = first_index; index < candidates_.size(); ++index) {
      const CandidateUnit& unit = candidates_[index];
      if (choice.output_mw + unit.output_mw > max_mw_ ||
          choice.counted_mw + unit.counted_mw > max_counted_mw_) {
        continue;
      }
      add_flow_changes(unit, 1);
      const Choice extended{choice.mask | 1U << index, choice.output_mw + unit.output_mw,
                            choice.cost + unit.cost, sum_overloads_mw(),
                            choice.counted_mw + unit.counted_mw};
      const double gain_mw = best_.overload_mw - extended.overload_mw;
      if (gain_mw > overload_resolution_mw || (gain_mw >= 0 && extended.cost < best_.cost)) {
        best_ = extended;
      }
      if (extended.overload_mw > 0) {
        extend_selection(index + 1, extended);
      }
      add_flow_changes(unit, -1);
    }
  }

  const GridModel& model_;
  const OperatingPoint& point_;
  const TableDetails& details_;
  const PowerFlow power_flow_;
  std::vector<double> flows_mw_;
  const std::vector<double> allowed_mw_;
  double max_mw_ = 0;
  double max_counted_mw_ = 0;
  std::vector<CandidateUnit> candidates_;
  /// Those that some subset of candidates_ can leave above allowed_mw_.
  std::vector<std::uint32_t> watched_branches_;
  Choice best_;
};

/// The contingencies that would report the order's trips as a loss of all that they carry.
std::vector<ContingencyId> list_commanded_losses(const GridModel& model,
                                                 const OperatingPoint& point,
                                                 const UnitOutputs& units) {
  const RadialLines radial_lines(model, point.topology.branches);
  std::vector<ContingencyId> losses;
  for (const UnitId unit : std::views::keys(units)) {
    if (const auto monitor = find_monitoring_contingency(model, unit)) {
      losses.push_back(*monitor);
    }
  }
  for (const ContingencyId line : radial_lines.get_lines()) {
    bool has_ordered_unit = false;
    bool has_other_supply = false;
    for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
      if (point.topology.generators[index] &&
          radial_lines.is_bus_behind(model.generators[index].bus, line)) {
        (units.contains(UnitId{index}) ? has_ordered_unit : has_other_supply) = true;
      }
    }
    if (has_ordered_unit && !has_other_supply) {
      losses.push_back(line);
    }
  }
  std::ranges::sort(losses);
  return losses;
}

}  // namespace

UnitShortfall measure_unit_shortfall(const EstimateContext& context, const ShedDemand& demand,
                                     TimePoint now) {
  UnitShortfall shortfall{context.estimator.openings.estimate_units(demand.episode, now)};
  const double entry_mw = sum_outputs_mw(demand.required_units);
  shortfall.missing_mw = entry_mw;
  bool has_recent_failure = false;
  for (const auto& [unit, opening] : shortfall.openings) {
    const bool is_required = !opening.is_in_entry || demand.required_units.contains(unit);
    // As for a feeder, an order that was blocked is not replaced.
    if (opening.state == OpeningState::failed &&
        (opening.is_in_entry || !opening.command.has_outcome(TripOutcome::blocked))) {
      shortfall.failed_units.push_back(unit);
      has_recent_failure |=
          is_required && now <= opening.command.issued_at + get_replacement_timeout();
    } else if (is_required) {
      shortfall.missing_mw -= opening.output_mw;
    }
  }
  if (has_recent_failure) {
    shortfall.max_mw = context.get_history().settings.back()->settings.allows_relief_beyond_entry
                           ? HUGE_VAL
                           : shortfall.missing_mw + max_shed_error * entry_mw;
  }
  return shortfall;
}

void apply_unit_openings(const UnitShortfall& shortfall, OperatingPoint& point) {
  for (const auto& [unit, opening] : shortfall.openings) {
    if (opening.state != OpeningState::reclosed) {
      const bool is_closed = opening.state == OpeningState::failed;
      point.topology.generators[get_generator_index(unit)] = is_closed;
      point.generator_mw[get_generator_index(unit)] = is_closed ? opening.output_mw : 0;
    }
  }
}

UnitReplacement select_unit_replacement(const GridModel& model, const PlanInputs& inputs,
                                        const OperatingPoint& point, const TableDetails& details,
                                        const UnitShortfall& shortfall) {
  if (shortfall.failed_units.empty()) {
    return {};
  }
  // The entry has planned for this loss, but a later table can have granted its headroom again.
  // An entry with a lost supply plans the nadir at the security limit, so any error of the estimate
  // would forbid its own unit. The replacement may use half of the gap to the first stage.
  const FrequencyModel& frequency = model.frequency;
  const double min_frequency_hz =
      std::midpoint(frequency.security_limit_hz, frequency.get_first_stage_hz());
  const double max_mw = std::min(
      {compute_free_cap_mw(model, inputs.state) / max_load_growth,
       compute_max_pickup_mw(model, inputs.state, frequency.nominal_hz - min_frequency_hz)});
  UnitReplacement replacement =
      ReplacementSearch(model, point, details).select_units(inputs, shortfall, max_mw);
  if (!replacement.order.units.empty()) {
    replacement.order.commanded_losses =
        list_commanded_losses(model, point, replacement.order.units);
  }
  return replacement;
}

}  // namespace ras
