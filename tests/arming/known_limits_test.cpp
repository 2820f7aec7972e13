// Open bugs of the arming, which the README lists.

#include "tests/arming/telemetry_fixture.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using ArmingKnownBugs = TelemetryFixture;

TEST_F(ArmingKnownBugs, FalseContactOfASupplyWithAConstantMeterIsOverruled) {
  const std::uint32_t link = model.contingencies[0].element;
  run_for(1s);
  const float import_mw = snapshot.generators[link].mw;
  run_for(7s, [&](PointSample& sample) {
    if (sample.point == PointId{PointKind::generator, link}) {
      sample = {sample.point, import_mw, false, true, sample.measured_at};
    }
    return true;
  });
  EXPECT_KNOWN_BUG(snapshot.generators[link].is_closed);
}

TEST_F(ArmingKnownBugs, ExtraShedOfTwoLinesDoesNotCountTowardsALaterLoss) {
  model = sim::generate_grid({60, 6, 300, 20}, 5);
  settings = make_default_settings(model);
  snapshot = make_nominal_snapshot(model);
  const ComputedTable computed = compute();
  ASSERT_FALSE(is_alarmed(computed.details, Contingencies{2, 8, 9}));
  const double added_mw = get_entry_mw(computed, {8, 9, 2}) - get_entry_mw(computed, {8, 9});
  EXPECT_KNOWN_BUG(added_mw > 0.9 * get_entry_mw(computed, {2}));
}

}  // namespace
}  // namespace ras
