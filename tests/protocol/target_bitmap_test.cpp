#include "scheme/protocol/target_bitmap.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "scheme/table/compression.hpp"

namespace ras {
namespace {

std::vector<FeederId> join_parts(const std::vector<TargetBitmap>& bitmaps, std::size_t max_size) {
  std::vector<FeederId> feeders;
  for (const TargetBitmap& bitmap : bitmaps) {
    EXPECT_LE(bitmap.bits.size(), max_size);
    std::ranges::copy(decode_target_bitmap(bitmap), std::back_inserter(feeders));
  }
  return feeders;
}

TEST(TargetBitmap, PartsContainExactlyTheFeeders) {
  std::mt19937 random(1);
  for (const std::uint32_t max_gap : {1U, 3U, 40U, 5000U, 3'000'000U}) {
    std::vector<FeederId> feeders(700);
    std::ranges::generate(feeders,
                          [&, last = 0U]() mutable { return last += 1 + random() % max_gap; });
    EXPECT_EQ(join_parts(encode_target_bitmaps(7, feeders, 100), 100), feeders) << max_gap;
  }
  EXPECT_TRUE(encode_target_bitmaps(7, {}, 100).empty());
}

TEST(TargetBitmap, WholeZonesTakeOnePartAtAnyGridSize) {
  std::vector<FeederId> feeders(40'000);
  std::iota(feeders.begin(), feeders.begin() + 20'000, 5);
  std::iota(feeders.begin() + 20'000, feeders.end(), 90'000);
  const auto bitmaps = encode_target_bitmaps(7, feeders, 100);
  EXPECT_EQ(bitmaps.size(), 1);
  EXPECT_EQ(join_parts(bitmaps, 100), feeders);
}

TEST(TargetBitmap, MalformedOrOversizedBitsSelectNothing) {
  EXPECT_TRUE(decode_target_bitmap({7, 0, {}}).empty());
  EXPECT_TRUE(decode_target_bitmap({7, 0, {0xFF, 0xFF}}).empty());
  EXPECT_TRUE(decode_target_bitmap({7, 0, compress_bytes(Bytes(1 << 20, 0xFF))}).empty());
  EXPECT_TRUE(decode_target_bitmap({7, UINT32_MAX, compress_bytes(Bytes(2, 0xFF))}).empty());
}

}  // namespace
}  // namespace ras
