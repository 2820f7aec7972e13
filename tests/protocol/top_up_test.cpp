// A substation's top-up, from one zone's sections.

#include <gmock/gmock.h>

#include "scheme/protocol/handover.hpp"
#include "scheme/protocol/table_image.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using testing::ElementsAre;

/// Zone 0 has feeders 0 to 3, and zone 1 has 4 to 7, each of 10 MW. Line 0 sheds relief_feeders.
/// Contingency 1 is a supply of 10 MW, and contingency 2 sheds nothing.
ArmingTable make_relief_table(const std::vector<FeederId>& relief_feeders) {
  ArmingTable table{{8, 2, 0, {40, 40}}, {{.zone = 0}, {.zone = 1}}};
  table.common.contingencies = {{.relief = static_cast<std::uint32_t>(10 * relief_feeders.size())},
                                {.loss = 10, .supply = 10},
                                {}};
  table.common.uses_running_maximum = true;
  table.common.unit_w = 1'000'000;
  for (FeederId feeder = 0; feeder < 8; ++feeder) {
    table.zones[feeder / 4].balance_feeders.push_back({feeder, 10 * feeder});
  }
  for (ZoneSection& zone : table.zones) {
    Constraint& constraint = zone.constraints.emplace_back(Constraint{0, {{{0}, 1}}});
    for (const FeederId feeder : relief_feeders) {
      if (feeder / 4 == zone.zone) {
        constraint.feeders.push_back({feeder, 0});
      }
    }
    index_armed_feeders(zone);
  }
  assign_balance_loads(table);
  return decode_arming_table(make_table_image(table)).value();
}

/// The line sheds on the first table. Returns what the supply then opens on the second, and expects
/// a detector to compute the same and the remainder.
std::vector<FeederId> list_supply_targets(const std::vector<FeederId>& first_relief,
                                          const std::vector<FeederId>& second_relief,
                                          const std::vector<FeederId>& remainder = {}) {
  const TableId first{TimePoint(10s), 5};
  const TableId second{TimePoint(12s), 6};
  EventLog log([](TimePoint) { return TableId{}; });
  log.replace_report({{2, 1}, TimePoint(11'500ms), first});
  log.replace_report({{0, 1}, TimePoint(13s), first});
  log.replace_report({{1, 1}, TimePoint(14s), second});
  const EventPrefix prefix = log.find_prefix(log.get_events().back());
  const auto list_feeders = [&](std::optional<ZoneId> zone) {
    std::array tables = {make_relief_table(first_relief), make_relief_table(second_relief)};
    for (ArmingTable& table : tables) {
      std::erase_if(table.zones,
                    [&](const ZoneSection& section) { return zone && section.zone != zone; });
    }
    const TableFinder find_table = [&](const TableId& id) { return &tables.at(id.version - 5); };
    EXPECT_EQ(find_top_up_source(log, prefix, tables[1], find_table), TopUpSource::own_zone);
    return list_targets(log, prefix, tables[1], find_table).feeders;
  };
  std::vector<FeederId> feeders = list_feeders(0);
  std::ranges::copy(list_feeders(1), std::back_inserter(feeders));
  std::vector<FeederId> all_feeders;
  std::ranges::merge(feeders, remainder, std::back_inserter(all_feeders));
  EXPECT_EQ(all_feeders, list_feeders(std::nullopt));
  return feeders;
}

TEST(TopUp, OpensTheReliefThatTheNewTableAdds) {
  EXPECT_THAT(list_supply_targets({2}, {2, 5, 6}), ElementsAre(0, 5, 6));
}

TEST(TopUp, OpensNoReliefThatHasOnlyMoved) {
  EXPECT_THAT(list_supply_targets({2}, {3}), ElementsAre(0));
  EXPECT_THAT(list_supply_targets({2, 3}, {5, 6}), ElementsAre(0));
}

TEST(TopUp, ReplacesATargetThatIsOpenAlreadyWithinItsZone) {
  EXPECT_THAT(list_supply_targets({0}, {3}), ElementsAre(3));
}

TEST(TopUp, SubstationsReplaceAnOpenTargetIfTheCarriedEntryHasLeftItsZone) {
  const std::vector<FeederId> feeders = list_supply_targets({0}, {5}, {5});
  EXPECT_KNOWN_BUG(feeders.size() == 1);
}

}  // namespace
}  // namespace ras
