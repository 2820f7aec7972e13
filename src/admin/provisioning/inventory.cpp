#include "admin/provisioning/inventory.hpp"

#include <algorithm>
#include <set>

#include "admin/registers/name_index.hpp"
#include "config/node_file.hpp"
#include "config/scheme_file.hpp"
#include "config/timing_keys.hpp"
#include "grid/detector_sites.hpp"
#include "grid/measurement_points.hpp"
#include "grid/retirement.hpp"
#include "net/goose/standard_mapping.hpp"
#include "net/transport/toml_endpoints.hpp"

namespace ras {
namespace {

constexpr int inventory_format = 1;
constexpr std::array<std::string_view, 2> side_names = {"A", "B"};

StationLink parse_station_link(const TomlValue& table, Role role) {
  if (!table.find("listen")) {
    return EthernetLink{table.check_keys({"interface", "listen"}).get("interface").as_string()};
  }
  table.check_keys({"listen", "destination"});
  UdpLink link{read_endpoint(table.get("listen"))};
  if (role == Role::substation || table.find("destination")) {
    link.destination = read_endpoint(table.get("destination"));
  }
  return link;
}

/// The groups have consecutive addresses: everyone, controllers, detectors, then each zone.
std::vector<GroupRoute> parse_groups(const TomlValue& value, std::size_t zone_count) {
  std::vector<Destination> groups = {Destination::to_everyone(), Destination::to_controllers(),
                                     Destination::to_detectors()};
  for (ZoneId zone = 0; zone < zone_count; ++zone) {
    groups.push_back(Destination::to_zone(zone));
  }
  PlaneEndpoints endpoints = parse_plane_endpoints(value);
  std::vector<GroupRoute> routes;
  for (const Destination& group : groups) {
    routes.push_back({group, endpoints});
    for (Endpoint& endpoint : endpoints) {
      if (!endpoint.is_multicast()) {
        value.throw_error(fmt::format("includes {}, which is not a multicast address",
                                      format_address(endpoint.address)));
      }
      ++endpoint.address;
    }
  }
  return routes;
}

class InventoryReader {
 public:
  InventoryReader(GridModel& grid, const TomlValue& root)
      : grid_(grid), root_(root), substations_("substation", grid.substations) {}

  DeploymentPlan read_plan() {
    for (const TomlValue& table : root_.get("controller").as_array()) {
      table.check_keys({"listen", "api"});
      add_node(table, {Role::controller, static_cast<std::uint32_t>(api_endpoints_.size())});
      api_endpoints_.push_back(parse_api_endpoint(table.get("api")));
    }
    if (api_endpoints_.empty() || api_endpoints_.size() > max_controller_count) {
      root_.get("controller")
          .throw_error(fmt::format("must have 1 to {} entries", max_controller_count));
    }
    mark_ems_only_substations();
    const auto substation_points = list_substation_points(grid_);
    for (const TomlValue& table : root_.find_array("substation")) {
      table.check_keys({"name", "listen", "station_lan"});
      const SubstationId substation = resolve_substation(table.get("name"));
      if (grid_.substations[substation].is_retired) {
        continue;
      }
      add_node(table, {Role::substation, substation}).station_lan = make_substation_lan_config(
          substation, substation_points[substation],
          parse_station_link(table.get("station_lan"), Role::substation));
    }
    remove_unlisted_sites();
    for (const TomlValue& table : root_.find_array("detector")) {
      const std::uint32_t detector = resolve_detector(table);
      if (is_retired(grid_, {Role::detector, detector})) {
        continue;
      }
      const auto relays = table.find("relays");
      const auto has_voltage = table.find("has_voltage");
      add_node(table, {Role::detector, detector}).station_lan = make_detector_lan_config(
          grid_, detector / 2, parse_station_link(table.get("station_lan"), Role::detector),
          relays ? relays->as_integer<std::size_t>(1, max_relay_count) : max_relay_count,
          has_voltage && has_voltage->as_bool());
    }
    check_completeness();
    return connect_nodes();
  }

 private:
  SubstationId resolve_substation(const TomlValue& name) const {
    const auto ids = substations_.find_ids(name.as_string());
    if (ids.size() != 1) {
      name.throw_error(fmt::format("is '{}', but {} substations of the grid have that name",
                                   name.as_string(), ids.size()));
    }
    return ids.front();
  }

  std::uint32_t resolve_detector(const TomlValue& table) const {
    table.check_keys({"substation", "side", "listen", "station_lan", "relays", "has_voltage"});
    const auto site =
        std::ranges::find(grid_.detector_sites, resolve_substation(table.get("substation")));
    if (site == grid_.detector_sites.end()) {
      table.get("substation").throw_error("has no monitored element");
    }
    const auto* const side =
        std::ranges::find(side_names, fold_name(table.get("side").as_string()), fold_name);
    if (side == side_names.end()) {
      table.get("side").throw_error(R"(must be "A" or "B")");
    }
    return 2 * (site - grid_.detector_sites.begin()) + (side - side_names.begin());
  }

  /// Without the key, check_completeness reports a substation that is not listed.
  void mark_ems_only_substations() {
    const auto uses_ems = root_.find("uses_ems");
    for (Substation& substation : grid_.substations) {
      substation.is_ems_only = uses_ems && uses_ems->as_bool() && !substation.is_retired;
    }
    for (const TomlValue& table : root_.find_array("substation")) {
      grid_.substations[resolve_substation(table.get("name"))].is_ems_only = false;
    }
  }

  /// A line needs detectors at one end only. check_completeness reports a site that must stay.
  void remove_unlisted_sites() {
    std::set<std::uint32_t> listed_sites;
    for (const TomlValue& table : root_.find_array("detector")) {
      listed_sites.insert(resolve_detector(table) / 2);
    }
    for (auto site = static_cast<std::uint32_t>(grid_.detector_sites.size()); site-- > 0;) {
      if (!listed_sites.contains(site) && !is_retired(grid_, {Role::detector, 2 * site})) {
        try_remove_detector_site(grid_, site);
      }
    }
  }

  NodePlan& add_node(const TomlValue& table, NodeId node) {
    const auto [entry, is_new] = nodes_.try_emplace(node, NodePlan{node});
    if (!is_new) {
      table.throw_error(fmt::format("is a second entry for {}", to_string(node)));
    }
    NodePlan& plan = entry->second;
    plan.wan.listen = parse_plane_endpoints(table.get("listen"));
    for (Endpoint endpoint : plan.wan.listen) {
      for (std::size_t offset = 0; offset < traffic_class_count; ++offset, ++endpoint.port) {
        if (!used_endpoints_.insert(endpoint).second) {
          table.get("listen").throw_error(
              fmt::format("needs {}, which is taken; each endpoint uses {} consecutive ports",
                          to_string(endpoint), traffic_class_count));
        }
      }
    }
    const std::string name = to_string(node);
    const auto data_directory = root_.find("data_directory");
    plan.data_directory = data_directory ? data_directory->as_string()
                                         : "/var/lib/ras-" + name.substr(0, name.find(':'));
    return plan;
  }

  bool is_missing(NodeId node) const { return !nodes_.contains(node) && !is_retired(grid_, node); }

  void check_completeness() const {
    for (SubstationId substation = 0; substation < grid_.substations.size(); ++substation) {
      if (is_missing({Role::substation, substation})) {
        root_.throw_error(fmt::format("has no [[substation]] with name = {}",
                                      quote_toml(grid_.substations[substation].name)));
      }
    }
    for (std::uint32_t detector = 0; detector < 2 * grid_.detector_sites.size(); ++detector) {
      if (is_missing({Role::detector, detector})) {
        root_.throw_error(
            fmt::format("has no [[detector]] with substation = {} and side = \"{}\"",
                        quote_toml(grid_.substations[grid_.detector_sites[detector / 2]].name),
                        side_names.at(detector % 2)));
      }
    }
  }

  DeploymentPlan connect_nodes() {
    const auto multicast = root_.find("multicast_groups");
    const auto groups =
        multicast ? parse_groups(*multicast, grid_.zones.size()) : std::vector<GroupRoute>{};
    WanConfig all_peers;
    WanConfig substation_peers;
    for (const auto& [node, plan] : nodes_) {
      add_peer(all_peers, node, plan.wan.listen);
      if (node.role != Role::substation) {
        add_peer(substation_peers, node, plan.wan.listen);
      }
    }
    DeploymentPlan deployment{.api_endpoints = api_endpoints_, .timing = parse_timing_table(root_)};
    for (auto& [node, plan] : nodes_) {
      const bool is_substation = node.role == Role::substation;
      plan.wan.multicast = multicast.has_value();
      plan.wan.unicast_rate_mbit_s = parse_unicast_rate(root_);
      plan.wan.peers = is_substation ? substation_peers.peers : all_peers.peers;
      for (const GroupRoute& route : groups) {
        if (route.group.kind != Destination::Kind::zone || node.role == Role::controller ||
            (is_substation && route.group.zone == grid_.substations[node.index].zone)) {
          plan.wan.groups.push_back(route);
        }
      }
      if (node.role == Role::controller && !multicast) {
        std::ranges::transform(grid_.substations, std::back_inserter(plan.wan.substation_zones),
                               &Substation::zone);
      }
      deployment.nodes.push_back(std::move(plan));
    }
    return deployment;
  }

  GridModel& grid_;
  TomlValue root_;
  NameIndex substations_;
  std::map<NodeId, NodePlan> nodes_;
  std::vector<ApiEndpoint> api_endpoints_;
  std::set<Endpoint> used_endpoints_;
};

std::string format_example_listen(Role role, std::uint32_t index) {
  const auto make_endpoint = [&](std::uint32_t plane) {
    return Endpoint{
        make_address(10, 10 + 10 * plane + static_cast<std::uint32_t>(role), 0, 1) + index, 7400};
  };
  return "listen = " + format_plane_endpoints({make_endpoint(0), make_endpoint(1)});
}

}  // namespace

DeploymentPlan load_inventory(const std::filesystem::path& path, GridModel& grid) {
  const TomlFile file(path);
  file.check_format(inventory_format);
  const TomlValue root = file.get_root().check_keys(
      {"format", "multicast_groups", "unicast_rate_mbit_s", "data_directory", "uses_ems", "timing",
       "controller", "substation", "detector"});
  return InventoryReader(grid, root).read_plan();
}

std::string format_inventory_template(const GridModel& grid) {
  constexpr std::uint32_t controller_count = 5;
  constexpr std::string_view station_lan = R"(station_lan = { interface = "eth2" })";
  std::string text = fmt::format(
      "format = {}\n# The first of {} consecutive groups on each plane. Omit the key for unicast.\n"
      "multicast_groups = [\"239.10.0.1:7400\", \"239.20.0.1:7400\"]\n",
      inventory_format, 3 + grid.zones.size());
  text +=
      "# With true, a substation that is not listed has no node, and the EMS measures "
      "it.\nuses_ems = false\n";
  text += "\n" + format_timing_table({});
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    text += fmt::format("\n[[controller]]\n{}\napi = \"10.30.0.{}:8443\"\n",
                        format_example_listen(Role::controller, index), index + 1);
  }
  for (std::uint32_t index = 0; index < 2 * grid.detector_sites.size(); ++index) {
    text += fmt::format("\n[[detector]]\nsubstation = {}\nside = \"{}\"\n{}\n{}\n",
                        quote_toml(grid.substations[grid.detector_sites[index / 2]].name),
                        side_names.at(index % 2), format_example_listen(Role::detector, index),
                        station_lan);
  }
  for (std::uint32_t index = 0; index < grid.substations.size(); ++index) {
    text += fmt::format("\n[[substation]]\nname = {}\n{}\n{}\n",
                        quote_toml(grid.substations[index].name),
                        format_example_listen(Role::substation, index), station_lan);
  }
  return text;
}

}  // namespace ras
