// An insecure grid is excused only by what a table stated before the loss, or by the ground truth.

#include "tests/audit/recorded_run.hpp"

namespace ras::sim {
namespace {

using testing::ElementsAre;

class InsecureGridTest : public RecordedRunTest {};

TEST_F(InsecureGridTest, TableThatGivesUpAReachableSubstationIsNotExcusedByItsAlarm) {
  records_["physics"][0]["max_loading_percent"] = 130;
  tables_["7"]["details"]["alarmed_cases"] = {{1}};
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  add_step(
      1000, "partition",
      {{"nodes", {"substation:2"}}, {"from", {"controller:0", "controller:1", "controller:2"}}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

TEST_F(InsecureGridTest, BaseOverloadExcusesOnlyItsOwnBranchUpToItsLimit) {
  tables_["7"]["details"]["base_overloads"] = json::parse(R"([{"branch": 4, "limit_mw": 103}])");
  json& physics = records_["physics"][0];
  physics.update(
      json::parse(R"({"max_loading_percent": 102, "overloads": [{"branch": 4, "flow_mw": 102}]})"));
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  physics["overloads"][0]["flow_mw"] = 104;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  physics["overloads"][0] = {{"branch", 5}, {"flow_mw", 102}};
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

TEST_F(InsecureGridTest, OutdatedTableNeedsAChangeOfTheGridSinceItsSnapshot) {
  records_["physics"][0]["max_loading_percent"] = 130;
  add_alarm(4900, "controller:0", "table_outdated");
  add_step(1000, "step_load");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  add_step(4500, "step_load");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(InsecureGridTest, RestorationExcusesOnlyADispatchThatItsTableCouldNotPredict) {
  records_["physics"][0]["max_loading_percent"] = 130;
  add_trip(4000, 4, "", {{"command", "close"}});
  records_["detections"][0]["power_mw"] = 40;
  json& details = tables_["7"]["details"];
  details["contingencies"] = json::parse(R"([{"flow_mw": 25, "armed_mw": 20, "required_mw": 15}])");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  details["reclosing_feeders"] = {4};
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["detections"][0]["power_mw"] = 26;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

TEST_F(InsecureGridTest, RecloseInFlightExcusesAnOverloadOnlyIfNoMakeupCouldBeOrdered) {
  records_["physics"][0]["max_loading_percent"] = 110;
  add_trip(5055, 4, "", {{"command", "close"}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  add_step(7000, "step_load");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(InsecureGridTest, DefaultsAlarmCountsOnlyWhereTheDefaultIsInUse) {
  // Event 0-1 has returned, so event 1-1 is a single.
  add_step(5040, "close_by_hand");
  records_["physics"].push_back(records_["physics"][0]);
  records_["physics"][0]["event_ids"] = {"0-1"};
  records_["physics"][1].update({{"event_ids", {"1-1"}}, {"max_loading_percent", 105}});
  tables_["0"] = json::parse(R"({"version": 0, "details": {"alarmed_cases": [[1]]}})");
  records_["steps"].erase(records_["steps"].begin());
  tables_.erase("7");
  change_records("breakers", json::object(), {{"version", 0}, {"cause", "default"}});
  const auto count_violations = [&] {
    list_violated_promises();
    return summary_["rules"]["P8 secure grid"]["violated"];
  };
  EXPECT_EQ(count_violations(), 1);
  add_alarm(4000, "substation:1", "degraded");
  EXPECT_EQ(count_violations(), 0);
  tables_["0"]["details"]["alarmed_cases"] = {{2}};
  EXPECT_EQ(count_violations(), 1);
}

TEST_F(InsecureGridTest, AlarmExcusesALowFrequencyOnlyIfTheTableStatedADeficit) {
  records_["physics"][0]["min_frequency_hz"] = 48.5;
  json& details = tables_["7"]["details"];
  details["alarmed_cases"] = {{1}};
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  details["cascade_limits"] = json::parse(
      R"({"loss_kw": [25, 20, 0], "response_permille": [0, 0, 0], "max_total_kw": [44]})");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(InsecureGridTest, AlarmOfAnotherLossExcusesNoCollapsedIsland) {
  tables_["7"]["details"]["alarmed_cases"] = {{0}, {1}};
  json& islands = records_["physics"][0]["islands"] = json::parse(R"([{"is_new": false,
      "is_energized": true, "min_frequency_hz": 49.5, "max_frequency_hz": 50}])");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  islands[0]["min_frequency_hz"] = 47.5;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

TEST_F(InsecureGridTest, UnverifiedOverloadMustBeAlarmedAndIsNoExcuseForANamedGroup) {
  records_["physics"][0]["max_loading_percent"] = 130;
  json& details = tables_["7"]["details"];
  details["max_verified_size"] = 1;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  add_alarm(6100, "controller:0", "entry_insecure");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  details["groups"] =
      json::parse(R"([{"contingencies": [0, 1], "entry": {"insecurity": "none"}}])");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

}  // namespace
}  // namespace ras::sim
