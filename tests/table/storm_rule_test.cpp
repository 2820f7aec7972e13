#include <gmock/gmock.h>

#include "scheme/table/entry.hpp"
#include "scheme/table/table_codec.hpp"
#include "tests/support/known_bugs.hpp"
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

TEST(StormRule, ReleasedLossKeepsTheFeedersThatItShedWhileItWasWithheld) {
  ArmingTable table = make_storm_table();
  table.common.segment_sizes = {30, 30};
  table.common.contingencies[4] = {.loss = 15, .credits = {{1, 30}}, .supply = 15, .relief = 30};
  table.common.contingencies.push_back({.loss = 15, .supply = 15});
  const std::vector<FeederId> withheld_entry = get_entry(table, Events{0, 1, 4});
  ASSERT_THAT(withheld_entry, ElementsAre(0, 1, 4));
  EXPECT_KNOWN_BUG(std::ranges::includes(get_entry(table, Events{0, 1, 4, 5}), withheld_entry));
}

TEST(StormRule, AnyBudgetSurvivesEncodingAndKeepsThePrefixesNested) {
  EXPECT_TRUE(rc::check([] {
    ArmingTable table = draw_table();
    for (ContingencyRule& rule : table.common.contingencies) {
      rule.supply = draw_number(0, rule.loss + 1);
      rule.depth = draw_number(0, rule.loss + 1);
      rule.relief = draw_number(0, 40);
      rule.response_permille = draw_number(0, 1001);
    }
    table.common.storm = {draw_number(0, 4),
                          draw_number(0, 100),
                          draw_number(0, 10),
                          {draw_term(), draw_term()},
                          {draw_term()}};
    std::ranges::sort(table.common.storm.terms);
    RC_ASSERT(decode_common_section(encode_common_section(table.common)) == table.common);
    for (Events events = draw_contingencies(); !events.empty();) {
      const std::vector<FeederId> entry = get_entry(table, events);
      const std::size_t relieved_count = count_relieved_events(table.common, events);
      events.pop_back();
      // The published rule's exception, an open fault: see journal/storm-budget.md.
      const std::size_t earlier_count = count_relieved_events(table.common, events);
      const bool relieves_withheld_event =
          earlier_count < events.size() && relieved_count > earlier_count;
      RC_ASSERT(relieves_withheld_event || std::ranges::includes(entry, get_entry(table, events)));
    }
  }));
}

}  // namespace
}  // namespace ras
