#pragma once

#include "config/node_config.hpp"

namespace ras {

/// Marks the node's data directory with its deployment_id. Throws InputError, and changes nothing,
/// if it has another deployment's mark, or is another field node's. A directory without a mark is
/// adopted. Returns whether it had the mark, so that the node has run before. A substation also
/// checks its FirstFeeders, and stores them if the directory was empty.
bool claim_data_directory(const NodeConfig& config);

/// Whether claim_data_directory has been called for the directory.
bool has_deployment_mark(const NodeConfig& config);

}  // namespace ras
