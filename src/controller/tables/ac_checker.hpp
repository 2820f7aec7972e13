#pragma once

#include "arming/ac/ac_findings.hpp"
#include "controller/tables/plan_keeper.hpp"

namespace ras {

/// Runs the leader's AC check in the background, one at a time, on the snapshots of its tables. No
/// table waits for it: each uses the findings that exist when its calculation starts.
class AcChecker {
 public:
  explicit AcChecker(const GridModel& model) : model_(&model) {}
  /// Discards the findings, and those of a check that is running.
  void adopt_model(const GridModel& successor);

  /// Returns nullopt while a check is running or is not due, if the snapshot has been checked, or
  /// if the grid has no AC data. The check starts from the entries of plans.
  std::optional<Computation> start_check(std::shared_ptr<const GridSnapshot> snapshot,
                                         const History& history, KeptPlans plans = {});
  /// now is on the clock of the snapshots. Without it, the next check is due at once.
  void handle_result(ComputationResult result, std::optional<TimePoint> now = std::nullopt);
  /// For a follower, whose findings would be outdated by the time that it leads again.
  void discard_findings() { findings_.reset(); }

  /// For a table with this revision of the settings; null until a check has finished.
  std::shared_ptr<const AcFindings> get_findings(std::uint64_t settings_revision) const;

 private:
  /// Whether more than drift separates plans from the last check.
  bool has_changed(const History& history, const KeptPlans& plans) const;

  const GridModel* model_;
  bool is_running_ = false;
  std::uint32_t check_count_ = 0;
  /// Of the last check that was started for this model.
  std::shared_ptr<const GridSnapshot> started_snapshot_;
  std::uint64_t started_revision_ = 0;
  std::shared_ptr<const TablePlan> started_plan_;
  /// Of the next check, unless more than drift has changed.
  TimePoint due_at_{};
  /// The checks that have started since the last change.
  std::uint32_t steady_check_count_ = 0;
  std::shared_ptr<const AcFindings> findings_;
  std::uint64_t findings_revision_ = 0;
};

/// For a controller with no findings of its own. newest may be null.
std::shared_ptr<const AcFindings> inherit_stored_findings(const GridModel& model,
                                                          const TablePointer& newest);

}  // namespace ras
