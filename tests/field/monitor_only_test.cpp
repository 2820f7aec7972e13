// A monitor-only substation gives no command, and records each one that it blocks.

#include <ranges>
#include <set>

#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class MonitorOnlyTest : public SubstationTest {
 protected:
  MonitorOnlyTest() {
    for (FeederId feeder = 0; feeder < layout.feeder_count; ++feeder) {
      report_feeder(feeder, true);
    }
    deliver_switch(6, blocked);
    advance_to(12'100ms);
  }

  void deliver_switch(Version version, const OutputSwitch& position) {
    advance_to(2s * version - 1s);
    TableImage image = make_unit_image(version);
    image.header.output_switch = position;
    deliver_image(image);
  }

  /// Acknowledges them, and returns each as "feeder 0 table blocked".
  std::vector<std::string> take_records() {
    std::set<std::pair<TimePoint, std::string>> records;
    for (const Confirmation& confirmation : take_messages<Confirmation>()) {
      deliver(controller, Acknowledgement{{}, confirmation.trips});
      for (const TripRecord& trip : confirmation.trips) {
        records.emplace(trip.commanded_at,
                        fmt::format("{} {} {}", to_string(trip.actuator), to_string(trip.cause),
                                    trip_outcome_names.at(static_cast<std::size_t>(trip.outcome))));
      }
    }
    const auto texts = std::views::values(records);
    return {texts.begin(), texts.end()};
  }

  void report_frequency_for(float frequency_hz, Duration duration) {
    for (const Duration end = now + duration; now < end; advance_to(now + 50ms)) {
      deliver_sample({{PointKind::frequency, 0}, frequency_hz, true, true, TimePoint(now)});
      report_feeder(9, true);
    }
  }

  BreakerOrder make_manual_order() const {
    return {.cause = TripCause::manual,
            .feeders = {5},
            .issued_at = TimePoint(now),
            .expires_at = TimePoint(now + 3s)};
  }

  OutputSwitch get_confirmed_switch() {
    advance_to(now + 1s);
    return take_messages<Heartbeat>().back().output_switch;
  }

  bool does_order_trip() {
    advance_to(now + 1ms);
    deliver(controller, make_manual_order());
    return !take_commands().empty();
  }

  const OutputSwitch blocked{TimePoint(10s), true};
  const OutputSwitch released{TimePoint(12s), false};
};

TEST_F(MonitorOnlyTest, RecordsEachBlockedTripOnceAndNeverAsAFailure) {
  deliver(detector_a, EventNotice{make_event(0, 6)});
  advance_to(now + 1ms);
  const BreakerOrder order = make_manual_order();
  for (int count = 0; count < 10; ++count) {
    deliver(controller, order);
    report_feeder(0, true);
    advance_to(now + 100ms);
  }
  report_frequency_for(49.05F, 200ms);
  report_frequency_for(48.95F, 3s);
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_THAT(take_records(),
              ElementsAre("feeder 0 table blocked", "unit 3 table blocked",
                          "feeder 5 manual blocked", "feeder 9 underfrequency blocked"));
}

TEST_F(MonitorOnlyTest, BlocksTheFunctionalTest) {
  EventRecord test = make_event(0, 6);
  test.id.is_test = true;
  deliver(detector_a, EventNotice{test});
  advance_to(now + 10ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_THAT(take_records(), ElementsAre("feeder 0 table blocked", "unit 3 table blocked"));
}

TEST_F(MonitorOnlyTest, ReleaseRepeatsNeitherALiveEventNorAnOrder) {
  advance_to(12'950ms);
  const EventNotice notice{make_event(0, 6)};
  const BreakerOrder order = make_manual_order();
  deliver(detector_a, notice);
  deliver(controller, order);
  deliver_switch(7, released);
  for (int count = 0; count < 25; ++count) {
    report_feeder(0, true);
    deliver(detector_b, notice);
    deliver(controller, order);
    advance_to(now + 100ms);
  }
  EXPECT_THAT(take_commands(), IsEmpty());
  deliver_switch(8, released);
  advance_to(16'100ms);
  EventRecord next = make_event(0, 8);
  next.id.sequence = 2;
  deliver(detector_a, EventNotice{next});
  EXPECT_THAT(take_commands(), ElementsAre("unit 3 table 8 0-2", "0 table 8 0-2"));
}

TEST_F(MonitorOnlyTest, ABlockedStageTripsAfterTheReleaseOnlyOnANewMeasurement) {
  report_frequency_for(49.05F, 200ms);
  report_frequency_for(48.95F, 600ms);
  deliver_switch(7, released);
  advance_to(now + 40ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  report_frequency_for(48.94F, 150ms);
  EXPECT_THAT(take_commands(), ElementsAre("9 underfrequency 0 none"));
}

TEST_F(MonitorOnlyTest, StagesPickUpInTurnAfterAReleaseAtALowFrequency) {
  const std::vector<FeederConfig> feeders{{8, UnderfrequencyStage{49, 100ms}},
                                          {9, UnderfrequencyStage{48.6F, 100ms}}};
  TableImage provisioned = make_image(0, make_table(0));
  provisioned.header.output_switch = blocked;
  node =
      std::make_unique<SubstationNode>(NodeId{Role::substation, 0}, layout, 0, feeders, provisioned,
                                       StoredFiles{}, ClockReading{now, TimePoint(now)});
  confirm_time();
  report_frequency_for(49.05F, 200ms);
  report_frequency_for(48.5F, 2600ms);
  deliver_switch(8, released);
  report_frequency_for(48.5F, 50ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  report_frequency_for(48.5F, 400ms);
  EXPECT_THAT(take_commands(), ElementsAre("8 underfrequency 0 none"));
  report_frequency_for(48.5F, 100ms);
  EXPECT_THAT(take_commands(), ElementsAre("9 underfrequency 0 none"));
}

TEST_F(MonitorOnlyTest, ProvisionedPositionSurvivesFilesThatLackIt) {
  TableImage provisioned = make_image(0, make_table(0));
  provisioned.header.output_switch = blocked;
  node = std::make_unique<SubstationNode>(NodeId{Role::substation, 0}, layout, 0,
                                          std::vector<FeederConfig>{{5}}, provisioned,
                                          StoredFiles{}, ClockReading{now, TimePoint(now)});
  confirm_time();
  advance_to(now + 100ms);
  finish_writes();
  restart(disk);
  EXPECT_FALSE(does_order_trip());
}

TEST_F(MonitorOnlyTest, IsConfirmedOnceDurableAndSurvivesARestartWithNoTable) {
  EXPECT_EQ(get_confirmed_switch(), OutputSwitch{});
  finish_writes();
  EXPECT_EQ(get_confirmed_switch(), blocked);
  restart(disk);
  EXPECT_FALSE(does_order_trip());
}

TEST_F(MonitorOnlyTest, ALaterTableWithAnOlderPositionReleasesNothing) {
  deliver_switch(7, {});
  deliver_switch(8, {TimePoint(9s), false});
  EXPECT_FALSE(does_order_trip());
  deliver_switch(9, released);
  EXPECT_TRUE(does_order_trip());
}

}  // namespace
}  // namespace ras
