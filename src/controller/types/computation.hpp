#pragma once

// Work that takes too long for the thread that reports. The controller hands it out and is given
// the result.

#include <functional>

#include "arming/types/unit_candidates.hpp"
#include "controller/state/replicated_state.hpp"
#include "controller/types/alarm.hpp"
#include "raft/types.hpp"

namespace ras {

struct AcFindings;
struct ImportStudy;
struct LoopPlan;
struct TablePlan;
struct TriplePlan;

/// At most one computation of each kind is outstanding. Kinds must not wait for each other.
enum class ComputationKind : std::uint8_t {
  table,
  local_default,
  ac_check,
  makeup,
  entry_review,
  import_limit,
  unit_search,
  triple_search,
  snapshot_encoding,
  snapshot_decoding,
  snapshot_check
};
inline constexpr std::size_t computation_kind_count = 11;

/// Whether it gives way to the kinds that have a deadline.
inline bool is_background_kind(ComputationKind kind) {
  return kind == ComputationKind::ac_check || kind == ComputationKind::import_limit ||
         kind == ComputationKind::unit_search || kind == ComputationKind::triple_search;
}

struct ComputationResult {
  ComputationKind kind = ComputationKind::table;
  /// What to propose; absent for a follower's table.
  std::optional<LogCommand> command;
  /// Of a table: a follower checks the leader's against them, and the leader the grid.
  std::optional<TableDetails> details;
  /// The findings of an entry review.
  std::vector<Alarm> alarms;
  /// The index of the snapshot that was encoded or decoded.
  raft::LogIndex snapshot_index = 0;
  Bytes encoded_snapshot;
  /// Absent if the format is unknown.
  std::optional<SnapshotContent> decoded_snapshot;
  /// Of a snapshot_check.
  bool is_snapshot_valid = false;
  std::shared_ptr<const AcFindings> ac_findings;
  std::shared_ptr<const ImportStudy> import_study;
  std::shared_ptr<LoopPlan> loop_plan;
  /// Of the leader's table.
  std::shared_ptr<const TablePlan> table_plan;
  std::shared_ptr<const TriplePlan> triple_plan;
  std::shared_ptr<const UnitCandidates> unit_candidates;
  /// Takes milliseconds to free, so the worker does that once it has delivered the rest.
  std::vector<std::shared_ptr<const void>> working_memory;
  /// Why the computation has failed. Only kind is then set besides.
  std::optional<std::string> error;
};

struct Computation {
  ComputationKind kind = ComputationKind::table;
  /// A function of immutable inputs and at most a stop token, so any thread may call it. The result
  /// does not depend on thread_count. The controller keeps its grid models until then.
  std::function<ComputationResult(std::size_t thread_count)> run;
};

}  // namespace ras
