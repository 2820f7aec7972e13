#include "sim/equipment/unit_panel.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "net/goose/command_data_set.hpp"

namespace ras::sim {

ControlBlock make_unit_control_block(SubstationId substation) {
  constexpr std::uint16_t app_id = 0x80FF;
  return {fmt::format("S{}RAS/LLN0$GO$UnitTrip", substation),
          fmt::format("S{}RAS/LLN0$UnitTrip", substation), app_id};
}

UnitPanel::UnitPanel(const SharedGrid& shared, SubstationId substation,
                     std::filesystem::path record_directory)
    : shared_(shared),
      substation_(substation),
      record_directory_(std::move(record_directory)),
      block_(make_unit_control_block(substation)) {
  for (std::uint32_t index = 0; index < shared.get_units().size(); ++index) {
    if (shared.get_units()[index].is_registered &&
        shared.get_units()[index].substation == substation) {
      units_.push_back(UnitId{index});
    }
  }
}

void UnitPanel::handle_message(const goose::ReceivedPdu& message) {
  using goose::members_per_command;
  const auto& [pdu, received_at, tag_size] = message;
  if (pdu.reference != block_.reference || pdu.revision != block_.revision ||
      !order_.is_newer(pdu, received_at) || !goose::decode_members(pdu.data, members_) ||
      members_.size() != units_.size() * members_per_command) {
    return;
  }
  order_.accept(pdu, received_at);
  std::span<const goose::Member> members = members_;
  for (const UnitId unit : units_) {
    if (const auto command = read_command_members(0, members.first<members_per_command>())) {
      handled_.push_back(apply_command(unit, *command, pdu.is_simulated, received_at));
    }
    members = members.subspan(members_per_command);
  }
}

HandledUnitCommand UnitPanel::apply_command(UnitId unit, const BreakerCommand& command,
                                            bool is_test, TimePoint received_at) {
  const std::uint32_t index = get_generator_index(unit);
  SharedUnit& state = shared_.get_units()[index];
  const SharedPoint& point = shared_.get_point({PointKind::generator, index});
  HandledUnitCommand handled{.unit = unit,
                             .substation = substation_,
                             .command = command,
                             .received_at = received_at,
                             .moved_at = received_at + state.response_time,
                             .output_mw = point.is_closed ? point.value.load() : 0,
                             .is_test = is_test,
                             .is_expired = received_at >= command.expires_at};
  handled.has_operated = command.action == BreakerAction::trip && !is_test && !handled.is_expired &&
                         point.is_closed && !state.is_jammed &&
                         schedule_opening(state, handled.moved_at);
  return handled;
}

// The relays of a monitored unit see its trip as they see any other loss.
bool UnitPanel::schedule_opening(SharedUnit& unit, TimePoint time) {
  if (!unit.contingency) {
    TimePoint expected = no_deadline;
    return unit.opens_at.compare_exchange_strong(expected, time);
  }
  SharedElement& element = shared_.get_elements()[*unit.contingency];
  if (element.trips_at.load() != no_deadline) {
    return false;
  }
  ++element.trip_count;
  element.mode = TripMode::both_ends;
  element.run_down_time = Duration{};
  element.trips_at = time;
  shared_.get_site_signals()[unit.detector_site].notify_change();
  return true;
}

// Few substations ever command a unit, so the file is not kept open.
void UnitPanel::write_records() {
  if (handled_.empty()) {
    return;
  }
  RecordFile records(record_directory_, record_names::actuators);
  for (const HandledUnitCommand& handled : std::exchange(handled_, {})) {
    records.add_record(describe_unit_command(handled));
  }
  records.flush_records();
}

}  // namespace ras::sim
