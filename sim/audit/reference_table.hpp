#pragma once

// The entry rule, implemented again from docs/reference/table-format.md alone. It must
// share no code with src/scheme/table or src/arming.

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "sim/audit/reference_units.hpp"

namespace ras::sim {

using FeederSet = std::set<FeederId>;
/// A contingency is a member once for each of its trips.
using ContingencySet = std::multiset<ContingencyId>;

/// What an event reports beside its power.
struct StepDetails {
  /// Absent if the element has opened.
  std::optional<std::int32_t> remaining_kw;
  std::int32_t witness_kw = 0;
  std::int64_t manual_shed_kw = 0;
  /// It has commanded_by.
  bool is_commanded = false;
  /// Its own side of a split has shed for it.
  bool has_roster = false;
  std::optional<std::int32_t> lost_supply_kw;

  bool adds_nothing() const { return is_commanded || has_roster || lost_supply_kw == 0; }
  auto operator<=>(const StepDetails&) const = default;
};

/// An event as the rule takes it.
struct RuleEvent {
  ContingencyId contingency = 0;
  /// What the element carried; 0 if that is unknown.
  std::int32_t power_kw = 0;
  StepDetails step;

  bool is_recovery() const { return step.remaining_kw && *step.remaining_kw >= power_kw; }
  auto operator<=>(const RuleEvent&) const = default;
};

class ReferenceTable {
 public:
  explicit ReferenceTable(const nlohmann::json& table);

  /// The events are in detection order.
  FeederSet compute_entry(const std::vector<RuleEvent>& events) const;
  std::set<UnitId> compute_unit_entry(const std::vector<RuleEvent>& events) const;
  /// The entry with no storm budget.
  FeederSet compute_full_entry(const std::vector<RuleEvent>& events) const;
  /// Whether the storm budget withholds nothing from the events, in any order.
  bool is_assured(const std::vector<RuleEvent>& events) const;
  double get_feeder_mw(FeederId feeder) const;
  double get_unit_mw(UnitId unit) const { return units_.get_output_mw(unit); }
  bool is_alarmed(const ContingencySet& contingencies) const;
  /// Whether the table has checked the branch flows of the distinct contingencies.
  bool is_checked(const ContingencySet& contingencies) const;
  /// Whether the table's figures show that its entry cannot hold the frequency.
  bool states_deficit(const ContingencySet& contingencies) const;

 private:
  struct Contingency {
    bool is_armed = false;
    std::int64_t loss = 0;
    std::map<std::size_t, std::int64_t> credits;
    std::int64_t supply = 0;
    std::int64_t depth = 0;
    std::int64_t relief = 0;
    std::int64_t response_permille = 0;
    std::int64_t power_kw = 0;
    std::int64_t min_power_kw = 0;
    std::int64_t max_power_kw = 0;
    std::int64_t max_excess = 0;
    /// Every radial line that it is behind.
    std::set<ContingencyId> radial_lines;
    bool is_on_other_island = false;
  };
  struct Term {
    /// In ascending order.
    std::vector<ContingencyId> contingencies;
    std::int64_t weight = 0;
  };
  /// Pairs of a feeder and its threshold.
  using FeederList = std::vector<std::pair<FeederId, std::int64_t>>;
  struct Constraint {
    std::vector<Term> terms;
    FeederList feeders;
  };

  struct RuleInputs {
    /// S, in the order in which they joined it.
    std::vector<ContingencyId> members;
    std::int64_t other_supply = 0;
    std::int64_t known_surplus = 0;
    bool has_late_member = false;
    /// The armed contingencies of other islands that have opened.
    ContingencySet island_members;
  };

  /// The rule's state after a sequence of events.
  struct Evaluation {
    /// By feeder.
    std::vector<bool> is_selected;
    /// The members that get their relief.
    ContingencySet relieved;
    std::ptrdiff_t relieved_count = 0;
    std::int64_t withheld_depth = 0;
    std::int64_t max_depth = 0;
  };

  static Term read_term(const nlohmann::json& term);
  /// The total weight of the terms whose contingencies are all members.
  static std::int64_t sum_terms(const std::vector<Term>& terms, const std::vector<bool>& is_member);
  std::vector<bool> mark_members(const ContingencySet& members) const;
  /// reference_series.cpp has these two.
  /// The first relieved_count members have tripped their units.
  RuleInputs split_events(const std::vector<RuleEvent>& events,
                          std::ptrdiff_t relieved_count = PTRDIFF_MAX) const;
  std::int64_t convert_to_units(std::int64_t power_kw) const;
  const Evaluation& evaluate_events(const std::vector<RuleEvent>& events) const;
  /// compute_balance_level without the subsets for a shared unit.
  std::pair<std::int64_t, std::int64_t> walk_segments(const ContingencySet& armed,
                                                      std::int64_t other_supply) const;
  /// The level, and the level less the reserves that it has passed.
  std::pair<std::int64_t, std::int64_t> compute_balance_level(const ContingencySet& armed,
                                                              std::int64_t other_supply) const;
  bool is_behind(ContingencyId id, ContingencyId line) const {
    return contingencies_[id].radial_lines.contains(line);
  }
  std::int64_t find_overlap(const ContingencySet& prefix, ContingencyId member) const;
  std::int64_t compute_surplus(const ContingencySet& prefix, std::int64_t min_depth,
                               std::int64_t other_supply = 0) const;
  bool has_unassured_set(const ContingencySet& prefix) const;
  /// The known surplus that an assured prefix fits with; 0 for any other.
  std::int64_t compute_surplus_margin(const ContingencySet& prefix) const;
  bool fits_budget(const ContingencySet& prefix, std::int64_t withheld_depth) const;
  /// What the members after the first relieved_count add to the balance.
  std::int64_t compute_later_supply(const std::vector<ContingencyId>& members,
                                    std::ptrdiff_t relieved_count) const;
  FeederSet select_feeders(const ContingencySet& armed, std::int64_t other_supply,
                           const ContingencySet& island_members) const;
  bool exceeds_cascade_limit(const ContingencySet& contingencies, int min_loss_count) const;

  bool uses_running_maximum_;
  ReferenceUnits units_;
  std::int64_t unit_w_;
  std::vector<ContingencySet> unassured_sets_;
  std::int64_t balance_headroom_;
  std::vector<std::int64_t> segment_sizes_;
  std::vector<Contingency> contingencies_;
  std::int64_t assured_count_ = INT64_MAX;
  std::int64_t shared_relief_ = 0;
  std::int64_t budget_ = 0;
  std::vector<Term> storm_terms_;
  std::vector<Term> overlaps_;
  std::vector<std::int64_t> surplus_margins_;
  std::vector<Term> margin_exceptions_;
  FeederList balance_feeders_;
  std::vector<Constraint> constraints_;
  std::vector<std::int64_t> feeder_kw_;
  std::vector<ContingencySet> alarmed_cases_;
  std::vector<std::set<ContingencyId>> groups_;
  std::size_t max_verified_size_;
  /// Those whose own entry is less than the balance requires.
  std::set<ContingencyId> short_contingencies_;
  std::vector<std::int64_t> cascade_losses_kw_;
  std::vector<std::int64_t> response_permilles_;
  std::vector<std::int64_t> max_cascade_totals_kw_;
  /// Each loss of a storm needs the entry of every prefix before it.
  mutable std::map<std::vector<RuleEvent>, Evaluation> evaluations_;
};

}  // namespace ras::sim
