#pragma once

#include "scheme/protocol/messages.hpp"

namespace ras {

/// BLAKE2b-128.
Digest compute_digest(ByteView bytes);
std::uint64_t get_digest_prefix(const Digest& digest);

/// The layout of a field node's files: format version, content, digest of both.
Bytes add_checksum(std::uint8_t format_version, ByteView content);
/// Returns the content, or nullopt if the format version or the digest differs.
std::optional<ByteView> remove_checksum(std::uint8_t format_version, ByteView bytes);

}  // namespace ras
