#pragma once

// What the subcommands that act on the field share.

#include "admin/rasctl/command.hpp"

namespace ras::rasctl {

/// Whether breakers can still operate for the command, or can have operated unreported.
bool is_outcome_open(const Json& command);
/// Replaces the reply's command with its outcome, and fails the session unless that has
/// expected_state. Each new reason to wait is printed to standard error.
void wait_for_outcome(Session& session, Json& reply, std::string_view expected_state = "completed");

/// With is_provisional, it states what has operated so far, and no result.
std::string summarize_command(const Json& command, bool is_provisional = false);
void print_command(Session& session, const Json& command, bool is_provisional = false);
/// For a reply that wait_for_outcome has updated.
void print_outcome(Session& session, const Json& reply);

/// `restore` and `unproven`.
void add_restoration_commands(CLI::App& app, Session& session);

}  // namespace ras::rasctl
