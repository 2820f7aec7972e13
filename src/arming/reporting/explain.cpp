#include "arming/reporting/explain.hpp"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "arming/analysis/entry_physics.hpp"
#include "arming/analysis/export_losses.hpp"
#include "arming/estimation/island_views.hpp"
#include "arming/network/ac_study.hpp"
#include "arming/reporting/generator_advice.hpp"
#include "arming/reporting/table_report.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// The table rounds the balance by up to a sixteenth of a mean feeder for each contingency.
constexpr double balance_tolerance = 0.005;
/// Two controllers' single entries may differ by this fraction of the required load, plus this
/// fraction of the element's flow.
constexpr double required_tolerance = 0.2;
constexpr double flow_tolerance = 0.1;
/// From the skew of their snapshots, two controllers' values of one power may differ by this
/// fraction, plus a mean feeder's load.
constexpr double input_tolerance = 0.02;

/// Whether only skew separates the states that the two tables are for.
bool has_same_inputs(const TableDetails& first, const TableDetails& second) {
  const double mean_load_mw =
      std::reduce(first.zone_sheddable_mw.begin(), first.zone_sheddable_mw.end(), 0.0) /
      double(std::max<std::size_t>(1, first.feeder_kw.size()));
  const auto is_close = [&](double first_mw, double second_mw) {
    return std::abs(first_mw - second_mw) <=
           input_tolerance * std::max(std::abs(first_mw), std::abs(second_mw)) + mean_load_mw;
  };
  const auto convert_to_mw = [](std::int32_t load_kw) { return load_kw / 1000.0; };
  return first.open_branches == second.open_branches &&
         first.open_generators == second.open_generators &&
         is_close(first.balance_headroom_mw, second.balance_headroom_mw) &&
         std::ranges::equal(first.generator_mw, second.generator_mw, is_close) &&
         std::ranges::equal(first.zone_sheddable_mw, second.zone_sheddable_mw, is_close) &&
         std::ranges::equal(first.feeder_kw, second.feeder_kw, is_close, convert_to_mw,
                            convert_to_mw) &&
         std::ranges::equal(first.contingencies, second.contingencies, is_close,
                            &ContingencyDetails::flow_mw, &ContingencyDetails::flow_mw);
}

std::string describe_constraint(const GridModel& model, const ConstraintDetails& constraint,
                                bool is_ac_corrected) {
  std::vector<std::string> names;
  names.reserve(constraint.branches.size());
  for (const std::uint32_t branch : constraint.branches) {
    names.push_back(describe_branch(model, branch));
  }
  if (is_ac_corrected) {
    names.emplace_back("AC check");
  }
  return names.empty() ? "power balance" : fmt::format("{}", fmt::join(names, ", "));
}

ExplainedZone explain_zone(const GridModel& model, const ComputedTable& computed,
                           const ZoneSection& zone, std::span<const ContingencyId> contingencies,
                           const EntryExtent& extent) {
  // The first constraint that selects a feeder names it; single entries come first.
  std::vector<std::string> reasons(zone.feeders.size());
  const auto add_reason = [&](const std::vector<ArmedFeeder>& list, std::uint64_t level,
                              const ConstraintDetails& constraint, bool is_ac_corrected) {
    for (const ArmedFeeder& armed : list) {
      if (level > armed.threshold && reasons[armed.feeder_index].empty()) {
        reasons[armed.feeder_index] = describe_constraint(model, constraint, is_ac_corrected);
      }
    }
  };
  const CommonSection& common = computed.table.common;
  const auto relieved = contingencies.first(extent.relieved_count);
  for (const Constraint& constraint : zone.constraints) {
    const bool is_ac_corrected = std::ranges::any_of(constraint.terms, [&](const Term& term) {
      return term.contingencies.size() == 1 &&
             computed.details.ac.get_finding(term.contingencies[0]).is_corrected;
    });
    add_reason(constraint.feeders, compute_constraint_level(common, constraint, relieved),
               computed.details.constraints.at(constraint.id), is_ac_corrected);
  }
  add_reason(zone.balance_feeders, extent.balance_level, {}, false);

  ExplainedZone explained{zone.zone};
  for (std::size_t index = 0; index < reasons.size(); ++index) {
    if (!reasons[index].empty()) {
      const double load_mw = get_total_mw(computed.details, {&zone.feeders[index], 1});
      explained.feeders.push_back({zone.feeders[index], load_mw, std::move(reasons[index])});
      explained.load_mw += load_mw;
    }
  }
  return explained;
}

/// The table's own advice for a single or a named group allows for its margins, so it comes first.
void add_advice(const GridModel& model, const TableDetails& details,
                std::span<const ContingencyId> contingencies, std::span<const FeederId> entry,
                const UnitSet& units, EntryExplanation& explanation) {
  const ContingencyDetails* listed =
      contingencies.size() == 1 ? &details.contingencies.at(contingencies.front()) : nullptr;
  for (const GroupDetails& group : details.groups) {
    listed =
        std::ranges::is_permutation(group.contingencies, contingencies) ? &group.entry : listed;
  }
  if (listed != nullptr && !listed->overloads.empty() && listed->feeder_count == entry.size()) {
    explanation.overloads = listed->overloads;
    explanation.generator_changes = listed->generator_changes;
    return;
  }
  const EntryPhysics physics(model, details, contingencies, units);
  const FlowSolution solution = physics.solve_after_shed(entry);
  const std::vector<double> limits_mw = list_branch_limits_mw(
      model, details.base_overloads,
      std::vector<double>(details.ac.branch_limits_mw.begin(), details.ac.branch_limits_mw.end()));
  explanation.overloads = list_branch_overloads(solution.branch_flow_mw, limits_mw);
  explanation.generator_changes = plan_generator_changes(model, physics.get_power_flow(), solution,
                                                         limits_mw, explanation.overloads);
}

EntrySecurity assess_main_island(const GridModel& model, const TableDetails& details,
                                 std::span<const ContingencyId> contingencies,
                                 std::span<const FeederId> feeders, const UnitSet& units) {
  const EntryPhysics physics(model, details, contingencies, units);
  const double load_mw = physics.sum_main_island_mw(feeders);
  const double deficit_mw = physics.get_deficit_mw() - load_mw;
  const double tolerance_mw = balance_tolerance * (load_mw + details.balance_headroom_mw);
  const FrequencyExtremes extremes = physics.compute_frequency_extremes(load_mw);
  const double min_frequency_hz = model.frequency.nominal_hz - extremes.max_drop_hz;
  return {physics.splits_grid(),
          compute_max_loading_percent(model, physics.solve_after_shed(feeders).branch_flow_mw),
          deficit_mw > tolerance_mw ? deficit_mw : 0,
          min_frequency_hz,
          min_frequency_hz <= model.frequency.get_first_stage_hz(),
          model.frequency.nominal_hz + extremes.max_rise_hz,
          extremes.max_rise_hz > get_max_rise_hz(model.frequency),
          -deficit_mw - details.balance_headroom_mw};
}

/// The power flow starts at the nominal frequency. safe_surplus_mw reaches the limit from the
/// measured one, and the rise is about in proportion to the surplus.
void apply_safe_surplus(const FrequencyModel& frequency, double safe_surplus_mw,
                        EntrySecurity& security) {
  if (security.exceeds_frequency_limit || security.surplus_mw <= std::max(0.0, safe_surplus_mw)) {
    return;
  }
  const double rise_hz = security.max_frequency_hz - frequency.nominal_hz;
  security.max_frequency_hz = frequency.nominal_hz + get_max_rise_hz(frequency) +
                              rise_hz * (1 - safe_surplus_mw / security.surplus_mw);
  security.exceeds_frequency_limit = true;
}

/// No headroom is stored for another island, so its frequency alone shows a deficit.
void add_island(const EntrySecurity& island, EntrySecurity& security) {
  security.splits_grid |= island.splits_grid;
  security.max_loading_percent = std::max(security.max_loading_percent, island.max_loading_percent);
  security.min_frequency_hz = std::min(security.min_frequency_hz, island.min_frequency_hz);
  security.reaches_underfrequency_stage |= island.reaches_underfrequency_stage;
  security.max_frequency_hz = std::max(security.max_frequency_hz, island.max_frequency_hz);
  security.exceeds_frequency_limit |= island.exceeds_frequency_limit;
}

}  // namespace

EntrySecurity assess_entry(const GridModel& model, const TableDetails& details,
                           std::span<const ContingencyId> contingencies,
                           std::span<const FeederId> feeders, const UnitSet& units) {
  const IslandViews views(model, make_operating_point(model, details));
  std::vector<ContingencyId> members(contingencies.begin(), contingencies.end());
  std::erase_if(members, [&](ContingencyId id) { return views.has_contingency(id); });
  EntrySecurity security = assess_main_island(model, details, members, feeders, units);
  for (const auto& [island, listed] : views.get_contingencies()) {
    members.clear();
    std::ranges::copy_if(contingencies, std::back_inserter(members),
                         [&](ContingencyId id) { return std::ranges::binary_search(listed, id); });
    if (!members.empty()) {
      add_island(
          assess_main_island(model, views.restrict_details(details, island), members, feeders, {}),
          security);
    }
  }
  return security;
}

EntryExplanation explain_entry(const GridModel& model, const ComputedTable& computed,
                               std::span<const ContingencyId> contingencies,
                               double manual_shed_mw) {
  const CommonSection& common = computed.table.common;
  const auto known_surplus = static_cast<std::uint64_t>(
      common.unit_w == 0 ? 0 : std::ceil(1e6 * manual_shed_mw / common.unit_w));
  const EntryExtent extent = compute_entry_extent(common, contingencies, known_surplus);
  const std::vector<FeederId> entry = get_entry(computed.table, contingencies, extent);
  UnitSet units;
  select_units(common, contingencies, extent, units);
  EntryExplanation explanation{.load_mw = get_total_mw(computed.details, entry),
                               .assurance = get_assurance(computed.details, contingencies)};
  for (const ZoneSection& zone : computed.table.zones) {
    if (ExplainedZone explained = explain_zone(model, computed, zone, contingencies, extent);
        !explained.feeders.empty()) {
      explanation.zones.push_back(std::move(explained));
    }
  }
  EntrySecurity security = assess_entry(model, computed.details, contingencies, entry, units);
  // The table does not check every set with an export.
  if (std::ranges::any_of(contingencies, [&](ContingencyId id) {
        return is_exporting(model, computed.details, id);
      })) {
    if (explanation.assurance == Assurance::alarmed || manual_shed_mw > 0) {
      apply_safe_surplus(model.frequency, computed.details.safe_surplus_mw - manual_shed_mw,
                         security);
    }
    explanation.assurance =
        security.exceeds_frequency_limit ? Assurance::alarmed : explanation.assurance;
  }
  for (const UnitId unit : units) {
    explanation.units_mw[unit] = computed.details.generator_mw.at(get_generator_index(unit));
  }
  explanation.has_withheld_units = has_withheld_units(common, contingencies, extent);
  explanation.max_loading_percent = security.max_loading_percent;
  explanation.min_frequency_hz = security.min_frequency_hz;
  explanation.max_frequency_hz = security.max_frequency_hz;
  explanation.withheld_mw =
      get_total_mw(computed.details, list_withheld_feeders(computed.table, contingencies, extent));
  if (known_surplus > 0 && (explanation.withheld_mw > 0 || explanation.has_withheld_units)) {
    explanation.assurance = Assurance::alarmed;
  }
  explanation.verified_by =
      get_vouching_model(computed.details, contingencies, explanation.assurance);
  if (model.ac) {
    const AcStudy study(model, make_operating_point(model, computed.details));
    explanation.ac = study.solve_case(contingencies, entry, units).result;
  }
  explanation.is_secure = security.is_secure() && !explanation.ac.has_failed();
  add_advice(model, computed.details, contingencies, entry, units, explanation);
  return explanation;
}

std::optional<std::string> compare_tables(const TableDetails& leader, const TableDetails& own) {
  if (leader.contingencies.size() != own.contingencies.size()) {
    return fmt::format("the leader's table has {} contingencies, this controller's has {}",
                       leader.contingencies.size(), own.contingencies.size());
  }
  // One state has many valid plans: the leader's depends on its earlier tables, its searches and
  // its AC check. Only whether a contingency needs any action is the same in all of them.
  const bool has_same_state = has_same_inputs(leader, own);
  const bool has_same_limits = leader.ac.branch_limits_mw == own.ac.branch_limits_mw;
  std::optional<std::string> description;
  double largest_excess_mw = 0;
  for (ContingencyId id = 0; id < own.contingencies.size(); ++id) {
    const ContingencyDetails& theirs = leader.contingencies[id];
    const ContingencyDetails& ours = own.contingencies[id];
    const double excess_mw = std::abs(theirs.required_mw - ours.required_mw) -
                             required_tolerance * std::max(theirs.required_mw, ours.required_mw) -
                             flow_tolerance * std::max(theirs.flow_mw, ours.flow_mw);
    // Only the leader runs the AC check, and searches for other units.
    const bool has_same_units = std::abs(theirs.unit_mw - ours.unit_mw) <=
                                required_tolerance * std::max(theirs.unit_mw, ours.unit_mw);
    const bool lacks_action = has_same_limits && theirs.required_mw == 0 && theirs.unit_mw == 0;
    if (excess_mw > largest_excess_mw && has_same_units && (!has_same_state || lacks_action) &&
        !leader.ac.get_finding(id).is_corrected) {
      largest_excess_mw = excess_mw;
      description = fmt::format(
          "contingency {} requires {:.1f} MW in the leader's table, {:.1f} MW in this controller's",
          id, theirs.required_mw, ours.required_mw);
    }
  }
  return description;
}

}  // namespace ras
