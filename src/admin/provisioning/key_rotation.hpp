#pragma once

// The keys of a deployment. A rotation has three steps, and every node must have loaded one before
// any node loads the next. Two nodes are then at most one step apart, and each accepts what the
// other sends.

#include "admin/provisioning/deployment_directory.hpp"
#include "scheme/protocol/keys.hpp"

namespace ras {

enum class RotationStep : std::uint8_t {
  accept,  ///< Create an epoch; nodes accept both and send under the old one.
  send,    ///< Nodes accept both and send under the new one.
  retire,  ///< Nodes forget the old one.
};

/// Creates the first epoch.
void create_keys(const std::filesystem::path& deployment, const SecretKey& master_secret);

/// Derives the nodes' key files from the master secrets. An existing node gets the secrets that it
/// has.
void write_key_files(const std::filesystem::path& deployment, const std::vector<NodeId>& nodes,
                     const KeyRing& master);

/// The master secrets, oldest first.
KeyRing load_master_keys(const std::filesystem::path& deployment);

/// Whether the authority's keys have taken the step, and some node's files have not.
bool is_step_interrupted(const std::filesystem::path& deployment, RotationStep step);

/// Rewrites the key files of every node and the TLS files, durably. Repeating the latest step is
/// harmless, and completes it after an interruption. Throws InputError for a step that is out of
/// order. scheme is that of the epoch that RotationStep::accept creates.
KeyRing apply_rotation_step(const std::filesystem::path& deployment, RotationStep step,
                            KeyScheme scheme = KeyScheme::individual);

}  // namespace ras
