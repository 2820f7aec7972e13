#include "field/substation/deficit_estimator.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <numbers>

#include "base/time_units.hpp"

namespace ras {
namespace {

using testing::IsEmpty;
using Trajectory = std::function<double(double time_s)>;

/// A grid of 1,000 MW whose largest supply has 220 MW. A loss at time 0 follows 5 s at nominal.
class DeficitEstimatorTest : public testing::Test {
 protected:
  struct Shed {
    double time_s = 0;
    double load_mw = 0;
  };

  /// A reported loss arrives 50 ms after time 0.
  std::vector<Shed> list_sheds(const Trajectory& get_drop_hz, Duration scan = 250ms,
                               std::int64_t reported_kw = 0) const {
    DeficitEstimator estimator(settings_);
    std::vector<Shed> sheds;
    constexpr Duration start = 100s;
    for (Duration time = -5s + 10ms; time < 10s; time += scan) {
      if (reported_kw > 0 && time > 50ms) {
        estimator.add_reported_loss(std::exchange(reported_kw, 0), start + 50ms);
      }
      const double drop_hz = time < 0s ? 0 : get_drop_hz(to_seconds(time));
      const PointSample sample{{PointKind::frequency, 0}, static_cast<float>(50 - drop_hz)};
      // Each value is retransmitted.
      for (Duration delay = 0ms; delay < scan; delay = 2 * delay + 2ms) {
        if (const auto deficit_kw = estimator.estimate_deficit_kw(sample, start + time + delay)) {
          sheds.push_back({to_seconds(time), deficit_kw / 1000.0});
        }
      }
    }
    return sheds;
  }

  /// For a deficit that stays unshed.
  static Trajectory make_fall(double deficit_mw) {
    return [=](double time_s) { return deficit_mw / 45 * (1 - std::exp(-time_s / 3.2)); };
  }

  /// The largest supply is lost, and all but 36 MW is shed 130 ms later.
  static double get_correct_drop_hz(double time_s) {
    return make_fall(220)(time_s) - make_fall(184)(std::max(0.0, time_s - 0.13));
  }

  const DefaultCommon settings_{
      .nominal_millihertz = 50'000,
      .contingencies = {{.loss_permille = 1000, .peak_power_kw = 242'000}},
      .inertia_kw_s_per_hz = 144'000,
      .min_nadir_millihertz = 49'000,
      .first_stage_millihertz = 48'800,
      .secure_deficit_kw = 48'000};
};

TEST_F(DeficitEstimatorTest, MeasuresAnUnreportedLossBeforeTheFirstStage) {
  for (const double loss_mw : {70, 120, 220}) {
    for (const Duration scan : {20ms, 100ms, 250ms}) {
      const std::vector<Shed> sheds = list_sheds(make_fall(loss_mw), scan);
      ASSERT_FALSE(sheds.empty());
      EXPECT_THAT(make_fall(loss_mw)(sheds[0].time_s),
                  testing::AllOf(testing::Gt(0.5), testing::Lt(1.1)));
      EXPECT_GT(sheds[0].load_mw, loss_mw - 45) << loss_mw;
      EXPECT_LT(sheds[0].load_mw, 1.05 * loss_mw) << loss_mw;
    }
  }
}

TEST_F(DeficitEstimatorTest, LeavesASecureDeficitToTheGovernors) {
  EXPECT_THAT(list_sheds(make_fall(43)), IsEmpty());
}

TEST_F(DeficitEstimatorTest, IgnoresSwingsAndPhaseJumpsAfterACorrectShed) {
  for (const double period_s : {0.5, 0.8, 1.0, 2.0, 3.5, 5.0}) {
    for (const double amplitude_hz : {-0.2, 0.2}) {
      for (int jump_ms = 0; jump_ms < 6000; jump_ms += 150) {
        const double jump_s = jump_ms / 1000.0;
        const auto get_drop_hz = [=](double time_s) {
          return get_correct_drop_hz(time_s) +
                 amplitude_hz * std::sin(2 * std::numbers::pi * time_s / period_s) +
                 (time_s >= jump_s && time_s < jump_s + 0.2 ? 30.0 / 360 / 0.2 : 0);
        };
        for (const Duration scan : {40ms, 250ms}) {
          ASSERT_THAT(list_sheds(get_drop_hz, scan, 220'000), IsEmpty())
              << period_s << " s, " << amplitude_hz << " Hz, jump at " << jump_s << " s";
        }
      }
    }
  }
}

TEST_F(DeficitEstimatorTest, MeasuresWhatAShortShedHasLeft) {
  const auto get_drop_hz = [](double time_s) {
    return get_correct_drop_hz(time_s) + make_fall(60)(std::max(0.0, time_s - 0.13));
  };
  const std::vector<Shed> sheds = list_sheds(get_drop_hz, 250ms, 220'000);
  ASSERT_FALSE(sheds.empty());
  EXPECT_LT(get_drop_hz(sheds[0].time_s), 1.1);
  // 96 MW are unshed, of which the governors can take 45.
  EXPECT_GT(sheds[0].load_mw, 96 - 45);
  EXPECT_LT(sheds[0].load_mw, 96 + 45);
}

TEST_F(DeficitEstimatorTest, ShedsOnceIfAFilteredMeterStillFalls) {
  // The shed at 1.01 s stops the fall, and the meter's time constant is 300 ms.
  const auto get_drop_hz = [](double time_s) {
    const auto filter_ramp = [](double age_s) {
      return age_s < 0 ? 0 : age_s - 0.3 * (1 - std::exp(-age_s / 0.3));
    };
    return filter_ramp(time_s) - filter_ramp(time_s - 1.08);
  };
  EXPECT_EQ(list_sheds(get_drop_hz).size(), 1);
}

TEST_F(DeficitEstimatorTest, PhaseJumpAfterAShedThatStoppedTheFallIsNoSecondDeficit) {
  const double shed_s = list_sheds(make_fall(80)).at(0).time_s;
  const auto get_drop_hz = [&](double time_s) {
    const bool is_in_jump = time_s > shed_s + 0.7 && time_s < shed_s + 0.9;
    return make_fall(80)(std::min(time_s, shed_s + 0.1)) + (is_in_jump ? 0.3 : 0);
  };
  EXPECT_EQ(list_sheds(get_drop_hz).size(), 1);
}

TEST_F(DeficitEstimatorTest, IgnoresAWrongOrStuckSample) {
  EXPECT_THAT(list_sheds([](double time_s) { return time_s < 0.2 ? 0.99 : time_s / 100; }),
              IsEmpty());
  EXPECT_THAT(list_sheds([](double /*time_s*/) { return 0.99; }), IsEmpty());
}

TEST_F(DeficitEstimatorTest, IgnoresASlowScan) {
  EXPECT_THAT(list_sheds(make_fall(70), 400ms), IsEmpty());
  EXPECT_THAT(list_sheds(make_fall(70), 1s), IsEmpty());
}

TEST_F(DeficitEstimatorTest, LeavesAFallBelowTheFirstStageToTheStages) {
  for (const Shed& shed : list_sheds(make_fall(120))) {
    EXPECT_LE(make_fall(120)(shed.time_s), 1.2);
  }
}

}  // namespace
}  // namespace ras
