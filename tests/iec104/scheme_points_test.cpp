#include "controller/iec104/scheme_points.hpp"

#include <gmock/gmock.h>

#include "arming/calculation/compute_table.hpp"
#include "arming/local_default/compute_default.hpp"
#include "controller/alarms/protection_state.hpp"
#include "scheme/protocol/timing.hpp"
#include "scheme/table/entry.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::iec104 {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ObjectAddress feeder_address = 1'000'004;
constexpr TimePoint start_time{1'800'000'000s};

Point make_untimed_change(bool is_on, Quality quality = Quality::good) {
  return {feeder_address, is_on, quality, {}, false};
}

class SchemePointsTest : public testing::Test {
 protected:
  SchemePointsTest() {
    view.status.time = view.status.started_at = start_time;
    view.status.consensus.is_caught_up = true;
    history->models.push_back(
        std::make_shared<ModelRevision>(ModelRevision{.grid = std::make_shared<GridModel>(grid)}));
    view.history = history;
    computed.details.import_limit = {.limit_mw = 1.02F * computed.details.import_mw,
                                     .is_secure = true,
                                     .constraint = {ImportConstraintKind::contingency, 2, 7},
                                     .snapshot_time = start_time - 4s};
    view.alarms = alarms;
    view.shed_feeders = shed_feeders;
    view.field = field;
    NodeHealth detector{.is_silent = false};
    for (ContingencyId id = 0; id < grid.contingencies.size(); ++id) {
      detector.elements[id].status.ready_count = 1;
    }
    field->detectors.assign(2 * grid.detector_sites.size(), detector);
    field->substations.assign(grid.substations.size(), {.is_silent = false});
  }

  void add_table(Version version) {
    const auto table = std::make_shared<const StoredTable>(
        make_stored_table(computed, {view.status.time, version}, {view.status.time}, 0));
    history->tables.emplace(table->image.id, table);
  }

  Point find_point(ObjectAddress address) {
    const std::vector<Point> points = scheme_points_.list_points(view);
    return points.at(std::ranges::find(points, address, &Point::address) - points.begin());
  }

  /// Advances the time, and returns the changes of feeder 4.
  std::vector<Point> take_feeder_changes() { return take_changes(feeder_address); }

  std::vector<Point> take_changes(ObjectAddress address) {
    view.status.time += 1s;
    view.history = std::make_shared<History>(*history);
    scheme_points_.list_points(view);
    std::vector<Point> changes = scheme_points_.take_changes();
    std::erase_if(changes, [&](const Point& point) { return point.address != address; });
    return changes;
  }

  /// Of feeder 4. Returns the change that a master expects.
  Point store_trip(TimePoint commanded_at) {
    auto trips = *history->other_trips;
    trips.push_back({.actuator = 4, .commanded_at = commanded_at});
    history->other_trips = std::make_shared<std::vector<TripRecord>>(trips);
    return {feeder_address, true, Quality::good, commanded_at};
  }

  const GridModel grid = sim::generate_grid({20, 2, 100, 6}, 1);
  ComputedTable computed = compute_default_table(grid, make_default_settings(grid));
  std::shared_ptr<History> history = std::make_shared<History>();
  std::shared_ptr<std::vector<Alarm>> alarms = std::make_shared<std::vector<Alarm>>();
  std::shared_ptr<std::vector<FeederId>> shed_feeders = std::make_shared<std::vector<FeederId>>();
  std::shared_ptr<FieldHealth> field = std::make_shared<FieldHealth>();
  ControllerView view;

 private:
  SchemePoints scheme_points_;
};

TEST_F(SchemePointsTest, MeasurementsAreInvalidWithoutATableAndNotTopicalPastItsLife) {
  EXPECT_EQ(find_point(3).quality, Quality::invalid);
  add_table(1);
  EXPECT_EQ(find_point(3),
            (Point{3, computed.details.import_limit.limit_mw, Quality::good, start_time}));
  EXPECT_EQ(std::get<float>(find_point(100'000).value), computed.details.contingencies[0].armed_mw);
  view.status.is_stale = true;
  EXPECT_EQ(find_point(3).quality, Quality::not_topical);
  view.status.is_stale = false;
  view.status.time += timing::table_life + 1us;
  EXPECT_EQ(find_point(3).quality, Quality::not_topical);
  view.status.consensus.is_caught_up = false;
  EXPECT_EQ(find_point(3).quality, Quality::invalid);
}

TEST_F(SchemePointsTest, AlarmsKeepTheirPublishedAddresses) {
  const std::map<ObjectAddress, std::string> published = {
      {1000, "no_quorum"},        {1007, "node_silent"},
      {1014, "breaker_failed"},   {1015, "entry_insecure"},
      {1100, "telemetry_frozen"}, {1111, "import_limit_exceeded"},
      {1200, "node_degraded"},    {1204, "node_signal_disagreement"}};
  for (const auto& [address, name] : published) {
    EXPECT_FALSE(std::get<bool>(find_point(address).value));
    *alarms = {{.name = name, .subject = "substation:3", .raised_at = start_time - 1s}};
    EXPECT_EQ(find_point(address), (Point{address, true, Quality::good, start_time - 1s}));
  }
}

TEST_F(SchemePointsTest, AnEventIsOnUntilATableCoversItAndATestNeverIs) {
  for (const EventId id : {EventId{2, 1}, EventId{3, 1, true}}) {
    view.tracked_events[id] = std::make_shared<TrackedEvent>(TrackedEvent{{id, start_time}});
  }
  EXPECT_EQ(find_point(200'002), (Point{200'002, true, Quality::good, start_time}));
  EXPECT_FALSE(std::get<bool>(find_point(200'003).value));
  view.status.time += 1ms;
  add_table(1);
  EXPECT_FALSE(std::get<bool>(find_point(200'002).value));
}

TEST_F(SchemePointsTest, AnEventThatIsCoveredBeforeItIsKnownIsSentOnce) {
  constexpr ObjectAddress address = 200'002;
  view.status.time += 100s;
  add_table(1);
  EXPECT_THAT(take_changes(address), IsEmpty());
  history->insert_event(std::make_shared<StoredEvent>(StoredEvent{{{2, 1}, start_time - 5s}}));
  history->insert_event(std::make_shared<StoredEvent>(StoredEvent{{{2, 2}, start_time + 5s}}));
  const std::vector<Point> changes = take_changes(address);
  EXPECT_THAT(changes, ElementsAre(Point{address, true, Quality::good, start_time + 5s},
                                   Point{address, false, Quality::good, view.status.time}));
  history->events.back() =
      std::make_shared<StoredEvent>(StoredEvent{{{2, 7}, start_time + 5001ms}});
  EXPECT_THAT(take_changes(address), IsEmpty());
}

TEST_F(SchemePointsTest, ASecondEventWhileThePointIsOnIsAnotherChange) {
  constexpr ObjectAddress address = 200'002;
  for (std::uint32_t sequence = 1; sequence <= 2; ++sequence) {
    view.status.time += 1s;
    const EventRecord event{{2, sequence}, view.status.time};
    view.tracked_events[event.id] = std::make_shared<TrackedEvent>(TrackedEvent{event});
    const std::vector<Point> changes = take_changes(address);
    ASSERT_EQ(changes.size(), sequence);
    EXPECT_EQ(changes.back(), (Point{address, true, Quality::good, event.detected_at}));
  }
}

TEST_F(SchemePointsTest, AShedFeederHasTheTimeOfItsLatestRealTrip) {
  const auto add_event = [&](EventId id, Duration age) {
    StoredEvent event{{id}};
    event.trips = {{{.actuator = 4, .commanded_at = start_time - age}},
                   {{.actuator = 5, .commanded_at = start_time - age}}};
    history->insert_event(std::make_shared<StoredEvent>(event));
  };
  add_event({0, 1}, 60s);
  add_event({0, 2}, 3s);
  add_event({0, 1, true}, 1s);
  history->other_trips = std::make_shared<std::vector<TripRecord>>(
      1, TripRecord{.actuator = 5, .commanded_at = start_time - 2s});
  *shed_feeders = {4, 5};
  EXPECT_EQ(find_point(1'000'004), (Point{1'000'004, true, Quality::good, start_time - 3s}));
  EXPECT_EQ(find_point(1'000'005).time, start_time - 2s);
  EXPECT_FALSE(std::get<bool>(find_point(1'000'006).value));
}

TEST_F(SchemePointsTest, ARepeatedTripWaitsForItsOwnTime) {
  store_trip(start_time - 60s);
  take_feeder_changes();
  *shed_feeders = {4};
  EXPECT_THAT(take_feeder_changes(), IsEmpty());
  const Point trip = store_trip(start_time + 1500ms);
  EXPECT_THAT(take_feeder_changes(), ElementsAre(trip));
  EXPECT_THAT(take_feeder_changes(), IsEmpty());
}

TEST_F(SchemePointsTest, TripsThatWereRestoredDuringAPartitionAreSent) {
  take_feeder_changes();
  const Point first = store_trip(start_time + 1s);
  const Point second = store_trip(start_time + 20s);
  view.status.time = start_time + 39s;
  EXPECT_THAT(take_feeder_changes(),
              ElementsAre(first, make_untimed_change(false), second,
                          Point{feeder_address, false, Quality::good, start_time + 40s}));
}

TEST_F(SchemePointsTest, AConfirmedTripIsSentOnceAndBeforeItsCommit) {
  take_feeder_changes();
  const EventId id{2, 1};
  view.tracked_events[id] = std::make_shared<TrackedEvent>(
      TrackedEvent{.record = {id, start_time}, .command_times = {{4, start_time + 50ms}}});
  EXPECT_THAT(take_feeder_changes(),
              ElementsAre(Point{feeder_address, true, Quality::good, start_time + 50ms}));
  store_trip(start_time + 50ms);
  *shed_feeders = {4};
  EXPECT_THAT(take_feeder_changes(), IsEmpty());
}

TEST_F(SchemePointsTest, AUnitIsOnFromItsTripUntilItClosesAndIsNoFeeder) {
  constexpr ObjectAddress unit_address = 500'004;
  take_changes(unit_address);
  const TripRecord trip{
      .actuator = UnitId{4}, .event = EventId{2, 1}, .commanded_at = start_time + 50ms};
  history->insert_event(std::make_shared<StoredEvent>(
      StoredEvent{.record = {*trip.event, start_time}, .unit_trips = {{trip}}}));
  view.tripped_units = {{UnitId{4}, trip}};
  EXPECT_THAT(take_changes(unit_address),
              ElementsAre(Point{unit_address, true, Quality::good, trip.commanded_at}));
  EXPECT_FALSE(std::get<bool>(find_point(feeder_address).value));
  view.tripped_units.clear();
  EXPECT_THAT(take_changes(unit_address),
              ElementsAre(Point{unit_address, false, Quality::good, start_time + 3s}));
}

TEST_F(SchemePointsTest, ARestartSendsTheStateAndNoTrip) {
  view.status.consensus.is_caught_up = false;
  take_feeder_changes();
  store_trip(start_time - 60s);
  *shed_feeders = {4};
  view.status.consensus.is_caught_up = true;
  EXPECT_THAT(take_feeder_changes(), ElementsAre(make_untimed_change(true)));
}

TEST_F(SchemePointsTest, ATripBetweenTheStartAndTheFirstQuorumIsSentOnce) {
  view.status.consensus.is_caught_up = false;
  take_feeder_changes();
  store_trip(start_time - 60s);
  const Point trip = store_trip(view.status.time);
  *shed_feeders = {4};
  view.status.consensus.is_caught_up = true;
  EXPECT_THAT(take_feeder_changes(), ElementsAre(trip));
  EXPECT_THAT(take_feeder_changes(), IsEmpty());
}

TEST_F(SchemePointsTest, ATargetOfASilentSubstationIsNeitherOnNorGood) {
  take_feeder_changes();
  field->substations[grid.get_feeder_substation(4)].is_silent = true;
  EXPECT_THAT(take_feeder_changes(), ElementsAre(make_untimed_change(false, Quality::not_topical)));
  *shed_feeders = {4};
  for (int count = 0; count < 10; ++count) {
    EXPECT_THAT(take_feeder_changes(), IsEmpty());
  }
}

TEST_F(SchemePointsTest, AnOpeningWithNoRecordIsSentLate) {
  take_feeder_changes();
  *shed_feeders = {4};
  take_feeder_changes();
  view.status.time += 5s;
  EXPECT_THAT(take_feeder_changes(),
              ElementsAre(Point{feeder_address, true, Quality::good, start_time + 2s}));
}

TEST_F(SchemePointsTest, AStartingControllerVouchesForNothingThatItHasNotHeard) {
  add_table(1);
  view.status.is_starting = true;
  field->detectors.front() = {};
  for (const ObjectAddress address : {3, 102, 1009, 300'000}) {
    EXPECT_EQ(find_point(address).quality, Quality::invalid) << address;
  }
}

TEST_F(SchemePointsTest, AnUnknownFieldIsInvalidBeforeTheAlarmsAreUpdated) {
  add_table(1);
  view.status.is_field_unknown = true;
  field->detectors.front() = {};
  for (const ObjectAddress address : {3, 300'000}) {
    EXPECT_EQ(find_point(address).quality, Quality::invalid) << address;
  }
}

TEST_F(SchemePointsTest, AnIsolatedControllerDeniesNoEventAndNoAlarm) {
  view.status.is_stale = true;
  *alarms = {{.name = "no_quorum"}};
  EXPECT_EQ(find_point(1000).quality, Quality::good);
  for (const ObjectAddress address : {101, 1014, 200'000}) {
    EXPECT_EQ(find_point(address).quality, Quality::not_topical) << address;
  }
}

TEST_F(SchemePointsTest, AnExpiredTableDoesNotHideSilentTargets) {
  add_table(1);
  field->substations.assign(field->substations.size(), {});
  ASSERT_FALSE(view.status.is_armed);
  EXPECT_TRUE(std::get<bool>(find_point(300'000).value));
}

TEST_F(SchemePointsTest, ALineWhoseReliefIsWithheldIsUnprotected) {
  view.status.is_armed = true;
  computed = compute_table(grid, make_nominal_snapshot(grid), make_default_settings(grid));
  ContingencyId line = grid.contingencies.size() - 1;
  while (get_entry(computed.table, {&line, 1}).empty()) {
    --line;
  }
  ASSERT_EQ(grid.contingencies.at(line).kind, ContingencyKind::line);
  add_table(1);
  EXPECT_FALSE(std::get<bool>(find_point(300'000 + line).value));
  computed.details.max_verified_size = computed.table.common.storm.assured_count = 0;
  computed.table.common.storm.budget = 0;
  view.status.time += 1s;
  add_table(2);
  EXPECT_TRUE(std::get<bool>(find_point(300'000 + line).value));
}

TEST_F(SchemePointsTest, ImportLimitHasItsAgeAndConstraintAndIsInvalidWhileUnknown) {
  add_table(1);
  EXPECT_EQ(find_point(4), (Point{4, 4.0F, Quality::good, start_time}));
  EXPECT_EQ(std::get<float>(find_point(5).value), 4);
  EXPECT_EQ(std::get<float>(find_point(6).value), 2);
  EXPECT_EQ(std::get<float>(find_point(7).value), 7);
  computed.details.import_limit = {};
  view.status.time += 2s;
  add_table(2);
  EXPECT_EQ(find_point(2).quality, Quality::good);
  EXPECT_EQ(find_point(3).quality, Quality::invalid);
}

TEST_F(SchemePointsTest, LostDetectorsZeroTheArmedLoadAndLowerTheImportLimit) {
  add_table(1);
  const auto get_value = [&](ObjectAddress address) {
    return std::get<float>(find_point(address).value);
  };
  const float initial_limit_mw = get_value(addresses::safe_import_limit_mw);
  EXPECT_GT(get_value(addresses::first_contingency_armed_mw), 0);
  for (NodeHealth& detector : field->detectors) {
    detector.is_silent = true;
  }
  EXPECT_EQ(get_value(addresses::first_contingency_armed_mw), 0);
  EXPECT_LT(get_value(addresses::safe_import_limit_mw), initial_limit_mw);
}

TEST_F(SchemePointsTest, MonitorOnlyOffersNoImportLimitAndNoProtection) {
  add_table(1);
  EXPECT_FALSE(std::get<bool>(find_point(103).value));
  EXPECT_FALSE(std::get<bool>(find_point(300'000).value));
  history->switch_changes.push_back({{start_time, true}});
  EXPECT_TRUE(std::get<bool>(find_point(103).value));
  EXPECT_TRUE(std::get<bool>(find_point(300'000).value));
  EXPECT_EQ(find_point(3).quality, Quality::invalid);
}

TEST_F(SchemePointsTest, ContingencyWithoutDetectorsIsUnprotected) {
  EXPECT_EQ(find_point(300'000).quality, Quality::invalid);
  add_table(1);
  EXPECT_EQ(find_point(300'000), (Point{300'000, false, Quality::good, start_time}));
  field->detectors.assign(field->detectors.size(), {});
  EXPECT_EQ(find_point(300'000), (Point{300'000, true, Quality::good, start_time}));
}

TEST_F(SchemePointsTest, ShedFeederOfASilentSubstationIsNotTopical) {
  *shed_feeders = {4};
  field->substations[grid.get_feeder_substation(4)].is_silent = true;
  EXPECT_EQ(find_point(1'000'004).quality, Quality::not_topical);
}

TEST_F(SchemePointsTest, NoticeSetsOnlyItsOwnPoint) {
  *alarms = {{.name = "table_outdated", .is_notice = true}};
  EXPECT_TRUE(std::get<bool>(find_point(1016).value));
  EXPECT_FALSE(std::get<bool>(find_point(addresses::has_alarm).value));
}

TEST_F(SchemePointsTest, ATripThatIsLearnedAfterALaterOneIsSentOnce) {
  take_feeder_changes();
  view.status.time += 60s;
  const Point latest = store_trip(start_time + 50s);
  *shed_feeders = {4};
  EXPECT_THAT(take_feeder_changes(), ElementsAre(latest));
  const Point second = store_trip(start_time + 20s);
  EXPECT_THAT(take_feeder_changes(), ElementsAre(make_untimed_change(false), second));
  shed_feeders->clear();
  take_feeder_changes();
  const Point first = store_trip(start_time + 10s);
  EXPECT_THAT(take_feeder_changes(), ElementsAre(first, make_untimed_change(false)));
  EXPECT_THAT(take_feeder_changes(), IsEmpty());
}

TEST_F(SchemePointsTest, TheLateRecordOfAnOpeningThatWasSentIsNoSecondTrip) {
  view.status.time += 10s;
  take_feeder_changes();
  *shed_feeders = {4};
  take_feeder_changes();
  view.status.time += 5s;
  EXPECT_EQ(take_feeder_changes().size(), 1);
  store_trip(start_time + 5s);
  EXPECT_THAT(take_feeder_changes(), IsEmpty());
}

TEST_F(SchemePointsTest, AnEventFromBeforeTheStartIsNotSentAgainDuringTheReplayOfTheLog) {
  // The replay has reached the event, but not yet the table that covers it.
  view.status.consensus.is_caught_up = false;
  const EventRecord event{{2, 1}, start_time - 16s};
  view.tracked_events[event.id] = std::make_shared<TrackedEvent>(TrackedEvent{event});
  EXPECT_KNOWN_BUG(
      std::ranges::none_of(take_changes(addresses::first_contingency_event + 2),
                           [](const Point& point) { return std::get<bool>(point.value); }));
}

TEST_F(SchemePointsTest, ImportLimitOfAnUndetectableLinkAllowsForTheOthersCapacity) {
  GridModel model = grid;
  const std::uint32_t own_link = model.contingencies[0].element;
  TableDetails& details = computed.details;
  for (std::uint32_t unit = 0; unit < model.generators.size(); ++unit) {
    model.generators[unit].capacity_mw =
        (unit == own_link ? 10.0 : 1.0) * details.generator_mw[unit];
  }
  details.import_limit.limit_mw = 10 * details.import_mw;
  details.balance_headroom_mw = details.contingencies[0].flow_mw + 20;
  for (NodeHealth& detector : field->detectors) {
    detector.elements.at(0).status.ready_count = 0;
  }
  const ImportLimit limit = assess_import_limit(model, *field, details, {}, false);
  EXPECT_EQ(limit.constraint.contingency, 0);
  EXPECT_NEAR(limit.limit_mw, details.import_mw + 20, 0.5);
}

}  // namespace
}  // namespace ras::iec104
