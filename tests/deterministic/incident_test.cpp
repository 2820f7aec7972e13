// The incident report, judged by the records of the simulated plant.

#include <gmock/gmock.h>

#include "controller/api/incident_document.hpp"
#include "sim/deterministic/simulation.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim::deterministic {
namespace {

using nlohmann::json;
using testing::Each;
using testing::IsEmpty;

struct ReportedRun {
  SimulatedRun run;
  /// By controller, after the final power loss: its reports, oldest first.
  std::vector<json> reports;

  /// The breakers that the plant has moved with this command.
  std::map<FeederId, json> list_moved_feeders(std::string_view command) {
    std::map<FeederId, json> feeders;
    for (const json& record : run.records["breakers"]) {
      if (record.at("command") == command && record.at("operated") == true) {
        feeders.emplace(record.at("feeder"), record);
      }
    }
    return feeders;
  }
};

ReportedRun simulate_incidents(std::string_view scenario, RunOptions options = {}) {
  ReportedRun reported;
  options.inspect_controller = [&](const ControllerView& view) {
    json& reports = reported.reports.emplace_back(json::array());
    for (const Incident& incident : list_incidents(*view.history)) {
      reports.push_back(api::convert_incident(
          *view.history, make_incident_report(*view.history, *view.unclosed_actuators, incident),
          /*lists_all=*/true));
    }
  };
  reported.run = simulate_scenario(parse_scenario(fmt::format(R"(
grid = {{substations = 20, zones = 2, feeders = 100, contingencies = 10, export_plants = 1, trippable_units = "all"}}
system = {{controllers = 3, telemetry_per_s = 1000}}
{})",
                                                              scenario)),
                                   options);
  return reported;
}

std::vector<json> select_operations(const json& report, std::string_view status,
                                    std::string_view kind = "feeder") {
  std::vector<json> operations;
  std::ranges::copy_if(report.at("operations"), std::back_inserter(operations),
                       [&](const json& operation) {
                         return operation.at("status") == status && operation.at("kind") == kind;
                       });
  return operations;
}

const json& get_channel_values(const json& report, std::string_view key) {
  for (const json& channel : report.at("trace").at("channels")) {
    if (channel.at("key") == key) {
      return channel.at("values");
    }
  }
  throw std::out_of_range(fmt::format("the trace has no channel {}", key));
}

double get_min_hz(const json& report, const char* course) {
  return report.at("frequency").at(course).at("min_hz");
}

TEST(IncidentReport, AccountsForTwoEpisodesAndTheirRestorationAlthoughTheLeaderDies) {
  ReportedRun reported = simulate_incidents(R"(
      duration_s = 60
      step = [{at_s = 8, action = "trip", contingencies = [0]},
              {at_s = 9, action = "kill", nodes = "leader"},
              {at_s = 15, action = "trip", contingencies = [1]},
              {at_s = 25, action = "restore"}])");
  ASSERT_EQ(reported.reports.size(), 3);
  EXPECT_THAT(reported.reports, Each(reported.reports[0]));
  ASSERT_EQ(reported.reports[0].size(), 1);
  const json& report = reported.reports[0][0];
  ASSERT_EQ(report.at("losses").size(), 2);
  EXPECT_NE(report["losses"][0].at("episode_id"), report["losses"][1].at("episode_id"));
  EXPECT_NEAR(
      report.at("lost_supply_mw"),
      reported.run.grid.generators[reported.run.grid.contingencies[0].element].output_mw +
          reported.run.grid.generators[reported.run.grid.contingencies[1].element].output_mw,
      2);

  const auto trips = reported.list_moved_feeders("trip");
  const auto closes = reported.list_moved_feeders("close");
  ASSERT_EQ(closes.size(), trips.size());
  const std::vector<json> opened = select_operations(report, "opened");
  ASSERT_EQ(opened.size(), trips.size());
  double energy_mwh = 0;
  for (const json& operation : opened) {
    const json& trip = trips.at(operation.at("id"));
    const double tripped_us = trip.at("time_us");
    const double closed_us = closes.at(operation.at("id")).at("time_us");
    EXPECT_NEAR(operation.at("commanded_at_us"), tripped_us, 5e3);
    EXPECT_NEAR(operation.at("opened_at_us"), tripped_us + 40e3, 20e3);
    EXPECT_NEAR(operation.at("closed_at_us"), closed_us, 1.5e6);
    energy_mwh += trip.at("load_mw").get<double>() * (closed_us - tripped_us) / 3600e6;
  }
  EXPECT_NEAR(report["restoration"].at("energy_not_supplied_mwh"), energy_mwh, 0.02 * energy_mwh);
  EXPECT_EQ(report["restoration"].at("open_mw"), 0);
  EXPECT_EQ(report["times"]["opening"].at("count"), trips.size());
  EXPECT_NEAR(report["times"]["opening"].at("median_ms"), 50, 1);
  EXPECT_THAT(report.at("commands"), testing::Not(IsEmpty()));
  EXPECT_EQ(report.at("failure_count"), 0);
  EXPECT_THAT(get_channel_values(report, "frequency"), Each(testing::Ne(nullptr)));
  EXPECT_THAT(get_channel_values(report, "load"), Each(testing::Ne(nullptr)));
}

TEST(IncidentReport, MeasuredAndPredictedValuesAgreeWithThePlant) {
  ReportedRun reported = simulate_incidents(R"(
      duration_s = 45
      step = [{at_s = 8, action = "trip", contingencies = [0]}])");
  const json& report = reported.reports.at(0).at(0);
  double plant_hz = 50;
  for (const json& sample : reported.run.records["frequency"]) {
    plant_hz = std::min<double>(plant_hz, sample.at("frequency_hz"));
  }
  EXPECT_NEAR(get_min_hz(report, "measured"), plant_hz, 0.01);
  EXPECT_NEAR(get_min_hz(report, "predicted"), plant_hz, 0.05);
  EXPECT_LT(get_min_hz(report, "unprotected"), plant_hz - 0.2);
  std::size_t measured_count = 0;
  for (const json& flow : report.at("flows")) {
    if (!flow.at("measured_mw").is_null()) {
      ++measured_count;
      const double tolerance_mw = 0.03 * flow.at("rating_mw").get<double>();
      EXPECT_NEAR(flow.at("measured_before_mw"), flow.at("predicted_before_mw"), tolerance_mw);
      EXPECT_NEAR(flow.at("measured_mw"), flow.at("predicted_mw"), tolerance_mw) << flow;
    }
  }
  EXPECT_GT(measured_count, 3);
  EXPECT_EQ(report["restoration"]["feeder_counts"].at("open"),
            reported.list_moved_feeders("trip").size());
}

TEST(IncidentReport, ListsJammedBreakersTheirReplacementsAndUnits) {
  ReportedRun reported = simulate_incidents(R"(
      duration_s = 20
      step = [{at_s = 1, action = "jam_breakers", percent = 25},
              {at_s = 6, action = "trip", contingencies = [0, 10], offsets_ms = [0, 50]}])");
  const json& report = reported.reports.at(0).at(0);
  const auto trips = reported.list_moved_feeders("trip");
  std::set<FeederId> jammed_feeders;
  for (const json& record : reported.run.records["breakers"]) {
    if (!trips.contains(record.at("feeder"))) {
      jammed_feeders.insert(record.at("feeder").get<FeederId>());
    }
  }
  std::set<FeederId> failed_feeders;
  for (const json& operation : select_operations(report, "breaker_failed")) {
    failed_feeders.insert(operation.at("id").get<FeederId>());
  }
  ASSERT_THAT(jammed_feeders, testing::Not(IsEmpty()));
  EXPECT_EQ(failed_feeders, jammed_feeders);
  std::map<std::string, std::size_t> plant_counts;
  for (const auto& [feeder, trip] : trips) {
    ++plant_counts[trip.at("cause")];
  }
  for (const char* const groups : {"causes", "zones", "substations"}) {
    std::map<std::string, std::size_t> counts;
    for (const json& group : report.at(groups)) {
      counts[group.at("cause")] += group.at("feeder_count").get<std::size_t>();
    }
    EXPECT_EQ(counts, plant_counts) << groups;
  }
  EXPECT_TRUE(plant_counts.contains("makeup"));
  EXPECT_EQ(select_operations(report, "opened", "unit").size(),
            reported.run.findings.physical_outcome.unit_trip_count);
  EXPECT_GT(report["opened"].at("unit_mw"), 0);
}

TEST(IncidentReport, ALossThatNoDetectorReportsIsAnIncidentOfItsOwn) {
  ReportedRun reported = simulate_incidents(R"(
      duration_s = 25
      step = [{at_s = 5, action = "kill", nodes = "detectors"},
              {at_s = 6, action = "trip", contingencies = [0, 1]}])");
  const json& report = reported.reports.at(0).at(0);
  EXPECT_THAT(report.at("losses"), IsEmpty());
  EXPECT_EQ(report.at("incident_id"), report.at("started_at_us").dump());
  EXPECT_EQ(report["opened"].at("feeder_count"), reported.list_moved_feeders("trip").size());
  EXPECT_LT(get_min_hz(report, "measured"), 49.5);
  EXPECT_TRUE(report["frequency"].at("predicted").is_null());
}

TEST(IncidentReport, InMonitorOnlyModeItHasWhatTheSameLossOpensInService) {
  constexpr std::string_view scenario = R"(
      duration_s = 35
      step = [{at_s = 8, action = "trip", contingencies = [0, 1, 10]}])";
  ReportedRun in_service = simulate_incidents(scenario);
  ReportedRun monitored = simulate_incidents(scenario, {.monitor_only_changes = {{0s, true}}});
  const json& report = monitored.reports.at(0).at(0);
  const json& opened = in_service.reports.at(0).at(0).at("opened");
  EXPECT_THAT(monitored.run.records["breakers"], IsEmpty());
  EXPECT_EQ(report["opened"].at("feeder_count"), 0);
  EXPECT_EQ(report["restoration"].at("energy_not_supplied_mwh"), 0);
  EXPECT_EQ(report.at("failure_count"), 0);
  EXPECT_NEAR(report["blocked"].at("load_mw"), opened.at("load_mw"),
              0.05 * opened.at("load_mw").get<double>());
  EXPECT_EQ(report["blocked"].at("unit_count"), opened.at("unit_count"));
  EXPECT_GT(report["blocked_by_frequency"].at("load_mw"), 0);
  EXPECT_NEAR(get_min_hz(report, "predicted"), get_min_hz(in_service.reports[0][0], "measured"),
              0.1);
  EXPECT_LT(get_min_hz(report, "measured"), get_min_hz(report, "predicted") - 1);
  // Generation control uses up the governors' reserve, so the frequency recovers slowly.
  constexpr std::size_t late_index = 200;
  EXPECT_NEAR(get_channel_values(report, "unprotected_frequency").at(late_index),
              get_channel_values(report, "frequency").at(late_index), 0.1);
}

TEST(IncidentReport, OnTheLocalDefaultItListsWhatOpenedAndNoFalseFailure) {
  ReportedRun reported = simulate_incidents(R"(
      duration_s = 30
      step = [{at_s = 2, action = "kill", nodes = "controllers"},
              {at_s = 16, action = "trip", contingencies = [0]},
              {at_s = 20, action = "restart", nodes = "controllers"}])");
  const json& report = reported.reports.at(0).at(0);
  EXPECT_EQ(report["losses"].at(0).at("version"), 0);
  EXPECT_EQ(report["opened"].at("feeder_count"), reported.list_moved_feeders("trip").size());
  EXPECT_EQ(report.at("failure_count"), 0) << report.at("operations");
  EXPECT_TRUE(get_channel_values(report, "frequency").front().is_null());
}

TEST(IncidentReport, AnUnreachableTargetIsAFailureAlthoughItOpenedForAnEarlierLoss) {
  ReportedRun reported = simulate_incidents(R"(
      duration_s = 26
      step = [{at_s = 5, action = "trip", contingencies = [0]},
              {at_s = 8, action = "close_by_hand"},
              {at_s = 19.9, action = "kill", nodes = "substations"},
              {at_s = 20, action = "trip", contingencies = [0]}])");
  ASSERT_EQ(reported.reports.at(0).size(), 1);
  const json& report = reported.reports[0][0];
  const std::size_t opened_count = select_operations(report, "opened").size();
  ASSERT_GT(opened_count, 5);
  EXPECT_GE(report.at("failure_count"), opened_count - 2);
}

TEST(IncidentReport, ACloseWithoutAQuorumKeepsItsTime) {
  ReportedRun reported = simulate_incidents(R"(
      duration_s = 66
      step = [{at_s = 4, action = "trip", contingencies = [0]},
              {at_s = 42, action = "kill", nodes = ["controller:1", "controller:2"]},
              {at_s = 44, action = "close_by_hand"},
              {at_s = 58, action = "restart", nodes = "down"}])");
  const json operation = select_operations(reported.reports.at(0).at(0), "opened").at(0);
  const double outage_us =
      operation.at("closed_at_us").get<double>() - operation.at("commanded_at_us").get<double>();
  EXPECT_KNOWN_BUG(outage_us < 42e6);
}

TEST(IncidentReport, StatesNoMeasuredNadirThatFellInAGapOfItsTrace) {
  ReportedRun reported = simulate_incidents(R"(
      duration_s = 42
      step = [{at_s = 4, action = "kill", nodes = "controllers"},
              {at_s = 5, action = "trip", contingencies = [0]},
              {at_s = 20, action = "restart", nodes = "controllers"}])");
  double plant_hz = 50;
  for (const json& sample : reported.run.records["frequency"]) {
    plant_hz = std::min<double>(plant_hz, sample.at("frequency_hz"));
  }
  const json& report = reported.reports.at(0).at(0);
  EXPECT_KNOWN_BUG(report["frequency"].at("measured").is_null() ||
                   get_min_hz(report, "measured") < plant_hz + 0.05);
}

}  // namespace
}  // namespace ras::sim::deterministic
