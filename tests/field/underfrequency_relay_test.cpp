#include "field/substation/underfrequency_relay.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <map>

#include "base/time_units.hpp"
#include "tests/support/known_bugs.hpp"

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

/// Four stages, and a meter that retransmits each scan every 10 ms.
class SlowMeterTest : public testing::Test {
 protected:
  /// Starts with ten scans at the nominal frequency.
  void start_meter(Duration scan_interval, bool has_waiver = false) {
    for (FeederConfig& feeder : feeders_) {
      feeder.allows_slow_frequency_scan = has_waiver;
    }
    scan_interval_ = scan_interval;
    relay_ = UnderfrequencyRelay(feeders_);
    trip_delays.clear();
    for (int index = 0; index < 10; ++index) {
      publish_scan(50 + 0.001 * (index % 2));
    }
  }

  void publish_scan(double frequency_hz) {
    const Duration scanned_at = now_;
    const PointSample sample{.point = {PointKind::frequency, 0},
                             .value = static_cast<float>(frequency_hz),
                             .measured_at = TimePoint(scanned_at)};
    for (; now_ < scanned_at + scan_interval_; now_ += 10ms) {
      relay_.observe(sample, now_);
      for (const FeederId feeder : relay_.take_due_feeders(now_)) {
        trip_delays[feeder] = now_ - scanned_at;
      }
    }
  }

  void set_scan_interval(Duration interval) { scan_interval_ = interval; }
  const UnderfrequencyRelay& get_relay() const { return relay_; }

  /// Since the latest scan before each trip.
  std::map<FeederId, Duration> trip_delays;

 private:
  std::vector<FeederConfig> feeders_{{0, UnderfrequencyStage{48.8F, 200ms}},
                                     {1, UnderfrequencyStage{48.6F, 200ms}},
                                     {2, UnderfrequencyStage{48.4F, 200ms}},
                                     {3, UnderfrequencyStage{48.2F, 200ms}}};
  UnderfrequencyRelay relay_{feeders_};
  Duration scan_interval_{};
  Duration now_ = 1s;
};

// The waiver arms the stages on any meter, so only the wait for a second scan can prevent the trip.
TEST_F(SlowMeterTest, OneImpossibleScanTripsNothingAndASecondOneTrips) {
  for (const double frequency_hz : {48.7, 47.9}) {
    start_meter(300ms, true);
    publish_scan(frequency_hz);
    publish_scan(50);
    EXPECT_THAT(trip_delays, testing::IsEmpty()) << frequency_hz;
    publish_scan(frequency_hz);
    publish_scan(frequency_hz - 0.001);
    EXPECT_TRUE(trip_delays.contains(0)) << frequency_hz;
  }
}

TEST_F(SlowMeterTest, ImpossibleStepTripsNothingWithoutAWaiver) {
  for (const auto& [interval, frequency_hz] :
       {std::pair(500ms, 48.7), {500ms, 47.9}, {1000ms, 47.9}}) {
    start_meter(interval);
    publish_scan(frequency_hz);
    publish_scan(50);
    EXPECT_THAT(trip_delays, testing::IsEmpty()) << interval.count();
  }
}

TEST_F(SlowMeterTest, WithAWaiverOneScanTripsOnlyTheStagesThatItCrosses) {
  start_meter(500ms, true);
  publish_scan(48.5);
  publish_scan(50);
  EXPECT_THAT(trip_delays, ElementsAre(testing::Key(0), testing::Key(1)));
}

TEST_F(SlowMeterTest, WithAWaiverAWrongScanTripsNothing) {
  start_meter(1s, true);
  publish_scan(48.7);
  publish_scan(50);
  EXPECT_KNOWN_BUG(trip_delays.empty());
}

TEST_F(SlowMeterTest, ScanIsMeasuredAndNeedsAWaiverIfItIsSlow) {
  for (const Duration interval : {20ms, 250ms, 400ms, 1000ms}) {
    start_meter(interval);
    EXPECT_EQ(get_relay().get_scan().get_interval(), interval);
    EXPECT_EQ(get_relay().lacks_waiver(), interval > 250ms);
    start_meter(interval, true);
    EXPECT_FALSE(get_relay().lacks_waiver());
  }
}

TEST_F(SlowMeterTest, AWrongScanThatARealFallCouldGiveTripsNothing) {
  start_meter(1s);
  publish_scan(48.7);
  publish_scan(50);
  EXPECT_THAT(trip_delays, testing::IsEmpty());
}

TEST_F(SlowMeterTest, ASteepFallTripsNoStageWithoutAWaiver) {
  start_meter(1s);
  for (const double frequency_hz : {48.85, 47.45, 47.44}) {
    publish_scan(frequency_hz);
  }
  EXPECT_THAT(trip_delays, testing::IsEmpty());
}

TEST_F(SlowMeterTest, WithAWaiverAFallDoesNotWaitForTheNextScan) {
  start_meter(1s, true);
  publish_scan(48.7);
  EXPECT_THAT(trip_delays, ElementsAre(Pair(0, Le(280ms))));
  publish_scan(47.45);
  EXPECT_THAT(trip_delays, testing::SizeIs(4));
}

TEST_F(SlowMeterTest, DeadbandOfAFastMeterBlocksNoStage) {
  // It publishes once a second until the frequency moves by 0.05 Hz in less.
  for (const double fall_hz_per_s : {0.02, 0.1, 0.19, 0.3, 1.5}) {
    start_meter(1s);
    const int scan_count = std::min(4, static_cast<int>(std::ceil(0.05 / (0.25 * fall_hz_per_s))));
    set_scan_interval(scan_count * 250ms);
    const double step_hz = 0.25 * scan_count * fall_hz_per_s;
    for (int index = 0; 50 - index * step_hz > 48.4; ++index) {
      publish_scan(50 - index * step_hz);
    }
    publish_scan(48.4);
    EXPECT_THAT(trip_delays, testing::Contains(testing::Key(0))) << fall_hz_per_s;
  }
}

/// Each of four stages, with a waiver, reduces the rate of fall by stage_hz_per_s. The resolution
/// is 10 mHz.
double simulate_nadir_hz(double initial_hz, Duration scan_interval, double stage_hz_per_s,
                         const std::function<double(Duration)>& get_fall_hz_per_s) {
  const std::vector<FeederConfig> feeders{{0, UnderfrequencyStage{48.8F, 200ms}, true},
                                          {1, UnderfrequencyStage{48.6F, 200ms}, true},
                                          {2, UnderfrequencyStage{48.4F, 200ms}, true},
                                          {3, UnderfrequencyStage{48.2F, 200ms}, true}};
  UnderfrequencyRelay relay(feeders);
  double frequency_hz = initial_hz;
  double nadir_hz = initial_hz;
  double relief_hz_per_s = 0;
  PointSample sample{.point = {PointKind::frequency, 0}};
  for (Duration now{}; now < 10s; now += 10ms) {
    if (now % scan_interval == 0us) {
      sample.value = static_cast<float>(std::round(100 * frequency_hz) / 100);
      sample.measured_at = TimePoint(now + 1s);
    }
    relay.observe(sample, now);
    relief_hz_per_s += stage_hz_per_s * static_cast<double>(relay.take_due_feeders(now).size());
    frequency_hz -= 0.01 * (get_fall_hz_per_s(now) - relief_hz_per_s);
    nadir_hz = std::min(nadir_hz, frequency_hz);
  }
  return nadir_hz;
}

TEST(UnderfrequencyRelay, SlowMeterWithAWaiverStopsAContinuingFallAboveTheGeneratorsLimit) {
  for (int phase_index = 0; phase_index < 9; ++phase_index) {
    EXPECT_GT(
        simulate_nadir_hz(50 + 0.1 * phase_index, 1s, 0.4, [](Duration /*now*/) { return 0.9; }),
        47.5)
        << phase_index;
  }
}

TEST(UnderfrequencyRelay, FastMeterThatCrossesTheFirstStageSlowlyDelaysNoStage) {
  EXPECT_GT(
      simulate_nadir_hz(48.82, 200ms, 0.25, [](Duration now) { return now < 2700ms ? 0.01 : 0.9; }),
      48.1);
}

}  // namespace
}  // namespace ras
