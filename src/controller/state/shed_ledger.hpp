#pragma once

#include "grid/grid_model.hpp"
#include "scheme/protocol/messages.hpp"

namespace ras {

/// Which feeders the scheme may have opened and telemetry has not since shown closed, and which of
/// these openings a restoration is to undo. Only a proven one is ever reclosed. The openings are
/// the same in whatever order late confirmations and observations are recorded.
class ShedLedger {
 public:
  struct Entry {
    TimePoint opened_at{};
    TimePoint closed_at{};
    /// The trip that is expected, until a record of it is stored.
    std::optional<TripRecord> expected_trip;
    /// The trip was inferred, or its substation cannot rule out a local opening.
    bool is_unproven = false;
    /// When the restoration that names this opening was decided.
    std::optional<TimePoint> restoration_at;

    bool is_shed() const { return opened_at > closed_at; }
    bool is_proven() const { return is_shed() && !expected_trip && !is_unproven; }
    RAS_FIELDS(opened_at, closed_at, expected_trip, is_unproven, restoration_at)
  };

  /// The feeder is a target from trip.commanded_at on.
  void record_target(const TripRecord& trip);
  void record_trip(const TripRecord& trip);
  void record_closed(FeederId feeder, TimePoint time);
  /// The feeder is proven to be open by a trip, of which the history may have no record.
  void record_opened(FeederId feeder, TimePoint time);
  void record_unproven(FeederId feeder);
  void record_restoration(std::span<const FeederId> feeders, TimePoint decided_at);
  void cancel_restorations();
  /// A retired feeder is never reclosed, and may never be measured again.
  void erase_retired_feeders(const GridModel& model);
  /// Moves every later time to limit. A feeder that is shed stays so.
  void limit_times(TimePoint limit);

  const std::map<FeederId, Entry>& get_entries() const { return entries_; }
  /// In ascending order.
  std::vector<FeederId> get_shed_feeders() const;

  RAS_FIELDS(entries_)

 private:
  std::map<FeederId, Entry> entries_;
};

}  // namespace ras
