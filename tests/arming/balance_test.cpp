#include <numeric>
#include <random>

#include "arming/estimation/frequency_meter.hpp"
#include "arming/estimation/operating_point.hpp"
#include "grid/frequency_response.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

/// A grid with so little inertia that the delay of a shed decides the nadir.
class Balance : public ArmingTest {
 protected:
  Balance() {
    for (Generator& generator : model.generators) {
      generator.inertia_mw_s *= 0.5;
    }
  }

  double compute_nadir_hz(const ComputedTable& computed, const Contingencies& ids,
                          double start_hz) const {
    // The promised deadline of 100 ms, and a three-cycle breaker.
    constexpr Duration slowest_shed_delay = 150ms;
    const OperatingPoint point = make_operating_point(model, computed.details);
    Topology topology = point.topology;
    double loss_mw = 0;
    for (const ContingencyId id : ids) {
      topology.set_in_service(model.contingencies[id], false);
      loss_mw += model.contingencies[id].kind == ContingencyKind::line
                     ? 0
                     : computed.details.contingencies[id].flow_mw;
    }
    const double shed_mw = get_entry_mw(computed, ids);
    const double load_mw = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
    return start_hz -
           compute_max_drop_hz(compute_frequency_response(model, topology, load_mw - shed_mw),
                               loss_mw, shed_mw, slowest_shed_delay);
  }

  void expect_secure_or_alarmed(double start_hz) const {
    const ComputedTable computed = compute();
    const std::vector<Contingencies> cases = list_all_cases();
    std::size_t alarmed_count = 0;
    for (const Contingencies& ids : cases) {
      if (is_alarmed(computed.details, ids)) {
        ++alarmed_count;
      } else {
        EXPECT_GT(compute_nadir_hz(computed, ids, start_hz), model.frequency.get_first_stage_hz())
            << testing::PrintToString(ids);
      }
    }
    EXPECT_LT(alarmed_count, cases.size() / 2);
  }
};

TEST_F(Balance, LeavesNoMoreThanTheStudiedHeadroomUnshed) {
  const double max_headroom_mw = compute().details.balance_headroom_mw / 3;
  ASSERT_GT(max_headroom_mw, 1);
  model.frequency.max_headroom_mw = max_headroom_mw;
  const ComputedTable computed = compute();
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (model.contingencies[id].kind != ContingencyKind::line) {
      EXPECT_LE(computed.details.contingencies[id].flow_mw - get_entry_mw(computed, {id}),
                max_headroom_mw + 0.01)
          << id;
    }
  }
}

TEST_F(Balance, CoversATripAtItsDeadlineAndASlowBreaker) {
  snapshot.frequency_hz = model.frequency.security_limit_hz;
  expect_secure_or_alarmed(snapshot.frequency_hz);
}

TEST_F(Balance, CoversAnEventAtTheNadirOfARecentLoss) {
  snapshot.frequency_hz = model.frequency.nominal_hz - 0.3;
  snapshot.has_recent_loss = true;
  expect_secure_or_alarmed(model.frequency.security_limit_hz);
}

TEST_F(Balance, CoversAnEventAtTheNadirOfAFallThatHasJustBegun) {
  snapshot.frequency_trend = FrequencyTrend{.drop_rate_hz_per_s = 0.6};
  const ComputedTable computed = compute();
  const auto is_secure_or_alarmed = [&](const Contingencies& ids) {
    return is_alarmed(computed.details, ids) ||
           compute_nadir_hz(computed, ids, model.frequency.nominal_hz - 0.5) >
               model.frequency.get_first_stage_hz();
  };
  EXPECT_TRUE(std::ranges::all_of(list_all_cases(), is_secure_or_alarmed));
}

// As when restored load has used up a surplus: the frequency passes through nominal, and no
// switching is recent.
TEST_F(Balance, CoversAnEventAtTheNadirOfAFallThatOnlyTheTrendShows) {
  snapshot.frequency_trend = FrequencyTrend{.lagged_drop_hz = -0.1, .drop_rate_hz_per_s = 0.6};
  expect_secure_or_alarmed(model.frequency.nominal_hz - 0.5);
}

TEST_F(Balance, NoiseInTheTrendTakesNoHeadroom) {
  const double headroom_mw = compute().details.balance_headroom_mw;
  snapshot.frequency_trend = FrequencyTrend{.drop_rate_hz_per_s = 0.02};
  EXPECT_EQ(compute().details.balance_headroom_mw, headroom_mw);
}

TEST_F(Balance, NoisyFrequencyMetersTakeNoHeadroom) {
  const double headroom_mw = compute().details.balance_headroom_mw;
  std::mt19937 random(1);
  std::normal_distribution<float> frequency_hz(50, 0.01F);
  FrequencyMeter meter;
  TimePoint now{1'800'000'000s};
  for (const Duration interval : {10ms, 100ms, 250ms}) {
    for (int table_index = 0; table_index < 30; ++table_index) {
      for (const TimePoint end = now + 2s; now < end; now += interval) {
        meter.add_sample(frequency_hz(random), now);
      }
      snapshot.frequency_trend = meter.compute_trend(model.frequency, now, 1s).value();
      EXPECT_EQ(compute({.includes_combinations = false}).details.balance_headroom_mw, headroom_mw);
    }
  }
}

TEST_F(Balance, ExtraShedOfTwoLinesDoesNotCountTowardsALaterLoss) {
  model = sim::generate_grid({60, 6, 300, 20}, 5);
  settings = make_default_settings(model);
  snapshot = make_nominal_snapshot(model);
  const ComputedTable computed = compute();
  ASSERT_FALSE(is_alarmed(computed.details, Contingencies{2, 8, 9}));
  const double added_mw = get_entry_mw(computed, {8, 9, 2}) - get_entry_mw(computed, {8, 9});
  EXPECT_GT(added_mw, 0.9 * get_entry_mw(computed, {2}));
}

}  // namespace
}  // namespace ras
