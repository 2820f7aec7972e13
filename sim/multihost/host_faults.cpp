#include "sim/multihost/host_faults.hpp"

#include <algorithm>

#include "base/time_units.hpp"

namespace ras::sim {
namespace {

constexpr int faults_format = 1;
constexpr std::array<std::string_view, 4> declared_actions = {"kill", "power_loss", "partition",
                                                              "heal"};

}  // namespace

std::vector<HostFault> load_host_faults(const std::filesystem::path& path,
                                        const HostInventory& inventory) {
  const TomlFile file(path);
  file.check_format(faults_format);
  std::vector<HostFault> faults;
  for (const TomlValue& table :
       file.get_root().check_keys({"format", "fault"}).find_array("fault")) {
    table.check_keys({"time_s", "action", "hosts"});
    const std::chrono::duration<double> time(table.get("time_s").as_number(0, 1e10));
    HostFault& fault = faults.emplace_back(
        HostFault{TimePoint(std::chrono::round<Duration>(time)), table.get("action").as_string()});
    if (std::ranges::count(declared_actions, fault.action) == 0) {
      table.get("action").throw_error("must be kill, power_loss, partition or heal");
    }
    if (fault.action == "heal") {
      continue;
    }
    for (const TomlValue& name : table.get("hosts").as_array()) {
      const auto host = inventory.find_host(name.as_string());
      if (!host) {
        name.throw_error("names a host that is not in the inventory");
      }
      fault.hosts.push_back(*host);
    }
  }
  return faults;
}

nlohmann::json apply_host_fault(const HostFault& fault, const HostMap& hosts, NetworkModel& network,
                                AvailabilityHistory& availability) {
  nlohmann::json step = {{"time_us", to_microseconds(fault.time)},
                         {"action", fault.action},
                         {"nodes", nlohmann::json::array()}};
  Partition sides;
  for (std::uint32_t number = 0; number < hosts.node_hosts.size(); ++number) {
    const NodeId node = network.get_plan().get_node(number);
    if (std::ranges::count(fault.hosts, hosts.node_hosts[number]) > 0) {
      sides.nodes.push_back(node);
      step["nodes"].push_back(to_string(node));
    } else if (fault.action == "partition") {
      sides.others.push_back(node);
      step["from"].push_back(to_string(node));
    }
  }
  if (fault.action == "partition") {
    network.add_partition(sides);
  } else if (fault.action == "heal") {
    network.remove_partitions();
  } else {
    for (const NodeId node : sides.nodes) {
      availability.record_node(node, fault.action == "restart", fault.time);
    }
  }
  availability.record_network(network, fault.time);
  return step;
}

}  // namespace ras::sim
