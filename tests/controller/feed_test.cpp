#include "controller/feed.hpp"

#include <gtest/gtest.h>

namespace ras {
namespace {

TEST(Feed, ResumesWithoutAGapUntilItemsAreEvicted) {
  Feed feed(1, 3);
  feed.publish(std::vector<FeedContent>(5), {});
  const FeedPage resumed = feed.read_after(2, {});
  EXPECT_FALSE(resumed.has_gap);
  ASSERT_EQ(resumed.items.size(), 3);
  EXPECT_EQ(resumed.items.front()->sequence, 3);
  EXPECT_TRUE(feed.read_after(1, {}).has_gap);
  EXPECT_TRUE(feed.read_after(5, {}).items.empty());
}

}  // namespace
}  // namespace ras
