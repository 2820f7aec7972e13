#include "sim/equipment/command_inputs.hpp"

#include <algorithm>

#include "net/goose/command_data_set.hpp"

namespace ras::sim {

CommandInputs::CommandInputs(std::span<const Publication> publications) {
  for (const Publication& publication : publications) {
    inputs_.push_back({publication.block, publication.list_actuators()});
  }
}

std::span<const ReceivedCommand> CommandInputs::read_commands(const goose::ReceivedPdu& message) {
  using goose::members_per_command;
  const auto& [pdu, received_at, tag_size] = message;
  const auto input = std::ranges::find_if(inputs_, [&](const Input& candidate) {
    return candidate.block.reference == message.pdu.reference;
  });
  if (input == inputs_.end() || pdu.revision != input->block.revision ||
      !input->order.is_newer(pdu, received_at) || !goose::decode_members(pdu.data, members_) ||
      members_.size() != input->actuators.size() * members_per_command) {
    return {};
  }
  input->order.accept(pdu, received_at);
  commands_.clear();
  std::span<const goose::Member> members = members_;
  for (const ActuatorId actuator : input->actuators) {
    if (const auto command = read_command_members(actuator, members.first<members_per_command>())) {
      commands_.push_back({*command, received_at, pdu.is_simulated});
    }
    members = members.subspan(members_per_command);
  }
  return commands_;
}

}  // namespace ras::sim
