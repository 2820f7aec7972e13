// The steps in which a supply's run-down and return are reported.

#include "base/time_units.hpp"
#include "tests/detection/site_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

/// A supply of 150 MW, whose three relays scan every 250 ms.
class SupplyStepsTest : public SiteFixture {
 protected:
  SupplyStepsTest() { start_supply(); }

  void start_supply() {
    start_site(3, all_inputs);
    site.set_supply(0, true);
    site.set_steps_enabled(true);
  }

  void publish_for(const Inputs& inputs, Duration duration) {
    for (std::uint8_t relay = 0; relay < 3; ++relay) {
      publish(relay, inputs);
    }
    run_for(duration);
  }

  /// The relays scan in turn. Calls check with the true output after each scan.
  void ramp_output(double from_mw, double to_mw, Duration duration,
                   const std::function<void(double)>& check = {}) {
    const Duration started_at = now;
    for (int scan = 0; now < started_at + duration + 250ms; ++scan) {
      run_for(83'333us);
      const double output_mw =
          std::lerp(from_mw, to_mw, std::min(1.0, 1.0 * (now - started_at) / duration));
      publish(scan % 3, {{value, output_mw}, {power_element, output_mw > 1 ? 1 : 0}});
      if (check) {
        check(output_mw);
      }
    }
  }

  /// The controllers answer each request with a frequency that is 1% high.
  void run_with_surplus(Duration duration) {
    for (const Duration end = now + duration; now < end; run_for(100ms)) {
      site.add_frequency(0.01, now);
    }
  }

  double sum_steps_mw() const {
    double sum_mw = 0;
    for (const Detection& event : events) {
      sum_mw += (event.power_kw.value() - event.remaining_kw.value_or(0)) / 1000.0;
    }
    return sum_mw;
  }

  /// In MW, with -1 for an opening.
  std::vector<std::pair<int, int>> list_steps() const {
    std::vector<std::pair<int, int>> steps;
    steps.reserve(events.size());
    for (const Detection& event : events) {
      steps.emplace_back(event.power_kw.value() / 1000, event.remaining_kw.value_or(-1000) / 1000);
    }
    return steps;
  }
};

TEST_F(SupplyStepsTest, TheStepsOfARunDownFollowTheLostPowerAndSumToIt) {
  for (const Duration duration : {500ms, 1000ms, 2000ms, 8000ms, 30'000ms, 60'000ms, 100'000ms}) {
    SCOPED_TRACE(duration / 1ms);
    start_supply();
    publish_for({{loss_signal, 1}}, 0s);
    const double fall_per_s_mw = 150 / to_seconds(duration);
    ramp_output(150, 0, duration, [&](double output_mw) {
      const double lost_mw = 150 - output_mw;
      EXPECT_LE(sum_steps_mw(), lost_mw + 1.05 * fall_per_s_mw + 2);
      EXPECT_GE(sum_steps_mw(), lost_mw - (events.empty() ? 30 : 7.5) - 0.5 * fall_per_s_mw);
    });
    publish_for(opening, 5s);
    EXPECT_NEAR(sum_steps_mw(), 150, 0.01);
    EXPECT_FALSE(events.back().remaining_kw);
    for (std::size_t index = 1; index < events.size(); ++index) {
      EXPECT_GT(events[index].id, events[index - 1].id);
      EXPECT_TRUE(index + 1 == events.size() ||
                  events[index].detected_at > events[index - 1].detected_at + 1s);
    }
  }
}

TEST_F(SupplyStepsTest, TheBlockOfOnePoleIsNotExtrapolated) {
  publish_for({{loss_signal, 1}}, 200ms);
  publish_for({{value, 75}}, 30s);
  EXPECT_THAT(list_steps(), ElementsAre(Pair(150, 75)));
}

TEST_F(SupplyStepsTest, ATripJustAfterAStepIsReportedAtOnce) {
  publish_for({{loss_signal, 1}}, 200ms);
  publish_for({{value, 75}}, 100ms);
  publish_for(opening, 0s);
  ASSERT_THAT(list_steps(), ElementsAre(Pair(150, 75), Pair(75, -1)));
  EXPECT_NE(events[0].id, events[1].id);
}

TEST_F(SupplyStepsTest, ARunDownThatStopsIsCorrectedToWithinATenthOfTheSupply) {
  publish_for({{loss_signal, 1}}, 0s);
  ramp_output(150, 90, 1s);
  run_with_surplus(5s);
  EXPECT_NEAR(sum_steps_mw(), 60, 15);
}

TEST_F(SupplyStepsTest, OneRelayCausesNoStep) {
  publish(0, {{loss_signal, 1}});
  for (const double power_mw : {110, 70, 30}) {
    run_for(250ms);
    publish(0, {{value, power_mw}});
  }
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(SupplyStepsTest, AFallWithNoLossSignalIsNoStep) {
  ramp_output(150, 40, 10s);
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(SupplyStepsTest, AReturnCancelsItsLossAndNoMore) {
  publish_for({{loss_signal, 1}, {power_element, 0}, {value, 0}}, 2s);
  publish_for({{loss_signal, 0}, {power_element, 1}, {value, 170}}, 0s);
  run_with_surplus(3s);
  EXPECT_THAT(list_steps(), ElementsAre(Pair(150, -1), Pair(0, 150)));
}

TEST_F(SupplyStepsTest, AReturnIsReportedOnlyIfTheFrequencyIsHighOrRising) {
  for (const auto& [first_pu, second_pu, has_surplus] :
       std::vector<std::tuple<double, double, bool>>{{0.004, 0.004, true},
                                                     {-0.01, -0.005, true},
                                                     {0, 0.0002, false},
                                                     {-0.004, -0.004, false}}) {
    start_supply();
    publish_for({{loss_signal, 1}, {power_element, 0}, {value, 0}}, 2s);
    EXPECT_FALSE(site.needs_frequency());
    publish_for({{loss_signal, 0}, {power_element, 1}, {value, 150}}, 250ms);
    publish_for({{value, 150}}, 250ms);
    ASSERT_TRUE(site.needs_frequency());
    for (const double deviation_pu : {first_pu, second_pu}) {
      site.add_frequency(deviation_pu, now);
      run_for(200ms);
    }
    EXPECT_THAT(events, SizeIs(has_surplus ? 2 : 1));
    run_for(2s);
    publish_for(opening, 0s);
    EXPECT_THAT(events, SizeIs(has_surplus ? 3 : 2));
  }
}

TEST_F(SupplyStepsTest, WithNoFrequencyOnlyARecentReturnCancelsTheNextLoss) {
  for (const Duration duration : {1500ms, 4000ms}) {
    start_supply();
    publish_for({{loss_signal, 1}, {power_element, 0}, {value, 0}}, 2s);
    publish_for({{loss_signal, 0}, {power_element, 1}, {value, 150}}, duration);
    publish_for(opening, 0s);
    EXPECT_NEAR(sum_steps_mw(), duration < 2s ? 150 : 300, 0.01);
  }
}

TEST_F(SupplyStepsTest, ARunDownSoonAfterARestorationStartsAtItsOwnPower) {
  for (Duration pause = 4s; pause < 16s; pause += 1s) {
    start_supply();
    publish_for({{loss_signal, 1}, {power_element, 0}, {value, 0}}, 2s);
    publish_for({{loss_signal, 0}, {power_element, 1}, {value, 170}}, pause);
    events.clear();
    publish_for({{loss_signal, 1}}, 0s);
    ramp_output(170, 0, 10s);
    EXPECT_NEAR(sum_steps_mw(), 170, 0.01) << pause / 1s;
  }
}

TEST_F(SupplyStepsTest, ABriefReturnIsReportedBeforeTheSecondLoss) {
  publish_for({{loss_signal, 1}, {power_element, 0}, {value, 0}}, 500ms);
  publish_for({{loss_signal, 0}, {power_element, 1}, {value, 150}}, 300ms);
  publish_for({{value, 150}}, 250ms);
  publish_for(opening, 0s);
  ASSERT_THAT(list_steps(), ElementsAre(Pair(150, -1), Pair(0, 150), Pair(150, -1)));
  EXPECT_LT(events[1].detected_at, events[2].detected_at);
}

TEST_F(SupplyStepsTest, AFailedRestartAndALateRestorationAreNoReturn) {
  publish_for({{position, 0}, {power_element, 0}, {value, 0}}, 2s);
  publish_for({{position, 1}, {power_element, 1}, {value, 45}}, 80ms);
  publish_for(opening, 170ms);
  publish_for({{value, 0}}, 20s);
  publish_for(all_inputs, 5s);
  EXPECT_THAT(events, SizeIs(1));
}

TEST_F(SupplyStepsTest, TheNextStepStartsWhereThePreferredReportEnded) {
  publish_for({{loss_signal, 1}}, 200ms);
  publish_for({{value, 75}}, 20ms);
  site.add_preferred_report({.id = events.at(0).id,
                             .detected_at = events[0].detected_at - 2ms,
                             .power_kw = 150'000,
                             .remaining_kw = 110'000},
                            get_instant());
  run_for(2s);
  EXPECT_THAT(list_steps(), ElementsAre(Pair(150, 75), Pair(110, 75)));
}

TEST_F(SupplyStepsTest, AFrozenValueDoesNotUndoThePartnersStep) {
  site.add_preferred_report(
      {.id = {0, 1}, .detected_at = TimePoint(now), .power_kw = 150'000, .remaining_kw = 75'000},
      get_instant());
  run_for(3s);
  publish_for(opening, 0s);
  EXPECT_THAT(list_steps(), ElementsAre(Pair(75, -1)));
}

TEST_F(SupplyStepsTest, StuckRelaysThatRecoverReportTheLossWithItsTrueDate) {
  for (const double metered_mw : {0, 150}) {
    start_supply();
    const TimePoint lost_at(now);
    publish(2, {{position, 0}, {power_element, 0}, {value, 0}});
    for (int second = 0; second < 20; ++second) {
      site.add_power_reading(Role::controller, {0, float(metered_mw), float(metered_mw)}, now);
      run_for(1s);
    }
    publish_for(opening, 1s);
    ASSERT_THAT(events, SizeIs(1));
    // With power on the meter, relay 2 was the faulty one, and the loss is new.
    EXPECT_EQ(events[0].detected_at, lost_at + (metered_mw == 0 ? 0s : 20s));
  }
}

}  // namespace
}  // namespace ras
