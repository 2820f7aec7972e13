// A group's constraint has a term of weight 1 for each member, and thresholds of one less than
// their number. So it changes only the entries of the group and its supersets, all of which are
// subject to the storm budget. Its load is charged there to three of its members.

#include "arming/calculation/named_groups.hpp"

#include <cmath>
#include <numeric>

#include "arming/analysis/entry_physics.hpp"
#include "arming/optimization/balance_constraint.hpp"
#include "arming/optimization/relief_bound.hpp"
#include "arming/optimization/relief_program.hpp"
#include "arming/reporting/explain.hpp"
#include "arming/reporting/generator_advice.hpp"
#include "base/parallel_for.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// As for any set: the root sum of squares of the drifts, each in units of its own, is at most
/// this.
constexpr double max_drift_norm = 2.5;
constexpr double feeder_drift_share = 2.0 / 3;
/// A margin is computed only for a branch whose flow is within so many drifts of its limit.
constexpr double max_margin_drifts = 10;
/// Of a limit. Each attempt leaves more room for the effect of rounding up to whole feeders.
constexpr std::array target_gaps = {0.005, 0.02, 0.05};
/// A larger group is alarmed if any of its subsets exceeds the storm budget.
constexpr std::size_t max_permuted_count = 5;

/// One group's outages, on the state that the table is for.
class GroupStudy {
 public:
  GroupStudy(const GridModel& model, const Settings& settings, const TableDetails& details,
             std::span<const double> limits_mw, std::span<const ContingencyId> members,
             UnitSet units)
      : model_(model),
        settings_(settings),
        details_(details),
        limits_mw_(limits_mw),
        members_(members),
        units_(std::move(units)),
        physics_(model, details, members, units_) {}

  ContingencyDetails describe_entry(std::span<const FeederId> feeders) const {
    ContingencyDetails entry{.armed_mw = float(get_total_mw(details_, feeders)),
                             .feeder_count = static_cast<std::uint32_t>(feeders.size())};
    for (const ContingencyId id : members_) {
      entry.flow_mw += details_.contingencies[id].flow_mw;
    }
    for (const UnitId unit : units_) {
      entry.unit_mw += details_.generator_mw[get_generator_index(unit)];
    }
    entry.required_mw = entry.armed_mw;
    const bool is_listed = is_alarmed(details_, members_);
    if (!is_listed && members_.size() <= details_.max_verified_size) {
      return entry;
    }
    const EntrySecurity security = assess_entry(model_, details_, members_, feeders, units_);
    entry.overloads = list_overloads(feeders);
    const double overload_mw = entry.overloads.empty() ? 0 : entry.overloads.front().overload_mw;
    entry.shortfall_mw = float(security.deficit_mw + std::max(0.0, overload_mw));
    entry.required_mw += entry.shortfall_mw;
    if (physics_.splits_grid()) {
      entry.insecurity = Insecurity::split;
    } else if (security.reaches_underfrequency_stage || security.exceeds_frequency_limit) {
      entry.insecurity = Insecurity::frequency;
    } else if (!entry.overloads.empty()) {
      entry.insecurity = Insecurity::margin;
    } else if (is_listed) {
      entry.insecurity = Insecurity::subset;
    }
    return entry;
  }

  /// The feeders that secure the group when they are added to entry; empty if none are needed or
  /// found.
  std::vector<FeederId> plan_amendment(const std::vector<FeederId>& entry) const {
    const double entry_mw = physics_.sum_main_island_mw(entry);
    if (list_overloads(entry).empty() &&
        assess_entry(model_, details_, members_, entry, units_).deficit_mw == 0) {
      return {};
    }
    ReliefProblem problem{
        .flows_mw = physics_.solve_after_shed(entry).branch_flow_mw,
        .min_net_mw = physics_.get_deficit_mw() - entry_mw,
        .max_net_mw = std::min(compute_max_shed_mw() - entry_mw, compute_max_added_mw(entry)),
        .min_relief = settings_.min_relief_percent / 100};
    const std::vector<FeederId> candidates = list_candidates(entry);
    for (const FeederId feeder : candidates) {
      problem.actions.push_back({model_.feeders[feeder].bus, 1,
                                 get_total_mw(details_, {&feeder, 1}),
                                 details_.zone_costs[model_.get_feeder_zone(feeder)]});
    }
    const std::vector<double> secure_mw = list_secure_flows_mw(problem.flows_mw, entry);
    for (const double gap : target_gaps) {
      problem.targets_mw.clear();
      std::ranges::transform(secure_mw, problem.flows_mw, std::back_inserter(problem.targets_mw),
                             [&](double limit_mw, double flow_mw) {
                               return get_relief_target_mw(flow_mw, limit_mw, 1 - gap);
                             });
      const auto amounts_mw = solve_relief_problem(model_, physics_.get_power_flow(), problem);
      if (!amounts_mw) {
        break;
      }
      std::vector<FeederId> added;
      for (std::size_t index = 0; index < candidates.size(); ++index) {
        if ((*amounts_mw)[index] > 1e-6) {
          added.push_back(candidates[index]);
        }
      }
      std::vector<FeederId> amended;
      std::ranges::merge(entry, added, std::back_inserter(amended));
      if (get_total_mw(details_, added) <= problem.max_net_mw && list_overloads(amended).empty()) {
        return added;
      }
    }
    return {};
  }

  /// The branches that are above their limits less their margins.
  std::vector<BranchOverload> list_overloads(std::span<const FeederId> feeders) const {
    const std::vector<double> flows_mw = physics_.solve_after_shed(feeders).branch_flow_mw;
    std::vector<BranchOverload> overloads =
        list_branch_overloads(flows_mw, list_secure_flows_mw(flows_mw, feeders));
    for (BranchOverload& overload : overloads) {
      overload.overload_mw = float(overload.flow_mw - limits_mw_[overload.branch]);
    }
    std::ranges::stable_sort(overloads, std::greater{}, &BranchOverload::overload_mw);
    return overloads;
  }

 private:
  double compute_max_shed_mw() const {
    double cap_mw = 0;
    for (const ContingencyId id : members_) {
      cap_mw += get_contingency_cap_mw(settings_, id);
    }
    return std::min(cap_mw, physics_.get_deficit_mw() + details_.balance_headroom_mw +
                                details_.safe_surplus_mw);
  }

  /// The deficit that entry leaves, and the relief that the ReliefBound allows for its overload.
  double compute_max_added_mw(std::span<const FeederId> entry) const {
    const std::vector<BranchOverload> overloads = list_overloads(entry);
    const ReliefBound bound(settings_, make_operating_point(model_, details_).feeder_mw);
    return std::max(0.0, physics_.get_deficit_mw() - physics_.sum_main_island_mw(entry)) +
           bound.compute_max_mw(members_, overloads.empty() ? 0 : overloads.front().overload_mw);
  }

  std::vector<FeederId> list_candidates(std::span<const FeederId> entry) const {
    std::vector<FeederId> candidates;
    for (FeederId feeder = 0; feeder < model_.feeders.size(); ++feeder) {
      if (physics_.is_in_main_island(feeder) && !std::ranges::binary_search(entry, feeder) &&
          !std::ranges::binary_search(details_.unavailable_feeders, feeder)) {
        candidates.push_back(feeder);
      }
    }
    return candidates;
  }

  double get_drift(ZoneId zone) const {
    return std::max<double>(settings_.branch_margin_percent / 100,
                            details_.zone_drifts.empty() ? 0 : details_.zone_drifts[zone]);
  }

  /// An upper bound on how far the load that stays connected can move the branch's flow.
  double compute_margin_mw(std::uint32_t branch, std::span<const FeederId> shed_feeders) const {
    const std::vector<double> factors = physics_.get_power_flow().compute_ptdf_row(branch);
    std::vector<double> zone_changes_mw(model_.zones.size());
    double feeder_squares = 0;
    for (FeederId feeder = 0; feeder < model_.feeders.size(); ++feeder) {
      if (!shed_feeders.empty() && shed_feeders.front() == feeder) {
        shed_feeders = shed_feeders.subspan(1);
        continue;
      }
      const ZoneId zone = model_.get_feeder_zone(feeder);
      const double change_mw =
          get_drift(zone) * factors[model_.feeders[feeder].bus] * details_.feeder_kw[feeder] / 1000;
      zone_changes_mw[zone] += change_mw;
      feeder_squares += change_mw * change_mw;
    }
    double zone_sum_mw = 0;
    double zone_squares = 0;
    for (const double change_mw : zone_changes_mw) {
      zone_sum_mw += std::abs(change_mw);
      zone_squares += change_mw * change_mw;
    }
    return std::max(settings_.branch_margin_percent / 100 * limits_mw_[branch],
                    std::min(zone_sum_mw, max_drift_norm * std::sqrt(zone_squares)) +
                        max_drift_norm * feeder_drift_share * std::sqrt(feeder_squares));
  }

  /// By branch: its limit less its margin.
  std::vector<double> list_secure_flows_mw(std::span<const double> flows_mw,
                                           std::span<const FeederId> shed_feeders) const {
    std::vector<double> secure_mw(limits_mw_.begin(), limits_mw_.end());
    double min_exposed_loading = 1;
    for (ZoneId zone = 0; zone < model_.zones.size(); ++zone) {
      min_exposed_loading = std::min(min_exposed_loading, 1 - max_margin_drifts * get_drift(zone));
    }
    for (std::uint32_t branch = 0; branch < secure_mw.size(); ++branch) {
      if (std::isfinite(limits_mw_[branch]) &&
          std::abs(flows_mw[branch]) > min_exposed_loading * limits_mw_[branch]) {
        secure_mw[branch] -= compute_margin_mw(branch, shed_feeders);
      }
    }
    return secure_mw;
  }

  const GridModel& model_;
  const Settings& settings_;
  const TableDetails& details_;
  std::span<const double> limits_mw_;
  std::span<const ContingencyId> members_;
  UnitSet units_;
  EntryPhysics physics_;
};

struct GroupAmendment {
  std::vector<FeederId> feeders;
  ConstraintDetails purpose;
};

void add_constraint(const GridModel& model, std::span<const ContingencyId> members,
                    const GroupAmendment& amendment, ComputedTable& computed) {
  Constraint constraint{static_cast<std::uint32_t>(computed.details.constraints.size())};
  computed.details.constraints.push_back(amendment.purpose);
  for (const ContingencyId id : members) {
    constraint.terms.push_back({{id}, 1});
  }
  for (const FeederId feeder : amendment.feeders) {
    ZoneSection& zone = computed.table.zones[model.get_feeder_zone(feeder)];
    if (zone.constraints.empty() || zone.constraints.back().id != constraint.id) {
      zone.constraints.push_back(constraint);
    }
    // Every available feeder is in the balance list, so the section has it already.
    const auto index = std::ranges::lower_bound(zone.feeders, feeder) - zone.feeders.begin();
    zone.constraints.back().feeders.push_back(
        {static_cast<std::uint32_t>(index), static_cast<std::uint32_t>(members.size() - 1)});
  }
}

/// Returns false, and changes nothing, if the storm budget would then withhold the group's relief.
bool try_charge_relief(std::span<const ContingencyId> members, std::uint32_t amount,
                       CommonSection& common) {
  std::vector<Term>& terms = common.storm.terms;
  const Term charge{{members[0], members[1], members[2]}, amount};
  const auto added = terms.insert(std::ranges::upper_bound(terms, charge), charge);
  if (count_relieved_events(common, members) < members.size()) {
    terms.erase(added);
    return false;
  }
  return true;
}

bool withholds_relief(const ArmingTable& table, std::span<const ContingencyId> events) {
  return !list_withheld_feeders(table, events).empty() || has_withheld_units(table.common, events);
}

/// Whether every order of the members, which are ascending, gets the whole entry.
bool is_relieved_in_any_order(const ArmingTable& table, std::vector<ContingencyId> members) {
  bool fits_always = true;
  std::vector<ContingencyId> subset;
  for (unsigned mask = 1; fits_always && mask < 1U << members.size(); ++mask) {
    subset.clear();
    for (std::size_t index = 0; index < members.size(); ++index) {
      if ((mask >> index & 1) != 0) {
        subset.push_back(members[index]);
      }
    }
    // A unit's own report counts only if it precedes the line that trips it.
    for (int direction = 0; direction < 2; ++direction) {
      std::ranges::reverse(subset);
      fits_always &= extend_entry(table.common, {}, subset).relieved_count == subset.size();
    }
  }
  if (fits_always || members.size() > max_permuted_count) {
    return fits_always;
  }
  bool is_relieved = true;
  for (bool has_order = true; has_order && is_relieved;
       has_order = std::ranges::next_permutation(members).found) {
    is_relieved = !withholds_relief(table, members);
  }
  return is_relieved;
}

}  // namespace

void secure_named_groups(const GridModel& model, const Settings& settings,
                         const ComputeOptions& options, double unit_mw, ComputedTable& computed) {
  TableDetails& details = computed.details;
  std::vector<GroupDetails> groups(model.groups.size());
  std::vector<GroupAmendment> amendments(groups.size());
  const std::vector<double> limits_mw =
      list_branch_limits_mw(model, details.base_overloads, options.get_ac_limits_mw());
  // An open element stays armed in case it returns, but a group must not wait for its event.
  const Topology topology = make_operating_point(model, details).topology;
  run_parallel_for(groups.size(), options.thread_count, [&](std::size_t index) {
    std::vector<ContingencyId>& members = groups[index].contingencies;
    std::ranges::copy_if(model.groups[index].contingencies, std::back_inserter(members),
                         [&](auto id) { return topology.is_in_service(model.contingencies[id]); });
    std::ranges::sort(members);
    if (members.size() > ContingencySet::max_size) {
      const GroupStudy study(model, settings, details, limits_mw, members,
                             get_unit_entry(computed.table.common, members));
      const std::vector<FeederId> entry = get_entry(computed.table, members);
      amendments[index].feeders = study.plan_amendment(entry);
      if (amendments[index].feeders.empty()) {
        return;
      }
      for (const BranchOverload& overload : study.list_overloads(entry)) {
        amendments[index].purpose.branches.push_back(overload.branch);
      }
    }
  });
  for (std::size_t index = 0; index < groups.size(); ++index) {
    const double load_mw = get_total_mw(details, amendments[index].feeders);
    if (load_mw > 0 && try_charge_relief(groups[index].contingencies,
                                         static_cast<std::uint32_t>(std::ceil(load_mw / unit_mw)),
                                         computed.table.common)) {
      add_constraint(model, groups[index].contingencies, amendments[index], computed);
    }
  }
  // One group's amendment can change another's entry, so the verdicts come last.
  run_parallel_for(groups.size(), options.thread_count, [&](std::size_t index) {
    auto& [members, entry] = groups[index];
    entry = GroupStudy(model, settings, details, limits_mw, members,
                       get_unit_entry(computed.table.common, members))
                .describe_entry(get_entry(computed.table, members));
    if (entry.is_secure() && !is_relieved_in_any_order(computed.table, members)) {
      entry.insecurity = Insecurity::frequency;
    }
  });
  details.groups = std::move(groups);
}

}  // namespace ras
