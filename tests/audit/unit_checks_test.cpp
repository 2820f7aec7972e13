#include "sim/audit/promise_checks.hpp"
#include "tests/audit/recorded_run.hpp"

namespace ras::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// The episode is the line event 2-1 alone, at 5000. It trips unit 3 at substation 4 and unit 4 at
/// substation 5, of 5 MW each. Unit 5 is registered and not armed, and unit 6 is not registered.
class UnitChecksTest : public RecordedRunTest {
 protected:
  UnitChecksTest() {
    grid_.branches = {{.from_bus = 0, .to_bus = 1, .reactance_pu = 1}};
    grid_.contingencies[2] = {"line", ContingencyKind::line, 0, 0};
    grid_.generators.insert(grid_.generators.end(), {{4}, {5}, {5}, {5}});
    grid_.trippable_units = {{UnitId{3}}, {UnitId{4}}, {UnitId{5}}};
    grid_.max_generation_trip_mw = 20;
    arm_units(tables_["7"]);
    for (const char* const file : {"breakers", "reports"}) {
      records_[file].clear();
    }
    for (const char* const file : {"detections", "paths", "acknowledgements"}) {
      erase_records(file, {{"event_id", "1-1"}});
      change_records(file, json::object(), {{"event_id", "2-1"}});
    }
    erase_records("acknowledgements", {{"feeder", 0}});
    change_records("detections", json::object(), {{"contingency", 2}});
    records_["episodes"] = {json::parse(R"({"event_ids": ["2-1"], "version": 7,
        "entry_feeders": [], "entry_mw": 0, "prefix_feeders": [[]], "tripped_feeders": [], "tripped_units": [3, 4]})")};
    for (const char* const file : {"physics", "steps"}) {
      change_records(file, json::object(), {{"event_ids", {"2-1"}}});
    }
    change_records("frequency", json::object(), {{"frequency_hz", 50}});
    add_unit_trip(5031, 3);
    add_unit_trip(5032, 4);
    for (const int unit : {3, 4}) {
      add_reports(5140, 0, "2-1", "tripped");
      change_records("reports", {{"feeder", 0}}, {{"feeder", nullptr}, {"unit", unit}});
    }
  }

  static void arm_units(json& table) {
    table["common"].update(json::parse(R"({
      "uses_running_maximum": true, "max_generation_trip_kw": 20000,
      "units": [{"generator": 3, "substation": 4, "output_kw": 5000, "supply": 5, "loss": 5},
                {"generator": 4, "substation": 5, "output_kw": 5000, "supply": 5, "loss": 5}]})"));
    table["common"]["contingencies"][2]["units"] = {0, 1};
    table["details"]["generator_mw"] = {25, 20, 0, 5, 5, 5, 5};
  }

  void add_unit_trip(double time_ms, int unit, const json& changes = json::object()) {
    json record = {{"actuator", unit}, {"kind", "unit_trip"}, {"command", "trip"},
                   {"operated", true}, {"step_mw", -5},       {"event_id", "2-1"},
                   {"version", 7},     {"cause", "table"}};
    record.update(changes);
    add_record("actuators", time_ms, record);
  }

  /// The reports and the history of a unit that has not opened.
  void report_failure(int unit) {
    change_records("reports", {{"unit", unit}}, {{"status", "breaker_failed"}});
    set_stored_units({7 - unit});
  }

  void set_stored_units(const std::vector<int>& units) {
    records_["episodes"][0]["tripped_units"] = units;
  }

  void change_unit(int unit, const json& changes) {
    change_records("actuators", {{"actuator", unit}}, changes);
  }

  std::set<std::string> list_violated_rules() {
    list_violated_promises();
    std::set<std::string> rules;
    const audit::RunRecords run = audit::read_run_records(directory_.get_path());
    for (const std::string& violation : audit::check_promises(run).violations) {
      rules.insert(violation.substr(0, violation.find(':')));
    }
    return rules;
  }
};

TEST_F(UnitChecksTest, CorrectRunPasses) {
  EXPECT_THAT(list_violated_rules(), IsEmpty());
}

TEST_F(UnitChecksTest, UnitIsDueWithinTheDeadline) {
  change_unit(4, {{"time_us", 5'100'000}});
  EXPECT_THAT(list_violated_rules(), IsEmpty());
  change_unit(4, {{"time_us", 5'100'001}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P2 unit deadline"));
}

TEST_F(UnitChecksTest, MissingUnitIsExcusedOnlyIfItsSubstationWasUnreachable) {
  erase_records("actuators", {{"actuator", 4}});
  report_failure(4);
  EXPECT_THAT(list_violated_rules(), ElementsAre("P2 unit deadline", "P5 generation deficit"));
  change_records("paths", {{"substation", 5}}, {{"floor_us", nullptr}});
  EXPECT_THAT(list_violated_rules(), IsEmpty());
}

TEST_F(UnitChecksTest, UnitThatStaysClosedIsExcusedOnlyIfItWasJammed) {
  change_unit(4, {{"operated", false}});
  report_failure(4);
  add_step(6000, "jam_breakers", {{"units", {4}}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P5 generation deficit"));
  records_["steps"].back()["time_us"] = 1'000'000;
  EXPECT_THAT(list_violated_rules(), IsEmpty());
  add_unit_trip(6000, 5, {{"cause", "makeup"}});
  set_stored_units({3, 5});
  EXPECT_THAT(list_violated_rules(), IsEmpty());
}

TEST_F(UnitChecksTest, EachControllerReportsAUnitOnTimeAndTruly) {
  change_records("reports", {{"unit", 4}}, {{"time_us", 5'150'001}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P3 first report"));
  change_records("reports", {{"unit", 4}}, {{"time_us", 5'020'000}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P3 true report"));
}

TEST_F(UnitChecksTest, HistoryHasExactlyTheTrippedUnits) {
  set_stored_units({3, 4, 5});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P7 true history"));
  set_stored_units({3});
  add_record("acknowledgements", 5400, {{"event_id", "2-1"}, {"feeder", nullptr}, {"unit", 4}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P7 acknowledged item", "P7 complete history"));
}

TEST_F(UnitChecksTest, LossIsStatedAsCommandedOnlyAfterASelectionOfItsUnit) {
  records_["episodes"][0]["event_commanded_by"] = {"1-1"};
  records_["actuators"].clear();
  EXPECT_THAT(list_violated_rules(), Contains("P7 true cause"));
}

TEST_F(UnitChecksTest, UnitsOfOneEventUseOneVersion) {
  add_version(4400, 8, "bb");
  arm_units(tables_["8"]);
  change_unit(4, {{"version", 8}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P1 one unit version"));
}

TEST_F(UnitChecksTest, NoUnitTripsWithoutALiveTable) {
  change_unit(4, {{"version", 9}});
  EXPECT_THAT(list_violated_rules(), Contains("P1 live unit version"));
  change_unit(4, {{"version", 0}, {"cause", "default"}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P8 real unit cause"));
  change_unit(4, {{"version", 7}, {"cause", "table"}});
  tables_["7"]["snapshot_time_us"] = -5'200'000;
  EXPECT_THAT(list_violated_rules(), Contains("P1 live unit version"));
}

TEST_F(UnitChecksTest, UnitOperatesOnceForAnEvent) {
  add_unit_trip(5040, 4, {{"operated", false}, {"step_mw", 0}});
  EXPECT_THAT(list_violated_rules(), IsEmpty());
  add_unit_trip(5900, 4, {{"step_mw", -0.1}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P4 single unit operation"));
}

TEST_F(UnitChecksTest, TrippedGenerationIsWithinFivePercentOfTheEntry) {
  for (const auto& [step_mw, is_kept] :
       {std::pair{-5.49, true}, {-5.51, false}, {-4.51, true}, {-4.49, false}}) {
    change_unit(4, {{"step_mw", step_mw}});
    EXPECT_EQ(list_violated_rules(),
              is_kept ? std::set<std::string>()
                      : std::set<std::string>{step_mw < -5 ? "P5 generation excess"
                                                           : "P5 generation deficit"});
  }
}

TEST_F(UnitChecksTest, OutputThatAGovernorHasAddedIsExcusedButAFurtherUnitIsNot) {
  change_unit(4, {{"step_mw", -7}});
  change_records("frequency", json::object(), {{"frequency_hz", 49.7}});
  EXPECT_THAT(list_violated_rules(), IsEmpty());
  add_unit_trip(6000, 5, {{"cause", "makeup"}});
  EXPECT_THAT(list_violated_rules(), Contains("P5 generation excess"));
}

TEST_F(UnitChecksTest, LoadThatMakesUpForTheUnitsIsDueAndJudgedByItself) {
  tables_["7"]["common"]["balance_headroom"] = 5;
  EXPECT_THAT(list_violated_rules(), Contains("P2 trip deadline"));
  add_trip(5033, 0, "2-1");
  add_reports(5093, 0, "2-1", "tripped");
  records_["episodes"][0].update({{"prefix_feeders", {{0}}}, {"tripped_feeders", {0}}});
  EXPECT_THAT(list_violated_rules(), IsEmpty());
  // The two errors cancel in the power balance.
  change_records("breakers", json::object(), {{"load_mw", 50}});
  change_unit(4, {{"step_mw", -35}});
  grid_.max_generation_trip_mw = 100;
  EXPECT_THAT(list_violated_rules(),
              ElementsAre("P5 generation excess", testing::StartsWith("P5 ")));
}

TEST_F(UnitChecksTest, EpisodeStaysWithinTheGridsCap) {
  grid_.max_generation_trip_mw = 10;
  EXPECT_THAT(list_violated_rules(), IsEmpty());
  grid_.max_generation_trip_mw = 9.9;
  EXPECT_THAT(list_violated_rules(), ElementsAre("P5 generation cap"));
}

TEST_F(UnitChecksTest, OnlyARegisteredUnitThatTheTableSelectsIsCommanded) {
  add_unit_trip(5033, 5, {{"operated", false}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P8 selected unit"));
  change_unit(5, {{"actuator", 6}, {"cause", "makeup"}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P8 registered unit"));
}

TEST_F(UnitChecksTest, NoUnitIsCommandedWithoutARecentLoss) {
  add_unit_trip(4000, 3, {{"operated", false}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P8 real unit cause"));
  records_["actuators"].back()["time_us"] = 6'100'000;
  EXPECT_THAT(list_violated_rules(), ElementsAre("P8 real unit cause"));
}

TEST_F(UnitChecksTest, FunctionalTestOpensNoUnit) {
  add_unit_trip(1000, 5, {{"event_id", "2-test1"}, {"test", true}, {"operated", false}});
  EXPECT_THAT(list_violated_rules(), IsEmpty());
  change_unit(5, {{"operated", true}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P8 real unit cause"));
}

TEST_F(UnitChecksTest, SchemeNeverClosesAUnit) {
  add_unit_trip(8000, 3, {{"command", "close"}, {"operated", false}});
  EXPECT_THAT(list_violated_rules(), ElementsAre("P8 no unit close"));
}

TEST_F(UnitChecksTest, InvalidRecordNamesItsLine) {
  change_unit(4, {{"actuator", 7}});
  EXPECT_THAT([&] { list_violated_promises(); },
              testing::ThrowsMessage<std::exception>(HasSubstr("actuators.jsonl:2")));
}

}  // namespace
}  // namespace ras::sim
