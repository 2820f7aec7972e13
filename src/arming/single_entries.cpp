#include "arming/single_entries.hpp"

#include <cmath>
#include <map>

#include "arming/overload_search.hpp"

namespace ras {
namespace {

/// A single contingency is secured at almost any cost. If it cannot be, the entry keeps to the
/// feeders that relieve an overload by a tenth of their load or more.
constexpr double max_cost = 1e4;
constexpr double max_best_effort_cost = 12;
/// Weighed in journal/feeder-order.md.
constexpr double core_nesting_weight = 2;
constexpr double core_share = 0.55;
constexpr double max_nesting_ratio = 1.2;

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
  const std::vector<Rank> core =
      select_core(order, optimize_shed(outages, order, outage, goal, shed).ranks);

  goal.nesting_weight = 0;
  shed = initial;
  shed.add_feeders(outages, order, core);
  const ShedPlan rest = optimize_shed(outages, order, outage, goal, shed);
  std::vector<Rank> ranks;
  std::ranges::merge(core, rest.ranks, std::back_inserter(ranks));
  if (order.compute_load_mw(ranks) <= max_nesting_ratio * entry.plan.optimum_mw &&
      !rest.has_shortfall() && !OverloadSearch(outages, order).find_overload(outage, shed)) {
    entry.shed = std::move(shed);
    entry.plan.ranks = std::move(ranks);
  }
}

/// Extends the entry's shed, and replaces its plan.
void plan_shed(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
               double deficit_mw, SingleEntry& entry) {
  const Shed initial = entry.shed;
  const ShedGoal goal{.deficit_mw = deficit_mw, .max_cost = max_cost};
  entry.plan = optimize_shed(outages, order, outage, goal, entry.shed);
  if (!entry.plan.has_shortfall()) {
    // The balance list is in the common order already.
    if (deficit_mw <= 0 && !entry.plan.ranks.empty()) {
      nest_entry(outages, order, outage, goal, initial, entry);
    }
    return;
  }
  entry.plan = optimize_shed(
      outages, order, outage,
      {.deficit_mw = deficit_mw, .max_cost = max_best_effort_cost, .accepts_shortfall = true},
      entry.shed);
}

}  // namespace

ShedPlan plan_base_shed(const OutageModel& outages, const ShedOrder& order) {
  const Outage intact(outages, {});
  Shed shed(outages, order);
  if (!OverloadSearch(outages, order)
           .find_excess(intact, shed.members, shed.effect, outages.get_targets(), {})) {
    return {};
  }
  const FlowVector targets = outages.get_targets().array() - base_flow_clearance;
  return optimize_shed(
      outages, order, intact,
      {.max_cost = max_best_effort_cost, .accepts_shortfall = true, .targets = &targets}, shed);
}

SingleEntry compute_single_entry(const OutageModel& outages, const ShedOrder& order,
                                 ContingencyId contingency, double deficit_mw,
                                 std::span<const Rank> initial_ranks) {
  SingleEntry entry{.shed = Shed(outages, order)};
  const Outage outage(outages, {contingency});
  if (outage.splits_grid()) {
    return entry;
  }
  entry.shed.add_feeders(outages, order, initial_ranks);
  entry.initial_mw = order.compute_load_mw(initial_ranks);
  const Shed initial = entry.shed;
  plan_shed(outages, order, outage, deficit_mw - entry.initial_mw, entry);

  // A gain above 1 is there for safety. If the larger shed would itself overload a branch under
  // the real flows, the gain applies to the balance alone.
  const Outage real_outage(outages, {contingency}, false);
  if (outages.get_gain(contingency) > 1 &&
      OverloadSearch(outages, order).find_overload(real_outage, entry.shed)) {
    entry.shed = initial;
    plan_shed(outages, order, real_outage, deficit_mw - entry.initial_mw, entry);
  }
  real_outage.compute_flows(entry.shed.effect, entry.flows);
  return entry;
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

}  // namespace ras
