#include "sim/audit/loss_index.hpp"

#include <utility>

namespace ras::sim::audit {

Loss* LossIndex::find_loss(const std::string& event_id, TimePoint time) {
  const std::optional<EventId> event = parse_event_id(event_id);
  Loss* latest = nullptr;
  Loss* named = nullptr;
  if (event && !event->is_test) {
    for (Loss* const loss : losses_[event->contingency]) {
      latest = loss->time <= time ? loss : latest;
      named = loss->time <= time && loss->event_ids.contains(event_id) ? loss : named;
    }
  }
  return named != nullptr ? named : latest;
}

const Loss* LossIndex::name_loss(const std::string& event_id, TimePoint time) {
  Loss* const loss = find_loss(event_id, time);
  if (loss != nullptr) {
    loss->event_ids.insert(event_id);
    loss->is_reported = true;
  }
  return loss;
}

Loss* LossIndex::find_free_loss(const std::string& event_id, TimePoint time, bool needs_same_id) {
  Loss* nearest = nullptr;
  for (Loss* const loss : losses_[parse_event_id(event_id).value_or(EventId{}).contingency]) {
    if (loss->history == nullptr && (!needs_same_id || loss->event_ids.contains(event_id)) &&
        (nearest == nullptr ||
         std::chrono::abs(loss->time - time) < std::chrono::abs(nearest->time - time))) {
      nearest = loss;
    }
  }
  return nearest;
}

// The history can renumber an event, and a detector's clock can misdate it. So the passes require
// both the time and the ID, then the time, then the ID, and then only the contingency.
void LossIndex::assign_history(const std::vector<HistoryEpisode>& history,
                               const std::map<Version, Table>& tables) {
  constexpr Duration max_time_error = 1100ms;
  constexpr Duration max_episode_time = 10s;
  constexpr Duration max_episode_gap = 30s;
  std::map<const std::string*, TimePoint> loss_times;
  for (const auto& [needs_same_time, needs_same_id] :
       {std::pair{true, true}, {true, false}, {false, true}, {false, false}}) {
    std::size_t history_index = 0;
    // Where a date is wrong, the version's snapshot or the previous event is the better estimate.
    TimePoint estimated_time{};
    for (TimePoint previous_date{}; const HistoryEpisode& episode : history) {
      // Two dates on the same wrong clock still give the time between the episodes.
      const Duration gap = episode.detected_at - std::exchange(previous_date, episode.detected_at);
      estimated_time += std::chrono::abs(gap) < max_episode_gap ? gap : Duration{};
      for (std::size_t index = episode.carried_count; index < episode.event_ids.size();
           ++index, ++history_index) {
        const std::string& id = episode.event_ids[index];
        if (const auto table = tables.find(episode.prefix_versions[index]); table != tables.end()) {
          estimated_time = table->second.snapshot.to;
        }
        const Interval interval{
            episode.detected_at - max_time_error,
            episode.detected_at +
                (index == episode.carried_count ? max_time_error : max_episode_time)};
        Loss* const loss = find_free_loss(
            id, needs_same_time ? episode.detected_at : estimated_time, needs_same_id);
        if (loss != nullptr && (!needs_same_time || interval.contains(loss->time)) &&
            loss_times.emplace(&id, loss->time).second) {
          history_losses_[id] = loss;
          loss->history = &episode;
          loss->is_reported = true;
          loss->history_index = history_index;
          loss->history_version = episode.prefix_versions[index];
          loss->history_power_kw = episode.powers_kw[index];
          loss->history_step = episode.steps[index];
        }
        estimated_time = loss_times.contains(&id) ? loss_times[&id] : estimated_time;
      }
    }
  }
}

}  // namespace ras::sim::audit
