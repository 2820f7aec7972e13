#pragma once

#include "common/bytes.hpp"
#include "ed25519/point.hpp"

namespace ras::ed25519 {

/// RFC 8032, 5.1.7, without the cofactor: [S]B - [k]A = R. Like libsodium, it also refuses a key or
/// an R of small order. Requires has_vector_verification().
[[RAS_IFMA]] bool verify_with_vectors(std::span<const std::uint8_t, 64> signature, ByteView message,
                                      EncodedPoint public_key);

}  // namespace ras::ed25519
