#include "field/substation/overfrequency_relay.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <map>
#include <numbers>

#include "base/time_units.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

class OverfrequencyRelayTest : public testing::Test {
 protected:
  void report_feeder(FeederId feeder, bool is_closed, float load_mw = 5) {
    now_ += 1ms;
    samples_[feeder] = {
        .point = {PointKind::feeder, feeder}, .value = load_mw, .is_closed = is_closed};
    breakers_.observe(samples_[feeder], now_, now_);
  }

  void trip_feeder(FeederId feeder, TripCause cause = TripCause::table) {
    breakers_.trip({.actuator = feeder, .cause = cause}, std::nullopt, now_, outputs_);
    report_feeder(feeder, false);
  }

  void shed_all_feeders() {
    for (const FeederId feeder : breakers_.get_feeders()) {
      report_feeder(feeder, true);
      trip_feeder(feeder);
    }
  }

  /// Samples get_frequency_hz(seconds) and the breakers every 250 ms for 5 s.
  std::map<FeederId, Duration> record_close_times(
      const std::function<double(double)>& get_frequency_hz) {
    OverfrequencyRelay relay(breakers_, settings_, substation_);
    std::map<FeederId, Duration> close_times;
    for (Duration time{}; time < 5s; time += 250ms) {
      for (const auto& [feeder, position] : samples_) {
        breakers_.observe(position, now_ + time, now_ + time);
      }
      const PointSample sample{{PointKind::frequency, 0},
                               static_cast<float>(get_frequency_hz(to_seconds(time)))};
      for (const FeederId feeder : relay.select_feeders(sample, time, now_ + time)) {
        breakers_.close(feeder, now_ + time, outputs_);
        EXPECT_TRUE(close_times.emplace(feeder, time).second);
      }
    }
    return close_times;
  }

  static double get_steep_rise_hz(double time_s) { return 50 + time_s; }

  BreakerBank breakers_{std::vector<FeederConfig>{{0}, {1}, {2}, {3}, {4}, {5}}};
  DefaultCommon settings_{
      .nominal_millihertz = 50'000, .reclose_window_ms = 20'000, .reclose_lead_ms = 1400};
  DefaultSubstation substation_{.feeders = {{0}, {1}, {2}, {3}, {4}, {5}}};
  std::vector<BreakerCommand> sent_commands_;
  OutputGate outputs_{sent_commands_};
  std::map<FeederId, PointSample> samples_;
  TimePoint now_{100s};
};

TEST_F(OverfrequencyRelayTest, ClosesNoFeederAfterALostState) {
  shed_all_feeders();
  breakers_.observe_missed_state({PointKind::feeder, 2});
  EXPECT_THAT(record_close_times(get_steep_rise_hz),
              ElementsAre(Key(0), Key(1), Key(3), Key(4), Key(5)));
}

TEST_F(OverfrequencyRelayTest, ClosesAFeederWhoseContactBouncedAtItsTrip) {
  report_feeder(0, true);
  trip_feeder(0);
  report_feeder(0, true);
  EXPECT_TRUE(breakers_.is_trip_commanded(0));
  report_feeder(0, false);
  EXPECT_THAT(record_close_times(get_steep_rise_hz), ElementsAre(Key(0)));
}

TEST_F(OverfrequencyRelayTest, ClosedPositionThatOutlastsABounceEndsTheTrip) {
  report_feeder(0, true);
  trip_feeder(0);
  report_feeder(0, true);
  now_ += 200ms;
  report_feeder(0, true);
  EXPECT_FALSE(breakers_.is_trip_commanded(0));
  report_feeder(0, false);
  EXPECT_THAT(record_close_times(get_steep_rise_hz), IsEmpty());
}

TEST_F(OverfrequencyRelayTest, ClosesFeedersOnlyUntilTheRiseStops) {
  shed_all_feeders();
  EXPECT_THAT(record_close_times([](double time_s) { return std::min(50 + time_s / 2, 51.25); }),
              ElementsAre(Key(0), Key(2), Key(4), Key(5)));
}

TEST_F(OverfrequencyRelayTest, IgnoresARiseThatEndsWithinTheLimit) {
  shed_all_feeders();
  EXPECT_THAT(record_close_times([](double time_s) { return 51.4 - 1.4 * std::exp(-time_s / 2); }),
              IsEmpty());
}

TEST_F(OverfrequencyRelayTest, IgnoresALocalSwingOnASafeSurplus) {
  shed_all_feeders();
  for (int index = 0; index < 25; ++index) {
    const double period_s = 0.5 * std::pow(1.1, index);
    for (const double amplitude_hz : {-0.2, 0.2}) {
      EXPECT_THAT(record_close_times([=](double time_s) {
                    return 50.7 - 0.7 * std::exp(-time_s / 2) +
                           amplitude_hz * std::sin(2 * std::numbers::pi * time_s / period_s);
                  }),
                  IsEmpty())
          << period_s << " s, " << amplitude_hz << " Hz";
    }
  }
}

TEST_F(OverfrequencyRelayTest, PhaseJumpDoesNotBlockIt) {
  shed_all_feeders();
  const auto close_times = record_close_times(
      [](double time_s) { return get_steep_rise_hz(time_s) + (time_s == 0.25 ? 2 : 0); });
  ASSERT_THAT(close_times, testing::SizeIs(6));
  EXPECT_LE(close_times.at(0), 1250ms);
}

TEST_F(OverfrequencyRelayTest, IgnoresAFailedTransducer) {
  shed_all_feeders();
  for (const double wrong_hz : {53.0, 500.0, 0.0, std::nan("")}) {
    EXPECT_THAT(record_close_times(
                    [=](double time_s) { return time_s == 2 ? wrong_hz : 50.6 + time_s / 20; }),
                IsEmpty());
    EXPECT_THAT(record_close_times(
                    [=](double time_s) { return time_s >= 2 ? wrong_hz : 50.6 + time_s / 20; }),
                IsEmpty());
  }
}

TEST_F(OverfrequencyRelayTest, ClosesOnlyLoadThatItsOwnAutomaticTripHasOpened) {
  report_feeder(0, true);
  trip_feeder(0, TripCause::manual);
  report_feeder(1, true, -5);
  trip_feeder(1);
  // Feeder 2 was open already, and feeder 3 had no known position.
  report_feeder(2, false);
  trip_feeder(2);
  trip_feeder(3);
  // Someone has closed feeder 4, and opened it again.
  report_feeder(4, true);
  trip_feeder(4);
  now_ += 101ms;
  report_feeder(4, true);
  report_feeder(4, false);
  report_feeder(5, true);
  trip_feeder(5, TripCause::underfrequency);
  EXPECT_THAT(record_close_times(get_steep_rise_hz), ElementsAre(Key(5)));
}

TEST_F(OverfrequencyRelayTest, SparesFeedersThatTheDefaultLeavesOut) {
  shed_all_feeders();
  substation_.feeders = {{3}};
  EXPECT_THAT(record_close_times(get_steep_rise_hz), ElementsAre(Key(3)));
}

TEST_F(OverfrequencyRelayTest, ClosesNothingAfterItsWindowOrWithNone) {
  shed_all_feeders();
  settings_.reclose_window_ms = 0;
  EXPECT_THAT(record_close_times(get_steep_rise_hz), IsEmpty());
  settings_.reclose_window_ms = 20'000;
  now_ += 20s;
  EXPECT_THAT(record_close_times(get_steep_rise_hz), IsEmpty());
}

TEST_F(OverfrequencyRelayTest, ALateRetransmissionDoesNotInterruptARise) {
  shed_all_feeders();
  OverfrequencyRelay relay(breakers_, settings_, substation_);
  std::size_t close_count = 0;
  for (Duration scan_time{}; scan_time < 2s; scan_time += 333ms) {
    const PointSample sample{{PointKind::frequency, 0},
                             static_cast<float>(get_steep_rise_hz(to_seconds(scan_time)))};
    for (const Duration time : {scan_time, scan_time + 168ms}) {
      close_count += relay.select_feeders(sample, time, now_ + time).size();
    }
  }
  EXPECT_GT(close_count, 0);
}

TEST_F(OverfrequencyRelayTest, ClosesAnUnlistedFeederUnlessTheSettingsAreNewerThanItsTable) {
  substation_.feeders.clear();
  report_feeder(0, true);
  breakers_.trip({.actuator = 0}, EventRecord{.table = {now_ - 1s, 5}}, now_, outputs_);
  report_feeder(0, false);
  for (const Duration default_age : {0s, 2s}) {
    OverfrequencyRelay relay(breakers_, settings_, substation_);
    relay.set_default_time(now_ - default_age);
    std::size_t close_count = 0;
    for (Duration time{}; time < 2s; time += 250ms) {
      const PointSample sample{{PointKind::frequency, 0},
                               static_cast<float>(get_steep_rise_hz(to_seconds(time)))};
      close_count += relay.select_feeders(sample, time, now_ + time).size();
    }
    EXPECT_EQ(close_count > 0, default_age > 1s);
  }
}

}  // namespace
}  // namespace ras
