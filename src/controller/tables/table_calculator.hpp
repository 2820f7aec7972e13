#pragma once

#include "controller/tables/ac_checker.hpp"
#include "controller/tables/import_monitor.hpp"
#include "controller/tables/plan_keeper.hpp"

namespace ras {

/// The part of a table that a follower's check and an operator's preview need. It takes the
/// findings of the AC check and the units from newest, which may be null. It follows the entries of
/// plans.
ComputedTable compute_single_entries(const GridModel& model, const GridSnapshot& snapshot,
                                     const Settings& settings, const StoredTable& local_default,
                                     const TablePointer& newest, const KeptPlans& plans = {});

/// Makes the computation of each table, and the background computations whose results the later
/// tables use: the AC check, and the searches for units, triples and the import limit.
class TableCalculator {
 public:
  struct TableInputs {
    std::shared_ptr<const GridSnapshot> snapshot;
    const History& history;
    /// The table whose feeder order this one must keep. May be null.
    TablePointer order_table;
  };

  /// What only the leader's table needs.
  struct ProposalInputs {
    TableId id;
    /// The calculation adds the members that depend on its result.
    TableHeader header;
    /// Of the newest committed version. May be null.
    const TableDetails* newest_details = nullptr;
    /// See ComputeOptions.
    std::stop_token overdue_token;
  };

  /// The model must outlive every computation.
  explicit TableCalculator(const GridModel& model) : model_(&model), ac_checker_(model) {}
  /// Discards every result for the earlier model.
  void adopt_model(const GridModel& successor);

  Computation make_leader_table(const TableInputs& inputs, ProposalInputs proposal);
  /// Only the single entries, with which a follower checks the leader's. Ends the background work.
  /// On a large grid, only every few periods have such a check.
  std::optional<Computation> make_follower_table(const TableInputs& inputs);

  /// Takes the result of make_leader_table, and returns the background computations that are due.
  /// They start only now, so that they do not compete with that table for processors.
  std::vector<Computation> handle_leader_table(const ComputationResult& result,
                                               const TableInputs& inputs, TimePoint now);
  /// For a kind that is_background_kind. Returns the computation that continues it, if one does.
  std::optional<Computation> handle_background_result(ComputationResult result, TimePoint now);
  void cancel_searches();

  /// Whether the tables leave the triples to the background, however much time they have.
  bool defers_triples() const { return plan_keeper_.defers_triples(); }

 private:
  /// The local default, which the first computation that needs it decodes.
  class DecodedDefault;

  std::shared_ptr<const DecodedDefault> get_default(const History& history);

  const GridModel* model_;
  AcChecker ac_checker_;
  ImportMonitor import_monitor_;
  PlanKeeper plan_keeper_;
  std::shared_ptr<const DecodedDefault> default_;
  std::size_t follower_slot_count_ = 0;
};

}  // namespace ras
