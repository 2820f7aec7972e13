#include "sim/multihost/host_run.hpp"

#include "base/errors.hpp"
#include "sim/multihost/breaker_exchange.hpp"
#include "sim/multihost/host_inventory.hpp"
#include "sim/runner/console_output.hpp"
#include "sim/runner/read_back.hpp"
#include "sim/runner/run_description.hpp"

namespace ras::sim {
namespace {

/// The grid's replicas start this long before scenario time 0.
constexpr Duration max_preparation_time = 15min;
constexpr Duration breaker_exchange_time = 600ms;
/// Every host runs on for this long, so that the controllers keep a quorum while they are read.
constexpr Duration read_back_time = 5s;

/// Each host plays the steps alone, so none may depend on the state of the run.
void check_steps(const Scenario& scenario) {
  for (const Step& step : scenario.steps) {
    const auto* const trip = std::get_if<action::Trip>(&step.action);
    const bool is_supported = (trip != nullptr && trip->selection == TripSelection::listed &&
                               trip->run_down_time == 0s) ||
                              std::holds_alternative<action::Restore>(step.action);
    if (!is_supported || step.alignment != Alignment::none) {
      throw InputError(
          "{}: on several hosts a step must be a restore, or a trip of listed contingencies, "
          "without align",
          step.location);
    }
  }
}

/// Brings the elements' states and operation counts to those of the steps before the time.
void replay_past_steps(const Scenario& scenario, TimePoint start_time, TimePoint time,
                       EquipmentControl& equipment) {
  std::map<ContingencyId, TimePoint> open_elements;
  for (const Step& step : scenario.steps) {
    const auto* const trip = std::get_if<action::Trip>(&step.action);
    if (start_time + step.time >= time) {
      break;
    }
    if (trip == nullptr) {
      for (const auto& [contingency, tripped_at] : std::exchange(open_elements, {})) {
        equipment.count_past_operation(contingency);
      }
      continue;
    }
    for (std::size_t index = 0; index < trip->contingencies.size(); ++index) {
      const Duration offset = index < trip->offsets.size() ? trip->offsets[index] : 0s;
      open_elements.try_emplace(trip->contingencies[index], start_time + step.time + offset);
    }
  }
  for (const auto& [contingency, tripped_at] : open_elements) {
    equipment.trip_element(contingency, tripped_at);
  }
}

HostPart load_host_part(const Scenario& scenario, const GridModel& grid,
                        const HostOptions& options) {
  HostInventory inventory = load_host_inventory(options.inventory, grid,
                                                make_address_plan(grid, scenario.controller_count));
  const auto host = inventory.find_host(options.host);
  if (!host) {
    throw InputError("{}: no host has the name {}", options.inventory.string(), options.host);
  }
  const TimePoint now = read_wall_clock();
  if (now < options.start_time - max_preparation_time ||
      now > options.start_time + scenario.duration) {
    throw InputError("--start-at is {:.0f} s from now; it must be from {:g} s ago to {} s ahead",
                     to_seconds(options.start_time - now), to_seconds(scenario.duration),
                     max_preparation_time / 1s);
  }
  inventory.hosts.own_host = *host;
  return {std::move(inventory.hosts), inventory.master_secret,
          options.start_time - max_preparation_time,
          std::filesystem::absolute(options.data_directory)};
}

}  // namespace

void run_host(const Scenario& scenario, const HostOptions& options,
              const std::filesystem::path& output_directory) {
  check_steps(scenario);
  const GridModel grid = build_grid(scenario);
  const HostPart part = load_host_part(scenario, grid, options);
  const OutputDirectory output(output_directory);
  const Deployment deployment(scenario, grid, output, part);
  Cluster cluster(deployment);
  const BreakerExchange exchange(grid, deployment.get_emulator_config(),
                                 cluster.get_equipment().get_shared_memory_path());

  // A host that loses power never completes its description, so it writes a first one now.
  const TimePoint joined_at = read_wall_clock();
  const TimePoint end_time = options.start_time + scenario.duration;
  const nlohmann::json host_fields = {{"host", options.host},
                                      {"joined_at_us", to_microseconds(joined_at)},
                                      {"start_time_us", to_microseconds(options.start_time)},
                                      {"end_time_us", to_microseconds(end_time)}};
  write_run_description(output.get_path(), host_fields);
  replay_past_steps(scenario, options.start_time, joined_at, cluster.get_equipment());
  // Without the other hosts' breakers, the replica would see a past event with no shed.
  cluster.wait_until([] { return false; }, breaker_exchange_time);
  cluster.start_local_processes();
  cluster.wait_until([] { return false; }, options.start_time - 100ms - read_wall_clock());
  if (joined_at < options.start_time &&
      cluster.get_monitor().get_armed_count() < deployment.count_local_nodes()) {
    cluster.add_failure(fmt::format("host {} was not armed at the start time", options.host));
  }
  cluster.get_monitor().start_recording_alarms();

  StepPlayer player(cluster);
  for (const Step& step : scenario.steps) {
    if (options.start_time + step.time >= joined_at) {
      player.schedule_step(step, options.start_time);
    }
  }
  while (read_wall_clock() < end_time) {
    player.run_once(end_time);
  }
  nlohmann::json description = describe_run(scenario, player.get_load_meter().make_report());
  // The load meter compares this host's telemetry with the whole grid's; the merge judges it.
  description.erase("telemetry_received_per_s");
  description.erase("test_bed_faults");
  player.stop_operator();
  if (deployment.count_local_nodes(Role::controller) > 0) {
    read_back_history(cluster, player);
  }
  cluster.wait_until([] { return false; }, end_time + read_back_time - read_wall_clock());
  cluster.stop_processes();
  description.update(host_fields);
  description.update({{"failures", cluster.get_failures()},
                      {"process_count", cluster.get_started_process_count()}});
  write_run_description(output.get_path(), description);
  print_line("Host {} has finished; merge {} with the other hosts' records", options.host,
             output.get_path().string());
}

}  // namespace ras::sim
