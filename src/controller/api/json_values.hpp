#pragma once

// The JSON form of the values that several routes return; docs/openapi.yaml has the schemas.

#include "base/time_units.hpp"
#include "controller/api/node_state.hpp"
#include "controller/api/request.hpp"

namespace ras::api {

/// To the nearest kW, so that the error of a float does not appear as digits.
inline double round_mw(double power_mw) {
  return std::round(power_mw * 1000) / 1000;
}

template <typename T>
Json convert_optional(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

/// A functional test operates no breaker: a target that would have tripped is confirmed.
inline std::string_view get_status_name(const EventId& event, TargetStatus status) {
  return event.is_test && status == TargetStatus::tripped
             ? "confirmed"
             : target_status_names.at(static_cast<std::size_t>(status));
}

Json convert_attribution(const Attribution& attribution);
Json convert_event_record(const EventRecord& record);
Json convert_version(const VersionCommitted& version);
Json convert_version(const StoredTable& table);
Json convert_single_entry(const ComputedTable& computed, ContingencyId contingency);
Json convert_entry_amounts(const ContingencyDetails& details);
/// Rewrites the amounts of an entry whose loss would shed nothing.
void clear_armed_amounts(Json& entry);

inline constexpr std::string_view unknown_cause_name = "cause_unknown";
std::string_view get_position_name(EarlierPosition position);
/// A unit's has the members unit and output_mw, in place of feeder and load_mw.
Json convert_trip(const StoredTrip& stored);
/// Null for an action that does not act on the field.
Json convert_field_command(const OperatorAction& action);
Json convert_action(const OperatorAction& action);
Json convert_model_revision(const ModelRevision& model);

/// An object with one member for each name.
template <std::size_t size>
Json convert_counts(const std::array<std::string_view, size>& names,
                    const std::array<std::uint32_t, size>& counts) {
  Json document;
  for (std::size_t index = 0; index < size; ++index) {
    document[std::string(names[index])] = counts[index];
  }
  return document;
}

}  // namespace ras::api
