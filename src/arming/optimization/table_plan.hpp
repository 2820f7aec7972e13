#pragma once

// What a table passes on to its successor. A plan is only a starting point: it names feeders, units
// and branches, and the successor proves every claim again on its own snapshot. So an outdated plan
// costs time and MW, but never makes a claim wrong.

#include <map>
#include <memory>

#include "arming/types/settings.hpp"
#include "arming/types/table_details.hpp"
#include "arming/types/unit_candidates.hpp"

namespace ras {

/// A single in the table with no units, after its trims.
struct UnitBaseline {
  bool is_secure = false;
  double relief_mw = 0;
  double max_relief_mw = 0;
};

/// The generator advice for an insecure single.
struct KeptAdvice {
  /// Those that it is for, in ascending order.
  std::vector<std::uint32_t> branches;
  std::vector<GeneratorChange> changes;
};

struct KeptSingle {
  /// Without the base shed, and without what the local default sheds.
  std::vector<FeederId> feeders;
  UnitSet units;
  bool is_secure = false;
  /// See ShedPlan and SingleEntry.
  std::vector<std::uint32_t> binding_branches;
  float gap_scale = 1;
  double blocked_relief_mw = 0;
  /// By how much the whole entry exceeded the optimum at its last review.
  double waste_mw = 0;
  /// The bound that the unions with other entries have put on its relief.
  double max_relief_mw = std::numeric_limits<double>::infinity();
  std::optional<UnitBaseline> baseline;
  /// Those that it was last compared with.
  std::vector<UnitSet> candidates;
  std::optional<KeptAdvice> advice;
};

/// Identifies one of the ReliefLists in every table.
struct ReliefListKey {
  std::uint32_t branch = 0;
  bool is_forward = true;
  ContingencyId dominant = 0;

  auto operator<=>(const ReliefListKey&) const = default;
};

struct FeederThreshold {
  FeederId feeder = 0;
  std::uint32_t threshold = 0;
};

/// For each relief list, in its order.
using ListThresholds = std::map<ReliefListKey, std::vector<FeederThreshold>>;

struct KeptLevel {
  ReliefListKey list;
  std::uint32_t level = 0;
};

/// An Amendment. A level is an amount of relief, so its feeders follow their availability.
struct KeptAmendment {
  ContingencySet contingencies;
  std::vector<KeptLevel> levels;
  /// An explicit entry, and the branches that it is for.
  std::vector<FeederId> feeders;
  std::vector<std::uint32_t> branches;
};

/// The further units of each pair that has any.
using PairUnitSets = std::map<ContingencySet, UnitSet>;

/// The result of one search for insecure triples. The vectors are in ascending order of set.
struct TriplePlan {
  std::vector<KeptAmendment> amendments;
  std::vector<ContingencySet> insecure_cases;
  /// See TripleSearchOptions::max_work_count.
  std::uint64_t work_count = 0;
  /// They are searched with the triples, since that takes the flows of every unit.
  PairUnitSets pair_units;
};

/// The ComputeOptions::max_triple_work_count of a table that has a deadline.
inline constexpr std::uint64_t max_prompt_triple_work_count = 1'500'000;

struct TablePlan {
  /// The singles are kept only while these are unchanged.
  Settings settings;
  /// If one of these changes, the entries that are insecure are planned again at once.
  std::vector<std::uint32_t> open_branches;
  std::vector<std::uint32_t> open_generators;
  double available_mw = 0;

  std::vector<FeederId> base_feeders;
  /// By contingency. A later model can have more.
  std::vector<KeptSingle> singles;
  /// Both are in ascending order of pair.
  std::vector<KeptAmendment> pair_amendments;
  std::vector<ContingencySet> insecure_pairs;
  PairUnitSets pair_units;
  /// The successor repeats these values while they are close to its own, so that its table differs
  /// in fewer bytes.
  ListThresholds list_thresholds;
  std::vector<Term> storm_terms;
  /// Null unless this table has started a search for triples.
  std::shared_ptr<const TriplePlan> triples;
  /// Whether the table has finished none.
  bool defers_triples = false;
  /// Whether many of its lines trip other units than in the previous table.
  bool has_new_units = false;
};

/// A plan with no entries, for the state in details.
TablePlan start_plan(const TableDetails& details, Settings settings);
bool has_same_topology(const TablePlan& first, const TablePlan& second);
/// Whether only drift separates the state in details from that of the plan.
bool is_steady_state(const TablePlan& plan, const TableDetails& details);

/// The plan of a table's single entries, for a controller that has not computed it. settings are
/// those that the table was computed with.
TablePlan extract_single_plan(const ComputedTable& computed, Settings settings);
/// Adds the pairs that take linear programs: the alarmed ones, and those with an explicit entry or
/// with units. It also sets defers_triples.
void extract_pair_plan(const ComputedTable& computed, TablePlan& plan);

/// Whether the grid is so small that every table reviews every entry.
bool is_fully_reviewed(std::size_t contingency_count);
/// Whether the table of this snapshot compares an entry with a new plan. Each entry has its turn
/// within seven table periods, and on a small grid in every one.
bool is_review_due(TimePoint snapshot_time, std::size_t contingency_count, std::size_t index);
/// Rises by 1 once every entry has had its turn.
std::size_t get_review_round(TimePoint snapshot_time);

}  // namespace ras
