#include "sim/runner/scenario_run.hpp"

#include "base/errors.hpp"
#include "sim/report/html_report.hpp"
#include "sim/runner/console_output.hpp"
#include "sim/runner/read_back.hpp"
#include "sim/runner/run_description.hpp"
#include "sim/runner/stall_meter.hpp"

namespace ras::sim {
namespace {

using nlohmann::json;

constexpr Duration progress_interval = 5s;

void play_steps(const Scenario& scenario, Cluster& cluster, StepPlayer& player) {
  const TimePoint start_time = player.get_start_time();
  for (const Step& step : scenario.steps) {
    player.schedule_step(step, start_time);
  }
  const TimePoint end_time = start_time + scenario.duration;
  TimePoint progress_time = start_time + progress_interval;
  for (TimePoint now = start_time; now < end_time || !player.is_finished(now);
       now = read_wall_clock()) {
    if (now >= progress_time) {
      print_line("{:8.3f} s  of {:g} s: leader controller:{}, {} feeders open, {:.0f} telemetry/s",
                 to_seconds(now - start_time), to_seconds(scenario.duration),
                 cluster.get_monitor().get_leader(),
                 cluster.get_equipment().list_open_feeders().size(),
                 player.get_load_meter().collect_samples());
      progress_time += progress_interval;
    }
    player.run_once(now < end_time ? std::min(end_time, progress_time) : now + 100ms);
  }
}

/// The core of each node that is pinned to one.
json list_node_cores(const Deployment& deployment) {
  json cores = json::object();
  for (std::uint32_t number = 0; number < deployment.get_plan().get_node_count(); ++number) {
    const NodeId node = deployment.get_plan().get_node(number);
    if (const auto core = deployment.make_node_command(node).core) {
      cores[to_string(node)] = *core;
    }
  }
  return cores;
}

/// Writes every record. No process is left when it returns.
LoadReport run_cluster(const Deployment& deployment, TimePoint command_time) {
  Cluster cluster(deployment);
  cluster.start_processes();
  StallMeter stall_meter;
  StepPlayer player(cluster);
  const double armed_after_s = to_seconds(player.get_start_time() - command_time);
  print_line("Armed {:.1f} s after the command", armed_after_s);
  play_steps(deployment.get_scenario(), cluster, player);
  const TimePoint end_time = read_wall_clock();
  stall_meter.stop_probes();
  LoadReport load = player.get_load_meter().make_report();

  print_line("Reading the history back from the controllers");
  read_back_history(cluster, player);
  cluster.stop_processes();
  stall_meter.write_records(deployment.get_output().get_path());
  write_paths(deployment.get_output().get_path(), deployment.get_grid(),
              cluster.get_availability());

  json run = describe_run(deployment.get_scenario(), load);
  run.update({{"start_time_us", to_microseconds(player.get_start_time())},
              {"end_time_us", to_microseconds(end_time)},
              {"armed_after_s", armed_after_s},
              {"process_count", cluster.get_process_count()},
              {"node_cores", list_node_cores(deployment)},
              {"failures", cluster.get_failures()}});
  write_run_description(deployment.get_output().get_path(), run);
  return load;
}

}  // namespace

ExitStatus choose_exit_status(const AuditResult& audit, const LoadReport& load) {
  if (audit.has_passed) {
    return load.shortfalls.empty() ? ExitStatus::passed : ExitStatus::test_bed_failed;
  }
  return audit.is_explained_by_stalls ? ExitStatus::test_bed_failed : ExitStatus::promise_violated;
}

ExitStatus run_scenario(const Scenario& scenario, const std::filesystem::path& output_directory) {
  const TimePoint command_time = read_wall_clock();
  const GridModel grid = build_grid(scenario);
  const OutputDirectory output(output_directory);
  try {
    const LoadReport load = run_cluster(Deployment(scenario, grid, output), command_time);
    const AuditResult audit = audit_run(output.get_path());
    print_line("\n{}", audit.text);
    print_line("Report: {}", write_html_report(output.get_path()).string());
    return choose_exit_status(audit, load);
  } catch (const InputError& error) {
    // The user's input is valid by now, so the file at fault is one of the test bed's.
    throw std::runtime_error(error.what());
  }
}

}  // namespace ras::sim
