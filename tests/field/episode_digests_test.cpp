// Copies of a notice that list only the digests of the earlier events.

#include "scheme/protocol/episode_digests.hpp"

#include "field/detector/event_broadcaster.hpp"
#include "scheme/protocol/frame.hpp"
#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

class EpisodeDigestsTest : public SubstationTest {
 protected:
  static EventNotice make_short_notice(const EventRecord& event, const EventRecord& earlier) {
    return {.event = event, .episode_digests = compute_episode_digests({&earlier, 1})};
  }

  /// All rounds of the last of event_count losses that are spacing apart.
  std::vector<OutgoingMessage> broadcast_last_loss(FormatLevel level, ContingencyId event_count,
                                                   Duration spacing) {
    CachedTable table = decode_cached_table(make_image(5, make_table(5)), {}, {}).value();
    table.header.format_level = level;
    TableStore tables;
    tables.add(table);
    EventLog log([](TimePoint /*detected_at*/) { return TableId{}; });
    for (ContingencyId id = 0; id < event_count; ++id) {
      EventRecord event = make_event(id, 5, spacing * (event_count - 1 - id));
      event.origin = {0, 1, Signature{}};
      log.replace_report(event);
    }
    EventBroadcaster broadcaster(detector_a);
    broadcaster.add_event(log.get_events().back(), TimePoint(now));
    std::vector<OutgoingMessage> messages;
    while (broadcaster.get_deadline() != no_deadline) {
      broadcaster.handle_timer(log, tables, broadcaster.get_deadline(), messages);
    }
    return messages;
  }

  static const EventNotice& get_notice(const OutgoingMessage& message) {
    return std::get<EventNotice>(message.message);
  }

  static std::size_t sum_bytes(const std::vector<OutgoingMessage>& messages) {
    std::size_t byte_count = 0;
    for (const OutgoingMessage& message : messages) {
      byte_count +=
          measure_notice_size(get_notice(message)) * (message.planes == Planes::both ? 2 : 1);
    }
    return byte_count;
  }

  static std::size_t count_short_copies(const std::vector<OutgoingMessage>& messages) {
    return std::ranges::count_if(messages, [](const OutgoingMessage& message) {
      return !get_notice(message).episode_digests.empty();
    });
  }
};

TEST_F(EpisodeDigestsTest, SubstationThatHoldsTheRecordsActsOnTheShortCopy) {
  const EventRecord earlier = make_event(0, 5, 50ms);
  deliver(detector_a, EventNotice{earlier});
  take_commands();
  deliver(detector_a, make_short_notice(make_event(1, 5), earlier));
  EXPECT_THAT(take_commands(), testing::ElementsAre("1 table 5 1-1", "2 table 5 1-1"));
}

TEST_F(EpisodeDigestsTest, SubstationThatLacksARecordWaitsForAFullCopy) {
  push_table(6);
  advance_to(12'100ms);
  const EventRecord earlier = make_event(0, 5, 500ms);
  const EventRecord event = make_event(1, 6);
  deliver(detector_a, make_short_notice(event, earlier));
  EXPECT_THAT(take_commands(), testing::IsEmpty());
  deliver(detector_a, EventNotice{event, {earlier}});
  EXPECT_THAT(take_commands(), testing::ElementsAre("1 table 5 1-1", "2 table 5 1-1"));
}

TEST_F(EpisodeDigestsTest, AnotherReportOfTheEarlierLossDoesNotMatch) {
  EventRecord earlier = make_event(0, 5, 50ms);
  deliver(detector_a, EventNotice{earlier});
  take_commands();
  earlier.power_kw = 1000;
  deliver(detector_a, make_short_notice(make_event(1, 5), earlier));
  EXPECT_THAT(take_commands(), testing::IsEmpty());
}

TEST_F(EpisodeDigestsTest, OnlyTheFirstCopyIsShortOutsideAStorm) {
  const auto messages = broadcast_last_loss(FormatLevel::level_2, 12, 150ms);
  EXPECT_LT(measure_notice_size(get_notice(messages.at(0))), 250);
  EXPECT_EQ(get_notice(messages.at(0)).episode_digests,
            compute_episode_digests(get_notice(messages.at(1)).episode));
  EXPECT_EQ(count_short_copies(messages), 1);
}

TEST_F(EpisodeDigestsTest, StormTakesLessThanHalfOfTheBytesFromLevel2) {
  const auto full = broadcast_last_loss(FormatLevel::level_1, 40, 20ms);
  EXPECT_EQ(count_short_copies(full), 0);
  EXPECT_LT(2 * sum_bytes(broadcast_last_loss(FormatLevel::level_2, 40, 20ms)), sum_bytes(full));
}

}  // namespace
}  // namespace ras
