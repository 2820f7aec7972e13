#pragma once

// The life cycle of an operator's command that acts on the field. Its commit only starts it.

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace ras {

enum class FieldCommandKind : std::uint8_t { functional_test, manual_shed, restoration };
inline constexpr std::array<std::string_view, 3> field_command_kind_names = {
    "functional_test", "manual_shed", "restoration"};

enum class CommandState : std::uint8_t {
  in_progress,
  completed,
  partial,      ///< Some breakers have operated, and the others are known not to have.
  failed,       ///< No breaker has operated, or a functional test has found a fault.
  unconfirmed,  ///< Not known to be complete: nothing is heard of some feeders.
};
inline constexpr std::array<std::string_view, 5> command_state_names = {
    "in_progress", "completed", "partial", "failed", "unconfirmed"};

/// What the breakers have done. Each list is in ascending order.
struct CommandOutcome {
  CommandState state = CommandState::in_progress;
  /// Why the command has not completed.
  std::string message;
  /// The measured load of operated_feeders.
  double actual_mw = 0;
  /// Opened, closed or, in a functional test, commanded within the deadline.
  std::vector<FeederId> operated_feeders;
  std::vector<FeederId> failed_feeders;
  std::vector<FeederId> unconfirmed_feeders;
  /// Those of failed_feeders whose breaker received a trip command.
  std::vector<FeederId> jammed_feeders;

  bool operator==(const CommandOutcome&) const = default;
  RAS_FIELDS(state, message, actual_mw, operated_feeders, failed_feeders, unconfirmed_feeders,
             jammed_feeders)
};

struct FieldCommand {
  /// Commands are numbered from 1.
  std::uint64_t id = 0;
  FieldCommandKind kind = FieldCommandKind::functional_test;
  TimePoint decided_at{};
  /// Manual shed only.
  std::optional<ZoneId> zone;
  double requested_mw = 0;
  CommandOutcome outcome;

  RAS_FIELDS(id, kind, decided_at, zone, requested_mw, outcome)
};

}  // namespace ras
