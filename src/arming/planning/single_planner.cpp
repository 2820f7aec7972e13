#include "arming/planning/single_planner.hpp"

#include <map>
#include <numeric>

#include "base/parallel_for.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// Of the gap to the first under-frequency stage. The rest is for the response that goes with the
/// tripped units, and for drift.
constexpr double silent_gap_share = 0.75;

std::uint32_t convert_to_kw(double power_mw) {
  return static_cast<std::uint32_t>(std::min<double>(1000 * power_mw, UINT32_MAX));
}

/// In ascending order; nullopt if one of the feeders cannot be shed.
std::optional<std::vector<Rank>> find_ranks(const ShedOrder& order,
                                            std::span<const FeederId> feeders) {
  std::vector<Rank> ranks;
  for (const FeederId feeder : feeders) {
    if (!order.ranks[feeder] || *order.ranks[feeder] >= order.available_count) {
      return std::nullopt;
    }
    ranks.push_back(*order.ranks[feeder]);
  }
  std::ranges::sort(ranks);
  return ranks;
}

}  // namespace

SinglePlanner::SinglePlanner(const GridModel& model, DraftTable& table, BalanceConstraint& balance,
                             const ShedLimits& limits,
                             std::vector<std::vector<Rank>> credited_ranks,
                             const AcCorrections* corrections, UnitTrips* unit_trips,
                             const KeptSingles& kept)
    : model_(model),
      table_(table),
      balance_(balance),
      limits_(limits),
      corrections_(corrections),
      unit_trips_(unit_trips),
      kept_(kept),
      base_plan_(plan_base_shed(
          table.get_outages(), table.get_order(), optional_relief_share * limits.surplus_mw,
          {.ranks = kept.plan == nullptr
                        ? std::vector<Rank>{}
                        : table.get_order().find_commanded_ranks(kept.plan->base_feeders)})),
      goals_(credited_ranks.size()),
      max_unreserved_mw_(balance.compute_max_unreserved_mw()) {
  for (ContingencyId id = 0; id < goals_.size(); ++id) {
    SingleGoal& goal = goals_[id];
    goal.credited_ranks = std::move(credited_ranks[id]);
    goal.max_shed_mw = limits.compute_max_shed_mw({id});
    goal.max_optional_relief_mw =
        std::max(optional_relief_share * limits.surplus_mw, table.get_order().max_overshoot_mw);
    apply_ac_corrections(id, {});
  }
  if (unit_trips != nullptr) {
    rank_costs_.assign(table.get_order().feeders.size(), 1);
    for (const BusGroup& group : table.get_order().groups) {
      std::ranges::for_each(group.ranks, [&](Rank rank) { rank_costs_[rank] = group.cost; });
    }
    max_silent_deficit_mw_ =
        balance.get_headroom_mw() + silent_gap_share * balance.get_stage_gap_mw();
  }
}

void SinglePlanner::apply_ac_corrections(ContingencyId id, const UnitSet& units) {
  if (corrections_ != nullptr) {
    goals_[id].requirements = corrections_->get_requirements(id, units);
    goals_[id].checked_ranks =
        corrections_->is_checked(id, units)
            ? find_ranks(table_.get_order(), corrections_->checked_entries[id])
            : std::nullopt;
  }
}

void SinglePlanner::plan_singles(std::size_t thread_count) {
  run_parallel_for(goals_.size(), thread_count, [&](ContingencyId id) {
    start_kept_single(id);
    plan_single(id);
  });
}

void SinglePlanner::plan_single(ContingencyId id) {
  const ShedOrder& order = table_.get_order();
  const CommonSection& common = table_.get_common();
  // Losses round up, so that rounding never reduces a shed.
  ContingencyRule rule{common.contingencies[id].state,
                       order.round_up_to_units(balance_.get_loss_mw(id))};
  rule.radial_line = common.contingencies[id].radial_line;
  rule.source_count = common.contingencies[id].source_count;
  rule.supply = std::min(rule.loss, order.round_up_to_units(balance_.get_supply_mw(id)));
  rule.power_kw = convert_to_kw(balance_.compute_power_mw(id));
  rule.min_power_kw = convert_to_kw(balance_.compute_min_power_mw(id));
  SingleEntry single{.shed = Shed(table_.get_outages(), order)};
  if (unit_trips_ != nullptr && !unit_trips_->get_selection(id).empty()) {
    if (std::optional<SingleEntry> entry = compute_unit_entry(id)) {
      single = std::move(*entry);
      rule.units = unit_trips_->get_selection(id);
    } else {
      select_units(id, {});
    }
  }
  if (rule.state != ContingencyState::out_of_service && rule.units.empty()) {
    const double own_loss = order.round_up_to_units(balance_.get_uncapped_loss_mw(id));
    goals_[id].deficit_mw = order.unit_mw * (own_loss - common.balance_headroom);
    single = compute_bounded_entry(id);
  }
  store_single(id, std::move(rule), std::move(single));
}

double SinglePlanner::compute_relief_bound_mw(ContingencyId id) const {
  const OutageModel& outages = table_.get_outages();
  return limits_.relief_bound.compute_max_mw(
      {&id, 1}, Outage(outages, {id}, UnitIndices{}, false)
                    .compute_max_overload_mw(outages.make_zero_vector()));
}

// The unbounded entry comes first, so that the engineer sees what allowing it would arm.
SingleEntry SinglePlanner::compute_bounded_entry(ContingencyId id) const {
  // Units can take the place of the base shed.
  const ShedPlan no_plan;
  const bool has_units = unit_trips_ != nullptr && !unit_trips_->get_selection(id).empty();
  const auto compute_entry = [&](const SingleGoal& goal) {
    return compute_single_entry(table_.get_outages(), table_.get_order(), id,
                                has_units ? no_plan : base_plan_, goal);
  };
  if (const auto& kept = goals_[id].kept;
      kept && !kept->needs_review && kept->blocked_relief_mw > 0) {
    SingleGoal goal = goals_[id];
    goal.max_relief_mw = std::min(goal.max_relief_mw, compute_relief_bound_mw(id));
    if (SingleEntry bounded = compute_entry(goal); bounded.is_unreviewed) {
      return bounded;
    }
  }
  SingleEntry unbounded = compute_entry(goals_[id]);
  if (unbounded.relief_mw <= limits_.relief_bound.get_min_mw()) {
    return unbounded;
  }
  SingleGoal goal = goals_[id];
  goal.max_relief_mw = compute_relief_bound_mw(id);
  if (unbounded.relief_mw <= goal.max_relief_mw) {
    return unbounded;
  }
  SingleEntry bounded = compute_entry(goal);
  bounded.blocked_relief_mw = bounded.is_secure ? 0 : unbounded.relief_mw;
  return bounded;
}

void SinglePlanner::store_single(ContingencyId id, ContingencyRule rule, SingleEntry single) {
  const ShedOrder& order = table_.get_order();
  const bool needs_reserves =
      rule.loss == 0 && rule.state != ContingencyState::out_of_service &&
      (!rule.units.empty() || order.compute_load_mw(single.shed.members) > max_unreserved_mw_);
  single.lacks_reserves = needs_reserves && !goals_[id].allows_reserves;
  rule.credits = compute_credits(order, single,
                                 needs_reserves && !single.lacks_reserves ? UINT32_MAX : rule.loss);
  table_.set_single(id, std::move(rule), std::move(single));
}

// A gain goes first, because security does not depend on it. What serves only combinations goes
// before what secures a single. The balance itself exceeds a limit only by the last feeder that it
// takes.
bool SinglePlanner::reduce_singles(std::size_t thread_count, ExcessProof& proof) {
  const double overshoot_mw = table_.get_order().max_overshoot_mw;
  const auto trim_member = [&](const ContingencySet& set, double excess_mw) {
    const bool uses_list = compute_balance_level(table_.get_common(), {set.begin(), set.end()}) > 0;
    return trim_loss(set, excess_mw, 0, true) || replace_units(set) ||
           (uses_list && remove_reserves(set, excess_mw)) || revert_to_baseline(set, excess_mw) ||
           trim_relief(set, excess_mw) || align_with_balance_list(set) ||
           (uses_list && set.size() > 1 && trim_loss(set, excess_mw, overshoot_mw, false)) ||
           trim_loss(set, excess_mw, overshoot_mw, true);
  };
  return reduce_excessive_entries(table_, limits_, thread_count, trim_member, proof).empty();
}

void SinglePlanner::trim_singles(TablePlan* next_plan, std::size_t thread_count,
                                 ExcessProof& proof) {
  const bool is_within_limits = reduce_singles(thread_count, proof);
  if (next_plan != nullptr) {
    store_plan(*next_plan);
  }
  if (is_within_limits) {
    extend_insecure_singles(thread_count, proof);
  }
}

// Every union fits without the extensions, so nothing else is trimmed for them.
void SinglePlanner::extend_insecure_singles(std::size_t thread_count, ExcessProof& proof) {
  const ShedOrder& order = table_.get_order();
  std::map<ContingencyId, SingleEntry> originals;
  const auto extend_single = [&](ContingencyId id, double max_added_mw) {
    SingleEntry single = originals.at(id);
    add_effective_relief(table_.get_outages(), order, id, max_added_mw, single);
    store_single(id, table_.get_common().contingencies[id], std::move(single));
  };
  const auto get_added_mw = [&](ContingencyId id) {
    return originals.contains(id) ? table_.get_singles()[id].relief_mw - originals.at(id).relief_mw
                                  : 0;
  };
  std::vector<ContingencyId> insecure_ids;
  for (ContingencyId id = 0; id < goals_.size(); ++id) {
    const SingleEntry& single = table_.get_singles()[id];
    if (!single.is_secure &&
        table_.get_common().contingencies[id].state != ContingencyState::out_of_service) {
      originals.emplace(id, single);
      insecure_ids.push_back(id);
    }
  }
  run_parallel_for(insecure_ids.size(), thread_count, [&](std::size_t index) {
    const ContingencyId id = insecure_ids[index];
    const SingleEntry& single = originals.at(id);
    extend_single(id, std::min(goals_[id].max_shed_mw - order.compute_load_mw(single.shed.members),
                               compute_relief_bound_mw(id) - single.relief_mw));
  });
  if (std::ranges::none_of(insecure_ids, [&](ContingencyId id) { return get_added_mw(id) > 0; })) {
    return;
  }
  reduce_excessive_entries(
      table_, limits_, thread_count,
      [&](const ContingencySet& set, double excess_mw) {
        const ContingencyId id = std::ranges::max(set, {}, get_added_mw);
        const double added_mw = get_added_mw(id);
        if (added_mw > 0) {
          extend_single(id,
                        added_mw - std::clamp(excess_mw, min_trim_share * added_mw, added_mw / 2));
        }
        return added_mw > 0;
      },
      proof);
}

bool SinglePlanner::trim_loss(const ContingencySet& contingencies, double excess_mw,
                              double max_undershed_mw, bool includes_single) {
  const auto get_loss_mw = [&](ContingencyId id) {
    return includes_single ? balance_.get_uncapped_loss_mw(id) : balance_.get_loss_mw(id);
  };
  const auto get_spare_mw = [&](ContingencyId id) {
    const double supply_mw = balance_.get_supply_mw(id);
    const double needed_mw = includes_single ? supply_mw : std::min(supply_mw, limits_.caps_mw[id]);
    return get_loss_mw(id) - std::max(0.0, needed_mw - max_undershed_mw);
  };
  const ContingencyId id = std::ranges::max(contingencies, {}, get_spare_mw);
  if (get_spare_mw(id) < ShedPlan::max_shortfall_mw) {
    return false;
  }
  const double trim_mw =
      std::max(excess_mw, min_trim_share * table_.get_order().get_mean_load_mw());
  balance_.limit_loss(id, get_loss_mw(id) - std::min(get_spare_mw(id), trim_mw), includes_single);
  plan_single(id);
  return true;
}

// A reserve adds to a set's load only the part that the balance list passes over.
bool SinglePlanner::remove_reserves(const ContingencySet& contingencies, double excess_mw) {
  const ShedOrder& order = table_.get_order();
  const CommonSection& common = table_.get_common();
  const std::size_t depth =
      order.get_depth(compute_balance_level(common, {contingencies.begin(), contingencies.end()}));
  RankSet counted(order.feeders.size());
  counted.insert_prefix(depth);
  for (const ContingencyId id : contingencies) {
    if (common.contingencies[id].loss > 0) {
      counted.insert_all(table_.get_singles()[id].shed.members);
    }
  }
  const auto compute_passed_mw = [&](ContingencyId id) {
    const SingleEntry& single = table_.get_singles()[id];
    RankSet outside = single.shed.members;
    outside.erase_all(counted);
    const ContingencyRule& rule = common.contingencies[id];
    return single.is_secure && rule.units.empty() && sum_reserves(rule) > 0
               ? order.compute_load_mw(single.shed.members) - order.compute_load_mw(outside)
               : 0;
  };
  if (std::transform_reduce(contingencies.begin(), contingencies.end(), 0.0, std::plus{},
                            compute_passed_mw) < excess_mw) {
    return false;
  }
  const ContingencyId id = std::ranges::max(contingencies, {}, compute_passed_mw);
  goals_[id].allows_reserves = false;
  plan_single(id);
  return true;
}

// The rule takes the entries within one segment to overlap. If they do not, it sheds too much.
bool SinglePlanner::align_with_balance_list(const ContingencySet& contingencies) {
  const auto get_deficit_mw = [&](ContingencyId id) {
    const SingleGoal& goal = goals_[id];
    const std::vector<double>& prefixes_mw = table_.get_order().cumulative_mw;
    const auto prefix_mw = std::ranges::lower_bound(prefixes_mw, goal.deficit_mw);
    const bool fits = prefix_mw != prefixes_mw.end() && *prefix_mw <= goal.max_shed_mw;
    const bool has_units = !table_.get_common().contingencies[id].units.empty();
    return fits && !goal.follows_balance_list && !has_units ? goal.deficit_mw : 0;
  };
  const ContingencyId id = std::ranges::max(contingencies, {}, get_deficit_mw);
  if (get_deficit_mw(id) <= 0) {
    return false;
  }
  goals_[id].follows_balance_list = true;
  plan_single(id);
  return true;
}

// The members that are insecure anyway give way, if that is enough. Otherwise the largest does.
bool SinglePlanner::trim_relief(const ContingencySet& contingencies, double excess_mw) {
  const auto get_relief_mw = [&](ContingencyId id, bool is_secure) {
    const SingleEntry& single = table_.get_singles()[id];
    return single.is_secure == is_secure ? single.relief_mw : 0;
  };
  double partial_mw = 0;
  double securing_mw = 0;
  for (const ContingencyId id : contingencies) {
    partial_mw += get_relief_mw(id, false);
    securing_mw += get_relief_mw(id, true);
  }
  const bool trims_secure = partial_mw < excess_mw && securing_mw > 0;
  const ContingencyId id = std::ranges::max(
      contingencies, {}, [&](ContingencyId member) { return get_relief_mw(member, trims_secure); });
  const double relief_mw = get_relief_mw(id, trims_secure);
  if (relief_mw <= 0) {
    return false;
  }
  const double trim_mw = trims_secure ? excess_mw - partial_mw : excess_mw;
  const double min_trim_mw = trims_secure ? table_.get_order().unit_mw : min_trim_share * relief_mw;
  goals_[id].max_relief_mw = std::max(0.0, relief_mw - std::max(trim_mw, min_trim_mw));
  plan_single(id);
  return true;
}

}  // namespace ras
