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

}  // namespace
}  // namespace ras
