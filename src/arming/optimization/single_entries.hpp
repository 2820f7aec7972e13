#pragma once

#include "arming/optimization/shed_optimizer.hpp"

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
  /// The load that is shed for branches alone, the base shed included.
  double relief_mw = 0;
  /// Whether every branch is within its limit, with no gain.
  bool is_secure = false;
  /// Whether it should be a reserve and is not, so that a later loss of supply can shed too little.
  bool lacks_reserves = false;
  /// The relief that the entry would have without the ReliefBound, if that leaves it insecure.
  double blocked_relief_mw = 0;
  /// Whether it continues SingleGoal::kept. A new plan for the balance alone does too.
  bool is_kept = false;
  /// Whether no new plan was compared with it.
  bool is_unreviewed = false;
};

/// A KeptSingle in the ranks of the present table.
struct KeptEntry {
  ShedPlan plan;
  bool is_secure = false;
  double waste_mw = 0;
  double blocked_relief_mw = 0;
  /// The load of its feeders that have become unmeasured or silent, and are not in plan.
  double dropped_mw = 0;
  bool needs_review = false;
};

struct SingleGoal {
  double deficit_mw = 0;
  /// Takes the deficit from the start of the balance list, wherever it would help a branch.
  bool follows_balance_list = false;
  bool allows_reserves = true;
  /// What the local default sheds in any case.
  std::vector<Rank> credited_ranks;
  /// Bounds on the whole entry, and on SingleEntry::relief_mw.
  double max_shed_mw = std::numeric_limits<double>::infinity();
  double max_relief_mw = std::numeric_limits<double>::infinity();
  /// The bound on relief that does not secure the contingency, or that is more than the least.
  double max_optional_relief_mw = 0;
  std::span<const ShedRequirement> requirements;
  /// See AcCorrections::checked_entries.
  std::optional<std::vector<Rank>> checked_ranks;
  /// The entry of the previous table. It stays, with as few changes as the drift needs, unless a
  /// new plan is clearly better.
  std::optional<KeptEntry> kept;
};

/// The shed that every entry starts with: empty, unless drift alone can take a branch above its
/// target. One shed for all keeps the unions small, and distant pairs independent.
/// It starts from the ranks of kept.
ShedPlan plan_base_shed(const OutageModel& outages, const ShedOrder& order, double max_mw,
                        ShedPlan kept);

/// The branches of OutageModel::get_near_limit_rows that a base shed of up to max_mw, without the
/// silent and failed feeders, does not take to their targets. In ascending order.
std::vector<std::uint32_t> list_unrelieved_branches(const OutageModel& outages,
                                                    const ShedOrder& order, double max_mw);

/// Computes the entry that covers the deficit and every overload. If the goal's bounds allow none,
/// the entry sheds what cheaply lessens the overloads.
SingleEntry compute_single_entry(const OutageModel& outages, const ShedOrder& order,
                                 ContingencyId contingency, const ShedPlan& base_plan,
                                 const SingleGoal& goal);

/// Adds up to max_added_mw to an insecure entry, of feeders that relieve its overloads strongly.
void add_effective_relief(const OutageModel& outages, const ShedOrder& order,
                          ContingencyId contingency, double max_added_mw, SingleEntry& entry);

/// The load of the entry in each segment of the balance list, up to max_total in all.
std::vector<BalanceCredit> compute_credits(const ShedOrder& order, const SingleEntry& entry,
                                           std::uint32_t max_total);
/// The total of the credits that are reserves.
std::uint64_t sum_reserves(const ContingencyRule& rule);

}  // namespace ras
