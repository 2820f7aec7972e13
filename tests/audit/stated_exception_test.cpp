// Each exception applies only with its own evidence.

#include "sim/audit/episode_analysis.hpp"
#include "tests/audit/recorded_run.hpp"

namespace ras::sim {
namespace {

using testing::ElementsAre;

class StatedExceptionTest : public RecordedRunTest {
 protected:
  void cut_off_substation(int substation) {
    change_records("paths", {{"substation", substation}}, {{"floor_us", nullptr}});
    fail_target(substation, "unreachable");
  }

  void add_second_version() {
    add_version(4000, 8, "cc");
    tables_["8"] = make_example_table();
  }
};

TEST_F(StatedExceptionTest, UnreachableTargetMustBeReported) {
  cut_off_substation(3);
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  erase_records("reports", {{"feeder", 3}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P3"));
}

TEST_F(StatedExceptionTest, ShortfallNeedsMakeupOrAnAlarm) {
  cut_off_substation(0);
  cut_off_substation(3);
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
  add_alarm(6000, "controller:1", "shed_incomplete", "1-1");
  EXPECT_THAT(list_violated_promises(), ElementsAre());

  records_["alarms"].clear();
  add_trip(5700, 4, "1-1", {{"cause", "makeup"}});
  records_["episodes"][0]["tripped_feeders"].push_back(4);
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(StatedExceptionTest, UnderfrequencyTripsCoverAShortfallOnlyDuringTheEpisode) {
  cut_off_substation(0);
  cut_off_substation(3);
  add_trip(5600, 0, "", {{"event_id", nullptr}, {"cause", "underfrequency"}, {"version", 0}});
  change_records("frequency", json::object(), {{"frequency_hz", 48.5}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  change_records("breakers", {{"feeder", 0}}, {{"time_us", 8'000'000}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
}

TEST_F(StatedExceptionTest, AlarmMustNameTheEpisode) {
  cut_off_substation(0);
  cut_off_substation(3);
  add_alarm(6000, "controller:1", "shed_incomplete", "2-1");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
}

TEST_F(StatedExceptionTest, AlarmDoesNotReplaceTheMakeupForJammedBreakers) {
  for (const auto& [feeder, id] : {std::pair{0, "0-1"}, {3, "1-1"}}) {
    fail_target(feeder, "breaker_failed");
    add_trip(5084, feeder, id, {{"operated", false}});
  }
  add_alarm(6000, "controller:1", "shed_incomplete", "1-1");
  description_["end_time_us"] = 11'000'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
  add_trip(5700, 5, "1-1", {{"cause", "makeup"}, {"operated", false}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(StatedExceptionTest, AlarmDoesNotExcuseAShortfallWithEveryTargetOpen) {
  add_alarm(6000, "controller:1", "shed_incomplete", "1-1");
  change_records("breakers", json::object(), {{"load_mw", 1}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
}

TEST_F(StatedExceptionTest, JammedBreakerWasCommandedOnTime) {
  fail_target(3, "breaker_failed");
  add_trip(5084, 3, "1-1", {{"operated", false}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(StatedExceptionTest, FeederWasOpenAlready) {
  change_records("frequency", {{"time_us", 1'000'000}}, {{"frequency_hz", 48.5}});
  change_records("breakers", {{"feeder", 3}},
                 {{"time_us", 1'100'000}, {"event_id", nullptr}, {"cause", "underfrequency"}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  EXPECT_EQ(summary_["events"][0]["episode_entry_mw"], 30);
}

TEST_F(StatedExceptionTest, LabelledDefaultTripsAreBoundedByADefaultOfTheRun) {
  add_alarm(4000, "substation:4", "degraded");
  add_trip(5040, 4, "0-1", {{"version", 0}, {"cause", "default"}, {"load_mw", 30}});
  records_["episodes"][0]["tripped_feeders"].push_back(4);
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  tables_["0.replaced"] = make_example_table();
  tables_["0.replaced"]["zones"][0]["constraints"][0]["feeders"][0]["feeder"] = 4;
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(StatedExceptionTest, DefaultMayShedLessThanNominalOnlyIfItsTargetsOpen) {
  records_["episodes"][0]["version"] = 0;
  change_records("breakers", json::object(),
                 {{"version", 0}, {"cause", "default"}, {"load_mw", 1}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  cut_off_substation(0);
  cut_off_substation(3);
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
}

TEST_F(StatedExceptionTest, MixedVersionsNeedAPartitionAndAnAlarm) {
  add_second_version();
  change_records("breakers", {{"feeder", 3}}, {{"version", 8}});
  add_alarm(5500, "controller:0", "mixed_versions", "0-1");
  add_step(4000, "partition", {{"nodes", {"controller:2"}}, {"from", {"detector:0"}}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
  add_step(4000, "partition", {{"nodes", {"substation:3"}}, {"from", {"detector:0"}}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["alarms"].clear();
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
}

TEST_F(StatedExceptionTest, SideWithAnotherVersionMustStillShedOnTime) {
  add_second_version();
  add_step(4000, "partition", {{"nodes", {"substation:3"}}, {"from", {"detector:0"}}});
  add_alarm(5500, "controller:0", "mixed_versions", "0-1");
  change_records("reports", {{"feeder", 3}}, {{"time_us", 5'190'000}});
  change_records("breakers", {{"feeder", 3}}, {{"version", 8}, {"time_us", 5'160'000}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
}

TEST_F(StatedExceptionTest, MissIsExcusedOnlyOutsideTheLossEnvelope) {
  fail_target(3, "unreachable");
  description_["network"]["loss_percent"] = 20;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
  add_step(1000, "set_network", {{"loss_burst_ms", 100}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(StatedExceptionTest, ControllerThatIsNotReachedReportsFromConfirmations) {
  erase_records("reports", {{"controller", 1}});
  change_records("reports", {{"controller", 2}}, {{"time_us", 5'300'000}});
  add_step(1000, "kill", {{"nodes", {"controller:1"}}});
  add_step(1000, "partition", json::parse(R"({"nodes": ["controller:2"],
      "from": ["detector:0", "detector:1"], "one_way": true})"));
  EXPECT_THAT(list_violated_promises(), ElementsAre("P3"));
  records_["steps"].back()["one_way"] = false;
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  erase_records("reports", {{"controller", 2}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P3"));
}

TEST_F(StatedExceptionTest, RestartedControllerMustReportOnceItHasStarted) {
  erase_records("reports", {{"controller", 1}});
  add_step(4500, "restart", {{"nodes", {"controller:1"}}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["steps"].back()["time_us"] = 3'900'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P3"));
}

TEST_F(StatedExceptionTest, InsecureCaseWasAlarmedByTheTable) {
  records_["physics"][0]["max_loading_percent"] = 130;
  tables_["7"]["details"]["alarmed_cases"] = {{1}};
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(StatedExceptionTest, OutdatedTableNeedsAChangeAndAnEarlierAlarm) {
  records_["physics"][0]["max_loading_percent"] = 130;
  add_alarm(4900, "controller:0", "table_outdated");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  add_step(4500, "step_load");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["alarms"].back()["time_us"] = 5'050'001;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

TEST_F(StatedExceptionTest, EventThatReachesNobodyNeedsAnEarlierAlarm) {
  records_["physics"].push_back(json::parse(R"({"event_ids": ["2-1"], "min_frequency_hz": 48.4,
      "max_loading_percent": 97.0})"));
  add_step(7000, "kill", {{"nodes", {"detector:0", "detector:1"}}});
  add_record("detections", 8000, {{"event_id", "2-1"}, {"contingency", 2}});
  for (int substation = 0; substation < 6; ++substation) {
    add_record("paths", 0,
               {{"event_id", "2-1"}, {"substation", substation}, {"floor_us", nullptr}});
  }
  add_alarm(8001, "controller:0", "detector_site_lost", "zone:0");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  add_alarm(7999, "controller:1", "detector_site_lost", "zone:0");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST(LossEnvelopeTest, ToleratesOnlyAPlausibleNumberOfLosses) {
  EXPECT_EQ(audit::count_tolerated_losses(0), 0);
  EXPECT_EQ(audit::count_tolerated_losses(9e-6), 0);
  EXPECT_EQ(audit::count_tolerated_losses(1e-3), 1);
  EXPECT_EQ(audit::count_tolerated_losses(1), 8);
  EXPECT_NEAR(audit::count_tolerated_losses(1000), 1138, 2);
}

}  // namespace
}  // namespace ras::sim
