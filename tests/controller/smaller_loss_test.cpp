#include <ranges>

#include "arming/analysis/entry_physics.hpp"
#include "grid/grid_file.hpp"
#include "scheme/protocol/episode_entry.hpp"
#include "tests/controller/shed_fixture.hpp"

namespace ras {
namespace {

class SmallerLoss : public ShedFixture {
 protected:
  /// Sets event and targets for a loss of interconnector 0 that reports 10% too little.
  ComputedTable prepare_event() {
    const TablePointer active = get_history().find_active_table(get_now());
    ComputedTable computed = decode_stored_table(*active);
    event = {.id = {0, 1},
             .detected_at = get_now(),
             .table = active->image.id,
             .power_kw = std::int32_t(0.9 * computed.table.common.contingencies[0].power_kw)};
    targets = list_entry_feeders(computed.table, {&event, 1});
    return computed;
  }
};

TEST_F(SmallerLoss, MakeupShedsTheBranchReliefThatTheRuleLeavesOut) {
  run_for(5s);
  const TableDetails details = prepare_event().details;
  const std::vector<double> flows_mw = EntryPhysics(model, details, {&event.id.contingency, 1})
                                           .solve_after_shed(targets)
                                           .branch_flow_mw;
  const auto get_increase_mw = [&](std::size_t index) {
    return std::abs(flows_mw[index]) - std::abs(grid.get_flows().branch_flow_mw[index]);
  };
  const std::size_t branch =
      std::ranges::max(std::views::iota(0UL, flows_mw.size()), {}, get_increase_mw);
  GridModel derated = model;
  const double rating_mw = derated.branches[branch].emergency_rating_mw =
      0.9 * std::abs(flows_mw[branch]);
  const SettingsRevision settings = *get_history().settings.back();
  ASSERT_EQ(
      execute(get_leader(),
              ChangeModel{0, encode_model(derated), "test", {settings.revision, settings.settings}})
          .status,
      CommandStatus::committed);
  run_for(5s);

  prepare_event();
  grid.trip_element(0);
  send_to_controllers(get_detector(event.id), EventNotice{event});
  open_targets(event);
  ASSERT_GT(std::abs(grid.get_flows().branch_flow_mw[branch]), 1.05 * rating_mw);
  execute_orders_for(60s);
  EXPECT_LE(std::abs(grid.get_flows().branch_flow_mw[branch]), rating_mw);
  EXPECT_LT(grid.get_max_frequency_hz(), 51.5);
}

}  // namespace
}  // namespace ras
