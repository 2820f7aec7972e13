#include "protocol/target_bitmap.hpp"
#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(SubstationTest, TripsOnArrivalAndOnlyOnce) {
  const EventNotice notice{make_event(0, 5)};
  deliver(detector_a, notice);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1"));
  report_feeder(0, false);
  // A local reclose while the event is still live.
  report_feeder(0, true);
  node->handle_message({detector_b, notice}, now);
  advance_to(now + 1s);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(SubstationTest, ALateCopyIsExpiredUnlessItHasAnUnknownEvent) {
  const EventNotice notice{make_event(1, 5)};
  deliver(detector_a, notice);
  EXPECT_FALSE(node->is_expired_copy(notice, now));
  const EventNotice with_earlier_event{notice.event, {make_event(0, 5, 30ms)}};
  EXPECT_TRUE(node->is_expired_copy(notice, now + timing::event_life));
  EXPECT_FALSE(node->is_expired_copy(with_earlier_event, now + timing::event_life));
}

TEST_F(SubstationTest, HeldEventUsesThePinOfAnEarlierEventThatArrivesLater) {
  push_table(6);
  advance_to(12'015ms);
  const EventRecord earlier = make_event(0, 5, 20ms);
  deliver(detector_a, EventNotice{make_event(1, 6, 5ms, 75ms)});
  advance_to(12'075ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  deliver(detector_a, EventNotice{earlier});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1"));
  advance_to(12'085ms);
  EXPECT_THAT(take_commands(), ElementsAre("1 table 5 1-1", "2 table 5 1-1"));
}

TEST_F(SubstationTest, DefaultPinWaitsForTheOtherDetector) {
  deliver(detector_a, EventNotice{make_event(0, 0, 20ms, 85ms)});
  EXPECT_THAT(take_commands(), IsEmpty());
  deliver(detector_b, EventNotice{make_event(0, 5)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1"));
}

TEST_F(SubstationTest, ExpiredEventCountsInTheEpisodeButTripsNothingAlone) {
  deliver(detector_a, EventNotice{make_event(0, 5, 450ms)});
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_EQ(get_drop_count(DropCause::expired), 1);
  deliver(detector_a, EventNotice{make_event(1, 5)});
  EXPECT_THAT(take_commands(), ElementsAre("1 table 5 1-1", "2 table 5 1-1"));
  // The expired event's own target is held until 85 ms after the detection.
  advance_to(now + 65ms);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 1-1"));
}

TEST_F(SubstationTest, MissingTableTripsFromBitmapThenFetchesTheRest) {
  advance_to(12'500ms);
  take_messages<TableRequest>();
  const EventRecord first = make_event(0, 6, 30ms);
  deliver(detector_a, EventNotice{first});
  deliver(detector_a,
          EventNotice{first, {}, encode_target_bitmaps(6, std::vector<FeederId>{3}, 99)[0]});
  EXPECT_THAT(take_commands(), ElementsAre("3 table 6 0-1"));
  deliver(detector_a, EventNotice{make_event(1, 6)});
  advance_to(now);
  EXPECT_EQ(take_messages<TableRequest>().at(0).table, get_table_id(6));
  push_table(6);
  EXPECT_THAT(take_commands(), ElementsAre("4 table 6 1-1", "5 table 6 1-1"));
}

TEST_F(SubstationTest, LatePushIsRepairedOnlyAfterItsPacing) {
  advance_to(11'700ms);
  take_messages<TableRequest>();
  deliver(controller, split_into_fragments(make_image(6, make_table(6))).back());
  advance_to(now + timing::push_pacing);
  EXPECT_THAT(take_messages<TableRequest>(), IsEmpty());
  advance_to(now + 20ms);
  EXPECT_EQ(take_messages<TableRequest>().at(0).table, get_table_id(6));
}

TEST_F(SubstationTest, StaleTableRaisesDegradedAndUsesTheDefault) {
  advance_to(18'600ms);
  EXPECT_FALSE(has_alarm(FieldAlarm::degraded));
  advance_to(18'700ms);
  EXPECT_TRUE(has_alarm(FieldAlarm::degraded));
  EXPECT_THAT(take_commands(), IsEmpty());
  deliver(detector_a, EventNotice{make_event(0, 9, 20ms, 85ms)});
  EXPECT_THAT(take_commands(), ElementsAre("6 default 0 0-1"));
  push_table(10);
  EXPECT_FALSE(has_alarm(FieldAlarm::degraded));
}

TEST_F(SubstationTest, DefaultSkipsExportingFeeder) {
  advance_to(20s);
  report_feeder(6, true, -3);
  deliver(detector_a, EventNotice{make_event(0, 0)});
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(SubstationTest, ElementThatTheTableHasOutOfServiceUsesTheDefault) {
  ArmingTable table = make_table(6);
  table.common.contingencies[0].state = ContingencyState::out_of_service;
  advance_to(12'500ms);
  deliver_image(make_image(6, table));
  deliver(detector_a, EventNotice{make_event(0, 6)});
  EXPECT_THAT(take_commands(), ElementsAre("6 default 0 0-1"));
}

TEST_F(SubstationTest, RefreshedDefaultIsFetchedAndSurvivesRestart) {
  TableImage refreshed = make_image(0, make_table(1));
  refreshed.id.snapshot_time = TimePoint(now);
  TableImage table = make_image(6, make_table(6));
  table.header.default_table = refreshed.id;
  take_messages<TableRequest>();
  deliver_image(table);
  advance_to(now);
  EXPECT_EQ(take_messages<TableRequest>().at(0).table, refreshed.id);
  deliver_image(refreshed);
  finish_writes();
  restart(disk);
  deliver(detector_a, EventNotice{make_event(0, 0)});
  EXPECT_THAT(take_commands(), ElementsAre("0 default 0 0-1"));
}

TEST_F(SubstationTest, DetectorCannotReportAnotherSitesContingency) {
  deliver({Role::detector, 2}, EventNotice{make_event(0, 5)});
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_EQ(get_drop_count(DropCause::unauthorized), 1);
}

TEST_F(SubstationTest, FunctionalTestLeavesRealEventsUnaffected) {
  EventRecord test = make_event(0, 5);
  test.id.is_test = true;
  deliver(detector_a, EventNotice{test});
  deliver(detector_b, EventNotice{test});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-test1"));
  deliver(detector_a, EventNotice{make_event(1, 5)});
  EXPECT_THAT(take_commands(), ElementsAre("1 table 5 1-1"));
}

TEST_F(SubstationTest, FrequencySampleFromDuringAPauseTripsNothing) {
  const PointSample low_frequency{{PointKind::frequency, 0}, 48.9F};
  deliver_sample(low_frequency);
  advance_to(now + 5s);
  node->handle_samples({&low_frequency, 1}, 4950ms, now);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(SubstationTest, UnderfrequencyTripsAfterItsDelayOnly) {
  for (const float frequency_hz : {48.9F, 50.0F, 0.0F, 0.0F, 0.0F, 48.9F}) {
    deliver_sample({{PointKind::frequency, 0}, frequency_hz});
    advance_to(now + 100ms);
  }
  EXPECT_THAT(take_commands(), IsEmpty());
  deliver_sample({{PointKind::frequency, 0}, 48.8F});
  EXPECT_THAT(take_commands(), ElementsAre("9 underfrequency 0 none"));
}

TEST_F(SubstationTest, DetectorSuppliesTheTimeWhileNoControllerDoes) {
  restart();
  advance_to(now);
  const Duration requested_at = take_messages<TableRequest>().back().time_request.value();
  deliver(detector_a, EventNotice{make_event(0, default_version, -37s)});
  const TimeReply reply{requested_at, TimePoint(now + 37s)};
  deliver(detector_a, DetectorTimeReply{{Role::substation, 1}, reply});
  EXPECT_THAT(take_commands(), testing::IsEmpty());
  deliver(detector_a, DetectorTimeReply{{Role::substation, 0}, reply});
  EXPECT_THAT(take_commands(), testing::ElementsAre("6 default 0 0-1"));
}

TEST_F(SubstationTest, EventFromTheFutureTripsAtOnceOnAConfirmedTime) {
  deliver(controller, TimeReply{now, TimePoint(now)});
  deliver(detector_a, EventNotice{make_event(0, 5, -1s, 85ms)});
  EXPECT_THAT(take_commands(), testing::ElementsAre("0 table 5 0-1"));
}

TEST_F(SubstationTest, UnknownEventThatSeemsExpiredPromptsATimeRequest) {
  deliver(controller, TimeReply{now, TimePoint(now)});
  advance_to(now + 10ms);
  take_messages<Heartbeat>();
  deliver(detector_a, EventNotice{make_event(0, default_version, 1s)});
  advance_to(now);
  EXPECT_THAT(take_commands(), testing::IsEmpty());
  deliver(controller,
          TimeReply{take_messages<Heartbeat>().at(0).time_request.value(), TimePoint(now - 1s)});
  EXPECT_THAT(take_commands(), testing::ElementsAre("6 default 0 0-1"));
}

}  // namespace
}  // namespace ras
