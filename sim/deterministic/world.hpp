#pragma once

#include <fmt/core.h>

#include "admin/provisioning/node_setup.hpp"
#include "arming/types/settings.hpp"
#include "controller/state/committed_table.hpp"
#include "sim/deterministic/plant.hpp"
#include "sim/deterministic/process.hpp"
#include "sim/deterministic/random.hpp"
#include "sim/deterministic/shared_decoder.hpp"
#include "sim/deterministic/simulation.hpp"
#include "sim/runner/availability.hpp"
#include "sim/runner/step_schedule.hpp"

namespace ras::sim::deterministic {

/// Everything in one run. Its course depends only on the scenario, which must outlive it.
class World {
 public:
  /// With is_verbose, every record and every step of interest is printed to stdout.
  World(const Scenario& played_scenario, bool prints_steps);
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  TimePoint get_time() const { return scheduler.get_time(); }
  Process& get_process(NodeId node) { return *processes[plan.get_node_number(node)]; }
  /// time_us is the current time, unless the record has it.
  void add_record(const std::string& kind, nlohmann::json record);
  /// Of an event, or with a feeder of one of its trips. Only the first is recorded.
  void record_acknowledgement(const EventId& event, std::optional<ActuatorId> actuator);

  template <typename... Arguments>
  void log(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_verbose) {
      print_log_line(fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  const Scenario& scenario;
  const bool is_verbose;
  std::size_t computation_thread_count = 1;
  Random random;
  Scheduler scheduler;
  /// Scenario time 0, once the substations are armed.
  TimePoint start_time = simulation_start;
  StepSchedule steps;

  // What provisioning gives the nodes.
  const std::shared_ptr<const GridModel> shared_model;
  const GridModel& model;
  const AddressPlan plan;
  const SchemeLayout layout;
  const std::vector<std::vector<UnitConfig>> substation_units = group_units_by_substation(model);
  const std::vector<std::vector<FeederConfig>> substation_feeders =
      group_feeders_by_substation(model);
  const Settings initial_settings;
  const TablePointer provisioned_default;

  Records records;
  AvailabilityHistory availability;
  std::map<Version, TablePointer> committed_tables;
  std::map<TableId, TablePointer> committed_defaults;
  /// The most recent one.
  std::uint32_t leader = 0;
  /// If set, every computation of a controller takes this long, and not a random time.
  std::optional<Duration> computation_time;
  std::set<NodeId> armed_nodes;

  SharedDecoder table_decoder;
  Network network;
  Plant plant;
  /// By node number.
  std::vector<std::unique_ptr<Process>> processes;

 private:
  void print_log_line(std::string_view text) const;

  std::set<std::pair<EventId, std::optional<ActuatorId>>> acknowledged_items_;
};

}  // namespace ras::sim::deterministic
