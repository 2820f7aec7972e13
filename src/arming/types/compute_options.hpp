#pragma once

#include <stop_token>

#include "arming/types/ac_corrections.hpp"
#include "arming/types/table_details.hpp"
#include "arming/types/unit_candidates.hpp"
#include "scheme/protocol/format_level.hpp"
#include "scheme/table/compression.hpp"

namespace ras {

class NetworkCache;
struct TablePlan;
struct TriplePlan;

struct ComputeOptions {
  /// The local default, whose shed at degraded substations is credited. May be null.
  const ComputedTable* default_table = nullptr;
  /// By contingency, or empty: available feeders with which its single entry starts.
  std::span<const std::vector<FeederId>> initial_entries;
  /// 1 runs on the calling thread alone.
  std::size_t thread_count = 1;
  /// False computes the single entries only, at a fraction of the cost: enough for a follower's
  /// compare_tables or for a preview, but not for a table that is committed.
  bool includes_combinations = true;
  /// The committed level, whose entry rule the table must keep to. Level 0 has no running maximum,
  /// and would count a radial line and the supply behind it twice. A radial line then has no entry,
  /// and is alarmed. Pairs have units of their own from level 2.
  FormatLevel format_level = newest_format_level;
  /// Once its stop is requested, the combinations that would take a linear program are alarmed
  /// instead, and a search for triples or units ends. The table stays sound, and is finished soon.
  std::stop_token overdue_token;
  /// May be null.
  const AcCorrections* ac_corrections = nullptr;
  /// If not null, the balance list keeps the order of this table's. Events that are open against
  /// both tables then reach the same feeders in each.
  const ArmingTable* previous_table = nullptr;
  /// From search_unit_candidates, of this or an earlier state. If it is null, or at format level 0,
  /// the table arms no unit.
  const UnitCandidates* unit_candidates = nullptr;
  /// If not null, the entries of this plan stay unless they fail or have become wasteful.
  const TablePlan* kept_plan = nullptr;
  /// If not null, receives the plan of this table. It must differ from kept_plan.
  TablePlan* next_plan = nullptr;
  /// If the search for triples takes more work than this, or is overdue, the table verifies only
  /// singles, named groups and pairs. See TripleSearchOptions::max_work_count.
  std::uint64_t max_triple_work_count = UINT64_MAX;
  /// If keeping the triples within the safe surplus takes more work than this, the storm budget
  /// bounds them instead. See ExcessProof.
  std::uint64_t max_excess_work_count = 5'000'000;
  /// In bytes. A set whose explicit entry would take a zone's section beyond it is alarmed.
  std::size_t max_zone_section_size = max_section_size;
  /// From an earlier search, or null. A table that verifies no triples has its amendments and
  /// alarms.
  const TriplePlan* kept_triples = nullptr;
  /// In place of those, it checks and amends the closely coupled triples.
  bool amends_coupled_triples = false;
  /// May be null. The result does not depend on it.
  NetworkCache* network_cache = nullptr;
  /// If not null, receives the calculation's working memory, for the caller to free later.
  std::shared_ptr<const void>* working_memory = nullptr;

  bool uses_level_1_rule() const { return format_level >= FormatLevel::level_1; }
  std::span<const double> get_ac_limits_mw() const {
    return ac_corrections == nullptr ? std::span<const double>{} : ac_corrections->branch_limits_mw;
  }
};

}  // namespace ras
