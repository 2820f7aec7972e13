#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using TelemetryPlanes = SubstationTest;

TEST_F(TelemetryPlanes, EachPlaneCarriesEveryPointThatIsMeasuredOnceASecond) {
  // With a Fibonacci number of messages in each scan, the hash repeats its plane for many scans.
  constexpr FeederId feeder_count = 8;
  std::map<std::pair<FeederId, Planes>, Duration> sent_at;
  const Duration start = now;
  for (FeederId step = 0; step < 60 * feeder_count; ++step) {
    const FeederId feeder = step % feeder_count;
    advance_to(now + 125ms);
    report_feeder(feeder, true);
    for (const auto& outgoing : std::exchange(node->get_actions().messages, {})) {
      for (const Planes plane : {Planes::a, Planes::b}) {
        if (std::holds_alternative<Telemetry>(outgoing.message) &&
            (outgoing.planes == plane || outgoing.planes == Planes::both)) {
          sent_at[{feeder, plane}] = now;
        }
      }
    }
    for (const Planes plane : {Planes::a, Planes::b}) {
      ASSERT_LE(now - std::max(start + 1s, sent_at[{feeder, plane}]), 1s) << feeder;
    }
  }
}

}  // namespace
}  // namespace ras
