#include "controller/types/feed.hpp"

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

TEST(Feed, FindsTheStartOfItsRecentItems) {
  Feed feed(1);
  EXPECT_EQ(feed.find_sequence_before(10s), 0);
  for (const Duration time : {0s, 5s, 12s}) {
    feed.publish({AlarmBatch{}}, TimePoint(time));
  }
  EXPECT_EQ(feed.find_sequence_before(10s), 1);
  EXPECT_EQ(feed.find_sequence_before(20s), 0);
}

}  // namespace
}  // namespace ras
