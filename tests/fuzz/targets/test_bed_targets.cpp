// The files and datagrams of a run on several hosts, and the records that the audit reads.

#include <fstream>

#include "arming/local_default/compute_default.hpp"
#include "arming/reporting/table_json.hpp"
#include "grid/grid_file.hpp"
#include "sim/audit/run_records.hpp"
#include "sim/emulator/trunk_batch.hpp"
#include "sim/multihost/host_faults.hpp"
#include "tests/fuzz/targets/file_target.hpp"
#include "tests/fuzz/targets/sample_data.hpp"

namespace ras::fuzz {
namespace {

constexpr const char* inventory_text = R"(format = 1
secret = "at least 16 characters"
host = [
  { name = "north", address = "192.0.2.1:7500", controllers = [0], zones = [1] },
  { name = "south", address = "192.0.2.2:7500", zones = [0] },
]
)";

constexpr const char* faults_text = R"(format = 1
fault = [
  { time_s = 1.5, action = "partition", hosts = ["north"] },
  { time_s = 2, action = "heal" },
]
)";

/// Each line of an input is the content of the file with the same index.
constexpr std::array<std::pair<std::string_view, std::string_view>, 15> record_files = {{
    {"run.json",
     R"({"start_time_us":0,"end_time_us":9,"controllers":1,"network":{"loss_percent":1}})"},
    {"steps.jsonl",
     R"({"time_us":1,"action":"partition","nodes":["substation:0"],"from":["controller:0"],"planes":["A"],"event_ids":["0-1"]})"},
    {"detections.jsonl", R"({"time_us":1,"event_id":"0-1","contingency":0})"},
    {"paths.jsonl", R"({"event_id":"0-1","substation":0,"floor_us":3})"},
    {"breakers.jsonl",
     R"({"time_us":2,"feeder":0,"command":"trip","operated":true,"load_mw":1,"event_id":"0-1","version":7,"cause":"table"})"},
    {"reports.jsonl",
     R"({"time_us":3,"event_id":"0-1","feeder":0,"controller":0,"status":"tripped"})"},
    {"episodes.jsonl",
     R"({"event_ids":["0-1"],"version":7,"entry_feeders":[0],"entry_mw":1,"prefix_feeders":[[0]],"tripped_feeders":[0]})"},
    {"physics.jsonl", R"({"event_ids":["0-1"],"min_frequency_hz":49.3,"max_loading_percent":97})"},
    {"frequency.jsonl", R"({"time_us":1,"frequency_hz":49.9,"max_loading_percent":90})"},
    {"acknowledgements.jsonl", R"({"time_us":4,"event_id":"0-1","feeder":0})"},
    {"alarms.jsonl",
     R"({"time_us":1,"node":"controller:0","alarm":"a","detail":"b: c","active":true})"},
    {"stalls.jsonl", R"({"time_us":1,"duration_us":2,"core":0,"external":true})"},
    {"versions.jsonl", R"({"time_us":1,"version":7,"digest":"aa","controller":0})"},
    {"drops.jsonl",
     R"({"time_us":1,"event_id":"0-1","source":"detector:0","node":"substation:0","dropped_us":[1],"arrived_us":2})"},
    // make_record_texts fills this in.
    {"tables/7.json", ""},
}};

const sim::AddressPlan plan{.controller_count = 1,
                            .detector_count = 2,
                            .substation_zones = std::vector<ZoneId>(sample_node_count)};

bool run_trunk(ByteView input) {
  const std::vector<sim::TrunkPacket> packets = sim::decode_trunk_batch(input, plan);
  for (const sim::TrunkPacket& packet : packets) {
    plan.get_node(packet.source);
    if (packet.destination.kind == Destination::Kind::node) {
      plan.get_node_number(packet.destination.node);
    }
  }
  return !packets.empty();
}

std::vector<Bytes> make_trunk_seeds() {
  return {encode(sim::TrunkBatch{.packets = {{1, 1, Destination::to_node({}), sample_time, "a"},
                                             {0, 0, Destination::to_zone(1), sample_time, "b"}}})};
}

void load_inventory(const Path& path) {
  sim::load_host_inventory(path, get_sample_grid(), plan);
}

void load_faults(const Path& path) {
  sim::load_host_faults(path, {.names = {"north", "south"}});
}

void load_records(const Path& path) {
  static const std::string grid_text = format_grid(get_sample_grid());
  const Path directory = path.parent_path();
  std::filesystem::create_directory(directory / "tables");
  replace_file(directory / "grid.json", grid_text);
  std::ifstream input(path);
  for (const auto& file : record_files) {
    std::string line;
    std::getline(input, line);
    replace_file(directory / file.first, line);
  }
  sim::audit::read_run_records(directory);
}

Texts make_record_texts() {
  std::string text;
  for (const auto& file : record_files) {
    text.append(text.empty() ? "" : "\n").append(file.second);
  }
  const GridModel& grid = get_sample_grid();
  return {
      text +
      serialize_table(
          compute_default_table(grid, make_default_settings(grid)),
          {{"version", 7}, {"digest", "aa"}, {"snapshot_time_us", 0}, {"activation_time_us", 0}})};
}

}  // namespace

std::vector<FuzzTarget> list_test_bed_targets() {
  return {{"trunk", run_trunk, make_trunk_seeds},
          make_file_target("host_inventory", load_inventory, [] { return Texts{inventory_text}; }),
          make_file_target("host_faults", load_faults, [] { return Texts{faults_text}; }),
          make_file_target("run_records", load_records, make_record_texts)};
}

}  // namespace ras::fuzz
