#include "controller/api/event_report.hpp"

#include "base/csv/csv_writer.hpp"
#include "base/time_format.hpp"
#include "controller/api/historical_names.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/statement_documents.hpp"
#include "controller/state/feeder_set.hpp"
#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/default_layout.hpp"

namespace ras::api {
namespace {

/// An inferred trip has no measured command time.
std::optional<TimePoint> find_command_time(const TargetTimeline& target) {
  if (!target.trip || target.trip->is_inferred) {
    return std::nullopt;
  }
  return target.trip->trip.commanded_at;
}

Json convert_delay(const EventSummary& event, std::optional<TimePoint> time) {
  return time ? Json(to_milliseconds(*time - event.record.detected_at)) : Json();
}

/// The version that selected the event's entry, which can differ from the one that it pinned.
std::optional<Version> find_used_version(const EventSummary& event) {
  return event.is_acknowledged ? std::optional(event.entry.table.version) : std::nullopt;
}

void add_version(std::optional<Version> version, CsvWriter& csv) {
  if (version) {
    csv.add_number(static_cast<double>(*version));
  } else {
    csv.add_text("");
  }
}

Json convert_targets(const History& history, const EventSummary& event,
                     std::span<const TargetTimeline> targets) {
  Json items = Json::array();
  for (const TargetTimeline& target : targets) {
    Json& item = items.emplace_back();
    const std::string kind(to_string(target.actuator.kind));
    const ActuatorNames names =
        get_actuator_names(history, target.actuator, event.record.detected_at);
    item[kind] = target.actuator.index;
    item[kind + "_name"] = names.actuator;
    item["substation_name"] = names.substation;
    item["zone_name"] = names.zone;
    item["status"] = get_status_name(event.record.id, target.status);
    item["is_in_entry"] = target.is_in_entry;
    item["command_delay_ms"] = convert_delay(event, find_command_time(target));
    item["report_delay_ms"] = convert_delay(event, target.reported_at);
    item["trip"] = target.trip && !event.record.id.is_test ? convert_trip(*target.trip) : Json();
  }
  return items;
}

/// 0 for a functional test. confirmed_mw is what the history may still lack.
double sum_tripped_mw(const EventSummary& event, std::span<const TargetTimeline> targets,
                      double confirmed_mw) {
  double tripped_mw = 0;
  for (const TargetTimeline& target : targets) {
    tripped_mw +=
        target.trip && target.status == TargetStatus::tripped ? target.trip->trip.load_mw : 0;
  }
  return event.record.id.is_test ? 0 : round_mw(std::max(tripped_mw, confirmed_mw));
}

double sum_blocked_mw(const EventSummary& event, std::span<const TargetTimeline> targets) {
  double blocked_mw = 0;
  for (const TargetTimeline& target : targets) {
    blocked_mw +=
        target.trip && target.status == TargetStatus::blocked ? target.trip->trip.load_mw : 0;
  }
  return event.record.id.is_test ? 0 : round_mw(blocked_mw);
}

struct SequenceRow {
  std::optional<TimePoint> time;
  const EventSummary* event = nullptr;
  /// Null for the detection.
  const TargetTimeline* target = nullptr;
};

void write_cells(const History& history, const SequenceRow& row, CsvWriter& csv) {
  const EventRecord& record = row.event->record;
  if (row.time) {
    csv.add_text(format_utc_time(*row.time))
        .add_number(to_milliseconds(*row.time - record.detected_at));
  } else {
    csv.add_text("").add_text("");
  }
  // A spreadsheet would read a bare "3-1" as a date.
  csv.add_text("event " + to_string(record.id));
  if (row.target == nullptr) {
    csv.add_text(record.id.is_test         ? "test_started"
                 : is_surplus_step(record) ? "recovered"
                                           : "detected")
        .add_text("");
    csv.add_text(get_contingency_name(history, record.id.contingency, record.detected_at));
    csv.add_text("").add_text("").add_text("");
    add_version(find_used_version(*row.event), csv);
    csv.add_text("");
    return;
  }
  const ActuatorId actuator = row.target->actuator;
  const auto& stored = row.target->trip;
  // The feeder's two columns are empty for a unit, so that load_mw sums to the customer load.
  const auto add_feeder_cell = [&](std::optional<double> value) {
    if (value && actuator.is_feeder()) {
      csv.add_number(*value);
    } else {
      csv.add_text("");
    }
  };
  csv.add_text(get_status_name(record.id, row.target->status));
  add_feeder_cell(actuator.index);
  const ActuatorNames names = get_actuator_names(history, actuator, record.detected_at);
  csv.add_text(names.actuator).add_text(names.substation).add_text(names.zone);
  csv.add_text(!stored ? "" : record.id.is_test ? "test" : to_string(stored->trip.cause));
  add_version(stored && stored->trip.event ? std::optional(stored->trip.version) : std::nullopt,
              csv);
  const auto power_mw =
      stored && !record.id.is_test ? std::optional(round_mw(stored->trip.load_mw)) : std::nullopt;
  add_feeder_cell(power_mw);
}

void write_unit_cells(const SequenceRow& row, CsvWriter& csv) {
  if (row.target == nullptr || !row.target->actuator.is_unit()) {
    csv.add_text("").add_text("");
    return;
  }
  csv.add_number(row.target->actuator.index);
  if (row.target->trip && !row.event->record.id.is_test) {
    csv.add_number(round_mw(row.target->trip->trip.load_mw));
  } else {
    csv.add_text("");
  }
}

}  // namespace

std::optional<Duration> find_event_latency(const EventSummary& event) {
  std::optional<TimePoint> last_time;
  for (const auto* const targets : {&event.targets, &event.unit_targets}) {
    for (const TargetTimeline& target : *targets) {
      if (target.is_in_entry) {
        last_time = std::max(last_time, find_command_time(target));
      }
    }
  }
  return last_time ? std::optional(*last_time - event.record.detected_at) : std::nullopt;
}

Json convert_event_totals(const History& history, const EventSummary& event) {
  std::array<std::uint32_t, target_status_names.size()> status_counts{};
  for (const auto* const targets : {&event.targets, &event.unit_targets}) {
    for (const TargetTimeline& target : *targets) {
      ++status_counts.at(static_cast<std::size_t>(target.status));
    }
  }
  Json counts = convert_counts(target_status_names, status_counts);
  if (event.record.id.is_test) {
    counts["confirmed"] = std::exchange(counts["tripped"], 0);
  }

  const auto latency = find_event_latency(event);
  Json document = convert_event_record(event.record);
  document.update(
      {{"episode_id", to_string(event.episode)},
       {"contingency_name",
        get_contingency_name(history, event.record.id.contingency, event.record.detected_at)},
       {"is_acknowledged", event.is_acknowledged},
       {"version", convert_optional(find_used_version(event))},
       {"is_version_stated", event.is_version_stated},
       {"entry_mw", event.is_acknowledged ? Json(round_mw(event.entry.load_mw)) : Json()},
       {"tripped_mw", sum_tripped_mw(event, event.targets, event.confirmed_mw)},
       {"entry_unit_mw",
        event.is_acknowledged ? Json(round_mw(sum_outputs_mw(event.entry.units))) : Json()},
       {"tripped_unit_mw", sum_tripped_mw(event, event.unit_targets, event.confirmed_unit_mw)},
       {"is_monitor_only", event.is_monitor_only},
       {"blocked_mw", sum_blocked_mw(event, event.targets)},
       {"blocked_unit_mw", sum_blocked_mw(event, event.unit_targets)},
       {"withheld_mw", round_mw(event.entry.withheld_mw)},
       {"deferred_mw", round_mw(event.deferred_mw)},
       {"added_entry_mw", event.is_acknowledged ? Json(round_mw(event.added_entry_mw)) : Json()},
       {"target_count", event.targets.size() + event.unit_targets.size()},
       {"status_counts", std::move(counts)},
       {"latency_ms", latency ? Json(to_milliseconds(*latency)) : Json()}});
  return document;
}

Json convert_event(const History& history, const EventSummary& event) {
  Json document = convert_event_totals(history, event);
  document.update(convert_statements(history.find_event(event.record.id).get()));
  document["targets"] = convert_targets(history, event, event.targets);
  document["unit_targets"] = convert_targets(history, event, event.unit_targets);
  return document;
}

Json convert_episode(const EpisodeSummary& episode) {
  Json document;
  const auto convert_power = [](std::optional<std::int32_t> power_kw) {
    return power_kw ? Json(*power_kw) : Json();
  };
  const auto add_event = [&](const auto& event, const std::vector<FeederId>& entry, Version version,
                             const std::vector<ContingencyId>& standing) {
    document["event_powers_kw"].push_back(convert_power(event.power_kw));
    document["event_remaining_kw"].push_back(convert_power(event.remaining_kw));
    document["event_witness_kw"].push_back(convert_power(event.witness_kw));
    document["event_lost_supply_kw"].push_back(convert_power(event.lost_supply_kw));
    document["event_manual_shed_kw"].push_back(event.manual_shed_kw);
    document["event_commanded_by"].push_back(
        event.commanded_by ? Json(to_string(*event.commanded_by)) : Json());
    document["event_ids"].push_back(to_string(event.id));
    document["prefix_feeders"].emplace_back(entry);
    document["prefix_versions"].push_back(version);
    document["standing_contingencies"].emplace_back(standing);
  };
  std::vector<FeederId> carried_feeders;
  for (const CarriedEvent& carried : episode.carried_events) {
    carried_feeders = unite_feeders(carried_feeders, carried.feeders);
    add_event(carried, carried_feeders, episode.table.version, {});
    document["event_has_roster"].push_back(carried.has_roster);
  }
  for (std::size_t index = 0; index < episode.events.size(); ++index) {
    const EventRecord& event = episode.events[index];
    document["event_has_roster"].push_back(names_roster(event));
    add_event(event, episode.whole_entries[index], episode.prefix_entries[index].table.version,
              event.stored_standing_contingencies);
    document["own_event_times_us"].push_back(to_microseconds(event.detected_at));
  }
  document["carried_event_count"] = episode.carried_events.size();
  document["carried_mw"] = round_mw(episode.carried_mw);
  document["detected_at_us"] = to_microseconds(episode.events.front().detected_at);
  document["version"] = episode.table.version;
  document["entry_feeders"] = document["prefix_feeders"].back();
  document["entry_mw"] = round_mw(episode.carried_mw + episode.prefix_entries.back().load_mw);
  document["tripped_feeders"] = episode.tripped_feeders;
  document["tripped_mw"] = round_mw(episode.tripped_mw);
  document["is_monitor_only"] = episode.is_monitor_only;
  document["blocked_feeders"] = episode.blocked_feeders;
  document["blocked_mw"] = round_mw(episode.blocked_mw);
  document["blocked_units"] = list_unit_ids(episode.blocked_units);
  document["blocked_unit_mw"] = round_mw(sum_outputs_mw(episode.blocked_units));
  document["mixed_feeders"] = document["mixed_units"] = Json::array();
  for (const ActuatorId actuator : episode.mixed_actuators) {
    document[actuator.is_unit() ? "mixed_units" : "mixed_feeders"].push_back(actuator.index);
  }
  document["excluded_feeders"] = episode.excluded_feeders;
  document["makeup_feeders"] = episode.makeup_feeders;
  const UnitOutputs& entry_units = episode.prefix_entries.back().units;
  document["entry_units"] = list_unit_ids(entry_units);
  document["entry_unit_mw"] = round_mw(sum_outputs_mw(entry_units));
  document["tripped_units"] = list_unit_ids(episode.tripped_units);
  document["tripped_unit_mw"] = round_mw(sum_outputs_mw(episode.tripped_units));
  document["excluded_units"] = episode.excluded_units;
  document["makeup_units"] = episode.makeup_units;
  return document;
}

Json convert_openings(const History& history, std::span<const EventPointer> episode) {
  Json openings = Json::array();
  if (episode.empty() || episode.front()->record.id.is_test) {
    return openings;
  }
  std::vector<TripRecord> trips = list_accompanying_trips(history, episode);
  for (const auto& [feeder, stored] : collect_episode_trips(episode)) {
    if (stored.trip.outcome == TripOutcome::tripped) {
      trips.push_back(stored.trip);
    }
  }
  std::map<TripCause, std::pair<std::vector<FeederId>, double>> by_cause;
  for (const TripRecord& trip : trips) {
    auto& [feeders, load_mw] = by_cause[trip.cause];
    feeders.push_back(trip.actuator.get_feeder());
    load_mw += trip.load_mw;
  }
  for (auto& [cause, opened] : by_cause) {
    std::ranges::sort(opened.first);
    openings.push_back({{"cause", to_string(cause)},
                        {"feeders", opened.first},
                        {"load_mw", round_mw(opened.second)}});
  }
  std::vector<FeederId> unexplained_feeders;
  double unexplained_mw = 0;
  for (const UncommandedOpening& opening : list_unexplained_openings(history, episode)) {
    unexplained_feeders = unite_feeders(unexplained_feeders, {&opening.actuator.index, 1});
    unexplained_mw += opening.load_mw;
  }
  if (!unexplained_feeders.empty()) {
    openings.push_back({{"cause", unknown_cause_name},
                        {"feeders", unexplained_feeders},
                        {"load_mw", round_mw(unexplained_mw)}});
  }
  return openings;
}

std::string format_sequence_of_events(const History& history,
                                      std::span<const EventSummary> events) {
  std::vector<SequenceRow> rows;
  for (const EventSummary& event : events) {
    rows.push_back({event.record.detected_at, &event, nullptr});
    for (const auto* const targets : {&event.targets, &event.unit_targets}) {
      for (const TargetTimeline& target : *targets) {
        rows.push_back({find_command_time(target), &event, &target});
      }
    }
  }
  std::vector<TargetTimeline> accompanying;
  if (const auto episode = history.find_episode(events.front().record.id); !episode.empty()) {
    for (const TripOutcome outcome : {TripOutcome::tripped, TripOutcome::blocked}) {
      for (const TripRecord& trip : list_accompanying_trips(history, episode, outcome)) {
        accompanying.push_back({trip.actuator, to_status(outcome), false, StoredTrip{trip}});
      }
    }
  }
  const EventSummary& first_event = *std::ranges::min_element(
      events, {}, [](const EventSummary& event) { return event.record.detected_at; });
  for (const TargetTimeline& target : accompanying) {
    // A late event finds its target open, and has no record of that trip.
    std::erase_if(rows, [&](const SequenceRow& row) {
      return row.target != nullptr && row.target->actuator == target.actuator &&
             !row.target->trip && row.target->status == target.status;
    });
    rows.push_back({find_command_time(target), &first_event, &target});
  }
  std::ranges::stable_sort(rows, {},
                           [](const SequenceRow& row) { return row.time.value_or(no_deadline); });
  std::vector<std::string_view> headers = {"time_utc", "delay_ms", "event",      "status",
                                           "feeder",   "name",     "substation", "zone",
                                           "cause",    "version",  "load_mw"};
  const bool has_units = std::ranges::any_of(
      events, [](const EventSummary& event) { return !event.unit_targets.empty(); });
  if (has_units) {
    headers.insert(headers.end(), {"unit", "output_mw"});
  }
  CsvWriter csv(headers);
  for (const SequenceRow& row : rows) {
    write_cells(history, row, csv);
    if (has_units) {
      write_unit_cells(row, csv);
    }
    csv.end_row();
  }
  return csv.get_text();
}

}  // namespace ras::api
