#include "sim/runner/interactive_run.hpp"

#include "sim/runner/console_output.hpp"
#include "sim/runner/control_socket.hpp"
#include "sim/runner/step_player.hpp"
#include "sim/scenario/commissioned_scheme.hpp"
#include "sim/scenario/step_parser.hpp"

namespace ras::sim {
namespace {

using nlohmann::json;

constexpr std::string_view request_source = "arguments";

json describe_cluster(Cluster& cluster) {
  const Deployment& deployment = cluster.get_deployment();
  const InitialCredentials& credentials = deployment.get_credentials();
  json description = {{"user", credentials.user},
                      {"password", credentials.password},
                      {"token", credentials.token},
                      {"ca_file", credentials.ca_file},
                      {"profile_file", credentials.profile_file},
                      {"deployment_directory", deployment.get_path()},
                      {"pid", getpid()}};
  for (const ApiClientOptions& options : cluster.get_api().get_controllers()) {
    description["urls"].push_back(options.url);
  }
  for (std::uint32_t number = 0; number < deployment.get_plan().get_node_count(); ++number) {
    const NodeId node = deployment.get_plan().get_node(number);
    description["pids"][to_string(node)] = cluster.get_nodes().get_pid(node);
  }
  return description;
}

void print_instructions(Cluster& cluster) {
  const InitialCredentials& credentials = cluster.get_deployment().get_credentials();
  print_line(
      "\nThe cluster is armed. Ctrl-C stops it.\n\n"
      "  Console   {0}\n"
      "  Login     {1} / {2}\n"
      "  CA        {3}\n\n"
      "  {4} --profile {5} status\n"
      "  {6} step -o {7} trip select=largest\n"
      "  {6} step -o {7} restore\n"
      "  {6} step -o {7} kill nodes=leader\n\n"
      "{7}/cluster.json has every controller's address.\n",
      cluster.get_api().get_controllers().front().url, credentials.user, credentials.password,
      credentials.ca_file.string(), get_program_directory().append("rasctl").string(),
      credentials.profile_file.string(), get_program_directory().append("ras-sim").string(),
      cluster.get_deployment().get_output().get_path().string());
}

Step parse_request(const std::string& request, const Deployment& deployment) {
  try {
    toml::table table = toml::parse(request, request_source);
    table.insert("at_s", 0);
    Step step = parse_step(TomlValue(table, "the step"));
    check_step_ids(step, deployment.get_grid(), deployment.get_scenario().controller_count);
    return step;
  } catch (const toml::parse_error& error) {
    throw InputError("{}: {}", request_source, error.description());
  }
}

json handle_request(const std::string& request, Cluster& cluster, StepPlayer& player) {
  try {
    const Step step = parse_request(request, cluster.get_deployment());
    if (step.time == 0s && step.alignment == Alignment::none) {
      return player.execute_step(step);
    }
    player.schedule_step(step, read_wall_clock());
    return step.keys;
  } catch (const InputError& error) {
    return {{"error", error.what()}};
  }
}

[[noreturn]] void serve_steps(Cluster& cluster) {
  const std::filesystem::path& directory = cluster.get_deployment().get_output().get_path();
  StepPlayer player(cluster);
  const ControlSocket socket(directory);
  cluster.get_loop().watch(socket.get_descriptor(), 0, [&] {
    socket.serve_request([&](const std::string& request) {
      return handle_request(request, cluster, player)
          .dump(-1, ' ', false, json::error_handler_t::replace);
    });
  });
  print_instructions(cluster);
  for (json published;;) {
    if (json description = describe_cluster(cluster); description != published) {
      published = std::move(description);
      write_text_file(directory / "cluster.json", published.dump(1) + "\n", Access::owner_only);
    }
    const TimePoint refresh_time = read_wall_clock() + 500ms;
    while (read_wall_clock() < refresh_time) {
      player.run_once(refresh_time);
    }
    player.get_load_meter().collect_samples();
  }
}

/// A value that is not TOML is a string, so that select=largest needs no quotes. So is nan,
/// which is a kind of corrupt_telemetry and never a valid number.
std::string format_assignment(const std::string& assignment) {
  const std::size_t separator = assignment.find('=');
  if (separator == std::string::npos) {
    throw InputError("'{}' is not KEY=VALUE", assignment);
  }
  const std::string value = assignment.substr(separator + 1);
  std::string quoted =
      fmt::format("{} = {}", quote_toml(assignment.substr(0, separator)), quote_toml(value));
  try {
    std::ignore = toml::parse(assignment);
    return value == "nan" ? quoted : assignment;
  } catch (const toml::parse_error&) {
    return quoted;
  }
}

}  // namespace

void run_interactively(Scenario scenario, const std::filesystem::path& output_directory) {
  scenario.steps.clear();
  scenario.is_interactive = true;
  // A scripted run is audited, and so always operates its breakers.
  scenario.is_monitor_only = scenario.scheme && scenario.scheme->is_monitor_only;
  const GridModel grid = build_grid(scenario);
  const OutputDirectory output(output_directory);
  const Deployment deployment(scenario, grid, output);
  Cluster cluster(deployment);
  cluster.start_processes();
  try {
    serve_steps(cluster);
  } catch (const Interrupted&) {
    std::filesystem::remove(output.get_path() / "cluster.json");
    print_line("Stopping the cluster");
  }
}

std::string send_step(const std::filesystem::path& output_directory, const std::string& action,
                      const std::vector<std::string>& assignments) {
  std::string request = "action = " + quote_toml(action);
  for (const std::string& assignment : assignments) {
    request += "\n" + format_assignment(assignment);
  }
  const json response = json::parse(send_control_request(output_directory, request));
  if (response.contains("error")) {
    throw InputError("{}", response.at("error").get<std::string>());
  }
  return response.dump();
}

}  // namespace ras::sim
