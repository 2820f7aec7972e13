// A failure is excused only by the ground truth, and never by an alarm that follows it.

#include "tests/audit/recorded_run.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim {
namespace {

using testing::ElementsAre;

class ExcuseTest : public RecordedRunTest {
 protected:
  int count_violations(const std::string& rule) {
    list_violated_promises();
    return summary_.at("rules").at(rule).at("violated");
  }

  /// Adds an operated make-up trip of load_mw for each of the feeders.
  void add_makeup(double time_ms, std::initializer_list<int> feeders, double load_mw,
                  const std::string& event_id = "1-1") {
    for (const int feeder : feeders) {
      add_trip(time_ms, feeder, event_id, {{"cause", "makeup"}, {"load_mw", load_mw}});
    }
  }

  /// Gives the version a storm budget under which only assured_count losses shed anything.
  void set_empty_budget(const std::string& version, int assured_count) {
    json& common = tables_.at(version)["common"];
    common["storm"] =
        json::parse(R"({"budget": 0, "shared_relief": 99, "terms": [], "overlaps": []})");
    common["storm"]["assured_count"] = assured_count;
    for (json& contingency : common["contingencies"]) {
      contingency["supply"] = 0;
    }
  }
};

TEST_F(ExcuseTest, UnreachableTargetIsCountedAndMustBeReported) {
  cut_off_from_detectors(3);
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  EXPECT_EQ(summary_["rules"]["P2 trip deadline"]["exceptions"],
            json({{"no path reached the node in time", 1}}));
  erase_records("reports", {{"feeder", 3}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P3"));
}

TEST_F(ExcuseTest, LaterAlarmDoesNotReplaceAMakeup) {
  cut_off_from_detectors(0);
  cut_off_from_detectors(3);
  for (json& zone : tables_["7"]["zones"]) {
    zone["constraints"][0]["feeders"].push_back({{"feeder", 4}, {"threshold", 99}});
  }
  add_alarm(6000, "controller:1", "shed_incomplete", "1-1");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
  add_step(5200, "kill", {{"nodes", {"controller:0", "controller:1"}}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["steps"].pop_back();
  change_records("frequency", json::object(), {{"frequency_hz", 50.6}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  change_records("frequency", json::object(), {{"frequency_hz", 50.4}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
  add_recorded_trip(5700, 4, {{"cause", "makeup"}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(ExcuseTest, MakeupMustCountWhatTheStagesHaveOpened) {
  cut_off_from_detectors(0);
  add_underfrequency_trip(5600, 2, 30);
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  add_recorded_trip(7000, 4, {{"cause", "makeup"}});
  add_recorded_trip(7000, 5, {{"cause", "makeup"}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
}

TEST_F(ExcuseTest, MakeupMustNotExceedTheCombinedEntry) {
  cut_off_from_detectors(3);
  add_recorded_trip(5700, 4, {{"cause", "makeup"}, {"load_mw", 18}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  add_recorded_trip(5700, 5, {{"cause", "makeup"}, {"load_mw", 18}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
  EXPECT_EQ(summary_["rules"]["P5 make-up bound"]["violated"], 1);
}

TEST_F(ExcuseTest, LoadStepExcusesAShortfallOnlyUntilItIsMeasured) {
  change_records("breakers", json::object(), {{"load_mw", 5}});
  add_step(4500, "step_load");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["steps"].back()["time_us"] = 3'900'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
}

TEST_F(ExcuseTest, LoadStepExcusesAMakeupAboveTheEntryOnlyUntilItIsMeasured) {
  cut_off_from_detectors(3);
  change_records("breakers", json::object(), {{"load_mw", 26}});
  add_recorded_trip(5700, 4, {{"cause", "makeup"}});
  add_recorded_trip(5700, 5, {{"cause", "makeup"}});
  add_step(4900, "step_load");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["steps"].back()["time_us"] = 3'900'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
}

TEST_F(ExcuseTest, NeitherAnOverloadNorARecloseExcusesAMakeup) {
  tables_["7"]["details"]["feeder_kw"][5] = 0;
  add_trip(2000, 5, "", {{"event_id", nullptr}, {"cause", "manual"}});
  add_step(4000, "close_by_hand");
  add_makeup(7000, {2, 4, 5}, 9);
  change_records("frequency", json::object(), {{"max_loading_percent", 105}});
  for (const auto* const rule : {"P5 upper bound", "P5 make-up bound", "P8 needed make-up"}) {
    EXPECT_EQ(count_violations(rule), 1) << rule;
  }
}

TEST_F(ExcuseTest, UnreportedLaterLossExcusesNoMakeup) {
  add_step(6000, "close_by_hand");
  add_version(7000, 8, "bb");
  add_record("detections", 8100, {{"event_id", "0-2"}, {"contingency", 0}});
  add_makeup(8700, {0, 4}, 15);
  for (const auto* const rule : {"P5 upper bound", "P5 make-up bound", "P8 needed make-up"}) {
    EXPECT_EQ(count_violations(rule), 1) << rule;
  }
}

TEST_F(ExcuseTest, ReplacementThatNamesNoEventIsJudgedByTheLatestLoss) {
  add_trip(5700, 4, "", {{"event_id", nullptr}, {"cause", "makeup"}});
  EXPECT_EQ(count_violations("P8 needed make-up"), 1);
  EXPECT_EQ(count_violations("P7 complete history"), 1);
  cut_off_from_detectors(3);
  EXPECT_EQ(count_violations("P8 needed make-up"), 0);
  add_trip(3000, 5, "", {{"event_id", nullptr}, {"cause", "makeup"}});
  EXPECT_EQ(count_violations("P8 real cause"), 1);
}

// At the table's 20 MW, contingency 1 would select feeder 3, of 40 MW.
TEST_F(ExcuseTest, ReliefNeedsAnOverloadAndStaysWithinTheWholeEntry) {
  tables_["7"]["common"]["contingencies"][1].update(
      {{"power_kw", 20'000}, {"min_power_kw", 19'000}});
  tables_["7"]["details"]["feeder_kw"][3] = 40'000;
  records_["episodes"][0]["event_powers_kw"] = {25'000, 4000};
  erase_records("breakers", {{"event_id", "1-1"}});
  const json relief{{"event_id", nullptr}, {"cause", "relief"}};
  add_trip(6500, 3, "", relief);
  change_records("breakers", {{"cause", "relief"}}, {{"load_mw", 40}});
  EXPECT_EQ(count_violations("P8 needed relief"), 1);
  change_records("frequency", json::object(), {{"max_loading_percent", 110}});
  EXPECT_EQ(count_violations("P8 needed relief"), 0);
  EXPECT_EQ(count_violations("P5 relief bound"), 0);
  add_trip(8500, 4, "", relief);
  EXPECT_EQ(count_violations("P5 relief bound"), 1);
}

// Feeder 0 is selected only if contingency 0 is the first.
TEST_F(ExcuseTest, OrderDependentFeederExcusesAMakeupOnlyIfItStayedClosed) {
  set_empty_budget("7", 1);
  records_["detections"][1]["time_us"] = 5'005'000;
  records_["breakers"].clear();
  add_makeup(5700, {1, 3, 4}, 10);
  EXPECT_EQ(count_violations("P5 upper bound"), 0);
  add_underfrequency_trip(6000, 0, 20);
  EXPECT_EQ(count_violations("P5 upper bound"), 1);
  records_["breakers"].back()["time_us"] = 4'000'000;
  EXPECT_EQ(count_violations("P5 upper bound"), 1);
}

TEST_F(ExcuseTest, JammedBreakerWasCommandedOnTime) {
  fail_target(3, "breaker_failed");
  add_trip(5084, 3, "1-1", {{"operated", false}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(ExcuseTest, TableMayArmAnOpenFeederOnlyIfItOpenedAfterTheSnapshot) {
  erase_records("breakers", {{"feeder", 3}});
  add_underfrequency_trip(4000, 3, 10);
  EXPECT_THAT(list_violated_promises(), ElementsAre("P7"));
  records_["episodes"][0]["tripped_feeders"] = {0, 1};
  erase_records("acknowledgements", {{"feeder", 3}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  EXPECT_EQ(summary_["events"][0]["episode_entry_mw"], 30);
  records_["breakers"].back()["time_us"] = 1'000'000;
  add_step(2000, "slow_disk", {{"nodes", controllers_}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

TEST_F(ExcuseTest, OnlyAStartingSubstationMayRecordATripOfAnOpenBreaker) {
  change_records("breakers", {{"feeder", 3}}, {{"operated", false}});
  add_underfrequency_trip(4000, 3, 10);
  EXPECT_THAT(list_violated_promises(), ElementsAre("P7"));
  add_step(4900, "restart", {{"nodes", {"substation:3"}}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(ExcuseTest, EventWithNoLossNeedsAnElementThatOpenedThen) {
  json& episode = records_["episodes"][0];
  episode["event_ids"].push_back("2-1");
  episode["prefix_feeders"].push_back({0, 1, 3, 5});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P4"));
  add_step(5300, "trip", {{"contingencies", {2}}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2", "P3"));
  add_recorded_trip(5340, 5, {{"event_id", "2-1"}});
  add_reports(5400, 5, "2-1", "tripped");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

// The element carried just under its pickup, so it has no detection. Its relays read more.
TEST_F(ExcuseTest, AuditAcceptsTheEventOfAnElementThatOpensJustBelowItsPickup) {
  add_step(6200, "trip", {{"contingencies", {2}}});
  json& episode = records_["episodes"][0];
  episode["event_ids"].push_back("2-1");
  episode["prefix_feeders"].push_back({0, 1, 3, 5});
  EXPECT_EQ(count_violations("P4 one event"), 0);
  records_["steps"].back()["near_pickup"] = {{{"contingency", 2}, {"power_mw", 1.9}}};
  EXPECT_EQ(count_violations("P4 one event"), 0);
  // The element was further from its pickup than any relay's error.
  records_["steps"].back()["near_pickup"] = json::array();
  EXPECT_EQ(count_violations("P4 one event"), 1);
}

TEST_F(ExcuseTest, TripBeforeACloseByHandDoesNotCount) {
  fail_target(3, "unreachable");
  add_underfrequency_trip(1000, 3, 10);
  records_["steps"].clear();
  add_step(1200, "close_by_hand");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
}

TEST_F(ExcuseTest, CloseByHandMissesABreakerThatIsStillOpening) {
  records_["steps"].clear();
  fail_target(3, "unreachable");
  add_underfrequency_trip(4000, 3, 10);
  add_step(4020, "close_by_hand");
  EXPECT_THAT(list_violated_promises(), testing::Contains("P2"));
  records_["breakers"].back()["moved_us"] = 4'050'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre());
}

TEST_F(ExcuseTest, DefaultTripLeavesTheOtherSubstationsUnderTheirBound) {
  add_alarm(4000, "substation:4", "degraded");
  add_partition(5000, "substation:4", controllers_);
  add_recorded_trip(5060, 4, {{"version", 0}, {"cause", "default"}, {"load_mw", 30}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["breakers"].back()["time_us"] = 5'160'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
  records_["breakers"].back()["time_us"] = 5'060'000;
  change_records("breakers", {{"cause", "table"}}, {{"load_mw", 20.5}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P5"));
}

TEST_F(ExcuseTest, NodeIsStartingUntilItCanHaveCompletedARoundTrip) {
  fail_target(0, "unreachable");
  records_["steps"].clear();
  json servers = controllers_;
  servers.insert(servers.end(), {"detector:0", "detector:1"});
  add_step(1000, "restart", {{"nodes", {"substation:0"}}});
  add_step(1100, "partition", {{"nodes", {"substation:0"}}, {"from", servers}, {"one_way", true}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["steps"].back()["time_us"] = 2'500'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
}

TEST_F(ExcuseTest, RecurringEventIdBelongsToTheLatestLossThatHadIt) {
  add_record("detections", 500, {{"event_id", "1-9"}, {"contingency", 1}});
  records_["detections"][1]["reported_ids"] = {"1-1", "1-9"};
  change_records("breakers", {{"feeder", 3}}, {{"event_id", "1-9"}});
  list_violated_promises();
  EXPECT_EQ(summary_["events"][1]["episode_shed_mw"], 40);
}

TEST_F(ExcuseTest, WrongClockExcusesNoLateTrip) {
  add_step(5000, "skew_clock", {{"nodes", {"substation:1"}}, {"offset_ms", -25}});
  change_records("reports", {{"feeder", 1}}, {{"time_us", 5'190'000}});
  change_records("breakers", {{"feeder", 1}}, {{"time_us", 5'160'000}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
}

TEST_F(ExcuseTest, PacketLossNeedsTheDroppedCopiesOnRecord) {
  fail_target(3, "unreachable");
  description_["network"]["loss_percent"] = 60;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
  add_record("drops", 5080,
             {{"event_id", "1-1"},
              {"source", "detector:0"},
              {"node", "substation:3"},
              {"dropped_us", {5'080'000}},
              {"arrived_us", nullptr}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
  records_["drops"][0]["dropped_us"].push_back(5'081'000);
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["drops"][0]["arrived_us"] = 5'091'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
}

TEST_F(ExcuseTest, DroppedTargetListsMatterOnlyToANodeThatCanLackTheTable) {
  fail_target(0, "unreachable");
  json drops = {{"event_id", "0-1"},
                {"source", "detector:0"},
                {"node", "substation:0"},
                {"dropped_us", json::array()},
                {"arrived_us", 5'030'000}};
  add_record("drops", 5030, drops);
  drops.update(
      {{"lists_targets", true}, {"dropped_us", {5'031'000, 5'041'000}}, {"arrived_us", nullptr}});
  add_record("drops", 5030, drops);
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
  description_["network"]["loss_percent"] = 60;
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["drops"].pop_back();
  EXPECT_THAT(list_violated_promises(), ElementsAre("P2"));
}

TEST_F(ExcuseTest, SubstationThatStopsMuchLaterStillOwesItsTrips) {
  records_["episodes"][0]["tripped_feeders"] = {0, 1};
  erase_records("acknowledgements", {{"feeder", 3}});
  description_["end_time_us"] = 20'000'000;
  add_partition(5200, "substation:3", controllers_);
  add_step(6000, "heal");
  add_step(7000, "kill", {{"nodes", {"substation:3"}}});
  EXPECT_THAT(list_violated_promises(), testing::Not(testing::Contains("P7")));
  records_["steps"].back()["time_us"] = 19'000'000;
  EXPECT_THAT(list_violated_promises(), testing::Contains("P7"));
}

TEST_F(ExcuseTest, ReportMayBeLateIfNeitherControllerNorDetectorsHaveTheTable) {
  change_records("reports", {{"feeder", 0}}, {{"time_us", 5'200'000}});
  description_["network"]["loss_percent"] = 60;
  add_alarm(4000, "detector:0", "degraded");
  EXPECT_THAT(list_violated_promises(), ElementsAre("P3"));
  add_alarm(4000, "detector:1", "degraded");
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  erase_records("reports", {{"feeder", 0}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P3"));
}

TEST_F(ExcuseTest, RestartedControllerMustReportOnceItHasStarted) {
  erase_records("reports", {{"controller", 1}});
  add_step(4500, "restart", {{"nodes", {"controller:1"}}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["steps"].back()["time_us"] = 3'900'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P3"));
}

}  // namespace
}  // namespace ras::sim
