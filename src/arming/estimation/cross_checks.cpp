#include "arming/estimation/cross_checks.hpp"

#include <cmath>

#include "arming/types/alarm_text.hpp"
#include "grid/element_names.hpp"

namespace ras {
namespace {

/// The zero error of a meter: the larger of these MW and this share of PointRecord::scale.
constexpr float min_power_mw = 0.5F;
constexpr float min_power_share = 0.02F;
/// Limits that share, since the scale of an unrated branch or a relay is the whole grid's load.
constexpr float max_zero_error_mw = 10;
/// Relays and a meter that differ by at most this share agree.
constexpr float max_relay_error = 0.05F;

/// Whether the point shows its element closed and carrying power, later than `time`.
bool has_carried_power_since(const PointRecord* record, TimePoint time, TimePoint now) {
  return record != nullptr && record->is_closed && !record->fault && record->changed_at > time &&
         now - record->received_at <= get_max_value_age() &&
         is_carrying_power(*record, record->value);
}

bool is_confirmed_by_relays(const PointRecord* relay, float meter_mw, TimePoint now) {
  return relay != nullptr && relay->is_closed && !relay->fault &&
         now - relay->received_at <= get_max_value_age() &&
         std::abs(relay->value - meter_mw) <= max_relay_error * std::abs(meter_mw);
}

/// By branch if is_line, and otherwise by generator; null for an element that no relay watches.
std::vector<const PointRecord*> list_relays(const GridModel& model, const TelemetryStore& store,
                                            bool is_line) {
  std::vector<const PointRecord*> relays(is_line ? model.branches.size() : model.generators.size());
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const Contingency& contingency = model.contingencies[id];
    if ((contingency.kind == ContingencyKind::line) == is_line && !contingency.is_retired) {
      relays[contingency.element] = store.find_point({PointKind::contingency, id});
    }
  }
  return relays;
}

/// By bus: the MW that its feeders and branches take beyond its generation; NaN if one of them is
/// not measured. A branch counts by its far end if possible, which a fault of this substation's
/// meters does not affect.
std::vector<float> sum_bus_outflows(const GridModel& model, std::span<const PointState> from_ends,
                                    std::span<const PointState> to_ends,
                                    std::span<const PointState> feeders,
                                    std::span<const PointState> generators) {
  const auto get_mw = [](const PointState& preferred, const PointState& other) {
    return preferred.is_trusted ? preferred.mw : other.is_trusted ? other.mw : std::nanf("");
  };
  std::vector<float> outflows_mw(model.buses.size());
  for (FeederId feeder = 0; feeder < feeders.size(); ++feeder) {
    outflows_mw[model.feeders[feeder].bus] += get_mw(feeders[feeder], feeders[feeder]);
  }
  for (std::size_t index = 0; index < model.branches.size(); ++index) {
    outflows_mw[model.branches[index].from_bus] += get_mw(to_ends[index], from_ends[index]);
    outflows_mw[model.branches[index].to_bus] -= get_mw(from_ends[index], to_ends[index]);
  }
  for (std::size_t index = 0; index < generators.size(); ++index) {
    outflows_mw[model.generators[index].bus] -= get_mw(generators[index], generators[index]);
  }
  return outflows_mw;
}

/// A filtered meter decays after a real opening.
bool is_decaying(const PointRecord& record) {
  return record.measured_at - record.open_value_fell_at <= get_max_report_gap();
}

bool has_power_while_open(const PointRecord& record, const PointState& state) {
  return !state.is_closed && !record.is_closed && state.is_trusted &&
         std::isfinite(record.open_value) && is_carrying_power(record, record.open_value);
}

/// Whether `other` has measured power through the element since `record` last showed it open.
bool has_returned(const PointRecord& record, const PointRecord& other, bool is_relay,
                  TimePoint now) {
  // A relay's samples are not dated.
  const TimePoint measured_at = !is_relay     ? other.value_at
                                : other.fault ? other.changed_at
                                              : other.received_at;
  // A position that was never measured is the model's, which only a current measurement overrules.
  const TimePoint open_at =
      record.position_at == TimePoint{} ? now - get_max_value_age() : record.position_at;
  // Meters lag a real opening, and a frozen one never follows it.
  return other.is_closed && is_carrying_power(other, other.value) &&
         other.changed_at > record.closed_at + get_max_report_gap() && measured_at > open_at;
}

/// Whether both the bus of an open unit and the whole grid lack about output_mw.
bool is_output_missing(const GridModel& model, std::span<const PointState> from_ends,
                       std::span<const PointState> to_ends, const GridSnapshot& snapshot,
                       std::uint32_t unit, float output_mw) {
  constexpr float max_bus_error = 0.25F;
  float deficit_mw = 0;
  for (const PointState& feeder : snapshot.feeders) {
    deficit_mw += feeder.mw;
  }
  for (const PointState& generator : snapshot.generators) {
    deficit_mw -= generator.mw;
  }
  const float outflow_mw = sum_bus_outflows(model, from_ends, to_ends, snapshot.feeders,
                                            snapshot.generators)[model.generators[unit].bus];
  return !model.generators[unit].is_retired && deficit_mw / output_mw > 0.5F &&
         std::abs(outflow_mw / output_mw - 1) < max_bus_error;
}

}  // namespace

bool is_carrying_power(const PointRecord& record, float value_mw) {
  return std::abs(value_mw) >
         std::clamp(min_power_share * record.scale, min_power_mw, max_zero_error_mw);
}

void overrule_false_contacts(const GridModel& model, const TelemetryStore& store,
                             std::span<PointState> from_ends, std::span<PointState> to_ends,
                             GridSnapshot& snapshot) {
  const auto overrule_contact = [&](const PointRecord& record, ElementId element,
                                    PointState& state) {
    state = {record.open_value};
    add_alarm_item(
        snapshot.alarms, ArmingAlarmKind::telemetry_invalid,
        [&] { return get_element_name(model, element) + " reads open but carries power"; },
        element);
  };
  const auto check_contact = [&](const PointRecord& record, ElementId element,
                                 std::initializer_list<const PointRecord*> others,
                                 PointState& state) {
    if (!has_power_while_open(record, state)) {
      return;
    }
    // Meters lag a real opening, and a frozen one never follows it.
    const TimePoint settled_at = record.closed_at + get_max_report_gap();
    const auto is_confirmed_by = [&](const PointRecord* other) {
      if (record.open_value_changed_at > settled_at &&
          has_carried_power_since(other, settled_at, snapshot.time)) {
        return std::abs(record.open_value) < 2 * std::abs(other->value);
      }
      // A supply can follow a flat schedule, and its relays have contacts of their own.
      return element.kind == ElementKind::generator &&
             is_confirmed_by_relays(other, record.open_value, snapshot.time) &&
             other->received_at > settled_at && !is_decaying(record);
    };
    if (std::ranges::any_of(others, is_confirmed_by)) {
      overrule_contact(record, element, state);
    }
  };
  const auto line_relays = list_relays(model, store, true);
  for (std::uint32_t index = 0; index < model.branches.size(); ++index) {
    const PointRecord* const from_end = store.find_point({PointKind::branch_from, index});
    const PointRecord* const to_end = store.find_point({PointKind::branch_to, index});
    if (const ElementId element{ElementKind::branch, index}; !model.branches[index].is_retired) {
      check_contact(*from_end, element, {to_end, line_relays[index]}, from_ends[index]);
      check_contact(*to_end, element, {from_end, line_relays[index]}, to_ends[index]);
    }
  }
  const auto supply_relays = list_relays(model, store, false);
  for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
    check_contact(*store.find_point({PointKind::generator, index}), {ElementKind::generator, index},
                  {supply_relays[index]}, snapshot.generators[index]);
  }
  for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
    const PointRecord& meter = *store.find_point({PointKind::generator, index});
    // By then no trusted measurement is from before a real opening.
    if (has_power_while_open(meter, snapshot.generators[index]) && !is_decaying(meter) &&
        snapshot.time - meter.closed_at > get_max_value_age() &&
        (supply_relays[index] == nullptr || supply_relays[index]->is_closed) &&
        is_output_missing(model, from_ends, to_ends, snapshot, index, meter.open_value)) {
      overrule_contact(meter, {ElementKind::generator, index}, snapshot.generators[index]);
    }
  }
}

void close_returned_elements(const GridModel& model, const TelemetryStore& store,
                             std::span<PointState> from_ends, std::span<PointState> to_ends,
                             GridSnapshot& snapshot) {
  const auto close_if_returned = [&](const PointRecord& record, const PointRecord* far_end,
                                     const PointRecord* relay, PointState& state) {
    for (const PointRecord* const other : {far_end, relay}) {
      if (!state.is_trusted && !state.is_closed && other != nullptr &&
          has_returned(record, *other, other == relay, snapshot.time)) {
        state.is_closed = true;
        state.mw = other->value;
      }
    }
  };
  const auto line_relays = list_relays(model, store, true);
  for (std::uint32_t index = 0; index < model.branches.size(); ++index) {
    const PointRecord* const from_end = store.find_point({PointKind::branch_from, index});
    const PointRecord* const to_end = store.find_point({PointKind::branch_to, index});
    close_if_returned(*from_end, to_end, line_relays[index], from_ends[index]);
    close_if_returned(*to_end, from_end, line_relays[index], to_ends[index]);
  }
  const auto supply_relays = list_relays(model, store, false);
  for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
    close_if_returned(*store.find_point({PointKind::generator, index}), nullptr,
                      supply_relays[index], snapshot.generators[index]);
  }
}

void confirm_doubtful_bays(const GridModel& model, const TelemetryStore& store,
                           std::span<const PointState> from_ends,
                           std::span<const PointState> to_ends, GridSnapshot& snapshot) {
  if (std::ranges::none_of(snapshot.feeders, &PointState::is_bay_silent)) {
    return;
  }
  std::vector<PointState> estimates = snapshot.feeders;
  for (PointState& estimate : estimates) {
    estimate.is_trusted = true;
  }
  const std::vector<float> missing_mw =
      sum_bus_outflows(model, from_ends, to_ends, estimates, snapshot.generators);
  for (FeederId feeder = 0; feeder < estimates.size(); ++feeder) {
    if (snapshot.feeders[feeder].is_bay_silent &&
        store.find_point({PointKind::feeder, feeder})->is_doubtfully_closed &&
        missing_mw[model.feeders[feeder].bus] < estimates[feeder].mw / 2) {
      snapshot.feeders[feeder].is_bay_silent = false;
    }
  }
}

std::vector<SupplyEvidence> list_supply_evidence(const GridModel& model,
                                                 const TelemetryStore& store,
                                                 std::span<const PointState> from_ends,
                                                 std::span<const PointState> to_ends,
                                                 const GridSnapshot& snapshot) {
  const TimePoint now = snapshot.time;
  // From then on, every meter shows the state after the latest switching.
  const TimePoint settled_at = store.get_last_switching_time() + 2 * get_max_report_gap();
  const std::vector<float> unexplained_mw =
      sum_bus_outflows(model, from_ends, to_ends, snapshot.feeders, snapshot.generators);
  const auto relays = list_relays(model, store, false);
  std::vector<SupplyEvidence> evidence(model.generators.size());
  for (std::uint32_t index = 0; index < evidence.size(); ++index) {
    const Generator& unit = model.generators[index];
    const PointRecord& meter = *store.find_point({PointKind::generator, index});
    SupplyEvidence& item = evidence[index];
    // A flat schedule is no fault, which relays show that read the same, however steadily.
    const bool is_constant = now - meter.changed_at > get_frozen_time();
    item.is_meter_constant =
        is_constant && !is_confirmed_by_relays(relays[index], meter.value, now);
    // Switching moves a governed unit, and its meter and its relays show that at different times.
    const TimePoint since = item.is_meter_constant   ? meter.changed_at + get_max_report_gap()
                            : unit.participation > 0 ? settled_at
                                                     : TimePoint{};
    if (has_carried_power_since(relays[index], since, now) ||
        (is_constant && !item.is_meter_constant && meter.is_closed)) {
      item.relay_mw = relays[index]->value;
    }
    if (now > settled_at && std::isfinite(unexplained_mw[unit.bus])) {
      item.bus_balance_mw = snapshot.generators[index].mw + unexplained_mw[unit.bus];
    }
  }
  return evidence;
}

}  // namespace ras
