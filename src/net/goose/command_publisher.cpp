#include "net/goose/command_publisher.hpp"

#include <algorithm>

#include "net/goose/command_data_set.hpp"

namespace ras::goose {

CommandPublisher::CommandPublisher(const Publication& publication, Duration min_interval,
                                   Duration max_interval, TimePoint now)
    : feeders_(publication.feeders),
      is_test_(publication.is_test),
      commands_(feeders_.size()),
      publisher_(publication.block, feeders_.size() * members_per_command,
                 {min_interval, max_interval, publication.is_test}) {
  start_state(now);
}

bool CommandPublisher::set_command(const BreakerCommand& command) {
  const auto feeder = std::ranges::find(feeders_, command.feeder);
  if (feeder == feeders_.end() || is_test_ != (command.event && command.event->is_test)) {
    return false;
  }
  commands_[static_cast<std::size_t>(feeder - feeders_.begin())] = command;
  has_changed_ = true;
  return true;
}

TimePoint CommandPublisher::get_deadline() const {
  TimePoint deadline = publisher_.get_deadline();
  for (const auto& command : commands_) {
    deadline = std::min(deadline, command ? command->expires_at : no_deadline);
  }
  return deadline;
}

std::optional<Pdu> CommandPublisher::poll_message(TimePoint now) {
  for (auto& command : commands_) {
    if (command && command->expires_at <= now) {
      command.reset();
      has_changed_ = true;
    }
  }
  if (has_changed_) {
    start_state(now);
  }
  return now >= publisher_.get_deadline() ? std::optional(publisher_.emit_message(now))
                                          : std::nullopt;
}

void CommandPublisher::shift_deadlines(Duration step) {
  publisher_.shift_deadline(step);
  for (auto& command : commands_) {
    if (command) {
      command->expires_at += step;
    }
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
