#include "field/substation/underfrequency_relay.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <map>

#include "base/time_units.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::Le;
using testing::Pair;

/// Samples get_frequency_hz(seconds) every 40 ms for 2 s. Feeders 0 and 1 have a stage each.
std::map<FeederId, Duration> record_trip_times(
    const std::function<double(double)>& get_frequency_hz) {
  const std::vector<FeederConfig> feeders{{0, UnderfrequencyStage{48.8F, 200ms}},
                                          {1, UnderfrequencyStage{48.6F, 200ms}}};
  UnderfrequencyRelay relay(feeders);
  std::map<FeederId, Duration> trip_times;
  for (Duration now{}; now < 2s; now += 40ms) {
    relay.observe(
        {{PointKind::frequency, 0}, static_cast<float>(get_frequency_hz(to_seconds(now)))}, now);
    for (const FeederId feeder : relay.take_due_feeders(now)) {
      EXPECT_TRUE(trip_times.emplace(feeder, now).second);
    }
  }
  return trip_times;
}

TEST(UnderfrequencyRelay, DoesNotTripWhileTheFrequencyRises) {
  EXPECT_THAT(record_trip_times([](double time_s) { return 48.3 + 0.2 * time_s; }),
              testing::IsEmpty());
}

TEST(UnderfrequencyRelay, TripsWhenTheRecoveryStallsBelowTheStage) {
  EXPECT_THAT(record_trip_times([](double time_s) { return std::min(48.3 + time_s, 48.7); }),
              ElementsAre(Pair(0, 600ms)));
}

TEST(UnderfrequencyRelay, ATransducerThatFailsToTheEndOfItsRangeTripsNothing) {
  EXPECT_THAT(record_trip_times([](double time_s) { return time_s < 0.1 ? 50 : 45; }),
              testing::IsEmpty());
}

TEST(UnderfrequencyRelay, AFilteredTransducerThatFailsTripsNothing) {
  EXPECT_THAT(record_trip_times([](double time_s) { return 45 + 5 * std::exp(-time_s / 0.1); }),
              testing::IsEmpty());
}

TEST(UnderfrequencyRelay, TheEndOfAnUpwardSpikeIsNoFailure) {
  EXPECT_THAT(record_trip_times(
                  [](double time_s) { return time_s < 0.1 ? 55 : std::max(50 - time_s, 48.7); }),
              testing::SizeIs(1));
}

TEST(UnderfrequencyRelay, ATransducerCountsAgainOnceItsValueMoves) {
  EXPECT_THAT(record_trip_times([](double time_s) {
                return time_s < 0.1 ? 50 : time_s < 0.99 ? 45 : 48.7;
              }),
              ElementsAre(Pair(0, 1200ms)));
}

TEST(UnderfrequencyRelay, NoiseDoesNotBlockAStage) {
  double noise_hz = 0.05;
  EXPECT_THAT(record_trip_times([&](double /*time_s*/) {
                noise_hz = -noise_hz;
                return 48.7 + noise_hz;
              }),
              ElementsAre(Pair(0, Le(240ms))));
}

TEST(UnderfrequencyRelay, StagesPickUpInTurnOnlyAtTheFirstMeasurement) {
  EXPECT_THAT(record_trip_times([](double /*time_s*/) { return 48.0; }),
              ElementsAre(Pair(0, 200ms), Pair(1, 400ms)));
  EXPECT_THAT(record_trip_times([](double time_s) { return time_s > 0 ? 48.0 : 50.0; }),
              ElementsAre(Pair(0, 240ms), Pair(1, 240ms)));
}

}  // namespace
}  // namespace ras
