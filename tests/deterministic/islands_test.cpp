// Contingency 10 is the tie of an area of 270 MW. 11 and 12 are units there, and 13 and 14 are the
// circuits to its last two substations.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "grid/grid_file.hpp"
#include "sim/deterministic/simulation.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/known_bugs.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::sim::deterministic {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr SubstationId first_area_substation = 20;

struct IslandRun {
  /// By cause.
  std::map<std::string, double> area_mw;
  std::map<std::string, double> main_mw;
  SimulatedRun run;

  const audit::PhysicalOutcome& get_outcome() const { return run.findings.physical_outcome; }
};

/// The tie trips at 3 s.
IslandRun simulate_island(int import_percent, int duration_s, std::string_view steps = "") {
  IslandRun result{
      .run = simulate_scenario(parse_scenario(fmt::format(R"(
duration_s = {}
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10, area_import_percent = {}}}
system = {{controllers = 3, telemetry_per_s = 1500}}
step = [{{at_s = 3, action = "trip", contingencies = [10]}}, {}])",
                                                          duration_s, import_percent, steps)))};
  EXPECT_THAT(result.run.findings.violations, IsEmpty());
  for (const auto& command : result.run.records["breakers"]) {
    if (command.at("operated") == true && command.at("command") == "trip") {
      (command.at("substation") >= first_area_substation ? result.area_mw
                                                         : result.main_mw)[command.at("cause")] +=
          command.at("load_mw").get<double>();
    }
  }
  return result;
}

// The main grid is large enough to absorb the loss of its export.
TEST(Islands, AreaThatLosesNearlyAllOfItsSupplyCollapsesAndCountsAsInsecure) {
  SimulatedRun run = simulate_scenario(parse_scenario(R"(
duration_s = 6
grid = {substations = 20, zones = 2, feeders = 600, contingencies = 10, area_import_percent = 95}
system = {controllers = 3, telemetry_per_s = 1500}
step = [{at_s = 2, action = "trip", contingencies = [10]}])"));
  EXPECT_THAT(run.findings.violations, IsEmpty());
  const auto& episode = run.records["physics"].at(0);
  EXPECT_EQ(episode.at("islands").at(0).at("min_frequency_hz"), 47.5);
  EXPECT_GT(episode.at("min_frequency_hz"), 49.9);
  EXPECT_EQ(run.findings.physical_outcome.episodes.underfrequency, 1);
}

TEST(Islands, AreaWithADeficitShedsOnItsOwnFrequency) {
  IslandRun result = simulate_island(15, 15);
  EXPECT_GT(result.area_mw["frequency_loop"], 0);
  EXPECT_THAT(result.main_mw, IsEmpty());
  const auto& island = result.run.records["physics"].at(0).at("islands").at(0);
  EXPECT_THAT(island.at("min_frequency_hz").get<double>(),
              testing::AllOf(testing::Gt(48.5), testing::Lt(49.5)));
}

TEST(Islands, TableProtectsAnIslandThatExistsAgainstItsOwnLosses) {
  for (const char* const contingencies : {"11", "13", "11, 12", "12, 13", "11, 12, 14"}) {
    SCOPED_TRACE(contingencies);
    IslandRun result = simulate_island(
        2, 21,
        fmt::format(R"({{at_s = 14, action = "trip", contingencies = [{}]}})", contingencies));
    EXPECT_THAT(result.area_mw, ElementsAre(Key("table")));
    EXPECT_THAT(result.main_mw, IsEmpty());
    EXPECT_TRUE(result.get_outcome().is_secure());
  }
}

TEST(Islands, LossJustAfterTheSeparationIsShedForOnTheIsland) {
  IslandRun result =
      simulate_island(2, 8, R"({at_s = 3.5, action = "trip", contingencies = [11]})");
  EXPECT_THAT(result.main_mw, IsEmpty());
  EXPECT_KNOWN_BUG(result.area_mw.contains("table"));
}

TEST(Islands, LossesOnTwoIslandsAreEachShedForOnTheirOwn) {
  const auto simulate_losses = [](std::string_view contingencies) {
    return simulate_island(
        2, 21,
        fmt::format(R"({{at_s = 14, action = "trip", contingencies = [{}]}})", contingencies));
  };
  IslandRun both = simulate_losses("0, 11");
  EXPECT_NEAR(both.main_mw["table"], simulate_losses("0").main_mw["table"], 0.1);
  EXPECT_NEAR(both.area_mw["table"], simulate_losses("11").area_mw["table"], 0.1);
  EXPECT_TRUE(both.get_outcome().is_secure());
}

// The island runs 0.4 Hz low, which leaves it no headroom. The main island keeps its own.
TEST(Islands, EachIslandsHeadroomFollowsItsOwnFrequency) {
  const auto simulate_losses = [](int import_percent) {
    return simulate_island(import_percent, 21,
                           R"({at_s = 14, action = "trip", contingencies = [0, 12]})");
  };
  IslandRun balanced = simulate_losses(0);
  IslandRun low = simulate_losses(5);
  EXPECT_GT(low.area_mw["table"], balanced.area_mw["table"] + 5);
  EXPECT_NEAR(low.main_mw["table"], balanced.main_mw["table"], 0.1 * balanced.main_mw["table"]);
  EXPECT_TRUE(low.get_outcome().is_secure());
}

TEST(Islands, MainIslandReplacesNoFailedTargetOfAnother) {
  IslandRun result = simulate_island(2, 21, R"(
{at_s = 12, action = "jam_breakers", percent = 100},
{at_s = 14, action = "trip", contingencies = [11]})");
  ASSERT_THAT(result.run.records["breakers"], testing::Not(IsEmpty()));
  for (const auto& command : result.run.records["breakers"]) {
    EXPECT_GE(command.at("substation"), first_area_substation) << command;
  }
}

// The area has no tie here, so its first unit is contingency 10.
TEST(Islands, RestorationClosesOnlyTheFeedersOfTheMainIsland) {
  GridModel model = generate_grid({20, 2, 100, 10, 0, 0, 0.0}, 1);
  model.branches[model.contingencies[10].element].is_in_service = false;
  model.contingencies.erase(model.contingencies.begin() + 10);
  const TemporaryDirectory directory;
  save_grid(model, directory.get_path() / "grid.json");
  SimulatedRun run = simulate_scenario(parse_scenario(fmt::format(R"(
duration_s = 25
grid = {{case = "{}/grid.json"}}
system = {{controllers = 3, telemetry_per_s = 1500}}
step = [{{at_s = 3, action = "trip", contingencies = [2, 10]}}, {{at_s = 7, action = "restore"}}])",
                                                                  directory.get_path().string())));
  std::map<std::string, std::set<bool>> is_in_area;
  for (const auto& command : run.records["breakers"]) {
    is_in_area[command.at("command")].insert(command.at("substation") >= first_area_substation);
  }
  EXPECT_THAT(is_in_area["trip"], ElementsAre(false, true));
  EXPECT_THAT(is_in_area["close"], ElementsAre(false));
}

// The area follows substation 59, and is in zone 5, which is shed first. 20 is its tie.
TEST(Islands, RosterOpensNoFeederOfAnotherIsland) {
  SimulatedRun run = simulate_scenario(parse_scenario(R"(
duration_s = 31
grid = {substations = 60, zones = 6, feeders = 300, contingencies = 20, area_import_percent = 15}
system = {controllers = 3, telemetry_per_s = 1000}
step = [
  {at_s = 1, action = "set_settings", zone_priorities = "reverse"},
  {at_s = 5, action = "trip", contingencies = [20]},
  {at_s = 15, action = "partition", nodes = ["zone:0", "zone:1", "zone:3", "controllers"]},
  {at_s = 28, action = "trip", contingencies = [0]},
])"));
  EXPECT_THAT(run.findings.violations, IsEmpty());
  ASSERT_THAT(run.records["breakers"], testing::Not(IsEmpty()));
  for (const auto& command : run.records["breakers"]) {
    EXPECT_TRUE(command.at("cause") != "default" || command.at("substation") < 60) << command;
  }
}

TEST(Islands, LocalDefaultShedsOnTheMainIslandOnlyForItsOwnLosses) {
  const auto simulate_losses = [](std::string_view contingencies) {
    return simulate_island(2, 38,
                           fmt::format(R"(
{{at_s = 10, action = "kill", nodes = "controllers"}},
{{at_s = 22, action = "trip", contingencies = [0]}},
{{at_s = 30, action = "trip", contingencies = [{}]}})",
                                       contingencies));
  };
  IslandRun result = simulate_losses("11");
  EXPECT_FALSE(result.area_mw.contains("default"));
  EXPECT_NEAR(result.main_mw["default"], simulate_losses("13").main_mw["default"], 0.1);
}

}  // namespace
}  // namespace ras::sim::deterministic
