#pragma once

#include "field/substation/default_engine.hpp"
#include "field/substation/substation_context.hpp"

namespace ras {

/// Completes a shed on the local default from the substation's own measurements.
///
/// A breaker that stays closed is replaced by the substation's next feeders. What is missing
/// elsewhere shows only in the frequency. While that is heading for the under-frequency stages,
/// every substation extends the covered part of the stack by about the same amount, so the next
/// shares open in their order until the fall has slowed enough.
class DefaultMakeup {
 public:
  /// The arguments must outlive this.
  DefaultMakeup(const SubstationContext& context, DefaultEngine& local_default);

  /// Call after the local default has acted on an event for which no controller has a table.
  void start_makeup(const EventRecord& event, TimePoint now);
  /// Call for an event on a table. Its make-up, which also follows the frequency, is the leader's.
  void cancel_makeup(const EventRecord& event);
  /// received_at is on the node's time.
  void observe_frequency(const PointSample& frequency, TimePoint received_at, TimePoint now);
  /// Call it only from a timer: a newer position may be further on in a batch of samples.
  void replace_failed_trips(TimePoint now);
  TimePoint get_deadline() const;

 private:
  struct Measurement {
    Duration time{};
    double frequency_hz = 0;
    /// Since the measurement before.
    double fall_hz_per_s = 0;
    /// The time of that measurement; 0 if there is none.
    Duration interval_start{};
  };

  bool is_active(TimePoint now) const;
  void update_excluded_deficit(const DefaultEngine::LossCoverage& coverage, Duration time);
  void trip_feeders(std::span<const FeederId> feeders, TimePoint now);

  const SubstationContext& context_;
  DefaultEngine& local_default_;
  /// The latest event, which the trips name.
  std::optional<EventRecord> event_;
  /// When the first of the events was detected whose make-up times overlap.
  TimePoint first_detected_at_{};
  /// Whether one of those has reached the shares.
  bool has_shares_ = false;
  /// How much more of the stack the frequency has called for since then.
  std::int64_t extended_kw_ = 0;
  /// The summed LossCoverage::excluded_kw of the events that can still be lowering the frequency.
  std::int64_t excluded_kw_ = 0;
  /// Indexed as BreakerBank::get_feeders: the time of the last command that needs no replacement.
  std::vector<TimePoint> replaced_commands_;

  // These times are monotonic.
  Duration detected_at_{};
  Duration check_at_{};
  /// When excluded_kw_ last grew.
  Duration excluded_at_{};
  std::optional<Measurement> previous_;
};

}  // namespace ras
