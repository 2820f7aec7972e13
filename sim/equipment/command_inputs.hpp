#pragma once

#include "net/goose/data_set.hpp"
#include "net/goose/message_order.hpp"
#include "net/goose/port.hpp"

namespace ras::sim {

struct ReceivedCommand {
  BreakerCommand command;
  TimePoint received_at{};
  /// The message has the simulation flag.
  bool is_test = false;
};

/// The equipment's subscriptions to a substation's commands.
class CommandInputs {
 public:
  explicit CommandInputs(std::span<const Publication> publications);

  /// The commands that a new state asserts. They are valid until the next call.
  std::span<const ReceivedCommand> read_commands(const goose::ReceivedPdu& message);

 private:
  struct Input {
    ControlBlock block;
    std::vector<ActuatorId> actuators;
    goose::MessageOrder order;
  };

  std::vector<Input> inputs_;
  std::vector<goose::Member> members_;
  std::vector<ReceivedCommand> commands_;
};

}  // namespace ras::sim
