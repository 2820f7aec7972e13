#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace ras {

/// One Zstandard frame.
Bytes compress_bytes(ByteView content);

/// Returns nullopt unless frame is one valid frame of at most max_size bytes of content.
std::optional<Bytes> decompress_bytes(ByteView frame, std::size_t max_size);

}  // namespace ras
