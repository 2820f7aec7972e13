#pragma once

// A node's key ring on disk: secrets.toml, and one file of public keys for each epoch.

#include <filesystem>

#include "scheme/protocol/keys.hpp"

namespace ras {

/// Reads the epochs and their secrets, and no public keys. Throws InputError, also if the file was
/// written for another owner.
KeyRing load_secrets(const std::filesystem::path& path, std::string_view owner);
/// Reads the secrets and the public keys in a node's directory. Throws InputError.
KeyRing load_key_ring(const std::filesystem::path& directory, NodeId node);

std::string format_secrets(const KeyRing& keys, std::string_view owner);
/// Any pair keys are encrypted with the epoch's secret.
Bytes encode_public_keys(const KeyEpoch& epoch);

/// The deployment_id that `rasctl init` assigns with this first master secret; never 0.
std::uint32_t derive_deployment_id(const SecretKey& master_secret);

}  // namespace ras
