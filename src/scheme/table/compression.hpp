#pragma once

#include <memory>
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

inline constexpr std::size_t max_section_size = 4 << 20;

/// A table's section after its decompression.
using SectionContent = std::shared_ptr<const Bytes>;

/// The content is empty if frame is malformed.
SectionContent decompress_section(ByteView frame);

}  // namespace ras
