#include <map>

#include "base/doubtful_position.hpp"
#include "tests/arming/telemetry_fixture.hpp"

namespace ras {
namespace {

using testing::IsEmpty;
using testing::Not;

class CrossChecks : public TelemetryFixture {
 protected:
  static Fault force_value(PointId point, float value_mw) {
    return [=](PointSample& sample) {
      sample.value = sample.point == point ? value_mw : sample.value;
      return true;
    };
  }

  /// The unit's contact reads open, and its meter repeats the value of the last snapshot.
  Fault force_open_contact(std::uint32_t unit, bool has_relays) const {
    return [=, output_mw = snapshot.generators[unit].mw](PointSample& sample) {
      if (sample.point == PointId{PointKind::generator, unit}) {
        sample = {sample.point, output_mw, false, true, sample.measured_at};
      }
      return has_relays || sample.point.kind != PointKind::contingency;
    };
  }

  void expect_true_output(std::uint32_t unit) const {
    const double output_mw = simulation.get_flows().generator_output_mw[unit];
    EXPECT_NEAR(snapshot.generators[unit].mw, output_mw, 0.03 * output_mw);
  }

  static bool is_branch_end(const PointSample& sample, std::uint32_t branch) {
    return sample.point == PointId{PointKind::branch_from, branch} ||
           sample.point == PointId{PointKind::branch_to, branch};
  }

  const std::uint32_t link = model.contingencies[0].element;
  const ContingencyId line = find_largest_line(compute());
  const std::uint32_t branch = model.contingencies[line].element;
};

TEST_F(CrossChecks, RelaysOverruleAFrozenImportMeter) {
  run_for(1s);
  const double entry_mw = get_entry_mw(compute(), {0});
  run_for(7s, force_value({PointKind::generator, link}, snapshot.generators[link].mw / 3));
  EXPECT_NEAR(get_entry_mw(compute(), {0}), entry_mw, 0.05 * entry_mw);
  EXPECT_THAT(snapshot.alarms, has_alarm(ArmingAlarmKind::telemetry_frozen));
}

// A detector dates its samples by the element's last switching, which its partner, or a corrected
// clock, dates slightly earlier.
TEST_F(CrossChecks, RelaysOverruleAFrozenMeterAfterTheirDateHasMovedBack) {
  const auto import_mw = static_cast<float>(simulation.get_flows().generator_output_mw[link]);
  const TimePoint switched_at = now;
  for (const bool has_risen : {false, true}) {
    run_for(7s, [&](PointSample& sample) {
      if (sample.point == PointId{PointKind::contingency, 0}) {
        sample.value = has_risen ? sample.value : import_mw / 3;
        sample.measured_at = switched_at - (has_risen ? 1us : 0us);
      }
      return force_value({PointKind::generator, link}, import_mw / 3)(sample);
    });
  }
  expect_true_output(link);
}

TEST_F(CrossChecks, EarlierRelayPositionCountsOnlyOnceTheLaterOneIsNoLongerReported) {
  const PointId point{PointKind::contingency, 0};
  const PointSample closed{point, 100, true, true, now - 60s};
  store.add_sample({point, 0, false, true, now}, now);
  for (Duration elapsed = 250ms; elapsed < 5s; elapsed += 250ms) {
    store.add_sample(closed, now + elapsed);
    ASSERT_EQ(store.find_point(point)->is_closed, elapsed > 3500ms) << elapsed.count();
  }
}

TEST_F(CrossChecks, DetectorWithoutAValueDoesNotEraseItsPartnersValue) {
  const PointId point{PointKind::contingency, 0};
  store.add_sample({point, 100, true, true, now}, now);
  store.add_sample({point, 0, true, true, now - 1ms}, now + 100ms);
  EXPECT_EQ(store.find_point(point)->value, 100);
}

TEST_F(CrossChecks, FalseContactOfASupplyWithAConstantMeterIsOverruled) {
  run_for(1s);
  const Fault fault = force_open_contact(link, true);
  for (const Duration duration : {2s, 5s}) {
    run_for(duration, fault);
    EXPECT_TRUE(snapshot.generators[link].is_closed);
    expect_true_output(link);
    EXPECT_THAT(snapshot.alarms, has_alarm(ArmingAlarmKind::telemetry_invalid));
  }
}

TEST_F(CrossChecks, FlowsOverruleTheFalseContactOfASupplyWithoutRelays) {
  run_for(1s);
  run_for(7s, force_open_contact(link, false));
  expect_true_output(link);
}

TEST_F(CrossChecks, FrozenSupplyMeterDoesNotOverruleARealOpening) {
  run_for(1s);
  const std::array faults = {force_open_contact(link, false), force_open_contact(link, true)};
  simulation.trip_element(0);
  for (int count = 0; count < 60; ++count) {
    run_for(250ms, faults.at(count / 30));
    ASSERT_FALSE(snapshot.generators[link].is_closed) << count;
  }
}

TEST_F(CrossChecks, FilteredMetersDoNotOverruleTheOpeningOfASupplyWithoutRelays) {
  std::map<std::pair<PointKind, std::uint32_t>, float> filtered_values;
  const Fault filter_meters = [&](PointSample& sample) {
    float& value =
        filtered_values.try_emplace({sample.point.kind, sample.point.index}, sample.value)
            .first->second;
    sample.value = value = 0.9F * value + 0.1F * sample.value;
    return sample.point.kind != PointKind::contingency;
  };
  run_for(1s, filter_meters);
  simulation.trip_element(0);
  for (int count = 0; count < 40; ++count) {
    run_for(250ms, filter_meters);
    ASSERT_FALSE(snapshot.generators[link].is_closed) << count;
  }
}

TEST_F(CrossChecks, MeterThatIsStuckAtZeroIsReplacedForEveryUnit) {
  for (std::uint32_t unit = 0; unit < model.generators.size(); ++unit) {
    run_for(7s, force_value({PointKind::generator, unit}, 0));
    for (std::uint32_t other = 0; other < model.generators.size(); ++other) {
      SCOPED_TRACE(testing::Message() << "stuck unit " << unit << ", checked unit " << other);
      expect_true_output(other);
    }
  }
}

TEST_F(CrossChecks, WrongRelayValueDoesNotOverruleAMeter) {
  run_for(7s, [](PointSample& sample) {
    sample.value *= sample.point == PointId{PointKind::contingency, 0} ? 0.5F : 1;
    return true;
  });
  expect_true_output(link);
}

TEST_F(CrossChecks, WhatLowRelaysReadBeforeALossIsNoSmallerLoss) {
  for (const float scale : {0.92F, 0.6F}) {
    run_for(4s, [&](PointSample& sample) {
      sample.value *= sample.point == PointId{PointKind::contingency, 0} ? scale : 1;
      return true;
    });
    EXPECT_LT(compute().table.common.contingencies[0].min_power_kw,
              1000 * store.find_point({PointKind::contingency, 0})->value);
  }
}

TEST_F(CrossChecks, ReversedSignOfASupplysRelaysIsNoSmallerLoss) {
  run_for(4s, [&](PointSample& sample) {
    sample.value *= sample.point == PointId{PointKind::contingency, 0} ? -1.0F : 1.0F;
    return true;
  });
  expect_true_output(link);
  EXPECT_EQ(compute().table.common.contingencies[0].min_power_kw, 0);
}

TEST_F(CrossChecks, PowerAtBothEndsOverrulesOneOpenContact) {
  run_for(3s, [&](PointSample& sample) {
    sample.is_closed &= sample.point != PointId{PointKind::branch_to, branch};
    return true;
  });
  EXPECT_TRUE(snapshot.branches[branch].is_closed);
  EXPECT_THAT(snapshot.alarms, has_alarm(ArmingAlarmKind::telemetry_invalid));
}

TEST_F(CrossChecks, FilteredMetersDoNotOverruleARealOpening) {
  run_for(1s);
  float flow_mw = snapshot.branches[branch].mw;
  simulation.trip_element(line);
  for (int count = 0; count < 30; ++count) {
    flow_mw *= 0.9F;
    run_for(250ms, [&](PointSample& sample) {
      if (is_branch_end(sample, branch)) {
        sample.value = flow_mw;
        sample.is_closed = sample.point.kind == PointKind::branch_from;
      }
      return sample.point.kind != PointKind::contingency;
    });
    ASSERT_FALSE(snapshot.branches[branch].is_closed) << count;
  }
}

TEST_F(CrossChecks, FlatImportThatItsRelaysConfirmIsNotBlamedForAnotherMeter) {
  run_for(1s);
  const float import_mw = snapshot.generators[link].mw;
  const BusIndex bus = model.generators[link].bus;
  run_for(8s, [&](PointSample& sample) {
    const auto [kind, index] = sample.point;
    if (sample.point == PointId{PointKind::generator, link} ||
        sample.point == PointId{PointKind::contingency, 0}) {
      sample.value = import_mw;
    } else if (kind == PointKind::feeder) {
      sample.value *= 0.9F;
    } else if ((kind == PointKind::branch_from || kind == PointKind::branch_to) &&
               (model.branches[index].from_bus == bus || model.branches[index].to_bus == bus)) {
      sample.value *= 0.7F;
    }
    return true;
  });
  EXPECT_EQ(snapshot.generators[link].mw, import_mw);
}

TEST_F(CrossChecks, FrozenMetersDoNotOverruleARealOpening) {
  run_for(1s);
  const float flow_mw = snapshot.branches[branch].mw;
  simulation.trip_element(line);
  run_for(3s, [&](PointSample& sample) {
    if (is_branch_end(sample, branch)) {
      sample.value = flow_mw;
      sample.is_closed = sample.point.kind == PointKind::branch_from;
    }
    return true;
  });
  EXPECT_FALSE(snapshot.branches[branch].is_closed);
}

TEST_F(CrossChecks, RelaysOpenALineWhosePointsHaveNoPosition) {
  run_for(1s);
  simulation.trip_element(line);
  run_for(5s, [&](PointSample& sample) {
    sample.is_closed |= is_branch_end(sample, branch);
    return true;
  });
  EXPECT_FALSE(snapshot.branches[branch].is_closed);
}

TEST_F(CrossChecks, FlowsOpenALineWithNoPositionAndNoRelayUntilItCarriesPowerAgain) {
  const Fault hide_position = [&](PointSample& sample) {
    sample.is_closed |= is_branch_end(sample, branch);
    return sample.point.kind != PointKind::contingency;
  };
  run_for(7s, hide_position);
  simulation.trip_element(line);
  run_for(2s, hide_position);
  EXPECT_FALSE(snapshot.branches[branch].is_closed);
  run_for(10s, hide_position);
  EXPECT_FALSE(snapshot.branches[branch].is_closed);
  EXPECT_EQ(std::ranges::count(snapshot.branches, false, &PointState::is_closed), 1);
  simulation.restore_element(line);
  run_for(500ms, hide_position);
  EXPECT_TRUE(snapshot.branches[branch].is_closed);
}

TEST_F(CrossChecks, BranchWhoseOpenEndIsNoLongerMeasuredStaysOpenUntilItCarriesPower) {
  bool is_from_end_valid = true;
  const Fault open_from_end = [&](PointSample& sample) {
    sample.is_closed |= sample.point == PointId{PointKind::branch_to, branch};
    sample.is_valid = is_from_end_valid || sample.point != PointId{PointKind::branch_from, branch};
    return sample.point.kind != PointKind::contingency;
  };
  simulation.trip_element(line);
  run_for(10s, open_from_end);
  is_from_end_valid = false;
  for (int count = 0; count < 40; ++count) {
    run_for(250ms, open_from_end);
    ASSERT_FALSE(snapshot.branches[branch].is_closed) << count;
  }
  simulation.restore_element(line);
  run_for(500ms, open_from_end);
  EXPECT_TRUE(snapshot.branches[branch].is_closed);
}

TEST_F(CrossChecks, ReturnedLineStaysClosedWhenItsLastMeasuredEndFails) {
  simulation.trip_element(line);
  run_for(3s);
  simulation.restore_element(line);
  run_for(8s, [&](PointSample& sample) {
    return sample.point.kind != PointKind::contingency &&
           sample.point != PointId{PointKind::branch_from, branch};
  });
  ASSERT_TRUE(snapshot.branches[branch].is_closed);
  run_for(10s, [&](PointSample& sample) {
    return sample.point.kind != PointKind::contingency && !is_branch_end(sample, branch);
  });
  EXPECT_TRUE(snapshot.branches[branch].is_closed);
}

TEST_F(CrossChecks, RelaysDecideThePositionOfAnElementWhoseMetersFailedWhileItWasOpen) {
  const Fault drop_meters = [&](PointSample& sample) {
    return !is_branch_end(sample, branch) && sample.point != PointId{PointKind::generator, link};
  };
  simulation.trip_element(line);
  simulation.trip_element(0);
  run_for(3s);
  run_for(5s, drop_meters);
  ASSERT_FALSE(snapshot.branches[branch].is_closed);
  ASSERT_FALSE(snapshot.generators[link].is_closed);

  simulation.restore_element(line);
  simulation.restore_element(0);
  run_for(5s, drop_meters);
  EXPECT_TRUE(snapshot.branches[branch].is_closed);
  expect_true_output(link);

  simulation.trip_element(line);
  simulation.trip_element(0);
  run_for(250ms, drop_meters);
  EXPECT_FALSE(snapshot.branches[branch].is_closed);
  EXPECT_FALSE(snapshot.generators[link].is_closed);
}

TEST_F(CrossChecks, RelaysThatFrozeBeforeAnOpeningDoNotCloseTheElement) {
  run_for(1s);
  bool is_meter_heard = true;
  const Fault freeze_relays = [&, output_mw = snapshot.generators[link].mw](PointSample& sample) {
    if (sample.point == PointId{PointKind::contingency, 0}) {
      sample = {sample.point, output_mw, true, true, now};
    }
    return is_meter_heard || sample.point != PointId{PointKind::generator, link};
  };
  simulation.trip_element(0);
  run_for(3s, freeze_relays);
  is_meter_heard = false;
  run_for(10s, freeze_relays);
  EXPECT_FALSE(snapshot.generators[link].is_closed);
}

// Each substation reports once a second, at one of four phases.
TEST_F(CrossChecks, SnapshotJustAfterALargeRecloseUnderstatesNoLoss) {
  const auto switch_feeders = [&](bool is_closed) {
    for (FeederId feeder = 0; feeder < model.feeders.size(); feeder += 3) {
      simulation.set_feeder_closed(feeder, is_closed);
    }
  };
  run_for(1s);
  switch_feeders(false);
  run_for(60s);
  switch_feeders(true);
  for (std::uint32_t phase = 0; phase < 8; ++phase) {
    run_for(250ms, [&](PointSample& sample) {
      return *find_point_substation(model, sample.point) % 4 == phase % 4;
    });
    const ComputedTable computed = compute({.includes_combinations = false});
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      if (const Contingency& unit = model.contingencies[id]; unit.kind != ContingencyKind::line) {
        EXPECT_GT(computed.table.common.contingencies[id].power_kw / 1000.0,
                  0.9 * simulation.get_flows().generator_output_mw[unit.element])
            << "contingency " << id << ", phase " << phase;
      }
    }
  }
}

TEST_F(CrossChecks, MetersThatAreStuckAtZeroOpenNoBranch) {
  for (std::uint32_t stuck = 0; stuck < model.branches.size(); ++stuck) {
    run_for(1500ms, [&](PointSample& sample) {
      sample.value = is_branch_end(sample, stuck) ? 0 : sample.value;
      return true;
    });
    EXPECT_EQ(std::ranges::count(snapshot.branches, false, &PointState::is_closed), 0) << stuck;
  }
}

TEST_F(CrossChecks, UnknownFrequencyGivesNoHeadroomAfterALoss) {
  const Fault delay_frequency = [](PointSample& sample) {
    sample.measured_at -= sample.point.kind == PointKind::frequency ? 10s : 0s;
    return true;
  };
  run_for(1s, delay_frequency);
  EXPECT_GT(compute().details.balance_headroom_mw, 0);
  simulation.trip_element(1);
  run_for(7s, delay_frequency);
  EXPECT_EQ(compute().details.balance_headroom_mw, 0);
}

TEST_F(CrossChecks, EntryThatNeedsABayWithNoValidPositionIsAlarmed) {
  run_for(1s);
  const ZoneId zone = model.get_feeder_zone(list_entry(compute(), {line}).front());
  run_for(3s, [&](PointSample& sample) {
    sample.is_valid =
        sample.point.kind != PointKind::feeder || model.get_feeder_zone(sample.point.index) != zone;
    return true;
  });
  const ComputedTable computed = compute();
  EXPECT_THAT(list_entry(computed, {line}), Not(IsEmpty()));
  EXPECT_TRUE(is_alarmed(computed.details, Contingencies{line}));
}

TEST_F(CrossChecks, BayWithABadSharedQualityIsVerifiedWhileItsBusShowsItsLoad) {
  run_for(1s);
  const FeederId feeder = list_entry(compute(), {line}).front();
  const auto invalidate_zone = [&](PointSample& sample) {
    if (sample.point.kind == PointKind::feeder &&
        model.get_feeder_zone(sample.point.index) == model.get_feeder_zone(feeder)) {
      sample = {sample.point, doubtfully_closed_value, true, false, sample.measured_at};
    }
    return true;
  };
  run_for(3s, invalidate_zone);
  EXPECT_FALSE(is_alarmed(compute().details, Contingencies{line}));
  simulation.set_feeder_closed(feeder, false);
  run_for(3s, invalidate_zone);
  EXPECT_TRUE(snapshot.feeders[feeder].is_bay_silent);
}

TEST_F(CrossChecks, LoadThatIsOnNoFeederDoesNotShrinkAMeasuredLoss) {
  run_for(3s, [](PointSample& sample) {
    sample.value *= sample.point.kind == PointKind::feeder ? 0.6F : 1;
    return true;
  });
  const auto unit =
      std::ranges::find(model.contingencies, ContingencyKind::generator, &Contingency::kind);
  const double output_mw = simulation.get_flows().generator_output_mw[unit->element];
  EXPECT_NEAR(
      compute().table.common.contingencies[unit - model.contingencies.begin()].power_kw / 1000.0,
      output_mw, 0.02 * output_mw);
}

}  // namespace
}  // namespace ras
