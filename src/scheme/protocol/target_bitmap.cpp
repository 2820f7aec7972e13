#include "scheme/protocol/target_bitmap.hpp"

#include <bit>

#include "base/errors.hpp"
#include "scheme/table/compression.hpp"

namespace ras {
namespace {

/// Bounds a receiver's work for one datagram. It spans 131,072 feeder IDs.
constexpr std::size_t max_uncompressed_size = 16384;

std::optional<Bytes> compress_feeders(std::span<const FeederId> feeders) {
  const std::size_t size = (feeders.back() - feeders.front()) / 8 + 1;
  if (size > max_uncompressed_size) {
    return std::nullopt;
  }
  Bytes bits(size);
  for (const FeederId feeder : feeders) {
    const std::uint32_t offset = feeder - feeders.front();
    bits[offset / 8] |= 1U << (offset % 8);
  }
  return compress_bytes(bits);
}

}  // namespace

std::vector<TargetBitmap> encode_target_bitmaps(Version version, std::span<const FeederId> feeders,
                                                std::size_t max_size) {
  std::vector<TargetBitmap> bitmaps;
  for (std::size_t count = feeders.size(); !feeders.empty();) {
    const auto part = feeders.first(std::min(count, feeders.size()));
    auto bits = compress_feeders(part);
    if (bits && bits->size() <= max_size) {
      bitmaps.push_back({version, part.front(), std::move(*bits)});
      feeders = feeders.subspan(part.size());
    } else {
      RAS_CHECK(part.size() > 1, "one feeder does not fit in max_size {}", max_size);
      count = (part.size() + 1) / 2;
    }
  }
  return bitmaps;
}

std::vector<FeederId> decode_target_bitmap(const TargetBitmap& bitmap) {
  const Bytes bits = decompress_bytes(bitmap.bits, max_uncompressed_size).value_or(Bytes());
  std::vector<FeederId> feeders;
  if (bitmap.first_feeder + 8 * bits.size() > std::numeric_limits<FeederId>::max()) {
    return feeders;
  }
  for (std::uint32_t index = 0; index < bits.size(); ++index) {
    for (unsigned byte = bits[index]; byte != 0; byte &= byte - 1) {
      feeders.push_back(bitmap.first_feeder + 8 * index + std::countr_zero(byte));
    }
  }
  return feeders;
}

}  // namespace ras
