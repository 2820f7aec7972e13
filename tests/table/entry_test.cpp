#include "scheme/table/entry.hpp"

#include <gmock/gmock.h>

#include "tests/table/random_table.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The example of docs/reference/table-format.md.
ArmingTable make_documented_table() {
  const auto armed = ContingencyState::armed;
  ArmingTable table{
      {6, 2, 10, {30, 25}, {{armed, 25, {{0, 20}}}, {armed, 20, {{1, 10}}}, {armed, 0, {}}}},
      {{0, {}, {{0, 0}, {1, 20}}, {{0, {{{0}, 1}}, {{0, 0}}}}},
       {1,
        {},
        {{3, 30}, {4, 40}},
        {{1, {{{1}, 1}}, {{3, 0}}}, {2, {{{2}, 7}, {{1, 2}, 4}}, {{5, 9}}}}}}};
  std::ranges::for_each(table.zones, index_armed_feeders);
  return table;
}

std::vector<FeederId> get_entry_of(const ArmingTable& table,
                                   const std::vector<ContingencyId>& ids) {
  return get_entry(table, ids);
}

TEST(Entry, MatchesTheDocumentedExample) {
  const ArmingTable table = make_documented_table();
  EXPECT_THAT(get_entry_of(table, {0}), ElementsAre(0));
  EXPECT_THAT(get_entry_of(table, {2}), IsEmpty());
  EXPECT_THAT(get_entry_of(table, {0, 1}), ElementsAre(0, 1, 3));
  EXPECT_THAT(get_entry_of(table, {1, 2}), ElementsAre(3, 5));
  EXPECT_EQ(compute_balance_level(table.common, std::vector<ContingencyId>{0, 1}), 25);
}

TEST(Entry, BalancePassesOverAReserveAndDoesNotCountIt) {
  ArmingTable table = make_documented_table();
  table.common.contingencies[2].credits = {{0, 20}};
  EXPECT_THAT(get_entry_of(table, {2, 2}), IsEmpty());
  EXPECT_EQ(compute_balance_level(table.common, std::vector<ContingencyId>{0}), 0);
  EXPECT_EQ(compute_balance_level(table.common, std::vector<ContingencyId>{0, 2}), 35);
}

TEST(Entry, SecondTripAddsItsLossButNoCreditOrTerm) {
  const ArmingTable table = make_documented_table();
  EXPECT_EQ(compute_balance_level(table.common, std::vector<ContingencyId>{0, 0}), 40);
  EXPECT_THAT(get_entry_of(table, {0, 0}), ElementsAre(0, 1, 3));
  EXPECT_THAT(get_entry_of(table, {2, 2}), IsEmpty());
}

TEST(Entry, IgnoresContingenciesThatAreNotArmedOrNotKnown) {
  for (const auto state :
       {ContingencyState::disarmed, ContingencyState::test, ContingencyState::out_of_service}) {
    ArmingTable table = make_documented_table();
    table.common.contingencies[1].state = state;
    EXPECT_THAT(get_entry_of(table, {0, 1, 2, 99}), ElementsAre(0));
  }
}

TEST(Entry, FunctionalTestUsesTheSingleEntryInEveryModeButOutOfService) {
  ArmingTable table = make_documented_table();
  table.common.contingencies[1].state = ContingencyState::disarmed;
  EXPECT_THAT(get_test_entry(table, 1), ElementsAre(3));
  std::vector<FeederId> feeders = {7};
  select_test_feeders(table.common, table.zones[1], 1, feeders);
  EXPECT_THAT(feeders, ElementsAre(3));
  table.common.contingencies[1].state = ContingencyState::out_of_service;
  EXPECT_THAT(get_test_entry(table, 1), IsEmpty());
}

TEST(Entry, SumsOfTheLargestValuesDoNotOverflow) {
  ArmingTable table = make_documented_table();
  for (ContingencyRule& rule : table.common.contingencies) {
    rule.loss = UINT32_MAX;
  }
  for (Term& term : table.zones[1].constraints[1].terms) {
    term.weight = std::uint32_t{1} << 31;
  }
  EXPECT_THAT(get_entry_of(table, {0, 1, 2}), ElementsAre(0, 1, 3, 4, 5));
}

TEST(EntryProperty, IsMonotone) {
  EXPECT_TRUE(rc::check([] {
    const ArmingTable table = draw_table();
    std::vector<ContingencyId> prefix;
    std::vector<FeederId> previous_entry = get_entry(table, prefix);
    RC_ASSERT(previous_entry.empty());
    for (const ContingencyId contingency : draw_contingencies()) {
      prefix.push_back(contingency);
      const std::vector<FeederId> entry = get_entry(table, prefix);
      RC_ASSERT(std::ranges::includes(entry, previous_entry));
      previous_entry = entry;
    }
  }));
}

TEST(EntryProperty, DoesNotDependOnTheOrder) {
  EXPECT_TRUE(rc::check([] {
    const ArmingTable table = draw_table();
    const std::vector<ContingencyId> contingencies = draw_contingencies();
    const std::multiset sorted(contingencies.begin(), contingencies.end());
    RC_ASSERT(get_entry(table, contingencies) ==
              get_entry_of(table, {sorted.rbegin(), sorted.rend()}));
  }));
}

TEST(EntryProperty, IsTheConcatenationOfTheZonesParts) {
  EXPECT_TRUE(rc::check([] {
    const ArmingTable table = draw_table();
    const std::vector<ContingencyId> contingencies = draw_contingencies();
    std::vector<FeederId> parts;
    std::vector<FeederId> part;
    for (const ZoneSection& zone : table.zones) {
      select_feeders(table.common, zone, contingencies, part);
      parts.insert(parts.end(), part.begin(), part.end());
    }
    RC_ASSERT(parts == get_entry(table, contingencies));
  }));
}

}  // namespace
}  // namespace ras
