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
  /// A move that can be a bounce of the opposite one does so only once it has outlasted that.
  void observe_position(const PointSample& sample, TimePoint now);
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
  /// A breaker's position, and its answer to its command.
  struct Answer {
    /// nullopt without a valid position.
    std::optional<bool> is_closed;
    bool has_had_position = false;
    /// The breaker has not reported the commanded position yet.
    bool is_missing = false;
    /// The last move can bounce until then.
    TimePoint steady_at{};
    /// When the command is withdrawn as executed, unless the position changes.
    TimePoint withdraw_at = no_deadline;
  };

  void withdraw_due_command(std::size_t index, TimePoint now);
  void start_state(TimePoint now);

  std::vector<ActuatorId> actuators_;
  bool is_test_;
  /// Parallel to actuators_.
  std::vector<std::optional<BreakerCommand>> commands_;
  /// Parallel to actuators_.
  std::vector<Answer> answers_;
  std::vector<Member> members_;
  Publisher publisher_;
  bool has_changed_ = false;
};

}  // namespace ras::goose
