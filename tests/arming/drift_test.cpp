#include <cmath>
#include <functional>
#include <random>

#include "arming/estimation/drift_meter.hpp"
#include "arming/estimation/operating_point.hpp"
#include "arming/estimation/screening_parameters.hpp"
#include "arming/estimation/table_deviation.hpp"
#include "arming_fixture.hpp"
#include "base/time_units.hpp"

namespace ras {
namespace {

using testing::Each;
using testing::FloatNear;

class DriftTest : public ArmingTest {
 protected:
  /// Adds samples for duration. get_scale takes the seconds since the first, and a feeder.
  void add_samples(Duration duration, const std::function<double(double, FeederId)>& get_scale) {
    for (const TimePoint end = now + duration; now < end;
         now += ScreeningParameters::drift_sample_period) {
      std::vector<float> feeder_mw(model.feeders.size());
      for (FeederId feeder = 0; feeder < feeder_mw.size(); ++feeder) {
        feeder_mw[feeder] =
            float(model.feeders[feeder].load_mw * get_scale(to_seconds(now - start), feeder));
      }
      meter.add_sample(std::move(feeder_mw), now);
    }
  }

  static double get_ramp(double time_s, FeederId /*feeder*/) { return std::exp(0.002 * time_s); }
  static double get_constant(double /*time_s*/, FeederId /*feeder*/) { return 1; }

  DriftMeter meter{model};
  const TimePoint start = TimePoint() + 1000s;
  TimePoint now = start;
};

TEST_F(DriftTest, ShortHistoryIsExtrapolatedToTheTableLife) {
  EXPECT_THAT(meter.compute_zone_drifts(), testing::IsEmpty());
  add_samples(2s, get_ramp);
  EXPECT_THAT(meter.compute_zone_drifts(),
              testing::AllOf(testing::SizeIs(model.zones.size()), Each(FloatNear(0.02, 0.001))));
  add_samples(40s, get_ramp);
  EXPECT_THAT(meter.compute_zone_drifts(), Each(FloatNear(0.02, 0.001)));
}

TEST_F(DriftTest, EarlierDriftsHoldUntilTheHistoryCoversATablesLife) {
  const std::vector<float> earlier(model.zones.size(), 0.05F);
  EXPECT_EQ(meter.compute_zone_drifts(earlier), earlier);
  add_samples(5s, get_constant);
  EXPECT_EQ(meter.compute_zone_drifts(earlier), earlier);
  add_samples(6s, get_constant);
  EXPECT_THAT(meter.compute_zone_drifts(earlier), Each(0));
}

TEST_F(DriftTest, RampOfManyZonesInStepOverloadsNoVerifiedSingle) {
  model = sim::generate_grid({320, 32, 2400, 120}, 1);
  settings = make_default_settings(model);
  snapshot = make_nominal_snapshot(model);
  add_samples(20s, [](double time_s, FeederId) { return std::exp(0.003 * time_s); });
  snapshot.zone_drifts = meter.compute_zone_drifts();
  const ComputedTable computed = compute({.includes_combinations = false});
  TableDetails drifted{.contingencies = computed.details.contingencies};
  OperatingPoint point = make_operating_point(model, make_nominal_snapshot(model, 1.03));
  point.generator_mw = PowerFlow(model, point.topology)
                           .solve(point.feeder_mw, point.generator_mw)
                           .generator_output_mw;
  store_operating_point(point, drifted);
  std::size_t verified_count = 0;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (const Contingencies ids = {id}; !is_alarmed(computed.details, ids)) {
      ++verified_count;
      EXPECT_LE(assess_entry(model, drifted, ids, list_entry(computed, ids)).max_loading_percent,
                100)
          << id;
    }
  }
  EXPECT_GT(verified_count, 0.9 * double(model.contingencies.size()));
}

TEST_F(DriftTest, FastOscillationCountsWithHeadroomAndIsForgotten) {
  add_samples(30s, [](double time_s, FeederId) { return 1 + 0.01 * std::sin(time_s); });
  add_samples(30s, get_constant);
  EXPECT_THAT(meter.compute_zone_drifts(), Each(FloatNear(1.25 * 0.02, 0.001)));
  add_samples(40s, get_constant);
  EXPECT_THAT(meter.compute_zone_drifts(), Each(0));
}

TEST_F(DriftTest, LoadStepsAndOpenFeedersAreNoDrift) {
  add_samples(20s, [](double time_s, FeederId feeder) {
    const bool is_open = time_s > 5 && time_s < 8 && feeder % 100 == 0;
    return (is_open ? 0 : 1) * (time_s > 10 ? 1.08 : 1);
  });
  EXPECT_THAT(meter.compute_zone_drifts(), Each(0));
}

TEST_F(DriftTest, PickupAfterARecloseCountsOnlyWhileItLasts) {
  TelemetryStore store(model);
  const auto report_until = [&](Duration end) {
    for (; now < start + end; now += ScreeningParameters::drift_sample_period) {
      const double time_s = to_seconds(now - start);
      const double scale = std::min(0.5 + 0.1 * time_s, 1 + 1e-5 * time_s);
      for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
        store.add_sample({.point = {PointKind::feeder, feeder},
                          .value = float(scale * model.feeders[feeder].load_mw),
                          .is_closed = now > start,
                          .measured_at = now},
                         now);
      }
      meter.sample_telemetry(store, now);
    }
  };
  report_until(4s);
  EXPECT_THAT(meter.compute_zone_drifts(), Each(testing::Gt(0.3)));
  report_until(25s);
  EXPECT_THAT(meter.compute_zone_drifts(), Each(testing::Lt(0.01)));
}

TEST_F(DriftTest, SteadyZoneGetsTheDriftOfTheOthers) {
  add_samples(20s, [&](double time_s, FeederId feeder) {
    return model.get_feeder_zone(feeder) == 0 ? 1 : get_ramp(time_s, feeder);
  });
  EXPECT_NEAR(meter.compute_zone_drifts().at(0), 0.02, 0.001);
}

TEST_F(DriftTest, MeterNoiseOfAZoneWithNoLoadIsNoDrift) {
  std::mt19937 random(1);
  std::uniform_real_distribution noise(-0.002, 0.002);
  add_samples(30s, [&](double time_s, FeederId feeder) {
    return model.get_feeder_zone(feeder) == 0 ? noise(random) : get_ramp(time_s, feeder);
  });
  EXPECT_THAT(meter.compute_zone_drifts(), Each(FloatNear(0.02, 0.001)));
}

TEST_F(DriftTest, FluctuationOfAVerySmallZoneStaysInThatZone) {
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    model.feeders[feeder].load_mw *= model.get_feeder_zone(feeder) == 0 ? 0.005 : 1;
  }
  add_samples(30s, [&](double time_s, FeederId feeder) {
    return model.get_feeder_zone(feeder) == 0 ? 1.5 + 0.5 * std::sin(time_s)
                                              : get_ramp(time_s, feeder);
  });
  const std::vector<float> drifts = meter.compute_zone_drifts();
  EXPECT_GT(drifts[0], 0.5);
  EXPECT_THAT(std::vector(drifts.begin() + 1, drifts.end()), Each(testing::Lt(0.05)));
}

TEST_F(DriftTest, MeterNoiseOfAZoneWithNoLoadIsNoDeviation) {
  const auto set_zone_readings = [&](double nominal_share) {
    for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
      if (model.get_feeder_zone(feeder) == 0) {
        snapshot.feeders[feeder].mw = float(nominal_share * model.feeders[feeder].load_mw);
      }
    }
  };
  set_zone_readings(0.0005);
  const TableDetails details = compute({.includes_combinations = false}).details;
  set_zone_readings(-0.0005);
  EXPECT_EQ(describe_deviation(model, details, 1s, snapshot), std::nullopt);
  set_zone_readings(0.02);
  EXPECT_NE(describe_deviation(model, details, 1s, snapshot), std::nullopt);
}

TEST_F(DriftTest, FrozenFeedersDoNotDiluteTheDrift) {
  TelemetryStore telemetry(model);
  for (; now < start + 30s; now += 50ms) {
    for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
      const double scale = feeder % 2 == 0 ? 1 : get_ramp(to_seconds(now - start), feeder);
      telemetry.add_sample({.point = {PointKind::feeder, feeder},
                            .value = float(scale * model.feeders[feeder].load_mw),
                            .measured_at = now},
                           now);
    }
    meter.sample_telemetry(telemetry, now);
  }
  EXPECT_THAT(meter.compute_zone_drifts(), Each(FloatNear(0.02, 0.001)));
}

TEST_F(DriftTest, MeterNoiseOfAVerySmallUnitIsNoDeviation) {
  model.generators.push_back({.capacity_mw = 0.01});
  snapshot = make_nominal_snapshot(model);
  const TableDetails details = compute().details;
  snapshot.generators.back().mw += 0.001F;
  EXPECT_EQ(describe_deviation(model, details, 1s, snapshot), std::nullopt);
  snapshot.generators.back().mw += 1;
  EXPECT_NE(describe_deviation(model, details, 1s, snapshot), std::nullopt);
}

TEST_F(DriftTest, SettingIsAFloorUnderTheMeasuredDrift) {
  const ComputedTable unmeasured = compute();
  const ContingencyId line = find_largest_line(unmeasured);
  snapshot.zone_drifts.assign(model.zones.size(), 0.005F);
  EXPECT_TRUE(compute().table == unmeasured.table);
  settings.branch_margin_percent = 0.1;
  EXPECT_LT(get_entry_mw(compute(), {line}), get_entry_mw(unmeasured, {line}));
  snapshot.zone_drifts.assign(model.zones.size(), 0.025F);
  EXPECT_GT(get_entry_mw(compute(), {line}), get_entry_mw(unmeasured, {line}));
}

}  // namespace
}  // namespace ras
