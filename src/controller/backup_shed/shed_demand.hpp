#pragma once

#include "controller/context.hpp"

namespace ras {

/// The latest instruction to open one feeder. No breaker is commanded for it after expires_at.
struct FeederCommand {
  TimePoint issued_at{};
  TimePoint expires_at{};
  /// The substation's record: the opening if there is one, and otherwise the failure.
  std::optional<TripRecord> confirmation;

  bool has_outcome(TripOutcome outcome) const {
    return confirmation && confirmation->outcome == outcome;
  }
};

/// Load that the log has committed the scheme to shed: an episode's entry, or a manual shed.
struct ShedDemand {
  /// Exactly one of these is set.
  std::vector<EventPointer> episode;
  std::shared_ptr<const OperatorAction> action;
  /// The version that the feeders were chosen from. Null if it is no longer held.
  TablePointer table;
  double required_mw = 0;
  TimePoint started_at{};
  /// No make-up is ordered from this time on.
  TimePoint ends_at{};
  /// The entry's or the operator's feeders, and those of every make-up.
  std::map<FeederId, FeederCommand> commands;
  TimePoint last_command_at{};
  /// What earlier versions committed for the carried events, beyond their part of this entry.
  double carried_surplus_mw = 0;
  /// Its make-up has ended, and it lasts only for relief that was withheld.
  bool is_relief_only = false;
  /// The telemetry of a lost element has had a gap, in which the grid can have been restored.
  bool has_telemetry_gap = false;
  /// Every lost element was measured out of service at this time or later.
  TimePoint outage_measured_at{};

  /// The command to the feeder, if it was live after the time since and after the breaker's latest
  /// reclose; otherwise null.
  const FeederCommand* find_command(FeederId feeder, const PointRecord& point,
                                    TimePoint since) const;
  bool has_lost_supply(const GridModel& model) const;
  bool has_deferred_load() const { return !action && episode.back()->deferred_mw > 0; }
};

/// Allows for the difference between this controller's clock and the one that gave the time.
inline bool has_opened_since(const PointRecord& point, TimePoint time) {
  return point.opened_at >= time - timing::trip_deadline;
}

/// Whether the feeder has closed after the time since, at a substation that has then reported an
/// over-frequency reclose. It may have opened again.
bool is_reclosed_on_overfrequency(const ControllerContext& context, FeederId feeder,
                                  TimePoint since);

/// The demands that have not ended, those that overlapped them, and any with deferred load; oldest
/// first.
std::vector<ShedDemand> list_shed_demands(const ControllerContext& context, TimePoint now);

/// The demand of a manual shed of any age.
ShedDemand make_manual_demand(const ControllerContext& context,
                              std::shared_ptr<const OperatorAction> action);

/// The entry's MW, without those of an element that has returned or has been disarmed since.
/// Absent if that leaves no event. After an over-frequency reclose, a supply that is running down
/// counts, less what it still delivers.
std::optional<double> compute_required_mw(const ControllerContext& context,
                                          std::span<const EventPointer> episode);

/// Whether the substations shed from the episode's recorded version. Otherwise its entry says
/// nothing of the shed, and the local default commits no amount, so there is no make-up.
bool uses_real_version(std::span<const EventPointer> episode);

}  // namespace ras
