#pragma once

// The data set of a Publication: these members for each actuator, in the publication's order.
//
//   0  BOOLEAN  trip                     4  INT32U   the event's sequence
//   1  BOOLEAN  close                    5  INT64U   table version
//   2  Quality  test bit in a test       6  INT32    TripCause
//   3  INT32    contingency, or -1       7  UtcTime  expiry
//
// A breaker needs only the first two. The rest identify the command for its event log.

#include "base/points.hpp"
#include "net/goose/data_set.hpp"

namespace ras::goose {

inline constexpr std::size_t members_per_command = 8;

/// Appends one actuator's members; with no command, neither trip nor close is asserted.
void append_command_members(const std::optional<BreakerCommand>& command, bool is_test,
                            std::vector<Member>& members);

/// The breaker's side. Returns nullopt if no command is asserted or a member has another type.
std::optional<BreakerCommand> read_command_members(
    ActuatorId actuator, std::span<const Member, members_per_command> members);

}  // namespace ras::goose
