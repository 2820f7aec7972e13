// Which differences between the nodes' versions and entries the ground truth excuses.

#include "tests/audit/recorded_run.hpp"

namespace ras::sim {
namespace {

using testing::ElementsAre;

class VersionExcuseTest : public RecordedRunTest {};

TEST_F(VersionExcuseTest, MixedVersionsNeedAWrongClockAtANodeConcernedAndAnAlarm) {
  add_version(4000, 8, "cc");
  change_records("breakers", {{"feeder", 3}}, {{"version", 8}});
  add_alarm(5500, "controller:0", "mixed_versions", "0-1");
  add_step(5000, "skew_clock", {{"nodes", {"substation:5"}}, {"offset_ms", 20}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
  add_step(5000, "skew_clock", {{"nodes", {"substation:3"}}, {"offset_ms", 20}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["alarms"].clear();
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
}

TEST_F(VersionExcuseTest, MixedVersionsNeedAMissedReportOfADetectorThatCanLackATable) {
  add_version(3500, 8, "cc");
  change_records("breakers", {{"feeder", 3}}, {{"version", 8}});
  add_alarm(5500, "controller:0", "mixed_versions", "0-1");
  json drops = {{"event_id", "0-1"},
                {"source", "detector:0"},
                {"node", "substation:3"},
                {"dropped_us", {5'030'000, 5'031'000}},
                {"arrived_us", nullptr}};
  add_record("drops", 5030, drops);
  drops.update(
      {{"source", "detector:1"}, {"dropped_us", json::array()}, {"arrived_us", 5'030'000}});
  add_record("drops", 5030, drops);
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
  description_["network"]["loss_percent"] = 60;
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["drops"][0]["arrived_us"] = 5'060'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
}

TEST_F(VersionExcuseTest, CorrectedClockCountsOnlyAtANodeThatStartedOnIt) {
  add_version(4000, 8, "cc");
  change_records("breakers", {{"feeder", 3}}, {{"version", 8}});
  add_alarm(5500, "controller:0", "mixed_versions", "0-1");
  records_["steps"].clear();
  add_step(-9000, "skew_clock", {{"nodes", {"substation:3"}}, {"offset_ms", 20}});
  add_step(-8500, "restart", {{"nodes", {"substation:3"}}});
  add_step(-8000, "skew_clock", {{"nodes", {"substation:3"}}, {"offset_ms", 0}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  erase_records("steps", {{"action", "restart"}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
}

TEST_F(VersionExcuseTest, OnlyUnequalDelaysLookLikeASlowClock) {
  add_version(4000, 8, "cc");
  change_records("breakers", {{"feeder", 3}}, {{"version", 8}});
  add_alarm(5500, "controller:0", "mixed_versions", "0-1");
  change_records("paths", {{"substation", 3}}, {{"clock_delays_us", {80'000, 5000}}});
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  change_records("paths", {{"substation", 3}}, {{"clock_delays_us", {80'000, 70'000}}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
}

TEST_F(VersionExcuseTest, VersionThatExpiresBetweenTwoEventsCannotBeShared) {
  add_version(3500, 8, "cc");
  change_records("breakers", {{"event_id", "1-1"}}, {{"version", 8}});
  add_alarm(5500, "controller:0", "mixed_versions", "0-1");
  records_["episodes"][0]["prefix_versions"] = {7, 8};
  tables_["7"]["snapshot_time_us"] = -4'980'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  tables_["7"]["snapshot_time_us"] = -4'900'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
}

// Version 8 has another order: it gives event 0-1 feeder 4, and event 1-1 the open feeder 0.
TEST_F(VersionExcuseTest, NewVersionThatSelectsAnOpenFeederStillOwesItsLoad) {
  add_version(4500, 8, "cc");
  tables_["8"]["zones"] =
      json::parse(R"([{"balance_feeders": [{"feeder": 5, "threshold": 99}], "constraints": [
      {"terms": [{"contingencies": [0], "weight": 1}], "feeders": [{"feeder": 4, "threshold": 0}]},
      {"terms": [{"contingencies": [1], "weight": 1}],
       "feeders": [{"feeder": 1, "threshold": 0}, {"feeder": 3, "threshold": 0}]}]}])");
  change_records("breakers", {{"event_id", "1-1"}}, {{"version", 8}, {"load_mw", 7}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1"));
  tables_["8"]["zones"][0]["constraints"][1]["feeders"].push_back(
      {{"feeder", 0}, {"threshold", 0}});
  EXPECT_THAT(list_violated_promises(), ElementsAre("P1", "P5"));
}

// Event 1-1 is detected first, on version 7. Version 8 carries it, and gives event 0-1 feeder 0.
TEST_F(VersionExcuseTest, LossesWithinTheRelayDelayAreJudgedInTheOrderOfTheirDetection) {
  add_version(4500, 8, "cc");
  change_records("breakers", {{"event_id", "0-1"}}, {{"version", 8}});
  change_records("breakers", {{"feeder", 3}}, {{"time_us", 5'031'000}});
  fail_target(1, "unreachable");
  tables_["8"]["zones"][0]["balance_feeders"][1]["threshold"] = 29;
  records_["episodes"][0].update(json::parse(R"({"event_ids": ["1-1", "0-1"],
      "prefix_versions": [7, 8], "prefix_feeders": [[3], [0, 3]]})"));
  for (const int offset_ms : {1, 20}) {
    records_["detections"][1]["time_us"] = 1000 * (5000 + offset_ms);
    list_violated_promises();
    EXPECT_EQ(summary_["rules"]["P2 trip deadline"]["violated"], offset_ms == 1 ? 0 : 1);
  }
}

// The budget withholds the relief of the second event, which is feeder 3.
TEST_F(VersionExcuseTest, WithheldReliefMayOpenOnlyWhileTheEarlierEventIsInFlight) {
  json& common = tables_["7"]["common"];
  common["storm"] = json::parse(
      R"({"assured_count": 1, "budget": 0, "shared_relief": 99, "terms": [], "overlaps": []})");
  common["contingencies"][1]["supply"] = 10;
  records_["episodes"][0]["prefix_feeders"][1] = {0, 1};
  EXPECT_THAT(list_violated_promises(), ElementsAre());
  records_["detections"][0]["time_us"] = 4'950'000;
  EXPECT_THAT(list_violated_promises(), ElementsAre("P8"));
}

TEST_F(VersionExcuseTest, WithheldReliefNeedsAnAlarmUnlessALaterLossHasOpenedIt) {
  json& common = tables_["7"]["common"];
  common["storm"] = json::parse(
      R"({"assured_count": 1, "budget": 0, "shared_relief": 99, "terms": [], "overlaps": []})");
  common["contingencies"][1]["supply"] = 10;
  common["contingencies"][2]["supply"] = 200;
  erase_records("breakers", {{"feeder", 3}});
  change_records("frequency", json::object(), {{"max_loading_percent", 120}});
  const auto count_violations = [&] {
    list_violated_promises();
    return summary_.value("/rules/P9 withheld relief/violated"_json_pointer, 0);
  };
  EXPECT_EQ(count_violations(), 1);
  // The third loss makes room for the relief, but the feeder stays closed.
  add_record("detections", 5500, {{"event_id", "2-1"}, {"contingency", 2}});
  EXPECT_EQ(count_violations(), 1);
  add_trip(5530, 3, "2-1");
  EXPECT_EQ(count_violations(), 0);
  erase_records("detections", {{"contingency", 2}});
  EXPECT_EQ(count_violations(), 1);
}

}  // namespace
}  // namespace ras::sim
