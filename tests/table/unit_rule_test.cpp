#include "scheme/table/unit_rule.hpp"

#include <gmock/gmock.h>

#include "scheme/protocol/episode_entry.hpp"
#include "scheme/table/entry.hpp"
#include "scheme/table/table_codec.hpp"
#include "tests/table/random_table.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Events = std::vector<ContingencyId>;

constexpr ContingencyId line_a = 0;
constexpr ContingencyId line_b = 1;
constexpr ContingencyId supply = 2;
constexpr ContingencyId own_loss = 3;
constexpr ContingencyId line_c = 4;
constexpr UnitId shared_unit{7};

/// The headroom is 1,000. Lines A and B trip one unit of 1,500, and each sheds its own 500. That
/// unit's own loss sheds feeder 32. Line C trips another unit, of 400. The balance list has feeders
/// 0 to 29, of 100 each.
ArmingTable make_shared_unit_table() {
  ArmingTable table{{33, 1, 1000, {3000, 500, 500, 500}}, {{}}};
  CommonSection& common = table.common;
  common.uses_running_maximum = true;
  common.units = {{shared_unit, 0, 1'500'000, 1500, 1500, own_loss},
                  {UnitId{9}, 0, 400'000, 400, 400}};
  common.max_generation_trip_kw = 3'000'000;
  common.contingencies = {{.credits = {{1, 500}}, .units = {0}},
                          {.credits = {{2, 500}}, .units = {0}},
                          {.loss = 800, .supply = 800},
                          {.loss = 1500, .credits = {{3, 500}}, .supply = 1500},
                          {.units = {1}}};
  ZoneSection& zone = table.zones[0];
  for (FeederId feeder = 0; feeder < 30; ++feeder) {
    zone.balance_feeders.push_back({feeder, 100 * feeder});
  }
  zone.constraints = {{0, {{{line_a}, 1}}, {{30, 0}}},
                      {1, {{{line_b}, 1}}, {{31, 0}}},
                      {2, {{{own_loss}, 1}}, {{32, 0}}}};
  index_armed_feeders(zone);
  return table;
}

std::uint64_t compute_level(const ArmingTable& table, const Events& events) {
  return compute_entry_extent(table.common, events).balance_level;
}

TEST(UnitRule, TrippedUnitIsLostSupplyThatTheLinesOwnFeedersMakeUpFor) {
  const ArmingTable table = make_shared_unit_table();
  EXPECT_THAT(get_entry(table, Events{line_a}), ElementsAre(30));
  EXPECT_THAT(get_unit_entry(table.common, Events{line_a}), ElementsAre(shared_unit));
  EXPECT_EQ(compute_level(table, {line_a, supply}), 800);
  EXPECT_EQ(compute_level(table, {line_a, line_c}), 400);
  EXPECT_THAT(get_unit_entry(table.common, Events{supply}), IsEmpty());
}

TEST(UnitRule, SharedUnitCountsOnceAndNeverLowersTheLevel) {
  const ArmingTable table = make_shared_unit_table();
  EXPECT_THAT(get_entry(table, Events{line_a, line_b}), ElementsAre(30, 31));
  EXPECT_EQ(compute_level(table, {line_a, supply, line_b}), 800);
  EXPECT_EQ(compute_level(table, {line_a, line_b, supply}), 800);
  EXPECT_EQ(compute_level(table, {line_a, line_b, supply, line_c}), 800);
}

TEST(UnitRule, LoadBeyondTheLinesOwnUnitsDoesNotCountTowardsALaterLoss) {
  ArmingTable table = make_shared_unit_table();
  table.common.contingencies[line_c].credits = {{1, 500}, {2, 500}};
  table.common.contingencies[supply].loss = 1800;
  EXPECT_EQ(compute_level(table, {line_c, supply}), 800);
}

TEST(UnitRule, CommandedUnitsOwnReportAddsNothing) {
  const ArmingTable table = make_shared_unit_table();
  EXPECT_THAT(get_entry(table, Events{line_a, own_loss}), ElementsAre(30));
  EXPECT_EQ(get_entry(table, Events{line_a, own_loss, supply}),
            get_entry(table, Events{line_a, supply}));
}

TEST(UnitRule, UnitThatWasLostFirstCountsOnceAndKeepsItsOwnEntry) {
  const ArmingTable table = make_shared_unit_table();
  EXPECT_THAT(get_entry(table, Events{own_loss, line_a}), ElementsAre(30, 32));
}

TEST(UnitRule, SecondReportOfACommandedUnitIsAnotherLoss) {
  const ArmingTable table = make_shared_unit_table();
  EXPECT_EQ(compute_level(table, {line_a, own_loss, own_loss}), 1500);
}

TEST(UnitRule, SecondReportCountsInFullEvenIfTheBudgetWithholdsIt) {
  ArmingTable table = make_shared_unit_table();
  table.common.max_generation_trip_kw = 1'500'000;
  EXPECT_EQ(compute_level(table, {line_a, own_loss, line_c, own_loss}), 1500);
  EXPECT_EQ(compute_level(table, {line_a, line_c, own_loss}), 0);
}

constexpr ContingencyId plant_line = 5;

/// Both units are behind plant_line, whose own entry sheds 900 from the balance list.
ArmingTable make_radial_plant_table() {
  ArmingTable table = make_shared_unit_table();
  table.common.contingencies.push_back({.loss = 1900, .supply = 1900, .source_count = 2});
  table.common.contingencies[own_loss].radial_line = plant_line;
  table.common.units[1].contingency = plant_line;
  return table;
}

TEST(UnitRule, RadialLineAddsNothingOnceEveryUnitBehindItIsTripped) {
  const ArmingTable table = make_radial_plant_table();
  const Events tripped = {line_a, line_c, supply};
  for (const Events& events : {Events{line_a, line_c, plant_line, supply},
                               Events{line_a, line_c, own_loss, plant_line, supply}}) {
    EXPECT_EQ(get_entry(table, events), get_entry(table, tripped));
    EXPECT_TRUE(is_commanded_loss(table.common, events, events.size(), plant_line));
  }
}

TEST(UnitRule, RadialLineWithAUnitStillRunningCountsTheTrippedUnitOnce) {
  const ArmingTable table = make_radial_plant_table();
  const Events events = {line_a, line_b, plant_line};
  EXPECT_FALSE(is_commanded_loss(table.common, events, events.size(), plant_line));
  EXPECT_EQ(compute_level(table, {line_c, plant_line}), 900);
  EXPECT_EQ(compute_level(table, {line_a, plant_line}), 900);
}

TEST(UnitRule, PartialLossOfARadialLineCountsOnlyBeyondItsTrippedUnits) {
  ArmingTable table = make_radial_plant_table();
  table.common.contingencies[plant_line].power_kw = 1'900'000;
  const auto compute_other_supply = [&](std::int32_t remaining_kw) {
    const std::array events = {
        EventRecord{.id = {line_c}},
        EventRecord{.id = {plant_line}, .power_kw = 1'900'000, .remaining_kw = remaining_kw}};
    EpisodeBalance balance;
    balance.evaluate_events(table.common, events);
    return balance.compute_balance(table.common).other_supply;
  };
  EXPECT_EQ(compute_other_supply(1'500'000), 0);
  EXPECT_EQ(compute_other_supply(1'000'000), 500);
}

TEST(UnitRule, UnitsBehindALostRadialLineAddNoLossInAnyOrder) {
  const CommonSection common = make_radial_plant_table().common;
  Events events = {line_a, own_loss, line_c, plant_line};
  do {
    const auto visit_events = [&](const auto& visit) { std::ranges::for_each(events, visit); };
    EXPECT_EQ(UnitSelection(common, visit_events).compute_added_loss(), 0);
  } while (std::ranges::next_permutation(events).found);
}

TEST(UnitRule, CapWithholdsUnitsAndFeedersFromTheFirstEventThatExceedsIt) {
  ArmingTable table = make_shared_unit_table();
  table.common.max_generation_trip_kw = 1'899'999;
  const Events events = {line_c, line_a, line_b};
  EXPECT_THAT(get_unit_entry(table.common, events), ElementsAre(UnitId{9}));
  EXPECT_THAT(get_entry(table, events), IsEmpty());
  EXPECT_TRUE(has_withheld_units(table.common, events));
  EXPECT_EQ(compute_level(table, {line_c, line_a, supply}), 200);
  // The unit was not commanded, so its report is a loss of its own.
  EXPECT_EQ(compute_level(table, {line_c, line_a, own_loss}), 900);
  table.common.max_generation_trip_kw = 1'900'000;
  EXPECT_FALSE(has_withheld_units(table.common, events));
}

TEST(UnitRule, OnlyAnArmedLineTripsItsUnits) {
  ArmingTable table = make_shared_unit_table();
  table.common.contingencies[line_a].state = ContingencyState::test;
  EXPECT_THAT(get_unit_entry(table.common, Events{line_a}), IsEmpty());
  EXPECT_THAT(get_test_units(table.common, line_a), ElementsAre(shared_unit));
  EXPECT_THAT(get_entry(table, Events{line_a, own_loss}), ElementsAre(32));
}

/// Lines A and B together also trip the unit of line C.
ArmingTable make_pair_unit_table() {
  ArmingTable table = make_shared_unit_table();
  table.common.contingencies[line_a].pair_units = {{line_b, {1}}};
  return table;
}

TEST(UnitRule, PairTripsItsUnitsInEitherOrderAndShedsForThem) {
  const ArmingTable table = make_pair_unit_table();
  EXPECT_THAT(get_unit_entry(table.common, Events{line_a}), ElementsAre(shared_unit));
  EXPECT_THAT(get_unit_entry(table.common, Events{line_b, supply}), ElementsAre(shared_unit));
  for (const Events& events : {Events{line_a, line_b, supply}, Events{line_b, line_a, supply}}) {
    EXPECT_THAT(get_unit_entry(table.common, events), ElementsAre(shared_unit, UnitId{9}));
  }
  ArmingTable lone_pair = table;
  lone_pair.common.balance_headroom = 100;
  lone_pair.common.contingencies[line_a] = {.pair_units = {{line_b, {1}}}};
  lone_pair.common.contingencies[line_b] = {};
  EXPECT_EQ(compute_level(lone_pair, {line_b, line_a}), 300);
}

TEST(UnitRule, FunctionalTestOfEitherLineReachesTheUnitsOfTheirPair) {
  const ArmingTable table = make_pair_unit_table();
  for (const ContingencyId member : {line_a, line_b}) {
    UnitSet units;
    select_test_units(table.common, member, units);
    EXPECT_THAT(units, ElementsAre(shared_unit, UnitId{9}));
  }
}

TEST(UnitRule, PairWithADisarmedMemberTripsNoFurtherUnit) {
  ArmingTable table = make_pair_unit_table();
  table.common.contingencies[line_b].state = ContingencyState::disarmed;
  EXPECT_THAT(get_unit_entry(table.common, Events{line_a, line_b}), ElementsAre(shared_unit));
}

TEST(UnitRule, LineWaitsIfAPairInFlightCanTakeItOverTheCap) {
  CommonSection common = make_shared_unit_table().common;
  common.max_generation_trip_kw = 1'800'000;
  common.contingencies[line_a] = common.contingencies[line_b] = {};
  EXPECT_FALSE(is_near_cap(common, Events{line_c}));
  common.contingencies[line_a].pair_units = {{line_b, {0}}};
  for (const Events& events : {Events{line_c}, Events{line_a, line_c}, Events{line_b, line_c}}) {
    EXPECT_TRUE(is_near_cap(common, events));
  }
}

TEST(UnitRule, EntryContainsThatOfEachPrefix) {
  EXPECT_TRUE(rc::check([] {
    const ArmingTable table = draw_unit_table(draw_number(0, 2) == 0);
    for (Events events = draw_contingencies(); !events.empty(); events.pop_back()) {
      const auto prefix = std::span(events).first(events.size() - 1);
      RC_ASSERT(std::ranges::includes(get_entry(table, events), get_entry(table, prefix)));
      RC_ASSERT(std::ranges::includes(get_unit_entry(table.common, events),
                                      get_unit_entry(table.common, prefix)));
    }
  }));
}

TEST(UnitRule, LevelOfATripleIsAtLeastThatOfEachPairAndIgnoresTheOrder) {
  EXPECT_TRUE(rc::check([] {
    const CommonSection common = draw_unit_table(false).common;
    for (int count = 0; count < 50; ++count) {
      Events triple(3);
      std::ranges::generate(triple, [] { return draw_number(0, random_contingency_count); });
      std::ranges::sort(triple);
      const std::uint64_t level = compute_balance_level(common, triple);
      do {
        RC_ASSERT(compute_balance_level(common, triple) == level);
        RC_ASSERT(compute_balance_level(common, std::span(triple).first(2)) <= level);
        RC_ASSERT(compute_entry_extent(common, triple).balance_level <= level);
      } while (std::ranges::next_permutation(triple).found);
    }
  }));
}

TEST(UnitRule, NoEpisodeExceedsTheCap) {
  EXPECT_TRUE(rc::check([] {
    const CommonSection common = draw_unit_table(true).common;
    std::uint64_t output_kw = 0;
    for (const UnitId id : get_unit_entry(common, draw_contingencies())) {
      output_kw += std::ranges::find(common.units, id, &ArmedUnit::unit)->output_kw;
    }
    RC_ASSERT(output_kw <= common.max_generation_trip_kw);
  }));
}

TEST(UnitCodec, RoundTripsAnySection) {
  EXPECT_TRUE(rc::check([] {
    const CommonSection common = draw_unit_table(true).common;
    RC_ASSERT(decode_common_section(encode_common_section(common)) == common);
  }));
}

TEST(UnitCodec, RejectsUnitsThatTheRuleCannotEvaluate) {
  const auto is_accepted = [](const auto& change_section) {
    CommonSection common = make_shared_unit_table().common;
    change_section(common);
    return decode_common_section(encode_common_section(common)).has_value();
  };
  EXPECT_TRUE(is_accepted([](CommonSection&) {}));
  EXPECT_FALSE(is_accepted([](auto& common) { common.contingencies[line_a].units = {2}; }));
  EXPECT_FALSE(is_accepted([](auto& common) { common.contingencies[line_a].units = {0, 0}; }));
  EXPECT_FALSE(is_accepted([](auto& common) { common.contingencies[supply].units = {0}; }));
  for (const PairUnits& pair : {PairUnits{line_a, {1}}, {supply, {1}}, {5, {1}}, {line_b, {2}}}) {
    EXPECT_FALSE(
        is_accepted([&](auto& common) { common.contingencies[line_a].pair_units = {pair}; }));
  }
  EXPECT_FALSE(is_accepted([](auto& common) { common.units[0].contingency = 5; }));
  EXPECT_FALSE(is_accepted([](auto& common) { common.contingencies[supply].source_count = 0; }));
  EXPECT_FALSE(is_accepted([](auto& common) { common.units[0].loss = 1499; }));
  EXPECT_FALSE(is_accepted([](CommonSection& common) {
    for (std::uint32_t id = 10; common.units.size() <= max_armed_unit_count; ++id) {
      common.units.push_back({UnitId{id}});
    }
  }));
}

}  // namespace
}  // namespace ras
