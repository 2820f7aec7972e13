#include "sim/equipment/breaker_panel.hpp"

#include <nlohmann/json.hpp>

#include "sim/equipment/outcome_recorder.hpp"

namespace ras::sim {

BreakerPanel::BreakerPanel(const SharedGrid& shared, SubstationId substation,
                           const std::filesystem::path& record_directory)
    : shared_(shared),
      substation_(substation),
      records_(record_directory, record_names::breakers) {}

void BreakerPanel::handle_command(const ReceivedCommand& received) {
  const auto& [command, received_at, is_test] = received;
  const float load_mw = shared_.get_point(get_point(command.actuator)).value;
  SharedFeeder& feeder = shared_.get_feeders()[command.actuator.get_feeder()];
  const bool is_trip = command.action == BreakerAction::trip;
  const bool is_expired = received_at >= command.expires_at;
  // After a stall of this process, a queued command meets the position that it had at received_at.
  const bool was_closed = feeder.is_closed && received_at >= feeder.closed_by_hand_at.load();
  const bool can_move = is_trip ? was_closed && !feeder.is_jammed : !feeder.is_closed;
  const HandledCommand handled{command, received_at, was_closed ? load_mw : 0,
                               is_test, is_expired,  can_move && !is_test && !is_expired};
  if (handled.has_operated) {
    feeder.moved_at = received_at;
    feeder.is_closed = !is_trip;
    feeder.opening_count += is_trip ? 1 : 0;
  }
  handled_.push_back(handled);
}

void BreakerPanel::write_records() {
  for (const HandledCommand& handled : handled_) {
    nlohmann::json record = describe_command(handled.command, handled.received_at);
    record["substation"] = substation_;
    record["zone"] = shared_.get_substations()[substation_].zone;
    record["operated"] = handled.has_operated;
    record["load_mw"] = handled.load_mw;
    if (handled.is_test) {
      record["test"] = true;
    }
    if (handled.is_expired) {
      record["expired"] = true;
    }
    records_.add_record(record);
  }
  handled_.clear();
  records_.flush_records();
}

}  // namespace ras::sim
