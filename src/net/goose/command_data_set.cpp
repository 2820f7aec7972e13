#include "net/goose/command_data_set.hpp"

namespace ras::goose {

void append_command_members(const std::optional<BreakerCommand>& command, bool is_test,
                            std::vector<Member>& members) {
  const BreakerCommand fields = command.value_or(BreakerCommand{});
  members.emplace_back(command && fields.action == BreakerAction::trip);
  members.emplace_back(command && fields.action == BreakerAction::close);
  members.emplace_back(is_test ? quality_test : quality_good);
  members.emplace_back(fields.event ? std::int64_t{fields.event->contingency} : -1);
  members.emplace_back(std::uint64_t{fields.event ? fields.event->sequence : 0});
  members.emplace_back(fields.version);
  members.emplace_back(static_cast<std::int64_t>(fields.cause));
  members.emplace_back(fields.expires_at);
}

std::optional<BreakerCommand> read_command_members(
    ActuatorId actuator, std::span<const Member, members_per_command> members) {
  const auto* trip = std::get_if<bool>(&members[0]);
  const auto* close = std::get_if<bool>(&members[1]);
  const auto* quality = std::get_if<BitString>(&members[2]);
  const auto* contingency = std::get_if<std::int64_t>(&members[3]);
  const auto* sequence = std::get_if<std::uint64_t>(&members[4]);
  const auto* version = std::get_if<std::uint64_t>(&members[5]);
  const auto* cause = std::get_if<std::int64_t>(&members[6]);
  const auto* expires_at = std::get_if<TimePoint>(&members[7]);
  if (!trip || !close || !quality || !contingency || !sequence || !version || !cause ||
      !expires_at || *trip == *close) {
    return std::nullopt;
  }
  BreakerCommand command{.actuator = actuator,
                         .action = *trip ? BreakerAction::trip : BreakerAction::close,
                         .version = *version,
                         .cause = static_cast<TripCause>(*cause),
                         .expires_at = *expires_at};
  if (*contingency >= 0) {
    command.event = EventId{static_cast<ContingencyId>(*contingency),
                            static_cast<std::uint32_t>(*sequence), *quality == quality_test};
  }
  return command;
}

}  // namespace ras::goose
