#include "protocol/target_bitmap.hpp"

namespace ras {

std::vector<TargetBitmap> encode_target_bitmaps(Version version, std::span<const FeederId> feeders,
                                                std::size_t max_size) {
  std::vector<TargetBitmap> bitmaps;
  for (const FeederId feeder : feeders) {
    if (bitmaps.empty() || (feeder - bitmaps.back().first_feeder) / 8 >= max_size) {
      bitmaps.push_back({version, feeder});
    }
    TargetBitmap& bitmap = bitmaps.back();
    const std::uint32_t offset = feeder - bitmap.first_feeder;
    bitmap.bits.resize(offset / 8 + 1);
    bitmap.bits.back() |= 1U << (offset % 8);
  }
  return bitmaps;
}

bool contains_feeder(const TargetBitmap& bitmap, FeederId feeder) {
  const std::uint32_t offset = feeder - bitmap.first_feeder;
  return feeder >= bitmap.first_feeder && offset / 8 < bitmap.bits.size() &&
         (bitmap.bits[offset / 8] >> (offset % 8) & 1) != 0;
}

}  // namespace ras
