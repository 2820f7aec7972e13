#pragma once

#include "scheme/protocol/messages.hpp"

namespace ras {

/// The largest TargetBitmap::bits that a detector sends in one notice.
inline constexpr std::size_t max_bitmap_size = 680;

/// Encodes sorted feeders as compressed bitmaps of at most max_size bytes each. An entry is mostly
/// whole zones, so one is normally enough. max_size must be at least 16.
std::vector<TargetBitmap> encode_target_bitmaps(Version version, std::span<const FeederId> feeders,
                                                std::size_t max_size);

/// The feeders in ascending order; none if the bitmap is absent or malformed.
std::vector<FeederId> decode_target_bitmap(const TargetBitmap& bitmap);

}  // namespace ras
