// An event whose table takes over from the one that shed for an earlier event.

#include <set>

#include "tests/deterministic/small_scenario.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim::deterministic {
namespace {

double sum_shed_mw(SimulatedRun& run, std::string_view cause) {
  double total_mw = 0;
  for (const auto& command : run.records["breakers"]) {
    if (command.at("command") == "trip" && command.at("operated") == true &&
        command.at("cause").get<std::string>() == cause) {
      total_mw += command.at("load_mw").get<double>();
    }
  }
  return total_mw;
}

// The loss at 3.66 s is reported too late to trip. The next episode opens its targets as well.
TEST(Handover, MakeupWaitsForTheNextEpisodeThatCommandedItsTargets) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 9
seed = 72000443
step = [
  {at_s = 1.985, action = "trip", contingencies = [9]},
  {at_s = 2.246, action = "pause", nodes = ["detector:2", "detector:3"]},
  {at_s = 2.857, action = "trip", contingencies = [7]},
  {at_s = 3.429, action = "trip", contingencies = [6]},
  {at_s = 3.66, action = "trip", contingencies = [3]},
  {at_s = 4.505, action = "trip", contingencies = [0]},
  {at_s = 4.58, action = "resume", nodes = "down"},
])");
  EXPECT_GT(sum_shed_mw(run, "table"), 300);
  EXPECT_EQ(run.findings.rules["P5 upper bound"].violated, 0);
}

// The controllers hear neither the loss nor its zone before the snapshot at 2.6 s, and the
// frequency does not show it yet. A table of that snapshot would grant the headroom again.
TEST(Handover, TableGrantsNoHeadroomThatAnUnheardLossHasUsed) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 9
step = [
  {at_s = 2.55, action = "partition", nodes = ["detectors", "zone:0"], from = ["controllers"], one_way = true},
  {at_s = 2.57, action = "trip", contingencies = [2]},
  {at_s = 3.2, action = "heal"},
  {at_s = 4.3, action = "trip", contingencies = [3]},
])");
  const auto& episode = run.records["episodes"].back();
  const double lost_mw = episode.at("event_powers_kw").back().get<double>() / 1000;
  double shed_mw = 0;
  for (const auto& command : run.records["breakers"]) {
    if (command.at("operated") == true && command.at("event_id") == "3-1") {
      shed_mw += command.at("load_mw").get<double>();
    }
  }
  ASSERT_GT(lost_mw, 50);
  EXPECT_GE(shed_mw, 0.75 * lost_mw);
  for (const auto& sample : run.records["frequency"]) {
    ASSERT_GT(sample.at("frequency_hz").get<double>(), 49.0);
  }
}

// The frequency still falls after the snapshot at 2.6 s, but for a loss that the controllers know.
TEST(Handover, SupplyThatIsBrieflyUnheardAfterAKnownLossCostsNoTable) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 7
step = [
  {at_s = 2.2, action = "trip", contingencies = [3]},
  {at_s = 2.4, action = "partition", nodes = ["detectors", "zone:0"], from = ["controllers"], one_way = true},
  {at_s = 3.1, action = "heal"},
])");
  const auto lost_at_us = run.records["detections"].front().at("time_us").get<std::int64_t>();
  EXPECT_TRUE(std::ranges::any_of(run.records["versions"], [&](const nlohmann::json& version) {
    const std::int64_t delay_us = version.at("time_us").get<std::int64_t>() - lost_at_us;
    return delay_us > 0 && delay_us < 2'000'000;
  }));
}

// The first loss is 10 ms after a snapshot. The restarted site and substations must ask for it, or
// they give the second loss the headroom again.
TEST(Handover, RestartedZoneKnowsTheLossThatIsStillOpen) {
  for (const auto& [restart_s, nodes] : {std::pair(3.2, R"("zone:0")"),
                                         {2.85, R"("substations", "detectors")"},
                                         {4.0, R"("substations", "detectors")"}}) {
    SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 9
seed = 6
step = [
  {{at_s = 2.61, action = "trip", contingencies = [2]}},
  {{at_s = {}, action = "restart", nodes = [{}]}},
  {{at_s = 4.73, action = "trip", contingencies = [4]}},
])",
                                                           restart_s, nodes));
    const double entry_mw = run.records["episodes"].back().at("entry_mw");
    EXPECT_NEAR(sum_shed_mw(run, "table"), entry_mw, 0.05 * entry_mw) << restart_s;
  }
}

// The load has fallen since the first table, so a make-up completes its entry. The next table has
// the lower loads, so the line's detector tops the same shed up too. The line needs no relief.
TEST(Handover, TopUpCountsTheMakeupOfTheCarriedEvents) {
  SimulatedRun run = simulate_small_scenario(R"(
duration_s = 11
seed = 5
step = [
  {at_s = 3.36, action = "step_load", percent = -15},
  {at_s = 3.57, action = "trip", contingencies = [5]},
  {at_s = 4.8, action = "trip", contingencies = [0]},
  {at_s = 6.97, action = "trip", contingencies = [8]},
])");
  const auto& episodes = run.records["episodes"];
  ASSERT_EQ(episodes.at(0).at("event_ids").size(), 2) << "both losses must use the first table";
  ASSERT_EQ(episodes.at(1).at("prefix_feeders").front(), episodes[1].at("prefix_feeders").back());
  const double entry_mw = episodes[0].at("entry_mw");
  EXPECT_LE(sum_shed_mw(run, "table") + sum_shed_mw(run, "makeup"), 1.05 * entry_mw);
}

// The first table after a partition has its snapshot before the loss at 17.03 s, for which the
// local default sheds 73 MW. The table takes that loss to have shed only its own, smaller entry.
SimulatedRun simulate_handover_from_default(std::string_view next_contingencies) {
  return simulate_small_scenario(fmt::format(R"(
duration_s = 24
seed = 3
step = [
  {{at_s = 0.5, action = "partition", nodes = ["controllers"], from = ["substations", "detectors"], one_way = true}},
  {{at_s = 1, action = "trip", contingencies = [5]}},
  {{at_s = 4, action = "close_by_hand"}},
  {{at_s = 17.03, action = "trip", contingencies = [4]}},
  {{at_s = 17.3, action = "heal"}},
  {{at_s = 19.4, action = "trip", contingencies = [{}]}},
])",
                                             next_contingencies));
}

TEST(Handover, OverloadThatTheLocalDefaultHasLeftIsRelievedOrAlarmed) {
  SimulatedRun run = simulate_handover_from_default("7, 8");
  const double loading_percent = run.records["physics"].at(1).at("max_loading_percent");
  EXPECT_LE(loading_percent, 105);
  EXPECT_EQ(has_raised_alarm(run, "overload_unrelieved"), loading_percent > 100);
  EXPECT_EQ(run.findings.rules["P5 relief bound"].violated, 0);
}

TEST(Handover, TableCountsWhatTheLocalDefaultShedAfterItsSnapshot) {
  SimulatedRun run = simulate_handover_from_default("3");
  const auto& episodes = run.records["episodes"];
  ASSERT_EQ(episodes.back().at("event_ids").size(), 2);
  const double entry_mw = episodes.back().at("entry_mw");
  const double table_mw = sum_shed_mw(run, "table") - episodes[0].at("tripped_mw").get<double>();
  constexpr double max_feeder_mw = 30;
  EXPECT_KNOWN_BUG(sum_shed_mw(run, "default") + table_mw <= entry_mw + max_feeder_mw);
}

// A substation that restarts must fetch the table on which a carried event was shed. Otherwise
// it does not know that the detector's top-up has replaced that event's feeders.
TEST(Handover, RestartedSubstationSelectsTheSameFeedersAsARunningOne) {
  const auto list_tripped_feeders = [](std::string_view step) {
    SimulatedRun run = simulate_small_scenario(fmt::format(R"(
duration_s = 11
seed = 6
step = [
  {{at_s = 1.9, action = "trip", contingencies = [6, 2, 7, 3], offsets_ms = [0, 500, 590, 1080]}},
  {{at_s = 3.3, action = "kill", nodes = "controllers"}},
  {{at_s = 4.2, action = "close_by_hand"}},
  {}
  {{at_s = 7.3, action = "trip", contingencies = [4]}},
])",
                                                           step));
    return run.records["episodes"].at(1).at("tripped_feeders").get<std::set<FeederId>>();
  };
  EXPECT_EQ(list_tripped_feeders(R"({at_s = 5, action = "restart", nodes = "substations"},)"),
            list_tripped_feeders(""));
}

}  // namespace
}  // namespace ras::sim::deterministic
