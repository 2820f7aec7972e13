#include "controller/api/json_values.hpp"

#include "scheme/protocol/balance_step.hpp"

namespace ras::api {
namespace {

constexpr std::array step_kind_names = {"opening", "partial_loss", "recovery"};

}  // namespace

Json convert_attribution(const Attribution& attribution) {
  return {{"user", attribution.user},
          {"time_us", to_microseconds(attribution.time)},
          {"comment", attribution.comment}};
}

Json convert_event_record(const EventRecord& record) {
  const auto convert_to_mw = [](std::optional<std::int32_t> power_kw) {
    return power_kw ? Json(*power_kw / 1000.0) : Json();
  };
  return {{"event_id", to_string(record.id)},
          {"contingency", record.id.contingency},
          {"is_test", record.id.is_test},
          {"kind", step_kind_names.at(static_cast<std::size_t>(get_step_kind(record)))},
          {"power_mw", convert_to_mw(record.power_kw)},
          {"remaining_mw", convert_to_mw(record.remaining_kw)},
          {"lost_supply_mw", convert_to_mw(record.lost_supply_kw)},
          {"detected_at_us", to_microseconds(record.detected_at)},
          {"pinned_version", record.table.version},
          {"hold_ms", to_milliseconds(record.hold)},
          {"commanded_by", record.commanded_by ? Json(to_string(*record.commanded_by)) : Json()}};
}

Json convert_version(const VersionCommitted& version) {
  return {{"version", version.table.version},
          {"digest", format_digest(version.digest)},
          {"snapshot_time_us", to_microseconds(version.table.snapshot_time)},
          {"activation_time_us", to_microseconds(version.activation_time)},
          {"settings_revision", version.settings_revision}};
}

Json convert_version(const StoredTable& table) {
  return convert_version(VersionCommitted{
      table.image.id, table.digest, table.image.header.activation_time, table.settings_revision});
}

Json convert_entry_amounts(const ContingencyDetails& details) {
  return {{"required_mw", round_mw(details.required_mw)},
          {"armed_mw", round_mw(details.armed_mw)},
          {"unit_mw", round_mw(details.unit_mw)},
          {"shortfall_mw", round_mw(details.shortfall_mw)},
          {"blocked_relief_mw", round_mw(details.blocked_relief_mw)},
          {"insecurity", details.get_insecurity_name()},
          {"feeder_count", details.feeder_count}};
}

Json convert_single_entry(const ComputedTable& computed, ContingencyId contingency) {
  const ContingencyState state = computed.table.common.contingencies.at(contingency).state;
  Json entry = convert_entry_amounts(computed.details.contingencies.at(contingency));
  entry["state"] = contingency_state_names.at(static_cast<std::size_t>(state));
  return entry;
}

void clear_armed_amounts(Json& entry) {
  entry["armed_mw"] = 0.0;
  entry["unit_mw"] = 0.0;
  entry["feeder_count"] = 0;
}

std::string_view get_position_name(EarlierPosition position) {
  constexpr std::array<std::string_view, 3> names = {"unknown", "closed", "open"};
  return names.at(static_cast<std::size_t>(position));
}

Json convert_trip(const StoredTrip& stored) {
  constexpr std::array<std::string_view, 3> evidence_names = {"command", "pickup", "order"};
  const TripRecord& trip = stored.trip;
  return {
      {to_string(trip.actuator.kind), trip.actuator.index},
      {"event_id", trip.event ? Json(to_string(*trip.event)) : Json()},
      {"version", trip.version},
      {"cause", to_string(trip.cause)},
      {"outcome", trip_outcome_names.at(static_cast<std::size_t>(trip.outcome))},
      {"commanded_at_us", to_microseconds(trip.commanded_at)},
      {trip.actuator.is_unit() ? "output_mw" : "load_mw", round_mw(trip.load_mw)},
      {"earlier_position", get_position_name(trip.earlier_position)},
      {"evidence", stored.is_inferred ? "telemetry"
                                      : evidence_names.at(static_cast<std::size_t>(trip.evidence))},
      {"is_inferred", stored.is_inferred || trip.evidence != TripEvidence::command}};
}

Json convert_field_command(const OperatorAction& action) {
  if (!action.field_command) {
    return {};
  }
  const FieldCommand& command = *action.field_command;
  const CommandOutcome& outcome = command.outcome;
  const auto& test_event = action.result.test_event;
  const bool is_standing =
      command.kind == FieldCommandKind::restoration && outcome.state == CommandState::in_progress;
  return {{"command_id", command.id},
          {"kind", field_command_kind_names.at(static_cast<std::size_t>(command.kind))},
          {"state", command.get_state_name()},
          {"expires_at_us", is_standing ? Json(to_microseconds(command.get_expiry())) : Json()},
          {"cancelled_at_us",
           command.cancelled_at ? Json(to_microseconds(*command.cancelled_at)) : Json()},
          {"message", outcome.message.empty() ? action.result.message : outcome.message},
          {"event_id", test_event ? Json(to_string(*test_event)) : Json()},
          {"requested_mw", command.requested_mw > 0 ? Json(command.requested_mw) : Json()},
          // Release 0.2 stored the load that a functional test would have shed.
          {"actual_mw", test_event ? 0.0 : round_mw(outcome.actual_mw)},
          {"operated_feeders", outcome.operated_feeders},
          {"failed_feeders", outcome.failed_feeders},
          {"unconfirmed_feeders", outcome.unconfirmed_feeders},
          {"unproven_feeders", outcome.unproven_feeders},
          {"oversized_feeders", outcome.oversized_feeders},
          {"operated_units", outcome.operated_units},
          {"failed_units", outcome.failed_units},
          {"unconfirmed_units", outcome.unconfirmed_units}};
}

Json convert_action(const OperatorAction& action) {
  Json document = convert_attribution(action.attribution);
  document["description"] = action.description;
  document["feeder_count"] = action.field_command
                                 ? action.field_command->outcome.operated_feeders.size()
                                 : action.result.feeders.size();
  document["command"] = convert_field_command(action);
  return document;
}

Json convert_model_revision(const ModelRevision& model) {
  Json document = convert_attribution(model.attribution);
  document["revision"] = model.revision;
  document["settings_revision"] = model.settings_revision;
  document["summary"] = model.summary;
  return document;
}

}  // namespace ras::api
