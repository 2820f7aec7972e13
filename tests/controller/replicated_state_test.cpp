#include "arming/calculation/compute_table.hpp"
#include "arming/local_default/compute_default.hpp"
#include "base/errors.hpp"
#include "controller/state/migration.hpp"
#include "scheme/protocol/episode_entry.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

constexpr TimePoint start_time{1'800'000'000s};

ReplicatedState make_state(const RetentionLimits& limits = {}) {
  const GridModel& model = *get_test_model();
  return {model, make_default_settings(model), get_test_default_table(), limits};
}

CommitTable make_table(Version version, Duration snapshot_offset) {
  const GridModel& model = *get_test_model();
  static const ComputedTable computed =
      compute_table(model, make_nominal_snapshot(model), make_default_settings(model));
  return {make_stored_table(computed, {start_time + snapshot_offset, version}, {}, 0)};
}

EventRecord make_event(ContingencyId contingency, const CommitTable& table, Duration offset) {
  const TableId& id = table.table.image.id;
  return {{contingency, static_cast<std::uint32_t>(id.version)}, id.snapshot_time + offset, id};
}

TEST(ReplicatedState, AVersionNumberNeverGetsASecondContent) {
  ReplicatedState state = make_state();
  const CommitTable first = make_table(1, 0s);
  state.apply_command(first);
  EXPECT_EQ(state.apply_command(make_table(1, 2s)).table, nullptr);
  EXPECT_EQ(state.get_history().find_version(1)->digest, first.table.digest);
}

TEST(ReplicatedState, EpisodesDoNotDependOnTheOrderOfCommits) {
  const std::array tables = {make_table(1, 0s), make_table(2, 2s), make_table(3, 6s)};
  std::vector events = {make_event(0, tables[0], 1500ms), make_event(1, tables[0], 2500ms),
                        make_event(2, tables[1], 1500ms), make_event(3, tables[2], 1500ms)};
  std::optional<std::vector<PrefixEntry>> expected;
  do {
    ReplicatedState state = make_state();
    for (const CommitTable& table : tables) {
      state.apply_command(table);
    }
    for (const EventRecord& event : events) {
      state.apply_command(RecordTrips{{event}});
    }
    const auto episodes = state.get_history().get_episodes();
    ASSERT_THAT(episodes, ElementsAre(SizeIs(2), SizeIs(1), SizeIs(1)));
    EXPECT_THAT(episodes[1][0]->carried_events,
                ElementsAre(Field(&CarriedEvent::id, EventId{1, 1})));
    EXPECT_THAT(episodes[2][0]->carried_events, IsEmpty());
    const auto entries = summarize_episode(episodes[0]).prefix_entries;
    EXPECT_THAT(entries, Each(Field(&PrefixEntry::table, tables[0].table.image.id)));
    EXPECT_EQ(entries, expected.value_or(entries));
    expected = entries;
  } while (std::ranges::next_permutation(events, {}, &EventRecord::id).found);
}

void commit_tables(ReplicatedState& state, Version first, Version last) {
  for (Version version = first; version <= last; ++version) {
    state.apply_command(make_table(version, version * 2s));
  }
}

/// A local default that opens nothing.
CommitTable make_default(Duration snapshot_offset) {
  const GridModel& model = *get_test_model();
  static const ComputedTable computed = [&] {
    Settings settings = make_default_settings(model);
    std::ranges::fill(settings.modes, ContingencyMode::disarmed);
    return compute_default_table(model, settings);
  }();
  return {make_stored_table(computed, {start_time + snapshot_offset}, {}, 1)};
}

TEST(ReplicatedState, LateEventOnAnEarlierVersionLeavesAnAcknowledgedEntry) {
  for (const Version last_version : {3, 40}) {
    ReplicatedState state = make_state();
    commit_tables(state, 1, 3);
    const EventRecord event = make_event(0, make_table(3, 6s), 1500ms);
    state.apply_command(RecordTrips{{event}, {{{.actuator = 3, .event = event.id, .version = 3}}}});
    const PrefixEntry entry = state.get_history().find_event(event.id)->entry;
    ASSERT_THAT(entry.feeders, Not(IsEmpty()));
    commit_tables(state, 4, last_version);
    state.apply_command(RecordTrips{{make_event(1, make_table(1, 2s), 5s)}});
    EXPECT_THAT(state.get_history().events, SizeIs(2));
    EXPECT_EQ(state.get_history().find_event(event.id)->entry, entry) << last_version;
  }
}

TEST(ReplicatedState, LateEventOnAnotherVersionDoesNotSplitAnEpisode) {
  ReplicatedState state = make_state();
  commit_tables(state, 1, 2);
  const CommitTable table = make_table(1, 2s);
  const std::vector events = {make_event(0, table, 1500ms), make_event(1, table, 3500ms)};
  state.apply_command(RecordTrips{events});
  const auto episode = state.get_history().get_episodes().at(0);
  commit_tables(state, 3, 10);
  state.apply_command(RecordTrips{{make_event(2, make_table(2, 4s), 1400ms)}});
  EXPECT_THAT(state.get_history().get_episodes(), ElementsAre(SizeIs(1), episode));
  EXPECT_THAT(state.get_history().get_episodes(1), ElementsAre(episode));
}

// With the late event the storm budget withholds relief, so the last event's entry would shrink.
/// A table that withholds the relief of every event after the second.
ComputedTable compute_table_without_budget() {
  const GridModel& model = *get_test_model();
  ComputedTable computed =
      compute_table(model, make_nominal_snapshot(model), make_default_settings(model));
  computed.table.common.storm.assured_count = 2;
  computed.table.common.storm.budget = 0;
  return computed;
}

TEST(ReplicatedState, LateEventRevisesAFinalEpisodeWholeOrNotAtAll) {
  const GridModel& model = *get_test_model();
  const ComputedTable computed = compute_table_without_budget();
  const CommitTable table{make_stored_table(computed, {start_time + 2s, 1}, {}, 0)};
  for (ContingencyId last = 2; last < model.contingencies.size(); ++last) {
    for (const Duration late_offset : {1490ms, 1510ms}) {
      ReplicatedState state = make_state();
      state.apply_command(table);
      const std::vector events = {make_event(1, table, 1500ms), make_event(last, table, 1520ms)};
      state.apply_command(RecordTrips{events});
      commit_tables(state, 2, 6);
      state.apply_command(RecordTrips{{make_event(0, table, late_offset)}});
      const auto episode = state.get_history().find_episode(events[0].id);
      std::vector<EventRecord> records;
      for (const EventPointer& event : episode) {
        records.push_back(event->record);
        EXPECT_EQ(event->entry.feeders, list_entry_feeders(computed.table, records)) << last;
      }
      EXPECT_THAT(records, IsSupersetOf(events)) << last;
    }
  }
}

// The late event makes the storm budget withhold the last one's relief.
TEST(ReplicatedState, LateEventJoinsTheFinalEpisodeThatItOverlaps) {
  const GridModel& model = *get_test_model();
  const CommitTable table{
      make_stored_table(compute_table_without_budget(), {start_time + 2s, 1}, {}, 0)};
  std::size_t split_count = 0;
  for (ContingencyId last = 2; last < model.contingencies.size(); ++last) {
    ReplicatedState state = make_state();
    state.apply_command(RaiseFormatLevel{FormatLevel::level_1});
    state.apply_command(table);
    state.apply_command(
        RecordTrips{{make_event(1, table, 1500ms), make_event(last, table, 1520ms)}});
    commit_tables(state, 2, 6);
    state.apply_command(RecordTrips{{make_event(0, table, 1510ms)}});
    ASSERT_THAT(state.get_history().events, SizeIs(3));
    split_count += state.get_history().get_episodes(3).size() - 1;
  }
  EXPECT_EQ(split_count, 0);
}

TEST(ReplicatedState, EventAfterAKeptEpisodeCarriesTheLateEventThatItLacks) {
  ReplicatedState state = make_state();
  commit_tables(state, 1, 2);
  const EventRecord kept = make_event(1, make_table(2, 4s), 1500ms);
  state.apply_command(RecordTrips{{kept}, {{{.actuator = 3, .event = kept.id, .version = 2}}}});
  commit_tables(state, 3, 10);
  // Version 2 covers the first event but not the second, which stays on version 1.
  state.apply_command(RecordTrips{
      {make_event(3, make_table(1, 2s), 1500ms), make_event(0, make_table(1, 2s), 3490ms)}});
  const EventRecord last = make_event(2, make_table(2, 4s), 1510ms);
  state.apply_command(RecordTrips{{last}});
  const auto episode = state.get_history().find_episode(last.id);
  EXPECT_EQ(episode.front()->carried_events.size() + episode.size(), 3);
}

TEST(ReplicatedState, EventWithNoTripsStaysInTheEpisodeWhoseTripsConfirmItsVersion) {
  ReplicatedState state = make_state();
  commit_tables(state, 1, 2);
  const CommitTable table = make_table(2, 4s);
  const std::vector events = {make_event(1, table, 1500ms), make_event(2, table, 1510ms)};
  state.apply_command(
      RecordTrips{events, {{{.actuator = 3, .event = events[1].id, .version = 2}}}});
  state.apply_command(RecordTrips{{make_event(0, make_table(1, 2s), 3490ms)}});
  EXPECT_THAT(state.get_history().find_episode(events[1].id), SizeIs(2));
}

TEST(ReplicatedState, ReportOfARestartedDetectorLeavesTheVersion) {
  ReplicatedState state = make_state();
  commit_tables(state, 1, 1);
  const EventRecord event = make_event(0, make_table(1, 2s), 1500ms);
  state.apply_command(RecordTrips{{event}});
  state.apply_command(RecordTrips{{{event.id, event.detected_at}}});
  EXPECT_EQ(state.get_history().events.at(0)->record, event);
}

TEST(ReplicatedState, ReportWithoutPowerReplacesAnotherOnlyIfTheSubstationsPreferIt) {
  for (const Duration offset : {-1ms, 1ms}) {
    ReplicatedState state = make_state();
    commit_tables(state, 1, 1);
    EventRecord measured = make_event(0, make_table(1, 2s), 1500ms);
    EventRecord unmeasured = measured;
    measured.power_kw = 47'000;
    unmeasured.detected_at += offset;
    state.apply_command(RecordTrips{{measured}});
    state.apply_command(RecordTrips{{unmeasured}});
    EXPECT_EQ(state.get_history().events.at(0)->record, offset < 0ms ? unmeasured : measured);
  }
}

TEST(ReplicatedState, EventOnTheLocalDefaultKeepsTheOneThatTheFieldHeld) {
  const TableId held = get_test_default_table()->image.id;
  for (const auto& [named, detection_offset] : {std::pair{TableId{}, 1s}, {held, 9s}}) {
    ReplicatedState state = make_state();
    state.apply_command(make_default(5s));
    state.apply_command(RecordTrips{{{{0, 1}, start_time + detection_offset, named}}});
    EXPECT_EQ(state.get_history().events.at(0)->entry.table, held);
    EXPECT_THAT(state.get_history().events.at(0)->entry.feeders, Not(IsEmpty()));
  }
}

/// The entry of an event in a history that has only the provisioned default.
PrefixEntry record_event_on_backup(const TableId& reported_default) {
  ReplicatedState state = make_state();
  state.apply_command(RaiseFormatLevel{FormatLevel::level_1});
  state.apply_command(RecordTrips{{{{0, 1}, start_time + 9s, reported_default}}});
  return state.get_history().events.at(0)->entry;
}

TEST(ReplicatedState, EventOnALocalDefaultThatIsNotStoredGetsNoTargetsOfAnother) {
  const PrefixEntry entry = record_event_on_backup(make_default(5s).table.image.id);
  EXPECT_FALSE(entry.is_known);
  EXPECT_THAT(entry.feeders, IsEmpty());
}

// The field holds the default of 5 s, but the report of a restarted detector names none.
TEST(ReplicatedState, EventOfARestartedDetectorGetsNoTargetsOfABackupsDefault) {
  ASSERT_THAT(record_event_on_backup(make_default(5s).table.image.id).feeders, IsEmpty());
  const PrefixEntry entry = record_event_on_backup(TableId{});
  EXPECT_THAT(entry.feeders, IsEmpty());
}

TEST(ReplicatedState, ReplacedDefaultsEvictNoVersion) {
  ReplicatedState state = make_state({.recent_table_count = 4, .recent_table_bytes = 0});
  commit_tables(state, 1, 4);
  for (int count = 1; count <= 10; ++count) {
    state.apply_command(make_default(count * 1s));
  }
  EXPECT_NE(state.get_history().find_version(1), nullptr);
  EXPECT_THAT(state.get_history().tables, SizeIs(8));
}

TEST(ReplicatedState, TablesOfFunctionalTestsEvictNoTableOfAnEpisode) {
  RetentionLimits limits{.recent_table_count = 2, .recent_table_bytes = 0};
  limits.episode_table_bytes = 1;
  ReplicatedState state = make_state(limits);
  for (Version version = 1; version <= 10; ++version) {
    const CommitTable table = make_table(version, version * 2s);
    EventRecord event = make_event(0, table, 1500ms);
    event.id.is_test = version > 1;
    state.apply_command(table);
    state.apply_command(RecordTrips{{event}});
  }
  EXPECT_NE(state.get_history().find_version(1), nullptr);
}

TEST(ReplicatedState, SecondMakeupForTheSameDeficitIsVoid) {
  ReplicatedState state = make_state();
  const CommitTable table = make_table(1, 0s);
  const EventRecord event = make_event(0, table, 2s);
  state.apply_command(table);
  state.apply_command(RecordTrips{{event}});
  EXPECT_TRUE(state.apply_command(CommitMakeup{0, {1}, {.feeders = {2}, .event = event}}).makeup);
  EXPECT_FALSE(state.apply_command(CommitMakeup{0, {1}, {.feeders = {3}, .event = event}}).makeup);
  const auto commit_order = [&](FeederId feeder) {
    const TripOrder order{.feeders = {feeder}, .issued_at = event.detected_at, .event = event};
    return state.apply_command(CommitMakeup{.order = order, .previous_order_at = TimePoint{}});
  };
  EXPECT_TRUE(commit_order(4).makeup);
  EXPECT_FALSE(commit_order(5).makeup);
  EXPECT_THAT(state.get_history().events[0]->makeup_feeders, ElementsAre(2, 4));
}

TEST(Migration, FirstReleaseTableGetsThatReleasesTiming) {
  ReplicatedState state = make_state();
  CommitTable table = make_table(1, 0s);
  table.episode_timing.reset();
  const LogCommand migrated = migrate_command(table, state.get_history(), {}).value();
  EXPECT_EQ(std::get<CommitTable>(migrated).episode_timing.value().table_life, 10s);
  EXPECT_FALSE(migrate_command(migrated, state.get_history(), {}));
}

TEST(Migration, FirstReleaseMakeupFollowsAnyOrderAndKeepsTheShedRevision) {
  ReplicatedState state = make_state();
  const CommitTable table = make_table(1, 0s);
  const EventRecord event = make_event(0, table, 2s);
  state.apply_command(table);
  state.apply_command(RecordTrips{{event}});
  const auto make_makeup = [&](std::uint64_t feeder_count, FeederId feeder) {
    return CommitMakeup{
        .expected_feeder_count = feeder_count,
        .order = {.feeders = {feeder}, .issued_at = event.detected_at, .event = event}};
  };
  EXPECT_TRUE(state.apply_command(make_makeup(0, 2)).makeup);
  EXPECT_TRUE(state.apply_command(make_makeup(1, 3)).makeup);
  EXPECT_EQ(state.get_orders().shed_revision, 0U);

  CommitMakeup current = make_makeup(0, 4);
  current.previous_order_at = event.detected_at;
  EXPECT_FALSE(migrate_command(current, state.get_history(), event.detected_at));
  EXPECT_TRUE(state.apply_command(current).makeup);
  EXPECT_EQ(state.get_orders().shed_revision, 1U);
}

TEST(ReplicatedState, OpeningAfterManyFailuresIsStoredBeforeItCountsAsCommitted) {
  ReplicatedState state = make_state();
  const CommitTable table = make_table(1, 0s);
  const EventRecord event = make_event(0, table, 2s);
  state.apply_command(table);
  TripRecord trip{.actuator = 3, .event = event.id, .outcome = TripOutcome::breaker_failed};
  for (int failure_index = 0; failure_index < 10; ++failure_index) {
    trip.commanded_at = event.detected_at + failure_index * 1s;
    state.apply_command(RecordTrips{{event}, {{trip}}});
  }
  trip.outcome = TripOutcome::tripped;
  EXPECT_FALSE(state.has_trip(trip));
  state.apply_command(RecordTrips{{}, {{trip}}});
  EXPECT_TRUE(state.has_trip(trip));
  EXPECT_THAT(summarize_episode(state.get_history().events).tripped_feeders, ElementsAre(3));
  EXPECT_THAT(state.get_history().events[0]->trips, SizeIs(5));
}

TEST(ReplicatedState, SnapshotSizeStopsGrowingAndRetainedEpisodesKeepTheirTables) {
  ReplicatedState state = make_state({.event_count = 5, .recent_table_count = 2});
  std::vector<std::size_t> sizes;
  for (Version version = 1; version <= 60; ++version) {
    const CommitTable table = make_table(version, version * 4s);
    state.apply_command(table);
    if (version % 2 == 0) {
      state.apply_command(RecordTrips{{make_event(0, table, 2s)}});
      sizes.push_back(encode_snapshot(state.take_snapshot()).size());
    }
  }
  EXPECT_LT(sizes.back(), sizes[10] + sizes[10] / 50);
  ReplicatedState copy = make_state();
  copy.install_snapshot(decode_snapshot(encode_snapshot(state.take_snapshot())).value());
  EXPECT_EQ(encode_snapshot(copy.take_snapshot()), encode_snapshot(state.take_snapshot()));
  EXPECT_THAT(copy.get_history().events, SizeIs(6));
  for (const EventPointer& event : copy.get_history().events) {
    EXPECT_NE(copy.get_history().find_table(event->entry.table), nullptr);
    EXPECT_EQ(copy.get_history().find_event(event->record.id), event);
  }
}

TEST(ReplicatedState, EventFromTheFutureDoesNotStayTheLatest) {
  ReplicatedState state = make_state();
  const CommitTable table = make_table(1, 0s);
  state.apply_command(RecordTrips{{make_event(0, table, 1h)}});
  state.apply_command(table);
  state.apply_command(RecordTrips{{make_event(1, table, 2s), make_event(0, table, 1h)}});
  ASSERT_THAT(state.get_history().events, SizeIs(2));
  EXPECT_EQ(state.get_history().events.back()->record.id.contingency, 1);
}

TEST(ReplicatedState, RecentTablesAreBoundedBySizeAndByCount) {
  for (const auto& [max_bytes, expected_count] : {std::pair{0U, 2}, {1U << 30, 16}}) {
    ReplicatedState state = make_state({.recent_table_count = 2, .recent_table_bytes = max_bytes});
    for (Version version = 1; version <= 20; ++version) {
      state.apply_command(make_table(version, version * 2s));
    }
    EXPECT_THAT(state.get_history().tables, SizeIs(expected_count));
  }
}

TEST(ReplicatedState, UnknownFormatVersionsAreRefused) {
  ReplicatedState state = make_state();
  Bytes snapshot = encode_snapshot(state.take_snapshot());
  Bytes command = encode_log_command(RecordTrips{});
  snapshot[0] = command[0] = 2 + to_number(newest_format_level);
  EXPECT_FALSE(decode_snapshot(snapshot));
  EXPECT_THROW(decode_log_command(command), InputError);
}

TEST(ShedLedger, NoTripIsExpectedOfATargetThatAnEarlierTripHadOpened) {
  ShedLedger ledger;
  ledger.record_target({.actuator = 1, .commanded_at = start_time + 5s});
  ledger.record_trip({.actuator = 1, .commanded_at = start_time});
  EXPECT_EQ(ledger.get_entries().at(1).expected_trip, std::nullopt);
  EXPECT_THAT(ledger.get_shed_feeders(), ElementsAre(1));
}

TEST(ShedLedger, ConfirmationThatArrivesAfterTheRecloseChangesNothing) {
  ShedLedger ledger;
  ledger.record_closed(7, start_time + 5s);
  ledger.record_trip({.actuator = 7, .commanded_at = start_time});
  EXPECT_THAT(ledger.get_shed_feeders(), IsEmpty());
  ledger.record_trip({.actuator = 7, .commanded_at = start_time + 6s});
  EXPECT_THAT(ledger.get_shed_feeders(), ElementsAre(7));
}

}  // namespace
}  // namespace ras
