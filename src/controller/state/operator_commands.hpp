#pragma once

// What operators ask of the controllers. Any controller accepts a request, forwards it to the
// leader, and answers once it has applied the committed result itself.

#include <variant>

#include "arming/types/settings.hpp"
#include "base/actuator.hpp"
#include "base/bytes.hpp"
#include "base/element_id.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"
#include "controller/state/account_list.hpp"
#include "scheme/protocol/breaker_opening.hpp"
#include "scheme/protocol/format_level.hpp"
#include "scheme/protocol/output_switch.hpp"

namespace ras {

/// Replaces the settings, if their revision is still expected_revision.
struct ChangeSettings {
  std::uint64_t expected_revision = 0;
  Settings settings;

  RAS_FIELDS(expected_revision, settings)
};

/// Commits the settings of target_revision again, as a new revision.
struct RollBackSettings {
  std::uint64_t expected_revision = 0;
  std::uint64_t target_revision = 0;

  RAS_FIELDS(expected_revision, target_revision)
};

/// Exercises the whole path of one contingency with test-flagged commands.
struct StartFunctionalTest {
  ContingencyId contingency = 0;

  RAS_FIELDS(contingency)
};

/// Opens armed feeders in priority order until they add up to load_mw.
struct ShedManually {
  double load_mw = 0;
  /// Absent for the whole grid.
  std::optional<ZoneId> zone;
  /// The previewed selection, in ascending order. If it is empty, the leader selects.
  std::vector<FeederId> feeders;
  /// The feeders relieve an overload, so no priority applies, and no other replaces one that fails.
  bool is_relief = false;

  RAS_FIELDS(load_mw, zone, feeders, is_relief)
};

/// Recloses the feeders that the scheme has opened. One that names feeders covers only those.
struct RestoreFeeders {
  /// Absent for the whole grid.
  std::optional<ZoneId> zone;
  /// StandingOrders::shed_revision as the operator saw it. Absent for the one at the request's
  /// time.
  std::optional<std::uint64_t> expected_shed_revision;
  /// For each of these feeders, the opening that the operator has found safe to undo.
  std::map<FeederId, OpeningId> confirmed_openings;
  /// They close even if their pickup exceeds a step. In ascending order.
  std::vector<FeederId> forced_feeders;
  /// They close under the same rules as a zone's feeders. In ascending order; from format level 2.
  std::vector<FeederId> selected_feeders;

  bool has_named_feeders() const {
    return !confirmed_openings.empty() || !forced_feeders.empty() || !selected_feeders.empty();
  }
  RAS_FIELDS(zone, expected_shed_revision, confirmed_openings, forced_feeders, selected_feeders)
};

/// Ends the orders of a restoration or a manual shed. Breakers that have operated stay as they are.
struct CancelCommand {
  std::uint64_t command_id = 0;

  RAS_FIELDS(command_id)
};

inline constexpr std::string_view outdated_restoration_message =
    "a new event or shed has occurred since the restoration was requested";

/// Acknowledges the current occurrence of an alarm, on every controller.
struct AcknowledgeAlarm {
  /// Alarm::get_key.
  std::string alarm_key;
  /// The alarm's recent ones, in ascending order. Filled in by the accepting controller, unless it
  /// is of an earlier build.
  std::optional<std::vector<ElementId>> elements;
  /// Filled in by the leader, unless it is of an earlier build. A later change of the alarm is not
  /// acknowledged, even if it precedes the decision.
  std::optional<TimePoint> requested_at;

  RAS_FIELDS(alarm_key, elements, requested_at)
};

/// Ends the recovery of the controller that receives it, without the usual number of peers. It is
/// answered at once, and recorded when a leader exists. It can lose commits if the disk is old.
struct OverrideRecovery {
  /// Filled in by the controller.
  std::uint32_t controller = 0;

  RAS_FIELDS(controller)
};

/// Replaces the grid model with a successor, and the settings with those for it, if both are still
/// at their expected revisions.
struct ChangeModel {
  std::uint64_t expected_revision = 0;
  /// From encode_model.
  Bytes content;
  std::string summary;
  ChangeSettings settings;

  RAS_FIELDS(expected_revision, content, summary, settings)
};

/// Revokes a session on every controller. It is not listed as an action.
struct EndSession {
  std::string session_id;

  RAS_FIELDS(session_id)
};

/// Stands for a command that the accepting controller rejects. Another copy of the request may be
/// on its way to the log, so only the log can make the rejection final.
struct RejectCommand {
  std::string message;

  RAS_FIELDS(message)
};

/// Keeps the format level, and with it the option of a rollback, until an operator's FinishUpgrade.
struct HoldUpgrade {
  /// The level that must not be reached.
  FormatLevel level = FormatLevel::level_0;

  RAS_FIELDS(level)
};

/// Raises the format level, after which no node can be rolled back.
struct FinishUpgrade {
  FormatLevel level = FormatLevel::level_0;
  bool ignores_silent_nodes = false;
  /// From the leader itself, so a HoldUpgrade prevents it.
  bool is_automatic = false;

  RAS_FIELDS(level, ignores_silent_nodes, is_automatic)
};

/// Returns breakers that have failed to open to ordinary use, as after their repair.
struct ClearBreakerFailures {
  std::vector<ActuatorId> actuators;

  RAS_FIELDS(actuators)
};

/// Blocks or releases every output of the substations.
struct SetMonitorOnly {
  bool is_monitor_only = false;
  /// From the leader itself: the time of the position that the history has lost.
  std::optional<TimePoint> recovered_change_at;

  RAS_FIELDS(is_monitor_only, recovered_change_at)
};

/// The index of an alternative is stored: append only.
using OperatorCommand =
    std::variant<ChangeSettings, RollBackSettings, StartFunctionalTest, ShedManually,
                 RestoreFeeders, AcknowledgeAlarm, OverrideRecovery, ChangeModel, EndSession,
                 RejectCommand, HoldUpgrade, FinishUpgrade, CancelCommand, ClearBreakerFailures,
                 SetMonitorOnly>;

/// Who asked for a change, when and why.
struct Attribution {
  std::string user;
  /// Filled in by the controller that accepts the request.
  TimePoint time{};
  std::string comment;

  RAS_FIELDS(user, time, comment)
};

struct OperatorRequest {
  /// Unique and not empty. A repeat of a decided request returns the first result.
  std::string request_id;
  Attribution attribution;
  OperatorCommand command;
  /// Empty for a bearer token.
  std::string session_id;
  /// The user's, with the role that the command needs.
  Credential credential;

  RAS_FIELDS(request_id, attribution, command, session_id, credential)
};

enum class CommandStatus : std::uint8_t {
  committed,
  invalid,      ///< A value is wrong; the message names it.
  conflict,     ///< expected_revision is not the current revision.
  refused,      ///< Not allowed in the present state, such as a restoration in an open episode.
  unavailable,  ///< No leader answered in time. The request may still commit: repeat its ID.
};

struct CommandResult {
  CommandStatus status = CommandStatus::committed;
  std::string message;
  /// Settings commands: the current revision.
  std::uint64_t settings_revision = 0;
  /// Functional test: its event.
  std::optional<EventId> test_event;
  /// Manual shed and restoration: the feeders ordered.
  std::vector<FeederId> feeders;
  /// Manual shed: the armed MW of those feeders.
  double load_mw = 0;
  /// FieldCommand::id; 0 for a command that does not act on the field.
  std::uint64_t command_id = 0;
  /// Restoration: StandingOrders::shed_revision at the decision. Absent in a log of release 0.1.
  std::optional<std::uint64_t> shed_revision;

  RAS_FIELDS(status, message, settings_revision, test_event, feeders, load_mw, command_id,
             shed_revision)
};

}  // namespace ras
