#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "arming/estimation/frequency_meter.hpp"
#include "arming/network/load_cuts.hpp"
#include "arming/network/surplus_limit.hpp"
#include "sim/physics/grid_simulation.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

class ShedLimitsTest : public ArmingTest {
 protected:
  /// Sets the rating of the branch that the line's entry relieves.
  void scale_twin_rating(ContingencyId line, double factor) {
    Settings unshed = settings;
    unshed.contingency_caps_mw[line] = 0;
    const TableDetails details = compute_table(model, snapshot, unshed).details;
    model.branches[details.contingencies[line].overloads.at(0).branch].emergency_rating_mw *=
        factor;
  }

  double compute_peak_hz(const ComputedTable& computed, const Contingencies& ids) const {
    return assess_entry(model, computed.details, ids, list_entry(computed, ids)).max_frequency_hz;
  }

  /// Every prefix of 20 random orders of all contingencies.
  std::vector<Contingencies> list_storm_prefixes() const {
    std::mt19937 random(model.contingencies.size());
    Contingencies storm(model.contingencies.size());
    std::iota(storm.begin(), storm.end(), 0);
    std::vector<Contingencies> prefixes;
    for (int count = 0; count < 20; ++count) {
      std::ranges::shuffle(storm, random);
      for (auto end = storm.begin(); end != storm.end();) {
        prefixes.emplace_back(storm.begin(), ++end);
      }
    }
    return prefixes;
  }

  Settings apply_patch(const char* text) const {
    return apply_settings_patch(model, settings, nlohmann::json::parse(text));
  }
};

TEST_F(ShedLimitsTest, NoSetOrStormExceedsTheFrequencyLimitWhateverTheGain) {
  for (Branch& branch : model.branches) {
    branch.emergency_rating_mw *= 0.88;
  }
  for (const double gain : {1.0, 1.3, 3.0}) {
    settings.gain_scale = gain;
    const ComputedTable computed = compute();
    for (const auto& cases : {list_all_cases(), list_storm_prefixes()}) {
      const auto get_peak_hz = [&](const auto& ids) { return compute_peak_hz(computed, ids); };
      const double peak_hz = std::ranges::max(cases | std::views::transform(get_peak_hz));
      EXPECT_LE(peak_hz, 51.5) << gain;
      EXPECT_GT(peak_hz, 51) << gain;
    }
  }
}

TEST_F(ShedLimitsTest, TableThatRunsOutOfWorkLeavesItsTriplesToTheStormBudget) {
  for (Branch& branch : model.branches) {
    branch.emergency_rating_mw *= 0.88;
  }
  settings.gain_scale = 1.3;
  const ComputedTable complete = compute();
  ASSERT_EQ(complete.table.common.storm.assured_count, 3);
  for (const std::uint64_t work_count : {0, 2000}) {
    const ComputedTable computed = compute({.max_excess_work_count = work_count});
    EXPECT_EQ(computed.table.common.storm.assured_count, 2);
    EXPECT_EQ(computed.details.max_verified_size, 2);
    EXPECT_EQ(compute({.thread_count = 3, .max_excess_work_count = work_count}).table,
              computed.table);
    for (const Contingencies& ids : list_all_cases()) {
      ASSERT_LE(compute_peak_hz(computed, ids), 51.5) << testing::PrintToString(ids);
      if (ids.size() == 1 && get_assurance(complete.details, ids) == Assurance::verified) {
        EXPECT_EQ(get_assurance(computed.details, ids), Assurance::verified) << ids.front();
      }
    }
  }
}

TEST_F(ShedLimitsTest, CapsHoldForTriplesAfterTheWorkHasRunOut) {
  const ComputedTable uncapped = compute();
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    settings.contingency_caps_mw[id] = get_entry_mw(uncapped, {id}) + 1;
  }
  const ComputedTable computed = compute({.max_excess_work_count = 0});
  for (const Contingencies& ids : list_all_cases()) {
    double cap_mw = 0.01;
    std::ranges::for_each(ids,
                          [&](ContingencyId id) { cap_mw += settings.contingency_caps_mw[id]; });
    ASSERT_LE(get_entry_mw(computed, ids), cap_mw) << testing::PrintToString(ids);
  }
}

TEST_F(ShedLimitsTest, OnlyTheLargestMemberOfAnExcessiveTripleIsTrimmed) {
  const ContingencyId line = find_largest_line(compute());
  scale_twin_rating(line, 0.8);
  Settings alone = settings;
  std::ranges::fill(alone.modes, ContingencyMode::disarmed);
  alone.modes[line] = ContingencyMode::armed;
  ASSERT_FALSE(is_alarmed(compute_table(model, snapshot, alone).details, Contingencies{line}));

  const TableDetails details = compute().details;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    EXPECT_EQ(is_alarmed(details, Contingencies{id}), id == line) << id;
  }
  EXPECT_GT(details.contingencies[line].armed_mw, 0);
}

TEST_F(ShedLimitsTest, LoadCutsAreThoseThatAPowerFlowOfEachSetFinds) {
  model = sim::generate_grid({8, 2, 40, 6}, 1);
  model.contingencies.clear();
  for (std::uint32_t branch = 0; branch < model.branches.size(); ++branch) {
    model.contingencies.push_back({.element = branch});
  }
  const PowerFlow intact(model, Topology(model));
  const FlowSolution solution =
      intact.solve(get_nominal_loads(model), get_nominal_setpoints(model));
  std::map<ContingencySet, double> imports_mw;
  for (const LoadCut& cut : list_load_cuts(model, list_cuts(model, intact), solution)) {
    imports_mw[cut.lines] = cut.import_mw;
  }
  std::size_t cut_count = 0;
  for (const Contingencies& ids : list_all_cases()) {
    Topology topology(model);
    std::ranges::for_each(ids, [&](auto id) { topology.branches[id] = false; });
    const PowerFlow split = intact.with_topology(topology);
    ContingencySet crossing;
    double import_mw = 0;
    for (const ContingencyId id : ids) {
      const double direction = double(split.get_island(model.branches[id].to_bus)) -
                               split.get_island(model.branches[id].from_bus);
      import_mw += direction * solution.branch_flow_mw[id];
      if (direction != 0) {
        crossing.insert(id);
      }
    }
    if (split.get_island_count() == 2) {
      ASSERT_NEAR(imports_mw[crossing], std::max(0.0, import_mw), 1e-6);
      cut_count += import_mw > 1 ? 1 : 0;
    }
  }
  EXPECT_GT(cut_count, 0);
}

TEST_F(ShedLimitsTest, HighFrequencyWithholdsReliefButNotTheBalance) {
  const ComputedTable quiet = compute();
  const Contingencies line = {find_largest_line(quiet)};
  snapshot.frequency_hz = 51.4;
  const ComputedTable computed = compute();
  EXPECT_THAT(list_entry(computed, line), testing::IsEmpty());
  EXPECT_EQ(list_withheld_feeders(computed.table, line), list_entry(quiet, line));
  EXPECT_NE(get_assurance(computed.details, line), Assurance::verified);
  EXPECT_NEAR(get_entry_mw(computed, {0}), get_entry_mw(quiet, {0}),
              0.03 * get_entry_mw(quiet, {0}));
}

TEST_F(ShedLimitsTest, RecentLossLeavesTheHeadroomWhileASurplusStands) {
  const double headroom_mw = compute().details.balance_headroom_mw;
  snapshot.has_recent_loss = true;
  snapshot.frequency_hz = 50.5;
  snapshot.frequency_trend = {-0.5, -0.5};
  EXPECT_EQ(compute().details.balance_headroom_mw, headroom_mw);
  snapshot.recent_imbalances = {{snapshot.time, -headroom_mw}};
  EXPECT_NEAR(compute().details.balance_headroom_mw, 0.75 * headroom_mw, 0.2 * headroom_mw);
  snapshot.recent_imbalances = {{snapshot.time, -2 * headroom_mw}};
  EXPECT_EQ(compute().details.balance_headroom_mw, 0);
}

TEST_F(ShedLimitsTest, SmallRecentLossWithdrawsOnlyItsShareOfTheHeadroom) {
  const double headroom_mw = compute().details.balance_headroom_mw;
  snapshot.has_recent_loss = true;
  snapshot.recent_imbalances = {{snapshot.time, -0.25 * headroom_mw}};
  EXPECT_EQ(compute().details.balance_headroom_mw, 0) << "frequency_trend is absent";
  snapshot.frequency_trend = FrequencyTrend{};
  EXPECT_NEAR(compute().details.balance_headroom_mw, 0.75 * headroom_mw, 0.05 * headroom_mw);
  snapshot.frequency_hz = 49.9;
  EXPECT_EQ(compute().details.balance_headroom_mw, 0);
}

TEST_F(ShedLimitsTest, SafeSurplusAllowsForAShedWhoseRiseHasOnlyBegun) {
  model.frequency.agc_time_constant_s = 1e6;
  for (const Duration age : {Duration(100ms), Duration(700ms), Duration(3s), Duration(20s)}) {
    const TimePoint start(1000s);
    const TimePoint shed_at = start + 2s;
    sim::GridSimulation simulation(model, {.load_drift_percent_per_s = 0}, start);
    FeederId feeder = 0;
    const auto shed_up_to = [&](double load_mw) {
      while ((load_mw -= simulation.get_feeder_load_mw(feeder)) >= 0) {
        snapshot.feeders[feeder].is_closed = false;
        simulation.set_feeder_closed(feeder++, false);
      }
    };
    snapshot = make_nominal_snapshot(model);
    const double first_mw = 0.5 * compute_quiet_surplus_mw(model, snapshot);
    snapshot.recent_imbalances = {{shed_at, first_mw}};
    FrequencyMeter meter;
    for (TimePoint time = start; time <= shed_at + age; time += 50ms) {
      simulation.advance_to(snapshot.time = time);
      meter.add_sample(float(simulation.get_frequency_hz()), time);
      if (time == shed_at) {
        shed_up_to(first_mw);
      }
    }
    snapshot.frequency_trend = meter.compute_trend(model.frequency, snapshot.time, 1s);
    shed_up_to(compute_safe_surplus_mw(model, snapshot));
    simulation.advance_to(snapshot.time + 30s);
    EXPECT_THAT(simulation.get_max_frequency_hz(), testing::DoubleNear(51.36, 0.1)) << age.count();
  }
}

TEST_F(ShedLimitsTest, CapsOfContingenciesHoldForEverySetOfUpToThree) {
  const ComputedTable before = compute();
  for (const double factor : {0.7, 1.2}) {
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      settings.contingency_caps_mw[id] = factor * get_entry_mw(before, {id});
    }
    const ComputedTable computed = compute();
    for (const Contingencies& ids : list_all_cases()) {
      double cap_mw = 0.05;
      std::ranges::for_each(ids, [&](auto id) { cap_mw += settings.contingency_caps_mw[id]; });
      ASSERT_LE(get_entry_mw(computed, ids), cap_mw) << testing::PrintToString(ids);
      const EntryExplanation result = explain_entry(model, computed, ids);
      ASSERT_TRUE(result.assurance == Assurance::alarmed ||
                  (result.max_loading_percent <= 100 && result.min_frequency_hz > 48.8))
          << testing::PrintToString(ids);
    }
    EXPECT_EQ(is_alarmed(computed.details, Contingencies{0}), factor < 1);
    EXPECT_EQ(is_alarmed(computed.details, Contingencies{find_largest_line(before)}), factor < 1);
  }
}

TEST_F(ShedLimitsTest, CapOfAZoneHoldsForAnyStormAndMovesTheBalanceElsewhere) {
  const double cap_mw = settings.zone_caps_mw[0] = 0.3 * compute().details.zone_sheddable_mw[0];
  const ComputedTable computed = compute();
  EXPECT_LE(get_total_mw(computed.details, computed.table.zones[0].feeders), cap_mw + 0.05);
  EXPECT_THAT(computed.details.alarms, testing::Not(has_alarm(ArmingAlarmKind::shortfall)));
}

TEST_F(ShedLimitsTest, NoFeederIsArmedForLessThanTheMinimumRelief) {
  const ComputedTable before = compute();
  const ContingencyId line = find_largest_line(before);
  settings.min_relief_percent = 99;
  const ComputedTable computed = compute();
  EXPECT_THAT(list_entry(computed, {line}), testing::IsEmpty());
  EXPECT_TRUE(is_alarmed(computed.details, Contingencies{line}));
  EXPECT_EQ(list_entry(computed, {0}), list_entry(before, {0}));
}

TEST_F(ShedLimitsTest, CapsAreSetAndClearedByElement) {
  settings = apply_patch(
      R"({"contingency_caps_mw": {"3": 40, "5": 0}, "zone_caps_mw": [null, 7, null, null]})");
  EXPECT_EQ(
      apply_settings_patch(model, make_default_settings(model), convert_settings_to_json(settings)),
      settings);
  EXPECT_THAT(apply_patch(R"({"contingency_caps_mw": {"3": null}})").contingency_caps_mw,
              testing::ElementsAre(testing::Pair(5, 0)));
  EXPECT_ANY_THROW(apply_patch(R"({"zone_caps_mw": {"1": -1}})"));
  EXPECT_ANY_THROW(apply_patch(R"({"zone_caps_mw": [1]})"));
}

}  // namespace
}  // namespace ras
