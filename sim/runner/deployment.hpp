#pragma once

#include <memory>

#include "admin/client/api_client.hpp"
#include "admin/provisioning/provisioning.hpp"
#include "grid/retirement.hpp"
#include "sim/emulator/emulator.hpp"
#include "sim/equipment/equipment_config.hpp"
#include "sim/runner/output_directory.hpp"
#include "sim/runner/process.hpp"
#include "sim/scenario/scenario.hpp"

namespace ras::sim {

/// Generates or imports the scenario's grid, and checks the steps against it. Throws InputError.
GridModel build_grid(const Scenario& scenario);

Settings make_initial_settings(const Scenario& scenario, const GridModel& grid);

AddressPlan make_address_plan(const GridModel& grid, std::uint32_t controller_count,
                              std::uint16_t base_port = 0);

/// Writes grid.json and feeders.jsonl.
void write_grid_records(const GridModel& grid, const std::filesystem::path& directory);

/// What makes a deployment one part of a run on several hosts.
struct HostPart {
  HostMap hosts;
  SecretKey master_secret{};
  TimePoint grid_started_at{};
  /// Holds the nodes' data directories.
  std::filesystem::path data_directory;
};

/// The files and addresses of one run's processes. The arguments must outlive it.
class Deployment {
 public:
  /// Provisions every node, and writes grid.json and feeders.jsonl.
  Deployment(const Scenario& scenario, const GridModel& grid, const OutputDirectory& output,
             std::optional<HostPart> part = {});

  const Scenario& get_scenario() const { return scenario_; }
  const GridModel& get_grid() const { return grid_; }
  const OutputDirectory& get_output() const { return output_; }
  const AddressPlan& get_plan() const { return emulator_.plan; }
  const EmulatorConfig& get_emulator_config() const { return emulator_; }
  const InitialCredentials& get_credentials() const { return credentials_; }
  bool has_other_hosts() const { return part_.has_value(); }
  /// Whether this host runs the node. None runs a retired one.
  bool is_local(NodeId node) const {
    return !is_retired(grid_, node) && emulator_.hosts.is_local(get_plan().get_node_number(node));
  }
  std::size_t count_local_nodes(std::optional<Role> role = {}) const;

  EquipmentConfig make_equipment_config() const;
  /// The URL of a controller on another host is empty.
  std::vector<ApiClientOptions> make_api_options() const;

  /// The output of provisioning.
  std::filesystem::path get_path() const { return output_.get_cluster_path() / "deployment"; }
  std::filesystem::path get_data_path(NodeId node) const;
  /// A file of the test bed, which no node reads.
  std::filesystem::path get_test_bed_path(const std::string& name) const;

  ProcessCommand make_node_command(NodeId node) const;
  /// Runs `ras-sim SUBCOMMAND --config FILE [--index N]`.
  ProcessCommand make_test_bed_command(const std::string& subcommand,
                                       const std::filesystem::path& config_file,
                                       std::optional<std::uint32_t> index = {}) const;

 private:
  DeploymentPlan make_deployment_plan() const;
  ApiEndpoint get_api_endpoint(std::uint32_t controller) const;
  std::optional<int> find_core(NodeId node) const;

  const Scenario& scenario_;
  const GridModel& grid_;
  const OutputDirectory& output_;
  const std::optional<HostPart> part_;
  /// Indexed by Role.
  std::array<std::filesystem::path, 3> node_programs_;
  std::filesystem::path own_program_;
  PortReservation ports_;
  EmulatorConfig emulator_;
  InitialCredentials credentials_;
};

}  // namespace ras::sim
