#include "scheme/protocol/push_pacing.hpp"

#include <gtest/gtest.h>

namespace ras {
namespace {

TableImage make_image(std::size_t zone_size, FormatLevel level = FormatLevel::level_2) {
  TableImage image{.zones = {Bytes(zone_size)}};
  image.header.format_level = level;
  return image;
}

TEST(PushPacing, OnlyALargeTableOfLevel2IsExtended) {
  EXPECT_EQ(get_push_extension(make_image(60'000)), 0ms);
  EXPECT_GT(get_push_extension(make_image(200'000)), 400ms);
  EXPECT_EQ(get_push_extension(make_image(200'000, FormatLevel::level_1)), 0ms);
}

TEST(PushPacing, EachFragmentStatesTheExtension) {
  for (std::size_t size = 1000; size < 1'000'000; size += size / 8) {
    const TableImage image = make_image(size);
    const Duration extension = get_push_extension(image);
    for (const TableFragment& fragment : split_into_fragments(image)) {
      ASSERT_EQ(fragment.manifest.push_extension_ms * 1ms, extension) << size;
    }
  }
}

}  // namespace
}  // namespace ras
