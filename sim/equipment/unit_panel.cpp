#include "sim/equipment/unit_panel.hpp"

#include <nlohmann/json.hpp>

namespace ras::sim {

UnitPanel::UnitPanel(const SharedGrid& shared, SubstationId substation,
                     std::filesystem::path record_directory)
    : shared_(shared), substation_(substation), record_directory_(std::move(record_directory)) {}

void UnitPanel::handle_command(const ReceivedCommand& received) {
  const auto& [command, received_at, is_test] = received;
  const UnitId unit = command.actuator.get_unit();
  const std::uint32_t index = get_generator_index(unit);
  SharedUnit& state = shared_.get_units()[index];
  const SharedPoint& point = shared_.get_point({PointKind::generator, index});
  // As in BreakerPanel::handle_command.
  const bool was_closed = point.is_closed && received_at >= state.returned_at.load();
  HandledUnitCommand handled{.substation = substation_,
                             .command = command,
                             .received_at = received_at,
                             .moved_at = received_at + state.response_time,
                             .output_mw = was_closed ? point.value.load() : 0,
                             .is_test = is_test,
                             .is_expired = received_at >= command.expires_at};
  handled.has_operated = command.action == BreakerAction::trip && !is_test && !handled.is_expired &&
                         was_closed && !state.is_jammed &&
                         shared_.schedule_unit_opening(index, handled.moved_at);
  if (handled.has_operated) {
    opening_times_[unit] = handled.moved_at;
    state.commanded_opening_time = handled.moved_at;
  }
  handled_.push_back(handled);
}

bool UnitPanel::is_open_by_command(UnitId unit, TimePoint now) const {
  const auto opening = opening_times_.find(unit);
  if (opening == opening_times_.end() || now < opening->second) {
    return false;
  }
  // A restoration resets the time.
  return opening->second == shared_.get_unit_opening_time(get_generator_index(unit));
}

TimePoint UnitPanel::find_next_opening(TimePoint time) const {
  TimePoint next = no_deadline;
  for (const auto& [unit, opens_at] : opening_times_) {
    next = opens_at > time ? std::min(next, opens_at) : next;
  }
  return next;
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
