#include "field/substation/exemption_reporter.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

namespace ras {
namespace {

/// The feeders in the next heartbeats.
std::set<FeederId> collect_reported_feeders(ExemptionReporter& reporter, std::size_t report_count) {
  std::set<FeederId> feeders;
  for (std::size_t index = 0; index < report_count; ++index) {
    Heartbeat heartbeat;
    reporter.add_report(heartbeat);
    const HeldExemptions report = heartbeat.exemptions.value_or(HeldExemptions{});
    EXPECT_LE(report.protected_feeders.size() + report.inhibited_feeders.size(),
              HeldExemptions::max_feeder_count);
    feeders.insert(report.protected_feeders.begin(), report.protected_feeders.end());
    feeders.insert(report.inhibited_feeders.begin(), report.inhibited_feeders.end());
  }
  return feeders;
}

TEST(ExemptionReporter, RotatesThroughMoreFeedersThanFit) {
  HeldExemptions held{{TimePoint(1s)}, std::vector<FeederId>(70), {70, 71}};
  std::iota(held.protected_feeders.begin(), held.protected_feeders.end(), 0);
  ExemptionReporter reporter;
  reporter.adopt_default(held);
  EXPECT_THAT(collect_reported_feeders(reporter, 3), testing::SizeIs(72));
}

TEST(ExemptionReporter, ReportsDroppedExemptionsUntilALaterDefaultHasThem) {
  ExemptionReporter reporter;
  reporter.adopt_default({{TimePoint(2s)}, {1}, {2}});
  EXPECT_TRUE(reporter.adopt_default({{TimePoint(1s)}, {3}, {}}));
  collect_reported_feeders(reporter, 10'000);
  EXPECT_THAT(collect_reported_feeders(reporter, 2), testing::ElementsAre(1, 2, 3));
  reporter.adopt_default({{TimePoint(3s)}, {}, {}});
  EXPECT_THAT(collect_reported_feeders(reporter, 2), testing::ElementsAre(1, 2, 3));

  ExemptionReporter restarted;
  restarted.restore_dropped(reporter.get_dropped());
  EXPECT_THAT(collect_reported_feeders(restarted, 2), testing::ElementsAre(1, 2, 3));
  EXPECT_TRUE(restarted.adopt_default({{TimePoint(4s)}, {1, 3}, {2}}));
  EXPECT_THAT(restarted.get_dropped(), testing::IsEmpty());
}

}  // namespace
}  // namespace ras
