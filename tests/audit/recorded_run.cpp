#include "tests/audit/recorded_run.hpp"

#include <fstream>

#include "base/files.hpp"
#include "grid/grid_file.hpp"

namespace ras::sim {
namespace {

constexpr int feeder_count = 6;
constexpr int controller_count = 3;

GridModel make_grid() {
  GridModel model{.zones = {{"zone"}}, .detector_sites = {0}};
  for (std::uint32_t index = 0; index < feeder_count; ++index) {
    model.substations.push_back({"substation", 0});
    model.buses.push_back({index});
    model.feeders.push_back({.bus = index, .load_mw = 10, .underfrequency_stage = 0});
  }
  for (std::uint32_t index = 0; index < 3; ++index) {
    model.generators.push_back({.participation = 1});
    model.contingencies.push_back({"<unit>", ContingencyKind::generator, index, 0});
  }
  return model;
}

bool matches(const json& record, const json& filter) {
  json merged = record;
  merged.update(filter);
  return merged == record;
}

}  // namespace

json make_example_table() {
  return json::parse(R"({
    "format_version": 1,
    "common": {"feeder_count": 6, "balance_headroom": 10, "segment_sizes": [30, 25],
      "contingencies": [
        {"state": "armed", "loss": 25, "credits": [{"segment": 0, "amount": 20}]},
        {"state": "armed", "loss": 20, "credits": [{"segment": 1, "amount": 10}]},
        {"state": "armed", "loss": 0, "credits": []}]},
    "zones": [
      {"balance_feeders": [{"feeder": 0, "threshold": 0}, {"feeder": 1, "threshold": 20}],
       "constraints": [{"terms": [{"contingencies": [0], "weight": 1}],
                        "feeders": [{"feeder": 0, "threshold": 0}]}]},
      {"balance_feeders": [{"feeder": 3, "threshold": 30}, {"feeder": 4, "threshold": 40}],
       "constraints": [
         {"terms": [{"contingencies": [1], "weight": 1}], "feeders": [{"feeder": 3, "threshold": 0}]},
         {"terms": [{"contingencies": [2], "weight": 7}, {"contingencies": [1, 2], "weight": 4}],
          "feeders": [{"feeder": 5, "threshold": 9}]}]}],
    "details": {"feeder_kw": [20000, 10000, -3000, 10000, 15000, 8000],
                "open_branches": [], "open_generators": [], "alarmed_cases": [[0, 1, 2]]}})");
}

RecordedRunTest::RecordedRunTest()
    : grid_(make_grid()),
      description_{{"scenario", "<example>"},
                   {"start_time_us", 0},
                   {"end_time_us", 9'000'000},
                   {"controllers", controller_count},
                   {"network", {{"loss_percent", 1}}}} {
  records_["alarms"] = {};
  records_["stalls"] = {};
  records_["drops"] = {};
  add_version(3000, 7, "aa");
  add_step(5000, "trip", {{"event_ids", {"0-1", "1-1"}}});
  for (const auto& [id, contingency] : {std::pair{"0-1", 0}, {"1-1", 1}}) {
    add_record("detections", 5000 + 50 * contingency,
               {{"event_id", id}, {"contingency", contingency}});
    add_record("acknowledgements", 5400, {{"event_id", id}, {"feeder", nullptr}});
    for (int substation = 0; substation < feeder_count; ++substation) {
      add_record("paths", 0, {{"event_id", id}, {"substation", substation}, {"floor_us", 30'000}});
    }
  }
  for (const auto& [feeder, id, time_ms] :
       {std::tuple{0, "0-1", 5031}, {1, "1-1", 5082}, {3, "1-1", 5084}}) {
    add_trip(time_ms, feeder, id);
    add_reports(time_ms + 60, feeder, id, "tripped");
    add_record("acknowledgements", 5400, {{"event_id", id}, {"feeder", feeder}});
  }
  records_["episodes"] = {json::parse(R"({"event_ids": ["0-1", "1-1"], "version": 7,
      "entry_feeders": [0, 1, 3], "entry_mw": 40, "prefix_feeders": [[0], [0, 1, 3]],
      "tripped_feeders": [0, 1, 3]})")};
  records_["physics"] = {json::parse(R"({"event_ids": ["0-1", "1-1"], "min_frequency_hz": 49.3,
      "max_loading_percent": 97.0, "max_loading_without_shed_percent": 120.0, "shed_mw": 40.0})")};
  for (int time_ms = 0; time_ms < 9000; time_ms += 100) {
    add_record("frequency", time_ms, {{"frequency_hz", 49.9}, {"max_loading_percent", 90}});
  }
}

void RecordedRunTest::add_record(const std::string& file, double time_ms, json record) {
  record["time_us"] = std::llround(1000 * time_ms);
  records_[file].push_back(std::move(record));
}

void RecordedRunTest::add_step(double time_ms, const std::string& action, json keys) {
  keys["action"] = action;
  add_record("steps", time_ms, std::move(keys));
}

void RecordedRunTest::add_trip(double time_ms, int feeder, const std::string& event_id,
                               const json& changes) {
  json record = {
      {"feeder", feeder},
      {"command", "trip"},
      {"operated", true},
      {"load_mw", make_example_table()["details"]["feeder_kw"][feeder].get<double>() / 1000},
      {"event_id", event_id},
      {"version", 7},
      {"cause", "table"}};
  record.update(changes);
  add_record("breakers", time_ms, record);
}

void RecordedRunTest::add_reports(double time_ms, int feeder, const std::string& event_id,
                                  const std::string& status) {
  for (int controller = 0; controller < controller_count; ++controller) {
    add_record("reports", time_ms,
               {{"controller", controller},
                {"event_id", event_id},
                {"feeder", feeder},
                {"status", status}});
  }
}

void RecordedRunTest::add_alarm(double time_ms, const std::string& node, const std::string& alarm,
                                const std::string& subject) {
  add_record("alarms", time_ms,
             {{"node", node},
              {"alarm", alarm},
              {"active", true},
              {"detail", subject.empty() ? "" : subject + ": text"}});
}

void RecordedRunTest::add_version(double time_ms, int version, const std::string& digest) {
  for (int controller = 0; controller < controller_count; ++controller) {
    add_record("versions", time_ms,
               {{"controller", controller}, {"version", version}, {"digest", digest}});
  }
  json table = make_example_table();
  table.update({{"version", version},
                {"digest", digest},
                {"activation_time_us", std::llround(1000 * (time_ms + 500))},
                {"snapshot_time_us", std::llround(1000 * (time_ms - 100))}});
  tables_.emplace(std::to_string(version), table);
}

void RecordedRunTest::change_records(const std::string& file, const json& filter,
                                     const json& changes) {
  for (json& record : records_.at(file)) {
    if (matches(record, filter)) {
      record.update(changes);
    }
  }
}

void RecordedRunTest::erase_records(const std::string& file, const json& filter) {
  std::erase_if(records_.at(file), [&](const json& record) { return matches(record, filter); });
}

void RecordedRunTest::fail_target(int feeder, const std::string& status) {
  erase_records("breakers", {{"feeder", feeder}});
  erase_records("acknowledgements", {{"feeder", feeder}});
  change_records("reports", {{"feeder", feeder}}, {{"status", status}});
  json& tripped = records_["episodes"][0]["tripped_feeders"];
  tripped.erase(std::find(tripped.begin(), tripped.end(), feeder));
}

void RecordedRunTest::add_partition(double time_ms, const std::string& node, const json& others) {
  add_step(time_ms, "partition", {{"nodes", {node}}, {"from", others}});
}

void RecordedRunTest::cut_off_from_detectors(int substation) {
  change_records("paths", {{"substation", substation}}, {{"floor_us", nullptr}});
  fail_target(substation, "unreachable");
}

void RecordedRunTest::add_recorded_trip(double time_ms, int feeder, const json& changes) {
  add_trip(time_ms, feeder, "1-1", changes);
  records_["episodes"][0]["tripped_feeders"].push_back(feeder);
}

void RecordedRunTest::add_underfrequency_trip(double time_ms, int feeder, double load_mw) {
  change_records("frequency", json::object(), {{"frequency_hz", 48.5}});
  add_trip(time_ms, feeder, "",
           {{"event_id", nullptr}, {"cause", "underfrequency"}, {"load_mw", load_mw}});
}

std::vector<std::string> RecordedRunTest::list_violated_promises() {
  const std::filesystem::path& path = directory_.get_path();
  std::ofstream(path / "grid.json") << format_grid(grid_);
  std::ofstream(path / "run.json") << description_;
  std::filesystem::remove_all(path / "tables");
  std::filesystem::create_directory(path / "tables");
  for (const auto& [name, table] : tables_) {
    std::ofstream(path / "tables" / (name + ".json")) << table;
  }
  for (const auto& [name, records] : records_) {
    std::ofstream file(path / (name + ".jsonl"));
    for (const json& record : records) {
      file << record << "\n";
    }
  }
  result_ = audit_run(path);
  summary_ = json::parse(read_file(path / "summary.json"));
  std::vector<std::string> names;
  for (const auto& [name, result] : summary_["promises"].items()) {
    if (result["violated"] != 0) {
      names.push_back(name);
    }
  }
  EXPECT_EQ(result_.has_passed, names.empty());
  EXPECT_EQ(summary_["passed"], names.empty());
  return names;
}

}  // namespace ras::sim
