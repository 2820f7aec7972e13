#pragma once

#include "controller/backup_shed/shed_demand.hpp"

namespace ras {

/// The load that has opened, or may have, on no demand's command: by an under-frequency stage, by
/// hand, or for an event that is not committed yet. Each MW of it counts for one episode.
class UncommandedShed {
 public:
  /// Counts the openings from the time since. details give the load of a feeder that was not
  /// measured, and connected_mw that of a target which is counted as shed in part.
  UncommandedShed(const ControllerContext& context, std::span<const ShedDemand> demands,
                  const TableDetails& details, const std::map<FeederId, double>& connected_mw,
                  TimePoint since, TimePoint now);

  /// Adds what an episode has opened beyond its entry, the last of it at the time.
  void add_surplus(double surplus_mw, TimePoint time) { openings_mw_.emplace(time, surplus_mw); }
  /// Removes and returns up to max_mw of the load that opened from the time since.
  double take_mw(double max_mw, TimePoint since);
  /// The first under-frequency stage that the frequency is still above; 0 if none.
  float get_next_stage_hz() const { return next_stage_hz_; }

 private:
  std::multimap<TimePoint, double> openings_mw_;
  float next_stage_hz_ = 0;
};

}  // namespace ras
