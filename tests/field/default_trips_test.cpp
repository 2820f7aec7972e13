#include "tests/field/substation_fixture.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// See restart_on_default for the substation's default.
class DefaultTripsTest : public SubstationTest {
 protected:
  DefaultTripsTest() {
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

  const std::vector<float> nominal_hz = std::vector<float>(6, 50);
};

TEST_F(DefaultTripsTest, LoadThatTheFaultHasDepressedOpensNoMoreFeeders) {
  report_loads(2, 2s);
  report_loads(0.6F, 100ms);
  lose_power(0, 32'000);
  EXPECT_THAT(take_commands(), ElementsAre("0 default 0 0-1"));
}

TEST_F(DefaultTripsTest, DipOfAFailedRecloseOpensNoMoreFeeders) {
  report_loads(2, 2200ms);
  report_loads(0.6F, 100ms);
  report_loads(2, 1200ms);
  report_loads(0.6F, 100ms);
  lose_power(0, 32'000);
  EXPECT_THAT(take_commands(), ElementsAre("0 default 0 0-1"));
}

TEST_F(DefaultTripsTest, DipAfterALastingFallOpensNoMoreFeeders) {
  report_loads(2.4F, 2300ms);
  report_loads(2, 900ms);
  report_loads(0.6F, 100ms);
  lose_power(0, 32'000);
  EXPECT_THAT(take_commands(), ElementsAre("0 default 0 0-1"));
}

TEST_F(DefaultTripsTest, LoadThatHasFallenForGoodOpensMoreFeeders) {
  report_loads(2, 2s);
  report_loads(0.6F, 850ms);
  lose_power(0, 32'000);
  EXPECT_THAT(take_commands(), testing::SizeIs(3));
}

TEST_F(DefaultTripsTest, BreakerThatStaysClosedIsReplacedOnce) {
  lose_power(1, 10'000);
  ASSERT_THAT(report_frequencies({50}), ElementsAre("0 default 0 1-1"));
  report_feeder(0, true);
  EXPECT_THAT(report_frequencies({50, 50}), ElementsAre("1 makeup 0 1-1"));
  report_feeder(1, false);
  EXPECT_THAT(report_frequencies(nominal_hz), IsEmpty());
}

TEST_F(DefaultTripsTest, BreakerThatIsUnheardOrWasClosedAgainIsNotReplaced) {
  lose_power(1, 20'000);
  ASSERT_EQ(report_frequencies({50}).size(), 2);
  report_feeder(0, false);
  report_feeder(0, true);
  EXPECT_THAT(report_frequencies(nominal_hz), IsEmpty());
}

TEST_F(DefaultTripsTest, QuotaIsReplacedOnlyWithLoadAndWithoutASurplus) {
  lose_power(1, 10'000);
  ASSERT_THAT(report_frequencies({50.8F}), ElementsAre("0 default 0 1-1"));
  report_feeder(0, true);
  EXPECT_THAT(report_frequencies(std::vector<float>(4, 50.8F)), IsEmpty());
  report_feeder(0, true, 0);
  EXPECT_THAT(report_frequencies({50, 50, 50}), IsEmpty());
  report_feeder(0, true);
  EXPECT_THAT(report_frequencies({50, 50}), ElementsAre("1 makeup 0 1-1"));
}

TEST_F(DefaultTripsTest, FailedShareIsLeftToTheFrequencyLoop) {
  lose_power(0, 32'000);
  ASSERT_THAT(report_frequencies({50}), ElementsAre("0 default 0 0-1"));
  report_feeder(0, true);
  EXPECT_THAT(report_frequencies(nominal_hz), IsEmpty());
}

}  // namespace
}  // namespace ras
