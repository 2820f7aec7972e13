#include "arming/single_entries.hpp"

#include <cmath>
#include <map>

namespace ras {
namespace {

/// A single contingency is secured at almost any cost. If it cannot be, the entry keeps to the
/// feeders that relieve an overload by a tenth of their load or more.
constexpr double max_cost = 1e4;
constexpr double max_best_effort_cost = 12;
/// Weighed in journal/feeder-order.md.
constexpr std::array nesting_weights = {2.0, 1.0};
constexpr double max_nesting_ratio = 1.3;

/// Trips cannot be undone, so two events shed the union of their entries. Within the zones of its
/// optimum, an entry therefore keeps as close to the common order as max_nesting_ratio allows.
void nest_entry(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
                const Shed& initial, SingleEntry& entry) {
  ShedGoal goal{.max_cost = max_cost};
  for (const Rank rank : entry.plan.ranks) {
    goal.zones.insert(order.feeders[rank].zone);
  }
  FlowVector flows;
  for (const double weight : nesting_weights) {
    goal.nesting_weight = weight;
    Shed shed = initial;
    ShedPlan plan = optimize_shed(outages, order, outage, goal, shed);
    if (order.compute_load_mw(plan.ranks) <= max_nesting_ratio * entry.plan.optimum_mw &&
        !plan.has_shortfall() && !outage.find_overload(shed.effect, flows)) {
      entry.shed = std::move(shed);
      entry.plan.ranks = std::move(plan.ranks);
      return;
    }
  }
}

/// Extends the entry's shed, and replaces its plan.
void plan_shed(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
               double deficit_mw, SingleEntry& entry) {
  const Shed initial = entry.shed;
  entry.plan = optimize_shed(outages, order, outage, {deficit_mw, max_cost}, entry.shed);
  if (entry.plan.has_shortfall()) {
    entry.plan = optimize_shed(
        outages, order, outage,
        {.deficit_mw = deficit_mw, .max_cost = max_best_effort_cost, .accepts_shortfall = true},
        entry.shed);
  } else if (deficit_mw <= 0 && !entry.plan.ranks.empty()) {
    // The balance list is in the common order already.
    nest_entry(outages, order, outage, initial, entry);
  }
}

}  // namespace

SingleEntry compute_single_entry(const OutageModel& outages, const ShedOrder& order,
                                 ContingencyId contingency, double deficit_mw,
                                 std::span<const Rank> credited_ranks) {
  SingleEntry entry{.shed = Shed(outages, order)};
  const Outage outage(outages, {contingency});
  if (outage.splits_grid()) {
    return entry;
  }
  entry.shed.add_feeders(outages, order, credited_ranks);
  entry.credited_mw = order.compute_load_mw(credited_ranks);
  const Shed credited = entry.shed;
  plan_shed(outages, order, outage, deficit_mw - entry.credited_mw, entry);

  // A gain above 1 is there for safety. If the larger shed would itself overload a branch under
  // the real flows, the gain applies to the balance alone.
  const Outage real_outage(outages, {contingency}, false);
  if (real_outage.find_overload(entry.shed.effect, entry.flows) &&
      outages.get_gain(contingency) > 1) {
    entry.shed = credited;
    plan_shed(outages, order, real_outage, deficit_mw - entry.credited_mw, entry);
    real_outage.compute_flows(entry.shed.effect, entry.flows);
  }
  return entry;
}

std::vector<BalanceCredit> compute_credits(const ShedOrder& order, const SingleEntry& entry,
                                           std::uint32_t loss) {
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
    const auto rounded = std::min<std::uint32_t>(loss, std::lround(total_mw / order.unit_mw));
    if (rounded > total) {
      credits.push_back({segment, rounded - total});
      total = rounded;
    }
  }
  return credits;
}

}  // namespace ras
