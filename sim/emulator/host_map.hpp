#pragma once

#include <vector>

#include "net/transport/endpoint.hpp"

namespace ras::sim {

/// Where the nodes of a run on several hosts are. Empty for a run on one host.
struct HostMap {
  /// Traffic class n crosses between hosts on port + n.
  std::vector<Endpoint> endpoints;
  /// The index of each node's host, by node number.
  std::vector<std::uint32_t> node_hosts;
  std::uint32_t own_host = 0;

  bool is_local(std::uint32_t node_number) const {
    return node_hosts.empty() || node_hosts[node_number] == own_host;
  }

  RAS_FIELDS(endpoints, node_hosts, own_host)
};

}  // namespace ras::sim
