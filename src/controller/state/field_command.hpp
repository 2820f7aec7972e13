#pragma once

// The life cycle of an operator's command that acts on the field. Its commit only starts it.

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "base/unit_id.hpp"
#include "scheme/protocol/breaker_opening.hpp"

namespace ras {

/// A restoration stops after this long without a close: its operator no longer expects the load.
inline constexpr Duration restoration_life = 120s;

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
  /// A restoration stops at this time, unless it closes another feeder first. Absent until the
  /// leader first assesses it, and from a leader of an earlier release.
  std::optional<TimePoint> expires_at;
  /// Set while a restoration is in progress and can close none of its feeders.
  std::string wait_reason;
  /// Why a restoration has stopped giving orders.
  std::string stop_reason;
  /// Those of failed_feeders that need a confirmation, and those that need to be forced.
  std::vector<FeederId> unproven_feeders;
  std::vector<FeederId> oversized_feeders;
  /// A functional test only.
  UnitSet operated_units;
  UnitSet failed_units;
  UnitSet unconfirmed_units;

  bool operator==(const CommandOutcome&) const = default;
  RAS_FIELDS(state, message, actual_mw, operated_feeders, failed_feeders, unconfirmed_feeders,
             jammed_feeders, expires_at, wait_reason, stop_reason, unproven_feeders,
             oversized_feeders, operated_units, failed_units, unconfirmed_units)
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
  /// Restoration only: see RestoreFeeders.
  std::map<FeederId, OpeningId> confirmed_openings;
  std::vector<FeederId> forced_feeders;
  /// From this time on, no controller gives an order for the command.
  std::optional<TimePoint> cancelled_at;
  /// See ShedManually::is_relief.
  bool is_relief = false;

  /// As operators see it: one of command_state_names, "waiting" or "cancelled".
  std::string_view get_state_name() const {
    if (outcome.state == CommandState::in_progress) {
      return outcome.wait_reason.empty() || cancelled_at ? "in_progress" : "waiting";
    }
    return cancelled_at && outcome.state != CommandState::completed
               ? "cancelled"
               : command_state_names.at(static_cast<std::size_t>(outcome.state));
  }
  /// When a restoration stops, unless it closes another feeder first.
  TimePoint get_expiry() const {
    return outcome.expires_at.value_or(decided_at + restoration_life);
  }
  OpeningId get_confirmed_id(FeederId feeder) const {
    const auto found = confirmed_openings.find(feeder);
    return found != confirmed_openings.end() ? found->second : no_opening_id;
  }
  RAS_FIELDS(id, kind, decided_at, zone, requested_mw, outcome, confirmed_openings, forced_feeders,
             cancelled_at, is_relief)
};

}  // namespace ras
