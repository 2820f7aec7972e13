#pragma once

// Each file named *_commands.cpp declares a group of subcommands.

#include <CLI/App.hpp>
#include <functional>

#include "admin/rasctl/connection.hpp"
#include "admin/rasctl/text_table.hpp"
#include "admin/registers/name_index.hpp"
#include "base/errors.hpp"

namespace ras::rasctl {

/// What the commands share. The options are complete by the time that a command runs.
class Session {
 public:
  GlobalOptions options;
  /// For a command that prints its result and still fails.
  ExitStatus exit_status = ExitStatus::success;
  /// Whether this process may have changed a deployment directory, so that an error is no refusal.
  bool may_have_changed_deployment = false;

  /// Calls write_files, which must throw InputError only before its first write.
  void change_deployment(const std::function<void()>& write_files);

  /// Reads the profile at the first call, so that local commands need none.
  Connection& get_connection();
  const GridModel& get_grid() { return get_connection().get_grid(); }
  /// The writes that this process knows to be committed.
  std::size_t get_committed_count() const {
    return connection_ ? connection_->get_committed_count() : 0;
  }

  /// Prints the document with --json, and otherwise passes it to print_text.
  void print_result(const Json& document, const std::function<void(const Json&)>& print_text) const;

  /// These take an ID or a name, and throw InputError.
  ZoneId resolve_zone(std::string_view text);
  FeederId resolve_feeder(std::string_view text);
  ContingencyId resolve_contingency(std::string_view text);

 private:
  std::optional<Connection> connection_;
};

/// Adds a subcommand that calls run(session, arguments). The caller binds options to the result.
template <typename Arguments>
std::pair<CLI::App&, Arguments&> add_command(CLI::App& parent, const std::string& name,
                                             const std::string& description, Session& session,
                                             void (*run)(Session&, const Arguments&)) {
  auto arguments = std::make_shared<Arguments>();
  CLI::App* const command = parent.add_subcommand(name, description);
  command->callback([&session, run, arguments] { run(session, *arguments); });
  return {*command, *arguments};
}

void add_command(CLI::App& parent, const std::string& name, const std::string& description,
                 Session& session, void (*run)(Session&));
/// A command with subcommands, one of which is required.
CLI::App& add_group(CLI::App& parent, const std::string& name, const std::string& description);

struct ListArguments {
  std::size_t limit = 20;
};
/// Adds a subcommand with the option --limit.
void add_list_command(CLI::App& parent, const std::string& name, const std::string& description,
                      Session& session, void (*run)(Session&, const ListArguments&));
void add_limit_option(CLI::App& command, std::size_t& limit);
void add_deployment_option(CLI::App& command, std::string& deployment);
void add_comment_option(CLI::App& command, std::string& comment);
void add_output_option(CLI::App& command, std::string& output_file);
/// Makes every option of the command and its subcommands refuse an empty value, and read numbers as
/// decimal. CLI11 takes "" for 0 or for an absent option, and "010" for 8.
void add_value_checks(CLI::App& command);

/// Returns the first result of fetch that is_complete accepts, or the last one at the timeout.
/// Until then, an unavailable controller is no error.
Json poll_until(double timeout_s, const std::function<Json()>& fetch,
                const std::function<bool(const Json&)>& is_complete);

/// Unless is_confirmed, asks the question on the terminal, and throws unless the answer is yes.
void confirm_action(bool is_confirmed, const std::string& question);

/// Writes to the file, or to standard output if the name is empty.
void write_output(const std::string& output_file, std::string_view text);

void add_status_commands(CLI::App& app, Session& session);
void add_table_commands(CLI::App& app, Session& session);
void add_settings_commands(CLI::App& app, Session& session);
void add_model_commands(CLI::App& app, Session& session);
void add_register_commands(CLI::App& app, Session& session);
void add_action_commands(CLI::App& app, Session& session);
void add_upgrade_commands(CLI::App& app, Session& session);
void add_monitor_only_commands(CLI::App& app, Session& session);
void add_breaker_commands(CLI::App& app, Session& session);
void add_relief_commands(CLI::App& app, Session& session);
void add_unit_commands(CLI::App& app, Session& session);
void add_event_commands(CLI::App& app, Session& session);
void add_incident_commands(CLI::App& app, Session& session);
void add_measurement_commands(CLI::App& app, Session& session);
void add_init_commands(CLI::App& app, Session& session);
void add_user_commands(CLI::App& app, Session& session);
void add_key_commands(CLI::App& app, Session& session);

}  // namespace ras::rasctl
