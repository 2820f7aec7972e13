#pragma once

// Ed25519 verification, which is the largest cost of an event at a node. journal/signatures.md has
// the alternatives. Whatever handles a secret key stays in libsodium.

#include "common/bytes.hpp"

namespace ras::ed25519 {

/// Whether this processor has AVX-512 IFMA. If not, is_valid_signature calls libsodium.
bool has_vector_verification();

/// Accepts exactly what libsodium's crypto_sign_verify_detached accepts.
bool is_valid_signature(std::span<const std::uint8_t, 64> signature, ByteView message,
                        std::span<const std::uint8_t, 32> public_key);

}  // namespace ras::ed25519
