#pragma once

#include "protocol/messages.hpp"

namespace ras {

/// Encodes sorted feeders as bitmaps of at most max_size bytes each. Gaps between them are skipped.
std::vector<TargetBitmap> encode_target_bitmaps(Version version, std::span<const FeederId> feeders,
                                                std::size_t max_size);

bool contains_feeder(const TargetBitmap& bitmap, FeederId feeder);

}  // namespace ras
