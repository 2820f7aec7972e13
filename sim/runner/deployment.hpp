#pragma once

#include <memory>

#include "api_client/api_client.hpp"
#include "provisioning/provisioning.hpp"
#include "sim/emulator/emulator.hpp"
#include "sim/equipment/equipment_config.hpp"
#include "sim/runner/output_directory.hpp"
#include "sim/runner/process.hpp"
#include "sim/scenario/scenario.hpp"

namespace ras::sim {

/// Generates or imports the scenario's grid, and checks the steps against it. Throws InputError.
GridModel build_grid(const Scenario& scenario);

/// The files and addresses of one run's processes. The arguments must outlive it.
class Deployment {
 public:
  /// Provisions every node, and writes grid.json and feeders.jsonl.
  Deployment(const Scenario& scenario, const GridModel& grid, const OutputDirectory& output);

  const Scenario& get_scenario() const { return scenario_; }
  const GridModel& get_grid() const { return grid_; }
  const OutputDirectory& get_output() const { return output_; }
  const AddressPlan& get_plan() const { return emulator_.plan; }
  const EmulatorConfig& get_emulator_config() const { return emulator_; }
  const InitialCredentials& get_credentials() const { return credentials_; }
  EquipmentConfig make_equipment_config() const;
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
  void write_grid_records() const;

  const Scenario& scenario_;
  const GridModel& grid_;
  const OutputDirectory& output_;
  /// Indexed by Role.
  std::array<std::filesystem::path, 3> node_programs_;
  std::filesystem::path own_program_;
  PortReservation ports_;
  EmulatorConfig emulator_;
  InitialCredentials credentials_;
};

}  // namespace ras::sim
