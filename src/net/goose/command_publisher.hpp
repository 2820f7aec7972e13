#pragma once

#include "net/goose/publisher.hpp"

namespace ras::goose {

/// The breaker commands of one Publication. It does no I/O, and allocates only when built.
class CommandPublisher {
 public:
  /// The first message, with no command, is due at now.
  CommandPublisher(const Publication& publication, Duration min_interval, Duration max_interval,
                   TimePoint now, std::uint32_t last_state_number = 0);

  /// No publication accepts the close of a unit.
  bool accepts_command(const BreakerCommand& command) const;
  /// Replaces the actuator's command; call poll_message next. Returns false if the command belongs
  /// to another publication.
  bool set_command(const BreakerCommand& command);
  /// A real command is repeated at min_interval until its breaker reports the commanded position.
  /// A move into that position withdraws it, so that it cannot operate the breaker a second time.
  void observe_position(const PointSample& sample);
  /// Whether poll_message has a new state to send.
  bool has_changed() const { return has_changed_; }
  bool has_command() const;
  /// Whether the actuator with this point has a command.
  bool has_command_for(PointId point) const;

  TimePoint get_deadline() const;
  /// Withdraws expired commands, then returns the message that is due, if any.
  std::optional<Pdu> poll_message(TimePoint now);

  /// Follows a step of the clock, so that no command stays asserted for longer than intended.
  void shift_deadlines(Duration step);

 private:
  void start_state(TimePoint now);

  std::vector<ActuatorId> actuators_;
  bool is_test_;
  /// Parallel to actuators_.
  std::vector<std::optional<BreakerCommand>> commands_;
  /// Parallel to actuators_: the breaker has not reported the commanded position yet.
  std::vector<bool> is_unanswered_;
  /// Parallel to actuators_: whether the breaker is closed, or nullopt without a valid position.
  std::vector<std::optional<bool>> positions_;
  std::vector<Member> members_;
  Publisher publisher_;
  bool has_changed_ = false;
};

}  // namespace ras::goose
