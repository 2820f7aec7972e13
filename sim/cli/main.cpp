#include <CLI/CLI.hpp>

#include "base/errors.hpp"
#include "sim/audit/physical_outcome.hpp"
#include "sim/cli/demo_scenario.hpp"
#include "sim/emulator/emulator.hpp"
#include "sim/equipment/equipment.hpp"
#include "sim/multihost/host_run.hpp"
#include "sim/multihost/merge_run.hpp"
#include "sim/report/html_report.hpp"
#include "sim/runner/console_output.hpp"
#include "sim/runner/interactive_run.hpp"
#include "sim/runner/interrupted.hpp"
#include "sim/runner/scenario_run.hpp"

namespace ras::sim {
namespace {

/// As a shell reports a command that a signal ended.
constexpr int signal_status_base = 128;

struct Arguments {
  std::string scenario;
  std::string deployment;
  std::string output_directory = "ras-sim-output";
  std::optional<std::uint64_t> seed;
  std::vector<std::filesystem::path> run_directories;
  bool prints_json = false;
  std::string action;
  std::vector<std::string> assignments;
  std::string config_file;
  std::uint32_t index = 0;
  std::uint32_t start_time_s = 0;
  HostOptions host;
  MergeOptions merge;
};

class CommandLine {
 public:
  CommandLine() {
    app_.require_subcommand(1);
    app_.set_version_flag("--version", RAS_VERSION);
    app_.footer(
        "Exit status: 0 every promise held, 1 a promise was violated, 2 invalid input,\n"
        "3 the test bed could not start or could not deliver the load.");
    add_run_commands();
    add_record_commands();
    add_multihost_commands();
    add_process_commands();
  }

  int run_command(int argument_count, char** arguments) {
    try {
      app_.parse(argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? 0 : static_cast<int>(ExitStatus::invalid_input);
    }
    return handlers_.at(app_.get_subcommands().front())();
  }

 private:
  CLI::App* add_command(const std::string& name, const std::string& description,
                        std::function<int()> handler) {
    CLI::App* const command = app_.add_subcommand(name, description);
    handlers_[command] = std::move(handler);
    return command;
  }

  Scenario load_chosen_scenario() const {
    const bool is_demo = arguments_.scenario.empty() && arguments_.deployment.empty();
    Scenario scenario =
        load_scenario(is_demo ? choose_demo_scenario() : std::filesystem::path(arguments_.scenario),
                      arguments_.deployment);
    check_output_directory(scenario, arguments_.output_directory);
    scenario.seed = arguments_.seed.value_or(scenario.seed);
    timing::configure(scenario.timing);
    return scenario;
  }

  void add_run_commands() {
    const auto run_chosen_scenario = [this] {
      return static_cast<int>(run_scenario(load_chosen_scenario(), arguments_.output_directory));
    };
    auto* const run = add_command("run", "Play a scenario and audit it", run_chosen_scenario);
    run->add_option("scenario", arguments_.scenario, "The scenario file")
        ->required()
        ->check(CLI::ExistingPath);
    auto* const demo = add_command("demo", "Run the rated scenario, or on a small host a small one",
                                   run_chosen_scenario);
    auto* const up = add_command("up", "Keep a cluster running until Ctrl-C", [this] {
      run_interactively(load_chosen_scenario(), arguments_.output_directory);
      return 0;
    });
    up->add_option("scenario", arguments_.scenario,
                   "The scenario whose grid, system and network to use; by default the demo's");
    auto* const step = add_command("step", "Run one step in the cluster of `up`", [this] {
      print_line("{}",
                 send_step(arguments_.output_directory, arguments_.action, arguments_.assignments));
      return 0;
    });
    step->add_option("action", arguments_.action, "Such as trip, restore or kill")->required();
    step->add_option("keys", arguments_.assignments, "KEY=VALUE, such as select=largest");

    for (auto* const command : {run, demo, up, step}) {
      command
          ->add_option("-o,--output-directory", arguments_.output_directory,
                       "Holds the records and the nodes' files")
          ->capture_default_str();
    }
    for (auto* const command : {run, up}) {
      command->add_option(
          "--deployment", arguments_.deployment,
          "Rehearse the grid, settings and timing of this directory from `rasctl init`");
    }
    for (auto* const command : {run, demo, up}) {
      command->add_option("--seed", arguments_.seed, "Replaces the scenario's seed")
          ->check(CLI::NonNegativeNumber);
    }
  }

  int audit_records(const LoadReport& load = {}) const {
    const std::filesystem::path directory = arguments_.output_directory;
    const AuditResult audit = audit_run(directory);
    write_html_report(directory);
    print_line("{}", audit.text);
    return static_cast<int>(choose_exit_status(audit, load));
  }

  int print_total_outcome() const {
    audit::PhysicalOutcome total;
    for (const std::filesystem::path& directory : arguments_.run_directories) {
      total.add_outcome(audit::read_physical_outcome(directory));
    }
    fmt::print("{}", arguments_.prints_json ? audit::convert_outcome(total).dump(1) + "\n"
                                            : audit::format_outcome(total));
    return 0;
  }

  void add_record_commands() {
    auto* const outcome =
        add_command("outcome", "Total the physical outcome of finished runs, of any release",
                    [this] { return print_total_outcome(); });
    outcome->add_option("directories", arguments_.run_directories, "The runs' output directories")
        ->required();
    outcome->add_flag("--json", arguments_.prints_json, "Print the member `outcome` of a summary");
    add_command("audit", "Audit the records of a finished run again",
                [this] { return audit_records(); })
        ->add_option("directory", arguments_.output_directory, "The run's output directory")
        ->required();
  }

  void add_multihost_commands() {
    auto* const host = add_command("host", "Run this host's part of a scenario", [this] {
      arguments_.host.start_time = TimePoint(std::chrono::seconds(arguments_.start_time_s));
      run_host(load_chosen_scenario(), arguments_.host, arguments_.output_directory);
      return 0;
    });
    auto* const merge = add_command("merge", "Merge the hosts' records and audit them", [this] {
      return audit_records(
          merge_run(load_chosen_scenario(), arguments_.merge, arguments_.output_directory));
    });
    for (const auto& [command, inventory] :
         {std::pair(host, &arguments_.host.inventory), {merge, &arguments_.merge.inventory}}) {
      command->group("Runs on several hosts");
      command->add_option("scenario", arguments_.scenario, "The scenario file")->required();
      command->add_option("--inventory", *inventory, "Assigns the nodes to hosts")->required();
      command->add_option("-o,--output-directory", arguments_.output_directory, "Holds the records")
          ->required();
    }
    host->add_option("--name", arguments_.host.host, "This host's name in the inventory")
        ->required();
    host->add_option("--start-at", arguments_.start_time_s, "Scenario time 0, in Unix seconds")
        ->required();
    host->add_option("--data-directory", arguments_.host.data_directory, "Holds the nodes' data")
        ->required();
    merge->add_option("directories", arguments_.merge.directories, "The hosts' output directories")
        ->required();
    merge->add_option("--faults", arguments_.merge.faults, "Lists the faults applied to the hosts");
  }

  void add_process_commands() {
    auto* const emulator = add_command("emulator", "The wide-area network",
                                       [this] { return run_emulator(arguments_.config_file); });
    auto* const grid = add_command("grid", "The power flow and the frequency",
                                   [this] { return run_grid(arguments_.config_file); });
    auto* const relay = add_command("relay", "The relays of one detector site", [this] {
      return run_relay(arguments_.config_file, arguments_.index);
    });
    auto* const feeder = add_command("feeder", "The feeders of one substation", [this] {
      return run_feeder(arguments_.config_file, arguments_.index);
    });
    for (auto* const command : {emulator, grid, relay, feeder}) {
      command->group("Processes that a run starts");
      command->add_option("--config", arguments_.config_file, "Written by the run")->required();
    }
    relay->add_option("--index", arguments_.index, "The detector site")->required();
    feeder->add_option("--index", arguments_.index, "The substation")->required();
  }

  CLI::App app_{"The test bed of the load-shedding scheme.", "ras-sim"};
  Arguments arguments_;
  std::map<const CLI::App*, std::function<int()>> handlers_;
};

}  // namespace
}  // namespace ras::sim

int main(int argument_count, char** arguments) {
  using namespace ras::sim;
  try {
    return CommandLine().run_command(argument_count, arguments);
  } catch (const Interrupted& interrupted) {
    fmt::print(stderr, "ras-sim: interrupted; every process has been stopped\n");
    return signal_status_base + interrupted.signal;
  } catch (const ras::InputError& error) {
    fmt::print(stderr, "ras-sim: {}\n", error.what());
    return static_cast<int>(ExitStatus::invalid_input);
  } catch (const std::exception& error) {
    fmt::print(stderr, "ras-sim: the test bed failed: {}\n", error.what());
    return static_cast<int>(ExitStatus::test_bed_failed);
  }
}
