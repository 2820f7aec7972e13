// The power that a loss reports.

#include "tests/detection/site_fixture.hpp"

namespace ras {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class LostPowerTest : public SiteFixture {
 protected:
  LostPowerTest() {
    start_site(3, all_inputs);
    site.set_supply(0, true);
  }

  void publish_for(const Inputs& inputs, Duration duration) {
    for (std::uint8_t relay = 0; relay < 3; ++relay) {
      publish(relay, inputs);
    }
    run_for(duration);
  }

  void return_to_service() {
    publish_for({{position, 0}, {power_element, 0}, {value, 0}}, 70s);
    events.clear();
    publish_for({{position, 1}, {power_element, 1}}, 300ms);
  }
};

TEST_F(LostPowerTest, AValueBelowThePickupIsReported) {
  publish_for({{value, 1.5}}, 5s);
  publish_for({{value, 0}, {position, 0}, {power_element, 0}}, 1s);
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].power_kw, 1500);
}

TEST_F(LostPowerTest, TheFirstScanAfterAClosingIsReported) {
  return_to_service();
  publish_for({{value, 12}}, 150ms);
  publish_for({{value, 0}, {position, 0}, {power_element, 0}}, 1s);
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].power_kw, 12'000);
}

TEST_F(LostPowerTest, ALossBeforeTheFirstScanAfterAClosingIsSmall) {
  return_to_service();
  publish_for(opening, 1s);
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].power_kw, 1000);
}

TEST_F(LostPowerTest, MetersThatStayAtZeroGiveNoPower) {
  return_to_service();
  run_for(3s);
  publish_for(opening, 1s);
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].power_kw.value_or(0), 0);
}

TEST_F(LostPowerTest, ARunDownAfterAShortPulseIsALoss) {
  publish_for({{loss_signal, 1}}, 200ms);
  publish_for({{loss_signal, 0}, {value, 140}}, 1500ms);
  EXPECT_THAT(events, IsEmpty());
  publish_for({{value, 100}}, 1s);
  publish_for({{value, 20}}, 1s);
  publish_for({{value, 0}, {position, 0}, {power_element, 0}}, 1s);
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].power_kw, 150'000);
}

TEST_F(LostPowerTest, ARunDownOfAMinuteIsALoss) {
  publish_for({{loss_signal, 1}}, 1s);
  for (int second = 1; second <= 40; ++second) {
    publish_for({{value, 150 - 2.5 * second}}, 1s);
  }
  ASSERT_THAT(events, testing::Not(IsEmpty()));
  EXPECT_EQ(events[0].power_kw, 150'000);
}

TEST_F(LostPowerTest, ARestartWithinTheRunDownTimeIsNoSecondLoss) {
  publish_for({{loss_signal, 1}, {power_element, 0}, {value, 0}}, 2s);
  publish_for({{loss_signal, 0}, {power_element, 1}, {value, 50}}, 2s);
  // One false vote must find no second.
  publish(0, opening);
  run_for(10s);
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(LostPowerTest, ABlockBetweenTwoScansDoesNotHideTheNextLoss) {
  publish_for({{loss_signal, 1}, {power_element, 0}}, 150ms);
  publish_for({{loss_signal, 0}, {power_element, 1}}, 5s);
  publish_for(opening, 1s);
  EXPECT_THAT(events, SizeIs(2));
}

TEST_F(LostPowerTest, TheRestOfAPartialRunDownIsAnotherLoss) {
  publish_for({{loss_signal, 1}}, 200ms);
  publish_for({{loss_signal, 0}, {value, 90}}, 5s);
  publish_for(opening, 1s);
  ASSERT_THAT(events, SizeIs(2));
  EXPECT_EQ(events[1].power_kw, 90'000);
}

TEST_F(LostPowerTest, ABlockAndItsOpeningAreOneLossWhileTheValueLags) {
  publish_for({{loss_signal, 1}, {power_element, 0}}, 100ms);
  publish_for({{loss_signal, 0}}, 800ms);
  publish_for({{value, 0}}, 300ms);
  publish_for(opening, 1s);
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(LostPowerTest, ReversePowerAfterARunDownIsNoRestart) {
  publish_for({{loss_signal, 1}}, 200ms);
  for (const double power_mw : {100, 0, -3}) {
    publish_for({{loss_signal, 0}, {value, power_mw}}, 2s);
  }
  publish_for(opening, 1s);
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(LostPowerTest, APulseDoesNotConfirmAMuchLaterReduction) {
  publish_for({{loss_signal, 1}}, 200ms);
  publish_for({{loss_signal, 0}}, 3s);
  publish_for({{value, 100}}, 1s);
  EXPECT_THAT(events, IsEmpty());
}

}  // namespace
}  // namespace ras
