#pragma once

#include "controller/types/context.hpp"

namespace ras {

/// The trips of the stages, or of the frequency loop, with no gap of over 10 s between them.
struct UnderfrequencyShed {
  TripCause cause = TripCause::underfrequency;
  TimePoint started_at{};
  TimePoint ended_at{};
  /// In the order of their trips.
  std::vector<FeederId> feeders;
  double load_mw = 0;
};

/// Oldest first.
std::vector<UnderfrequencyShed> list_underfrequency_sheds(const History& history);

/// underfrequency_shed and frequency_loop_shed, each while a feeder with its cause is still open.
void add_underfrequency_alarm(const EstimateContext& context, TimePoint now,
                              std::vector<Alarm>& alarms);

}  // namespace ras
