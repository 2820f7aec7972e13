#include "config/scheme_file.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "config/timing_keys.hpp"

namespace ras {
namespace {

constexpr int scheme_file_format = 1;
/// The envelope carries a node's index in 16 bits.
constexpr std::uint32_t max_node_count = 65536;
/// Indexed by Destination::Kind.
constexpr std::array<std::string_view, 5> group_names = {"", "everyone", "controllers", "detectors",
                                                         "zone"};

SchemeLayout parse_layout(const TomlValue& table) {
  table.check_keys({"controller_count", "detector_count", "feeder_count", "contingency_sites",
                    "remote_sites", "model_revision", "retired_sites", "retired_contingencies",
                    "substation_count", "generator_count", "branch_count"});
  SchemeLayout layout{table.get("controller_count").as_integer(1U, max_controller_count),
                      table.get("detector_count").as_integer(0U, max_node_count),
                      table.get("feeder_count").as_integer(0U, 1'000'000U),
                      {}};
  const auto parse_site = [&](const TomlValue& value) {
    const auto site = value.as_integer<std::uint32_t>();
    if (site >= layout.detector_count / 2) {
      value.throw_error(
          fmt::format("has site {}, but detector_count is {}", site, layout.detector_count));
    }
    return site;
  };
  for (const TomlValue& value : table.get("contingency_sites").as_array()) {
    layout.contingency_sites.push_back(parse_site(value));
  }
  for (const TomlValue& remote : table.find_array("remote_sites")) {
    remote.check_keys({"contingency", "site"});
    layout.remote_sites[remote.get("contingency").as_integer<ContingencyId>()] =
        parse_site(remote.get("site"));
  }
  if (const auto revision = table.find("model_revision")) {
    layout.model_revision = revision->as_integer<std::uint32_t>();
  }
  std::ranges::transform(table.find_array("retired_sites"),
                         std::back_inserter(layout.retired_sites), parse_site);
  for (const TomlValue& value : table.find_array("retired_contingencies")) {
    layout.retired_contingencies.push_back(value.as_integer<ContingencyId>());
  }
  const auto parse_count = [&](std::string_view key) {
    const auto value = table.find(key);
    return value ? value->as_integer<std::uint32_t>() : UINT32_MAX;
  };
  layout.substation_count = parse_count("substation_count");
  layout.generator_count = parse_count("generator_count");
  layout.branch_count = parse_count("branch_count");
  std::ranges::sort(layout.retired_sites);
  std::ranges::sort(layout.retired_contingencies);
  return layout;
}

PeerRange parse_peer(const TomlValue& table) {
  table.check_keys({"first", "count", "endpoints"});
  return {parse_node(table.get("first")), table.get("count").as_integer(1U, max_node_count),
          parse_plane_endpoints(table.get("endpoints"))};
}

GroupRoute parse_group(const TomlValue& table) {
  table.check_keys({"group", "zone", "endpoints"});
  const auto* const name =
      std::find(group_names.begin() + 1, group_names.end(), table.get("group").as_string());
  if (name == group_names.end()) {
    table.get("group").throw_error("must be everyone, controllers, detectors or zone");
  }
  Destination group{static_cast<Destination::Kind>(name - group_names.begin())};
  if (group.kind == Destination::Kind::zone) {
    group.zone = table.get("zone").as_integer<ZoneId>();
  }
  return {group, parse_plane_endpoints(table.get("endpoints"))};
}

WanConfig parse_wan(const TomlValue& table) {
  table.check_keys({"multicast", "peers", "groups", "substation_zones", "feeder_substations",
                    "unicast_rate_mbit_s"});
  WanConfig wan;
  wan.multicast = table.get("multicast").as_bool();
  for (const TomlValue& peer : table.get("peers").as_array()) {
    wan.peers.push_back(parse_peer(peer));
  }
  for (const TomlValue& group : table.find_array("groups")) {
    wan.groups.push_back(parse_group(group));
  }
  for (const TomlValue& zone : table.find_array("substation_zones")) {
    wan.substation_zones.push_back(zone.as_integer<ZoneId>());
  }
  for (const TomlValue& value : table.find_array("feeder_substations")) {
    wan.feeder_substations.push_back(value.as_integer<SubstationId>());
    if (wan.feeder_substations.back() >= count_peers(wan, Role::substation)) {
      value.throw_error(
          fmt::format("has substation {}, which is not in peers", wan.feeder_substations.back()));
    }
  }
  wan.unicast_rate_mbit_s = parse_unicast_rate(table);
  return wan;
}

std::string format_group(const GroupRoute& route) {
  const bool is_zone = route.group.kind == Destination::Kind::zone;
  return fmt::format("  {{ group = \"{}\", {}endpoints = {} }},\n",
                     group_names.at(static_cast<std::size_t>(route.group.kind)),
                     is_zone ? fmt::format("zone = {}, ", route.group.zone) : "",
                     format_plane_endpoints(route.endpoints));
}

}  // namespace

NodeId parse_node(const TomlValue& value) {
  const auto node = parse_node_id(value.as_string());
  if (!node || node->index >= max_node_count) {
    value.throw_error(
        fmt::format("is '{}', not a node such as \"substation:17\"", value.as_string()));
  }
  return *node;
}

PlaneEndpoints parse_plane_endpoints(const TomlValue& value) {
  const std::vector<TomlValue> elements = value.as_array();
  if (elements.size() != plane_count) {
    value.throw_error("must have two endpoints, for planes A and B");
  }
  PlaneEndpoints endpoints;
  for (std::size_t plane = 0; plane < plane_count; ++plane) {
    const auto endpoint = parse_endpoint(elements[plane].as_string());
    if (!endpoint || endpoint->port > UINT16_MAX + 1 - traffic_class_count) {
      value.throw_error(fmt::format("has '{}', not an endpoint such as \"10.0.0.1:7400\"",
                                    elements[plane].as_string()));
    }
    endpoints[plane] = *endpoint;
  }
  return endpoints;
}

double parse_unicast_rate(const TomlValue& table) {
  const auto rate = table.find("unicast_rate_mbit_s");
  return rate ? rate->as_number(min_unicast_rate_mbit_s, max_unicast_rate_mbit_s)
              : default_unicast_rate_mbit_s;
}

std::string format_plane_endpoints(const PlaneEndpoints& endpoints) {
  return fmt::format(R"(["{}", "{}"])", to_string(endpoints[0]), to_string(endpoints[1]));
}

SchemeFile load_scheme_file(const std::filesystem::path& path) {
  const TomlFile file(path);
  file.check_format(scheme_file_format);
  const TomlValue root =
      file.get_root().check_keys({"format", "deployment_id", "timing", "layout", "wan"});
  SchemeFile scheme{parse_layout(root.get("layout")), parse_wan(root.get("wan"))};
  scheme.layout.timing = parse_timing_table(root);
  if (const auto id = root.find("deployment_id")) {
    scheme.layout.deployment_id = id->as_integer<std::uint32_t>(0, INT32_MAX);
  }
  return scheme;
}

std::string format_scheme_file(const SchemeLayout& layout, const WanConfig& wan) {
  std::string remote_sites;
  for (const auto& [contingency, site] : layout.remote_sites) {
    remote_sites += fmt::format("  {{ contingency = {}, site = {} }},\n", contingency, site);
  }
  std::string text = fmt::format(
      "format = {}\ndeployment_id = {}\n\n{}\n"
      "[layout]\ncontroller_count = {}\ndetector_count = {}\nfeeder_count = {}\n"
      "substation_count = {}\ngenerator_count = {}\nbranch_count = {}\n"
      "contingency_sites = [{}]\nremote_sites = [\n{}]\n"
      "model_revision = {}\nretired_sites = [{}]\nretired_contingencies = [{}]\n"
      "\n[wan]\nmulticast = {}\nsubstation_zones = [{}]\n"
      "feeder_substations = [{}]\nunicast_rate_mbit_s = {}\npeers = [\n",
      scheme_file_format, layout.deployment_id, format_timing_table(layout.timing),
      layout.controller_count, layout.detector_count, layout.feeder_count, layout.substation_count,
      layout.generator_count, layout.branch_count, fmt::join(layout.contingency_sites, ", "),
      remote_sites, layout.model_revision, fmt::join(layout.retired_sites, ", "),
      fmt::join(layout.retired_contingencies, ", "), wan.multicast,
      fmt::join(wan.substation_zones, ", "), fmt::join(wan.feeder_substations, ", "),
      wan.unicast_rate_mbit_s);
  for (const PeerRange& peer : wan.peers) {
    text += fmt::format("  {{ first = \"{}\", count = {}, endpoints = {} }},\n",
                        to_string(peer.first), peer.count, format_plane_endpoints(peer.endpoints));
  }
  text += "]\ngroups = [\n";
  for (const GroupRoute& route : wan.groups) {
    text += format_group(route);
  }
  return text + "]\n";
}

}  // namespace ras
