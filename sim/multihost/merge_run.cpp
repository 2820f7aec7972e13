#include "sim/multihost/merge_run.hpp"

#include "base/errors.hpp"
#include "base/files.hpp"
#include "sim/multihost/delivered_load.hpp"
#include "sim/multihost/host_faults.hpp"
#include "sim/runner/read_back.hpp"
#include "sim/runner/run_description.hpp"

namespace ras::sim {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

/// The output of one `ras-sim host` command.
struct Part {
  fs::path directory;
  json description;
  std::uint32_t host = 0;

  TimePoint get_time(const char* key) const {
    return TimePoint(Duration(description.at(key).get<std::int64_t>()));
  }
  bool has_rejoined() const { return get_time("joined_at_us") > get_time("start_time_us"); }
};

std::vector<Part> load_parts(const MergeOptions& options, const HostInventory& inventory) {
  std::vector<Part> parts;
  for (const fs::path& directory : options.directories) {
    const json description = json::parse(read_file(directory / "run.json"), nullptr, false);
    const auto host =
        description.is_object() ? inventory.find_host(description.value("host", "")) : std::nullopt;
    if (!host) {
      throw InputError("{}: not the output of a host in the inventory", directory.string());
    }
    parts.push_back({directory, description, *host});
    if (parts.back().get_time("start_time_us") != parts.front().get_time("start_time_us")) {
      throw InputError("{}: the start time differs from that of {}", directory.string(),
                       parts.front().directory.string());
    }
  }
  for (std::uint32_t host = 0; host < inventory.names.size(); ++host) {
    if (std::ranges::count(parts, host, &Part::host) == 0) {
      throw InputError("no directory has the records of host {}", inventory.names[host]);
    }
  }
  return parts;
}

void write_records(const fs::path& directory, const char* name, const std::vector<json>& records) {
  RecordFile file(directory, name);
  for (const json& record : records) {
    file.add_record(record);
  }
  file.flush_records();
}

void sort_by_time(std::vector<json>& records) {
  std::ranges::stable_sort(
      records, {}, [](const json& record) { return record.at("time_us").get<std::int64_t>(); });
}

std::vector<json> collect_records(const std::vector<Part>& parts, const char* name) {
  std::vector<json> records;
  for (const Part& part : parts) {
    std::ranges::move(read_records(part.directory, name), std::back_inserter(records));
  }
  sort_by_time(records);
  return records;
}

/// For a record that several hosts write in full: the part with the most lines.
const Part& find_most_complete(const std::vector<Part>& parts, const char* name) {
  return *std::ranges::max_element(
      parts, {}, [&](const Part& part) { return read_records(part.directory, name).size(); });
}

void merge_records(const std::vector<Part>& parts, const fs::path& output) {
  for (const char* name :
       {"acknowledgements.jsonl", "alarms.jsonl", record_names::breakers, record_names::actuators,
        "drops.jsonl", "log.jsonl", "reports.jsonl", "versions.jsonl"}) {
    write_records(output, name, collect_records(parts, name));
  }
  // The earliest line counts. The two ends of an element can be on two hosts, and a relay that
  // starts again reports an element that is still open once more.
  std::vector<json> detections = collect_records(parts, record_names::detections);
  std::set<std::string> event_ids;
  std::erase_if(detections, [&](const json& record) {
    return !event_ids.insert(record.at("event_id")).second;
  });
  write_records(output, record_names::detections, detections);

  const Part& longest = find_most_complete(parts, record_names::frequency);
  for (const char* name : {record_names::physics, record_names::frequency}) {
    write_records(output, name, read_records(longest.directory, name));
  }
  const Part& history = find_most_complete(parts, "episodes.jsonl");
  write_records(output, "episodes.jsonl", read_records(history.directory, "episodes.jsonl"));
  if (fs::exists(history.directory / "tables")) {
    fs::copy(history.directory / "tables", output / "tables");
  }
  // A breaker's command can name a version that no episode has, and that only another host stored.
  for (const Part& part : parts) {
    std::error_code ignored;
    for (const auto& file : fs::directory_iterator(part.directory / "tables", ignored)) {
      if (file.path().extension() == ".json" && !file.path().stem().string().starts_with("0.")) {
        fs::create_directories(output / "tables");
        fs::copy(file, output / "tables", fs::copy_options::skip_existing);
      }
    }
  }
}

/// Adds a restart for each part that rejoined, and sorts by time.
std::vector<HostFault> add_restarts(std::vector<HostFault> faults, const std::vector<Part>& parts) {
  for (const Part& part : parts) {
    if (part.has_rejoined()) {
      faults.push_back({part.get_time("joined_at_us"), "restart", {part.host}});
    }
  }
  std::ranges::stable_sort(faults, {}, &HostFault::time);
  return faults;
}

/// Writes steps.jsonl and paths.jsonl.
void merge_steps(const std::vector<Part>& parts, const std::vector<HostFault>& faults,
                 const EmulatorConfig& config, const GridModel& grid, const fs::path& output) {
  NetworkModel network(config);
  AvailabilityHistory availability;
  availability.record_network(network, {});
  for (std::uint32_t number = 0; number < config.plan.get_node_count(); ++number) {
    availability.record_node(config.plan.get_node(number), true, {});
  }
  std::vector<json> steps =
      read_records(find_most_complete(parts, "steps.jsonl").directory, "steps.jsonl");
  for (const HostFault& fault : faults) {
    steps.push_back(apply_host_fault(fault, config.hosts, network, availability));
  }
  sort_by_time(steps);
  write_records(output, "steps.jsonl", steps);
  write_paths(output, grid, availability);
}

bool has_declared_stop(const Part& part, const std::vector<HostFault>& faults) {
  return std::ranges::any_of(faults, [&](const HostFault& fault) {
    return fault.action != "partition" && fault.time >= part.get_time("joined_at_us") &&
           std::ranges::count(fault.hosts, part.host) > 0;
  });
}

/// The latest delivery of a protection datagram on any host that finished.
std::optional<std::string> find_lateness(const std::vector<Part>& parts) {
  const auto get_lateness = [](const Part& part) {
    return Duration(
        part.description.value("/emulator/protection/lateness_max_us"_json_pointer, 0L));
  };
  const Part& latest = *std::ranges::max_element(parts, {}, get_lateness);
  const auto text = describe_lateness(get_lateness(latest));
  return text ? std::optional(latest.description.value("host", "") + ": " + *text) : std::nullopt;
}

json merge_descriptions(const Scenario& scenario, const std::vector<Part>& parts,
                        const std::vector<HostFault>& faults, const LoadReport& load) {
  json merged = describe_run(scenario, load);
  merged["emulator"] = json::object();
  merged["failures"] = json::array();
  for (const char* key : {"start_time_us", "end_time_us"}) {
    merged[key] = parts.front().description.at(key);
  }
  std::size_t process_count = 0;
  for (const Part& part : parts) {
    const json& description = part.description;
    if (!description.contains("process_count")) {
      if (!has_declared_stop(part, faults)) {
        merged["failures"].push_back(
            fmt::format("{}: the records are incomplete, and no fault stops host {}",
                        part.directory.string(), description.at("host").get<std::string>()));
      }
      continue;
    }
    process_count += description.at("process_count").get<std::size_t>();
    std::ranges::copy(description.at("failures"), std::back_inserter(merged["failures"]));
    merged["emulator"][description.at("host").get<std::string>()] = description.at("emulator");
    merged["link_use"].update(description.value("link_use", json::object()));
  }
  merged["process_count"] = process_count;
  return merged;
}

}  // namespace

LoadReport merge_run(const Scenario& scenario, const MergeOptions& options,
                     const fs::path& output_directory) {
  const GridModel grid = build_grid(scenario);
  const AddressPlan plan = make_address_plan(grid, scenario.controller_count);
  const HostInventory inventory = load_host_inventory(options.inventory, grid, plan);
  const std::vector<Part> parts = load_parts(options, inventory);
  const auto faults = options.faults.empty() ? std::vector<HostFault>{}
                                             : load_host_faults(options.faults, inventory);

  const OutputDirectory output(output_directory);
  write_grid_records(grid, output.get_path());
  merge_records(parts, output.get_path());
  const auto timeline = add_restarts(faults, parts);
  merge_steps(parts, timeline, {plan, scenario.network, scenario.seed, inventory.hosts}, grid,
              output.get_path());
  LoadReport load =
      measure_delivered_load(scenario, inventory, timeline, parts.front().get_time("start_time_us"),
                             read_records(output.get_path(), "log.jsonl"));
  load.lateness = find_lateness(parts);
  write_run_description(output.get_path(), merge_descriptions(scenario, parts, faults, load));
  return load;
}

}  // namespace ras::sim
