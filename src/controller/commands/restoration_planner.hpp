#pragma once

// A restoration is armed before it is carried out. The next table is computed for the grid with
// the feeders closed and lists them, and each substation closes them at that table's activation.
// So the feeders are open for as long as the table in force has them open, and no longer.
//
// No feeder is listed until every table from before the latest loss is out of use. No later event
// can then be evaluated with a restored one open.

#include "arming/estimation/reclose_estimator.hpp"
#include "controller/alarms/field_monitor.hpp"
#include "controller/tables/details_cache.hpp"
#include "controller/tracking/event_registry.hpp"

namespace ras {

/// Whether the controller knows a loss of an armed contingency that the history lacks.
bool has_uncommitted_loss(const ControllerContext& context, const EventRegistry& registry);

class RestorationPlanner {
 public:
  /// The feeders of one restoration that close at the activation of one table.
  struct Reclose {
    TablePointer table;
    TimePoint issued_at{};
    std::vector<FeederId> feeders;
  };

  /// The times of a table that lists a feeder.
  struct Listing {
    TimePoint snapshot_time{};
    TimePoint activation_time{};
  };

  RestorationPlanner(const ControllerContext& context, const EventRegistry& registry,
                     const FieldMonitor& field_monitor, DetailsCache& details_cache)
      : context_(context),
        registry_(registry),
        field_monitor_(field_monitor),
        details_cache_(details_cache),
        estimator_(context.model) {}

  /// The grid that the next table must secure: the measured one, after the pending restorations.
  /// To review a computed table, planned_step is its reclosing feeders, and no step exceeds them.
  GridSnapshot take_planned_snapshot(TimePoint now,
                                     const std::vector<FeederId>* planned_step = nullptr);
  /// When a table last left a part of the restoration for a later step.
  std::optional<TimePoint> find_deferral_time(TimePoint issued_at) const;
  /// When the restoration stops trying. One that closes in steps lasts while it makes progress.
  TimePoint get_end_time(TimePoint issued_at) const;
  /// Call for each table that this controller proposes.
  void record_recloses(const Listing& listing, std::span<const FeederId> feeders);
  /// The pending feeders that the active or the next table is computed for.
  std::vector<Reclose> list_armed_recloses(TimePoint now) const;
  /// Whether a restoration is still to close some feeder.
  bool has_pending_feeders(TimePoint now) const { return !list_pending_feeders(now).empty(); }
  /// By the time of its decision: why the grid cannot carry a restoration.
  const std::map<TimePoint, std::string>& get_violations() const { return violations_; }
  /// Call after the context's model has changed.
  void adopt_model();

 private:
  /// The feeders of a restoration that wait for a later step.
  struct Deferral {
    /// Includes those that cannot close at present.
    std::size_t pending_count = SIZE_MAX;
    /// When pending_count last fell.
    TimePoint progressed_at{};
    TimePoint deferred_at{};
  };

  /// The feeders that are ordered to close and do not show closed, with the time of that order.
  std::map<FeederId, TimePoint> list_pending_feeders(TimePoint now) const;
  bool are_earlier_tables_unused(TimePoint now) const;
  bool is_held_by_manual_shed(TimePoint issued_at, TimePoint snapshot_time) const;
  /// Whether a loss that ends no restoration can have used the margin of the table's step.
  bool has_unarmed_loss_since(const TableId& table) const;
  void select_reclosing_feeders(GridSnapshot& snapshot);
  void limit_to_pickup_step(const std::vector<FeederId>* planned_step, GridSnapshot& snapshot);
  /// Brings unconfirmed_ up to date with the committed tables and the telemetry.
  void update_unconfirmed_feeders();

  const ControllerContext& context_;
  const EventRegistry& registry_;
  const FieldMonitor& field_monitor_;
  DetailsCache& details_cache_;
  RecloseEstimator estimator_;
  /// Whether the latest snapshot was found to have no lost element.
  bool is_grid_intact_ = false;
  /// By the time of a restoration's decision.
  std::map<TimePoint, Deferral> deferrals_;
  /// The feeders that a table has listed and whose position since then is unknown.
  std::map<FeederId, Listing> unconfirmed_;
  std::map<TimePoint, std::string> violations_;
  TableId reviewed_table_;
};

}  // namespace ras
