// The entry rule for run-downs, returns, larger losses and manual sheds.

#include <gmock/gmock.h>

#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/episode_entry.hpp"
#include "scheme/table/table_codec.hpp"
#include "tests/table/random_table.hpp"

namespace ras {
namespace {

constexpr ContingencyId unit = 0;
constexpr ContingencyId other_unit = 1;
constexpr ContingencyId line = 2;

EventRecord make_step(ContingencyId id, int power_mw, std::optional<int> remaining_mw = {}) {
  return {.id = {id},
          .power_kw = 1000 * power_mw,
          .remaining_kw = remaining_mw ? std::optional(1000 * *remaining_mw) : std::nullopt};
}

/// The balance list has 40 feeders of 10 MW, and the headroom is 20 MW. Each unit delivers 100 MW
/// of at most 200. The line's relief is feeder 40, and the budget is 100 MW.
class BalanceSteps : public testing::Test {
 protected:
  BalanceSteps() {
    ZoneSection& zone = table.zones[0];
    for (FeederId feeder = 0; feeder < 40; ++feeder) {
      zone.balance_feeders.push_back({feeder, 10 * feeder});
    }
    zone.constraints.push_back({0, {{{line}, 1}}, {{40, 0}}});
    index_armed_feeders(zone);
    const ContingencyRule supply{.loss = 100,
                                 .supply = 100,
                                 .depth = 80,
                                 .power_kw = 100'000,
                                 .min_power_kw = 95'000,
                                 .max_power_kw = 105'000,
                                 .max_excess = 100};
    table.common.contingencies = {supply, supply, {.relief = 60}};
    table.common.storm = {.assured_count = 3, .budget = 100};
    table.common.uses_running_maximum = true;
    table.common.unit_w = 1'000'000;
  }

  int compute_balance_mw(const std::vector<EventRecord>& events) const {
    const std::vector<FeederId> entry = list_entry_feeders(table, events);
    return 10 * static_cast<int>(std::ssize(entry) - std::ranges::count(entry, 40));
  }

  bool has_relief(const std::vector<EventRecord>& events) const {
    return std::ranges::count(list_entry_feeders(table, events), 40) > 0;
  }

  ArmingTable table{{41, 1, 20, {400}}, {{}}};
};

TEST_F(BalanceSteps, ARunDownShedsWhatHasGoneWhicheverStepsAreHeard) {
  const EventRecord first = make_step(unit, 100, 70);
  const EventRecord second = make_step(unit, 70, 40);
  EXPECT_EQ(compute_balance_mw({first}), 10);
  EXPECT_EQ(compute_balance_mw({first, second}), 40);
  EXPECT_EQ(compute_balance_mw({first, make_step(unit, 100, 60), second}), 40);
  EXPECT_EQ(compute_balance_mw({first, make_step(unit, 40, 10)}), 70);
  EXPECT_EQ(compute_balance_mw({first, second, make_step(unit, 40)}), 80);
  EXPECT_EQ(compute_balance_mw({make_step(unit, 100), first}), 80);
}

TEST_F(BalanceSteps, ARecoveryCancelsOnlyItsOwnElementsNextLoss) {
  const EventRecord trip = make_step(unit, 100);
  const EventRecord recovery = make_step(unit, 0, 100);
  EXPECT_EQ(compute_balance_mw({trip, recovery, trip}), 80);
  EXPECT_EQ(compute_balance_mw({recovery, trip}), 0);
  EXPECT_EQ(compute_balance_mw({trip, trip}), 180);
  EXPECT_EQ(compute_balance_mw({trip, recovery, make_step(other_unit, 100)}), 180);
}

TEST_F(BalanceSteps, ARecoveryUsesTheBudgetUntilTheElementTripsAgain) {
  const EventRecord trip = make_step(unit, 100);
  const EventRecord recovery = make_step(unit, 0, 100);
  EXPECT_TRUE(has_relief({trip, make_step(line, 50)}));
  EXPECT_FALSE(has_relief({trip, recovery, make_step(line, 50)}));
  EXPECT_TRUE(has_relief({trip, recovery, make_step(line, 50), trip}));
}

TEST_F(BalanceSteps, AManualShedUsesTheBudgetAndLowersNoLevel) {
  EventRecord event = make_step(line, 50);
  event.manual_shed_kw = 40'000;
  EXPECT_TRUE(has_relief({event}));
  event.manual_shed_kw = 41'000;
  EXPECT_FALSE(has_relief({event}));
  EXPECT_FALSE(has_relief({event, make_step(line, 50)}));
  event = make_step(unit, 100);
  event.manual_shed_kw = 90'000;
  EXPECT_EQ(compute_balance_mw({event}), 80);
}

TEST_F(BalanceSteps, AManualShedWithinTheMarginOfAnAssuredSetWithholdsNothing) {
  table.common.contingencies[unit].relief = 100;
  table.common.storm.margins = {.by_size = {40, 30, 30}};
  const auto has_relief_after = [&](std::uint32_t manual_shed_kw, std::vector<EventRecord> events) {
    events.front().manual_shed_kw = manual_shed_kw;
    return has_relief(events);
  };
  const std::vector pair = {make_step(unit, 100), make_step(line, 50)};
  EXPECT_TRUE(has_relief_after(30'000, pair));
  EXPECT_FALSE(has_relief_after(31'000, pair));
  EXPECT_FALSE(has_relief_after(1000, {pair[0], pair[0], pair[1]}));
  table.common.storm.margins.exceptions = {{{unit, line}, 5}};
  EXPECT_TRUE(has_relief_after(5000, pair));
  EXPECT_FALSE(has_relief_after(6000, pair));
}

TEST_F(BalanceSteps, ALargerLossShedsMoreOnlyAsFarAsASecondSourceConfirmsIt) {
  const auto compute_shed_mw = [&](int power_mw, std::optional<std::int32_t> witness_kw) {
    EventRecord event = make_step(unit, power_mw);
    event.witness_kw = witness_kw;
    return compute_balance_mw({event});
  };
  EXPECT_EQ(compute_shed_mw(150, {}), 80);
  EXPECT_EQ(compute_shed_mw(150, 150'000), 130);
  EXPECT_EQ(compute_shed_mw(150, 120'000), 100);
  EXPECT_EQ(compute_shed_mw(120, 150'000), 100);
  EXPECT_EQ(compute_shed_mw(105, 105'000), 80);
  table.common.balance_headroom = 22;
  EXPECT_EQ(compute_shed_mw(106, 106'000), 80);
  table.common.balance_headroom = 20;
  EXPECT_EQ(compute_shed_mw(2000, 2'000'000), 180);
  EXPECT_EQ(compute_balance_mw({make_step(unit, 2000, 500), make_step(unit, 500, 100)}), 80);
}

TEST_F(BalanceSteps, AnOwnEntryAfterAPartialLossMustFitTheBudget) {
  table.zones[0].constraints[0].terms = {{{unit}, 1}};
  table.common.contingencies[unit].depth = 0;
  table.common.contingencies[unit].relief = 80;
  table.common.contingencies[unit].credits = {{1, 80}};
  table.common.segment_sizes = {400, 80};
  table.common.storm.budget = 30;
  EXPECT_TRUE(has_relief({make_step(unit, 100, 70), make_step(unit, 70)}));
  const std::vector slow_run_down = {make_step(unit, 100, 10), make_step(unit, 10)};
  EXPECT_FALSE(has_relief(slow_run_down));
  EXPECT_EQ(compute_balance_mw(slow_run_down), 80);
}

TEST(BalanceStepProperties, AnyRecordsKeepThePrefixesNestedAndARecoveryAddsNothing) {
  EXPECT_TRUE(rc::check([] {
    ArmingTable table = draw_storm_table();
    CommonSection& common = table.common;
    common.uses_running_maximum = true;
    common.unit_w = draw_number(1, 5000);
    common.storm.unassured_sets = {{{draw_number(0, random_contingency_count)}}};
    for (ContingencyId id = 0; id < random_contingency_count; ++id) {
      ContingencyRule& rule = common.contingencies[id];
      rule.power_kw = draw_number(0, 120);
      rule.min_power_kw = draw_number(0, rule.power_kw + 1);
      rule.max_power_kw = draw_number(0, 150);
      rule.max_excess = draw_number(0, 50);
      if (id > 0 && draw_number(0, 3) == 0) {
        rule.radial_line = draw_number(0, id);
      }
    }
    RC_ASSERT(decode_common_section(encode_common_section(common)) == common);
    const auto draw_power_kw = [] {
      return draw_number(0, 3) == 0 ? std::nullopt
                                    : std::optional(static_cast<int>(draw_number(0, 220)) - 20);
    };
    std::vector<EventRecord> events;
    std::vector<FeederId> earlier_entry;
    for (std::uint32_t count = draw_number(1, 12); count > 0; --count) {
      events.push_back({.id = {draw_number(0, random_contingency_count + 1)},
                        .power_kw = draw_power_kw(),
                        .remaining_kw = draw_power_kw(),
                        .witness_kw = draw_power_kw(),
                        .manual_shed_kw = draw_number(0, 4) == 0 ? draw_number(0, 100) : 0});
      std::vector<FeederId> entry = list_entry_feeders(table, events);
      RC_ASSERT(std::ranges::includes(entry, earlier_entry));
      RC_ASSERT((!is_surplus_step(events.back()) || entry == earlier_entry));
      earlier_entry = std::move(entry);
    }
  }));
}

}  // namespace
}  // namespace ras
