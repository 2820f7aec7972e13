#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "sim/deterministic/simulation.hpp"

namespace ras::sim::deterministic {
namespace {

TEST(Restoration, LossJustBeforeARecloseLeavesNoOverload) {
  auto result = simulate_scenario(parse_scenario(R"(
duration_s = 14
grid = {substations = 60, zones = 6, feeders = 300, contingencies = 20}
system = {telemetry_per_s = 1500}
step = [
  {at_s = 1, action = "trip", contingencies = [0]},
  {at_s = 5, action = "restore"},
  {at_s = 7.995, action = "trip", contingencies = [8]},
])"));
  const double loading_percent = result.records["frequency"].back().at("max_loading_percent");
  EXPECT_LE(loading_percent, 100);
  EXPECT_THAT(result.findings.violations, testing::IsEmpty());
}

TEST(Restoration, OneAcceptedRequestClosesEveryFeederDespitePacketLoss) {
  // The steps take about 23 s, and the end of the run would end the restoration.
  auto result = simulate_scenario(parse_scenario(R"(
duration_s = 45
grid = {substations = 60, zones = 6, feeders = 300, contingencies = 20}
system = {telemetry_per_s = 1500}
step = [
  {at_s = 1, action = "trip", contingencies = [0]},
  {at_s = 5, action = "restore", repeat = false},
  {at_s = 5, action = "set_network", loss_percent = 20},
])"));
  std::map<std::string, int> counts;
  for (const auto& command : result.records["breakers"]) {
    counts[command.at("command")] += command.at("operated") == true ? 1 : 0;
  }
  EXPECT_GT(counts["trip"], 0);
  EXPECT_EQ(counts["close"], counts["trip"]);
  // The loss of packets can add a step or two.
  EXPECT_LT(result.records["breakers"].back().at("time_us").get<std::int64_t>() -
                result.records["steps"].at(1).at("time_us").get<std::int64_t>(),
            28'000'000);
}

TEST(Restoration, OperationCountersProveTheTripsAfterACrashOfEverySubstation) {
  auto result = simulate_scenario(parse_scenario(R"(
grid = {substations = 20, zones = 2, feeders = 100, contingencies = 10}
system = {controllers = 3, telemetry_per_s = 1000}
duration_s = 180
step = [
  {at_s = 1, action = "trip", contingencies = [0]},
  {at_s = 3, action = "kill", nodes = ["substations"]},
  {at_s = 5, action = "restart", nodes = ["substations"]},
  {at_s = 12, action = "restore", repeat = false},
])"));
  std::map<std::string, int> counts;
  for (const auto& command : result.records["breakers"]) {
    counts[command.at("command")] += command.at("operated") == true ? 1 : 0;
  }
  EXPECT_GT(counts["trip"], 0);
  EXPECT_EQ(counts["close"], counts["trip"]);
}

// The first position after the restart is open, as it would be after a crew's opening.
TEST(Restoration, TripBeforeTheFirstPositionAfterARestartIsRestoredOnlyOnAConfirmation) {
  for (const bool is_confirmed : {false, true}) {
    auto result = simulate_scenario(parse_scenario(fmt::format(R"(
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10}}
system = {{controllers = 3, telemetry_per_s = 1000}}
duration_s = 180
step = [
  {{at_s = 1, action = "trip", contingencies = [0]}},
  {{at_s = 3, action = "snapshot_disk", nodes = ["substation:0"]}},
  {{at_s = 5, action = "close_by_hand"}},
  {{at_s = 10, action = "kill", nodes = ["substation:0"]}},
  {{at_s = 11.1, action = "trip", contingencies = [0]}},
  {{at_s = 11.15, action = "restart", nodes = ["substation:0"], disk = "old"}},
  {{at_s = 18, action = "restore", repeat = {}}},
])",
                                                               is_confirmed)));
    std::map<FeederId, nlohmann::json> last_operations;
    // The first event's feeders were closed by hand, which leaves no record.
    const auto first_event = result.records["breakers"].front().at("event_id");
    for (const auto& command : result.records["breakers"]) {
      if (command.at("operated") == true &&
          command.value("event_id", nlohmann::json{}) != first_event) {
        last_operations[command.at("feeder")] = command;
      }
    }
    std::set<SubstationId> open_substations;
    for (const auto& [feeder, command] : last_operations) {
      if (command.at("command") == "trip") {
        open_substations.insert(command.at("substation").get<SubstationId>());
      }
    }
    EXPECT_EQ(open_substations, is_confirmed ? std::set<SubstationId>{} : std::set{0U});
  }
}

TEST(Restoration, TripJustAfterARestartOnAnOldJournalIsStored) {
  auto result = simulate_scenario(parse_scenario(R"(
grid = {substations = 20, zones = 2, feeders = 100, contingencies = 10}
system = {controllers = 3, telemetry_per_s = 1000}
duration_s = 16
step = [
  {at_s = 1, action = "trip", contingencies = [0]},
  {at_s = 3, action = "snapshot_disk", nodes = ["substation:0"]},
  {at_s = 5, action = "close_by_hand"},
  {at_s = 10, action = "kill", nodes = ["substation:0"]},
  {at_s = 11.1, action = "trip", contingencies = [0]},
  {at_s = 11.15, action = "restart", nodes = ["substation:0"], disk = "old"},
])"));
  EXPECT_GT(result.findings.rules["P7 complete history"].checked, 0);
  EXPECT_THAT(result.findings.violations, testing::IsEmpty());
}

}  // namespace
}  // namespace ras::sim::deterministic
