#include "arming/types/underfrequency_plan.hpp"

#include <numeric>

#include "arming/local_default/compute_default.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

class UnderfrequencyPlanTest : public ArmingTest {
 protected:
  /// The smallest share of a stage's load that stays connected after every contingency at once.
  double compute_remaining_share(const ComputedTable& computed) const {
    Contingencies storm(model.contingencies.size());
    std::iota(storm.begin(), storm.end(), 0);
    const std::vector<FeederId> entry = list_entry(computed, storm);
    std::map<std::uint32_t, std::pair<double, double>> stages_mw;
    for (FeederId id = 0; id < model.feeders.size(); ++id) {
      const Feeder& feeder = model.feeders[id];
      if (feeder.underfrequency_stage && !feeder.is_protected && feeder.load_mw > 0) {
        auto& [total_mw, remaining_mw] = stages_mw[*feeder.underfrequency_stage];
        total_mw += feeder.load_mw;
        remaining_mw += std::ranges::binary_search(entry, id) ? 0 : feeder.load_mw;
      }
    }
    double share = 1;
    for (const auto& [stage, loads_mw] : stages_mw) {
      share = std::min(share, loads_mw.second / loads_mw.first);
    }
    return share;
  }
};

TEST_F(UnderfrequencyPlanTest, NoEntryOfATableOrOfTheDefaultTakesTheReservedShareOfAStage) {
  ASSERT_LT(compute_remaining_share(compute_table(model, snapshot, settings)), 0.9);
  ASSERT_LT(compute_remaining_share(compute_default_table(model, settings)), 0.9);
  for (const double percent : {90, 100}) {
    settings.underfrequency_reserve_percent = percent;
    EXPECT_GE(compute_remaining_share(compute_table(model, snapshot, settings)), percent / 100);
    EXPECT_GE(compute_remaining_share(compute_default_table(model, settings)), percent / 100);
  }
}

TEST_F(UnderfrequencyPlanTest, ItReservesAtMostOneFeederOfAStageMoreThanTheShare) {
  settings.underfrequency_reserve_percent = 40;
  const std::vector<FeederId> reserved = list_reserved_feeders(model, settings);
  std::map<std::uint32_t, double> excess_mw;
  double largest_mw = 0;
  for (FeederId id = 0; id < model.feeders.size(); ++id) {
    const Feeder& feeder = model.feeders[id];
    if (feeder.underfrequency_stage && !feeder.is_protected && feeder.load_mw > 0) {
      largest_mw = std::max(largest_mw, feeder.load_mw);
      excess_mw[*feeder.underfrequency_stage] +=
          feeder.load_mw * (std::ranges::binary_search(reserved, id) ? 0.6 : -0.4);
    }
  }
  ASSERT_FALSE(excess_mw.empty());
  for (const auto& [stage, stage_mw] : excess_mw) {
    EXPECT_GE(stage_mw, 0) << stage;
    EXPECT_LE(stage_mw, largest_mw) << stage;
  }
}

}  // namespace
}  // namespace ras
