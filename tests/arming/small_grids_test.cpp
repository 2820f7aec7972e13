#include <ranges>

#include "arming/estimation/reclose_estimator.hpp"
#include "arming/import_limit/import_search.hpp"
#include "arming/local_default/compute_default.hpp"
#include "arming/reporting/computed_image.hpp"
#include "arming/reporting/explain.hpp"
#include "base/errors.hpp"
#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"
#include "scheme/protocol/episode_entry.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/arming/arming_fixture.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using testing::Each;

/// A 200 MW import and a unit supply four 25 MW feeders in zone 0, and six of 150 MW in zone 1.
class SmallGrid : public ArmingTest {
 protected:
  SmallGrid() {
    model = {.zones = {{"first"}, {"second"}},
             .substations = {{"plant", 0}, {"town", 0}, {"city", 1}},
             .buses = {{0}, {1}, {2}},
             .branches = {{0, 1, 0.02, 0, 3000}, {0, 2, 0.02, 0, 3000}},
             .generators = {{.output_mw = 200, .capacity_mw = 5000, .is_interconnector = true},
                            {0, 800, 1200, 1, 4800}},
             .contingencies = {{"import", ContingencyKind::interconnector, 0, 0}},
             .detector_sites = {0}};
    model.feeders.insert(model.feeders.end(), 4, {"small", 1, 25});
    model.feeders.insert(model.feeders.end(), 6, {"large", 2, 150});
    reset_state();
  }

  void reset_state() {
    settings = make_default_settings(model);
    snapshot = make_nominal_snapshot(model);
  }

  /// Zone 0 runs alone, on two units of which the first is contingency 1.
  void separate_town() {
    model.branches[0].is_in_service = false;
    model.generators[1].output_mw = 700;
    model.generators.insert(model.generators.end(), 2, {1, 50, 5000, 1, 20000});
    model.contingencies.push_back({"island unit", ContingencyKind::generator, 2, 0});
    reset_state();
  }
};

TEST_F(SmallGrid, BalanceTakesAllOfTheFirstZoneBeforeALargeFeederOfTheSecond) {
  EXPECT_THAT(list_entry(compute(), {0}), testing::IsSupersetOf({0, 1, 2, 3}));
}

TEST_F(SmallGrid, AnotherIslandGivesNeitherFeedersNorGovernorsToALoss) {
  separate_town();
  for (const ComputedTable& computed : {compute(), compute_default_table(model, settings, 1)}) {
    EXPECT_GE(get_entry_mw(computed, {0}), 150);
    EXPECT_THAT(list_entry(computed, {0}), Each(testing::Ge(4)));
  }
}

TEST_F(SmallGrid, LossOnAnotherIslandIsShedForThereAndNotOnTheMainOne) {
  separate_town();
  settings.balance_margin_percent = 100;
  const ComputedTable computed = decode_computed_table(make_table_image(compute())).value();
  const std::vector<FeederId> entry = list_entry(computed, {1});
  EXPECT_THAT(entry, Each(testing::Lt(4)));
  EXPECT_GE(get_total_mw(compute().details, entry), 50);
  EXPECT_EQ(get_assurance(compute().details, Contingencies{0, 1}), Assurance::verified);
}

TEST_F(SmallGrid, InterconnectorOfAnIslandWithNoGovernorShedsNothingOnTheMainOne) {
  model.branches[0].is_in_service = false;
  model.generators[1].output_mw = 700;
  model.generators.push_back(
      {.bus = 1, .output_mw = 100, .capacity_mw = 500, .is_interconnector = true});
  model.contingencies.push_back({"link", ContingencyKind::interconnector, 2, 0});
  reset_state();
  settings.balance_margin_percent = 100;
  const EventRecord loss{.id = {1, 1}, .power_kw = 100'000, .witness_kw = 100'000};
  const ComputedTable running = compute();
  EXPECT_THAT(list_entry_feeders(running.table, {&loss, 1}), testing::IsEmpty());
  EXPECT_TRUE(is_alarmed(running.details, Contingencies{1}));

  // It can return to the same island, or to the main one if the tie closes too.
  snapshot.generators[2] = {.is_closed = false};
  snapshot.returning_contingencies = {1};
  EXPECT_KNOWN_BUG(list_entry_feeders(compute().table, {&loss, 1}).empty());
}

TEST_F(SmallGrid, LossOnAnotherIslandGetsNoReliefOfTheMainOne) {
  model.branches[1].emergency_rating_mw = 940;
  separate_town();
  settings.branch_margin_percent = 5;
  settings.balance_margin_percent = 100;
  model.feeders.resize(4);
  model.feeders.insert(model.feeders.end(), 90, {"small", 2, 10});
  snapshot = make_nominal_snapshot(model);
  EXPECT_THAT(list_entry(compute(), {1}),
              testing::AllOf(testing::Not(testing::IsEmpty()), Each(testing::Lt(4))));
}

TEST_F(SmallGrid, ReliefThatAnIslandsHighFrequencyWithholdsIsAlarmed) {
  model.branches[0].is_in_service = false;
  model.generators[1].output_mw = 700;
  model.generators.push_back({3, 100, 400, 1, 2000});
  model.substations.push_back({"island plant", 0});
  model.buses.insert(model.buses.end(), {{3}, {0}});
  model.branches.insert(model.branches.end(),
                        {{3, 1, 0.02, 0, 90}, {3, 1, 0.02, 0, 90}, {0, 4, 0.02, 0, 3000}});
  model.contingencies.push_back({"island circuit", ContingencyKind::line, 2, 0});
  reset_state();
  const ComputedTable quiet = compute();
  ASSERT_THAT(list_entry(quiet, {1}), testing::SizeIs(1));
  ASSERT_EQ(get_assurance(quiet.details, Contingencies{1}), Assurance::verified);

  snapshot.island_frequencies = {{1, 51.45}};
  const ComputedTable high = compute();
  ASSERT_THAT(list_entry(high, {1}), testing::IsEmpty());
  EXPECT_EQ(get_assurance(high.details, Contingencies{1}), Assurance::alarmed);
  EXPECT_EQ(high.details.contingencies[1].armed_mw, 0);
}

TEST_F(SmallGrid, StormBudgetOfTheMainIslandWithholdsNothingOnAnother) {
  separate_town();
  settings.balance_margin_percent = 100;
  ComputedTable computed = decode_computed_table(make_table_image(compute())).value();
  StormBudget& storm = computed.table.common.storm;
  storm.budget = 0;
  storm.shared_relief = 1'000'000;
  const std::vector<FeederId> island_entry = list_entry(computed, {1});
  ASSERT_THAT(island_entry, testing::Not(testing::IsEmpty()));
  for (const std::uint32_t assured_count : {0, 1}) {
    storm.assured_count = assured_count;
    EXPECT_THAT(list_entry(computed, {0, 1}), testing::IsSupersetOf(island_entry));
  }
  EXPECT_EQ(count_relieved_events(computed.table.common, Contingencies{1, 0}), 2);
}

TEST_F(SmallGrid, StormOnAnotherIslandStaysUnderTheFrequencyLimit) {
  model.branches[0].is_in_service = false;
  model.generators[1].output_mw = 700;
  model.generators.push_back({1, 340, 900, 1, 3600});
  // Each of six load buses has two circuits, and the loss of one overloads the other.
  std::vector<ContingencyId> storm;
  for (int index = 0; index < 6; ++index) {
    const auto bus = static_cast<BusIndex>(model.buses.size());
    model.buses.push_back({1});
    model.feeders.insert(model.feeders.end(), 4, {"relief", bus, 10});
    storm.push_back(static_cast<ContingencyId>(model.contingencies.size()));
    model.contingencies.push_back({"island circuit", ContingencyKind::line,
                                   static_cast<std::uint32_t>(model.branches.size()), 0});
    model.branches.insert(model.branches.end(), 2, {1, bus, 0.02, 0, 25});
  }
  // The main island is the one with the most buses.
  for (int index = 0; index < 7; ++index) {
    model.branches.push_back({0, static_cast<BusIndex>(model.buses.size()), 0.02, 0, 3000});
    model.buses.push_back({0});
  }
  reset_state();
  const ComputedTable computed = compute();
  const EntryExplanation triple = explain_entry(model, computed, std::span(storm).first(3));
  ASSERT_EQ(triple.assurance, Assurance::verified);
  ASSERT_GT(triple.load_mw, 0);
  ASSERT_LT(triple.max_frequency_hz, 51.5);
  EXPECT_KNOWN_BUG(explain_entry(model, computed, storm).max_frequency_hz < 51.5);
}

TEST_F(SmallGrid, SingleKeepsItsCapWithNoHeadroom) {
  model = sim::generate_grid({60, 6, 300, 20}, 1);
  model.frequency.max_headroom_mw = 0.001;
  reset_state();
  const auto capped = std::views::iota(ContingencyId{2}, ContingencyId{8});
  double max_ratio = 0;
  for (int percent = 30; percent < 90; percent += 3) {
    const auto get_cap_mw = [&](ContingencyId id) {
      return model.generators[model.contingencies[id].element].output_mw * percent / 100;
    };
    for (const ContingencyId id : capped) {
      settings.contingency_caps_mw[id] = get_cap_mw(id);
    }
    const ComputedTable computed = compute();
    for (const ContingencyId id : capped) {
      max_ratio = std::max(max_ratio, get_entry_mw(computed, {id}) / get_cap_mw(id));
    }
  }
  ASSERT_GT(max_ratio, 0.9);
  EXPECT_KNOWN_BUG(max_ratio <= 1.001);
}

TEST_F(SmallGrid, WhatIfSolvesTheFrequencyOfAnotherIsland) {
  separate_town();
  model.generators[3] = {1, 50, 150, 1, 600};
  reset_state();
  const EntryExplanation armed = explain_entry(model, compute(), Contingencies{1});
  EXPECT_TRUE(armed.is_secure);
  EXPECT_LT(armed.min_frequency_hz, 49.9);
  settings.inhibited_feeders = {0, 1, 2, 3};
  const EntryExplanation unarmed = explain_entry(model, compute(), Contingencies{1});
  EXPECT_FALSE(unarmed.is_secure);
  EXPECT_LT(unarmed.min_frequency_hz, 48.8);
}

TEST_F(SmallGrid, LossOnAnotherIslandWithNothingToShedIsAlarmed) {
  separate_town();
  settings.balance_margin_percent = 100;
  settings.inhibited_feeders = {0, 1, 2, 3};
  const ComputedTable computed = compute();
  EXPECT_THAT(list_entry(computed, {1}), testing::IsEmpty());
  EXPECT_TRUE(is_alarmed(computed.details, Contingencies{1}));
}

TEST_F(SmallGrid, GainBelowOneDoesNotRaiseTheImportLimit) {
  const float limit_mw = compute_import_limit(model, snapshot, settings).limit_mw;
  settings.gain_scale = 0.8;
  EXPECT_LT(compute_import_limit(model, snapshot, settings).limit_mw, limit_mw);
}

TEST_F(SmallGrid, FeederThatWasNeverSeenClosedReturnsWithItsRecordedLoad) {
  RecloseEstimator estimator(model);
  snapshot.feeders[4] = {.is_closed = false, .max_mw = 60};
  estimator.record_loads(snapshot);
  estimator.apply_reclose(std::vector<FeederId>{4}, snapshot);
  EXPECT_FLOAT_EQ(snapshot.feeders[4].mw, 60);
}

TEST_F(SmallGrid, CapAboveTheEntryDoesNotShrinkTheShedOfASmallerLoss) {
  std::ranges::fill(model.feeders, Feeder{"small", 1, 10});
  model.feeders.resize(100, model.feeders.front());
  reset_state();
  const ComputedTable uncapped = compute();
  settings.contingency_caps_mw[0] = get_entry_mw(uncapped, {0}) + 1;
  const ComputedTable capped = compute();
  for (const std::int32_t power_kw : {100'000, 150'000, 186'000}) {
    const EventRecord event{.id = {0, 1}, .power_kw = power_kw};
    const double shed_mw =
        get_total_mw(capped.details, list_entry_feeders(capped.table, {&event, 1}));
    EXPECT_GE(shed_mw, power_kw / 1000.0 - capped.details.balance_headroom_mw - 1);
    EXPECT_LE(shed_mw, std::min(power_kw / 1000.0, settings.contingency_caps_mw[0]));
  }
}

TEST_F(SmallGrid, GroupWithAnOpenMemberShedsForTheOthers) {
  model.generators[1].capacity_mw = model.generators[1].inertia_mw_s = 50'000;
  model.branches.pop_back();
  model.feeders.resize(4);
  model.feeders.insert(model.feeders.end(), 36, {"small", 2, 25});
  model.branches.insert(model.branches.end(), 7, {0, 2, 0.02, 0, 330});
  model.groups = {{"busbar", {1, 2, 3, 4, 5}}};
  for (std::uint32_t branch = 1; branch <= 5; ++branch) {
    model.contingencies.push_back({"circuit", ContingencyKind::line, branch, 0});
  }
  reset_state();
  snapshot.branches[1].is_closed = false;
  snapshot.returning_contingencies = {1};
  const ComputedTable computed = compute();
  const Contingencies ids = {2, 3, 4, 5};
  EXPECT_TRUE(computed.details.groups[0].entry.is_secure());
  EXPECT_LE(
      assess_entry(model, computed.details, ids, list_entry(computed, ids)).max_loading_percent,
      100);
}

TEST_F(SmallGrid, CappedZoneMovesItsFeedersToTheSingleThatNeedsThem) {
  model.generators[1].capacity_mw = model.generators[1].inertia_mw_s = 50'000;
  model.substations[2].zone = 0;
  model.feeders.resize(4);
  model.feeders.insert(model.feeders.end(), 12, {"small", 2, 25});
  model.branches[1].emergency_rating_mw = 350;
  model.branches.push_back(model.branches[1]);
  model.contingencies.push_back({"circuit", ContingencyKind::line, 1, 0});
  reset_state();
  settings.zone_caps_mw[0] = 112;
  const ComputedTable fallback = compute_default_table(model, settings, 1);
  ComputedTable computed = compute({.default_table = &fallback});
  for (PointState& feeder : snapshot.feeders | std::views::drop(4)) {
    feeder.mw *= 1.29F;
  }
  for (int count = 0; count < 4; ++count) {
    // Noise changes which of the equivalent feeders the optimizer prefers.
    snapshot.feeders[15 - 2 * count].mw *= 0.99F;
    snapshot.feeders[14 - 2 * count].mw *= 0.99F;
    std::vector<FeederId> feeders = snapshot.capped_feeders = computed.table.zones[0].feeders;
    computed = compute({.default_table = &fallback});
    append(feeders, computed.table.zones[0].feeders);
    sort_unique(feeders);
    EXPECT_LE(get_total_mw(computed.details, feeders), 112);
    EXPECT_EQ(is_alarmed(computed.details, Contingencies{1}), count == 0);
  }
}

TEST_F(SmallGrid, GridWithNoContingencyHasAnEmptyTableAndDefault) {
  model.contingencies.clear();
  reset_state();
  for (const ComputedTable& computed : {compute(), compute_default_table(model, settings, 1)}) {
    EXPECT_THAT(computed.details.contingencies, testing::IsEmpty());
    EXPECT_NO_THROW(make_table_image(computed));
  }
}

TEST_F(SmallGrid, TableThatItsReadersWouldRefuseIsNotEncoded) {
  ComputedTable computed = compute();
  computed.table.zones[0].constraints.assign(1, {0, {{{0}, 1}}, {{0, 0}}});
  EXPECT_NO_THROW(make_table_image(computed));
  computed.table.zones[0].constraints[0].terms.assign(2'000'000, {{0}, UINT32_MAX});
  EXPECT_THROW(make_table_image(computed), InputError);
}

TEST(ParallelFor, RethrowsTheExceptionOfAnyThreadOnTheCaller) {
  const auto throw_error = [](std::size_t index) { throw InputError("index {}", index); };
  EXPECT_THROW(run_parallel_for(100, 4, throw_error), InputError);
}

TEST_F(SmallGrid, AnExportAndALinesReliefShareTheSafeSurplus) {
  model.generators[1].capacity_mw = 1500;
  model.branches[0].emergency_rating_mw = 60;
  model.branches.push_back(model.branches[0]);
  model.contingencies.push_back({"line", ContingencyKind::line, 0, 0});
  const auto set_export = [&](double export_mw) {
    model.generators[0].output_mw = -export_mw;
    model.generators[1].output_mw = 1000 + export_mw;
    reset_state();
  };
  set_export(0);
  set_export(0.9 * compute().details.safe_surplus_mw);
  const ComputedTable computed = compute();
  ASSERT_LE(explain_entry(model, computed, Contingencies{0}).max_frequency_hz, 51.5);
  EXPECT_TRUE(is_alarmed(computed.details, Contingencies{0, 1}));
  EXPECT_LE(explain_entry(model, computed, Contingencies{0, 1}).max_frequency_hz, 51.5);
  // A trip cannot be undone, so an export that follows adds its whole power to the line's relief.
  EXPECT_FALSE(get_entry(computed.table, Contingencies{1}).empty());
  EXPECT_EQ(get_entry(computed.table, Contingencies{1, 0}),
            get_entry(computed.table, Contingencies{1}));
}

TEST_F(SmallGrid, TheLossOfAnExportRaisesTheFrequencyAndIsAlarmedBeyondTheLimit) {
  for (const double export_mw : {20, 350}) {
    model.generators[0].output_mw = -export_mw;
    model.generators[1].output_mw = 1000 + export_mw;
    model.generators[1].capacity_mw = 1500;
    reset_state();
    const ComputedTable computed = compute();
    const EntryExplanation explanation = explain_entry(model, computed, Contingencies{0});
    const bool is_expected_secure = export_mw == 20;
    EXPECT_GT(explanation.max_frequency_hz - 50, 50 - explanation.min_frequency_hz);
    EXPECT_EQ(explanation.max_frequency_hz < 51.5, is_expected_secure);
    EXPECT_EQ(computed.details.contingencies[0].is_secure(), is_expected_secure);
    EXPECT_EQ(is_alarmed(computed.details, Contingencies{0}), !is_expected_secure);
  }
}

TEST_F(SmallGrid, LossOfAnExportIsJudgedFromTheMeasuredFrequency) {
  model.generators[0].output_mw = -50;
  model.generators[1].output_mw = 1050;
  model.generators[1].capacity_mw = 1500;
  reset_state();
  ASSERT_FALSE(is_alarmed(compute().details, Contingencies{0}));
  snapshot.frequency_hz = 51.3;
  const ComputedTable computed = compute();
  EXPECT_TRUE(is_alarmed(computed.details, Contingencies{0}));
  EXPECT_EQ(computed.details.contingencies[0].insecurity, Insecurity::frequency);
  const EntryExplanation explanation = explain_entry(model, computed, Contingencies{0});
  EXPECT_FALSE(explanation.is_secure);
  EXPECT_GT(explanation.max_frequency_hz, 51.5);
}

TEST_F(SmallGrid, GroupIsVerifiedOnlyIfEveryOrderGetsItsRelief) {
  std::size_t verified_count = 0;
  for (int whole_rating_mw = 130; whole_rating_mw < 200; whole_rating_mw += 2) {
    const double rating_mw = whole_rating_mw;
    model = {.zones = {{"zone"}},
             .substations = {{"plant", 0}},
             .buses = std::vector<Bus>(5),
             .generators = {{0, 1600, 2400, 1, 9600}},
             .feeders = std::vector<Feeder>(8, {"works", 0, 100}),
             .detector_sites = {0}};
    for (BusIndex bus = 1; bus <= 4; ++bus) {
      model.contingencies.push_back({"circuit", ContingencyKind::line, 2 * (bus - 1), 0});
      model.branches.insert(model.branches.end(), 2, {0, bus, 0.02, 0, bus < 4 ? rating_mw : 1000});
      model.feeders.insert(model.feeders.end(), 40, {"small", bus, 5});
    }
    Contingencies ids = {0, 1, 2, 3};
    model.groups = {{"corridor", ids}};
    reset_state();
    const ComputedTable computed = compute();
    for (bool has_order = get_assurance(computed.details, ids) == Assurance::verified; has_order;
         has_order = std::ranges::next_permutation(ids).found) {
      ++verified_count;
      ASSERT_THAT(list_withheld_feeders(computed.table, ids), testing::IsEmpty()) << rating_mw;
    }
  }
  EXPECT_GT(verified_count, 0);
}

TEST_F(SmallGrid, PairTakesAsMuchOfTheFirstZonesBusAsItsLineAllows) {
  model.feeders.assign(30, {"small", 1, 10});
  model.feeders.insert(model.feeders.end(), 70, {"small", 2, 10});
  model.branches[0].emergency_rating_mw = 380;
  model.generators = {{.output_mw = 60, .capacity_mw = 60, .is_interconnector = true},
                      {.output_mw = 60, .capacity_mw = 60, .is_interconnector = true},
                      {0, 480, 1200, 1, 4800},
                      {1, 400, 400, 0, 0}};
  model.contingencies.push_back({"second import", ContingencyKind::interconnector, 1, 0});
  reset_state();
  const std::vector<FeederId> entry = list_entry(compute(), {0, 1});
  EXPECT_THAT(entry, testing::AllOf(testing::Not(testing::IsEmpty()), Each(testing::Lt(30))));
}

}  // namespace
}  // namespace ras
