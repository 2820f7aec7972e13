#include "arming/optimization/single_entries.hpp"

#include <cmath>
#include <map>
#include <utility>

#include "arming/optimization/overload_search.hpp"
#include "arming/optimization/shed_trim.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

/// Within its bounds, a single is secured at any cost. If it cannot be, the entry keeps to the
/// feeders that relieve an overload by a tenth of their load or more.
constexpr double max_cost = 1e4;
constexpr double max_best_effort_cost = 12;
/// For add_effective_relief: about half of their load. Weighed in journal/bounded-shed.md.
constexpr double max_effective_cost = 2.4;
/// Weighed in journal/feeder-order.md.
constexpr double core_nesting_weight = 2;
constexpr double core_share = 0.55;
constexpr double max_nesting_ratio = 1.2;
/// The gap between limit and target shrinks if it costs more than this share, plus a mean feeder.
constexpr double max_gap_cost_share = 0.07;
/// An entry that the AC check has solved may be this much larger than a new plan, and one feeder.
constexpr double max_checked_ratio = 1.05;
/// The bounds on a kept entry are weighed in journal/kept-plan.md. It may cost this much more than
/// a new plan.
constexpr double max_kept_cost_ratio = 1.03;
/// It is repaired once it uses this share of a gap between target and limit, which its pairs need.
constexpr float max_used_gap_share = 0.5F;
/// It is trimmed once that saves this share of its load.
constexpr double min_saving_share = 0.02;
/// It is compared with a new plan at once if more than this share of its load changes.
constexpr double max_unreviewed_change_share = 0.3;
constexpr double repair_nesting_weight = 0.5;

FlowVector narrow_targets(const OutageModel& outages, float gap_scale) {
  return gap_scale == 1
             ? outages.get_targets()
             : (1 - gap_scale * (1 - outages.get_targets().array())).min(last_resort_target);
}

/// The first core_share of the load of ranks in each zone. Both are in ascending order.
std::vector<Rank> select_core(const ShedOrder& order, const std::vector<Rank>& ranks) {
  std::map<ZoneId, double> remaining_mw;
  for (const Rank rank : ranks) {
    remaining_mw[order.feeders[rank].zone] += core_share * order.feeders[rank].load_mw;
  }
  std::vector<Rank> core;
  for (const Rank rank : ranks) {
    const RankedFeeder& feeder = order.feeders[rank];
    if (remaining_mw[feeder.zone] > feeder.load_mw / 2) {
      core.push_back(rank);
    }
    remaining_mw[feeder.zone] -= feeder.load_mw;
  }
  return core;
}

/// Trips cannot be undone, so two events shed the union of their entries, which is small only if
/// they overlap. Within the zones of its optimum, an entry therefore starts with a core from the
/// zone's common order, and takes the rest where it relieves most.
void nest_entry(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
                ShedGoal goal, const Shed& initial, SingleEntry& entry) {
  for (const Rank rank : entry.plan.ranks) {
    goal.zones.insert(order.feeders[rank].zone);
  }
  goal.nesting_weight = core_nesting_weight;
  Shed shed = initial;
  const ShedPlan core_plan = optimize_shed(outages, order, outage, goal, shed);
  const std::vector<Rank> core = select_core(order, core_plan.ranks);

  goal.nesting_weight = 0;
  shed = initial;
  shed.add_feeders(outages, order, core);
  const ShedPlan rest = optimize_shed(outages, order, outage, goal, shed);
  std::vector<Rank> ranks;
  std::ranges::merge(core, rest.ranks, std::back_inserter(ranks));
  const double load_mw = order.compute_load_mw(ranks);
  if (load_mw <= std::min({max_nesting_ratio * entry.plan.optimum_mw, goal.max_added_mw,
                           goal.max_relief_mw}) &&
      !rest.has_shortfall() && !OverloadSearch(outages, order).find_overload(outage, shed)) {
    entry.shed = std::move(shed);
    entry.plan.ranks = std::move(ranks);
    entry.plan.relief_mw = load_mw;
    append(entry.plan.binding_branches, core_plan.binding_branches);
    append(entry.plan.binding_branches, rest.binding_branches);
  }
}

/// Extends the entry's shed and sets its plan, if a shed within the goal secures the outage.
bool secure_outage(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
                   ShedGoal goal, double max_nested_mw, SingleEntry& entry) {
  Shed shed = entry.shed;
  ShedPlan plan = optimize_shed(outages, order, outage, goal, shed);
  if (plan.has_shortfall() || OverloadSearch(outages, order).find_overload(outage, shed)) {
    return false;
  }
  const double max_gap_cost_mw = max_gap_cost_share * plan.optimum_mw + order.get_mean_load_mw();
  if (goal.targets == nullptr && plan.gap_cost_mw > max_gap_cost_mw) {
    const auto gap_scale = static_cast<float>(max_gap_cost_mw / plan.gap_cost_mw);
    const FlowVector targets = narrow_targets(outages, gap_scale);
    ShedGoal narrowed = goal;
    narrowed.targets = &targets;
    if (secure_outage(outages, order, outage, narrowed, max_nested_mw, entry)) {
      entry.plan.gap_scale = gap_scale;
      return true;
    }
  }
  entry.plan = std::move(plan);
  std::swap(entry.shed, shed);
  // The balance list is in the common order already.
  if (goal.deficit_mw <= 0 && !entry.plan.ranks.empty() && entry.plan.relief_mw < max_nested_mw) {
    goal.max_relief_mw = max_nested_mw;
    nest_entry(outages, order, outage, goal, shed, entry);
  }
  return true;
}

/// Tries goals in descending order of ambition. A gain above 1, the room between target and limit,
/// and the requirements each give way before the security of the real flows does.
void plan_shed(const OutageModel& outages, const ShedOrder& order, ContingencyId contingency,
               ShedGoal goal, double max_optional_mw, SingleEntry& entry) {
  const bool has_high_gain = outages.get_gain(contingency) > 1;
  const Outage outage(outages, {contingency}, !has_high_gain);
  const auto try_goal = [&](const Outage& sized_outage, const ShedGoal& attempt) {
    return secure_outage(outages, order, sized_outage, attempt, max_optional_mw, entry);
  };
  if ((has_high_gain && try_goal(Outage(outages, {contingency}), goal)) || try_goal(outage, goal)) {
    return;
  }
  const FlowVector limits = last_resort_target * outages.get_limits();
  ShedGoal relaxed = goal;
  relaxed.targets = &limits;
  if (try_goal(outage, relaxed)) {
    entry.plan.gap_scale = 0;
    return;
  }
  relaxed.requirements = {};
  if (!goal.requirements.empty() && try_goal(outage, relaxed)) {
    entry.plan.gap_scale = 0;
    return;
  }
  goal.max_cost = max_best_effort_cost;
  goal.accepts_shortfall = true;
  goal.max_relief_mw = max_optional_mw;
  entry.plan = optimize_shed(outages, order, outage, goal, entry.shed);
}

/// The feeders of the base shed that still relieve one of its branches after the outage.
std::vector<Rank> select_base_feeders(const OutageModel& outages, const ShedOrder& order,
                                      const Outage& outage, const ShedPlan& base_plan) {
  std::vector<Rank> ranks;
  for (const std::uint32_t branch : base_plan.binding_branches) {
    const std::uint32_t row = *outages.find_row(branch);
    if (outage.opens_row(row)) {
      continue;
    }
    const auto sensitivity =
        outage.make_sensitivity({.row = row,
                                 .direction = std::copysign(1.0F, outages.get_base_flows()[row]),
                                 .margin = outages.get_base_margin(row) + base_flow_clearance});
    if (sensitivity.get_excess_mw(outages.make_zero_vector()) > 0) {
      std::ranges::copy_if(base_plan.ranks, std::back_inserter(ranks), [&](Rank rank) {
        return sensitivity.get_relief(order.feeders[rank].bus) >= order.min_relief;
      });
    }
  }
  sort_unique(ranks);
  return ranks;
}

void add_balance_prefix(const OutageModel& outages, const ShedOrder& order, const SingleGoal& goal,
                        Shed& shed) {
  std::vector<Rank> ranks;
  double load_mw = order.compute_load_mw(shed.members);
  for (Rank rank = 0; rank < order.available_count && load_mw < goal.deficit_mw; ++rank) {
    if (!shed.members.contains(rank) && load_mw + order.feeders[rank].load_mw <= goal.max_shed_mw) {
      ranks.push_back(rank);
      load_mw += order.feeders[rank].load_mw;
    }
  }
  shed.add_feeders(outages, order, ranks);
}

void prefer_checked_entry(const OutageModel& outages, const ShedOrder& order,
                          ContingencyId contingency, const SingleGoal& goal, SingleEntry& entry) {
  if (!goal.checked_ranks || goal.follows_balance_list ||
      *goal.checked_ranks == entry.shed.members.list_ranks()) {
    return;
  }
  Shed shed(outages, order);
  std::vector<BusInjection> injections = shed.add_members(order, *goal.checked_ranks);
  append(injections, shed.add_members(order, goal.credited_ranks));
  const double load_mw = order.compute_load_mw(shed.members);
  const double planned_mw = order.compute_load_mw(entry.shed.members);
  const double relief_mw = std::max(0.0, entry.relief_mw + load_mw - planned_mw);
  if (load_mw < goal.deficit_mw || relief_mw > goal.max_relief_mw ||
      load_mw >
          std::min(goal.max_shed_mw, max_checked_ratio * planned_mw + order.max_overshoot_mw)) {
    return;
  }
  outages.get_sensitivities().add_effect(injections, shed.effect);
  OverloadSearch search(outages, order);
  if (!search.find_overload(Outage(outages, {contingency}), shed) &&
      (outages.get_gain(contingency) == 1 ||
       !search.find_overload(Outage(outages, {contingency}, false), shed))) {
    std::vector<Rank> ranks = *goal.checked_ranks;
    std::erase_if(ranks, [&](Rank rank) {
      return entry.shed.members.contains(rank) &&
             !std::ranges::binary_search(entry.plan.ranks, rank);
    });
    entry.plan.ranks = std::move(ranks);
    entry.shed = std::move(shed);
    entry.relief_mw = relief_mw;
  }
}

void assess_single(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
                   SingleEntry& entry) {
  entry.is_secure = !OverloadSearch(outages, order).find_overload(outage, entry.shed);
  outage.compute_flows(entry.shed.effect, entry.flows);
}

/// Adds to an entry that falls short of the goal, and trims one that exceeds it. Returns false, and
/// changes nothing, if it stays short of the goal.
bool adjust_kept_entry(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
                       const SingleGoal& goal, SingleEntry& entry) {
  const double load_mw = order.compute_load_mw(entry.shed.members);
  const FlowVector targets = narrow_targets(outages, entry.plan.gap_scale);
  OverloadSearch search(outages, order);
  const auto meets_requirements = [&](const Shed& shed) {
    return std::ranges::all_of(goal.requirements, [&](const ShedRequirement& requirement) {
      return compute_slack_mw(order, requirement, shed.members) >= -ShedPlan::max_shortfall_mw;
    });
  };
  const bool is_covered = load_mw >= goal.deficit_mw && meets_requirements(entry.shed);
  const FlowVector thresholds = targets.array() + max_used_gap_share * (1 - targets.array());
  if (is_covered &&
      !search.find_excess(outage, entry.shed.members, entry.shed.effect, thresholds, {})) {
    trim_shed(outages, order, outage,
              {targets, goal.deficit_mw, goal.requirements, min_saving_share * load_mw}, entry.plan,
              entry.shed);
    return true;
  }
  Shed shed = entry.shed;
  const ShedPlan added =
      optimize_shed(outages, order, outage,
                    {.deficit_mw = goal.deficit_mw - load_mw,
                     .max_cost = max_cost,
                     .nesting_weight = goal.deficit_mw > load_mw ? 0 : repair_nesting_weight,
                     .targets = &targets,
                     .max_added_mw = goal.max_shed_mw - load_mw,
                     .max_relief_mw = goal.max_relief_mw - entry.relief_mw,
                     .requirements = goal.requirements},
                    shed);
  if (added.has_shortfall() || search.find_overload(outage, shed) ||
      order.compute_load_mw(shed.members) < goal.deficit_mw - ShedPlan::max_shortfall_mw) {
    return is_covered && !search.find_overload(outage, entry.shed);
  }
  entry.shed = std::move(shed);
  entry.plan.ranks = merge_unique<Rank>({entry.plan.ranks, added.ranks});
  append(entry.plan.binding_branches, added.binding_branches);
  return true;
}

/// entry has the initial shed. Returns nullopt if the kept entry cannot meet the goal.
std::optional<SingleEntry> update_kept_entry(const OutageModel& outages, const ShedOrder& order,
                                             ContingencyId contingency, const SingleGoal& goal,
                                             SingleEntry entry) {
  const KeptEntry& kept = *goal.kept;
  entry.plan = kept.plan;
  std::erase_if(entry.plan.ranks, [&](Rank rank) { return entry.shed.members.contains(rank); });
  entry.shed.add_feeders(outages, order, entry.plan.ranks);
  const double base_mw = entry.relief_mw;
  // Of a deficit's shed, only a mean feeder or less is the rounding to whole feeders.
  const auto update_relief = [&] {
    const double deficit_mw = goal.deficit_mw - entry.initial_mw;
    entry.plan.relief_mw =
        std::max(0.0, order.compute_load_mw(entry.plan.ranks) -
                          (deficit_mw > 0 ? deficit_mw + order.get_mean_load_mw() : 0));
    entry.relief_mw = base_mw + entry.plan.relief_mw;
  };
  update_relief();
  const double kept_mw = order.compute_load_mw(entry.shed.members);
  const bool is_adjusted = adjust_kept_entry(
      outages, order, Outage(outages, {contingency}, outages.get_gain(contingency) != 1), goal,
      entry);
  update_relief();
  const double load_mw = order.compute_load_mw(entry.shed.members);
  if ((!is_adjusted && (kept.is_secure || load_mw < goal.deficit_mw)) ||
      load_mw > goal.max_shed_mw || entry.relief_mw > goal.max_relief_mw) {
    return std::nullopt;
  }
  entry.plan.optimum_mw =
      std::max(0.0, std::clamp(goal.deficit_mw, load_mw - std::max(0.0, kept.waste_mw), load_mw) -
                        entry.initial_mw);
  entry.blocked_relief_mw = is_adjusted ? 0 : kept.blocked_relief_mw;
  entry.is_kept = true;
  // A plan for the balance alone is cheap, and a feeder of an earlier zone may have returned.
  const bool is_for_balance =
      goal.deficit_mw > entry.initial_mw && kept.plan.binding_branches.empty();
  entry.is_unreviewed = !kept.needs_review && !is_for_balance &&
                        std::abs(load_mw - kept_mw) + kept.dropped_mw <=
                            max_unreviewed_change_share * load_mw + order.get_mean_load_mw();
  return entry;
}

double compute_cost(const ShedOrder& order, std::span<const Rank> ranks) {
  double cost = 0;
  for (const Rank rank : ranks) {
    cost += order.get_group(rank).cost * order.feeders[rank].load_mw;
  }
  return cost;
}

/// Lost supply is made up in strict order of priority, however little a zone's cost differs.
bool follows_same_order(const ShedOrder& order, const SingleEntry& kept, const SingleEntry& fresh) {
  for (Rank rank = 0; rank < order.available_count; ++rank) {
    const bool is_member = fresh.shed.members.contains(rank);
    if (!is_member && !order.feeders[rank].is_credited) {
      break;
    }
    if (is_member && !kept.shed.members.contains(rank)) {
      return false;
    }
  }
  const auto list_zones = [&](const SingleEntry& entry) {
    std::vector<ZoneId> zones(entry.plan.ranks.size());
    std::ranges::transform(entry.plan.ranks, zones.begin(),
                           [&](Rank rank) { return order.feeders[rank].zone; });
    sort_unique(zones);
    return zones;
  };
  return list_zones(fresh) == list_zones(kept);
}

/// Both entries have the same initial shed.
bool is_kept_entry_preferred(const ShedOrder& order, const SingleEntry& kept,
                             const SingleEntry& fresh) {
  if (!kept.is_secure || !fresh.is_secure) {
    return kept.is_secure;
  }
  return (!fresh.plan.binding_branches.empty() || follows_same_order(order, kept, fresh)) &&
         compute_cost(order, kept.plan.ranks) <=
             max_kept_cost_ratio * compute_cost(order, fresh.plan.ranks);
}

/// The entry with what it sheds in any case. Its plan has only the branches of the base shed.
SingleEntry make_initial_entry(const OutageModel& outages, const ShedOrder& order,
                               const Outage& outage, const ShedPlan& base_plan,
                               const SingleGoal& goal) {
  SingleEntry entry{.shed = Shed(outages, order)};
  entry.shed.add_feeders(outages, order, goal.credited_ranks);
  const double credited_mw = order.compute_load_mw(entry.shed.members);
  const std::vector<Rank> base_ranks = select_base_feeders(outages, order, outage, base_plan);
  const double base_mw = order.compute_load_mw(base_ranks);
  if (base_mw > 0 && base_mw <= std::min(goal.max_relief_mw, goal.max_shed_mw - credited_mw)) {
    entry.shed.add_feeders(outages, order, base_ranks);
    entry.relief_mw = base_mw;
    entry.plan.binding_branches = base_plan.binding_branches;
  }
  if (goal.follows_balance_list) {
    add_balance_prefix(outages, order, goal, entry.shed);
  }
  entry.initial_mw = order.compute_load_mw(entry.shed.members);
  return entry;
}

ShedPlan extend_base_shed(const OutageModel& outages, const ShedOrder& order,
                          const FlowVector& targets, double max_mw, Shed& shed) {
  return optimize_shed(outages, order, Outage(outages, {}),
                       {.max_cost = max_best_effort_cost,
                        .accepts_shortfall = true,
                        .targets = &targets,
                        .max_added_mw = max_mw - order.compute_load_mw(shed.members)},
                       shed);
}

}  // namespace

std::vector<std::uint32_t> list_unrelieved_branches(const OutageModel& outages,
                                                    const ShedOrder& order, double max_mw) {
  if (outages.get_near_limit_rows().empty()) {
    return {};
  }
  const FlowVector targets = outages.get_targets().array() - base_flow_clearance;
  Shed shed(outages, order);
  std::vector<Rank> silent_ranks = extend_base_shed(outages, order, targets, max_mw, shed).ranks;
  std::erase_if(silent_ranks, [&](Rank rank) { return !order.feeders[rank].is_silent; });
  shed.remove_feeders(outages, order, silent_ranks);
  std::vector<ShedLoad> loads;
  order.list_shed_loads(shed.members, loads);
  const Outage intact(outages, {});
  std::vector<std::uint32_t> branches;
  for (const std::uint32_t row : outages.get_near_limit_rows()) {
    const float flow = outages.get_base_flows()[row] + shed.effect[row];
    if (std::abs(flow) + intact.compute_margin(row, loads) >
        targets[row] + base_flow_clearance / 2) {
      branches.push_back(outages.get_monitored({row}).branch);
    }
  }
  std::ranges::sort(branches);
  return branches;
}

ShedPlan plan_base_shed(const OutageModel& outages, const ShedOrder& order, double max_mw,
                        ShedPlan kept) {
  const Outage intact(outages, {});
  Shed shed(outages, order);
  if (!OverloadSearch(outages, order)
           .find_excess(intact, shed.members, shed.effect, outages.get_targets(), {})) {
    return {};
  }
  const FlowVector targets = outages.get_targets().array() - base_flow_clearance;
  const auto extend_shed = [&](Shed& extended) {
    return extend_base_shed(outages, order, targets, max_mw, extended);
  };
  Shed kept_shed = shed;
  ShedPlan fresh = extend_shed(shed);
  if (kept.ranks.empty()) {
    return fresh;
  }
  // Nearly every entry has these feeders, so they are reviewed in each table.
  kept_shed.add_feeders(outages, order, kept.ranks);
  kept.ranks = merge_unique<Rank>({kept.ranks, extend_shed(kept_shed).ranks});
  kept.binding_branches = fresh.binding_branches;
  trim_shed(outages, order, intact,
            {.targets = targets, .min_saving_mw = min_saving_share * fresh.relief_mw}, kept,
            kept_shed);
  kept.binding_branches = fresh.binding_branches;
  return order.compute_load_mw(kept.ranks) <= max_mw &&
                 compute_cost(order, kept.ranks) <=
                     max_kept_cost_ratio * compute_cost(order, fresh.ranks)
             ? kept
             : fresh;
}

SingleEntry compute_single_entry(const OutageModel& outages, const ShedOrder& order,
                                 ContingencyId contingency, const ShedPlan& base_plan,
                                 const SingleGoal& goal) {
  const Outage real_outage(outages, {contingency}, false);
  if (real_outage.splits_grid()) {
    return {.shed = Shed(outages, order)};
  }
  SingleEntry entry = make_initial_entry(outages, order, real_outage, base_plan, goal);
  const std::vector<std::uint32_t> base_branches = std::exchange(entry.plan.binding_branches, {});
  const auto finish_entry = [&](SingleEntry& finished) {
    append(finished.plan.binding_branches, base_branches);
    sort_unique(finished.plan.binding_branches);
    assess_single(outages, order, real_outage, finished);
  };
  std::optional<SingleEntry> kept =
      goal.kept ? update_kept_entry(outages, order, contingency, goal, entry) : std::nullopt;
  if (kept) {
    // The AC check starts from its own previous entries, so its results are of those.
    prefer_checked_entry(outages, order, contingency, goal, *kept);
    finish_entry(*kept);
    if (kept->is_unreviewed) {
      return std::move(*kept);
    }
  }
  plan_shed(outages, order, contingency,
            {.deficit_mw = goal.deficit_mw - entry.initial_mw,
             .max_cost = max_cost,
             .max_added_mw = goal.max_shed_mw - entry.initial_mw,
             .max_relief_mw = goal.max_relief_mw - entry.relief_mw,
             .requirements = goal.requirements},
            std::min(goal.max_relief_mw, goal.max_optional_relief_mw) - entry.relief_mw, entry);
  entry.relief_mw += entry.plan.relief_mw;
  prefer_checked_entry(outages, order, contingency, goal, entry);
  finish_entry(entry);
  if (!kept || !is_kept_entry_preferred(order, *kept, entry)) {
    entry.is_kept = kept && entry.plan.binding_branches.empty();
    return entry;
  }
  if (entry.is_secure) {
    kept->plan.optimum_mw =
        std::min(entry.plan.optimum_mw, order.compute_load_mw(kept->plan.ranks));
    kept->plan.binding_branches = std::move(entry.plan.binding_branches);
    kept->plan.gap_scale = entry.plan.gap_scale;
  }
  return std::move(*kept);
}

void add_effective_relief(const OutageModel& outages, const ShedOrder& order,
                          ContingencyId contingency, double max_added_mw, SingleEntry& entry) {
  const Outage outage(outages, {contingency}, false);
  if (outage.splits_grid() || max_added_mw <= 0) {
    return;
  }
  const ShedPlan plan = optimize_shed(
      outages, order, outage,
      {.max_cost = max_effective_cost, .accepts_shortfall = true, .max_added_mw = max_added_mw},
      entry.shed);
  if (plan.ranks.empty()) {
    return;
  }
  entry.plan.ranks = merge_unique<Rank>({entry.plan.ranks, plan.ranks});
  entry.plan.binding_branches =
      merge_unique<std::uint32_t>({entry.plan.binding_branches, plan.binding_branches});
  entry.relief_mw += plan.relief_mw;
  assess_single(outages, order, outage, entry);
}

std::vector<BalanceCredit> compute_credits(const ShedOrder& order, const SingleEntry& entry,
                                           std::uint32_t max_total) {
  std::map<std::uint32_t, double> segment_loads_mw;
  for (const Rank rank : entry.shed.members.list_ranks()) {
    segment_loads_mw[order.feeders[rank].segment] += order.feeders[rank].load_mw;
  }
  // Rounding the running total keeps the sum exact, so an entry that covers its deficit reaches no
  // depth in the balance list.
  std::vector<BalanceCredit> credits;
  double total_mw = 0;
  std::uint32_t total = 0;
  for (const auto& [segment, load_mw] : segment_loads_mw) {
    total_mw += load_mw;
    const auto rounded = std::min<std::uint32_t>(max_total, std::lround(total_mw / order.unit_mw));
    if (rounded > total) {
      credits.push_back({segment, rounded - total});
      total = rounded;
    }
  }
  return credits;
}

std::uint64_t sum_reserves(const ContingencyRule& rule) {
  std::uint64_t total = 0;
  for (const BalanceCredit& credit : rule.credits) {
    total += rule.loss == 0 ? credit.amount : 0;
  }
  return total;
}

}  // namespace ras
