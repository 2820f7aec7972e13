#include "controller/tracking/episode_alarms.hpp"

#include "arming/optimization/default_entry.hpp"
#include "arming/reporting/explain.hpp"
#include "controller/alarms/alarm_conditions.hpp"
#include "controller/alarms/unit_alarms.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"
#include "controller/state/model_history.hpp"
#include "controller/state/prefix_entry.hpp"
#include "controller/state/statements.hpp"
#include "controller/tracking/loop_action_summary.hpp"
#include "controller/tracking/tracking_parameters.hpp"
#include "scheme/protocol/episode_entry.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::size_t reviewed_episode_count = 32;

/// The targets with no record of a trip.
std::vector<FeederId> list_missing_targets(const EstimateContext& context,
                                           const EpisodeSummary& summary, bool has_amount,
                                           TimePoint now) {
  const PrefixEntry& entry = summary.prefix_entries.back();
  std::vector<FeederId> missing = subtract_feeders(entry.feeders, summary.tripped_feeders);
  if (entry.table.version == default_version) {
    // The local default also selects feeders that were open already or export, and these get no
    // command. Only telemetry from soon after the episode tells them apart. Later, the amount does.
    const bool is_recent = now < summary.events.back().detected_at + timing::table_life;
    std::erase_if(missing, [&](FeederId feeder) {
      return is_recent ? !context.estimator.breakers.is_connected_load(feeder) : has_amount;
    });
  }
  return missing;
}

/// The commanded units that are not known to be open, without the failed ones whose relief is
/// given.
UnitSet list_missing_units(std::span<const EventPointer> episode, const EpisodeSummary& summary) {
  const bool is_relieved = std::ranges::all_of(episode, [&](const EventPointer& event) {
    return event->is_unit_relief_sufficient ||
           (event != episode.back() && !episode.back()->excluded_units.empty());
  });
  UnitSet units = unite_units(list_unit_ids(episode.back()->entry.units), summary.makeup_units);
  std::erase_if(units, [&](UnitId unit) {
    return summary.tripped_units.contains(unit) ||
           (is_relieved && std::ranges::binary_search(summary.excluded_units, unit)) ||
           std::ranges::any_of(
               episode, [&](const EventPointer& event) { return is_target_open(*event, unit); });
  });
  return units;
}

/// Whether the episode overlaps the previous one, and changes the version without covering any more
/// events. The previous one's table has then expired between them.
bool is_forced_version_change(std::span<const EventPointer> previous, const StoredEvent& first) {
  return !previous.empty() && previous.back()->entry.table.version != default_version &&
         first.record.detected_at < previous.back()->record.detected_at + timing::event_life &&
         first.carried_events.size() >= previous.front()->carried_events.size() + previous.size();
}

/// Whether the episode's version neither covers nor carries the previous one's last event, which
/// was then reported too late for it.
bool has_missed_event(std::span<const EventPointer> previous, const StoredEvent& first) {
  return !previous.empty() && previous.back()->entry.table.version != default_version &&
         first.entry.is_known && first.entry.table.version != default_version &&
         !is_covered(first.entry.table, {.detected_at = previous.back()->get_comparable_time()}) &&
         std::ranges::count(first.carried_events, previous.back()->record.id, &CarriedEvent::id) ==
             0;
}

std::vector<Alarm> review_episode(const EstimateContext& context,
                                  std::span<const EventPointer> previous_episode,
                                  std::span<const EventPointer> episode, TimePoint now) {
  const EpisodeSummary summary = summarize_with_replacements(context.get_history(), episode);
  const std::string subject = to_string(summary.events.front().id);
  std::vector<Alarm> alarms;
  std::set<Version> versions;
  std::set<ActuatorId> failed(summary.failed_replacements.begin(),
                              summary.failed_replacements.end());
  bool has_default_makeup = false;
  for (const EventPointer& event : episode) {
    if (!event->entry.is_known) {
      add_alarm(alarms, alarm_names::unknown_event, to_string(event->record.id),
                fmt::format("its table, version {}, is not held", event->entry.table.version));
    }
    if (event->is_unverified) {
      add_alarm(alarms, alarm_names::unknown_event, to_string(event->record.id),
                "it was stored on the report of one substation");
    }
    for (const StoredTrip& stored : event->unit_trips) {
      versions.insert({stored.trip.version, summary.table.version});
      if (stored.trip.outcome != TripOutcome::blocked &&
          !summary.tripped_units.contains(stored.trip.actuator.get_unit())) {
        failed.insert(stored.trip.actuator);
      }
    }
    for (const StoredTrip& stored : event->trips) {
      if (stored.trip.version != default_version) {
        versions.insert({stored.trip.version, summary.table.version});
      } else {
        has_default_makeup |= stored.trip.cause == TripCause::makeup;
      }
      if (stored.trip.outcome != TripOutcome::blocked &&
          !std::ranges::binary_search(summary.tripped_feeders, stored.trip.actuator.get_feeder())) {
        failed.insert(stored.trip.actuator.get_feeder());
      }
    }
  }
  if (!versions.empty() && (is_forced_version_change(previous_episode, *episode.front()) ||
                            has_missed_event(previous_episode, *episode.front()))) {
    versions.insert(previous_episode.back()->entry.table.version);
  }
  if (versions.size() > 1) {
    add_alarm(alarms, alarm_names::mixed_versions, subject,
              fmt::format("versions {}", fmt::join(versions, ", ")));
  }
  std::ranges::copy(context.estimator.breakers.find_false_contacts(summary.excluded_feeders),
                    std::inserter(failed, failed.end()));
  if (!failed.empty()) {
    std::vector<ElementId> elements(failed.size());
    std::ranges::transform(failed, elements.begin(), to_actuator_element);
    add_alarm(alarms, alarm_names::breaker_failed, subject,
              list_first_names(context.get_model(), elements), elements);
  }
  if (summary.is_monitor_only) {
    return alarms;
  }
  if (const UnitSet missing_units = list_missing_units(episode, summary); !missing_units.empty()) {
    add_untripped_unit_alarm(context.get_model(), summary.events.front().id,
                             sum_outputs_mw(summary.tripped_units),
                             sum_outputs_mw(episode.back()->entry.units), missing_units, alarms);
  }
  const PrefixEntry& entry = summary.prefix_entries.back();
  const bool has_amount = summary.tripped_mw >= min_shed_fraction * entry.load_mw;
  const auto missing = list_missing_targets(
      context, summary, summary.tripped_mw >= min_shed_fraction * episode.back()->entry.load_mw,
      now);
  const bool is_made_up =
      has_amount &&
      (subtract_feeders(missing, summary.excluded_feeders).empty() || has_default_makeup);
  if (!episode.back()->is_makeup_sufficient || (!missing.empty() && !is_made_up)) {
    add_incomplete_shed_alarm(context.get_model(), summary.events.front().id, summary.tripped_mw,
                              entry.load_mw, missing, alarms);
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
  std::vector<ContingencyId> contingencies = list_uncommanded_contingencies(summary.events);
  for (const CarriedEvent& carried : summary.carried_events) {
    if (!carried.remaining_kw && !carried.commanded_by) {
      contingencies.push_back(carried.id.contingency);
    }
  }
  // The table knows nothing of a contingency that was added after it.
  std::erase_if(contingencies, [&](ContingencyId id) { return id >= model.contingencies.size(); });
  std::vector<FeederId> feeders = summary.whole_entries.back();
  const ComputedTable computed = decode_stored_table(*table);
  if (computed.local_default) {
    // The entry has the feeders for peak load, but the default's state is the nominal one.
    std::vector<DefaultLoss> losses(contingencies.size());
    std::ranges::transform(contingencies, losses.begin(), [](auto id) { return DefaultLoss{id}; });
    feeders = get_default_entry(*computed.local_default, losses, computed.details.feeder_kw);
  }
  UnitSet units = list_unit_ids(entry.units);
  for (const CarriedEvent& carried : summary.carried_events) {
    units = unite_units(units, carried.units);
  }
  const EntrySecurity security =
      assess_entry(model, computed.details, contingencies, feeders, units);
  if (!security.is_secure()) {
    const auto elements = make_elements(ElementKind::contingency, contingencies);
    add_alarm(
        alarms, alarm_names::entry_insecure, to_string(summary.events.front().id),
        fmt::format("{} on the state of version {}: highest loading {:.1f}%, "
                    "deficit {:.1f} MW, frequency {:.2f} to {:.2f} Hz{}",
                    list_first_names(model, elements), summary.table.version,
                    security.max_loading_percent, security.deficit_mw, security.min_frequency_hz,
                    security.max_frequency_hz, security.splits_grid ? ", grid split" : ""),
        elements);
  }
  return alarms;
}

Computation make_entry_review(const StateContext& context,
                              const std::vector<EventPointer>& episode) {
  const History& history = context.get_history();
  TablePointer table = history.find_table(episode.front()->entry.table);
  auto model = history.models.back()->grid;
  // A later change of the model must not alter the verdict on a past episode.
  if (table) {
    std::tie(model, table) = bind_to_own_model(history, table);
  }
  return {ComputationKind::entry_review, [model, table, episode](std::size_t /*thread_count*/) {
            return ComputationResult{.kind = ComputationKind::entry_review,
                                     .alarms = review_entry(*model, table, episode)};
          }};
}

Alarm make_withheld_alarm(const EventId& first_event, double load_mw) {
  return {std::string(alarm_names::relief_withheld), to_string(first_event),
          fmt::format("up to {:.1f} MW has not been shed, because of over-frequency", load_mw)};
}

/// Withheld relief is reported without a quorum too.
void review_uncommitted_event(const StateContext& context, const EventLog& log, TimePoint now,
                              std::vector<Alarm>& alarms) {
  const EventRecord* const latest = log.find_latest_armed(now - timing::event_life);
  if (latest == nullptr || context.get_history().find_event(latest->id) ||
      context.get_history().was_monitor_only(latest->detected_at)) {
    return;
  }
  const EventPrefix prefix = log.find_prefix(*latest);
  if (const double deferred_mw =
          compute_deferred_mw(prefix, context.get_history(), context.state.get_decoded_tables());
      deferred_mw > 0) {
    alarms.push_back(make_withheld_alarm(prefix.events.front().id, deferred_mw));
  }
}

}  // namespace

void add_incomplete_shed_alarm(const GridModel& model, const EventId& event, double shed_mw,
                               double entry_mw, std::span<const FeederId> missing_feeders,
                               std::vector<Alarm>& alarms) {
  const auto feeders = make_elements(ElementKind::feeder, missing_feeders);
  add_alarm(alarms, alarm_names::shed_incomplete, to_string(event),
            fmt::format("{:.1f} of {:.1f} MW is known to be shed{}{}", shed_mw, entry_mw,
                        feeders.empty() ? "" : "; no trip of ", list_first_names(model, feeders)),
            feeders);
}

void EpisodeAlarms::add_alarms(const ContextOf<uses::State, uses::Estimator, uses::Output>& context,
                               const EventRegistry& registry, TimePoint now,
                               std::vector<Alarm>& alarms) {
  for (const EventId& event : registry.get_uncorroborated_events(now)) {
    add_alarm(alarms, alarm_names::unknown_event, to_string(event),
              "one substation names it, and no detector or relay does");
  }
  review_uncommitted_event(context, registry.get_log(), now, alarms);
  const auto add_latched = [&](const std::vector<Alarm>& findings) {
    for (const Alarm& finding : findings) {
      alarms.emplace_back(finding).is_latched = true;
    }
  };
  auto previous = std::exchange(findings_, {});
  // A replacement's trips are no part of its episode.
  const auto& other_trips = context.get_history().other_trips;
  const bool has_new_trips = std::exchange(reviewed_trips_, other_trips) != other_trips;
  auto previous_entries = std::exchange(entry_findings_, {});
  const auto episodes = context.get_history().get_episodes(reviewed_episode_count);
  for (std::span<const EventPointer> latest; const auto& episode : episodes) {
    const auto previous_episode = std::exchange(latest, episode);
    if (const double deferred_mw = episode.back()->deferred_mw; deferred_mw > 0) {
      add_latched({make_withheld_alarm(episode.front()->record.id, deferred_mw)});
    }
    if (now < episode.back()->record.detected_at +
                  timing::scale_to_network(TrackingParameters::review_delay)) {
      // What was found before the episode's latest event stands until the next review.
      for (auto& [earlier, findings] : previous) {
        if (earlier.front()->record.id == episode.front()->record.id) {
          add_latched(findings_[earlier] = std::move(findings));
        }
      }
      continue;
    }
    const auto cached = previous.find(episode);
    findings_[episode] =
        cached != previous.end() &&
                (!has_new_trips || list_replacements(context.get_history(), episode).empty())
            ? std::move(cached->second)
            : review_episode(context, previous_episode, episode, now);
    add_latched(findings_[episode]);

    const EntryKey key(episode.back()->record.id, episode.size());
    if (auto node = previous_entries.extract(key)) {
      add_latched(entry_findings_[key] = std::move(node.mapped()));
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
