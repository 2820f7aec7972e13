#include <algorithm>

#include "common/errors.hpp"
#include "grid/grid_file.hpp"
#include "sim/audit/json_records.hpp"
#include "sim/audit/run_records.hpp"

namespace ras::sim::audit {
namespace {

using nlohmann::json;

std::uint32_t read_index(const json& value, std::string_view name, std::size_t count) {
  if (!value.is_number_unsigned() || value >= count) {
    throw InputError("{} is {}, but must be an integer below {}", name, value.dump(), count);
  }
  return value;
}

bool is_test_event(const std::string& id) {
  const std::optional<EventId> event = parse_event_id(id);
  return event && event->is_test;
}

class RecordReader {
 public:
  RunRecords read(const std::filesystem::path& directory) {
    run_.grid = load_grid(directory / "grid.json");
    run_.commands.resize(run_.grid.feeders.size());
    read_json_file(directory / "run.json", std::bind_front(&RecordReader::add_description, this));
    using Method = void (RecordReader::*)(const json&);
    // Detections come before the records that refer to them.
    for (const auto& [name, method] : std::initializer_list<std::pair<const char*, Method>>{
             {"steps.jsonl", &RecordReader::add_step},
             {"detections.jsonl", &RecordReader::add_detection},
             {"paths.jsonl", &RecordReader::add_path},
             {"breakers.jsonl", &RecordReader::add_command},
             {"reports.jsonl", &RecordReader::add_report},
             {"episodes.jsonl", &RecordReader::add_episode},
             {"physics.jsonl", &RecordReader::add_physics},
             {"frequency.jsonl", &RecordReader::add_frequency},
             {"acknowledgements.jsonl", &RecordReader::add_acknowledgement},
             {"alarms.jsonl", &RecordReader::add_alarm},
             {"stalls.jsonl", &RecordReader::add_stall},
             {"versions.jsonl", &RecordReader::add_version}}) {
      read_json_lines(directory / name, std::bind_front(method, this));
    }
    for (std::vector<Command>& commands : run_.commands) {
      std::ranges::stable_sort(commands, {}, &Command::time);
    }
    read_tables(directory / "tables");
    return std::move(run_);
  }

 private:
  FeederId read_feeder(const json& value) const {
    return read_index(value, "feeder", run_.grid.feeders.size());
  }

  FeederSet read_feeders(const json& values) const {
    FeederSet feeders;
    for (const json& value : values) {
      feeders.insert(read_feeder(value));
    }
    return feeders;
  }

  void add_description(const json& record) {
    run_.description = record;
    run_.span = {read_time(record, "start_time_us"), read_time(record, "end_time_us")};
    run_.controller_count = read_index(record.at("controllers"), "controllers", 100);
    run_.faults.change_network(record.at("network"), TimePoint::min());
  }

  void add_step(const json& record) {
    run_.faults.add_step(record);
    for (const json& id : record.value("event_ids", json::array())) {
      run_.injected_event_ids.push_back(id);
    }
  }

  void add_detection(const json& record) {
    const std::string id = record.at("event_id");
    const ContingencyId contingency =
        read_index(record.at("contingency"), "contingency", run_.grid.contingencies.size());
    if (!run_.events.emplace(id, Event{id, read_time(record), contingency}).second) {
      throw InputError("event {} is detected twice", id);
    }
  }

  void add_path(const json& record) {
    if (const auto event = run_.events.find(record.at("event_id")); event != run_.events.end()) {
      const json& floor = record.at("floor_us");
      event->second
          .floors[read_index(record.at("substation"), "substation", run_.grid.substations.size())] =
          floor.is_null() ? std::nullopt : std::optional(Duration(floor.get<std::int64_t>()));
    }
  }

  void add_command(const json& record) {
    Command command{.time = read_time(record),
                    .is_trip = record.at("command") == "trip",
                    .has_operated = record.at("operated"),
                    .is_test = record.value("test", false),
                    .is_expired = record.value("expired", false),
                    .load_mw = record.at("load_mw")};
    if (command.is_trip) {
      command.event_id = read_optional<std::string>(record, "event_id").value_or("");
      command.version = record.at("version");
      command.cause = record.at("cause");
    }
    run_.commands[read_feeder(record.at("feeder"))].push_back(std::move(command));
  }

  void add_report(const json& record) {
    const std::string id = record.at("event_id");
    if (const auto event = run_.events.find(id); event != run_.events.end()) {
      event->second.reports[read_feeder(record.at("feeder"))].push_back(
          {read_time(record),
           read_index(record.at("controller"), "controller", run_.controller_count),
           record.at("status")});
    } else if (!is_test_event(id)) {
      run_.unknown_reported_events.insert(id);
    }
  }

  void add_episode(const json& record) {
    EpisodeRecord episode{.event_ids = record.at("event_ids").get<std::vector<std::string>>(),
                          .version = record.at("version"),
                          .entry_feeders = read_feeders(record.at("entry_feeders")),
                          .entry_mw = record.at("entry_mw"),
                          .tripped_feeders = read_feeders(record.at("tripped_feeders"))};
    const std::size_t event_count = episode.event_ids.size();
    episode.prefix_versions =
        record.value("prefix_versions", std::vector<Version>(event_count, episode.version));
    episode.standing_contingencies =
        record.value("standing_contingencies", std::vector<ContingencySet>(event_count));
    for (const json& feeders : record.at("prefix_feeders")) {
      episode.prefix_feeders.push_back(read_feeders(feeders));
    }
    if (event_count == 0 || episode.prefix_feeders.size() != event_count ||
        episode.prefix_versions.size() != event_count ||
        episode.standing_contingencies.size() != event_count) {
      throw InputError("event_ids must not be empty, and each event must have one prefix");
    }
    if (!is_test_event(episode.event_ids.front())) {
      run_.episodes.push_back(std::move(episode));
    }
  }

  void add_physics(const json& record) {
    run_.physics.push_back({record.at("event_ids").get<std::vector<std::string>>(),
                            record.at("min_frequency_hz"), record.at("max_loading_percent")});
  }

  void add_frequency(const json& record) {
    run_.frequency_hz[read_time(record)] = record.at("frequency_hz");
  }

  void add_acknowledgement(const json& record) {
    const auto id = read_optional<std::string>(record, "event_id");
    if (id && !is_test_event(*id)) {
      const json& feeder = record.at("feeder");
      run_.acknowledgements[*id].insert(feeder.is_null() ? std::nullopt
                                                         : std::optional(read_feeder(feeder)));
    }
  }

  void add_alarm(const json& record) {
    if (const auto node = parse_node_id(record.at("node").get<std::string>())) {
      std::string key = record.at("alarm");
      // A controller begins the detail of an alarm about one thing with "SUBJECT: ".
      const std::string detail = record.value("detail", "");
      if (const std::string word = detail.substr(0, detail.find(' '));
          node->role == Role::controller && word.ends_with(':')) {
        key += "/" + word.substr(0, word.size() - 1);
      }
      run_.alarms[*node][key].push_back({read_time(record), record.at("active")});
    }
  }

  void add_stall(const json& record) {
    const TimePoint time = read_time(record);
    run_.stalls.add_stall({time, time + Duration(record.at("duration_us").get<std::uint32_t>())});
  }

  void add_version(const json& record) {
    run_.versions[record.at("version")][record.at("digest")].emplace(
        read_index(record.at("controller"), "controller", run_.controller_count),
        read_time(record));
  }

  /// VERSION.json, and 0.ANYTHING.json for each local default that a later one replaced.
  void read_tables(const std::filesystem::path& directory) {
    std::error_code ignored;
    for (const auto& file : std::filesystem::directory_iterator(directory, ignored)) {
      read_json_file(file.path(), [&](const json& table) {
        if (table.at("details").at("feeder_kw").size() != run_.grid.feeders.size()) {
          throw InputError("details.feeder_kw must have {} elements", run_.grid.feeders.size());
        }
        run_.tables.emplace(std::stoull(file.path().filename()), table);
      });
    }
  }

  RunRecords run_;
};

}  // namespace

RunRecords read_run_records(const std::filesystem::path& directory) {
  return RecordReader().read(directory);
}

}  // namespace ras::sim::audit
