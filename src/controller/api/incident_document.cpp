#include "controller/api/incident_document.hpp"

#include <set>

#include "controller/api/historical_names.hpp"
#include "controller/api/json_values.hpp"
#include "controller/incidents/incident_parameters.hpp"
#include "controller/incidents/segment_builder.hpp"
#include "controller/tracking/event_summary.hpp"
#include "scheme/protocol/balance_step.hpp"

namespace ras::api {
namespace {

constexpr std::size_t max_listed_name_count = 3;

double round_mwh(double energy_mwh) {
  return std::round(energy_mwh * 1e4) / 1e4;
}

Json convert_optional_time(std::optional<TimePoint> time) {
  return time ? Json(to_microseconds(*time)) : Json();
}

std::string_view get_cause_name(const BreakerOperation& operation) {
  return operation.cause ? to_string(*operation.cause) : unknown_cause_name;
}

/// The sums of the operations that have opened a breaker, or would have.
struct OperationSums {
  std::size_t feeder_count = 0;
  std::size_t unit_count = 0;
  double load_mw = 0;
  double unit_mw = 0;
  double energy_mwh = 0;

  void add_operation(const BreakerOperation& operation) {
    ++(operation.actuator.is_unit() ? unit_count : feeder_count);
    (operation.actuator.is_unit() ? unit_mw : load_mw) += operation.power_mw;
    energy_mwh += operation.energy_mwh.value_or(0);
  }
  Json convert_to_json() const {
    return {{"feeder_count", feeder_count},
            {"load_mw", round_mw(load_mw)},
            {"unit_count", unit_count},
            {"unit_mw", round_mw(unit_mw)},
            {"energy_mwh", round_mwh(energy_mwh)}};
  }
};

bool has_failed(const BreakerOperation& operation) {
  return operation.status == OperationStatus::breaker_failed ||
         operation.status == OperationStatus::unconfirmed || operation.is_late();
}

Json convert_restoration(const History& history, std::span<const BreakerOperation> operations) {
  std::array<std::uint32_t, outage_state_names.size()> counts{};
  double open_mw = 0;
  double energy_mwh = 0;
  std::optional<TimePoint> last_closed_at;
  for (const BreakerOperation& operation : operations) {
    if (operation.end && operation.actuator.is_feeder()) {
      ++counts.at(static_cast<std::size_t>(operation.end->state));
      open_mw += operation.end->state == OutageState::open ? operation.power_mw : 0;
      energy_mwh += operation.energy_mwh.value_or(0);
      last_closed_at = std::max(last_closed_at, operation.end->closed_at);
    }
  }
  const bool is_any_open = counts[static_cast<std::size_t>(OutageState::open)] > 0;
  return {{"feeder_counts", convert_counts(outage_state_names, counts)},
          {"open_mw", round_mw(open_mw)},
          {"last_closed_at_us", convert_optional_time(last_closed_at)},
          {"energy_not_supplied_mwh", round_mwh(energy_mwh)},
          {"counted_until_us",
           is_any_open ? Json(to_microseconds(get_history_time(history))) : Json()}};
}

Json convert_losses(const History& history, const IncidentReport& report) {
  const GridModel& grid = *history.models.back()->grid;
  std::map<EventId, double> added_entry_mw;
  for (const std::vector<EventPointer>& episode : report.incident.episodes) {
    const EpisodeSummary summary = summarize_episode(episode);
    for (std::size_t index = 0; index < episode.size(); ++index) {
      added_entry_mw[summary.events[index].id] =
          summary.prefix_entries[index].load_mw -
          (index > 0 ? summary.prefix_entries[index - 1].load_mw : 0);
    }
  }
  Json losses = Json::array();
  for (const EventPointer& event : report.incident.events) {
    const EventRecord& record = event->record;
    Json table_mw;
    if (report.prediction && report.prediction->element_mw[losses.size()]) {
      table_mw = round_mw(report.prediction->element_mw[losses.size()].value_or(0));
    }
    const auto kind = static_cast<std::size_t>(grid.contingencies.at(record.id.contingency).kind);
    Json& loss = losses.emplace_back(convert_event_record(record));
    loss.update({{"contingency_name",
                  get_contingency_name(history, record.id.contingency, record.detected_at)},
                 {"contingency_kind", contingency_kind_names.at(kind)},
                 {"episode_id", to_string(event->episode)},
                 {"version", event->entry.table.version},
                 {"is_disarmed", record.is_disarmed},
                 {"table_power_mw", table_mw},
                 {"added_entry_mw", round_mw(added_entry_mw[record.id])}});
  }
  return losses;
}

Json convert_operation(const BreakerOperation& operation, const ActuatorNames& names) {
  const auto convert_delay = [](std::optional<TimePoint> from, std::optional<TimePoint> to) {
    return from && to ? Json(to_milliseconds(*to - *from)) : Json();
  };
  const auto& end = operation.end;
  return {
      {"kind", to_string(operation.actuator.kind)},
      {"id", operation.actuator.index},
      {"name", names.actuator},
      {"substation_name", names.substation},
      {"zone_name", names.zone},
      {"status", operation_status_names.at(static_cast<std::size_t>(operation.status))},
      {"cause", get_cause_name(operation)},
      {"event_id", operation.event != nullptr ? Json(to_string(operation.event->id)) : Json()},
      {"power_mw", round_mw(operation.power_mw)},
      {"commanded_at_us", convert_optional_time(operation.commanded_at)},
      {"command_delay_ms", operation.event != nullptr
                               ? convert_delay(operation.event->detected_at, operation.commanded_at)
                               : Json()},
      {"is_late", operation.is_late()},
      {"opened_at_us", convert_optional_time(operation.opened_at)},
      {"opening_delay_ms", convert_delay(operation.commanded_at, operation.opened_at)},
      {"outage", end ? Json(outage_state_names.at(static_cast<std::size_t>(end->state))) : Json()},
      {"closed_at_us", convert_optional_time(end ? end->closed_at : std::nullopt)},
      {"energy_mwh", operation.energy_mwh ? Json(round_mwh(*operation.energy_mwh)) : Json()}};
}

Json convert_group(OperationStatus status, std::string_view cause, const OperationSums& sums) {
  Json group = sums.convert_to_json();
  group["status"] = operation_status_names.at(static_cast<std::size_t>(status));
  group["cause"] = cause;
  return group;
}

/// Adds the members operations, causes, zones and substations.
void add_operations(const History& history, std::span<const BreakerOperation> operations,
                    bool lists_all, Json& document) {
  const GridModel& grid = *history.models.back()->grid;
  Json& items = document["operations"] = Json::array();
  std::map<std::pair<OperationStatus, std::string_view>, OperationSums> causes;
  std::map<std::tuple<OperationStatus, std::string_view, std::string_view>, OperationSums> zones;
  std::map<std::tuple<OperationStatus, SubstationId, std::string_view>, OperationSums> substations;
  for (const BreakerOperation& operation : operations) {
    const ActuatorNames names = get_actuator_names(history, operation.actuator, operation.time);
    if (lists_all || operation.actuator.is_unit() || has_failed(operation)) {
      items.push_back(convert_operation(operation, names));
    }
    const OperationStatus status = operation.status;
    if (status == OperationStatus::opened || status == OperationStatus::blocked) {
      const std::string_view cause = get_cause_name(operation);
      causes[{status, cause}].add_operation(operation);
      zones[{status, names.zone, cause}].add_operation(operation);
      substations[{status, get_actuator_substation(grid, operation.actuator), cause}].add_operation(
          operation);
    }
  }
  document["causes"] = document["zones"] = document["substations"] = Json::array();
  for (const auto& [key, sums] : causes) {
    document["causes"].push_back(convert_group(key.first, key.second, sums));
  }
  for (const auto& [key, sums] : zones) {
    const auto& [status, zone, cause] = key;
    document["zones"].emplace_back(convert_group(status, cause, sums))["zone_name"] = zone;
  }
  for (const auto& [key, sums] : substations) {
    const auto& [status, id, cause] = key;
    document["substations"].emplace_back(convert_group(status, cause, sums))["substation"] = id;
  }
}

Json summarize_delays(std::vector<Duration> delays) {
  if (delays.empty()) {
    return {};
  }
  std::ranges::sort(delays);
  return {{"count", delays.size()},
          {"min_ms", to_milliseconds(delays.front())},
          {"median_ms", to_milliseconds(delays[delays.size() / 2])},
          {"max_ms", to_milliseconds(delays.back())}};
}

Json convert_times(std::span<const BreakerOperation> operations) {
  std::vector<Duration> command_delays;
  std::vector<Duration> opening_delays;
  for (const BreakerOperation& operation : operations) {
    if (operation.commanded_at && operation.event != nullptr &&
        operation.cause != TripCause::makeup) {
      command_delays.push_back(*operation.commanded_at - operation.event->detected_at);
    }
    if (operation.commanded_at && operation.opened_at) {
      opening_delays.push_back(*operation.opened_at - *operation.commanded_at);
    }
  }
  return {{"command", summarize_delays(std::move(command_delays))},
          {"opening", summarize_delays(std::move(opening_delays))}};
}

/// The manual sheds of the incident's time, and the restorations that name one of its open feeders.
Json convert_commands(const History& history, const IncidentReport& report) {
  std::multimap<FeederId, const BreakerOperation*> outages;
  for (const BreakerOperation& operation : report.operations) {
    if (operation.end && operation.actuator.is_feeder() &&
        operation.end->state != OutageState::unknown) {
      outages.emplace(operation.actuator.get_feeder(), &operation);
    }
  }
  Json commands = Json::array();
  for (const auto& action : history.actions) {
    const std::optional<FieldCommand>& command = action->field_command;
    if (!command || command->decided_at < report.incident.started_at - trace_lead) {
      continue;
    }
    const auto was_open = [&](FeederId feeder) {
      const auto [first, last] = outages.equal_range(feeder);
      return std::any_of(first, last, [&](const auto& outage) {
        return outage.second->time <= command->decided_at &&
               command->decided_at <= outage.second->end->closed_at.value_or(no_deadline);
      });
    };
    if (command->kind == FieldCommandKind::manual_shed
            ? command->decided_at < report.incident.get_observation_end()
            : command->kind == FieldCommandKind::restoration &&
                  std::ranges::any_of(action->result.feeders, was_open)) {
      commands.push_back(convert_action(*action));
    }
  }
  return commands;
}

}  // namespace

Json convert_incident_totals(const History& history, const Incident& incident,
                             std::span<const BreakerOperation> operations) {
  const GridModel& grid = *history.models.back()->grid;
  Json names = Json::array();
  std::set<ContingencyId> contingencies;
  double supply_mw = 0;
  double flow_mw = 0;
  for (const EventPointer& event : incident.events) {
    const EventRecord& record = event->record;
    if (is_surplus_step(record) || record.commanded_by) {
      continue;
    }
    if (contingencies.insert(record.id.contingency).second &&
        names.size() < max_listed_name_count) {
      names.push_back(get_contingency_name(history, record.id.contingency, record.detected_at));
    }
    const double step_mw = static_cast<double>(get_step_kw(record).value_or(0)) / 1000;
    const bool is_line = grid.contingencies.at(record.id.contingency).kind == ContingencyKind::line;
    (is_line ? flow_mw : supply_mw) += is_line ? std::abs(step_mw) : step_mw;
  }
  OperationSums opened;
  OperationSums blocked;
  OperationSums blocked_by_frequency;
  std::optional<Duration> latency;
  for (const BreakerOperation& operation : operations) {
    if (operation.status == OperationStatus::opened) {
      opened.add_operation(operation);
    } else if (operation.status == OperationStatus::blocked) {
      (operation.is_blocked_by_frequency() ? blocked_by_frequency : blocked)
          .add_operation(operation);
    }
    if (operation.event != nullptr && operation.commanded_at &&
        operation.cause != TripCause::makeup) {
      latency =
          std::max(latency, std::optional(*operation.commanded_at - operation.event->detected_at));
    }
  }
  const TimePoint recorded_at = incident.get_observation_end() + 2 * TraceSegment::length +
                                IncidentParameters::segment_lookahead;
  return {{"incident_id", incident.get_id()},
          {"started_at_us", to_microseconds(incident.started_at)},
          {"ended_at_us", to_microseconds(incident.ended_at)},
          {"is_recording", get_history_time(history) < recorded_at},
          {"lost_element_count", contingencies.size()},
          {"first_lost_names", std::move(names)},
          {"lost_supply_mw", round_mw(supply_mw)},
          {"lost_flow_mw", round_mw(flow_mw)},
          {"opened", opened.convert_to_json()},
          {"blocked", blocked.convert_to_json()},
          {"blocked_by_frequency", blocked_by_frequency.convert_to_json()},
          {"failure_count", std::ranges::count_if(operations, has_failed)},
          {"latency_ms", latency ? Json(to_milliseconds(*latency)) : Json()},
          {"restoration", convert_restoration(history, operations)}};
}

Json convert_incident(const History& history, const IncidentReport& report, bool lists_all) {
  Json document = convert_incident_totals(history, report.incident, report.operations);
  document["losses"] = convert_losses(history, report);
  document["commands"] = convert_commands(history, report);
  document["times"] = convert_times(report.operations);
  add_operations(history, report.operations, lists_all, document);
  add_measurements(history, report, document);
  return document;
}

}  // namespace ras::api
