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

  /// Rates a branch at rating_share of its flow after that loss, and then sheds for the loss.
  void overload_branch(double rating_share) {
    run_for(5s);
    const TableDetails details = prepare_event().details;
    const std::vector<double> flows_mw = EntryPhysics(model, details, {&event.id.contingency, 1})
                                             .solve_after_shed(targets)
                                             .branch_flow_mw;
    const auto get_increase_mw = [&](std::size_t index) {
      return std::abs(flows_mw[index]) - std::abs(grid.get_flows().branch_flow_mw[index]);
    };
    branch = std::ranges::max(std::views::iota(0UL, flows_mw.size()), {}, get_increase_mw);
    GridModel derated = model;
    rating_mw = derated.branches[branch].emergency_rating_mw =
        rating_share * std::abs(flows_mw[branch]);
    const SettingsRevision settings = *get_history().settings.back();
    ASSERT_EQ(execute(get_leader(),
                      ChangeModel{
                          0, encode_model(derated), "test", {settings.revision, settings.settings}})
                  .status,
              CommandStatus::committed);
    run_for(5s);

    prepare_event();
    grid.trip_element(0);
    send_to_controllers(get_detector(event.id), EventNotice{event});
    open_targets(event);
  }

  double get_flow_mw() { return std::abs(grid.get_flows().branch_flow_mw[branch]); }

  std::size_t branch = 0;
  double rating_mw = 0;
};

TEST_F(SmallerLoss, MakeupShedsTheBranchReliefThatTheRuleLeavesOut) {
  overload_branch(0.9);
  ASSERT_GT(get_flow_mw(), 1.05 * rating_mw);
  execute_orders_for(60s);
  EXPECT_LE(get_flow_mw(), rating_mw);
  EXPECT_LT(grid.get_max_frequency_hz(), 51.5);
}

TEST_F(SmallerLoss, ConfirmedTripRelievesTheBranchAlthoughItsTelemetryIsLost) {
  overload_branch(0.97);
  // The controllers drop a sample of an unknown point.
  edit_sample = [&](PointSample& sample) {
    if (sample.point.kind == PointKind::feeder && !sample.is_closed) {
      sample.point.index = model.feeders.size();
    }
  };
  ASSERT_GT(get_flow_mw(), rating_mw);
  execute_orders_for(20s);
  EXPECT_LE(get_flow_mw(), rating_mw);
  EXPECT_GT(get_flow_mw(), 0.95 * rating_mw);
}

}  // namespace
}  // namespace ras
