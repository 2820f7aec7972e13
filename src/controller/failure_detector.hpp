#pragma once

#include "controller/event_summary.hpp"
#include "controller/infeed_meter.hpp"

namespace ras {

/// Finds the targets that are shown not to have opened.
///
/// A missing confirmation is no evidence. Evidence is a breaker failure, the breaker's own
/// telemetry after the command has expired, or the infeed of the silent area around it.
class FailureDetector {
 public:
  /// Over the longest delay of the WAN; see confirm_infeed_verdict. Under two slow ticks, so that
  /// a tick's jitter does not skip a check.
  static constexpr Duration check_interval = 90ms;
  /// A breaker that was commanded just before the command expired has opened after this time.
  static constexpr Duration opening_time = 100ms;

  explicit FailureDetector(const ControllerContext& context)
      : context_(context), infeed_meter_(context) {}

  void advance(TimePoint now) { infeed_meter_.advance(now); }
  /// Call at check_interval. Targets that are already excluded are not returned.
  FailedTargets find_failed_targets(std::span<const EventPointer> episode,
                                    const EpisodeSummary& summary, TimePoint now);

 private:
  /// The part of the infeed's verdict that the previous check also reached.
  FailedTargets confirm_infeed_verdict(FailedTargets verdict, TimePoint now);

  const ControllerContext& context_;
  InfeedMeter infeed_meter_;
  FailedTargets previous_verdict_;
  TimePoint previous_verdict_at_{};
  /// So that verdicts that keep changing do not hold up the other failures.
  RateLimit deferrals_{3 * check_interval};
  std::optional<EventId> fully_measured_event_;
};

}  // namespace ras
