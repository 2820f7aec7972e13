#include "sim/multihost/host_inventory.hpp"

#include <algorithm>

#include "base/errors.hpp"
#include "base/files.hpp"
#include "scheme/protocol/digest.hpp"

namespace ras::sim {
namespace {

constexpr int inventory_format = 1;
constexpr std::size_t min_secret_size = 16;

constexpr std::uint32_t no_host = UINT32_MAX;

/// The host of each ID that the hosts' arrays at the key list; no_host for the others.
std::vector<std::uint32_t> read_owners(const TomlValue& root, std::string_view key,
                                       std::size_t id_count) {
  std::vector<std::uint32_t> owners(id_count, no_host);
  std::uint32_t host = 0;
  for (const TomlValue& table : root.find_array("host")) {
    for (const TomlValue& id : table.find_array(key)) {
      if (std::exchange(owners[id.as_integer<std::size_t>(0, id_count - 1)], host) != no_host) {
        id.throw_error("lists an ID that already has a host");
      }
    }
    ++host;
  }
  return owners;
}

std::uint32_t get_owner(const TomlValue& root, std::string_view key,
                        std::span<const std::uint32_t> owners, std::size_t id) {
  if (owners[id] == no_host) {
    root.throw_error(fmt::format("has no host with {} in its {}", id, key));
  }
  return owners[id];
}

SecretKey read_secret(const TomlValue& value) {
  if (value.as_string().size() < min_secret_size) {
    value.throw_error(fmt::format("must have at least {} characters", min_secret_size));
  }
  SecretKey secret{};
  std::ranges::copy(compute_digest(as_byte_view(value.as_string())), secret.begin());
  return secret;
}

}  // namespace

std::optional<std::uint32_t> HostInventory::find_host(std::string_view name) const {
  const auto found = std::ranges::find(names, name);
  return found == names.end() ? std::nullopt
                              : std::optional(static_cast<std::uint32_t>(found - names.begin()));
}

HostInventory load_host_inventory(const std::filesystem::path& path, const GridModel& grid,
                                  const AddressPlan& plan) {
  const TomlFile file(path);
  file.check_format(inventory_format);
  const TomlValue root = file.get_root();
  root.check_keys({"format", "secret", "host"});
  HostInventory inventory{.master_secret = read_secret(root.get("secret"))};
  for (const TomlValue& host : root.find_array("host")) {
    host.check_keys({"name", "address", "controllers", "zones", "substations"});
    if (inventory.find_host(host.get("name").as_string())) {
      host.get("name").throw_error("is the name of an earlier host");
    }
    const auto endpoint = parse_endpoint(host.get("address").as_string());
    if (!endpoint) {
      host.get("address").throw_error("must be an IPv4 address and a port, such as 192.0.2.1:7500");
    }
    inventory.names.push_back(host.get("name").as_string());
    inventory.hosts.endpoints.push_back(*endpoint);
  }
  const auto controller_hosts = read_owners(root, "controllers", plan.controller_count);
  const auto zone_hosts = read_owners(root, "zones", grid.zones.size());
  const auto substation_hosts = read_owners(root, "substations", grid.substations.size());
  for (std::uint32_t number = 0; number < plan.get_node_count(); ++number) {
    const NodeId node = plan.get_node(number);
    if (node.role == Role::controller) {
      inventory.hosts.node_hosts.push_back(
          get_owner(root, "controllers", controller_hosts, node.index));
      continue;
    }
    const SubstationId substation =
        node.role == Role::detector ? grid.detector_sites[node.index / 2] : node.index;
    inventory.hosts.node_hosts.push_back(
        substation_hosts[substation] != no_host
            ? substation_hosts[substation]
            : get_owner(root, "zones", zone_hosts, grid.substations[substation].zone));
  }
  return inventory;
}

}  // namespace ras::sim
