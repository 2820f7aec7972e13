#include "controller/episode_alarms.hpp"

#include "arming/explain.hpp"
#include "controller/alarm_conditions.hpp"
#include "controller/event_summary.hpp"
#include "history/feeder_set.hpp"
#include "protocol/timing.hpp"
#include "table/episode_entry.hpp"

namespace ras {
namespace {

constexpr std::size_t reviewed_episode_count = 32;
/// By then the confirmations have been committed. A make-up that is still under way is alarmed
/// until it is confirmed.
constexpr Duration review_delay = 900ms;
constexpr double min_shed_fraction = 0.95;

/// The targets with no record of a trip.
std::vector<FeederId> list_missing_targets(const ControllerContext& context,
                                           const EpisodeSummary& summary, TimePoint now) {
  const PrefixEntry& entry = summary.prefix_entries.back();
  std::vector<FeederId> missing = subtract_feeders(entry.feeders, summary.tripped_feeders);
  if (entry.table.version == default_version) {
    // The local default also selects feeders that were open already or export, and these get no
    // command. Only telemetry from soon after the episode tells them apart.
    const bool is_recent = now < summary.events.back().detected_at + timing::table_life;
    std::erase_if(missing, [&](FeederId feeder) {
      const PointRecord& point = context.get_feeder_point(feeder);
      return !is_recent || !point.is_closed || point.value < 0;
    });
  }
  return missing;
}

std::vector<Alarm> review_episode(const ControllerContext& context,
                                  std::span<const EventPointer> episode, TimePoint now) {
  const EpisodeSummary summary = summarize_episode(episode);
  const std::string subject = to_string(summary.events.front().id);
  std::vector<Alarm> alarms;
  std::set<Version> versions;
  std::set<FeederId> failed;
  for (const EventPointer& event : episode) {
    if (!event->entry.is_known) {
      add_alarm(alarms, alarm_names::unknown_event, to_string(event->record.id),
                fmt::format("its table, version {}, is not held", event->entry.table.version));
    } else if (event->entry.table.version == default_version &&
               event->record.pin.version != default_version) {
      add_alarm(
          alarms, alarm_names::unknown_event, to_string(event->record.id),
          "the episode's table had expired or had no entry for it, so the local default acted");
    }
    for (const StoredTrip& stored : event->trips) {
      if (stored.trip.version != default_version) {
        versions.insert({stored.trip.version, summary.table.version});
      }
      if (!std::ranges::binary_search(summary.tripped_feeders, stored.trip.feeder)) {
        failed.insert(stored.trip.feeder);
      }
    }
  }
  if (versions.size() > 1) {
    add_alarm(alarms, alarm_names::mixed_versions, subject,
              fmt::format("versions {}", fmt::join(versions, ", ")));
  }
  if (!failed.empty()) {
    add_alarm(alarms, alarm_names::breaker_failed, subject,
              "feeders " + list_first_items(std::vector(failed.begin(), failed.end())));
  }
  const PrefixEntry& entry = summary.prefix_entries.back();
  const auto missing = list_missing_targets(context, summary, now);
  const bool is_made_up = subtract_feeders(missing, summary.excluded_feeders).empty() &&
                          episode.back()->is_makeup_sufficient &&
                          summary.tripped_mw >= min_shed_fraction * entry.load_mw;
  if (!missing.empty() && !is_made_up) {
    add_alarm(alarms, alarm_names::shed_incomplete, subject,
              fmt::format("{:.1f} of {:.1f} MW is known to be shed; no trip of feeders {}",
                          summary.tripped_mw, entry.load_mw, list_first_items(missing)));
  }
  return alarms;
}

/// A table verifies only some sets beforehand, so the set that did occur gets its own power flow.
std::vector<Alarm> review_entry(const GridModel& model, const TablePointer& table,
                                std::span<const EventPointer> episode) {
  const EpisodeSummary summary = summarize_episode(episode);
  const PrefixEntry& entry = summary.prefix_entries.back();
  std::vector<Alarm> alarms;
  if (table == nullptr || !entry.is_known) {
    return alarms;
  }
  std::vector<ContingencyId> contingencies;
  list_entry_contingencies(summary.table.version, summary.events, contingencies);
  const EntrySecurity security =
      assess_entry(model, decode_stored_details(*table), contingencies, entry.feeders);
  if (!security.is_secure()) {
    add_alarm(alarms, alarm_names::entry_insecure, to_string(summary.events.front().id),
              fmt::format("contingencies {} on the state of version {}: highest loading {:.1f}%, "
                          "deficit {:.1f} MW{}",
                          list_first_items(contingencies), summary.table.version,
                          security.max_loading_percent, security.deficit_mw,
                          security.splits_grid ? ", grid split" : ""));
  }
  return alarms;
}

Computation make_entry_review(const ControllerContext& context,
                              const std::vector<EventPointer>& episode) {
  // The first event's table has the state before the episode, even if the default acted later.
  const TablePointer table = context.get_history().find_table(episode.front()->entry.table);
  return {ComputationKind::entry_review,
          [&model = context.model, table, episode](std::size_t /*thread_count*/) {
            return ComputationResult{.kind = ComputationKind::entry_review,
                                     .alarms = review_entry(model, table, episode)};
          }};
}

}  // namespace

void EpisodeAlarms::add_alarms(const ControllerContext& context, const EventRegistry& registry,
                               TimePoint now, std::vector<Alarm>& alarms) {
  for (const EventId& event : registry.get_uncorroborated_events(now)) {
    add_alarm(alarms, alarm_names::unknown_event, to_string(event),
              "one substation names it, and no detector or relay does");
  }
  const auto& acknowledgements = context.state.get_orders().alarm_acknowledgements;
  const auto add_unacknowledged = [&](const std::vector<Alarm>& findings) {
    std::ranges::copy_if(findings, std::back_inserter(alarms), [&](const Alarm& alarm) {
      return !acknowledgements.contains(alarm.get_key());
    });
  };
  auto previous = std::exchange(findings_, {});
  auto previous_entries = std::exchange(entry_findings_, {});
  for (const auto& episode : context.get_history().get_episodes(reviewed_episode_count)) {
    if (now < episode.back()->record.detected_at + review_delay) {
      continue;
    }
    const auto cached = previous.find(episode);
    findings_[episode] = cached != previous.end() ? std::move(cached->second)
                                                  : review_episode(context, episode, now);
    add_unacknowledged(findings_[episode]);

    const EntryKey key(episode.back()->record.id, episode.size());
    if (auto node = previous_entries.extract(key)) {
      add_unacknowledged(entry_findings_[key] = std::move(node.mapped()));
    } else if (!reviewed_entry_) {
      reviewed_entry_ = key;
      context.outbox.computations.push_back(make_entry_review(context, episode));
    }
  }
}

void EpisodeAlarms::handle_review(std::vector<Alarm> findings) {
  entry_findings_[*std::exchange(reviewed_entry_, std::nullopt)] = std::move(findings);
}

}  // namespace ras
