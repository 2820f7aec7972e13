#include "sim/equipment/breaker_panel.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "net/goose/command_data_set.hpp"
#include "sim/equipment/outcome_recorder.hpp"

namespace ras::sim {

BreakerPanel::BreakerPanel(std::span<const Publication> publications, const SharedGrid& shared,
                           SubstationId substation, const std::filesystem::path& record_directory)
    : shared_(shared), substation_(substation), records_(record_directory, record_names::breakers) {
  for (const Publication& publication : publications) {
    inputs_.push_back({publication});
  }
}

void BreakerPanel::handle_message(const goose::ReceivedPdu& message,
                                  std::vector<FeederId>& moved_feeders) {
  using goose::members_per_command;
  const auto& [pdu, received_at, tag_size] = message;
  const auto input = std::ranges::find_if(inputs_, [&](const Input& candidate) {
    return candidate.publication.block.reference == message.pdu.reference;
  });
  if (input == inputs_.end() || pdu.revision != input->publication.block.revision ||
      !input->order.is_newer(pdu, received_at) || !goose::decode_members(pdu.data, members_) ||
      members_.size() != input->publication.feeders.size() * members_per_command) {
    return;
  }
  input->order.accept(pdu, received_at);
  std::span<const goose::Member> members = members_;
  for (const FeederId feeder : input->publication.feeders) {
    if (const auto command = read_command_members(feeder, members.first<members_per_command>())) {
      handled_.push_back(apply_command(*command, pdu.is_simulated, received_at));
      if (handled_.back().has_operated) {
        moved_feeders.push_back(feeder);
      }
    }
    members = members.subspan(members_per_command);
  }
}

BreakerPanel::HandledCommand BreakerPanel::apply_command(const BreakerCommand& command,
                                                         bool is_test, TimePoint received_at) {
  const float load_mw = shared_.get_point({PointKind::feeder, command.actuator.get_feeder()}).value;
  SharedFeeder& feeder = shared_.get_feeders()[command.actuator.get_feeder()];
  const bool is_trip = command.action == BreakerAction::trip;
  const bool is_expired = received_at >= command.expires_at;
  const bool can_move = is_trip ? feeder.is_closed && !feeder.is_jammed : !feeder.is_closed;
  const HandledCommand handled{command, received_at, feeder.is_closed ? load_mw : 0,
                               is_test, is_expired,  can_move && !is_test && !is_expired};
  if (handled.has_operated) {
    feeder.moved_at = received_at;
    feeder.is_closed = !is_trip;
    feeder.opening_count += is_trip ? 1 : 0;
  }
  return handled;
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
