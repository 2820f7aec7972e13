// Times, on virtual time, how long the field is without a new version after the leader is killed.

#include <CLI/CLI.hpp>

#include "base/quantile.hpp"
#include "base/time_units.hpp"
#include "scheme/protocol/timing.hpp"
#include "sim/deterministic/controller_process.hpp"
#include "sim/deterministic/scenario_generator.hpp"
#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr Duration failover_limit = 5s;
constexpr Duration run_timeout = 20s;
constexpr Duration poll_interval = 50ms;

void run_for(World& world, Duration duration) {
  world.scheduler.run_until(world.get_time() + duration);
}

/// Null if there is none.
ControllerProcess* find_leader(World& world) {
  for (std::uint32_t index = 0; index < world.layout.controller_count; ++index) {
    ControllerProcess& process = get_controller_process(world, index);
    if (process.is_running() && process.get_controller()->get_consensus_status().is_ready_leader) {
      return &process;
    }
  }
  return nullptr;
}

/// Every controller's disk stops for disk_stall, at a random time of the failover.
Duration measure_failover(std::uint64_t seed, Duration disk_stall, bool is_verbose) {
  // Only its grid and its network are used.
  const Scenario scenario = parse_scenario(generate_scenario(seed, FaultMix::broad));
  World world(scenario, is_verbose);
  run_for(world, 3 * timing::table_period + world.random.draw_duration(0s, timing::table_period));
  while (find_leader(world) == nullptr && world.get_time() < simulation_start + run_timeout) {
    run_for(world, poll_interval);
  }
  ControllerProcess* const leader = find_leader(world);
  if (leader == nullptr) {
    return run_timeout;
  }
  leader->kill();
  const TimePoint killed_at = world.get_time();
  world.scheduler.schedule_after(world.random.draw_duration(0s, 3s), [&] {
    world.log("every disk stalls");
    for (std::uint32_t index = 0; index < world.layout.controller_count; ++index) {
      get_controller_process(world, index).stall_disk(disk_stall);
    }
  });
  std::set<NodeId> rearmed_nodes;
  TimePoint active_at{};
  world.network.observe_message = [&](const ReceivedMessage& sent) {
    const auto* const heartbeat = std::get_if<Heartbeat>(&sent.message);
    if (heartbeat != nullptr && sent.sender.role != Role::controller &&
        heartbeat->newest_table.snapshot_time > killed_at &&
        rearmed_nodes.insert(sent.sender).second) {
      const TableImage& table = world.committed_tables.at(heartbeat->newest_table.version)->image;
      active_at = std::max({active_at, world.get_time(), table.header.activation_time});
    }
  };
  const std::size_t field_node_count = world.plan.get_node_count() - world.plan.controller_count;
  while (rearmed_nodes.size() < field_node_count && world.get_time() < killed_at + run_timeout) {
    run_for(world, poll_interval);
  }
  return rearmed_nodes.size() < field_node_count ? run_timeout : active_at - killed_at;
}

}  // namespace
}  // namespace ras::sim::deterministic

int main(int argc, char** argv) {
  using namespace ras;
  using namespace ras::sim::deterministic;
  CLI::App app("Times the activation of a new version after the loss of the leader.");
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
  std::uint32_t disk_stall_ms = 0;
  bool is_verbose = false;
  app.add_option("--first-seed", first_seed)->capture_default_str();
  app.add_option("--seeds", seed_count)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--disk-stall-ms", disk_stall_ms, "Every controller's disk stops for this long")
      ->capture_default_str();
  app.add_flag("--verbose", is_verbose, "Print each step");
  CLI11_PARSE(app, argc, argv);

  std::vector<double> times_s;
  std::size_t miss_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const Duration time = measure_failover(seed, disk_stall_ms * 1ms, is_verbose);
    times_s.push_back(to_seconds(time));
    if (time > failover_limit) {
      ++miss_count;
      fmt::print("seed {}: {:.2f} s\n", seed, times_s.back());
    }
  }
  fmt::print("{} failovers: median {:.2f} s, p99 {:.2f} s, maximum {:.2f} s, {} over {} s\n",
             seed_count, select_quantile(times_s, 0.5), select_quantile(times_s, 0.99),
             std::ranges::max(times_s), miss_count, failover_limit / 1s);
  return miss_count == 0 ? 0 : 1;
}
