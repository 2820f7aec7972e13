#include <bit>
#include <random>

#include "arming/estimation/snapshot_estimation.hpp"
#include "tests/arming/telemetry_fixture.hpp"

namespace ras {
namespace {

using testing::IsEmpty;
using testing::Not;

class Telemetry : public TelemetryFixture {
 protected:
  static Fault on_first_feeder(const std::function<void(PointSample&)>& change) {
    return [change](PointSample& sample) {
      if (sample.point == PointId{PointKind::feeder, 0}) {
        change(sample);
      }
      return true;
    };
  }

  /// Feeder 0 is the first that a table arms.
  void expect_first_feeder_substituted(ArmingAlarmKind kind) const {
    ASSERT_THAT(snapshot.alarms,
                testing::ElementsAre(ArmingAlarm{kind, 1, "S0/F0", {{ElementKind::feeder, 0}}}));
    expect_first_feeder_substituted();
  }

  void expect_first_feeder_substituted() const {
    EXPECT_FALSE(snapshot.feeders[0].is_trusted);
    EXPECT_NEAR(snapshot.feeders[0].mw / simulation.get_feeder_load_mw(0), 1, 0.04);
    EXPECT_THAT(list_entry(compute(), {0}), Not(testing::Contains(0)));
  }
};

TEST_F(Telemetry, FlowsShowWhetherASilentSubstationHasBeenReclosed) {
  const auto switch_feeders = [&](bool is_closed) {
    for (FeederId feeder = 0; model.get_feeder_substation(feeder) == 0; ++feeder) {
      simulation.set_feeder_closed(feeder, is_closed);
    }
  };
  switch_feeders(false);
  run_for(1s);
  for (const bool is_closed : {false, true}) {
    switch_feeders(is_closed);
    run_for(3s, silence(0));
    infer_silent_recloses(model, snapshot);
    EXPECT_EQ(snapshot.feeders[0].is_closed, is_closed);
  }
  expect_first_feeder_substituted();
}

TEST_F(Telemetry, OneBranchThatReadsZeroDoesNotDecideASilentReclose) {
  const auto switch_feeders = [&](bool is_closed) {
    for (FeederId feeder = 0; model.get_feeder_substation(feeder) == 0; ++feeder) {
      simulation.set_feeder_closed(feeder, is_closed);
    }
  };
  switch_feeders(false);
  run_for(1s);
  for (const bool is_closed : {false, true}) {
    switch_feeders(is_closed);
    run_for(4s, silence(0));
    for (std::size_t branch = 0; branch < model.branches.size(); ++branch) {
      GridSnapshot faulty = snapshot;
      faulty.branches[branch].mw = 0;
      infer_silent_recloses(model, faulty);
      EXPECT_EQ(faulty.feeders[0].is_closed, is_closed) << branch;
    }
  }
}

TEST_F(Telemetry, SilentRecloseOfMoreThanTheNominalLoadIsNoOutlier) {
  run_for(4s);
  const std::vector<PointState> closed_flows = snapshot.branches;
  for (FeederId feeder = 0; model.get_feeder_substation(feeder) == 0; ++feeder) {
    simulation.set_feeder_closed(feeder, false);
  }
  run_for(1s);
  run_for(4s, silence(0));
  // Only the branches that carry much of the load are measured, as around a load pocket.
  for (std::size_t branch = 0; branch < model.branches.size(); ++branch) {
    PointState& state = snapshot.branches[branch];
    const float change_mw = closed_flows[branch].mw - state.mw;
    state.is_trusted &= std::abs(change_mw) > 0.05 * model.branches[branch].emergency_rating_mw;
    state.mw += 5 * change_mw;
  }
  infer_silent_recloses(model, snapshot);
  EXPECT_TRUE(snapshot.feeders[0].is_closed);
}

TEST_F(Telemetry, SwitchingStaysInThePastWhenTheTimeIsSetBack) {
  simulation.set_feeder_closed(0, false);
  run_for(2s);
  const PointSample sample = simulation.measure_point({PointKind::feeder, 0});
  store.add_sample(sample, now - 37s);
  EXPECT_LT(store.find_point(sample.point)->opened_at, now - 38s);
}

TEST_F(Telemetry, ReorderedSampleWithTheTimeOfAnOpeningIsNoReclose) {
  run_for(2s);
  const PointSample closed = simulation.measure_point({PointKind::feeder, 0});
  simulation.set_feeder_closed(0, false);
  const PointSample open = simulation.measure_point(closed.point);
  ASSERT_EQ(open.measured_at, closed.measured_at);
  store.add_sample(open, now + 5ms);
  store.add_sample(closed, now + 80ms);
  EXPECT_FALSE(store.find_point(closed.point)->is_closed);
}

TEST_F(Telemetry, SwitchingStaysRecentWhenTheTimeIsSetForward) {
  simulation.set_feeder_closed(0, false);
  run_for(250ms);
  store.advance_switching_times(1h);
  EXPECT_EQ(store.find_point({PointKind::feeder, 0})->opened_at, now + 1h);
  EXPECT_EQ(store.find_point({PointKind::feeder, 1})->opened_at, TimePoint());
}

TEST_F(Telemetry, HealthyGridRaisesNoAlarm) {
  run_for(8s);
  EXPECT_THAT(snapshot.alarms, IsEmpty());
  EXPECT_FLOAT_EQ(snapshot.feeders[5].mw, simulation.get_feeder_load_mw(5));
  EXPECT_THAT(compute().details.alarms, Not(has_alarm(ArmingAlarmKind::flow_mismatch)));
  EXPECT_THAT(list_entry(compute(), {0}), testing::Contains(0));
}

TEST_F(Telemetry, EntryMatchesTheActualLoadAtTheEndOfTheTableLife) {
  run_for(1s);
  const ComputedTable computed = compute();
  simulation.advance_to(now + 10s);
  for (const ContingencyId id : {0U, find_largest_line(computed)}) {
    double actual_mw = 0;
    for (const FeederId feeder : list_entry(computed, {id})) {
      actual_mw += simulation.get_feeder_load_mw(feeder);
    }
    EXPECT_NEAR(actual_mw / get_entry_mw(computed, {id}), 1, 0.05);
  }
}

TEST_F(Telemetry, FrozenValueIsSubstituted) {
  const auto frozen_mw = static_cast<float>(model.feeders[0].load_mw);
  simulation.step_load(8);
  run_for(6s, on_first_feeder([&](PointSample& sample) { sample.value = frozen_mw; }));
  expect_first_feeder_substituted(ArmingAlarmKind::telemetry_frozen);
}

TEST_F(Telemetry, SpikeIsSubstitutedHoweverLongItLasts) {
  run_for(1s);
  run_for(2s, on_first_feeder([](PointSample& sample) { sample.value *= 10; }));
  expect_first_feeder_substituted(ArmingAlarmKind::telemetry_spike);
  run_for(250ms);
  EXPECT_THAT(snapshot.alarms, IsEmpty());
}

TEST_F(Telemetry, PlausibleStepIsBelievedOnceItPersists) {
  run_for(1s);
  const Fault step = on_first_feeder([](PointSample& sample) { sample.value *= 1.5F; });
  run_for(250ms, step);
  expect_first_feeder_substituted(ArmingAlarmKind::telemetry_spike);
  run_for(500ms, step);
  EXPECT_FLOAT_EQ(snapshot.feeders[0].mw, 1.5 * simulation.get_feeder_load_mw(0));
}

TEST_F(Telemetry, StepOfTheWholeLoadIsBelievedAtOnce) {
  run_for(1s);
  simulation.step_load(-40);
  run_for(250ms);
  EXPECT_FLOAT_EQ(snapshot.feeders[0].mw, simulation.get_feeder_load_mw(0));
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    EXPECT_NEAR(snapshot.generators[index].mw, simulation.get_flows().generator_output_mw[index],
                0.01);
  }
}

TEST_F(Telemetry, EstimateOfOneUnitDoesNotLessenTheLossOfAnother) {
  run_for(1s);
  const ComputedTable before = compute();
  const auto first =
      std::ranges::find(model.contingencies, ContingencyKind::generator, &Contingency::kind);
  PointState& estimated = snapshot.generators[std::next(first)->element];
  estimated = {.mw = 3 * estimated.mw, .is_trusted = false};
  const std::size_t id = first - model.contingencies.begin();
  EXPECT_GE(compute().table.common.contingencies[id].loss + 1,
            before.table.common.contingencies[id].loss);
}

TEST_F(Telemetry, RecentLossLeavesNoHeadroomWhateverTheFrequency) {
  run_for(1s);
  simulation.trip_element(0);
  const Fault nominal_frequency = [&](PointSample& sample) {
    if (sample.point.kind == PointKind::frequency) {
      sample.value = static_cast<float>(model.frequency.nominal_hz);
    }
    return true;
  };
  run_for(1s, nominal_frequency);
  EXPECT_EQ(compute().details.balance_headroom_mw, 0);
  run_for(5s, nominal_frequency);
  EXPECT_GT(compute().details.balance_headroom_mw, 0);
}

TEST_F(Telemetry, RecentLossAtASilentSubstationLeavesNoHeadroom) {
  const Fault silent =
      silence(model.buses[model.generators[model.contingencies[0].element].bus].substation);
  run_for(6s, silent);
  ASSERT_FALSE(snapshot.has_recent_loss);
  const double loss_mw = simulation.measure_point({PointKind::contingency, 0}).value;
  simulation.trip_element(0);
  run_for(500ms, silent);
  EXPECT_TRUE(snapshot.has_recent_loss);
  ASSERT_EQ(snapshot.recent_imbalances.size(), 1);
  EXPECT_NEAR(snapshot.recent_imbalances[0].surplus_mw, -loss_mw, 0.05 * loss_mw);
}

TEST_F(Telemetry, SupplyIsNotTrustedUntilItIsMeasuredAfterAReclose) {
  simulation.set_feeder_closed(0, false);
  run_for(1s);
  simulation.set_feeder_closed(0, true);
  run_for(250ms, [](const PointSample& sample) {
    return sample.point != PointId{PointKind::generator, 0};
  });
  EXPECT_FALSE(snapshot.generators[0].is_trusted);
  run_for(250ms);
  EXPECT_TRUE(snapshot.generators[0].is_trusted);
}

TEST_F(Telemetry, GovernedUnitIsEstimatedUntilItIsMeasuredAfterALossOfSupply) {
  run_for(1s);
  const float earlier_mw = snapshot.generators[0].mw;
  simulation.trip_element(0);
  run_for(750ms, [](const PointSample& sample) {
    return sample.point != PointId{PointKind::generator, 0};
  });
  EXPECT_FALSE(snapshot.generators[0].is_trusted);
  EXPECT_GT(snapshot.generators[0].mw, 1.1 * earlier_mw);
  run_for(750ms);
  EXPECT_TRUE(snapshot.generators[0].is_trusted);
}

TEST_F(Telemetry, ValueThatMissesALoadStepIsSubstitutedAtOnce) {
  run_for(1s);
  const float frozen_mw = snapshot.feeders[0].mw;
  simulation.step_load(8);
  run_for(250ms, on_first_feeder([&](PointSample& sample) { sample.value = frozen_mw; }));
  expect_first_feeder_substituted(ArmingAlarmKind::telemetry_frozen);
}

TEST_F(Telemetry, NoisyLoadsAreNoLoadStep) {
  std::mt19937 random(1);
  std::uniform_real_distribution<float> noise(0.95F, 1.05F);
  run_for(1s);
  run_for(2s, [&](PointSample& sample) {
    sample.value *= sample.point.kind == PointKind::feeder ? noise(random) : 1;
    return sample.point != PointId{PointKind::feeder, 0};
  });
  EXPECT_THAT(snapshot.alarms, IsEmpty());
}

TEST_F(Telemetry, UntrustedUnitsFollowAFallOfLoadButKeepTheirLoss) {
  run_for(1s);
  const GridSnapshot before = snapshot;
  simulation.step_load(-8);
  run_for(1s, [](PointSample& sample) {
    sample.is_valid = sample.point.kind != PointKind::generator;
    return true;
  });
  EXPECT_THAT(compute().details.alarms, Not(has_alarm(ArmingAlarmKind::flow_mismatch)));
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    if (!model.generators[index].is_interconnector) {
      EXPECT_LT(snapshot.generators[index].mw, 0.95 * before.generators[index].mw);
    }
    EXPECT_GE(snapshot.generators[index].max_mw, before.generators[index].mw);
  }
}

TEST_F(Telemetry, RelayOverrulesAnOlderPositionOfItsElement) {
  run_for(1s);
  simulation.advance_to(now + 10ms);
  simulation.trip_element(0);
  run_for(250ms, [](PointSample& sample) { return sample.point.kind == PointKind::contingency; });
  EXPECT_FALSE(snapshot.generators[model.contingencies[0].element].is_closed);
}

TEST_F(Telemetry, NanAndBadQualityAreSubstituted) {
  run_for(1s, on_first_feeder([](PointSample& sample) { sample.value = std::nanf(""); }));
  expect_first_feeder_substituted(ArmingAlarmKind::telemetry_invalid);
  run_for(1s,
          on_first_feeder([](PointSample& sample) { sample.is_valid = sample.is_closed = false; }));
  expect_first_feeder_substituted(ArmingAlarmKind::telemetry_invalid);
}

TEST_F(Telemetry, MissingValueIsSubstituted) {
  run_for(1s);
  run_for(4s, [](PointSample& sample) { return sample.point != PointId{PointKind::feeder, 0}; });
  expect_first_feeder_substituted(ArmingAlarmKind::telemetry_missing);
}

// Basslink, 2025: values that were stamped on receipt lagged by 16 s.
TEST_F(Telemetry, DelayedValueIsNotFresh) {
  run_for(2s, on_first_feeder([](PointSample& sample) { sample.measured_at -= 16s; }));
  expect_first_feeder_substituted(ArmingAlarmKind::telemetry_late);
}

TEST_F(Telemetry, SampleFromTheFutureDoesNotMaskLaterOnes) {
  run_for(1s, on_first_feeder([](PointSample& sample) { sample.measured_at += 37s; }));
  expect_first_feeder_substituted(ArmingAlarmKind::telemetry_late);
  run_for(250ms);
  EXPECT_THAT(snapshot.alarms, IsEmpty());
}

TEST_F(Telemetry, ReorderedSampleAndUnknownPointAreIgnored) {
  run_for(1s);
  store.add_sample({.point = {PointKind::feeder, 0}, .is_closed = false, .measured_at = now - 1ms},
                   now);
  store.add_sample({.point = {PointKind::feeder, 480}, .measured_at = now}, now);
  store.add_sample({.point = {std::bit_cast<PointKind>(std::uint8_t{77}), 0}, .measured_at = now},
                   now);
  EXPECT_TRUE(store.take_snapshot(now).feeders[0].is_closed);
}

TEST_F(Telemetry, TableStaysArmedWhenEveryValueIsNan) {
  run_for(1s);
  const double required_mw = compute().details.contingencies[0].required_mw;
  run_for(5s, [](PointSample& sample) {
    sample.value = std::nanf("");
    return true;
  });
  const ComputedTable computed = compute();
  EXPECT_THAT(computed.details.alarms, has_alarm(ArmingAlarmKind::telemetry_invalid));
  EXPECT_NEAR(get_entry_mw(computed, {0}) / required_mw, 1, 0.03);
}

TEST_F(Telemetry, SilentAndDegradedSubstationsAndOpenFeedersAreNotArmed) {
  const FeederId open_feeder = list_entry(compute(), {0}).back();
  simulation.set_feeder_closed(open_feeder, false);
  store.set_health(1, SubstationHealth::degraded);
  run_for(1s);
  run_for(2s, silence(0));
  EXPECT_THAT(snapshot.alarms,
              testing::Contains(ArmingAlarm{
                  ArmingAlarmKind::substation_silent, 1, "S0", {{ElementKind::substation, 0}}}));
  for (const FeederId feeder : list_entry(compute(), {0, 1, 2})) {
    EXPECT_GT(model.get_feeder_substation(feeder), 1);
    EXPECT_NE(feeder, open_feeder);
  }
}

TEST_F(Telemetry, MeterThatLagsARecloseIsSubstituted) {
  const auto reclose_with_no_load = [&](Duration duration) {
    simulation.set_feeder_closed(0, false);
    run_for(1s);
    simulation.set_feeder_closed(0, true);
    run_for(duration, on_first_feeder([](PointSample& sample) { sample.value = 0.001F; }));
  };
  reclose_with_no_load(500ms);
  EXPECT_THAT(snapshot.alarms, testing::IsEmpty());
  expect_first_feeder_substituted();
  run_for(250ms);
  EXPECT_TRUE(snapshot.feeders[0].is_trusted);
  reclose_with_no_load(2s);
  EXPECT_TRUE(snapshot.feeders[0].is_trusted);
  EXPECT_FLOAT_EQ(snapshot.feeders[0].mw, 0.001F);
}

TEST_F(Telemetry, FilteredMeterIsSubstitutedUntilItHasSettledAfterAReclose) {
  run_for(1s);
  simulation.set_feeder_closed(0, false);
  run_for(5s);
  simulation.set_feeder_closed(0, true);
  const Fault apply_filter = on_first_feeder([&, closed_at = now](PointSample& sample) {
    sample.value *= 1 - std::exp(-std::chrono::duration<float>(now - closed_at).count());
  });
  for (int step = 0; step < 20; ++step) {
    run_for(250ms, apply_filter);
    EXPECT_NEAR(snapshot.feeders[0].mw / simulation.get_feeder_load_mw(0), 1, 0.06) << step;
    EXPECT_THAT(snapshot.alarms, testing::IsEmpty());
  }
  EXPECT_TRUE(snapshot.feeders[0].is_trusted);
}

TEST_F(Telemetry, FeederThatOpensBeforeItsMeterHasSettledKeepsItsEarlierLoad) {
  run_for(1s);
  const double load_mw = simulation.get_feeder_load_mw(0);
  simulation.set_feeder_closed(0, false);
  run_for(5s);
  simulation.set_feeder_closed(0, true);
  run_for(500ms, on_first_feeder([](PointSample& sample) { sample.value *= 0.3F; }));
  simulation.set_feeder_closed(0, false);
  run_for(500ms);
  EXPECT_NEAR(store.find_point({PointKind::feeder, 0})->value_before_opening.value_or(0), load_mw,
              0.03 * load_mw);
}

TEST_F(Telemetry, RelayReportsALossAtASilentSubstationButAFalseContactDoesNot) {
  const Fault silent =
      silence(model.buses[model.generators[model.contingencies[0].element].bus].substation);
  run_for(4s, [&](PointSample& sample) {
    sample.is_closed = sample.point != PointId{PointKind::contingency, 0};
    return silent(sample);
  });
  EXPECT_NE(get_contingency_state(compute().table.common, 0), ContingencyState::out_of_service);
  simulation.trip_element(0);
  run_for(1s, silent);
  EXPECT_EQ(get_contingency_state(compute().table.common, 0), ContingencyState::out_of_service);
}

// Argentina, 2019: a change of the network was never programmed into the scheme.
TEST_F(Telemetry, TopologyChangeRearmsTheTableAndIsAlarmed) {
  run_for(1s);
  const ComputedTable before = compute();
  const ContingencyId line = find_largest_line(before);
  simulation.trip_element(line);
  run_for(1s);
  const ComputedTable after = compute();
  EXPECT_THAT(after.details.alarms, has_alarm(ArmingAlarmKind::topology_change));
  EXPECT_EQ(after.details.open_branches, std::vector{model.contingencies[line].element});
  EXPECT_THAT(list_entry(after, {line}), IsEmpty());
}

TEST_F(Telemetry, ChangeOfServiceStateReplacesOnlyAPositionThatIsNoLongerReported) {
  run_for(1s);
  const std::uint32_t branch = model.contingencies[find_largest_line(compute())].element;
  const std::uint32_t live_branch = branch == 0 ? 1 : 0;
  run_for(5s, [&](PointSample& sample) {
    return sample.point != PointId{PointKind::branch_from, branch} &&
           sample.point != PointId{PointKind::branch_to, branch} &&
           sample.point != PointId{PointKind::generator, 0} &&
           sample.point.kind != PointKind::contingency;
  });
  GridModel successor = model;
  successor.branches[branch].is_in_service = false;
  successor.branches[live_branch].is_in_service = false;
  successor.generators[0].is_in_service = false;
  store.adopt_model(successor);
  snapshot = store.take_snapshot(now);
  EXPECT_FALSE(snapshot.branches[branch].is_closed);
  EXPECT_FALSE(snapshot.generators[0].is_closed);
  EXPECT_TRUE(snapshot.branches[live_branch].is_closed);
  store.adopt_model(model);
  EXPECT_TRUE(store.take_snapshot(now).branches[branch].is_closed);
}

TEST_F(Telemetry, NetworkThatDiffersFromTheModelIsAlarmed) {
  run_for(1s);
  model.branches[model.contingencies[find_largest_line(compute())].element].reactance_pu /= 3;
  EXPECT_THAT(compute().details.alarms, has_alarm(ArmingAlarmKind::flow_mismatch));
}

}  // namespace
}  // namespace ras
