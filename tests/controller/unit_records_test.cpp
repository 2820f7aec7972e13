// A unit's trips in the replicated state, its snapshots and the archive.

#include <nlohmann/json.hpp>
#include <sstream>

#include "arming/calculation/compute_table.hpp"
#include "controller/api/archive_format.hpp"
#include "controller/sender_checks.hpp"
#include "tests/controller/controller_cluster.hpp"

namespace ras {
namespace {

using namespace testing;

class UnitRecords : public Test {
 protected:
  static constexpr TimePoint snapshot_time{1'800'000'000s};
  static constexpr UnitId unit{5};

  UnitRecords() {
    const ComputedTable computed =
        compute_table(model, make_nominal_snapshot(model), make_default_settings(model));
    const CommitTable table{make_stored_table(computed, {snapshot_time, 1}, {}, 0)};
    state.apply_command(RaiseFormatLevel{FormatLevel::level_1});
    state.apply_command(table);
    event.table = table.table.image.id;
    state.apply_command(RecordTrips{{event}, {{trip}}});
  }

  const GridModel& model = *get_test_model();
  ReplicatedState state{model, make_default_settings(model), get_test_default_table()};
  EventRecord event{{0, 1}, snapshot_time + 1500ms};
  TripRecord trip{
      unit, event.id, 1, TripCause::table, TripOutcome::tripped, event.detected_at + 30ms, 42};
};

TEST_F(UnitRecords, TripIsStoredOnceAndIsNoTripOfTheFeederWithItsIndex) {
  EXPECT_THAT(state.apply_command(RecordTrips{{}, {{trip}}}).trips, IsEmpty());
  EXPECT_TRUE(state.has_trip(trip));
  EXPECT_EQ(state.get_history().find_event(event.id)->used_version, 1);
  trip.actuator = get_generator_index(unit);
  EXPECT_FALSE(state.has_trip(trip));
  for (const auto& [feeder, entry] : state.get_ledger().get_entries()) {
    EXPECT_FALSE(entry.is_proven()) << feeder;
  }
}

TEST_F(UnitRecords, OrderedUnitThatItsRestartedSubstationFindsOpenIsATripOnce) {
  constexpr UnitId ordered{6};
  const TimePoint issued_at = event.detected_at + 1s;
  state.apply_command(RaiseFormatLevel{FormatLevel::level_2});
  state.apply_command(
      CommitLoopAction{{.order = {.issued_at = issued_at,
                                  .version = 1,
                                  .replaced_event = event.id,
                                  .unit_order = UnitOrder{event, {{ordered, 50}}}}}});
  const auto state_opening = [&](UnitId opened, Duration delay) {
    const NodeId substation{Role::substation, get_actuator_substation(model, opened)};
    return state
        .apply_command(RecordTrips{
            .statements = {{substation,
                            UncommandedOpening{opened, {}, issued_at + delay, false, 48}}}})
        .trips;
  };
  const TripRecord expected{ordered,
                            event.id,
                            1,
                            TripCause::makeup,
                            TripOutcome::tripped,
                            issued_at,
                            48,
                            EarlierPosition::unknown,
                            TripEvidence::order};
  EXPECT_THAT(state_opening(UnitId{7}, 2s), IsEmpty());
  EXPECT_THAT(state_opening(ordered, 2s), ElementsAre(expected));
  EXPECT_THAT(state.get_orders().tripped_units, Contains(Pair(ordered, expected)));
  EXPECT_THAT(state_opening(ordered, 1h), IsEmpty());
  EXPECT_THAT(*state.get_history().uncommanded_openings, SizeIs(3));
}

TEST_F(UnitRecords, SnapshotKeepsTheTripAndABreakerFailure) {
  state.apply_command(RecordBreakerHealth{.failed_at = {{UnitId{6}, event.detected_at}}});
  ReplicatedState restored(model, make_default_settings(model), get_test_default_table());
  restored.install_snapshot(decode_snapshot(encode_snapshot(state.take_snapshot())).value());
  EXPECT_TRUE(restored.has_trip(trip));
  EXPECT_THAT(restored.get_orders().tripped_units, ElementsAre(Pair(unit, trip)));
  EXPECT_THAT(restored.list_breaker_failures(), ElementsAre(Key(ActuatorId(UnitId{6}))));
}

TEST_F(UnitRecords, ReturnEndsOnlyTheTripThatItFollows) {
  state.apply_command(RecordBreakerHealth{.returned_units = {{unit, trip.commanded_at - 1s}}});
  EXPECT_THAT(state.get_orders().tripped_units, SizeIs(1));
  state.apply_command(RecordBreakerHealth{.returned_units = {{unit, trip.commanded_at}}});
  EXPECT_THAT(state.get_orders().tripped_units, IsEmpty());
}

TEST_F(UnitRecords, ArchiveHasTheTripApartFromCustomerLoad) {
  std::map<std::string, nlohmann::json> records;
  std::istringstream text(api::format_archive({state.get_history().events}, state.get_history()));
  for (std::string line; std::getline(text, line);) {
    const auto document = nlohmann::json::parse(line);
    records[document.at("kind")] = document.at("record");
  }
  ASSERT_THAT(records, ElementsAre(Key("episode"), Key("event"), Key("unit_trip")));
  EXPECT_EQ(records["unit_trip"].at("output_mw"), 42);
  EXPECT_EQ(records["event"].at("unit_targets").at(0).at("status"), "tripped");
  EXPECT_EQ(records["episode"].at("tripped_unit_mw"), 42);
  EXPECT_EQ(records["episode"].at("tripped_mw"), 0);
}

TEST_F(UnitRecords, OnlyItsSubstationConfirmsAUnitAndOnlyForAnEvent) {
  const SubstationId substation = get_actuator_substation(model, unit);
  const auto may_confirm = [&](SubstationId sender) {
    return may_send(model, model, {Role::substation, sender}, Confirmation{{event}, {trip}});
  };
  EXPECT_TRUE(may_confirm(substation));
  EXPECT_FALSE(may_confirm((substation + 1) % model.substations.size()));
  trip.event.reset();
  EXPECT_FALSE(may_confirm(substation));
}

}  // namespace
}  // namespace ras
