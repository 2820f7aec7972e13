#include "sim/physics/grid_generator.hpp"

#include <gmock/gmock.h>

#include <set>

#include "base/errors.hpp"
#include "grid/grid_file.hpp"
#include "grid/scheme_design.hpp"
#include "sim/physics/grid_simulation.hpp"

namespace ras::sim {
namespace {

constexpr SimulationOptions no_drift{.load_drift_percent_per_s = 0};

bool is_secure(const GridModel& model, const GridSimulation& simulation) {
  return simulation.get_max_loading_percent() <= 100 &&
         simulation.predict_min_frequency_hz() >= model.frequency.security_limit_hz;
}

class GridGeneratorSizeTest : public testing::TestWithParam<GridSize> {};

TEST_P(GridGeneratorSizeTest, HasTheRequestedSizesAndASecureBaseCase) {
  const GridSize size = GetParam();
  const GridModel model = generate_grid(size, 1);
  EXPECT_EQ(model.substations.size(), size.substation_count);
  EXPECT_EQ(model.zones.size(), size.zone_count);
  EXPECT_EQ(model.feeders.size(), size.feeder_count);
  EXPECT_EQ(model.contingencies.size(), size.contingency_count);
  std::set<ContingencyKind> kinds;
  for (const Contingency& contingency : model.contingencies) {
    kinds.insert(contingency.kind);
  }
  EXPECT_EQ(kinds.size(), 3);

  GridSimulation simulation(model, {}, {});
  EXPECT_LT(simulation.get_max_loading_percent(), 86);
  simulation.step_load(15);
  EXPECT_LT(simulation.get_max_loading_percent(), 100);
}

TEST_P(GridGeneratorSizeTest, MostContingenciesAreInsecureWithoutAShed) {
  const GridModel model = generate_grid(GetParam(), 2);
  GridSimulation simulation(model, no_drift, {});
  const std::size_t stride = 1 + model.contingencies.size() / 100;
  int checked_count = 0;
  int insecure_count = 0;
  for (ContingencyId id = 0; id < model.contingencies.size(); id += stride, ++checked_count) {
    simulation.trip_element(id);
    insecure_count += is_secure(model, simulation) ? 0 : 1;
    simulation.restore_element(id);
  }
  EXPECT_GE(insecure_count, 0.8 * checked_count);
}

INSTANTIATE_TEST_SUITE_P(Sizes, GridGeneratorSizeTest,
                         testing::Values(GridSize{1, 1, 8, 3}, GridSize{12, 2, 40, 6},
                                         GridSize{120, 4, 600, 30}, GridSize{100, 40, 6000, 300},
                                         GridSize{}, GridSize{2400, 40, 18000, 1000},
                                         GridSize{12000, 400, 60000, 1000}));

TEST(GridGeneratorTest, LargestContingencyNeedsAboutAThousandFeeders) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const GridModel model = generate_grid({}, seed);
    EXPECT_THAT(model.detector_sites.size(), testing::AllOf(testing::Ge(200), testing::Le(230)));
    GridSimulation simulation(model, no_drift, {});
    simulation.trip_element(0);
    int shed_count = 0;
    for (FeederId feeder = 0; !is_secure(model, simulation); ++feeder) {
      ASSERT_LT(feeder, model.feeders.size()) << "seed " << seed;
      if (is_sheddable(model.feeders[feeder])) {
        shed_count += simulation.set_feeder_closed(feeder, false) ? 1 : 0;
      }
    }
    EXPECT_THAT(shed_count, testing::AllOf(testing::Ge(900), testing::Le(1100))) << "seed " << seed;
  }
}

TEST(GridGeneratorTest, DependsOnlyOnTheSeed) {
  const GridSize size{60, 4, 300, 20};
  EXPECT_EQ(format_grid(generate_grid(size, 5)), format_grid(generate_grid(size, 5)));
  EXPECT_NE(format_grid(generate_grid(size, 5)), format_grid(generate_grid(size, 6)));
}

TEST(GridGeneratorTest, NamesASizeThatDoesNotFit) {
  EXPECT_THAT(
      [] {
        generate_grid({10, 40, 6000, 300}, 1);
      },
      testing::ThrowsMessage<InputError>(testing::HasSubstr("grid.zones is 40")));
}

}  // namespace
}  // namespace ras::sim
