#pragma once

// The layout of a provisioned deployment; docs/reference/configuration.md describes it.

#include <filesystem>
#include <vector>

#include "base/file_descriptor.hpp"
#include "base/ids.hpp"

namespace ras {

/// "DEPLOYMENT/nodes/substation-17", which holds node.toml.
std::filesystem::path get_node_directory(const std::filesystem::path& deployment, NodeId node);

/// Holds the master secrets, the users and the key of the certificate authority.
std::filesystem::path get_authority_directory(const std::filesystem::path& deployment);

/// Excludes other processes' changes of keys and users until the result is destroyed. Throws
/// InputError if the directory is no deployment.
FileDescriptor lock_deployment(const std::filesystem::path& deployment);

/// The number of nodes of each role.
struct NodeCounts {
  std::uint32_t controllers = 0;
  std::uint32_t detectors = 0;
  std::uint32_t substations = 0;

  /// In ascending order.
  std::vector<NodeId> list_nodes() const;
};

/// Reads the authority's deployment.toml. Throws InputError.
NodeCounts load_node_counts(const std::filesystem::path& deployment);
void save_node_counts(const std::filesystem::path& deployment, const NodeCounts& counts);

}  // namespace ras
