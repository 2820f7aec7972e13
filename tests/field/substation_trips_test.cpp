#include "scheme/protocol/target_bitmap.hpp"
#include "tests/field/substation_fixture.hpp"
#include "tests/support/known_bugs.hpp"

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

TEST_F(SubstationTest, FalseReportOfOneDetectorTripsNothing) {
  deliver(detector_a, EventNotice{make_event(0, 5)});
  advance_to(now + 1s);
  EXPECT_KNOWN_BUG(take_commands().empty());
}

TEST_F(SubstationTest, ALateCopyIsExpiredUnlessItHasAnUnknownEvent) {
  const EventNotice notice{make_event(1, 5)};
  deliver(detector_a, notice);
  const EventNotice with_earlier_event{notice.event, {make_event(0, 5, 30ms)}};
  EXPECT_TRUE(node->drop_if_redundant(notice, now + timing::event_life));
  EXPECT_FALSE(node->drop_if_redundant(with_earlier_event, now + timing::event_life));
  EXPECT_EQ(get_drop_count(DropCause::expired), 1);
}

TEST_F(SubstationTest, HeldEventUsesTheTableOfAnEarlierEventThatArrivesLater) {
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

TEST_F(SubstationTest, ReportWithNoTableWaitsForTheOtherDetector) {
  deliver(detector_a, EventNotice{make_event(0, 0, 20ms, 85ms)});
  EXPECT_THAT(take_commands(), IsEmpty());
  deliver(detector_b, EventNotice{make_event(0, 5)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1"));
}

TEST_F(SubstationTest, StartingSubstationWaitsForTheOtherDetectorBeforeItUsesTheDefault) {
  for (const bool has_partner : {true, false}) {
    restart();
    advance_to(now + 100ms);
    deliver(detector_a, EventNotice{make_event(0, default_version, 20ms, 85ms)});
    if (has_partner) {
      deliver(detector_b, EventNotice{make_event(0, 5, 20ms, 85ms),
                                      {},
                                      encode_target_bitmaps(5, std::vector<FeederId>{3}, 99)[0]});
    }
    advance_to(now + 65ms);
    EXPECT_THAT(take_commands(), ElementsAre(has_partner ? "3 table 5 0-1" : "6 default 0 0-1"));
  }
}

TEST_F(SubstationTest, ExpiredEventCountsInTheEpisodeButTripsNothingAlone) {
  deliver(detector_a, EventNotice{make_event(0, 5, 450ms)});
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_EQ(get_drop_count(DropCause::expired), 1);
  deliver(detector_a, EventNotice{make_event(1, 5)});
  EXPECT_THAT(take_commands(), ElementsAre("1 table 5 1-1", "2 table 5 1-1"));
  advance_to(now + 65ms);
  EXPECT_THAT(take_commands(), IsEmpty());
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

// Contingency 0 was shed on version 4, which this substation has missed.
TEST_F(SubstationTest, BitmapAddsToAHeldTableOnlyATopUpWithinItsEntry) {
  advance_to(11s);
  EventNotice notice{make_event(1, 5),
                     {make_event(0, 4, 1500ms)},
                     encode_target_bitmaps(5, std::vector<FeederId>{0, 1, 2, 4}, 99)[0]};
  notice.episode.insert(notice.episode.begin(), make_event(2, 4, 2800ms));
  deliver(detector_a, notice);
  EXPECT_THAT(take_commands(), ElementsAre("1 table 5 1-1", "2 table 5 1-1"));
  notice.targets.has_top_up = true;
  deliver(detector_a, notice);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 1-1"));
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
  EXPECT_TRUE(has_alarm(FieldAlarm::degraded));
  advance_to(20s);
  EXPECT_FALSE(has_alarm(FieldAlarm::degraded));
}

TEST_F(SubstationTest, DefaultSkipsExportingFeeder) {
  advance_to(20s);
  report_feeder(6, true, -3);
  deliver(detector_a, EventNotice{make_event(0, 0)});
  EXPECT_THAT(take_commands(), IsEmpty());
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

TEST_F(SubstationTest, EarlierDefaultIsAdoptedWhenTheNewestVersionNamesIt) {
  // A restore from backup makes the default of version 7 current again.
  for (const Version version : {6, 7}) {
    TableImage local_default = make_image(0, make_table(version));
    local_default.id.snapshot_time = TimePoint(version == 6 ? 2s : 1s);
    TableImage table = make_image(version, make_table(version));
    table.header.default_table = local_default.id;
    deliver_image(table);
    deliver_image(local_default);
    advance_to(now + 1s);
    finish_writes();
    EXPECT_EQ(take_messages<Heartbeat>().back().default_table, local_default.id);
  }
  restart(disk);
  deliver(detector_a, EventNotice{make_event(0, 0)});
  EXPECT_THAT(take_commands(), ElementsAre("0 default 0 0-1"));
}

TEST_F(SubstationTest, UnnamedDefaultIsAdoptedOnlyIfItIsLaterAndRecent) {
  const auto make_default = [&](Duration age) {
    TableImage local_default = make_image(0, make_table(6));
    local_default.id.snapshot_time = TimePoint(now - age);
    return local_default;
  };
  const auto offer_default = [&](const TableImage& local_default) {
    deliver_image(local_default);
    advance_to(now + 1s);
    finish_writes();
    return take_messages<Heartbeat>().back().default_table;
  };
  advance_to(60s);
  const TableImage named = make_default(50s);
  const TableImage lost_in_restore = make_default(30s);
  const TableImage successor = make_default(1s);
  TableImage table = make_image(30, make_table(6));
  table.id.snapshot_time = TimePoint(now);
  table.header.default_table = named.id;
  deliver_image(table);
  ASSERT_EQ(offer_default(named), named.id);
  EXPECT_EQ(offer_default(lost_in_restore), named.id);
  EXPECT_EQ(offer_default(successor), successor.id);
  EXPECT_EQ(offer_default(named), successor.id);
}

TEST_F(SubstationTest, FetchesAndUsesTheSectionOfItsNewZone) {
  ArmingTable table = make_table(6);
  table.common.zone_count = 2;
  table.zones.front().zone = 1;
  table.zones.insert(table.zones.begin(), ZoneSection{});
  TableImage image = make_image(6, table);
  image.header.substation_zones = {{0, 1}};
  const std::vector<TableFragment> fragments = split_into_fragments(image);
  advance_to(11s);
  take_messages<TableRequest>();
  deliver(controller, fragments.at(1));
  deliver(controller, fragments.at(0));
  advance_to(now);
  EXPECT_EQ(take_messages<TableRequest>().at(0).sections.at(0).section, 2);
  deliver(controller, fragments.at(2));
  advance_to(12'500ms);
  deliver(detector_a, EventNotice{make_event(0, 6)});
  EXPECT_THAT(take_commands(), ElementsAre("3 table 6 0-1"));
}

// A restore from a backup brings a default of revision 0, or of one with fewer contingencies.
TEST_F(SubstationTest, DefaultOfAnEarlierModelReinstatesARetiredSite) {
  for (const auto& restored :
       {std::optional<EventSources>(), std::optional(EventSources{layout.contingency_sites})}) {
    restart();
    deliver_image(make_image(5, make_table(5)));
    const auto deliver_default = [&](const std::optional<EventSources>& sources) {
      advance_to(now + 1ms);
      TableImage image = make_image(0, make_table(0));
      image.id.snapshot_time = TimePoint(now);
      image.header.event_sources = sources;
      deliver_image(image);
      deliver(detector_a, EventNotice{make_event(0, 5)});
    };
    deliver_default(EventSources{.contingency_sites = {0, 0, 1, 1}, .retired_sites = {0}});
    EXPECT_THAT(take_commands(), IsEmpty());
    deliver_default(restored);
    EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1"));
  }
}

TEST_F(SubstationTest, DetectorCannotReportAnotherSitesContingency) {
  deliver({Role::detector, 2}, EventNotice{make_event(0, 5)});
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_EQ(get_drop_count(DropCause::unauthorized), 1);
}

TEST_F(SubstationTest, DetectorCannotNameAnyFeederAsATopUp) {
  TargetBitmap bitmap = encode_target_bitmaps(5, std::vector<FeederId>{7}, 99)[0];
  bitmap.has_top_up = true;
  deliver({Role::detector, 2}, EventNotice{make_event(2, 5), {}, bitmap});
  EXPECT_THAT(take_commands(), IsEmpty());
}

/// The default lists feeders 0 to 8, so feeder 9 is protected or inhibited. Version 7 is active.
class BitmapGuard : public SubstationTest {
 protected:
  BitmapGuard() {
    restart_on_default();
    advance_to(13s);
    TableImage image = make_image(7, make_table(7));
    image.header.default_table.snapshot_time = TimePoint(1s);
    deliver_image(image);
    advance_to(14'500ms);
  }

  void deliver_bitmap(Version version) {
    TargetBitmap bitmap = encode_target_bitmaps(version, std::vector<FeederId>{1, 9}, 99)[0];
    bitmap.has_top_up = true;
    EventRecord event = make_event(2, version);
    event.table.snapshot_time = std::min(event.table.snapshot_time, event.detected_at);
    deliver({Role::detector, 2}, EventNotice{event, {}, bitmap});
  }
};

TEST_F(BitmapGuard, TopUpOpensNothingOutsideTheEntry) {
  deliver_bitmap(7);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(BitmapGuard, VersionThatCannotBeActiveOpensNothing) {
  deliver_bitmap(8);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(BitmapGuard, OtherTableInTheSlotOfAHeldOneOpensNothing) {
  for (const Version version : {8, 7, 6}) {
    EventRecord event = make_event(2, 7);
    event.table = {event.table.snapshot_time, version, 99};
    deliver(
        {Role::detector, 2},
        EventNotice{event, {}, encode_target_bitmaps(version, std::vector<FeederId>{1}, 99)[0]});
    EXPECT_THAT(take_commands(), IsEmpty());
    advance_to(now + 1100ms);
  }
}

TEST_F(BitmapGuard, MissedVersionAfterALateSnapshotOpensItsTargets) {
  TableImage image = make_image(8, make_table(8));
  image.id.snapshot_time += 500ms;
  advance_to(15'500ms);
  deliver_image(image);
  advance_to(18'100ms);
  deliver_bitmap(9);
  EXPECT_THAT(take_commands(), ElementsAre("1 table 9 2-1"));
}

TEST_F(BitmapGuard, MissedVersionOpensNoExcludedFeeder) {
  advance_to(16'500ms);
  deliver_bitmap(8);
  EXPECT_THAT(take_commands(), ElementsAre("1 table 8 2-1"));
}

TEST_F(BitmapGuard, DetectorCannotNameAFeederWhileTheNextTableIsOverdue) {
  advance_to(16'500ms);
  deliver_bitmap(8);
  EXPECT_KNOWN_BUG(take_commands().empty());
}

TEST_F(SubstationTest, ListedEventFromTheFutureNeverTrips) {
  deliver({Role::detector, 2}, EventNotice{make_event(2, 5), {make_event(0, 5, -3s)}});
  advance_to(now + 3100ms);
  deliver(detector_a, EventNotice{make_event(1, 5)});
  EXPECT_THAT(take_commands(), ElementsAre("1 table 5 1-1"));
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

TEST_F(SubstationTest, FunctionalTestUsesTheNewerOfTwoDetectorsVersions) {
  push_table(6);
  advance_to(12'500ms);
  for (const Version version : {5, 6, 5}) {
    EventNotice notice{make_event(0, version, 20ms, 85ms)};
    notice.event.id.is_test = true;
    deliver(version == 5 ? detector_a : detector_b, notice);
  }
  advance_to(now + 70ms);
  EXPECT_THAT(take_commands(), ElementsAre(testing::EndsWith("table 6 0-test1")));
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
  restart_unconfirmed();
  advance_to(now);
  const Duration requested_at = take_messages<TableRequest>().back().time_request.value();
  deliver(detector_a, EventNotice{make_event(0, default_version, -37s)});
  const TimeReply reply{requested_at, TimePoint(now + 37s), 0us, true};
  deliver(detector_a, DetectorTimeReply{{Role::substation, 1}, reply});
  EXPECT_THAT(take_commands(), testing::IsEmpty());
  deliver(detector_a, DetectorTimeReply{{Role::substation, 0}, reply});
  EXPECT_THAT(take_commands(), testing::ElementsAre("6 default 0 0-1"));
}

TEST_F(SubstationTest, EventFromAFastClockTripsAtOnce) {
  deliver(detector_a, EventNotice{make_event(0, 5, -160ms, 85ms)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1"));
}

TEST_F(SubstationTest, EventFromTheFutureNeitherTripsNorCountsOnceItsDateHasCome) {
  deliver(detector_a, EventNotice{make_event(0, 5, -1s)});
  advance_to(now + 1100ms);
  deliver(detector_a, EventNotice{make_event(1, 5)});
  EXPECT_THAT(take_commands(), ElementsAre("1 table 5 1-1"));
}

TEST_F(SubstationTest, FirstRoundTripDiscardsAnEventFromTheFuture) {
  restart_unconfirmed();
  deliver(detector_a, EventNotice{make_event(0, default_version, -1s)});
  confirm_time();
  advance_to(now + 2s);
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(SubstationTest, DefaultDoesNotShedForAnEventFromBeforeTheStart) {
  restart();
  deliver(detector_a, EventNotice{make_event(0, default_version, 200ms)});
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(SubstationTest, UnknownEventThatSeemsExpiredPromptsATimeRequest) {
  confirm_time();
  advance_to(now + 10ms);
  take_messages<Heartbeat>();
  deliver(detector_a, EventNotice{make_event(0, default_version, 1s)});
  advance_to(now);
  EXPECT_THAT(take_commands(), testing::IsEmpty());
  deliver(controller, TimeReply{take_messages<Heartbeat>().at(0).time_request.value(),
                                TimePoint(now - 1s), 0us, true});
  EXPECT_THAT(take_commands(), testing::ElementsAre("6 default 0 0-1"));
}

TEST_F(SubstationTest, StormOfExpiredEventsPromptsOneTimeRequest) {
  confirm_time();
  advance_to(now + 10ms);
  take_messages<Heartbeat>();
  for (ContingencyId contingency = 0; contingency < 3; ++contingency) {
    deliver(detector_a, EventNotice{make_event(contingency, default_version, 1s)});
    advance_to(now + 20ms);
  }
  EXPECT_THAT(take_messages<Heartbeat>(), testing::SizeIs(1));
}

TEST_F(SubstationTest, AFailedTransducerIsReportedAsInvalid) {
  for (const float frequency_hz : {50.0F, 45.0F, 50.0F}) {
    deliver_sample({{PointKind::frequency, 0}, frequency_hz});
    EXPECT_EQ(take_messages<Telemetry>().back().samples.at(0).is_valid, frequency_hz > 45);
    advance_to(now + 100ms);
  }
}

TEST_F(SubstationTest, UnderfrequencyStageRunsOnItsOwnTimer) {
  for (const float frequency_hz : {48.9F, 48.9F, 50.0F, 48.9F, 48.9F}) {
    deliver_sample({{PointKind::frequency, 0}, frequency_hz});
    advance_to(now + 40ms);
  }
  advance_to(now + 19ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  advance_to(now + 1ms);
  EXPECT_THAT(take_commands(), ElementsAre("9 underfrequency 0 none"));
}

TEST_F(SubstationTest, UnderfrequencyTripIsRepeatedWhileTheBreakerStaysClosed) {
  for (int step = 0; step < 10; ++step) {
    report_feeder(9, true);
    deliver_sample({{PointKind::frequency, 0}, 48.7F});
    advance_to(now + 100ms);
  }
  EXPECT_EQ(take_commands().size(), 2);
}

TEST_F(SubstationTest, OneWrongFrequencyScanWithItsRetransmissionTripsNothing) {
  const auto deliver_scan = [&](float frequency_hz) {
    const PointSample sample{{PointKind::frequency, 0}, frequency_hz, true, true, TimePoint(now)};
    for (const Duration interval : {4ms, 200ms, 46ms}) {
      deliver_sample(sample);
      advance_to(now + interval);
    }
  };
  for (const float frequency_hz : {50.0F, 48.5F, 50.0F, 50.0F, 48.5F}) {
    deliver_scan(frequency_hz);
  }
  EXPECT_THAT(take_commands(), IsEmpty());
  advance_to(now + 25ms);
  EXPECT_THAT(take_commands(), ElementsAre("9 underfrequency 0 none"));
}

}  // namespace
}  // namespace ras
