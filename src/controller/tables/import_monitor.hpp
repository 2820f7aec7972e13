#pragma once

#include "arming/estimation/grid_snapshot.hpp"
#include "arming/import_limit/import_verdict.hpp"
#include "controller/types/computation.hpp"

namespace ras {

/// Runs the leader's search for the safe import limit in the background, one probe in each
/// computation. No table waits for it: each publishes the latest result.
class ImportMonitor {
 public:
  /// Starts a search on the snapshot of a table that has just been computed, if one is due.
  std::optional<Computation> start_search(const GridModel& model,
                                          std::shared_ptr<const GridSnapshot> snapshot,
                                          const TableDetails& details, const History& history,
                                          TimePoint now);
  /// Returns the next probe, if the search needs one.
  std::optional<Computation> handle_result(ComputationResult result, TimePoint now);
  /// Ends the search after its present probe. For a follower, and for a change of the model.
  void cancel_search() { is_cancelled_ = is_running_; }

  /// For a table whose computation starts: the later of this controller's result and that of the
  /// newest table, which may be null.
  ImportLimit take_limit(const TableDetails* newest);

 private:
  bool is_running_ = false;
  bool is_cancelled_ = false;
  bool has_unpublished_limit_ = false;
  TimePoint started_at_{};
  /// From started_at_ to the next search on an unchanged grid.
  Duration interval_{};
  ImportLimit limit_;
};

InputRevisions get_input_revisions(const History& history);

}  // namespace ras
