// Power that vanishes behind a closed breaker, with no loss signal.

#include "tests/detection/site_fixture.hpp"

namespace ras {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class VanishedPowerTest : public SiteFixture {
 protected:
  VanishedPowerTest() { start_supply({{value, 150}, {position, 1}, {loss_signal, 0}}); }

  void start_supply(const Inputs& inputs) {
    start_site(2, inputs, {.power_loss_delay = 300ms});
    site.set_supply(0, true);
  }

  void publish_for(const Inputs& inputs, Duration duration) {
    publish(0, inputs);
    publish(1, inputs);
    run_for(duration);
  }

  /// Each scan has another value, and the last is 150 MW.
  void publish_scans(Duration interval) {
    for (int index = 9; index >= 0; --index) {
      publish_for({{value, 150 - 0.1 * index}}, interval);
    }
  }
};

TEST_F(VanishedPowerTest, TwoRelaysAgreeAtAnyPhaseOfTheirScans) {
  for (const bool is_scan_known : {false, true}) {
    for (Duration phase{}; phase <= 500ms; phase += 50ms) {
      start_supply(basic_inputs);
      if (is_scan_known) {
        publish_scans(500ms);
      }
      publish(0, {{value, 0}});
      run_for(phase);
      publish(1, {{value, 0}});
      run_for(5s);
      ASSERT_THAT(events, SizeIs(1)) << phase / 1ms;
      EXPECT_EQ(events[0].power_kw, 150'000);
    }
  }
}

TEST_F(VanishedPowerTest, MetersThatFailOneAfterTheOtherAreNoLoss) {
  publish(0, {{value, 0}});
  run_for(700ms);
  publish(1, {{value, 0}});
  run_for(5s);
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(VanishedPowerTest, ADipInOneSlowScanIsNoLoss) {
  for (const Duration interval : {350ms, 500ms}) {
    publish_scans(interval);
    publish_for({{value, 0}}, interval);
    publish_for({{value, 150}}, 2s);
  }
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(VanishedPowerTest, TheStatusHasTheMeasuredScanInterval) {
  EXPECT_EQ(get_status().scan_interval, 0);
  publish_scans(350ms);
  EXPECT_EQ(get_status().scan_interval * ElementStatus::scan_interval_unit, 350ms);
}

TEST_F(VanishedPowerTest, AFastScanOrAPowerElementAddsNoDelay) {
  publish_scans(250ms);
  publish_for({{value, 0}}, 300ms);
  EXPECT_THAT(events, SizeIs(1));
  start_supply(all_inputs);
  publish_scans(500ms);
  publish_for({{power_element, 0}}, 300ms);
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(VanishedPowerTest, ASlowScanAfterAPulsedLossSignalIsNoSecondLoss) {
  publish_scans(500ms);
  publish_for({{loss_signal, 1}}, 100ms);
  publish_for({{loss_signal, 0}}, 399ms);
  publish_for({{value, 0}}, 5s);
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(VanishedPowerTest, ALinesVoteDoesNotOutlastTheEventThatExplainsIt) {
  site.set_supply(0, false);
  publish_scans(500ms);
  site.get_numbering().add_event({1, 1}, TimePoint(now), TimePoint(now));
  run_for(490ms);
  for (int index = 0; index < 40; ++index) {
    publish_for({{value, 0}}, 50ms);
  }
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(VanishedPowerTest, ARampThroughThePowerElementsSettingIsNoLoss) {
  start_supply({{value, 26}, {position, 1}, {power_element, 1}});
  for (int index = 0; index < 100; ++index) {
    const double power_mw = 26 - 0.25 * index;
    publish_for({{value, power_mw}, {power_element, power_mw > 20 ? 1 : 0}}, 250ms);
  }
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(VanishedPowerTest, TheValueConfirmsASmallLossWithItsNextScan) {
  for (const Duration scan_delay : {100ms, 450ms, 600ms, 850ms}) {
    start_supply({{value, 26}, {position, 1}, {power_element, 1}});
    const TimePoint lost_at(now);
    publish_for({{power_element, 0}}, scan_delay);
    publish_for({{value, 0}}, 3s);
    ASSERT_THAT(events, SizeIs(1));
    EXPECT_LE(events[0].detected_at, lost_at + std::max<Duration>(scan_delay, 300ms));
    EXPECT_EQ(events[0].power_kw, 26'000);
  }
}

}  // namespace
}  // namespace ras
