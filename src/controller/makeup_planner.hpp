#pragma once

#include "controller/event_registry.hpp"
#include "controller/event_summary.hpp"
#include "controller/infeed_meter.hpp"

namespace ras {

/// On the leader, replaces the targets of the latest episode that are shown not to have opened.
///
/// A missing confirmation is no evidence. Evidence is a breaker failure, the breaker's own
/// telemetry after the command has expired, or the infeed of the silent area around it.
class MakeupPlanner {
 public:
  MakeupPlanner(const ControllerContext& context, const EventRegistry& registry)
      : context_(context), registry_(registry), infeed_meter_(context) {}

  void advance(TimePoint now);
  void handle_result(ComputationResult result, TimePoint now);

 private:
  /// Over the longest delay of the WAN; see confirm_infeed_verdict. Under two slow ticks, so that
  /// a tick's jitter does not skip a check.
  static constexpr Duration check_interval = 90ms;

  bool may_plan(std::span<const EventPointer> episode, TimePoint now) const;
  FailedTargets find_failed_targets(std::span<const EventPointer> episode,
                                    const EpisodeSummary& summary, TimePoint now);
  /// The part of the infeed's verdict that the previous check also reached.
  FailedTargets confirm_infeed_verdict(FailedTargets verdict, TimePoint now);
  /// The feeders of live orders that are no longer needed, and neither open nor excluded.
  std::vector<FeederId> list_withdrawals(const EpisodeSummary& summary, TimePoint now) const;
  std::vector<FeederId> list_unusable_feeders(const EpisodeSummary& summary, TimePoint now) const;
  /// The earlier exclusions that are still to be counted as not shed.
  std::vector<FeederId> list_missing_feeders(std::span<const EventPointer> episode,
                                             const EpisodeSummary& summary) const;
  void start_computation(std::span<const FeederId> missing, EpisodeSummary summary,
                         CommitMakeup command, TimePoint now);

  const ControllerContext& context_;
  const EventRegistry& registry_;
  InfeedMeter infeed_meter_;
  RateLimit checks_{check_interval};
  FailedTargets previous_verdict_;
  TimePoint previous_verdict_at_{};
  /// Holds back the next proposal until the last one has been applied or is presumed lost.
  RateLimit proposals_{1s};
  std::optional<std::pair<EventId, std::uint64_t>> proposal_basis_;
  /// The latest event whose effect on the earlier exclusions needs no replacement.
  std::optional<EventId> replanned_event_;
  bool is_computing_ = false;
};

}  // namespace ras
