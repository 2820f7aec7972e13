#include "sim/runner/deployment.hpp"

#include "admin/provisioning/deployment_directory.hpp"
#include "admin/provisioning/deployment_users.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "config/file_names.hpp"
#include "grid/grid_file.hpp"
#include "grid/import/case_import.hpp"
#include "grid/measurement_points.hpp"
#include "net/goose/standard_mapping.hpp"
#include "sim/emulator/placement.hpp"
#include "sim/equipment/record_file.hpp"
#include "sim/runner/console_output.hpp"
#include "sim/scenario/commissioned_scheme.hpp"

namespace ras::sim {
namespace {

// Offsets into the run's block of ports.
constexpr std::uint16_t node_lan_port = AddressPlan::wan_port_count;
constexpr std::uint16_t equipment_lan_port = node_lan_port + 1;
constexpr std::uint16_t first_api_port = equipment_lan_port + 1;

GridModel import_grid(const Scenario& scenario) {
  const GridSize& size = scenario.grid_size;
  ImportedGrid imported =
      import_case(*scenario.case_path, {.feeder_count = size.feeder_count,
                                        .contingency_count = size.contingency_count,
                                        .zone_count = size.zone_count,
                                        .is_stressed = scenario.is_case_stressed,
                                        .overrides = scenario.case_overrides});
  for (const std::string& note : imported.notes) {
    print_line("{}: {}", scenario.case_path->filename().string(), note);
  }
  return std::move(imported.model);
}

GridModel copy_commissioned_grid(const CommissionedScheme& scheme) {
  for (const std::string& note : scheme.notes) {
    print_line("{}", note);
  }
  return scheme.grid;
}

GridModel generate_scenario_grid(const Scenario& scenario) {
  try {
    return generate_grid(scenario.grid_size, scenario.seed);
  } catch (const InputError& error) {
    throw InputError("{}: {}", scenario.grid_location, error.what());
  }
}

StationLanConfig make_station_lan(const GridModel& grid, const AddressPlan& plan, NodeId node,
                                  const std::vector<std::vector<PointId>>& substation_points) {
  const std::uint32_t address = plan.get_listen_endpoints(node)[0].address;
  const UdpLink link{{address, static_cast<std::uint16_t>(plan.base_port + node_lan_port)},
                     {address, static_cast<std::uint16_t>(plan.base_port + equipment_lan_port)}};
  if (node.role != Role::substation) {
    return make_detector_lan_config(grid, node.index / 2, link);
  }
  StationLanConfig config =
      make_substation_lan_config(node.index, substation_points[node.index], link);
  for (Subscription& subscription : config.subscriptions) {
    for (PointMapping& mapping : subscription.points) {
      if (mapping.point.kind == PointKind::feeder) {
        mapping.operation_count = subscription.member_count++;
      }
    }
  }
  return config;
}

}  // namespace

GridModel build_grid(const Scenario& scenario) {
  GridModel grid = scenario.scheme      ? copy_commissioned_grid(*scenario.scheme)
                   : scenario.case_path ? import_grid(scenario)
                                        : generate_scenario_grid(scenario);
  register_units(scenario.unit_registration, grid);
  for (const Step& step : scenario.steps) {
    check_step_ids(step, grid, scenario.controller_count);
  }
  return grid;
}

Settings make_initial_settings(const Scenario& scenario, const GridModel& grid) {
  return scenario.scheme ? scenario.scheme->settings : make_default_settings(grid);
}

AddressPlan make_address_plan(const GridModel& grid, std::uint32_t controller_count,
                              std::uint16_t base_port) {
  AddressPlan plan{base_port, controller_count,
                   static_cast<std::uint32_t>(2 * grid.detector_sites.size())};
  for (const Substation& substation : grid.substations) {
    plan.substation_zones.push_back(substation.zone);
  }
  return plan;
}

void write_grid_records(const GridModel& grid, const std::filesystem::path& directory) {
  save_grid(grid, directory / "grid.json");
  RecordFile feeders(directory, "feeders.jsonl");
  for (FeederId feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    feeders.add_record({{"feeder", feeder},
                        {"substation", grid.get_feeder_substation(feeder)},
                        {"zone", grid.get_feeder_zone(feeder)}});
  }
  feeders.flush_records();
}

Deployment::Deployment(const Scenario& scenario, const GridModel& grid,
                       const OutputDirectory& output, std::optional<HostPart> part)
    : scenario_(scenario),
      grid_(grid),
      output_(output),
      part_(std::move(part)),
      node_programs_{find_installed_file("ras-controller"), find_installed_file("ras-detector"),
                     find_installed_file("ras-substation")},
      own_program_(find_installed_file("ras-sim")),
      emulator_{make_address_plan(grid, scenario.controller_count, ports_.get_base_port()),
                scenario.network, scenario.seed, part_ ? part_->hosts : HostMap{},
                output.get_path() / "drops.jsonl"} {
  std::filesystem::create_directory(get_test_bed_path(""));
  print_line("Provisioning {} controllers, {} detectors and {} substations ({} feeders, seed {})",
             scenario.controller_count, get_plan().detector_count, grid.substations.size(),
             grid.feeders.size(), scenario.seed);
  write_grid_records(grid, output.get_path());
  credentials_ = provision_deployment(grid, make_initial_settings(scenario, grid),
                                      make_deployment_plan(), get_path());
  if (part_) {
    // Each host has its own token. With a revision, the newest file would revoke the others.
    UsersFile users = load_deployment_users(get_path());
    users.revision = 0;
    for (NodeId node{Role::controller, 0}; node.index < scenario.controller_count; ++node.index) {
      write_file_durably(ras::get_node_directory(get_path(), node) / file_names::users,
                         as_byte_view(format_users_file(users)));
    }
  }
}

DeploymentPlan Deployment::make_deployment_plan() const {
  const auto unicast_rate = scenario_.find_unicast_rate_mbit_s();
  const auto substation_points = list_substation_points(grid_);
  DeploymentPlan deployment{.timing = scenario_.timing,
                            .output_switch = {.is_monitor_only = scenario_.is_monitor_only}};
  for (std::uint32_t number = 0; number < get_plan().get_node_count(); ++number) {
    const NodeId node = get_plan().get_node(number);
    if (is_retired(grid_, node)) {
      continue;
    }
    deployment.nodes.push_back({node, get_plan().make_wan_config(node, !unicast_rate)});
    deployment.nodes.back().wan.unicast_rate_mbit_s =
        unicast_rate.value_or(default_unicast_rate_mbit_s);
    if (part_) {
      deployment.master_secret = part_->master_secret;
      deployment.nodes.back().data_directory = get_data_path(node);
    }
    if (node.role == Role::controller) {
      deployment.api_endpoints.push_back(get_api_endpoint(node.index));
    } else {
      deployment.nodes.back().station_lan =
          make_station_lan(grid_, get_plan(), node, substation_points);
    }
  }
  return deployment;
}

std::size_t Deployment::count_local_nodes(std::optional<Role> role) const {
  std::size_t count = 0;
  for (std::uint32_t number = 0; number < get_plan().get_node_count(); ++number) {
    const NodeId node = get_plan().get_node(number);
    count += is_local(node) && node.role == role.value_or(node.role) ? 1 : 0;
  }
  return count;
}

ApiEndpoint Deployment::get_api_endpoint(std::uint32_t controller) const {
  return {"127.0.0.1",
          static_cast<std::uint16_t>(ports_.get_base_port() + first_api_port + controller)};
}

std::vector<ApiClientOptions> Deployment::make_api_options() const {
  std::vector<ApiClientOptions> options;
  options.reserve(scenario_.controller_count);
  for (std::uint32_t controller = 0; controller < scenario_.controller_count; ++controller) {
    const bool has_url = is_local({Role::controller, controller});
    options.push_back({has_url ? get_api_endpoint(controller).get_url() : "", credentials_.ca_file,
                       credentials_.token});
  }
  return options;
}

EquipmentConfig Deployment::make_equipment_config() const {
  return {.grid_file = output_.get_path() / "grid.json",
          .deployment_directory = get_path(),
          .record_directory = output_.get_path(),
          .seed = scenario_.seed,
          .load_drift_percent_per_s = scenario_.load_drift_percent_per_s,
          .telemetry_per_s = scenario_.telemetry_per_s,
          .telemetry_skew = scenario_.telemetry_skew,
          .started_at = part_ ? std::optional(part_->grid_started_at) : std::nullopt,
          .timing = scenario_.timing,
          .is_pickup_dispatched = scenario_.is_pickup_dispatched};
}

std::filesystem::path Deployment::get_data_path(NodeId node) const {
  return part_ ? get_node_directory(part_->data_directory, node)
               : get_node_directory(get_path(), node) / NodePlan().data_directory;
}

std::filesystem::path Deployment::get_test_bed_path(const std::string& name) const {
  return output_.get_cluster_path() / "test_bed" / name;
}

std::optional<int> Deployment::find_core(NodeId node) const {
  // Without multicast a detector sends for tens of milliseconds, while its core's nodes would wait.
  if (node.role == Role::controller ||
      (node.role == Role::detector && !scenario_.has_multicast_throughout())) {
    return std::nullopt;
  }
  return get_home_core(get_plan().get_node_number(node));
}

ProcessCommand Deployment::make_node_command(NodeId node) const {
  const std::filesystem::path directory = get_node_directory(get_path(), node);
  return {.arguments = {node_programs_.at(static_cast<std::size_t>(node.role)), "--config",
                        directory / file_names::node},
          .error_file = directory / "stderr.log",
          .core = find_core(node)};
}

ProcessCommand Deployment::make_test_bed_command(const std::string& subcommand,
                                                 const std::filesystem::path& config_file,
                                                 std::optional<std::uint32_t> index) const {
  ProcessCommand command{{own_program_, subcommand, "--config", config_file}};
  if (index) {
    command.arguments.insert(command.arguments.end(), {"--index", std::to_string(*index)});
    command.core = find_core(subcommand == "relay" ? NodeId{Role::detector, 2 * *index}
                                                   : NodeId{Role::substation, *index});
  }
  command.error_file = get_test_bed_path(fmt::format("{}-{}.log", subcommand, index.value_or(0)));
  return command;
}

}  // namespace ras::sim
