// On this grid, contingency 0 is an import of 550 MW in zone 2, and 2 is one of 240 MW in zone 0.
// The default's stack and the tables' balance list both start in zone 0.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/deterministic/simulation.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr std::string_view quorum_side =
    R"(["zone:0", "zone:1", "zone:3", "controller:0", "controller:1"])";
constexpr std::string_view minority_side = R"(["zone:2", "zone:4", "zone:5", "controller:2"])";

struct SplitOutcome {
  /// Of the feeders that opened within 100 ms of a loss.
  double timely_mw = 0;
  double lost_mw = 0;
  std::set<ZoneId> zones;
  audit::PhysicalOutcome physical;
};

/// grid_keys follow those of the generated grid.
SplitOutcome simulate_split(std::string_view partition, int duration_s, std::string_view steps,
                            std::string_view grid_keys = "") {
  SimulatedRun run =
      simulate_scenario(parse_scenario(fmt::format(R"(
duration_s = {}
seed = 8801
grid = {{substations = 60, zones = 6, feeders = 300, contingencies = 20{}}}
system = {{controllers = 3, telemetry_per_s = 1000}}
step = [{{at_s = 1, action = "partition", {}}}, {}])",
                                                   duration_s, grid_keys, partition, steps)));
  EXPECT_THAT(run.findings.violations, testing::IsEmpty());
  SplitOutcome outcome{.physical = run.findings.physical_outcome};
  const auto& losses = run.records["detections"];
  for (const auto& loss : losses) {
    outcome.lost_mw += loss.at("power_mw").get<double>();
  }
  for (const auto& command : run.records["breakers"]) {
    const auto is_timely = [&](const nlohmann::json& loss) {
      // A detector that has restarted numbers the loss differently.
      return std::ranges::count(loss.at("reported_ids"), command.at("event_id")) > 0 &&
             command.at("time_us") <= loss.at("time_us").get<std::int64_t>() + 100'000;
    };
    if (command.at("operated") == true && command.at("command") == "trip" &&
        std::ranges::any_of(losses, is_timely)) {
      outcome.timely_mw += command.at("load_mw").get<double>();
      outcome.zones.insert(command.at("zone").get<ZoneId>());
    }
  }
  return outcome;
}

/// No backstop has shed, and the entries are the lost supply less at most one headroom.
void expect_complete_entries(const SplitOutcome& outcome) {
  constexpr double headroom_mw = 150;
  EXPECT_GT(outcome.timely_mw, outcome.lost_mw - headroom_mw);
  EXPECT_LT(outcome.timely_mw, 1.05 * outcome.lost_mw);
  EXPECT_NEAR(outcome.physical.sum_shed_mw(), outcome.timely_mw, 0.01);
  EXPECT_TRUE(outcome.physical.is_secure());
}

/// The zones and the controllers do not hear each other. The zones' events reach every substation,
/// but they hear none of the others. Contingencies 0 and 2 trip.
SplitOutcome simulate_unheard_side(std::string_view zones, std::string_view other_zones,
                                   std::string_view offsets_ms) {
  return simulate_split(
      fmt::format(R"(nodes = ["controllers", {}], from = [{}], one_way = true)", other_zones,
                  zones),
      23,
      fmt::format(R"({{at_s = 1, action = "partition", nodes = [{}], from = "controllers"}},
{{at_s = 18.5, action = "trip", contingencies = [0, 2], offsets_ms = [{}]}})",
                  zones, offsets_ms));
}

struct SplitDirection {
  const char* name;
  std::string partition;
};

SplitDirection make_direction(const char* name, std::string_view source,
                              std::string_view destination, bool is_one_way) {
  return {name,
          fmt::format("nodes = {}, from = {}, one_way = {}", source, destination, is_one_way)};
}

using WanSplit = testing::TestWithParam<SplitDirection>;

INSTANTIATE_TEST_SUITE_P(
    Simulation, WanSplit,
    testing::Values(make_direction("TwoWay", quorum_side, minority_side, false),
                    make_direction("MinorityCannotSend", minority_side, quorum_side, true),
                    make_direction("MinorityCannotReceive", quorum_side, minority_side, true)),
    [](const auto& parameter_info) { return parameter_info.param.name; });

TEST_P(WanSplit, SideWithoutAQuorumShedsForItsOwnLossBeforeItsTableExpires) {
  const SplitOutcome outcome = simulate_split(
      GetParam().partition, 12, R"({at_s = 7, action = "trip", contingencies = [0]})");
  expect_complete_entries(outcome);
  EXPECT_THAT(outcome.zones, testing::IsSubsetOf({2, 4, 5}));
}

TEST_P(WanSplit, SimultaneousLossesOnBothSidesUseOneHeadroom) {
  expect_complete_entries(simulate_split(
      GetParam().partition, 19, R"({at_s = 14, action = "trip", contingencies = [1, 2]})"));
}

TEST_P(WanSplit, LaterLossesPassOverTheFeedersThatAreOpen) {
  expect_complete_entries(simulate_split(GetParam().partition, 27, R"(
{at_s = 14, action = "trip", contingencies = [1, 5, 7], offsets_ms = [0, 60, 1300]},
{at_s = 22, action = "trip", contingencies = [0]})"));
}

TEST_P(WanSplit, LossJustAfterTheEndIsShedForOnce) {
  // At some of these times, only one of the site's detectors has fetched a table.
  for (const double time_s : {15.1, 15.3, 15.5, 15.7}) {
    SCOPED_TRACE(time_s);
    expect_complete_entries(simulate_split(GetParam().partition, 20,
                                           fmt::format(R"(
{{at_s = 15, action = "heal"}},
{{at_s = {}, action = "trip", contingencies = [0]}})",
                                                       time_s)));
  }
}

TEST_P(WanSplit, AnotherDetectorTakesOverFromTheCoordinator) {
  for (const char side : {'A', 'B'}) {
    expect_complete_entries(simulate_split(GetParam().partition, 27,
                                           fmt::format(R"(
{{at_s = 8, action = "kill", nodes = "detectors:{}"}},
{{at_s = 22, action = "trip", contingencies = [0]}})",
                                                       side)));
  }
}

// Contingency 20 is the radial line of import 0, which reports the loss too.
TEST_P(WanSplit, RadialLineAndItsImportAreShedForOnce) {
  const auto simulate_shed_mw = [](ContingencyId id) {
    return simulate_split(GetParam().partition, 12,
                          fmt::format(R"({{at_s = 8, action = "trip", contingencies = [{}]}})", id),
                          ", radial_ties = 1")
        .physical.sum_shed_mw();
  };
  const double import_mw = simulate_shed_mw(0);
  EXPECT_NEAR(simulate_shed_mw(20), import_mw, 0.05 * import_mw);
}

// Only the first loss needs zone 0 if the table takes it to have shed there.
TEST(WanSplitOfOneZone, LossesThatFollowOneOnARosterUseThatRoster) {
  expect_complete_entries(simulate_split(
      R"(nodes = ["zone:1", "zone:2", "zone:3", "zone:4", "zone:5", "controller:2"], from = ["zone:0", "controller:0", "controller:1"], one_way = true)",
      20,
      R"({at_s = 15.5, action = "trip", contingencies = [0, 1, 3], offsets_ms = [0, 100, 190]})"));
}

// Imports 2 and 3 are on the quorum's side. Zone 2 hears them, and has 460 MW for its own import.
TEST(WanSplitOfOneZone, LossesThatATableShedsForElsewhereTakeNoShareOfARoster) {
  SplitOutcome outcome = simulate_split(
      R"(nodes = ["zone:2", "controller:2"], from = ["zone:0", "zone:1", "zone:3", "zone:4", "zone:5", "controller:0", "controller:1"], one_way = true)",
      20, R"({at_s = 16, action = "trip", contingencies = [2, 3, 0], offsets_ms = [0, 100, 190]})");
  EXPECT_KNOWN_BUG(outcome.physical.shed_mw["default"] > 400);
}

// The table opens most of zone 0 for the imports. The unit's report names a roster of earlier
// loads.
TEST(WanSplitInTwo, RosterCountsOnNoFeederThatATableHasJustOpened) {
  bool is_complete = true;
  for (const double time_s : {7.3, 8.0, 8.7}) {
    const SplitOutcome outcome = simulate_split(
        R"(nodes = ["zone:0", "zone:2", "zone:4", "controller:2"], from = ["zone:1", "zone:3", "zone:5", "controller:0", "controller:1"])",
        13,
        fmt::format(
            R"({{at_s = {}, action = "trip", contingencies = [1, 2, 4], offsets_ms = [0, 50, 1150]}})",
            time_s));
    is_complete &= outcome.timely_mw > outcome.lost_mw - 150;
  }
  EXPECT_KNOWN_BUG(is_complete);
}

TEST(WanSplitInTwo, RestartedDetectorDoesNotCancelItsPartnersRoster) {
  for (const char* const detector : {"detector:0", "detector:1"}) {
    expect_complete_entries(
        simulate_split(fmt::format("nodes = {}, from = {}", quorum_side, minority_side), 21,
                       fmt::format(R"(
{{at_s = 2, action = "kill", nodes = "{0}"}},
{{at_s = 16, action = "restart", nodes = "{0}"}},
{{at_s = 17.3, action = "trip", contingencies = [0]}})",
                                   detector)));
  }
}

// No controller is heard. The detector's sum lacks the four losses.
TEST(WanSplitOfControllers, DetectorThatHasMissedLossesReducesNoLaterShed) {
  for (const char* const detector : {"detector:0", "detector:1"}) {
    expect_complete_entries(simulate_split(R"(nodes = "controllers")", 38,
                                           fmt::format(R"(
{{at_s = 11, action = "kill", nodes = "{0}"}},
{{at_s = 15, action = "trip", contingencies = [2, 3, 4, 5], offsets_ms = [0, 1500, 3000, 4500]}},
{{at_s = 29, action = "restart", nodes = "{0}"}},
{{at_s = 34, action = "trip", contingencies = [0]}})",
                                                       detector)));
  }
}

// Zone 2 has less load than the import, and is cut off from every controller.
TEST(WanSplitOfOneZone, OtherSubstationsThatHearTheEventShedWhatTheZoneCannot) {
  const SplitOutcome outcome = simulate_split(
      R"(nodes = ["controllers", "zone:0", "zone:1", "zone:3", "zone:4", "zone:5"], from = "zone:2", one_way = true)",
      21, R"({at_s = 16, action = "trip", contingencies = [0]})");
  expect_complete_entries(outcome);
  EXPECT_THAT(outcome.zones, testing::IsSupersetOf({0, 2}));
}

// No controller hears the minority, so the other sites keep their leases and trip early. The event
// on the minority's roster comes just before or after theirs.
TEST(WanSplitWithNoController, RosterDisplacesNoEarlyTarget) {
  for (const char* const offsets_ms : {"0, 20", "0, 60", "20, 0"}) {
    SCOPED_TRACE(offsets_ms);
    expect_complete_entries(simulate_unheard_side(R"("zone:2", "zone:4", "zone:5")",
                                                  R"("zone:0", "zone:1", "zone:3")", offsets_ms));
  }
}

// Zone 2 has less load than its import. The shares for the rest open the feeders that the table
// has for the other loss, and the frequency loop sheds that one.
TEST(WanSplitOfOneZone, TableCountsTheSharesBeyondARoster) {
  const SplitOutcome outcome = simulate_unheard_side(
      R"("zone:2")", R"("zone:0", "zone:1", "zone:3", "zone:4", "zone:5")", "0, 20");
  EXPECT_TRUE(outcome.physical.is_secure());
  EXPECT_KNOWN_BUG(outcome.timely_mw > outcome.physical.sum_shed_mw() - 1);
}

// The table's targets for contingency 2 are all on the side that has lost the controllers.
TEST(WanSplitOfOneZone, TableStaysInUseWhileItsTargetsAreInReach) {
  SplitOutcome outcome = simulate_split(
      R"(nodes = ["controllers", "zone:5"], from = ["zone:0", "zone:1", "zone:2", "zone:3", "zone:4"])",
      12, R"({at_s = 7, action = "trip", contingencies = [2]})");
  expect_complete_entries(outcome);
  EXPECT_EQ(outcome.physical.shed_mw["default"], 0);
}

// The detectors keep receiving tables, and the event is stored 260 versions after its own.
TEST(WanSplitOfDetectors, HistoryHasTheEntryOfAnEventFromEarlyInALongSplit) {
  SimulatedRun run = simulate_scenario(parse_scenario(R"(
duration_s = 560
grid = {substations = 4, zones = 1, feeders = 20, contingencies = 2}
system = {controllers = 1, telemetry_per_s = 20}
step = [
  {at_s = 1, action = "partition", nodes = "detectors", one_way = true},
  {at_s = 30, action = "trip", contingencies = [0]},
])"));
  const auto& episode = run.records["episodes"].at(0);
  ASSERT_GT(episode.at("version"), 0);
  EXPECT_KNOWN_BUG(!episode.at("entry_feeders").empty());
}

}  // namespace
}  // namespace ras::sim::deterministic
