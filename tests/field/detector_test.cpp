#include "detector/detector.hpp"

#include "protocol/target_bitmap.hpp"
#include "tests/field/field_fixture.hpp"

namespace ras {
namespace {

using testing::IsEmpty;

/// Detector A of contingencies 0 and 1, holding the settled version 5, at 10.5 s.
class DetectorTest : public FieldFixture {
 protected:
  DetectorTest() {
    node = std::make_unique<Detector>(detector_a, layout, TableId{},
                                      ClockReading{now, TimePoint(now)});
    push_table(5);
    settle_table(5);
    advance_to(10'500ms);
    deliver(controller, TimeReply{now, TimePoint(now)});
  }

  void settle_table(Version version) {
    deliver(controller, Settlement{get_table_id(version), TimePoint(now)});
  }

  void report_relay(bool is_closed, float flow_mw, std::uint32_t count, Duration age = {},
                    ContingencyId contingency = 0) {
    deliver_sample({{PointKind::contingency, contingency},
                    flow_mw,
                    is_closed,
                    true,
                    count,
                    TimePoint(now - age)},
                   age);
  }

  EventRecord trip(ContingencyId contingency = 0, Duration age = {}) {
    take_messages<EventNotice>();
    report_relay(false, 0, 1, age, contingency);
    return take_messages<EventNotice>().at(0).event;
  }
};

TEST_F(DetectorTest, TheFirstRoundIsSentTwiceUnlessTheEventIsHeld) {
  report_relay(false, 0, 1);
  const auto notices = take_messages<EventNotice>();
  ASSERT_EQ(notices.size(), 2);
  EXPECT_EQ(notices[0].event, notices[1].event);

  advance_to(11s);
  push_table(6);
  settle_table(6);
  advance_to(12'010ms);
  take_messages<EventNotice>();
  report_relay(false, 0, 1, {}, 1);
  EXPECT_EQ(take_messages<EventNotice>().size(), 1);
}

TEST_F(DetectorTest, SettledPinIsSentAtOnceAndRepeatedWithBitmap) {
  const EventRecord event = trip();
  EXPECT_EQ(event.pin, get_table_id(5));
  EXPECT_EQ(event.hold, 0ms);
  report_relay(false, 0, 1);
  advance_to(now + 15ms);
  const auto repeats = take_messages<EventNotice>();
  EXPECT_EQ(repeats.size(), 4);
  EXPECT_EQ(std::ranges::count_if(repeats,
                                  [](const auto& notice) {
                                    return std::ranges::count(decode_target_bitmap(notice.targets),
                                                              0) > 0;
                                  }),
            2);
}

TEST_F(DetectorTest, ExclusionsTravelWithTheEventsOfTheirEpisodeOnly) {
  const TargetBitmap feeders = encode_target_bitmaps(5, std::vector<FeederId>{0}, 99).at(0);
  deliver(controller, Exclusions{{2, 1}, TimePoint(now), feeders});
  report_relay(false, 0, 1);
  advance_to(now + 200ms);
  for (const EventNotice& notice : take_messages<EventNotice>()) {
    EXPECT_EQ(notice.exclusions.value().feeders, feeders);
  }
  push_table(7, {{0, 1}, {2, 1}});
  advance_to(14'500ms);
  report_relay(false, 0, 1, {}, 1);
  EXPECT_FALSE(take_messages<EventNotice>().at(0).exclusions);
}

TEST_F(DetectorTest, WithoutMulticastEveryRoundListsItsTargets) {
  dynamic_cast<Detector&>(*node).disable_multicast();
  report_relay(false, 0, 1);
  advance_to(now + 15ms);
  std::vector<std::pair<int, bool>> flags;
  for (const OutgoingMessage& outgoing : node->get_actions().messages) {
    if (std::holds_alternative<EventNotice>(outgoing.message)) {
      const UnicastRound& round = outgoing.unicast_round.value();
      EXPECT_THAT(round.targets.value().added_feeders, testing::Contains(0));
      flags.emplace_back(round.index, round.is_for_all_nodes);
    }
  }
  EXPECT_EQ(flags, (decltype(flags){{0, true}, {1, false}, {1, false}, {2, true}, {2, true}}));
}

TEST_F(DetectorTest, FalseOrChatteringContactSendsNothing) {
  for (std::uint32_t count = 0; count < 10; ++count) {
    report_relay(true, 300, count);
    report_relay(false, 300, count + 1);
  }
  // An open contact on an unloaded element, with no operation counted.
  report_relay(true, 0, 10);
  report_relay(false, 0, 10);
  report_relay(false, NAN, 11);
  advance_to(now + 1s);
  EXPECT_THAT(take_messages<EventNotice>(), IsEmpty());
  EXPECT_EQ(get_drop_count(DropCause::unqualified_signal), 12);
  EXPECT_TRUE(has_alarm(FieldAlarm::signal_disagreement));
}

TEST_F(DetectorTest, EventJustAfterSwitchIsGuarded) {
  push_table(6);
  settle_table(6);
  advance_to(12'030ms);
  EXPECT_EQ(trip().hold, 55ms);
}

TEST_F(DetectorTest, UnsettledPinIsHeld) {
  push_table(6);
  advance_to(12'500ms);
  EXPECT_EQ(trip().hold, 85ms);
}

TEST_F(DetectorTest, OverduePinIsHeldFromTheRelaysDetectionTime) {
  advance_to(12'500ms);
  const EventRecord event = trip(0, 50ms);
  EXPECT_EQ(event.pin.version, 5);
  EXPECT_EQ(event.hold, 85ms);
  EXPECT_EQ(event.detected_at, TimePoint(now - 50ms));
}

TEST_F(DetectorTest, DegradedDetectorPinsTheDefault) {
  advance_to(19s);
  EXPECT_EQ(trip().pin, TableId{});
}

TEST_F(DetectorTest, RestartedDetectorPinsNoOlderTableWhileItsEarlierAcknowledgementCounts) {
  advance_to(12'100ms);
  node =
      std::make_unique<Detector>(detector_a, layout, TableId{}, ClockReading{now, TimePoint(now)});
  deliver_image(make_image(5, make_table(5)));
  const EventRecord event = trip(0);
  EXPECT_EQ(event.pin, TableId{});
  EXPECT_EQ(event.open_since, make_image(6, make_table(6)).header.covered_until);
  advance_to(14s);
  EXPECT_EQ(trip(1).pin.version, 5);
}

TEST_F(DetectorTest, PartlyCoveredEpisodeStaysOpen) {
  const EventRecord first = trip(0);
  advance_to(12'200ms);
  deliver({Role::detector, 2}, EventNotice{{{2, 1}, TimePoint(now), first.pin, first.open_since}});
  push_table(7, {{0, 1}});
  advance_to(14'500ms);
  take_messages<EventNotice>();
  report_relay(false, 0, 1, {}, 1);
  const EventNotice notice = take_messages<EventNotice>().at(0);
  EXPECT_EQ(notice.event.pin.version, 7);
  EXPECT_EQ(notice.episode.size(), 2);
}

TEST_F(DetectorTest, TableThatMissesAKnownEventIsDisputedAndLeavesItsEpisodeOpen) {
  const EventRecord first = trip(0);
  push_table(7);
  EXPECT_TRUE(take_messages<Heartbeat>().back().disputes_newest_table);
  settle_table(7);
  advance_to(14'500ms);
  const EventRecord second = trip(1);
  EXPECT_EQ(second.open_since, first.detected_at);
  EXPECT_EQ(second.hold, 85ms);
}

TEST_F(DetectorTest, RestoredEpisodeIsNotDisputed) {
  trip(0);
  advance_to(13s);
  TableImage image = make_image(7, make_table(7));
  image.header.recloses_feeders = true;
  deliver_image(image);
  EXPECT_FALSE(take_messages<Heartbeat>().back().disputes_newest_table);
}

TEST_F(DetectorTest, EventHeardAfterTheAcknowledgementDoesNotReopenItsEpisode) {
  push_table(7);
  EXPECT_FALSE(take_messages<Heartbeat>().back().disputes_newest_table);
  deliver({Role::detector, 2}, EventNotice{{{2, 1}, TimePoint(10'500ms), get_table_id(5)}});
  advance_to(14'500ms);
  EXPECT_EQ(trip().open_since, TimePoint(12s));
}

TEST_F(DetectorTest, FirstRoundOfAnUnsettledPinCarriesTheBitmap) {
  push_table(6);
  advance_to(12'500ms);
  report_relay(false, 0, 1);
  EXPECT_TRUE(std::ranges::any_of(take_messages<EventNotice>(), [](const auto& notice) {
    return notice.targets.version == 6 &&
           std::ranges::count(decode_target_bitmap(notice.targets), 3) > 0;
  }));
}

TEST_F(DetectorTest, CoveredOperationIsNotReportedAgain) {
  push_table(6, {{0, 1}});
  report_relay(false, 0, 1, 3s);
  EXPECT_THAT(take_messages<EventNotice>(), IsEmpty());
}

TEST_F(DetectorTest, WrongRelayClockYieldsToReceiveTime) {
  report_relay(true, 300, 0);
  deliver_sample({{PointKind::contingency, 0}, 0, false, true, 1, TimePoint(now - 7s)});
  EXPECT_EQ(take_messages<EventNotice>().at(0).event.detected_at, TimePoint(now));
}

TEST_F(DetectorTest, AnswersTheTimeRequestOfANodeWhoseClockIsMinutesSlow) {
  const NodeId substation{Role::substation, 3};
  deliver(substation, TableRequest{TimePoint(now - 5min), {}, {}, 7s});
  const DetectorTimeReply answer = take_messages<DetectorTimeReply>().at(0);
  EXPECT_EQ(answer.recipient, substation);
  EXPECT_EQ(answer.reply.time_request, 7s);
  EXPECT_EQ(answer.reply.sender_time, TimePoint(now));
}

TEST_F(DetectorTest, AnswersTheTimeRequestOfAController) {
  deliver({Role::controller, 1}, Heartbeat{TimePoint(now + 37s), 7s});
  const TimeReply reply = take_messages<TimeReply>().at(0);
  EXPECT_EQ(reply.time_request, 7s);
  EXPECT_EQ(reply.sender_time, TimePoint(now));
  EXPECT_TRUE(reply.is_confirmed);
}

TEST_F(DetectorTest, ServesTablesToSubstations) {
  deliver({Role::substation, 3}, TableRequest{TimePoint(now), get_table_id(5), {{0}, {1}}});
  EXPECT_EQ(take_messages<TableFragment>().size(), 2);
}

}  // namespace
}  // namespace ras
