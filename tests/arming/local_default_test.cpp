#include <ranges>

#include "arming/local_default/compute_default.hpp"
#include "arming/local_default/load_range.hpp"
#include "arming/network/surplus_limit.hpp"
#include "arming/reporting/computed_image.hpp"
#include "base/sort_unique.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Not;

class LocalDefaultTest : public ArmingTest {
 protected:
  LocalDefault compute_default() const {
    return compute_default_table(model, settings).local_default.value_or(LocalDefault{});
  }

  StudiedLoad solve_load(double load_scale) const {
    return solve_studied_load(model, PowerFlow(model, Topology(model)),
                              make_nominal_snapshot(model, load_scale));
  }

  double compute_shed_mw(const LocalDefault& local_default, const Contingencies& ids,
                         double load_scale = 1) const {
    const StudiedLoad load = solve_load(load_scale);
    return load.compute_load_mw(load.get_entry(local_default, ids));
  }

  double get_import_mw(const Contingencies& ids) const {
    double import_mw = 0;
    for (const ContingencyId id : ids) {
      import_mw += model.generators[model.contingencies[id].element].output_mw;
    }
    return import_mw;
  }
};

TEST_F(LocalDefaultTest, ShedsTheSummedLossLessOneHeadroomAtEveryLoad) {
  const LocalDefault local_default = compute_default();
  for (const Contingencies& ids : {Contingencies{0}, {0, 1, 2}}) {
    const double expected_mw = get_import_mw(ids) - local_default.common.headroom_kw / 1000.0;
    for (const double load_scale : {0.7, 0.93, 1.1}) {
      EXPECT_NEAR(compute_shed_mw(local_default, ids, load_scale), expected_mw, 0.07 * expected_mw);
    }
  }
}

TEST_F(LocalDefaultTest, RoundingKeepsTheLargestLossWithinTheSecurityLimit) {
  model = sim::generate_grid({16, 4, 80, 12}, 8);
  settings = make_default_settings(model);
  const LocalDefault local_default = compute_default();
  for (const double load_scale : {0.7, 0.9, 1.1}) {
    const double shed_mw = compute_shed_mw(local_default, {0}, load_scale);
    EXPECT_GE(solve_load(load_scale).compute_nadir_hz(model, Contingencies{0}, shed_mw),
              model.frequency.security_limit_hz);
  }
}

TEST_F(LocalDefaultTest, SharesRoundDownWhereAWholeFeederWouldCauseOverfrequency) {
  // The first feeder of the stack takes half of the grid's load.
  for (Feeder& feeder : model.feeders | std::views::drop(1)) {
    model.feeders[0].load_mw += feeder.load_mw /= 2;
  }
  const LocalDefault local_default = compute_default();
  for (const Contingencies& ids : {Contingencies{0}, {0, 1}, {0, 1, 2}}) {
    EXPECT_LE(compute_shed_mw(local_default, ids),
              get_import_mw(ids) + compute_quiet_surplus_mw(model, make_nominal_snapshot(model)));
  }
}

TEST_F(LocalDefaultTest, ImageAndNominalTableGiveTheSameEntries) {
  const ComputedTable computed = compute_default_table(model, settings);
  TableImage image = make_table_image(computed);
  const ComputedTable decoded = decode_computed_table(image).value_or(ComputedTable{});
  EXPECT_TRUE(decoded.local_default == computed.local_default && decoded.table == computed.table);
  const LocalDefault local_default = compute_default();
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    EXPECT_EQ(list_entry(decoded, {id}), solve_load(1).get_entry(local_default, {&id, 1})) << id;
  }
  std::swap(image.zones[0], image.zones[1]);
  EXPECT_FALSE(decode_computed_table(image));
}

TEST_F(LocalDefaultTest, FollowsPrioritiesGainsAndModes) {
  const double original_mw = compute_shed_mw(compute_default(), {1});
  std::ranges::reverse(settings.zone_priorities);
  settings.gains[1] = 0.6;
  settings.modes[2] = ContingencyMode::disarmed;
  const LocalDefault local_default = compute_default();
  const StudiedLoad load = solve_load(1);
  EXPECT_EQ(model.get_feeder_zone(load.get_entry(local_default, Contingencies{3}).front()), 3);
  EXPECT_NEAR(compute_shed_mw(local_default, {1}), original_mw - 0.4 * get_import_mw({1}), 30);
  EXPECT_THAT(get_default_entry(local_default, std::array{DefaultLoss{2}}, load.feeder_kw),
              IsEmpty());
}

TEST_F(LocalDefaultTest, KeepsWithinTheCaps) {
  settings.contingency_caps_mw[0] = 200;
  settings.zone_caps_mw[0] = 150;
  const LocalDefault local_default = compute_default();
  for (const double load_scale : {0.7, 1.1}) {
    EXPECT_THAT(compute_shed_mw(local_default, {0}, load_scale),
                testing::AllOf(testing::Gt(120), testing::Le(200)));
    const StudiedLoad load = solve_load(load_scale);
    std::vector<FeederId> entry = load.get_entry(local_default, Contingencies{1, 2, 3});
    std::erase_if(entry, [&](FeederId feeder) { return model.get_feeder_zone(feeder) != 0; });
    EXPECT_LE(load.compute_load_mw(entry), 150);
  }
}

TEST_F(LocalDefaultTest, LiveTableAndDefaultTogetherKeepAZoneWithinItsCap) {
  for (ZoneId zone = 0; zone < model.zones.size(); ++zone) {
    settings.zone_caps_mw[zone] = 60 + 20 * zone;
  }
  const ComputedTable fallback = compute_default_table(model, settings);
  for (const double load_scale : {0.7, 0.9, 1.0, 1.1}) {
    snapshot = make_nominal_snapshot(model, load_scale);
    const ComputedTable live =
        compute({.default_table = &fallback, .includes_combinations = false});
    EXPECT_THAT(list_stack_gaps(*fallback.local_default, model, snapshot, settings, live.table),
                testing::Each(testing::Field(&StackGap::is_capped, false)))
        << load_scale;
    for (const auto& [zone, cap_mw] : settings.zone_caps_mw) {
      std::vector<FeederId> feeders = live.table.zones[zone].feeders;
      for (const auto& substation : fallback.local_default->zones[zone].substations) {
        std::ranges::transform(substation.feeders, std::back_inserter(feeders),
                               &DefaultFeeder::feeder);
      }
      sort_unique(feeders);
      EXPECT_LE(get_total_mw(live.details, feeders), cap_mw + 0.05) << zone << " at " << load_scale;
    }
  }
}

TEST_F(LocalDefaultTest, LiveTableLeavesRoomInACapForThePreviousOnesFeeders) {
  const double cap_mw = settings.zone_caps_mw[0] = 100;
  settings.inhibited_feeders = compute().table.zones[0].feeders;
  snapshot.capped_feeders = compute().table.zones[0].feeders;
  settings.inhibited_feeders.clear();
  const ComputedTable computed = compute();
  std::vector<FeederId> feeders = computed.table.zones[0].feeders;
  EXPECT_GT(get_total_mw(computed.details, feeders), 0.9 * cap_mw);
  append(feeders, snapshot.capped_feeders);
  sort_unique(feeders);
  EXPECT_LE(get_total_mw(computed.details, feeders), cap_mw + 0.05);
}

TEST_F(LocalDefaultTest, StatePassesOverTheSharesOfAnUnrestoredShed) {
  const LocalDefault local_default = compute_default();
  const ComputedTable live = compute({.includes_combinations = false});
  EXPECT_EQ(
      estimate_default_state(local_default.common, snapshot, live.details.balance_headroom_mw),
      DefaultState{});
  EXPECT_THAT(list_stack_gaps(local_default, model, snapshot, settings), IsEmpty());
  StudiedLoad load = solve_load(1);
  for (const FeederId feeder : list_entry(live, {0})) {
    snapshot.feeders[feeder] = {.is_closed = false};
    load.feeder_kw[feeder] = 0;
  }
  const std::vector<FeederId> entry = get_default_entry(
      remove_stack_gaps(local_default, list_stack_gaps(local_default, model, snapshot, settings)),
      {&load.losses[1], 1}, load.feeder_kw,
      estimate_default_state(local_default.common, snapshot, 0));
  EXPECT_NEAR(load.compute_load_mw(entry), get_import_mw({1}), 0.07 * get_import_mw({1}));
}

TEST_F(LocalDefaultTest, ShedsForASupplyThatTheModelHasOutOfService) {
  const StudiedLoad load = solve_load(1);
  const DefaultLoss loss{1, load.losses[1].power_kw};
  model.generators[model.contingencies[1].element].is_in_service = false;
  const LocalDefault local_default = compute_default();
  const double expected_mw = get_import_mw({1}) - local_default.common.headroom_kw / 1000.0;
  EXPECT_NEAR(load.compute_load_mw(get_default_entry(local_default, {&loss, 1}, load.feeder_kw)),
              expected_mw, 0.1 * expected_mw);
}

TEST_F(LocalDefaultTest, RelievesALineThatTheModelHasOutOfService) {
  const StudiedLoad load = solve_load(1);
  const ContingencyId line = model.contingencies.size() - 1;
  ASSERT_EQ(model.contingencies[line].kind, ContingencyKind::line);
  const std::vector<FeederId> expected = load.get_entry(compute_default(), {&line, 1});
  ASSERT_THAT(expected, Not(IsEmpty()));
  model.branches[model.contingencies[line].element].is_in_service = false;
  const DefaultLoss loss{line, load.losses[line].power_kw};
  EXPECT_EQ(get_default_entry(compute_default(), {&loss, 1}, load.feeder_kw), expected);
}

TEST_F(LocalDefaultTest, ShedsNothingForAUnitThatWasPumping) {
  Generator& unit = model.generators[model.contingencies[1].element];
  unit.is_interconnector = false;
  model.contingencies[1].kind = ContingencyKind::generator;
  const DefaultLoss loss{1, convert_to_default_kw(-unit.capacity_mw / 2)};
  EXPECT_THAT(get_default_entry(compute_default(), {&loss, 1}, solve_load(1).feeder_kw), IsEmpty());
}

TEST_F(LocalDefaultTest, LiveTableCreditsDegradedSubstationsInCombinationsToo) {
  const ComputedTable default_table = compute_default_table(model, settings);
  const ComputedTable healthy = compute();
  for (std::size_t substation = 0; substation < snapshot.substations.size(); substation += 3) {
    snapshot.substations[substation] = SubstationHealth::degraded;
  }
  const auto is_degraded = [&](FeederId feeder) {
    return model.get_feeder_substation(feeder) % 3 == 0;
  };
  const auto compute_total_mw = [&](const ComputedTable& computed, const Contingencies& ids) {
    std::vector<FeederId> shed = list_entry(computed, ids);
    std::erase_if(shed, is_degraded);
    std::ranges::copy_if(solve_load(1).get_entry(compute_default(), ids), std::back_inserter(shed),
                         is_degraded);
    return get_total_mw(computed.details, shed);
  };
  const ComputedTable credited = compute({.default_table = &default_table});
  for (const Contingencies& ids : {Contingencies{0}, {0, 1, 2}}) {
    const double required_mw = get_entry_mw(healthy, ids);
    EXPECT_GT(compute_total_mw(compute(), ids), 1.25 * required_mw);
    EXPECT_NEAR(compute_total_mw(credited, ids), required_mw, 0.03 * required_mw);
  }
  // A substation that recovers before the event sheds the same feeders from the table.
  EXPECT_DOUBLE_EQ(get_entry_mw(credited, {0}), compute_total_mw(credited, {0}));
}

TEST_F(LocalDefaultTest, SilentZoneIsArmedOnlyAsALastResortAndAlarmed) {
  const ComputedTable healthy = compute();
  const ContingencyId line = find_largest_line(healthy);
  const ZoneId zone = model.get_feeder_zone(list_entry(healthy, {line}).front());
  settings.zone_priorities.assign(model.zones.size(), 1);
  settings.zone_priorities[zone] = 0;
  for (SubstationId id = 0; id < model.substations.size(); ++id) {
    if (model.substations[id].zone == zone) {
      snapshot.substations[id] = SubstationHealth::silent;
    }
  }
  const ComputedTable computed = compute();
  const EntryExplanation explanation = explain_entry(model, computed, {&line, 1});
  EXPECT_TRUE(explanation.is_secure);
  EXPECT_EQ(explanation.assurance, Assurance::alarmed);
  EXPECT_THAT(explain_entry(model, computed, Contingencies{3}).zones,
              Not(Contains(testing::Field(&ExplainedZone::zone, zone))));
}

TEST_F(LocalDefaultTest, AZonesOpenFeedersCountTowardsItsCap) {
  settings.zone_caps_mw[0] = 150;
  const LocalDefault local_default = compute_default();
  EXPECT_THAT(list_stack_gaps(local_default, model, snapshot, settings), IsEmpty());
  StudiedLoad load = solve_load(1);
  const auto is_listed = [&](FeederId feeder) {
    return std::ranges::any_of(local_default.zones[0].substations, [&](const auto& substation) {
      return std::ranges::count(substation.feeders, feeder, &DefaultFeeder::feeder) > 0;
    });
  };
  double open_mw = 0;
  for (FeederId feeder = 0; feeder < model.feeders.size() && open_mw < 100; ++feeder) {
    if (model.get_feeder_zone(feeder) == 0 && !is_listed(feeder)) {
      snapshot.feeders[feeder] = {.is_closed = false};
      open_mw += std::exchange(load.feeder_kw[feeder], 0) / 1000.0;
    }
  }
  std::vector<FeederId> entry = load.get_entry(
      remove_stack_gaps(local_default, list_stack_gaps(local_default, model, snapshot, settings)),
      Contingencies{1, 2, 3});
  std::erase_if(entry, [&](FeederId feeder) { return model.get_feeder_zone(feeder) != 0; });
  EXPECT_LE(open_mw + load.compute_load_mw(entry), 150);
}

TEST_F(LocalDefaultTest, FeedersThatTheLastTablesCanOpenCountTowardsAZonesCap) {
  settings.zone_caps_mw[0] = 150;
  const LocalDefault local_default = compute_default();
  // The table arms other feeders than the default, as it does when a single needs them.
  Settings displaced = settings;
  for (const DefaultSubstation& substation : local_default.zones[0].substations) {
    std::ranges::transform(substation.feeders, std::back_inserter(displaced.inhibited_feeders),
                           &DefaultFeeder::feeder);
  }
  sort_unique(displaced.inhibited_feeders);
  const ComputedTable live = compute_table(model, snapshot, displaced, {});
  const auto compute_zone_shed_mw = [&](const std::vector<StackGap>& gaps) {
    std::vector<FeederId> feeders =
        solve_load(1).get_entry(remove_stack_gaps(local_default, gaps), Contingencies{1, 2, 3});
    std::erase_if(feeders, [&](FeederId feeder) { return model.get_feeder_zone(feeder) != 0; });
    append(feeders, live.table.zones[0].feeders);
    return get_total_mw(live.details, feeders);
  };
  EXPECT_LE(
      compute_zone_shed_mw(list_stack_gaps(local_default, model, snapshot, settings, live.table)),
      150);
  snapshot.capped_feeders = live.table.zones[0].feeders;
  EXPECT_LE(compute_zone_shed_mw(list_stack_gaps(local_default, model, snapshot, settings)), 150);
}

}  // namespace
}  // namespace ras
