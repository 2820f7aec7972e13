#include "controller/makeup_need.hpp"

#include "history/feeder_set.hpp"

namespace ras {

bool uses_real_version(std::span<const EventPointer> episode) {
  const Version version = episode.back()->entry.table.version;
  const auto has_trip = [&](const EventPointer& event) {
    return std::ranges::any_of(event->trips, [&](const StoredTrip& stored) {
      return !stored.is_inferred && stored.trip.version == version;
    });
  };
  // A controller can infer a pin from a version that was committed and never reached the field.
  return version != default_version &&
         (!episode.front()->record.is_pin_inferred || std::ranges::any_of(episode, has_trip));
}

std::vector<FeederId> list_unresolved_targets(const ControllerContext& context,
                                              const EpisodeSummary& summary) {
  std::vector<FeederId> unresolved =
      subtract_feeders(unite_feeders(summary.prefix_entries.back().feeders, summary.makeup_feeders),
                       unite_feeders(summary.tripped_feeders, summary.excluded_feeders));
  std::erase_if(unresolved, [&](FeederId feeder) {
    return context.is_shown_open(feeder, summary.table.snapshot_time);
  });
  return unresolved;
}

std::vector<FeederId> list_underfrequency_feeders(const ControllerContext& context,
                                                  const EpisodeSummary& summary,
                                                  const TableDetails& details) {
  const TimePoint episode_start = summary.events.front().detected_at;
  std::vector<FeederId> opened;
  for (FeederId feeder = 0; feeder < context.model.feeders.size(); ++feeder) {
    if (context.model.feeders[feeder].underfrequency_stage &&
        context.is_shown_open(feeder, episode_start) &&
        context.get_feeder_point(feeder).closed_at >= episode_start) {
      opened.push_back(feeder);
    }
  }
  const std::vector<FeederId> commanded =
      unite_feeders(summary.prefix_entries.back().feeders,
                    unite_feeders(summary.makeup_feeders, summary.tripped_feeders));
  return subtract_feeders(opened, unite_feeders(commanded, details.unavailable_feeders));
}

std::vector<FeederId> find_surplus_feeders(const ControllerContext& context,
                                           const TripOrder& order) {
  if (order.replaced_feeders.empty()) {
    return {};
  }
  const auto episode = context.get_history().find_episode(order.event->id);
  const TablePointer table =
      episode.empty() ? nullptr : context.get_history().find_table(episode.front()->entry.table);
  if (table == nullptr) {
    return {};
  }
  const EpisodeSummary summary = summarize_episode(episode);
  std::vector<FeederId> opened = order.replaced_feeders;
  std::erase_if(opened, [&](FeederId feeder) {
    return !context.is_shown_open(feeder, summary.table.snapshot_time) &&
           !std::ranges::binary_search(summary.tripped_feeders, feeder);
  });
  if (opened.empty()) {
    return {};
  }
  std::vector<FeederId> surplus = order.feeders;
  if (opened.size() < order.replaced_feeders.size()) {
    const auto decoded = context.state.get_decoded_tables().get_table(*table);
    double surplus_mw = get_total_mw(decoded->details, opened);
    std::erase_if(surplus, [&](FeederId feeder) {
      const double load_mw = get_total_mw(decoded->details, {&feeder, 1});
      const bool fits = load_mw <= surplus_mw;
      surplus_mw -= fits ? load_mw : 0;
      return !fits;
    });
  }
  return surplus;
}

}  // namespace ras
