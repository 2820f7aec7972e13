#pragma once

#include "field/substation/default_engine.hpp"
#include "field/substation/substation_context.hpp"

namespace ras {

/// Replaces, once, each breaker that fails to open for a quota of the local default. No leader
/// knows that quota, and the frequency does not show a missing relief.
class QuotaReplacer {
 public:
  /// The arguments must outlive this.
  QuotaReplacer(const SubstationContext& context, DefaultEngine& local_default);

  /// Call after the local default has acted on an event for which no controller has a table.
  void watch_trips(const EventRecord& event, TimePoint now);
  void observe_frequency(const PointSample& frequency);
  /// Call it only from a timer: a newer position may be further on in a batch of samples.
  void replace_failed_trips(TimePoint now);
  TimePoint get_deadline() const;

 private:
  const SubstationContext& context_;
  DefaultEngine& local_default_;
  /// Indexed as BreakerBank::get_feeders: the time of the last command that has been replaced.
  std::vector<TimePoint> replaced_commands_;
  /// The detection time of the first watched event.
  TimePoint first_detected_at_{};
  bool is_frequency_high_ = false;

  // These times are monotonic.
  std::optional<Duration> check_at_;
  Duration ends_at_{};
};

}  // namespace ras
