#include <gtest/gtest.h>

#include <map>
#include <random>

#include "scheme/protocol/episode.hpp"

namespace ras {
namespace {

/// A report of a loss in the last 400 ms, which names one of the last three tables.
EventRecord draw_report(std::mt19937& random, TimePoint now) {
  const auto draw_number = [&](int max) { return std::uniform_int_distribution(0, max)(random); };
  const TimePoint detected_at = now - 1ms * draw_number(399);
  const Version version = detected_at.time_since_epoch() / 500ms - draw_number(2);
  return {.id = {static_cast<ContingencyId>(draw_number(59)), 1},
          .detected_at = detected_at,
          .table = {TimePoint(500ms * version), version, version},
          .hold = 40ms * draw_number(2)};
}

/// Erasing an event resets every cached result.
EventLog copy_without_cache(EventLog log) {
  log.replace_report({.id = {999, 1}});
  log.erase_events([](const EventRecord& event) { return event.id.contingency == 999; });
  return log;
}

TEST(EventLogCache, ReportsAndLateArrivalsResetEveryPrefixThatTheyChange) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed,cert-*): runs must be equal.
  EventLog log([](TimePoint /*detected_at*/) { return TableId{}; });
  using Prefix = std::pair<TableId, std::vector<EventRecord>>;
  // By revision and event.
  std::map<std::tuple<std::uint64_t, TimePoint, EventId>, Prefix> prefixes;
  for (TimePoint now(10s); now < TimePoint(13s); now += 10ms) {
    const EventRecord report = draw_report(random, now);
    log.record_arrival(report, now);
    log.add_report(report, now);
    const EventLog uncached = copy_without_cache(log);
    for (std::size_t index = 0; index < log.get_events().size(); ++index) {
      const EventRecord& event = log.get_events()[index];
      const EventPrefix expected = uncached.find_prefix(uncached.get_events()[index]);
      ASSERT_EQ(log.choose_table(event), expected.table);
      const Prefix prefix{expected.table, {expected.events.begin(), expected.events.end()}};
      const auto key = std::tuple(log.get_revision(event), event.detected_at, event.id);
      ASSERT_TRUE(prefixes.try_emplace(key, prefix).first->second == prefix);
    }
  }
}

}  // namespace
}  // namespace ras
