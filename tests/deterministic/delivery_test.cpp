// When, and on which version, the breakers open if tables or notices do not reach every node.

#include <gmock/gmock.h>

#include "tests/deterministic/small_scenario.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim::deterministic {
namespace {

struct TableTrips {
  std::set<Version> versions;
  /// From the detection to the command.
  Duration max_latency{};
};

TableTrips summarize_trips(const SimulatedRun& run) {
  std::map<std::string, std::int64_t> detected_us;
  for (const auto& detection : run.records.at("detections")) {
    detected_us[detection.at("event_id")] = detection.at("time_us");
  }
  TableTrips trips;
  for (const auto& command : run.records.at("breakers")) {
    if (command.at("operated") && command.at("cause") == "table") {
      trips.versions.insert(command.at("version").get<Version>());
      const Duration latency(command.at("time_us").get<std::int64_t>() -
                             detected_us.at(command.at("event_id")));
      trips.max_latency = std::max(trips.max_latency, latency);
    }
  }
  return trips;
}

TableTrips simulate_trips(std::string_view scenario) {
  TableTrips trips = summarize_trips(simulate_small_scenario(scenario));
  EXPECT_FALSE(trips.versions.empty());
  return trips;
}

/// Two sites lose a supply 2 ms apart, just as the substations return from a partition.
TableTrips simulate_pair_without_the_table(int delay_ms) {
  return simulate_trips(fmt::format(R"(
duration_s = 10
network = {{delay_ms = [{0}, {0}], loss_percent = 0}}
step = [
  {{at_s = 2, action = "partition", nodes = ["controllers", "detectors"], from = "substations", one_way = true}},
  {{at_s = 6.5, action = "heal"}},
  {{at_s = 6.5, action = "trip", contingencies = [0, 2], offsets_ms = [0, 2]}},
])",
                                    delay_ms));
}

TEST(Delivery, CombinedEntryOpensOnTimeWithoutTheTable) {
  EXPECT_LE(simulate_pair_without_the_table(45).max_latency, 100ms);
}

// Only a node with the table and both events knows the entry, and it is two paths away.
TEST(KnownBug, CombinedEntryOpensOnTimeWithoutTheTableOnTheLongestPaths) {
  const Duration latency = simulate_pair_without_the_table(80).max_latency;
  EXPECT_LE(latency, 165ms);
  EXPECT_KNOWN_BUG(latency <= 100ms);
}

// Detector 2 fetches tables from other detectors until isolated_s. Its partner dies after it has
// acknowledged the table of 16 s.
TEST(Delivery, UnheardDetectorWhosePartnerDiesCausesNoMixOfVersions) {
  for (const auto& [unheard_s, isolated_s] : {std::pair(1.0, 14.5), {5.2, 8.5}}) {
    for (int seed = 1; seed <= 6; ++seed) {
      SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 20
seed = {}
step = [
  {{at_s = {}, action = "partition", nodes = "detector:2", from = "controllers"}},
  {{at_s = {}, action = "partition", nodes = "detector:2", from = "detectors"}},
  {{at_s = 16.2, action = "kill", nodes = "detector:3"}},
  {{at_s = 16.5, action = "trip", contingencies = [2, 0], offsets_ms = [0, 3]}},
])",
                                                             seed, unheard_s, isolated_s));
      // A command that is sent during the hold can name another candidate than the final version.
      const audit::RuleCounts& mixes = run.findings.rules["P1 one version"];
      EXPECT_GT(mixes.checked, 0);
      EXPECT_EQ(mixes.violated + mixes.excused.size(), 0) << unheard_s << " s, seed " << seed;
      EXPECT_FALSE(has_raised_alarm(run, "mixed_versions"));
      EXPECT_LE(summarize_trips(run).max_latency, 100ms);
    }
  }
}

// The second site's zone hears nothing of the first event, which precedes a change of table.
TEST(KnownBug, EventsOnTwoSidesOfAPartitionUseOneVersion) {
  const TableTrips trips = simulate_trips(R"(
duration_s = 8
step = [
  {at_s = 3.9, action = "partition", nodes = ["detector:0", "detector:1"], from = ["detector:2", "detector:3", "substations:50%"]},
  {at_s = 3.95, action = "trip", contingencies = [1, 2], offsets_ms = [0, 100]},
])");
  EXPECT_KNOWN_BUG(trips.versions.size() == 1);
}

// A site that no controller hears may name an older table, so substations wait 85 ms for it.
TEST(Delivery, HeldEventIsOnTimeDespiteAStallOf25Ms) {
  const auto simulate_stall = [](std::string_view first_step) {
    return simulate_trips(fmt::format(R"(
duration_s = 10
network = {{delay_ms = [5, 20], loss_percent = 0}}
step = [{}
  {{at_s = 6.5, action = "trip", contingencies = [0]}},
  {{at_s = 6.58, action = "pause", nodes = "substations"}},
  {{at_s = 6.605, action = "resume", nodes = "substations"}},
])",
                                      first_step))
        .max_latency;
  };
  EXPECT_LE(simulate_stall(""), 100ms);
  EXPECT_LE(simulate_stall(R"({at_s = 1, action = "kill", nodes = ["detector:4", "detector:5"]},)"),
            100ms);
}

TEST(KnownBug, TargetsAreOnTimeInLongBurstsOfLoss) {
  Duration latency{};
  for (int seed = 1; seed <= 12; ++seed) {
    const TableTrips trips = simulate_trips(fmt::format(R"(
duration_s = 5
seed = {}
network = {{delay_ms = [80, 80]}}
step = [
  {{at_s = 2.2, action = "set_network", loss_percent = 60, loss_burst_ms = 100}},
  {{at_s = 2.5, action = "trip", contingencies = [0]}},
  {{at_s = 3, action = "set_network", loss_percent = 0}},
])",
                                                        seed));
    latency = std::max(latency, trips.max_latency);
  }
  EXPECT_KNOWN_BUG(latency <= 100ms);
}

TEST(FrequencyLoop, LossAtASiteWithoutDetectorsIsShedBeforeTheStages) {
  const SimulatedRun run = simulate_small_scenario(R"(
duration_s = 12
step = [
  {at_s = 0.5, action = "kill", nodes = ["detector:0", "detector:1"]},
  {at_s = 7, action = "trip", contingencies = [0]},
])");
  const auto& commands = run.records.at("breakers");
  ASSERT_FALSE(commands.empty());
  for (const auto& command : commands) {
    EXPECT_EQ(command.at("cause"), "frequency_loop");
  }
  EXPECT_TRUE(run.findings.physical_outcome.is_secure());
}

}  // namespace
}  // namespace ras::sim::deterministic
