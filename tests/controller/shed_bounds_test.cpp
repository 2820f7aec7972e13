// The frequency after a shed, in states that one table alone does not cover.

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

TEST_F(ShedBounds, SupplyThatIsStillRunningDownLeavesNoHeadroom) {
  run_for(4s);
  const auto get_headroom_mw = [&] {
    return decode_stored_details(*get_history().find_newest_table()).balance_headroom_mw;
  };
  const float headroom_mw = get_headroom_mw();
  const PointId meter{PointKind::generator, model.contingencies[0].element};
  const float output_mw = grid.measure_point(meter).value;
  ASSERT_GT(output_mw / 2, headroom_mw);
  event = {.id = {0, 1},
           .detected_at = get_now(),
           .table = get_history().find_active_table(get_now())->image.id,
           .power_kw = static_cast<std::int32_t>(1000 * output_mw)};
  send_to_controllers(get_detector(event.id), EventNotice{event});
  float output_share = 1;
  edit_sample = [&](PointSample& sample) {
    sample.value *= sample.point == meter ? output_share : 1;
  };
  for (const float share : {0.95F, 0.9F, 0.85F, 0.8F, 0.75F}) {
    output_share = share;
    run_for(1s);
  }
  EXPECT_LT(get_headroom_mw(), 0.1 * headroom_mw);
  output_share = 0.85F;
  run_for(3s);
  EXPECT_GT(get_headroom_mw(), 0.9 * headroom_mw);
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
