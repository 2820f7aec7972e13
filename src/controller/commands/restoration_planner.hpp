#pragma once

// A restoration is armed before it is carried out. The next table is computed for the grid with
// the feeders closed and lists them, and each substation closes them at that table's activation.
// So the feeders are open for as long as the table in force has them open, and no longer.
//
// No feeder is listed until every table from before the latest loss is out of use. No later event
// can then be evaluated with a restored one open.

#include "arming/estimation/reclose_estimator.hpp"
#include "controller/alarms/field_monitor.hpp"
#include "controller/commands/pickup_bounds.hpp"
#include "controller/commands/standing_restorations.hpp"
#include "controller/state/details_cache.hpp"
#include "controller/tracking/opening_reports.hpp"

namespace ras {

/// Whether a standing restoration may order one of its feeders to close.
enum class CloseStatus : std::uint8_t {
  orderable,
  unreported,  ///< The ledger has no proof of the trip, and the substation has reported nothing.
  unproven,    ///< The substation has no proof, and no confirmation names the present opening.
  oversized,   ///< Its pickup exceeds any step, and it is not forced.
  excluded,    ///< It has moved or been inhibited, or its substation has given its last command.
};

class RestorationPlanner {
 public:
  using Context =
      ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Clock, uses::ColdStart>;

  /// The feeders of one restoration that close at the activation of one table.
  struct Reclose {
    TablePointer table;
    /// Valid until the replicated state changes.
    const FieldCommand* command = nullptr;
    std::vector<FeederId> feeders;
  };

  /// The times of a table that lists a feeder.
  struct Listing {
    TimePoint snapshot_time{};
    TimePoint activation_time{};
  };

  RestorationPlanner(const Context& context, const EventRegistry& registry,
                     const FieldMonitor& field_monitor, const OpeningReports& reports,
                     DetailsCache& details_cache)
      : context_(context),
        registry_(registry),
        field_monitor_(field_monitor),
        reports_(reports),
        details_cache_(details_cache),
        estimator_(context.get_model()) {}

  /// The grid that the next table must secure: the measured one, after the pending restorations.
  /// To review a computed table, planned_step is its reclosing feeders, and no step exceeds them.
  GridSnapshot take_planned_snapshot(TimePoint now,
                                     const std::vector<FeederId>* planned_step = nullptr);
  /// Call for each table that this controller proposes.
  void record_recloses(const Listing& listing, std::span<const FeederId> feeders);
  CloseStatus classify_feeder(const FieldCommand& command, FeederId feeder) const;
  /// The orderable feeders of the standing restorations; see list_owned_feeders.
  std::map<FeederId, const FieldCommand*> list_pending_feeders(TimePoint now) const;
  /// The pending feeders that the active or the next table is computed for.
  std::vector<Reclose> list_armed_recloses(TimePoint now) const;
  /// Whether a restoration is still to close some feeder.
  bool has_pending_feeders(TimePoint now) const { return !list_pending_feeders(now).empty(); }
  /// Why the latest snapshot closes none of the restoration's feeders; empty if it closes some.
  std::string describe_hold(const FieldCommand& command, TimePoint now) const;
  /// By feeder: the pickup that the latest snapshot has assumed. Null before the first.
  const std::shared_ptr<const std::vector<double>>& get_pickup_bounds_mw() const {
    return pickup_bounds_mw_;
  }
  /// Call after the context's model has changed.
  void adopt_model();

 private:
  using Owners = std::map<FeederId, const FieldCommand*>;

  bool are_earlier_tables_unused(TimePoint now) const;
  /// Whether a loss that ends no restoration can have used the margin of the table's step.
  bool has_unarmed_loss_since(const TableId& table) const;
  /// Returns the snapshot with the loads that the substations have recorded at their trips.
  GridSnapshot add_reported_loads(GridSnapshot snapshot) const;
  void select_reclosing_feeders(const Owners& pending, GridSnapshot& snapshot);
  void limit_to_pickup_step(const Owners& pending, const std::vector<FeederId>* planned_step,
                            GridSnapshot& snapshot);
  /// Brings unconfirmed_ up to date with the committed tables and the telemetry.
  void update_unconfirmed_feeders();

  Context context_;
  const EventRegistry& registry_;
  const FieldMonitor& field_monitor_;
  const OpeningReports& reports_;
  DetailsCache& details_cache_;
  RecloseEstimator estimator_;
  PickupBounds pickup_bounds_;
  std::shared_ptr<const std::vector<double>> pickup_bounds_mw_;
  /// Whether the latest snapshot was found to have no lost element.
  bool is_grid_intact_ = false;
  /// The feeders that a table has listed and whose position since then is unknown.
  std::map<FeederId, Listing> unconfirmed_;
  /// By FieldCommand::id: see describe_hold.
  std::map<std::uint64_t, std::string> holds_;
  /// The FieldCommand::id for which each feeder was last found to exceed any step.
  std::map<FeederId, std::uint64_t> oversized_;
  TimePoint planned_at_{};
  TableId reviewed_table_;
};

}  // namespace ras
