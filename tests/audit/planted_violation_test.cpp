// Each test damages a correct run in one way, and expects the audit to name the promise.

#include "tests/audit/recorded_run.hpp"
#include "tests/support/input_errors.hpp"

namespace ras::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

using PlantedViolationTest = RecordedRunTest;

TEST_F(PlantedViolationTest, CorrectRunPassesWithItsFigures) {
  description_["expect"] = {
      {"min_events", 2}, {"min_largest_event_trips", 2}, {"max_default_trips", 0}};
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  for (const auto& [name, result] : summary_["promises"].items()) {
    EXPECT_GT(result["checked"], 0) << name;
  }
  EXPECT_EQ(summary_["trip_latency_ms"],
            json({{"count", 3}, {"p50", 32}, {"p99", 34}, {"p999", 34}, {"max", 34}}));
  EXPECT_EQ(summary_["event_latency_ms"]["count"], 2);
  EXPECT_EQ(summary_["event_overhead_ms"]["max"], 4);
  EXPECT_EQ(summary_["report_latency_ms"]["count"], 9);
}

TEST_F(PlantedViolationTest, VersionStoredByAMinority) {
  erase_records("versions", {{"controller", 1}});
  change_records("versions", {{"controller", 2}}, {{"time_us", 6'000'000}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
}

TEST_F(PlantedViolationTest, VersionWithTwoCommittedContents) {
  add_version(3500, 7, "bb");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
}

TEST_F(PlantedViolationTest, ArchivedTableIsNotTheCommittedOne) {
  tables_["7"]["digest"] = "bb";
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
}

TEST_F(PlantedViolationTest, MixedVersions) {
  add_version(4000, 8, "cc");
  change_records("breakers", {{"feeder", 3}}, {{"version", 8}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
  EXPECT_THAT(result_.text, HasSubstr("on version 8"));
}

TEST_F(PlantedViolationTest, RecordedEntryIsNotTheRules) {
  records_["episodes"][0]["prefix_feeders"][0] = {0, 1};
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
}

TEST_F(PlantedViolationTest, OverlappingEventsInTwoEpisodes) {
  records_["episodes"] = json::parse(R"([
      {"event_ids": ["0-1"], "version": 7, "entry_feeders": [0], "entry_mw": 20,
       "prefix_feeders": [[0]], "tripped_feeders": [0]},
      {"event_ids": ["1-1"], "version": 7, "entry_feeders": [3], "entry_mw": 10,
       "prefix_feeders": [[3]], "tripped_feeders": [3]}])");
  erase_records("breakers", {{"feeder", 1}});
  erase_records("acknowledgements", {{"feeder", 1}});
  erase_records("reports", {{"feeder", 1}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1", "P2", "P3"));
}

TEST_F(PlantedViolationTest, TripOneMicrosecondLate) {
  change_records("reports", {{"feeder", 3}}, {{"time_us", 5'190'000}});
  change_records("breakers", {{"feeder", 3}}, {{"time_us", 5'150'000}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  change_records("breakers", {{"feeder", 3}}, {{"time_us", 5'150'001}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
  EXPECT_TRUE(summary_["has_only_timing_violations"]);
}

TEST_F(PlantedViolationTest, ReachableTargetIsNeverCommanded) {
  fail_target(3, "unreachable");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
  EXPECT_FALSE(summary_["has_only_timing_violations"]);
  EXPECT_THAT(result_.text,
              HasSubstr("1-1 at 5.050 s: feeder 3 at substation 3 was never commanded"));
}

TEST_F(PlantedViolationTest, TargetThatOnlyALaterLossOpensIsNeverCommanded) {
  fail_target(3, "unreachable");
  add_record("detections", 7000, {{"event_id", "1-2"}, {"contingency", 1}});
  add_trip(7020, 3, "1-2");
  list_violated_promises();
  EXPECT_THAT(result_.text,
              HasSubstr("1-1 at 5.050 s: feeder 3 at substation 3 was never commanded"));
}

TEST_F(PlantedViolationTest, LateReport) {
  change_records("reports", {{"feeder", 0}, {"controller", 2}}, {{"time_us", 5'150'001}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P3"));
}

TEST_F(PlantedViolationTest, NoReportsAtAll) {
  records_["reports"].clear();
  EXPECT_THAT(list_violated_promises(), ElementsAre("P3"));
  EXPECT_EQ(summary_["promises"]["P3"]["violated"], 9);
}

TEST_F(PlantedViolationTest, TargetStaysUnconfirmed) {
  change_records("reports", {{"feeder", 1}}, {{"status", "unconfirmed"}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P3"));
}

TEST_F(PlantedViolationTest, ClosedFeederIsReportedAsTripped) {
  add_reports(5100, 4, "0-1", "tripped");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P3"));
}

TEST_F(PlantedViolationTest, RecloseNeedsAnOverfrequencyAndAnExcusedSurplus) {
  add_trip(7000, 0, "", {{"command", "close"}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  change_records("frequency", {{"time_us", 6'900'000}}, {{"frequency_hz", 51.2}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P9"));
  add_step(4500, "step_load");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(PlantedViolationTest, HistoryNamesAVersionThatNoTripUsed) {
  add_version(4000, 8, "cc");
  records_["episodes"][0]["version"] = 8;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
}

TEST_F(PlantedViolationTest, EventStatesAManualShedThatNobodyCommanded) {
  records_["episodes"][0]["event_manual_shed_kw"] = {5000, 0};
  EXPECT_THAT(list_violated_promises(), ElementsAre("P7"));
}

TEST_F(PlantedViolationTest, MeasuredPowerIsNotWhatWasLost) {
  records_["detections"][0]["power_mw"] = 25;
  change_records("frequency", json::object(), {{"frequency_hz", 50}});
  records_["episodes"][0]["event_powers_kw"] = {24'000, nullptr};
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["episodes"][0]["event_powers_kw"][0] = 15'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P7"));
}

TEST_F(PlantedViolationTest, CommandAfterAReclose) {
  add_step(5250, "restore");
  add_trip(5200, 3, "1-1", {{"operated", false}});
  add_trip(5300, 3, "", {{"command", "close"}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  add_trip(5400, 3, "1-1", {{"operated", false}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P4"));
}

TEST_F(PlantedViolationTest, SecondOperation) {
  add_trip(5200, 3, "1-1");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P4"));
}

TEST_F(PlantedViolationTest, TotalOffByMoreThanOneFeeder) {
  change_records("breakers", json::object(), {{"load_mw", 20.5}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
  change_records("breakers", json::object(), {{"load_mw", 6}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
}

TEST_F(PlantedViolationTest, TripOnAStaleTable) {
  tables_["7"]["snapshot_time_us"] = -5'100'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P6"));
}

TEST_F(PlantedViolationTest, DefaultTripWithNoFlag) {
  change_records("breakers", {{"feeder", 3}}, {{"version", 0}, {"cause", "default"}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P6"));
}

TEST_F(PlantedViolationTest, NoFlagWhileControllersCommitNothing) {
  description_["end_time_us"] = 15'000'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P6"));
}

TEST_F(PlantedViolationTest, NoFlagAtACutOffSubstation) {
  description_["end_time_us"] = 18'000'000;
  add_version(11000, 8, "cc");
  add_step(6000, "partition", json::parse(R"({"nodes": ["substation:5"], "from":
      ["controller:0", "controller:1", "controller:2", "detector:0", "detector:1"]})"));
  EXPECT_THAT(list_violated_promises(), ElementsAre("P6"));
  add_alarm(14500, "substation:5", "degraded");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(PlantedViolationTest, AcknowledgedTripIsLost) {
  add_step(5500, "power_loss", {{"nodes", {"controller:0", "controller:1", "controller:2"}}});
  records_["episodes"][0]["tripped_feeders"] = {0, 1};
  EXPECT_THAT(list_violated_promises(), ElementsAre("P7"));
}

TEST_F(PlantedViolationTest, HistoryHasATripOfALaterEpisode) {
  add_record("detections", 8000, {{"event_id", "2-1"}, {"contingency", 2}});
  add_trip(8040, 5, "2-1");
  records_["episodes"].push_back(json::parse(R"({"event_ids": ["2-1"], "version": 7,
      "entry_feeders": [], "entry_mw": 0, "prefix_feeders": [[]], "tripped_feeders": [5]})"));
  EXPECT_THAT(list_violated_promises(), testing::Not(Contains("P7")));
  records_["episodes"][0]["tripped_feeders"].push_back(5);
  EXPECT_THAT(list_violated_promises(), Contains("P7"));
}

TEST_F(PlantedViolationTest, EventsHaveNoEpisode) {
  records_["episodes"].clear();
  records_["acknowledgements"].clear();
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

TEST_F(PlantedViolationTest, TripWithNoEvent) {
  add_trip(2000, 4, "2-1");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

TEST_F(PlantedViolationTest, TripOutsideTheEntry) {
  add_trip(5090, 5, "1-1");
  EXPECT_THAT(list_violated_promises(), Contains("P8"));
}

TEST_F(PlantedViolationTest, MakeupWithEveryTargetOpen) {
  add_trip(5700, 5, "1-1", {{"cause", "makeup"}});
  records_["episodes"][0]["tripped_feeders"].push_back(5);
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

TEST_F(PlantedViolationTest, FunctionalTestOpensABreaker) {
  add_trip(2000, 4, "2-test1", {{"test", true}, {"operated", false}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  change_records("breakers", {{"test", true}}, {{"operated", true}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

TEST_F(PlantedViolationTest, UnderfrequencyTripAtANormalFrequency) {
  add_trip(7000, 4, "", {{"event_id", nullptr}, {"version", 0}, {"cause", "underfrequency"}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  change_records("frequency", {{"time_us", 6'900'000}}, {{"frequency_hz", 48.7}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(PlantedViolationTest, GridIsLeftInsecure) {
  records_["physics"][0]["max_loading_percent"] = 100.1;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
  records_["physics"][0].update({{"max_loading_percent", 99}, {"min_frequency_hz", 48.79}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

TEST_F(PlantedViolationTest, NoAlarmExcusesAnOverfrequency) {
  tables_["7"]["details"]["alarmed_cases"] = {{1}};
  change_records("frequency", {{"time_us", 8'000'000}}, {{"frequency_hz", 51.5}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  change_records("frequency", {{"time_us", 8'000'000}}, {{"frequency_hz", 51.51}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P9"));
}

TEST_F(PlantedViolationTest, ExpectationsAreMissed) {
  description_["end_time_us"] = 7'000'000;
  add_alarm(4000, "substation:3", "degraded");
  change_records("breakers", {{"feeder", 3}}, {{"version", 0}, {"cause", "default"}});
  description_["expect"] = {
      {"min_events", 3}, {"min_largest_event_trips", 3}, {"max_default_trips", 0}};
  EXPECT_THAT(list_violated_promises(), ElementsAre("expect"));
  EXPECT_EQ(summary_["promises"]["expect"]["violated"], 3);
}

TEST_F(PlantedViolationTest, GroundTruthIsIncomplete) {
  records_["physics"][0]["event_ids"] = {"2-1"};
  erase_records("paths", {{"substation", 5}, {"event_id", "0-1"}});
  description_["failures"] = {"substation:4 crashed"};
  EXPECT_THAT(list_violated_promises(), ElementsAre("run"));
  EXPECT_EQ(summary_["promises"]["run"]["violated"], 5);
}

TEST_F(PlantedViolationTest, ControllerHasCaughtAnException) {
  records_["alarms"].push_back({{"time_us", 0},
                                {"node", "controller:1"},
                                {"alarm", "computation_failed"},
                                {"active", true}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("run"));
}

TEST_F(PlantedViolationTest, BadRecordIsNamedByFileAndLine) {
  records_["breakers"][1]["feeder"] = 6;
  EXPECT_THAT([&] { list_violated_promises(); },
              throws_input_error("breakers.jsonl:2: feeder is 6"));
}

TEST_F(PlantedViolationTest, AgeLimitOfARepeatedCommandFollowsTheTiming) {
  add_trip(6350, 1, "1-1", {{"operated", false}});
  EXPECT_THAT(list_violated_promises(), testing::ElementsAre("P8"));
  description_["timing"] = {{"max_delay_us", 250'000}, {"trip_deadline_us", 400'000}};
  EXPECT_THAT(list_violated_promises(), testing::IsEmpty());
}

}  // namespace
}  // namespace ras::sim
