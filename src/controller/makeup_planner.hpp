#pragma once

#include "controller/event_registry.hpp"
#include "controller/failure_detector.hpp"

namespace ras {

/// On the leader, replaces the targets of the latest episode that are shown not to have opened.
class MakeupPlanner {
 public:
  MakeupPlanner(const ControllerContext& context, const EventRegistry& registry)
      : context_(context), registry_(registry), failure_detector_(context) {}

  void advance(TimePoint now);
  void handle_result(ComputationResult result, TimePoint now);

 private:
  bool may_plan(std::span<const EventPointer> episode, TimePoint now) const;
  /// The feeders of live orders that are no longer needed, and neither open nor excluded.
  std::vector<FeederId> list_withdrawals(const EpisodeSummary& summary, TimePoint now) const;
  std::vector<FeederId> list_unusable_feeders(const EpisodeSummary& summary, TimePoint now) const;
  /// The earlier exclusions that are still to be counted as not shed. See FailedTargets for
  /// area_feeders.
  std::vector<FeederId> list_missing_feeders(std::span<const EventPointer> episode,
                                             const EpisodeSummary& summary,
                                             std::span<const FeederId> area_feeders) const;
  void start_computation(std::span<const FeederId> missing, EpisodeSummary summary,
                         CommitMakeup command, TimePoint now);

  const ControllerContext& context_;
  const EventRegistry& registry_;
  FailureDetector failure_detector_;
  RateLimit checks_{FailureDetector::check_interval};
  /// Holds back the next proposal until the last one has been applied or is presumed lost.
  RateLimit proposals_{1s};
  std::optional<std::pair<EventId, std::uint64_t>> proposal_basis_;
  /// The latest event whose effect on the earlier exclusions needs no replacement.
  std::optional<EventId> replanned_event_;
  bool is_computing_ = false;
};

}  // namespace ras
