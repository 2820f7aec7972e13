#include "field/substation/early_targets.hpp"

#include <random>

#include "scheme/protocol/lease.hpp"
#include "tests/field/substation_fixture.hpp"
#include "tests/support/allocation_counter.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Contingency 0 selects feeders 0 and 1 on version 5, and 0 and 2 on version 6. The time is 50 ms
/// after the switch.
class EarlyTrips : public SubstationTest {
 protected:
  EarlyTrips() {
    restart();
    for (const Version version : {5, 6}) {
      ArmingTable table = make_table(5);
      table.zones.front().constraints.front().feeders.push_back({version == 5 ? 1U : 2U, 0});
      advance_to(2s * version - 1s);
      deliver_image(make_image(version, table));
    }
    advance_to(12050ms);
    confirm_time();
    for (FeederId feeder = 0; feeder < 3; ++feeder) {
      report_feeder(feeder, true);
    }
  }

  EventRecord make_held_event(Version version, std::initializer_list<Version> candidates = {5, 6},
                              Duration age = 10ms) {
    EventRecord event = make_event(0, version, age, 85ms);
    for (const Version candidate : candidates) {
      event.candidate_mask |= get_candidate_bit(version, candidate);
    }
    return event;
  }

  std::vector<TripRecord> take_confirmed_trips() {
    std::vector<TripRecord> trips;
    for (const Confirmation& confirmation : take_messages<Confirmation>()) {
      trips.insert(trips.end(), confirmation.trips.begin(), confirmation.trips.end());
    }
    return trips;
  }
};

TEST_F(EarlyTrips, OnlyAFeederThatACandidateOmitsWaitsForTheHold) {
  deliver(detector_a, EventNotice{make_held_event(6)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 6 0-1"));
  advance_to(now + 75ms);
  EXPECT_THAT(take_commands(), ElementsAre("2 table 6 0-1"));
}

TEST_F(EarlyTrips, NoTargetWaitsIfAReleasedEventHasFixedTheVersion) {
  deliver(detector_a, EventNotice{make_held_event(6), {make_event(2, 5, 500ms)}});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 5 0-1", "1 table 5 0-1"));
}

TEST_F(EarlyTrips, EventThatTheNewerCandidateCoversFixesNoVersion) {
  deliver(detector_a, EventNotice{make_held_event(6), {make_event(2, 5, 1500ms)}});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 6 0-1"));
}

TEST_F(EarlyTrips, OnlyTheTripThatWaitsIsLoggedWithItsCause) {
  const EventRecord event = make_held_event(6);
  deliver(detector_a, EventNotice{event});
  EXPECT_THAT(node->get_actions().waits, IsEmpty());
  advance_to(now + 75ms);
  EXPECT_THAT(node->get_actions().waits,
              ElementsAre(testing::FieldsAre(event.id, WaitCause::differing_candidates, 75ms)));
}

TEST_F(EarlyTrips, HeldTargetIsOnTimeDespiteAStallAtTheEndOfItsHold) {
  const EventRecord event = make_held_event(6);
  deliver(detector_a, EventNotice{event});
  advance_to(now + 74ms);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 6 0-1"));
  now += 20ms;
  advance_to(now);
  report_feeder(2, false);
  advance_to(now + 10ms);
  const TripRecord trip = take_confirmed_trips().at(0);
  ASSERT_EQ(trip.actuator, FeederId{2});
  EXPECT_KNOWN_BUG(trip.commanded_at <= event.detected_at + timing::trip_deadline);
}

TEST_F(EarlyTrips, CommandNamesTheVersionThatWins) {
  deliver(detector_a, EventNotice{make_held_event(6)});
  const Version commanded_version = node->get_actions().commands.at(0).version;
  report_feeder(0, false);
  deliver(detector_b, EventNotice{make_held_event(5, {5, 6}, 70ms)});
  advance_to(now + 30ms);
  EXPECT_KNOWN_BUG(take_confirmed_trips().at(0).version == commanded_version);
}

TEST_F(EarlyTrips, AllocateNothing) {
  const ReceivedMessage received{detector_a, EventNotice{make_held_event(6)}};
  const std::size_t initial_count = allocation_count;
  node->handle_message(received, now);
  EXPECT_EQ(allocation_count, initial_count);
  EXPECT_THAT(take_commands(), ElementsAre("0 table 6 0-1"));
}

TEST_F(EarlyTrips, NeedEveryCandidateTable) {
  deliver(detector_a, EventNotice{make_held_event(6, {4, 5, 6})});
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(EarlyTrips, NeedTheCandidatesOfEveryHeldEvent) {
  deliver(NodeId{Role::detector, 2}, EventNotice{make_event(2, 6, 20ms, 85ms)});
  deliver(detector_a, EventNotice{make_held_event(6)});
  EXPECT_THAT(take_commands(), IsEmpty());
}

TEST_F(EarlyTrips, AreConfirmedWithTheVersionThatWins) {
  deliver(detector_a, EventNotice{make_held_event(6)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 6 0-1"));
  report_feeder(0, false);
  advance_to(now + 20ms);
  EXPECT_THAT(take_confirmed_trips(), IsEmpty());
  deliver(detector_b, EventNotice{make_event(0, 5, 71ms)});
  EXPECT_THAT(take_commands(), ElementsAre("1 table 5 0-1"));
  advance_to(now + 5ms);
  EXPECT_THAT(take_confirmed_trips(), ElementsAre(testing::Field(&TripRecord::version, 5)));
}

TEST_F(EarlyTrips, KeepTheirVersionIfAReportOutsideTheCandidatesWinsWithoutThem) {
  deliver(detector_a, EventNotice{make_held_event(6, {6})});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 6 0-1", "2 table 6 0-1"));
  report_feeder(2, false);
  deliver(detector_b, EventNotice{make_event(0, 5, 51ms)});
  advance_to(now + 100ms);
  EXPECT_THAT(take_confirmed_trips(),
              testing::Contains(testing::AllOf(testing::Field(&TripRecord::actuator, FeederId{2}),
                                               testing::Field(&TripRecord::version, 6))));
}

TEST_F(EarlyTrips, AreConfirmedWithTheVersionThatWinsAfterAStallBeyondTheEventsLife) {
  deliver(detector_a, EventNotice{make_held_event(6)});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 6 0-1"));
  const EventRecord preferred = make_held_event(5, {5, 6}, 20ms);
  now += 500ms;
  report_feeder(0, false);
  deliver(detector_b, EventNotice{preferred});
  advance_to(now + 10ms);
  EXPECT_THAT(take_commands(), IsEmpty());
  EXPECT_THAT(take_confirmed_trips(), ElementsAre(testing::Field(&TripRecord::version, 5)));
}

TEST_F(EarlyTrips, OmitASupplyWhoseReliefAnEventInFlightCanWithhold) {
  for (const Version version : {7, 8}) {
    ArmingTable table = make_table(5);
    table.common.storm = {.assured_count = 1, .budget = 1};
    table.common.contingencies.assign(3, {.loss = 1, .supply = 1, .relief = 10});
    advance_to(2s * version - 1s);
    deliver_image(make_image(version, table));
  }
  advance_to(16050ms);
  confirm_time();
  deliver(detector_a, EventNotice{make_held_event(8, {7, 8})});
  deliver({Role::detector, 2}, EventNotice{make_event(2, 7, 60ms)});
  advance_to(now + 100ms);
  EXPECT_THAT(take_commands(), IsEmpty());
}

// Both versions open the relief of a line that is heard first, with a hold or without one.
TEST_F(EarlyTrips, AreConfirmedWithTheVersionThatWinsIfItsBudgetThenWithholdsThem) {
  for (const Version version : {7, 8}) {
    ArmingTable table = make_table(5);
    table.common.storm = {.assured_count = 3, .budget = 1};
    table.common.contingencies.assign(3, {.relief = 10});
    advance_to(2s * version - 1s);
    deliver_image(make_image(version, table));
  }
  advance_to(16050ms);
  confirm_time();
  report_feeder(0, true);
  deliver(detector_a, EventNotice{make_held_event(8, {7, 8})});
  EXPECT_THAT(take_commands(), ElementsAre("0 table 8 0-1"));
  report_feeder(0, false);
  deliver(detector_a,
          EventNotice{make_held_event(8, {7, 8}),
                      {make_event(2, 7, 1200ms), make_event(2, 7, 65ms), make_event(1, 7, 60ms)}});
  advance_to(now + 120ms);
  EXPECT_THAT(take_confirmed_trips(),
              testing::Contains(testing::AllOf(testing::Field(&TripRecord::actuator, FeederId{0}),
                                               testing::Field(&TripRecord::version, 7))));
}

/// Plays random episodes on tables that each select random feeders. A substation has heard the
/// released events and some of the held ones' reports.
class RandomEpisodes : public FieldFixture {
 protected:
  static constexpr ContingencyId contingency_count = 5;
  static constexpr Version newest_version = 8;
  static constexpr TimePoint last_time{16'650ms};

  std::uint32_t draw_number(std::uint32_t count) { return generator() % count; }

  TableStore make_tables() {
    TableStore store;
    for (Version version = 3; version <= newest_version; ++version) {
      ArmingTable table{{.feeder_count = 20, .zone_count = 1}};
      table.common.contingencies.resize(contingency_count);
      ZoneSection& zone = table.zones.emplace_back();
      for (FeederId feeder = 0; feeder < 20; ++feeder) {
        zone.feeders.push_back(feeder);
        if (draw_number(4) > 0) {
          zone.constraints.push_back({feeder, {{{feeder % contingency_count}, 1}}, {{feeder, 0}}});
        }
      }
      store.add({get_table_id(version), {}, std::make_shared<const ArmingTable>(table)});
    }
    return store;
  }

  /// On any of the versions from oldest_version on, which are its candidates.
  EventRecord make_report(ContingencyId contingency, TimePoint time, Version oldest_version) {
    Version version = oldest_version + draw_number(newest_version + 1 - oldest_version);
    version += is_within_life(get_table_id(version), time) ? 0 : 1;
    EventRecord report{{contingency, 1}, time, get_table_id(version), timing::arrival_bound};
    for (Version candidate = oldest_version; candidate <= newest_version; ++candidate) {
      report.candidate_mask |= get_candidate_bit(version, candidate);
    }
    if (get_candidate_bit(version, newest_version) == 0) {
      report.candidate_mask = 0;
    }
    return report;
  }

  std::mt19937 generator{1};
};

TEST_F(RandomEpisodes, EarlyTargetsAreTrippedWhicheverReportsAreStillInFlight) {
  std::size_t early_count = 0;
  for (int episode = 0; episode < 20'000; ++episode) {
    const TableStore tables = make_tables();
    EventLog log([](TimePoint /*detected_at*/) { return TableId{}; });
    for (ContingencyId id = 0; id < 2; ++id) {
      const TimePoint time = last_time - 200ms - 1ms * draw_number(10'000);
      const Version active = time.time_since_epoch() / 2s;
      log.replace_report(
          {{id, 1}, time, get_table_id(std::max<Version>(3, active - draw_number(2)))});
    }
    const Version oldest_version = 4 + draw_number(5);
    const auto add_report = [&](ContingencyId id) {
      const TimePoint time = last_time - 1ms * (id == 4 ? draw_number(5) : 5 + draw_number(80));
      log.replace_report(make_report(id, time, oldest_version));
    };
    const std::size_t held_count = 1 + draw_number(2);
    for (std::size_t index = 0; index < held_count; ++index) {
      add_report(4 - index);
    }
    TargetSelector selector;
    EarlyTargets early(tables.find_newest()->content->zones.front().feeders, {});
    early.select_targets(log, log.find_prefix(log.get_events().back()),
                         log.get_events().last(held_count), tables, selector);
    for (ContingencyId id = 2; id < contingency_count; ++id) {
      if (draw_number(2) == 0) {
        add_report(id);
      }
    }
    const EventPrefix prefix = log.find_prefix(log.get_events().back());
    ASSERT_THAT(std::vector(early.get_feeders().begin(), early.get_feeders().end()),
                testing::IsSubsetOf(selector.select_targets(
                    log, prefix, *tables.find(prefix.table)->content, tables.make_table_finder())))
        << "episode " << episode;
    early_count += early.get_feeders().size();
  }
  EXPECT_GT(early_count, 10'000);
}

}  // namespace
}  // namespace ras
