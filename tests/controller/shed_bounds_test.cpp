// The frequency after a shed, in states that one table alone does not cover.

#include "controller/alarms/what_if.hpp"
#include "tests/controller/shed_fixture.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using ShedBounds = ShedFixture;

TEST_F(ShedBounds, LastFifthOfTheSubstationsCoversALoss) {
  for (SubstationId substation = 0; substation < model.substations.size(); ++substation) {
    if (substation % 5 != 0) {
      silent_substations.insert(substation);
    }
  }
  unreachable_substations = silent_substations;
  run_for(7500ms);
  shed_for(1);
  execute_orders_for(10s);
  EXPECT_GT(grid.get_min_frequency_hz(), model.frequency.get_first_stage_hz());
}

TEST_F(ShedBounds, ManualShedAndLinesOnOneTableShareTheSafeSurplus) {
  run_for(4s);
  const TableDetails details = decode_stored_details(*get_history().find_active_table(get_now()));
  std::vector<ContingencyId> lines;
  for (std::size_t rank = 0; lines.size() < 3; ++rank) {
    if (const ContingencyId id = find_large_contingency(rank);
        model.contingencies[id].kind == ContingencyKind::line) {
      lines.push_back(id);
    }
  }
  execute(get_leader(), ShedManually{0.9 * details.safe_surplus_mw});
  execute_orders_for(300ms);
  ASSERT_GT(shed_mw, 0.85 * details.safe_surplus_mw);
  for (const ContingencyId line : lines) {
    shed_for(line);
  }
  execute_orders_for(10s);
  EXPECT_LE(grid.get_max_frequency_hz(), 51.5);
}

TEST_F(ShedBounds, TripWithAnImpossibleReadingIsStoredWithTheScreenedLoad) {
  run_for(4s);
  event = trip_contingency(find_large_contingency());
  const FeederId feeder = targets.front();
  const double load_mw = grid.get_feeder_load_mw(feeder);
  grid.set_feeder_closed(feeder, false);
  const TripRecord trip{feeder,
                        event.id,
                        event.table.version,
                        TripCause::table,
                        TripOutcome::tripped,
                        event.detected_at + 30ms,
                        1e6F};
  send_to_controllers(get_substation(feeder), Confirmation{{event}, {trip}, get_now()});
  run_for(500ms);
  const EventPointer stored = get_history().find_event(event.id);
  ASSERT_THAT(stored->trips, testing::SizeIs(1));
  EXPECT_NEAR(stored->trips.front().trip.load_mw, load_mw, 0.05 * load_mw);
}

TEST_F(ShedBounds, WhatIfCountsAManualShedUntilATableHasMeasuredIt) {
  run_for(4s);
  const TableId earlier = get_history().find_active_table(get_now())->image.id;
  const double load_mw = execute(get_leader(), ShedManually{20}).load_mw;
  execute_orders_for(6s);
  EXPECT_EQ(sum_manual_sheds_mw(get_history(), earlier), load_mw);
  EXPECT_EQ(
      sum_manual_sheds_mw(get_history(), get_history().find_active_table(get_now())->image.id), 0);
}

TEST_F(ShedBounds, ManualShedAgainstADeficitWaitsForNoTable) {
  run_for(4s);
  grid.trip_element(find_large_contingency());
  run_for(1s);
  const TimePoint requested_at = get_now();
  EXPECT_EQ(execute(get_leader(), ShedManually{40}).status, CommandStatus::committed);
  EXPECT_LT(get_now() - requested_at, 200ms);
}

}  // namespace
}  // namespace ras
