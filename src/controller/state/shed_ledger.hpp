#pragma once

#include "grid/grid_model.hpp"
#include "scheme/protocol/messages.hpp"

namespace ras {

/// Which feeders the scheme may have opened and telemetry has not since shown closed. Only these
/// are ever reclosed, so a feeder that was opened by hand stays open. The result is the same in
/// whatever order late confirmations and observations are recorded.
class ShedLedger {
 public:
  struct Entry {
    TimePoint opened_at{};
    TimePoint closed_at{};
    /// The trip that is expected, until a record of it is stored.
    std::optional<TripRecord> expected_trip;

    bool is_shed() const { return opened_at > closed_at; }
    RAS_FIELDS(opened_at, closed_at, expected_trip)
  };

  /// The feeder is a target from trip.commanded_at on.
  void record_target(const TripRecord& trip);
  void record_trip(const TripRecord& trip);
  void record_closed(FeederId feeder, TimePoint time);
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
