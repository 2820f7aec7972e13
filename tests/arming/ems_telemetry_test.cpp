#include <gtest/gtest.h>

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

}  // namespace
}  // namespace ras
