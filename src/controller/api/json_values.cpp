#include "controller/api/json_values.hpp"

namespace ras::api {

Json convert_attribution(const Attribution& attribution) {
  return {{"user", attribution.user},
          {"time_us", to_microseconds(attribution.time)},
          {"comment", attribution.comment}};
}

Json convert_event_record(const EventRecord& record) {
  return {{"event_id", to_string(record.id)},
          {"contingency", record.id.contingency},
          {"is_test", record.id.is_test},
          {"detected_at_us", to_microseconds(record.detected_at)},
          {"pinned_version", record.table.version},
          {"hold_ms", to_milliseconds(record.hold)}};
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
          {"shortfall_mw", round_mw(details.shortfall_mw)},
          {"insecurity", details.get_insecurity_name()},
          {"feeder_count", details.feeder_count}};
}

Json convert_single_entry(const ComputedTable& computed, ContingencyId contingency) {
  const ContingencyState state = computed.table.common.contingencies.at(contingency).state;
  Json entry = convert_entry_amounts(computed.details.contingencies.at(contingency));
  entry["state"] = contingency_state_names.at(static_cast<std::size_t>(state));
  return entry;
}

Json convert_trip(const StoredTrip& stored) {
  const TripRecord& trip = stored.trip;
  return {{"feeder", trip.feeder},
          {"event_id", trip.event ? Json(to_string(*trip.event)) : Json()},
          {"version", trip.version},
          {"cause", to_string(trip.cause)},
          {"outcome", trip.outcome == TripOutcome::tripped ? "tripped" : "breaker_failed"},
          {"commanded_at_us", to_microseconds(trip.commanded_at)},
          {"load_mw", round_mw(trip.load_mw)},
          {"is_inferred", stored.is_inferred}};
}

}  // namespace ras::api
