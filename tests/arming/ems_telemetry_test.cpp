#include <gtest/gtest.h>

#include <cmath>

#include "arming/estimation/telemetry_store.hpp"

namespace ras {
namespace {

TEST(EmsTelemetry, LoadKeepsItsLastValueAfterTheEmsIsLost) {
  const GridModel model{.zones = {{"zone"}},
                        .substations = {{"town"}, {.name = "city", .is_ems_only = true}},
                        .buses = {{0}, {1}},
                        .branches = {{0, 1, 0.01}},
                        .generators = {{0, 200, 400, 1, 2000}},
                        .feeders = {{"town", 0, 100}, {"city", 1, 100}}};
  TelemetryStore store(model);
  const TimePoint start(1h);
  const TimePoint later = start + 20s;
  store.add_ems_sample({{PointKind::feeder, 1}, 110, true, true, start}, start);
  store.add_sample({{PointKind::feeder, 0}, 100, true, true, later}, later);
  const PointState city = store.take_snapshot(later).feeders[1];
  EXPECT_EQ(city.mw, 110);
  EXPECT_FALSE(city.is_trusted || city.is_sheddable);
}

GridModel make_ems_grid() {
  return {.zones = {{"zone"}},
          .substations = {{"town"}, {.name = "city", .is_ems_only = true}, {"plant"}},
          .buses = {{0}, {1}, {2}},
          .branches = {{0, 1, 0.01}, {0, 2, 0.01}},
          .generators = {{2, 200, 400, 1, 2000}},
          .feeders = {{"town", 0, 100}, {"city", 1, 100}}};
}

TEST(EmsTelemetry, SubstationWhoseValuesAreAllBadIsSilent) {
  const GridModel model = make_ems_grid();
  const TimePoint start(1h);
  const TimePoint later = start + 20s;
  for (const bool is_position_good : {false, true}) {
    TelemetryStore store(model);
    store.add_ems_sample({{PointKind::feeder, 1}, 110, true, true, start}, start);
    PointSample bad{{PointKind::feeder, 1}, NAN, true, true, later};
    bad.is_valid = is_position_good;
    store.add_ems_sample(bad, later);
    EXPECT_EQ(store.take_snapshot(later).substations[1], SubstationHealth::silent);
  }
}

TEST(EmsTelemetry, GeneratorOfASilentNodeHasTheValueOfTheEms) {
  const GridModel model = make_ems_grid();
  TelemetryStore store(model);
  const TimePoint now(1h);
  store.add_sample({{PointKind::feeder, 0}, 100, true, true, now}, now);
  store.add_ems_sample({{PointKind::generator, 0}, 190, true, true, now}, now);
  const GridSnapshot snapshot = store.take_snapshot(now);
  ASSERT_EQ(snapshot.substations[2], SubstationHealth::silent);
  EXPECT_TRUE(snapshot.generators[0].is_trusted);
  EXPECT_EQ(snapshot.generators[0].mw, 190);
  EXPECT_FALSE(store.take_snapshot(now + 20s).generators[0].is_trusted);
}

}  // namespace
}  // namespace ras
