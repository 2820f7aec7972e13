#include "tests/field/substation_fixture.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// See restart_on_default for the substation's default.
class DefaultMakeupTest : public SubstationTest {
 protected:
  DefaultMakeupTest() {
    restart_on_default();
    advance_to(now + 3s);
  }

  void lose_power(ContingencyId contingency, std::int32_t power_kw) {
    deliver_sample({{PointKind::frequency, 0}, 50});
    EventRecord event = make_event(contingency, default_version);
    event.power_kw = power_kw;
    deliver({Role::detector, 2 * layout.contingency_sites[contingency]}, EventNotice{event});
  }

  /// Reports one value every 200 ms, and returns the commands.
  std::vector<std::string> report_frequencies(const std::vector<float>& values_hz) {
    for (const float value_hz : values_hz) {
      advance_to(now + 200ms);
      deliver_sample({{PointKind::frequency, 0}, value_hz});
    }
    return take_commands();
  }

  /// Reports that load for every feeder, with a scan of 50 ms.
  void report_loads(float load_mw, Duration duration) {
    for (const Duration end_time = now + duration; now < end_time; advance_to(now + 50ms)) {
      for (FeederId feeder = 0; feeder < 9; ++feeder) {
        report_feeder(feeder, true, load_mw);
      }
    }
  }

  const std::vector<float> falling_hz = {49.8F, 49.6F, 49.4F, 49.2F};
  const std::vector<float> nominal_hz = std::vector<float>(6, 50);
};

TEST_F(DefaultMakeupTest, LoadThatTheFaultHasDepressedOpensNoMoreFeeders) {
  report_loads(2, 2s);
  report_loads(0.6F, 100ms);
  lose_power(0, 32'000);
  EXPECT_THAT(take_commands(), ElementsAre("0 default 0 0-1"));
}

TEST_F(DefaultMakeupTest, DipOfAFailedRecloseOpensNoMoreFeeders) {
  report_loads(2, 2200ms);
  report_loads(0.6F, 100ms);
  report_loads(2, 1200ms);
  report_loads(0.6F, 100ms);
  lose_power(0, 32'000);
  EXPECT_THAT(take_commands(), ElementsAre("0 default 0 0-1"));
}

TEST_F(DefaultMakeupTest, DipAfterALastingFallOpensNoMoreFeeders) {
  report_loads(2.4F, 2300ms);
  report_loads(2, 900ms);
  report_loads(0.6F, 100ms);
  lose_power(0, 32'000);
  EXPECT_THAT(take_commands(), ElementsAre("0 default 0 0-1"));
}

TEST_F(DefaultMakeupTest, LoadThatHasFallenForGoodOpensMoreFeeders) {
  report_loads(2, 2s);
  report_loads(0.6F, 850ms);
  lose_power(0, 32'000);
  EXPECT_THAT(take_commands(), testing::SizeIs(3));
}

TEST_F(DefaultMakeupTest, FallAtTheEndOfALongRunDownIsMadeUp) {
  lose_power(0, 32'000);
  ASSERT_THAT(take_commands(), ElementsAre("0 default 0 0-1"));
  report_feeder(0, false);
  report_frequencies(std::vector<float>(30, 50.3F));
  report_frequencies(std::vector<float>(30, 50));
  EXPECT_KNOWN_BUG(!report_frequencies(falling_hz).empty());
}

TEST_F(DefaultMakeupTest, BreakerThatStaysClosedIsReplacedOnce) {
  lose_power(1, 10'000);
  ASSERT_THAT(report_frequencies({50}), ElementsAre("0 default 0 1-1"));
  report_feeder(0, true);
  EXPECT_THAT(report_frequencies({50, 50}), ElementsAre("1 makeup 0 1-1"));
  report_feeder(1, false);
  EXPECT_THAT(report_frequencies(nominal_hz), IsEmpty());
}

TEST_F(DefaultMakeupTest, BreakerThatIsUnheardOrWasClosedAgainIsNotReplaced) {
  lose_power(1, 20'000);
  ASSERT_EQ(report_frequencies({50}).size(), 2);
  report_feeder(0, false);
  report_feeder(0, true);
  EXPECT_THAT(report_frequencies(nominal_hz), IsEmpty());
}

TEST_F(DefaultMakeupTest, FallingFrequencyOpensTheNextShareAndNoFeederTwice) {
  lose_power(0, 32'000);
  ASSERT_THAT(take_commands(), ElementsAre("0 default 0 0-1"));
  advance_to(now + 20ms);
  report_feeder(0, false);
  report_feeder(0, true);
  EXPECT_THAT(report_frequencies(falling_hz),
              ElementsAre("1 makeup 0 0-1", "2 makeup 0 0-1", "3 makeup 0 0-1"));
}

// A complete shed has stopped the fall at 49.15 Hz, and the transducer's time constant is 500 ms.
TEST_F(DefaultMakeupTest, FilteredTransducerOpensNothingAfterACompleteShed) {
  lose_power(0, 29'000);
  EXPECT_THAT(report_frequencies({49.72F, 49.532F, 49.406F, 49.322F, 49.265F}), IsEmpty());
}

TEST_F(DefaultMakeupTest, DisarmedLossIsNotMadeUpAfterAnArmedOne) {
  lose_power(2, 90'000);
  advance_to(now + 200ms);
  lose_power(0, 29'000);
  EXPECT_THAT(report_frequencies(falling_hz), IsEmpty());
}

TEST_F(DefaultMakeupTest, FallThatADisarmedLossCannotExplainIsMadeUp) {
  lose_power(2, 2'000);
  advance_to(now + 200ms);
  lose_power(0, 29'000);
  EXPECT_THAT(report_frequencies(falling_hz), testing::Contains("0 makeup 0 0-1"));
}

TEST_F(DefaultMakeupTest, DisarmedLossAndTheHeadroomTogetherAreNotMadeUp) {
  lose_power(0, 29'000);
  lose_power(2, 10'000);
  EXPECT_THAT(report_frequencies(falling_hz), IsEmpty());
}

TEST_F(DefaultMakeupTest, DisarmedLossWhoseFallHasEndedLimitsNoMakeup) {
  lose_power(2, 10'000);
  ASSERT_THAT(report_frequencies({49.9F, 49.85F, 49.82F, 49.81F, 49.82F, 49.85F, 49.9F, 49.95F}),
              IsEmpty());
  lose_power(0, 29'000);
  EXPECT_THAT(report_frequencies(falling_hz), testing::Contains("0 makeup 0 0-1"));
}

TEST_F(DefaultMakeupTest, ShareIsReplacedOnlyWithLoadAndWithoutASurplus) {
  lose_power(0, 32'000);
  ASSERT_THAT(report_frequencies({50}), ElementsAre("0 default 0 0-1"));
  report_feeder(0, true);
  EXPECT_THAT(report_frequencies(std::vector<float>(6, 50.3F)), IsEmpty());
  report_feeder(0, true, 0);
  EXPECT_THAT(report_frequencies(nominal_hz), IsEmpty());
  report_feeder(0, true);
  EXPECT_THAT(report_frequencies(nominal_hz), ElementsAre("1 makeup 0 0-1"));
}

TEST_F(DefaultMakeupTest, ShareThatTheNextSharesHaveReplacedIsNotReplacedAgain) {
  lose_power(0, 50'000);
  ASSERT_EQ(report_frequencies({49.75F}).size(), 4);
  report_feeder(0, true);
  EXPECT_THAT(report_frequencies({49.5F, 49.25F, 49.2F, 49.19F, 49.18F}), IsEmpty());
}

TEST_F(DefaultMakeupTest, WrongOrStuckSampleOpensNothing) {
  lose_power(0, 29'000);
  EXPECT_THAT(report_frequencies({49.95F, 49.9F, 49.01F, 49.8F, 49.75F, 49.01F, 49.01F, 49.01F,
                                  49.01F, 49.01F, 49.01F, 49.01F, 49.01F}),
              IsEmpty());
}

TEST_F(DefaultMakeupTest, FallingFrequencyNeedsARecentLossBeyondTheHeadroom) {
  EXPECT_THAT(report_frequencies(falling_hz), IsEmpty());
  lose_power(0, 9'000);
  EXPECT_THAT(report_frequencies(falling_hz), IsEmpty());
  restart_on_default();
  advance_to(now + 3s);
  lose_power(0, 29'000);
  advance_to(now + 8s);
  EXPECT_THAT(report_frequencies(falling_hz), IsEmpty());
}

}  // namespace
}  // namespace ras
