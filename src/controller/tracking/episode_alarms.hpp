#pragma once

#include "controller/tracking/event_registry.hpp"

namespace ras {

/// A shed with missing targets is complete once this part of its entry's MW has opened.
inline constexpr double min_shed_fraction = 0.95;

void add_incomplete_shed_alarm(const GridModel& model, const EventId& event, double shed_mw,
                               double entry_mw, std::span<const FeederId> missing_feeders,
                               std::vector<Alarm>& alarms);

/// What went wrong in the latest episodes. Each alarm stands until it is acknowledged.
class EpisodeAlarms {
 public:
  void add_alarms(const ContextOf<uses::State, uses::Estimator, uses::Output>& context,
                  const EventRegistry& registry, TimePoint now, std::vector<Alarm>& alarms);
  /// Takes the result of the entry review that add_alarms started.
  void handle_review(std::vector<Alarm> findings);

 private:
  /// An episode's last event and its number of events, which together determine its entry.
  using EntryKey = std::pair<EventId, std::size_t>;

  /// The findings for each episode, kept until one of its records is replaced.
  std::map<std::vector<EventPointer>, std::vector<Alarm>> findings_;
  std::shared_ptr<const std::vector<TripRecord>> reviewed_trips_;
  /// The findings of each episode's power flow, which a confirmation does not change.
  std::map<EntryKey, std::vector<Alarm>> entry_findings_;
  std::optional<EntryKey> reviewed_entry_;
};

}  // namespace ras
