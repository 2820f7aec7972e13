#pragma once

#include <optional>
#include <span>

#include "base/bytes.hpp"

namespace ras {

/// One Zstandard frame.
Bytes compress_bytes(ByteView content);
/// One frame of the joined parts, which compresses better if their statistics differ.
Bytes compress_parts(std::span<const Bytes> parts);

/// Returns nullopt unless frame is one valid frame of at most max_size bytes of content.
std::optional<Bytes> decompress_bytes(ByteView frame, std::size_t max_size);

}  // namespace ras
