#pragma once

// A restoration is armed before it is carried out. The next table is computed for the grid with
// the feeders closed and lists them, and each substation closes them at that table's activation.
// So the feeders are open for as long as the table in force has them open, and no longer.

#include "arming/reclose_estimator.hpp"
#include "controller/details_cache.hpp"
#include "controller/event_registry.hpp"

namespace ras {

class RestorationPlanner {
 public:
  /// The feeders of one restoration that close at the activation of one table.
  struct Reclose {
    TablePointer table;
    TimePoint issued_at{};
    std::vector<FeederId> feeders;
  };

  RestorationPlanner(const ControllerContext& context, const EventRegistry& registry,
                     DetailsCache& details_cache)
      : context_(context),
        registry_(registry),
        details_cache_(details_cache),
        estimator_(context.model) {}

  /// The grid that the next table must secure: the measured one, after the pending restorations.
  GridSnapshot take_planned_snapshot(TimePoint now);
  /// Call for each table that this controller proposes.
  void record_proposal(TimePoint activation_time, const TableDetails& details);
  /// The pending feeders that the active or the next table is computed for.
  std::vector<Reclose> list_armed_recloses(TimePoint now) const;
  /// For TableHeader::standing_contingencies: the latest first, and then the lines that are out.
  std::vector<ContingencyId> list_standing_contingencies(const GridSnapshot& snapshot) const;
  /// Whether a restoration is still to close some feeder.
  bool has_pending_feeders(TimePoint now) const { return !list_pending_feeders(now).empty(); }

 private:
  bool is_shed_standing(std::span<const EventPointer> episode, TimePoint ended_at,
                        const GridSnapshot& snapshot) const;
  /// The feeders that are ordered to close and do not show closed, with the time of that order.
  std::map<FeederId, TimePoint> list_pending_feeders(TimePoint now) const;
  /// The feeders that were due to close and have not been heard since. They stay in every table as
  /// load until they are, even if an event has ended their restoration.
  std::vector<FeederId> list_unseen_recloses(TimePoint now) const;
  /// Those of the active table, and of a proposed one that is due and may commit at any time.
  std::vector<FeederId> list_due_recloses(TimePoint now) const;
  /// Empty for a null table, or one that a later event has overtaken.
  std::vector<FeederId> list_reclosing_feeders(const TablePointer& table) const;

  const ControllerContext& context_;
  const EventRegistry& registry_;
  DetailsCache& details_cache_;
  RecloseEstimator estimator_;
  TimePoint proposed_activation_time_{};
  std::vector<FeederId> proposed_recloses_;
};

}  // namespace ras
