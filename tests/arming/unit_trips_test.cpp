#include <nlohmann/json.hpp>

#include "arming/optimization/table_plan.hpp"
#include "arming/reporting/computed_image.hpp"
#include "arming/reporting/table_json.hpp"
#include "arming/types/exemptions.hpp"
#include "base/errors.hpp"
#include "tests/arming/arming_fixture.hpp"
#include "tests/support/export_plants.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class UnitTripsTest : public ArmingTest {
 protected:
  UnitTripsTest() { reset_state(); }

  void reset_state() {
    settings = make_default_settings(model);
    snapshot = make_nominal_snapshot(model);
  }

  ComputedTable compute_with_units(ComputeOptions options = {}) const {
    const UnitCandidates candidates = search_unit_candidates(model, snapshot, settings, options);
    options.unit_candidates = &candidates;
    return compute(options);
  }

  static UnitSet list_units(const ComputedTable& computed, const Contingencies& ids) {
    return get_unit_entry(computed.table.common, ids);
  }

  EntrySecurity assess(const ComputedTable& computed, const Contingencies& ids) const {
    return assess_entry(model, computed.details, ids, list_entry(computed, ids),
                        list_units(computed, ids));
  }

  /// Returns the verified sets that trip a unit.
  std::size_t expect_verified_sets_secure(const ComputedTable& computed) const {
    std::size_t count = 0;
    for (Contingencies ids : list_all_cases()) {
      for (int order = 0; order < 2 && !is_alarmed(computed.details, ids); ++order) {
        std::ranges::reverse(ids);
        if (!list_units(computed, ids).empty()) {
          EXPECT_TRUE(assess(computed, ids).is_secure()) << testing::PrintToString(ids);
          ++count;
        }
      }
    }
    return count;
  }

  const ExportPlant plant = add_export_plant(3, model);
  const ExportPlant other_plant = add_export_plant(20, model);
  const ContingencyId line = plant.lines[0];
};

TEST_F(UnitTripsTest, OneUnitSecuresALineThatNoFeederRelieves) {
  EXPECT_TRUE(is_alarmed(compute().details, Contingencies{line}));
  const ComputedTable computed = compute_with_units();
  EXPECT_FALSE(is_alarmed(computed.details, Contingencies{line}));
  EXPECT_THAT(list_units(computed, {line}), ElementsAre(testing::AnyOfArray(plant.units)));
  EXPECT_NEAR(computed.details.contingencies[line].unit_mw, ExportPlant::unit_mw, 0.5);
  EXPECT_EQ(computed.details.contingencies[line].armed_mw, 0);
  EXPECT_TRUE(explain_entry(model, computed, Contingencies{line}).is_secure);
}

TEST_F(UnitTripsTest, EveryVerifiedSetPassesAFullPowerFlow) {
  EXPECT_GT(expect_verified_sets_secure(compute_with_units()), 2000);
  settings.balance_margin_percent = 100;
  EXPECT_GT(expect_verified_sets_secure(compute_with_units()), 1000);
}

TEST_F(UnitTripsTest, UnitBehindAMonitoredRadialLineIsArmedAndCountsOnce) {
  // Each transformer has two units, and the first also has the monitored one.
  std::vector<ContingencyId> transformers;
  for (const std::size_t first : {0, 2}) {
    const auto bus = static_cast<BusIndex>(model.buses.size());
    model.buses.push_back({.substation = plant.substation});
    transformers.push_back(model.contingencies.size());
    model.contingencies.push_back({.name = "Transformer " + std::to_string(first),
                                   .kind = ContingencyKind::line,
                                   .element = static_cast<std::uint32_t>(model.branches.size())});
    Generator& generator = model.generators[get_generator_index(plant.units[first])];
    model.branches.push_back({.from_bus = bus, .to_bus = generator.bus, .reactance_pu = 0.05});
    generator.bus = model.generators[get_generator_index(plant.units[first + 1])].bus = bus;
  }
  model.trippable_units[0].cost = 0.01;
  reset_state();
  settings.balance_margin_percent = 100;
  const ComputedTable computed = compute_with_units();
  ASSERT_THAT(list_units(computed, {line}), ElementsAre(plant.units[0]));
  EXPECT_EQ(list_entry(computed, {line, plant.own_loss}), list_entry(computed, {line}));
  // The second unit is still running, so the transformer's report is a further loss.
  EXPECT_GT(list_entry(computed, {line, transformers[0]}).size(),
            list_entry(computed, {line}).size());
  EXPECT_GT(expect_verified_sets_secure(computed), 1000);
}

TEST_F(UnitTripsTest, PairThatOneUnitDoesNotSecureTripsFurtherUnits) {
  const ComputedTable computed = compute_with_units();
  const Contingencies pair = {plant.lines[0], plant.lines[1]};
  EXPECT_THAT(list_units(computed, pair), SizeIs(3));
  EXPECT_TRUE(assess(computed, pair).is_secure());
  EXPECT_FALSE(is_alarmed(computed.details, pair));
  EXPECT_TRUE(is_alarmed(computed.details, Contingencies{pair[0], pair[1], other_plant.lines[0]}));
}

TEST_F(UnitTripsTest, PairHasNoUnitsOfItsOwnAndIsAlarmedAtFormatLevel1) {
  const ComputedTable computed = compute_with_units({.format_level = FormatLevel::level_1});
  const Contingencies pair = {plant.lines[0], plant.lines[1]};
  EXPECT_THAT(list_units(computed, pair), SizeIs(1));
  EXPECT_TRUE(is_alarmed(computed.details, pair));
  EXPECT_TRUE(decode_arming_table(make_table_image(computed.table, FormatLevel::level_1)) ==
              computed.table);
}

TEST_F(UnitTripsTest, NewLeaderKeepsTheUnitsOfPairs) {
  const ComputedTable committed = compute_with_units();
  TablePlan plan = extract_single_plan(committed, settings);
  extract_pair_plan(committed, plan);
  const Contingencies pair = {plant.lines[0], plant.lines[1]};
  const ComputedTable computed = compute({.kept_plan = &plan});
  EXPECT_EQ(list_units(computed, pair), list_units(committed, pair));
  EXPECT_FALSE(is_alarmed(computed.details, pair));
}

TEST_F(UnitTripsTest, PairWhoseUnitsWouldExceedTheCapIsAlarmed) {
  model.max_generation_trip_mw = 2.5 * ExportPlant::unit_mw;
  const ComputedTable computed = compute_with_units();
  const Contingencies pair = {plant.lines[0], plant.lines[1]};
  EXPECT_THAT(list_units(computed, pair), SizeIs(1));
  ASSERT_FALSE(assess(computed, pair).is_secure());
  EXPECT_TRUE(is_alarmed(computed.details, pair));
}

TEST_F(UnitTripsTest,
       TableThatLeavesItsTriplesToTheBackgroundKeepsTheUnitsOfPairsThatNoSingleNeeds) {
  for (const std::uint32_t circuit : plant.circuits) {
    model.branches[circuit].emergency_rating_mw = 2.5 * ExportPlant::unit_mw;
  }
  reset_state();
  const UnitCandidates candidates = search_unit_candidates(model, snapshot, settings);
  TablePlan plan;
  compute({.unit_candidates = &candidates, .next_plan = &plan, .max_triple_work_count = 0});
  ASSERT_TRUE(plan.defers_triples);
  ComputeOptions options{
      .unit_candidates = &candidates, .kept_plan = &plan, .max_triple_work_count = 0};
  const auto triples = search_triple_plan(model, snapshot, settings, options);
  options.kept_triples = triples.get();
  const Contingencies pair = {plant.lines[0], plant.lines[1]};
  const ComputedTable computed = compute(options);
  EXPECT_THAT(list_units(computed, {line}), IsEmpty());
  EXPECT_THAT(list_units(computed, pair), SizeIs(2));
  EXPECT_FALSE(is_alarmed(computed.details, pair));
  // The table proves the kept units again.
  model.branches[plant.circuits[2]].emergency_rating_mw = 2.01 * ExportPlant::unit_mw;
  EXPECT_TRUE(is_alarmed(compute(options).details, pair));
}

TEST_F(UnitTripsTest, SearchInADisturbedStateKeepsTheCandidatesOfTheIntactOne) {
  const UnitCandidates intact = search_unit_candidates(model, snapshot, settings);
  const auto expect_armed_after_search = [&] {
    const UnitCandidates later =
        search_unit_candidates(model, snapshot, settings, {.unit_candidates = &intact});
    reset_state();
    EXPECT_THAT(list_units(compute({.unit_candidates = &later}), {line}), SizeIs(1));
  };
  snapshot.branches[plant.circuits[0]].is_closed = false;
  expect_armed_after_search();
  for (const UnitId unit : plant.units) {
    snapshot.generators[get_generator_index(unit)].is_trusted = false;
  }
  expect_armed_after_search();
}

TEST_F(UnitTripsTest, CheapestUnitIsTripped) {
  model.trippable_units[2].cost = 0.01;
  EXPECT_THAT(list_units(compute_with_units(), {line}), ElementsAre(plant.units[2]));
}

TEST_F(UnitTripsTest, CostlierUnitIsPreferredToOneThatTakesOverHalfOfTheCap) {
  model.generators[get_generator_index(plant.units[0])].output_mw += 5;
  model.generators[get_generator_index(plant.units[1])].output_mw -= 5;
  model.trippable_units[0].cost = 0.03;
  reset_state();
  ASSERT_THAT(list_units(compute_with_units(), {line}), ElementsAre(plant.units[0]));
  model.max_generation_trip_mw = 2.2 * ExportPlant::unit_mw;
  const ComputedTable computed = compute_with_units();
  EXPECT_THAT(list_units(computed, {line}), ElementsAre(testing::Ne(plant.units[0])));
  EXPECT_FALSE(is_alarmed(computed.details, Contingencies{line, other_plant.lines[0]}));
}

TEST_F(UnitTripsTest, SingleLeavesAtMostHalfOfTheHeadroom) {
  settings.balance_margin_percent = 85;
  const ComputedTable computed = compute_with_units();
  const ContingencyDetails& single = computed.details.contingencies[line];
  const double headroom_mw = computed.details.balance_headroom_mw;
  ASSERT_GT(single.unit_mw, headroom_mw / 2);
  ASSERT_LT(single.unit_mw, headroom_mw);
  EXPECT_LE(single.unit_mw - single.armed_mw, headroom_mw / 2);
}

TEST_F(UnitTripsTest, NoUnitIsArmedWhoseFailedBreakerWouldLeaveTooLargeASurplus) {
  settings.balance_margin_percent = 100;
  ASSERT_GE(compute_with_units().details.contingencies[line].armed_mw, ExportPlant::unit_mw);
  model.frequency.underfrequency_stages_hz.resize(1);
  model.frequency.droop_pu *= 100;
  model.frequency.load_damping_pu /= 8;
  const ComputedTable computed = compute_with_units();
  ASSERT_LT(computed.details.safe_surplus_mw, ExportPlant::unit_mw);
  EXPECT_THAT(list_units(computed, {line}), IsEmpty());
}

// The safe surplus is the output of one unit and a half, so only a combination can exceed it.
TEST_F(UnitTripsTest, VerifiedSetStaysUnderTheFrequencyLimitIfItsPlantsAreSilent) {
  settings.balance_margin_percent = 50;
  model.frequency.underfrequency_stages_hz.resize(1);
  model.frequency.droop_pu *= 100;
  const double unit_damping_pu =
      model.frequency.load_damping_pu * ExportPlant::unit_mw / compute().details.safe_surplus_mw;
  const auto has_set_that_needs_its_units = [&](double surplus_in_units) {
    model.frequency.load_damping_pu = surplus_in_units * unit_damping_pu;
    const ComputedTable computed = compute_with_units();
    return std::ranges::any_of(list_all_cases(), [&](const Contingencies& ids) {
      return !is_alarmed(computed.details, ids) && !list_units(computed, ids).empty() &&
             !assess(computed, ids).exceeds_frequency_limit &&
             assess_entry(model, computed.details, ids, list_entry(computed, ids))
                 .exceeds_frequency_limit;
    });
  };
  EXPECT_KNOWN_BUG(
      std::ranges::none_of(std::array{1.5, 1.25, 1.75, 2.0, 2.5}, has_set_that_needs_its_units));
}

TEST_F(UnitTripsTest, NoUnitIsArmedThatWouldReachTheSecondStageIfNoFeederOpened) {
  model.frequency.security_limit_hz = 49.99;
  model.frequency.underfrequency_stages_hz = {49.93, 49.5, 49.4, 49.3};
  for (Feeder& feeder : model.feeders) {
    feeder.underfrequency_stage.reset();
  }
  ASSERT_THAT(list_units(compute_with_units(), {line}), SizeIs(1));
  model.frequency.underfrequency_stages_hz[1] = 49.92;
  EXPECT_THAT(list_units(compute_with_units(), {line}), IsEmpty());
}

TEST_F(UnitTripsTest, EntryShedsMoreSoThatOneSilentSubstationReachesNoStage) {
  model.frequency.security_limit_hz = 49.99;
  model.frequency.underfrequency_stages_hz = {49.93, 49.5, 49.4, 49.3};
  const ComputedTable computed = compute_with_units();
  const UnitSet units = list_units(computed, {line});
  ASSERT_THAT(units, SizeIs(1));
  for (const FeederId silent : list_entry(computed, {line})) {
    std::vector<FeederId> opened = list_entry(computed, {line});
    std::erase_if(opened, [&](FeederId feeder) {
      return model.get_feeder_substation(feeder) == model.get_feeder_substation(silent);
    });
    EXPECT_GT(assess_entry(model, computed.details, {&line, 1}, opened, units).min_frequency_hz,
              49.93);
  }
}

TEST_F(UnitTripsTest, NoUnitIsReliedOnUnlessItIsRegisteredMeasuredAndReachable) {
  const UnitCandidates candidates = search_unit_candidates(model, snapshot, settings);
  const auto expect_no_unit = [&] {
    for (const ComputedTable& computed :
         {compute({.unit_candidates = &candidates}), compute_with_units()}) {
      EXPECT_THAT(list_units(computed, {line}), IsEmpty());
      EXPECT_TRUE(is_alarmed(computed.details, Contingencies{line}));
      EXPECT_THAT(list_units(computed, {other_plant.lines[0]}), SizeIs(1));
    }
    reset_state();
  };
  settings.inhibited_units = plant.units;
  expect_no_unit();
  for (const SubstationHealth health : {SubstationHealth::silent, SubstationHealth::degraded}) {
    snapshot.substations[plant.substation] = health;
    expect_no_unit();
  }
  for (const UnitId unit : plant.units) {
    snapshot.generators[get_generator_index(unit)].is_trusted = false;
  }
  expect_no_unit();
  model.substations[plant.substation].is_ems_only = true;
  expect_no_unit();
  model.substations[plant.substation].is_ems_only = false;
  model.trippable_units.erase(model.trippable_units.begin(),
                              model.trippable_units.begin() + ExportPlant::unit_count);
  expect_no_unit();
}

TEST_F(UnitTripsTest, KeptCandidatesServeALaterStateWithoutItsFirstChoice) {
  const UnitCandidates candidates = search_unit_candidates(model, snapshot, settings);
  snapshot = make_nominal_snapshot(model, 1.03);
  settings.inhibited_units = candidates[line].front();
  const ComputedTable computed = compute({.unit_candidates = &candidates});
  EXPECT_THAT(list_units(computed, {line}),
              testing::AllOf(SizeIs(1), testing::Ne(candidates[line].front())));
  EXPECT_TRUE(assess(computed, {line}).is_secure());
}

TEST_F(UnitTripsTest, KeptCandidatesAreMergedWhereNoneSufficesAlone) {
  const UnitCandidates candidates = search_unit_candidates(model, snapshot, settings);
  ASSERT_THAT(candidates[line], testing::Each(SizeIs(1)));
  for (const UnitId unit : plant.units) {
    snapshot.generators[get_generator_index(unit)].mw *= 1.15F;
  }
  const ComputedTable computed = compute({.unit_candidates = &candidates});
  EXPECT_THAT(list_units(computed, {line}), SizeIs(2));
  EXPECT_TRUE(assess(computed, {line}).is_secure());
}

TEST_F(UnitTripsTest, SetAboveTheCapIsAlarmedAndTripsNoFurtherUnit) {
  model.max_generation_trip_mw = 1.5 * ExportPlant::unit_mw;
  const ComputedTable computed = compute_with_units();
  const Contingencies pair = {line, other_plant.lines[0]};
  EXPECT_FALSE(is_alarmed(computed.details, Contingencies{pair[0]}));
  EXPECT_FALSE(is_alarmed(computed.details, Contingencies{pair[1]}));
  EXPECT_TRUE(is_alarmed(computed.details, pair));
  EXPECT_EQ(list_units(computed, pair), list_units(computed, {line}));
  model.max_generation_trip_mw = 0.9 * ExportPlant::unit_mw;
  EXPECT_THAT(compute_with_units().table.common.units, IsEmpty());
}

TEST_F(UnitTripsTest, TripleAboveTheCapIsAlarmedAlthoughItsPairsAreNot) {
  const ExportPlant third_plant = add_export_plant(35, model);
  model.max_generation_trip_mw = 2.5 * ExportPlant::unit_mw;
  reset_state();
  const ComputedTable computed = compute_with_units();
  Contingencies ids = {line, other_plant.lines[0]};
  EXPECT_FALSE(is_alarmed(computed.details, ids));
  ids.push_back(third_plant.lines[0]);
  EXPECT_TRUE(is_alarmed(computed.details, ids));
  EXPECT_THAT(list_units(computed, ids), SizeIs(2));
}

TEST_F(UnitTripsTest, DisarmedLineThatNeedsAUnitIsAlarmed) {
  settings.modes[line] = ContingencyMode::disarmed;
  const ComputedTable computed = compute_with_units();
  EXPECT_THAT(list_units(computed, {line}), IsEmpty());
  EXPECT_TRUE(is_alarmed(computed.details, Contingencies{line}));
}

TEST_F(UnitTripsTest, StormStaysWithinTheFrequencyLimits) {
  const ComputedTable computed = compute_with_units();
  Contingencies ids = {line, other_plant.lines[0]};
  for (ContingencyId id = 4; id < 24; ++id) {
    ids.push_back(id);
    const EntrySecurity security = assess(computed, ids);
    EXPECT_FALSE(security.exceeds_frequency_limit) << id;
    EXPECT_TRUE(!security.reaches_underfrequency_stage || is_alarmed(computed.details, ids)) << id;
  }
}

TEST_F(UnitTripsTest, TableWithNoCandidatesOrAnOldFormatEqualsOneWithNoRegister) {
  const ComputedTable without_candidates = compute();
  const ComputedTable old_format = compute_with_units({.format_level = FormatLevel::level_0});
  model.trippable_units.clear();
  EXPECT_TRUE(without_candidates == compute_with_units());
  EXPECT_TRUE(old_format == compute({.format_level = FormatLevel::level_0}));
}

TEST_F(UnitTripsTest, ResultDoesNotDependOnTheThreadsAndSurvivesItsEncodings) {
  const ComputedTable computed = compute_with_units();
  EXPECT_TRUE(computed == compute_with_units({.thread_count = 4}));
  const ComputedTable decoded = decode_computed_table(make_table_image(computed)).value();
  EXPECT_TRUE(decoded.table == computed.table);
  EXPECT_TRUE(decode_table_details(encode_table_details(computed.details)) == computed.details);
  const auto document = nlohmann::json::parse(serialize_table(computed, nlohmann::json::object()));
  EXPECT_TRUE(convert_table_from_json(document) == computed.table);
}

TEST_F(UnitTripsTest, OnlyARegisteredUnitCanBeInhibited) {
  const Settings patched = apply_settings_patch(
      model, settings, {{"inhibited_units", {plant.units[1], plant.units[0], plant.units[1]}}});
  EXPECT_THAT(patched.inhibited_units, ElementsAre(plant.units[0], plant.units[1]));
  EXPECT_EQ(apply_settings_patch(model, settings, convert_settings_to_json(patched)), patched);
  EXPECT_THAT(
      [&] {
        apply_settings_change(model, settings, {{"inhibited_units", {0}}});
      },
      testing::ThrowsMessage<InputError>(testing::HasSubstr("generator 0 is not in")));
}

}  // namespace
}  // namespace ras
