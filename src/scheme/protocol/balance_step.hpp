#pragma once

// An event record as one signed change of the power balance: from power_kw to remaining_kw.
//
// The records of one element are a series. Each states both ends of its step, so the element's loss
// is the first record's power_kw minus the level after the last record, whichever records were
// received in between.

#include <algorithm>

#include "scheme/protocol/messages.hpp"

namespace ras {

enum class StepKind : std::uint8_t {
  /// The element has opened, whatever the sign of its power.
  opening,
  /// A supply delivers less, and is still connected.
  partial_loss,
  /// A supply delivers more again.
  recovery,
};

inline StepKind get_step_kind(const EventRecord& event) {
  if (!event.remaining_kw) {
    return StepKind::opening;
  }
  return *event.remaining_kw < event.power_kw.value_or(0) ? StepKind::partial_loss
                                                          : StepKind::recovery;
}

/// Positive for a deficit. nullopt if the record has no measurement.
inline std::optional<std::int64_t> get_step_kw(const EventRecord& event) {
  if (!event.power_kw) {
    return std::nullopt;
  }
  return std::int64_t{*event.power_kw} - event.remaining_kw.value_or(0);
}

/// The power that the local default takes the record to have removed: for an opening, its own
/// signed power.
inline std::optional<std::int32_t> get_removed_kw(const EventRecord& event) {
  const std::optional<std::int64_t> step_kw = get_step_kw(event);
  return step_kw
             ? std::optional<std::int32_t>(std::clamp<std::int64_t>(*step_kw, INT32_MIN, INT32_MAX))
             : std::nullopt;
}

/// Whether the record can only lower the deficit. It opens no feeder.
inline bool is_surplus_step(const EventRecord& event) {
  return get_step_kind(event) == StepKind::recovery;
}

/// Whether the record is a loss that has taken no further supply from the main island.
inline bool has_no_lost_supply(const EventRecord& event) {
  return event.lost_supply_kw && *event.lost_supply_kw <= 0;
}

/// Whether the record opens nothing: it is a surplus, the loss of a unit that was commanded, or a
/// loss of no supply.
inline bool adds_no_deficit(const EventRecord& event) {
  return is_surplus_step(event) || event.commanded_by.has_value() || has_no_lost_supply(event);
}

/// Whether a node of format level 0 would take the record for a whole loss.
inline bool needs_balance_notice(const EventRecord& event) {
  return get_step_kind(event) != StepKind::opening || event.commanded_by.has_value();
}

}  // namespace ras
