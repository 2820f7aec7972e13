#include "controller/tables/plan_keeper.hpp"

#include <gmock/gmock.h>

#include "arming/local_default/compute_default.hpp"
#include "arming/optimization/table_plan.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/export_plants.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

class PlanKeeperTest : public testing::Test {
 protected:
  PlanKeeperTest() {
    history.format_level = FormatLevel::level_1;
    history.default_table = std::make_shared<const StoredTable>(
        make_stored_table(compute_default_table(model, settings), {}, {}, 0));
  }

  /// Computes the leader's table after a delay, and returns the searches that it starts.
  std::vector<Computation> compute_next(Duration delay = 2s) {
    snapshot.time += delay;
    const KeptPlans plans = keeper.get_plans(snapshot.time);
    const auto plan = std::make_shared<TablePlan>();
    details =
        compute_table(
            model, snapshot, settings,
            plans.add_to({.next_plan = plan.get(), .max_triple_work_count = max_triple_work_count}))
            .details;
    return keeper.handle_table({.details = details, .table_plan = plan},
                               {model, std::make_shared<GridSnapshot>(snapshot), history});
  }

  void finish_searches(const std::vector<Computation>& searches) {
    for (const Computation& search : searches) {
      keeper.handle_search(search.run(1), snapshot.time);
    }
  }

  GridModel model = sim::generate_grid({48, 4, 480, 24}, 1);
  const ContingencyId line = add_export_plant(3, model).lines[0];
  Settings settings = make_default_settings(model);
  GridSnapshot snapshot = make_nominal_snapshot(model);
  History history;
  PlanKeeper keeper;
  std::uint64_t max_triple_work_count = max_prompt_triple_work_count;
  TableDetails details;
};

TEST_F(PlanKeeperTest, NoTableWaitsForTheSearchForUnits) {
  const std::vector<Computation> searches = compute_next();
  EXPECT_THAT(searches, ElementsAre(Field(&Computation::kind, ComputationKind::unit_search)));
  EXPECT_THAT(compute_next(), IsEmpty());
  EXPECT_EQ(details.contingencies[line].unit_mw, 0);
  finish_searches(searches);
  compute_next();
  EXPECT_GT(details.contingencies[line].unit_mw, 0);
}

TEST_F(PlanKeeperTest, SearchesAgainAfterAChangeAndOnceAMinute) {
  finish_searches(compute_next());
  for (int period = 1; period < 30; ++period) {
    EXPECT_THAT(compute_next(), IsEmpty());
  }
  const std::vector<Computation> periodic = compute_next();
  EXPECT_EQ(periodic.size(), 1);
  snapshot.branches[model.contingencies[line].element].is_closed = false;
  EXPECT_THAT(compute_next(), IsEmpty());
  finish_searches(periodic);
  EXPECT_EQ(compute_next().size(), 1);
}

TEST_F(PlanKeeperTest, SearchesAgainOnceAPlantIsMeasuredAgain) {
  const auto set_trusted = [&](bool is_trusted) {
    for (const TrippableUnit& unit : model.trippable_units) {
      snapshot.generators[get_generator_index(unit.generator)].is_trusted = is_trusted;
    }
  };
  set_trusted(false);
  finish_searches(compute_next());
  set_trusted(true);
  finish_searches(compute_next());
  compute_next();
  EXPECT_GT(details.contingencies[line].unit_mw, 0);
}

TEST_F(PlanKeeperTest, SearchesAgainWhenDriftLeavesASingleInsecure) {
  for (const ContingencyId circuit : {line, line + 1, line + 2}) {
    model.branches[model.contingencies[circuit].element].emergency_rating_mw = 63;
  }
  finish_searches(compute_next());
  EXPECT_THAT(compute_next(), IsEmpty());
  ASSERT_TRUE(details.contingencies[line].is_secure());
  ASSERT_EQ(details.contingencies[line].unit_mw, 0);
  for (const TrippableUnit& unit : model.trippable_units) {
    snapshot.generators[get_generator_index(unit.generator)].mw *= 1.06F;
  }
  const std::vector<Computation> searches = compute_next();
  ASSERT_FALSE(details.contingencies[line].is_secure());
  finish_searches(searches);
  compute_next();
  EXPECT_TRUE(details.contingencies[line].is_secure());
}

TEST_F(PlanKeeperTest, SearchesForTheTriplesThatATableDefers) {
  model.trippable_units.clear();
  max_triple_work_count = 0;
  const std::vector<Computation> searches = compute_next();
  EXPECT_THAT(searches, ElementsAre(Field(&Computation::kind, ComputationKind::triple_search)));
  const std::size_t constraint_count = details.constraints.size();
  finish_searches(searches);
  EXPECT_THAT(compute_next(), IsEmpty());
  EXPECT_EQ(details.max_verified_size, 2);
  EXPECT_GT(details.constraints.size(), constraint_count);
}

TEST_F(PlanKeeperTest, DiscardsASearchThatStartedBeforeItsLeadershipEnded) {
  const std::vector<Computation> searches = compute_next();
  keeper.discard_plans();
  finish_searches(searches);
  const KeptPlans plans = keeper.get_plans(snapshot.time);
  EXPECT_FALSE(plans.plan || plans.unit_candidates);
  EXPECT_EQ(compute_next().size(), 1);
}

}  // namespace
}  // namespace ras
