#include "scheme/protocol/episode.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "scheme/protocol/handover.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::Pair;

/// Version n activates at 2n seconds.
TableId make_table_id(Version version) {
  return version == default_version
             ? TableId{}
             : TableId{TimePoint(2s * version - timing::snapshot_lead), version};
}

EventRecord make_report(ContingencyId contingency, Duration detected_at, Version version,
                        Duration hold = {}) {
  return {{contingency, 1}, TimePoint(detected_at), make_table_id(version), hold};
}

EventLog make_log(Version own_version = default_version) {
  return EventLog([=](TimePoint /*detected_at*/) { return make_table_id(own_version); });
}

/// Returns each event's version and prefix size, and expects them for every order of arrival.
std::vector<std::pair<Version, std::size_t>> list_prefixes(const std::vector<EventRecord>& reports,
                                                           Version own_version = default_version) {
  std::vector<std::size_t> order(reports.size());
  std::iota(order.begin(), order.end(), 0);
  std::vector<std::pair<Version, std::size_t>> prefixes;
  do {
    EventLog log = make_log(own_version);
    for (const std::size_t index : order) {
      log.add_report(reports[index], reports[index].detected_at);
    }
    const auto expected = std::exchange(prefixes, {});
    for (const EventRecord& event : log.get_events()) {
      const EventPrefix prefix = log.find_prefix(event);
      prefixes.emplace_back(prefix.table.version, prefix.events.size());
    }
    EXPECT_TRUE(expected.empty() || prefixes == expected);
  } while (std::ranges::next_permutation(order).found);
  return prefixes;
}

TEST(Episode, EventsAcrossASwitchUseTheEarliestEventsTable) {
  EXPECT_THAT(list_prefixes({make_report(1, 11'990ms, 5), make_report(2, 12'010ms, 6),
                             make_report(3, 13s, 6)}),
              ElementsAre(Pair(5, 1), Pair(5, 2), Pair(5, 3)));
}

TEST(Episode, StormMovesToEachTableThatCoversMore) {
  EXPECT_THAT(list_prefixes({make_report(1, 11s, 5), make_report(2, 13s, 6), make_report(3, 15s, 7),
                             make_report(4, 17s, 8), make_report(5, 21s, 10)}),
              ElementsAre(Pair(5, 1), Pair(5, 2), Pair(7, 2), Pair(8, 2), Pair(10, 1)));
}

TEST(Episode, DetectorThatHasMissedTablesTakesAnEarlierEventsNewerTable) {
  EXPECT_THAT(list_prefixes({make_report(1, 11s, 5), make_report(2, 15s, 7),
                             make_report(3, 15'100ms, 5, 85ms)}),
              ElementsAre(Pair(5, 1), Pair(7, 1), Pair(7, 2)));
}

TEST(Episode, ExpiredTableIsPassedOver) {
  EXPECT_THAT(
      list_prefixes({make_report(1, 11s, 5), make_report(2, 19s, 6), make_report(3, 25s, 0)}, 6),
      ElementsAre(Pair(5, 1), Pair(6, 2), Pair(0, 1)));
}

TEST(Episode, ReportWithNoTableTakesTheReceiversTable) {
  EXPECT_THAT(list_prefixes({make_report(1, 11s, 0, 85ms)}, 5), ElementsAre(Pair(5, 1)));
}

TEST(Episode, FresherOfTwoSimultaneousReportsWins) {
  EXPECT_THAT(list_prefixes({make_report(1, 13s, 0, 85ms), make_report(1, 13s, 5, 85ms),
                             make_report(1, 13'000'100us, 6, 85ms)}),
              ElementsAre(Pair(6, 1)));
}

TEST(Episode, ReportThatIsReleasedFirstWins) {
  EXPECT_THAT(list_prefixes({make_report(1, 11'999ms, 5), make_report(1, 12'001ms, 6, 84ms)}),
              ElementsAre(Pair(5, 1)));
  EXPECT_THAT(list_prefixes({make_report(1, 13s, 5, 85ms), make_report(1, 13'002ms, 6)}),
              ElementsAre(Pair(6, 1)));
}

TEST(Episode, ReportAfterTheDeadlineDoesNotChangeTheTable) {
  EventLog log = make_log();
  log.add_report(make_report(1, 13s, 5, 85ms), TimePoint(13'010ms));
  log.add_report(make_report(1, 13s, 6), TimePoint(13'101ms));
  EXPECT_THAT(list_prefixes({log.get_events().begin(), log.get_events().end()}),
              ElementsAre(Pair(5, 1)));
}

TEST(Episode, LossIsIdentifiedByItsTimeAndNotByItsSequence) {
  EventLog log = make_log();
  for (const Duration detected_at : {13000ms, 13900ms, 15000ms}) {
    log.add_report(make_report(1, detected_at, 6), TimePoint(detected_at));
  }
  EXPECT_EQ(log.get_events().size(), 2);
}

/// Each feeder carries 10 units. Contingency 0 loses 30, and the others 10 each.
ArmingTable make_balance_table(const std::vector<FeederId>& order) {
  ArmingTable table{{.feeder_count = 6, .zone_count = 1, .segment_sizes = {60}}, {{}}};
  for (const std::uint32_t loss : {30, 10, 10, 10}) {
    table.common.contingencies.push_back({.loss = loss, .supply = loss});
  }
  for (std::uint32_t index = 0; index < order.size(); ++index) {
    table.zones[0].balance_feeders.push_back({order[index], 10 * index});
  }
  index_armed_feeders(table.zones[0]);
  return table;
}

/// Contingency 0 opens feeders 0 to 2 on version 5. Returns what 1 to 3 then open on version 6.
std::vector<std::vector<FeederId>> list_targets_after_handover(const ArmingTable& current) {
  const ArmingTable expired = make_balance_table({0, 1, 2, 3, 4, 5});
  const auto find_table = [&](const TableId& id) { return id.version == 6 ? &current : &expired; };
  EventLog log = make_log();
  log.replace_report(make_report(0, 11s, 5));
  std::vector<std::vector<FeederId>> targets;
  for (const ContingencyId contingency : {1, 2, 3}) {
    log.replace_report(make_report(contingency, 19s, 6));
    const EventPrefix prefix = log.find_prefix(log.get_events().back());
    targets.push_back(list_targets(log, prefix, current, find_table).feeders);
  }
  return targets;
}

using TargetLists = std::vector<std::vector<FeederId>>;

TEST(Handover, ReplacesTargetsThatTheOldVersionHasOpened) {
  EXPECT_EQ(list_targets_after_handover(make_balance_table({4, 5, 0, 1, 2, 3})),
            (TargetLists{{4}, {5}, {3}}));
}

TEST(Handover, DoesNotShedACarriedLossAgainOnOtherFeeders) {
  EXPECT_EQ(list_targets_after_handover(make_balance_table({5, 4, 3, 2, 1, 0})),
            (TargetLists{{5}, {4}, {3}}));
}

TEST(Handover, TopsUpWhatTheNewVersionNeedsMore) {
  ArmingTable current = make_balance_table({0, 1, 2, 3, 4, 5});
  current.common.contingencies[0].loss = 40;
  EXPECT_EQ(list_targets_after_handover(current), (TargetLists{{3, 4}, {5}, {}}));
}

TargetLists list_targets_of_reports(const std::map<Version, ArmingTable>& tables,
                                    const std::vector<EventRecord>& reports) {
  const auto find_table = [&](const TableId& id) { return &tables.at(id.version); };
  EventLog log = make_log();
  TargetLists targets;
  for (const EventRecord& report : reports) {
    log.replace_report(report);
    const EventPrefix prefix = log.find_prefix(log.get_events().back());
    targets.push_back(list_targets(log, prefix, *find_table(prefix.table), find_table).feeders);
  }
  return targets;
}

// Version 6 selects feeder 3 for the first event, which has opened feeder 0 instead.
TEST(Handover, DoesNotCountAClosedFeederAsOpenedAfterThreeHandovers) {
  const std::map<Version, ArmingTable> tables{{5, make_balance_table({0, 1, 2, 3, 4, 5})},
                                              {6, make_balance_table({3, 1, 0, 2, 4, 5})},
                                              {10, make_balance_table({1, 2, 3, 4, 5, 0})},
                                              {11, make_balance_table({2, 3, 4, 5, 0, 1})}};
  EXPECT_EQ(list_targets_of_reports(tables, {make_report(1, 11s, 5), make_report(2, 19s, 6),
                                             make_report(3, 21s, 10), make_report(1, 23s, 11)}),
            (TargetLists{{0}, {1}, {2}, {3}}));
}

// Feeder 0 closes again before the snapshot of version 7, which selects it for the third event.
TEST(Handover, CountsAFeederThatACoveredEventHadOpenedBefore) {
  const std::map<Version, ArmingTable> tables{{5, make_balance_table({0, 1, 2, 3, 4, 5})},
                                              {7, make_balance_table({1, 0, 2, 3, 4, 5})},
                                              {8, make_balance_table({2, 3, 0, 4, 5})}};
  EXPECT_EQ(list_targets_of_reports(tables, {make_report(1, 11s, 5), make_report(2, 13s, 5),
                                             make_report(3, 15s, 7), make_report(1, 17s, 8)}),
            (TargetLists{{0}, {1}, {0}, {3}}));
}

}  // namespace
}  // namespace ras
