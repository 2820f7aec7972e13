#include "net/goose/command_publisher.hpp"

#include <algorithm>
#include <utility>

#include "net/goose/command_data_set.hpp"
#include "net/goose/goose_parameters.hpp"

namespace ras::goose {

CommandPublisher::CommandPublisher(const Publication& publication, Duration min_interval,
                                   Duration max_interval, TimePoint now,
                                   std::uint32_t last_state_number)
    : actuators_(publication.list_actuators()),
      is_test_(publication.is_test),
      commands_(actuators_.size()),
      answers_(actuators_.size()),
      publisher_(publication.block, actuators_.size() * members_per_command,
                 {min_interval, max_interval, publication.is_test}) {
  publisher_.reset_counters(last_state_number);
  start_state(now);
}

bool CommandPublisher::accepts_command(const BreakerCommand& command) const {
  return is_test_ == (command.event && command.event->is_test) &&
         (command.action == BreakerAction::trip || !command.actuator.is_unit()) &&
         std::ranges::count(actuators_, command.actuator) > 0;
}

bool CommandPublisher::set_command(const BreakerCommand& command) {
  if (!accepts_command(command)) {
    return false;
  }
  const auto index = static_cast<std::size_t>(std::ranges::find(actuators_, command.actuator) -
                                              actuators_.begin());
  commands_[index] = command;
  answers_[index].is_missing = !is_test_;
  answers_[index].withdraw_at = no_deadline;
  has_changed_ = true;
  return true;
}

void CommandPublisher::observe_position(const PointSample& sample, TimePoint now) {
  for (std::size_t index = 0; index < commands_.size(); ++index) {
    if (sample.point != get_point(actuators_[index])) {
      continue;
    }
    Answer& answer = answers_[index];
    const auto position = sample.is_valid ? std::optional(sample.is_closed) : std::nullopt;
    const std::optional<bool> previous = std::exchange(answer.is_closed, position);
    if (!position) {
      continue;
    }
    const std::optional<BreakerCommand>& command = commands_[index];
    answer.is_missing = command && *position != (command->action == BreakerAction::close);
    // A breaker that was in the commanded position already can still be leaving it.
    if (previous == position) {
      continue;
    }
    const bool is_executed = command && !answer.is_missing && !is_test_;
    answer.withdraw_at = is_executed ? std::max(now, answer.steady_at) : no_deadline;
    withdraw_due_command(index, now);
    if (std::exchange(answer.has_had_position, true)) {
      answer.steady_at = now + GooseParameters::max_bounce_time;
    }
  }
}

void CommandPublisher::withdraw_due_command(std::size_t index, TimePoint now) {
  std::optional<BreakerCommand>& command = commands_[index];
  if (command && std::min(command->expires_at, answers_[index].withdraw_at) <= now) {
    command.reset();
    has_changed_ = true;
  }
}

bool CommandPublisher::has_command() const {
  return std::ranges::any_of(commands_, [](const auto& command) { return command.has_value(); });
}

bool CommandPublisher::has_command_for(PointId point) const {
  return std::ranges::any_of(commands_, [&](const auto& command) {
    return command && get_point(command->actuator) == point;
  });
}

TimePoint CommandPublisher::get_deadline() const {
  TimePoint deadline = publisher_.get_deadline();
  for (std::size_t index = 0; index < commands_.size(); ++index) {
    if (const std::optional<BreakerCommand>& command = commands_[index]) {
      deadline = std::min({deadline, command->expires_at, answers_[index].withdraw_at});
    }
  }
  return deadline;
}

std::optional<Pdu> CommandPublisher::poll_message(TimePoint now) {
  TimePoint last_expiry = now;
  bool is_unanswered = false;
  for (std::size_t index = 0; index < commands_.size(); ++index) {
    withdraw_due_command(index, now);
    if (const std::optional<BreakerCommand>& command = commands_[index]) {
      last_expiry = std::max(last_expiry, command->expires_at);
      is_unanswered |= answers_[index].is_missing;
    }
  }
  if (has_changed_) {
    start_state(now);
  }
  if (now < publisher_.get_deadline()) {
    return std::nullopt;
  }
  if (is_unanswered) {
    publisher_.restart_backoff();
  }
  Pdu pdu = publisher_.emit_message(now);
  // If this process dies, the devices must not hold a command for the heartbeat's time-to-live.
  if (last_expiry > now) {
    pdu.time_to_live =
        std::min(pdu.time_to_live, std::chrono::ceil<std::chrono::milliseconds>(
                                       last_expiry - now + GooseParameters::withdrawal_time));
  }
  return pdu;
}

void CommandPublisher::shift_deadlines(Duration step) {
  publisher_.shift_deadline(step);
  for (auto& command : commands_) {
    if (command) {
      command->expires_at += step;
    }
  }
  for (Answer& answer : answers_) {
    answer.steady_at += step;
    answer.withdraw_at += answer.withdraw_at == no_deadline ? Duration{} : step;
  }
}

void CommandPublisher::start_state(TimePoint now) {
  members_.clear();
  for (const auto& command : commands_) {
    append_command_members(command, is_test_, members_);
  }
  publisher_.set_state(members_, now);
  has_changed_ = false;
}

}  // namespace ras::goose
