#include <gmock/gmock.h>

#include "scheme/protocol/episode_entry.hpp"
#include "scheme/table/entry.hpp"
#include "scheme/table/table_codec.hpp"
#include "tests/table/random_table.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using Events = std::vector<ContingencyId>;

/// Lines 0 to 3 each shed their own feeder of 10 units. Contingency 4 loses 15, and sheds feeder 4
/// with a gain of 1 and feeder 5 too with its gain of 2.
ArmingTable make_storm_table() {
  ArmingTable table{{6, 1, 10, {30}}, {{.balance_feeders = {{4, 0}, {5, 5}}}}};
  for (ContingencyId id = 0; id < 4; ++id) {
    table.common.contingencies.push_back({.relief = 10});
    table.zones[0].constraints.push_back({id, {{{id}, 1}}, {{id, 0}}});
  }
  table.common.contingencies.push_back({.loss = 30, .supply = 15});
  table.common.storm = {.assured_count = 1, .budget = 25};
  table.common.uses_running_maximum = true;
  index_armed_feeders(table.zones[0]);
  return table;
}

TEST(StormRule, WithholdsTheReliefOfTheEventsBeyondTheBudget) {
  const ArmingTable table = make_storm_table();
  EXPECT_THAT(get_entry(table, Events{3, 1, 0, 2}), ElementsAre(1, 3));
  EXPECT_THAT(list_withheld_feeders(table, Events{3, 1, 0, 2}), ElementsAre(0, 2));
  EXPECT_THAT(list_withheld_feeders(table, Events{3, 99, 1}), ElementsAre());
}

TEST(StormRule, WithheldEventStillShedsForItsSupplyButNotForItsGain) {
  const ArmingTable table = make_storm_table();
  EXPECT_THAT(get_entry(table, Events{0, 4}), ElementsAre(0, 4, 5));
  EXPECT_THAT(get_entry(table, Events{0, 1, 2, 4}), ElementsAre(0, 1, 4));
}

TEST(StormRule, LaterDeficitReleasesWithheldRelief) {
  ArmingTable table = make_storm_table();
  table.common.contingencies[4].loss = 15;
  EXPECT_THAT(get_entry(table, Events{0, 1, 2, 4}), ElementsAre(0, 1, 2, 4));
}

TEST(StormRule, ChargesATermOnlyIfAllOfItsMembersOccur) {
  ArmingTable table = make_storm_table();
  table.common.storm.terms = {{{0, 1}, 6}};
  EXPECT_EQ(count_relieved_events(table.common, Events{1, 0}), 1);
  EXPECT_EQ(count_relieved_events(table.common, Events{1, 2}), 2);
}

TEST(StormRule, SubtractsOnlyTheLargestOverlapOfEachMember) {
  ArmingTable table = make_storm_table();
  table.common.storm.overlaps = {{{0, 1}, 3}, {{0, 2}, 3}, {{1, 3}, 3}};
  EXPECT_EQ(count_relieved_events(table.common, Events{0, 1, 2}), 2);
  EXPECT_EQ(count_relieved_events(table.common, Events{3, 1, 0}), 3);
}

TEST(StormRule, WithheldLossAbsorbsTheSurplusThatItsGovernorCarried) {
  ArmingTable table = make_storm_table();
  table.common.balance_headroom = 0;
  table.common.contingencies[4].relief = 20;
  table.common.contingencies[4].response_permille = 500;
  EXPECT_THAT(get_entry(table, Events{0, 4}), ElementsAre(0, 4, 5));
  EXPECT_THAT(get_entry(table, Events{0, 1, 4}), ElementsAre(0, 1, 4));
}

TEST(StormRule, AllowanceForLostGovernorsIsNoSurplusToAbsorb) {
  ArmingTable table = make_storm_table();
  table.common.contingencies[4] = {
      .loss = 15, .supply = 15, .relief = 30, .response_permille = 500};
  const Events events = {4, 4};
  ASSERT_EQ(count_relieved_events(table.common, events), 1);
  EXPECT_EQ(compute_balance_level(table.common, events, 1), 20);
}

/// The own entry of contingency 4 is in segment 1. Contingency 5 can release it.
ArmingTable make_release_table() {
  ArmingTable table = make_storm_table();
  table.common.segment_sizes = {30, 30};
  table.common.contingencies[4] = {.loss = 15, .credits = {{1, 30}}, .supply = 15, .relief = 30};
  table.common.contingencies.push_back({.loss = 15, .supply = 15});
  return table;
}

TEST(StormRule, ReleasedLossKeepsTheFeedersThatItShedWhileItWasWithheld) {
  const ArmingTable table = make_release_table();
  const std::vector<FeederId> withheld_entry = get_entry(table, Events{0, 1, 4});
  ASSERT_THAT(withheld_entry, ElementsAre(0, 1, 4));
  ASSERT_EQ(count_relieved_events(table.common, Events{0, 1, 4, 5}), 4);
  EXPECT_TRUE(std::ranges::includes(get_entry(table, Events{0, 1, 4, 5}), withheld_entry));
}

TEST(StormRule, BudgetIsChargedForWhatAWithheldLossHasShed) {
  ArmingTable table = make_release_table();
  table.common.storm.budget = 24;
  EXPECT_EQ(count_relieved_events(table.common, Events{0, 1, 4, 5}), 2);
}

TEST(StormRule, TableOfThePreviousReleaseKeepsItsEntries) {
  ArmingTable table = make_release_table();
  table.common.uses_running_maximum = false;
  EXPECT_THAT(get_entry(table, Events{0, 1, 4, 5}), ElementsAre(0, 1));
}

TEST(StormRule, AnyBudgetSurvivesEncodingAndKeepsThePrefixesNested) {
  EXPECT_TRUE(rc::check([] {
    ArmingTable table = draw_storm_table();
    for (const bool uses_running_maximum : {false, true}) {
      table.common.uses_running_maximum = uses_running_maximum;
      RC_ASSERT(decode_common_section(encode_common_section(table.common)) == table.common);
    }
    for (Events events = draw_contingencies(); !events.empty();) {
      const std::vector<FeederId> entry = get_entry(table, events);
      events.pop_back();
      RC_ASSERT(std::ranges::includes(entry, get_entry(table, events)));
    }
  }));
}

TEST(StormRule, PrefixesAreNestedWithSmallerLossesAndRadialLines) {
  EXPECT_TRUE(rc::check([] {
    ArmingTable table = draw_storm_table();
    table.common.uses_running_maximum = true;
    for (ContingencyId id = 0; id < random_contingency_count; ++id) {
      ContingencyRule& rule = table.common.contingencies[id];
      rule.power_kw = 100;
      rule.min_power_kw = 95;
      if (id > 0 && draw_number(0, 2) == 0) {
        rule.radial_line = draw_number(0, id);
      }
    }
    std::vector<EventRecord> events;
    std::vector<FeederId> earlier_entry;
    for (const ContingencyId id : draw_contingencies()) {
      events.push_back({.id = {id}, .power_kw = static_cast<std::int32_t>(draw_number(1, 200))});
      std::vector<FeederId> entry = list_entry_feeders(table, events);
      RC_ASSERT(std::ranges::includes(entry, earlier_entry));
      earlier_entry = std::move(entry);
    }
  }));
}

}  // namespace
}  // namespace ras
