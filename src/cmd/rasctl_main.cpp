#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "admin/rasctl/command.hpp"

namespace ras::rasctl {
namespace {

constexpr const char* footer = R"(Zones, feeders and contingencies are given by ID or by name.
The token comes from --token-file, RASCTL_TOKEN or the profile, in that order.

Exit status: 0 success, 1 refused or a check failed, 2 invalid input,
3 no controller answered or the outcome is unknown, 4 not authenticated or not permitted.)";

void add_global_options(CLI::App& app, GlobalOptions& options) {
  app.add_option("--profile", options.profile, "A rasctl.toml with the URLs, CA file and token")
      ->envname("RASCTL_PROFILE");
  app.add_option("--url", options.urls, "https://HOST:PORT of a controller; may be repeated")
      ->allow_extra_args(false);
  app.add_option("--ca-file", options.ca_file, "The deployment's ca.pem");
  app.add_option("--token-file", options.token_file, "A file that holds your token");
  app.add_option("--controller", options.controller, "Use only this controller of the profile");
  app.add_flag("--json", options.is_json, "Print JSON, for scripts");
  app.set_version_flag("--version", RAS_VERSION);
}

ExitStatus report_error(const Session& session, ExitStatus status, const std::exception& error) {
  fmt::print(stderr, "rasctl: {}\n", error.what());
  if (session.get_committed_count() > 0) {
    fmt::print(stderr,
               "rasctl: {} of this command's requests had been committed, and may still take "
               "effect: check `rasctl actions` before repeating it.\n",
               session.get_committed_count());
  } else if (session.may_have_changed_deployment) {
    fmt::print(stderr,
               "rasctl: the outcome is unknown. The deployment directory may have changed.\n");
  } else {
    return status;
  }
  // The other statuses say that nothing has changed.
  return ExitStatus::unavailable;
}

ExitStatus run_rasctl(int argument_count, char** arguments) {
  Session session;
  CLI::App app("Operates and provisions the remedial action scheme.", "rasctl");
  // Subcommands inherit this, so a global option may follow one.
  app.fallthrough();
  add_global_options(app, session.options);
  for (const auto add_commands :
       {add_status_commands, add_measurement_commands, add_unit_commands, add_table_commands,
        add_settings_commands, add_model_commands, add_register_commands, add_action_commands,
        add_breaker_commands, add_relief_commands, add_event_commands, add_incident_commands,
        add_init_commands, add_user_commands, add_key_commands, add_upgrade_commands,
        add_monitor_only_commands}) {
    add_commands(app, session);
  }
  add_value_checks(app);
  app.require_subcommand(1)->footer(footer);
  try {
    app.parse(argument_count, arguments);
    if (std::fflush(stdout) != 0) {
      throw std::system_error(errno, std::generic_category(), "write to standard output");
    }
    return session.exit_status;
  } catch (const CLI::RequiredError& error) {
    fmt::print(stderr, "{}\nrasctl: {}\n", app.help(), error.what());
    return ExitStatus::invalid_input;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitStatus::success : ExitStatus::invalid_input;
  } catch (const CommandError& error) {
    return report_error(session, error.get_status(), error);
  } catch (const InputError& error) {
    return report_error(session, ExitStatus::invalid_input, error);
  } catch (const std::exception& error) {
    return report_error(session, ExitStatus::failure, error);
  }
}

}  // namespace
}  // namespace ras::rasctl

int main(int argument_count, char** arguments) {
  return static_cast<int>(ras::rasctl::run_rasctl(argument_count, arguments));
}
