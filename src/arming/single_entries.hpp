#pragma once

#include "arming/shed_optimizer.hpp"

namespace ras {

/// The entry of one contingency, from the linear program.
struct SingleEntry {
  Shed shed;
  ShedPlan plan;
  /// The load of the feeders that were shed before the plan: those that the default sheds, and
  /// the base shed.
  double initial_mw = 0;
  /// The monitored flows after the outage and the shed, with no gain.
  FlowVector flows;
};

/// The shed that every entry starts with: empty, unless drift alone can take a branch above its
/// target. One shed for all keeps the unions small, and distant pairs independent.
ShedPlan plan_base_shed(const OutageModel& outages, const ShedOrder& order);

/// Computes the entry that covers deficit_mw and every overload, starting from initial_ranks.
SingleEntry compute_single_entry(const OutageModel& outages, const ShedOrder& order,
                                 ContingencyId contingency, double deficit_mw,
                                 std::span<const Rank> initial_ranks);

/// The load of the entry in each segment of the balance list, up to max_total in all.
std::vector<BalanceCredit> compute_credits(const ShedOrder& order, const SingleEntry& entry,
                                           std::uint32_t max_total);

}  // namespace ras
