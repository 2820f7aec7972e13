#include "protocol/episode.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/record_correction.hpp"

namespace ras {
namespace {

TableId make_pin(Version version) {
  return {TimePoint(2s * version), version};
}

EventRecord make_event(ContingencyId contingency, Duration detected_at, Version version,
                       Duration open_since, Duration hold = {}) {
  return {{contingency, 1}, TimePoint(detected_at), make_pin(version), TimePoint(open_since), hold};
}

TEST(Episode, NewerPinWins) {
  const auto merge_pins = [](Version first, Version second) {
    return merge_copies(make_event(1, 20s, first, 0s), make_event(1, 20s, second, 0s)).pin.version;
  };
  EXPECT_EQ(merge_pins(5, 6), 6);
  EXPECT_EQ(merge_pins(6, 5), 6);
  EXPECT_EQ(merge_pins(0, 6), 6);
  EXPECT_EQ(merge_pins(6, 0), 6);
}

TEST(Episode, DefaultPinBecomesTheTableOfItsPeriodAndStillLosesToADetectorsPin) {
  const TableHeader header{TimePoint(20s), TimePoint(18s)};
  const EventRecord inferred = correct_record(make_event(1, 21s, 0, 9s), make_pin(9), header);
  EXPECT_EQ(inferred.pin, make_pin(9));
  EXPECT_EQ(inferred.open_since, header.covered_until);
  EXPECT_EQ(merge_copies(inferred, make_event(1, 21s, 0, 9s)), inferred);
  EXPECT_EQ(merge_copies(inferred, make_event(1, 21s, 8, 16s)).pin, make_pin(8));
  EXPECT_EQ(correct_record(make_event(1, 22s, 0, 9s), make_pin(9), header).pin.version, 0);
}

TEST(Episode, CopyThatIsNotHeldWinsAmongEqualPins) {
  const EventRecord not_held = make_event(1, 20s, 9, 17s);
  const EventRecord joined_to_earlier_episode = make_event(1, 20s, 9, 12s, 85ms);
  EXPECT_EQ(merge_copies(not_held, joined_to_earlier_episode), not_held);
  EXPECT_EQ(merge_copies(joined_to_earlier_episode, not_held), not_held);
}

TEST(Episode, GroupingIsIndependentOfArrivalOrder) {
  const std::vector<EventRecord> copies = {
      make_event(1, 11s, 5, 9s, 85ms),  make_event(1, 11s, 5, 9s),  make_event(2, 12s, 6, 11s),
      make_event(3, 16s, 7, 13s, 85ms), make_event(3, 16s, 0, 10s), make_event(4, 16s, 7, 13s)};
  std::vector<std::size_t> order = {0, 1, 2, 3, 4, 5};
  do {
    EventLog log;
    for (const std::size_t index : order) {
      log.add(copies[index]);
    }
    ASSERT_TRUE(std::ranges::equal(log.find_episode({1, 1}), std::array{copies[1], copies[2]}));
    ASSERT_TRUE(std::ranges::equal(log.find_episode({4, 1}), std::array{copies[3], copies[5]}));
  } while (std::ranges::next_permutation(order).found);
}

TEST(Episode, CopyAfterTheDeadlineDoesNotChangeThePin) {
  EventLog log;
  EXPECT_TRUE(log.add_received(make_event(1, 13s, 5, 9s), TimePoint(13'010ms)));
  EXPECT_FALSE(log.add_received(make_event(1, 13s, 6, 11s), TimePoint(13'101ms)));
  EXPECT_EQ(log.find({1, 1})->pin.version, 5);
}

TEST(Episode, LaggingDetectorDoesNotReopenClosedEpisode) {
  EventLog log;
  log.add(make_event(1, 11s, 5, 9s));
  log.add(make_event(2, 16s, 5, 9s, 85ms));
  log.add(make_event(2, 16s, 7, 13s, 85ms));
  EXPECT_EQ(log.find_episode({2, 1}).size(), 1);
}

TEST(Episode, OnlyWholeEpisodesAreErased) {
  EventLog log;
  log.add(make_event(1, 11s, 5, 9s));
  log.add(make_event(2, 12s, 5, 9s));
  log.erase_episodes_before(TimePoint(11'500ms));
  EXPECT_EQ(log.get_events().size(), 2);
  log.erase_episodes_before(TimePoint(12'500ms));
  EXPECT_TRUE(log.get_events().empty());
}

}  // namespace
}  // namespace ras
