#include "sim/scenario/scenario.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "base/errors.hpp"

namespace ras::sim {
namespace {

using testing::HasSubstr;

Scenario parse_text(const std::string& text) {
  const std::string path = fmt::format("{}/{}-scenario.toml", testing::TempDir(), getpid());
  std::ofstream(path) << text;
  const std::unique_ptr<const char, int (*)(const char*)> remover(path.c_str(), unlink);
  return load_scenario(path);
}

std::string get_error(const std::string& text) {
  GridModel grid;
  grid.zones.resize(2);
  grid.substations.resize(4);
  grid.feeders.resize(8);
  grid.contingencies.resize(3);
  try {
    for (const Step& step : parse_text(text).steps) {
      check_step_ids(step, grid, 5);
    }
  } catch (const InputError& error) {
    return error.what();
  }
  return "no error";
}

/// The keys start on line 4.
std::string make_step(const std::string& keys) {
  return "duration_s = 9\n[[step]]\nat_s = 1\n" + keys;
}

TEST(Scenario, DefaultsAreTheRatedLoad) {
  const Scenario scenario = parse_text("duration_s = 30");
  EXPECT_EQ(scenario.duration, 30s);
  EXPECT_EQ(scenario.grid_size.substation_count, 1200);
  EXPECT_EQ(scenario.controller_count, 5);
  EXPECT_EQ(scenario.telemetry_per_s, 60'000);
  EXPECT_EQ(scenario.network, NetworkSettings{});
  EXPECT_TRUE(scenario.has_multicast_throughout());
}

TEST(Scenario, SortsStepsByTimeAndKeepsTheFileOrderOfTies) {
  const Scenario scenario = parse_text(R"(duration_s = 9
    step = [{at_s = 5, action = "heal"}, {at_s = 2.5, action = "restore"},
            {at_s = 2.5, action = "set_network", multicast = false}])");
  ASSERT_EQ(scenario.steps.size(), 3);
  EXPECT_EQ(scenario.steps[0].time, 2500ms);
  EXPECT_EQ(scenario.steps[0].keys["action"], "restore");
  EXPECT_EQ(scenario.steps[2].keys["action"], "heal");
  EXPECT_FALSE(scenario.has_multicast_throughout());
}

TEST(Scenario, SetNetworkChangesOnlyTheGivenKeys) {
  NetworkSettings settings{.loss_percent = 7};
  const Step step = parse_text(make_step("action = 'set_network'\ndelay_ms = [80, 80]")).steps[0];
  std::get<action::SetNetwork>(step.action).apply_to(settings);
  EXPECT_EQ(settings, (NetworkSettings{.min_delay_ms = 80, .loss_percent = 7}));
}

TEST(Scenario, OffsetOfSkewClockIsNotAnAlignmentOffset) {
  const Step step = parse_text(make_step("action = 'skew_clock'\nnodes = 'all'\n"
                                         "offset_ms = -37000\nalign = 'table_push'"))
                        .steps[0];
  EXPECT_EQ(std::get<action::SkewClock>(step.action).offset, -37s);
  EXPECT_EQ(step.alignment_offset, 0s);
}

TEST(Scenario, ErrorsNameTheLineAndTheKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"seed = 1", ":1: the file lacks the required key 'duration_s'"},
      {"duration_s = 0", ":1: duration_s must be more than 0"},
      {"duration_s = nan", ":1: duration_s is nan"},
      {"duration_s = 1\n[grid]\nzonez = 3", ":3: unknown key 'zonez'"},
      {"duration_s = 1\n[network]\n'' = 0", ":3: unknown key ''"},
      {"duration_s = 1\n[grid]\ncase = 'absent.m'", ":3: case names"},
      {"duration_s = 1\n[network]\ndelay_ms = [80, 5]", ":3: delay_ms is 5"},
      {"duration_s = 1\n[[step]]\nat_s = 2\naction = 'heal'", ":3: at_s is later"},
      {make_step("action = 'explode'"), ":4: action is 'explode'"},
      {make_step("action = 'heal'\nnodes = 'all'"), ":5: unknown key 'nodes'"},
      {make_step("action = 'kill'"), ":2: step lacks the required key 'nodes'"},
      {make_step("action = 'kill'\nnodes = 'zone:x'"), ":5: nodes has the unknown selector"},
      {make_step("action = 'kill'\nnodes = ['zone:2']"), ":5: nodes has the ID 2"},
      {make_step("action = 'kill'\nnodes = 'controller:5'"), ":5: nodes has the ID 5"},
      {make_step("action = 'kill'\nnodes = 'targets:5%'"), "needs a later trip"},
      {make_step("action = 'trip'"), "needs either 'contingencies' or 'select'"},
      {make_step("action = 'trip'\ncontingencies = [3]"), ":5: contingencies has the ID 3"},
      {make_step("action = 'trip'\nselect = 'previous'"), ":5: select = \"previous\" needs"},
      {make_step("action = 'trip'\nselect = 'random'\noffsets_ms = [0, 5]"), ":6: offsets_ms has"},
      {make_step("action = 'heal'\noffset_ms = 5"), ":5: offset_ms needs 'align'"},
      {make_step("action = 'heal'\nalign = 'table_switch'\noffset_ms = -501"), ":6: offset_ms is"},
      {make_step("action = 'restart'\nnodes = 'all'\ndisk = 'old'"), "earlier snapshot_disk"},
      {make_step("action = 'trip'\nselect = 'random'\nmode = 'far'"), ":6: mode is 'far'"},
      {make_step("action = 'fail_relay'\ncontingencies = [0]\nrelay = 6"), ":6: relay is 6"},
      {make_step("action = 'test_breaker'\ncontingencies = [3]"), ":5: contingencies has the ID 3"},
      {make_step("action = 'jam_breakers'\nfeeders = [8]"), ":5: feeders has the ID 8"},
      {make_step("action = 'jam_breakers'\nunits = [99]"), ":5: units has the ID 99"},
      {"duration_s = 1\n[grid]\ntrippable_units = 'some'", R"(:3: trippable_units must be "none")"},
      {"duration_s = 1\n[grid]\nmax_generation_trip_mw = -1", ":3: max_generation_trip_mw is -1"},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(get_error(text), HasSubstr(expected)) << text;
  }
}

}  // namespace
}  // namespace ras::sim
