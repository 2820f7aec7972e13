#include "sim/runner/read_back.hpp"

#include <fstream>
#include <future>

#include "sim/runner/console_output.hpp"
#include "sim/runner/event_labels.hpp"
#include "sim/runner/output_directory.hpp"
#include "sim/runner/step_detections.hpp"

namespace ras::sim {
namespace {

using nlohmann::json;

/// For an election after every controller has restarted, on a busy host.
constexpr Duration answer_timeout = 45s;
/// For the confirmations that the field nodes still repeat.
constexpr Duration completion_timeout = 8s;
constexpr Duration history_poll_interval = 200ms;

std::vector<json> read_own_records(const Cluster& cluster, const char* name) {
  return read_records(cluster.get_deployment().get_output().get_path(), name);
}

void run_automatic_step(StepPlayer& player, Action action, json keys, NodeSelectors nodes = {}) {
  keys["automatic"] = true;
  player.execute_step(
      {.action = std::move(action), .nodes = std::move(nodes), .keys = std::move(keys)});
}

void undo_faults(Cluster& cluster, StepPlayer& player) {
  if (player.has_partition() || cluster.get_nodes().has_disk_fault()) {
    run_automatic_step(player, action::Heal{}, {{"action", "heal"}});
  }
  if (const NetworkSettings rated;
      cluster.get_emulator().get_model().get_settings().loss_percent > 10 * rated.loss_percent) {
    run_automatic_step(player,
                       action::SetNetwork{{{&NetworkSettings::loss_percent, rated.loss_percent}}},
                       {{"action", "set_network"}, {"loss_percent", rated.loss_percent}});
  }
  NodeSelectors paused;
  NodeSelectors killed;
  for (const NodeId node : cluster.get_nodes().list_down_nodes()) {
    if (node.role == Role::controller) {
      (cluster.get_nodes().is_paused(node) ? paused : killed)
          .push_back({NodeSelector::Kind::node, node.role, node.index});
    }
  }
  if (!paused.empty()) {
    run_automatic_step(player, action::Resume{}, {{"action", "resume"}}, paused);
  }
  if (!killed.empty()) {
    run_automatic_step(player, action::Restart{}, {{"action", "restart"}}, killed);
  }
}

/// Oldest first.
std::optional<std::vector<json>> fetch_episodes(const OperatorApi& api) {
  std::vector<json> episodes;
  for (std::string query;;) {
    const auto body = api.fetch_body("/api/v1/episodes?limit=1000" + query);
    if (!body) {
      return std::nullopt;
    }
    const json page = json::parse(*body);
    episodes.insert(episodes.end(), page.at("items").begin(), page.at("items").end());
    if (page.at("next_cursor").is_null()) {
      std::ranges::reverse(episodes);
      return episodes;
    }
    query = "&cursor=" + page.at("next_cursor").get<std::string>();
  }
}

/// Whether the episodes have every detected event, and every trip that a running substation can
/// still confirm.
bool is_history_complete(Cluster& cluster, const std::vector<json>& episodes) {
  std::map<std::string, std::set<ActuatorId>> stored_trips;
  for (const json& episode : episodes) {
    for (const json& event_id : episode.at("event_ids")) {
      const auto feeders = episode.at("tripped_feeders").get<std::vector<FeederId>>();
      const auto units = episode.value("tripped_units", UnitSet());
      stored_trips[event_id] = {feeders.begin(), feeders.end()};
      stored_trips[event_id].insert(units.begin(), units.end());
    }
  }
  const auto is_event_stored = [&](const json& detection) {
    return stored_trips.contains(detection.at("event_id"));
  };
  const auto is_trip_stored = [&](const json& command) {
    return !command.at("operated") || !command.value("event_id", json()).is_string() ||
           !cluster.get_availability().is_up({Role::substation, command.at("substation")}) ||
           stored_trips[command.at("event_id")].contains(
               command.contains("actuator") ? ActuatorId(command.at("actuator").get<UnitId>())
                                            : command.at("feeder").get<FeederId>());
  };
  return std::ranges::all_of(read_own_records(cluster, record_names::detections),
                             is_event_stored) &&
         std::ranges::all_of(read_own_records(cluster, record_names::breakers), is_trip_stored) &&
         std::ranges::all_of(read_own_records(cluster, record_names::actuators), is_trip_stored);
}

std::vector<json> wait_for_episodes(Cluster& cluster) {
  std::optional<std::vector<json>> episodes;
  for (Duration deadline = read_monotonic_clock() + answer_timeout;
       read_monotonic_clock() < deadline;) {
    auto request = std::async(std::launch::async, fetch_episodes, std::cref(cluster.get_api()));
    cluster.wait_until([&] { return request.wait_for(0s) == std::future_status::ready; }, 1h);
    if (auto answer = request.get()) {
      deadline = episodes ? deadline : read_monotonic_clock() + completion_timeout;
      episodes = std::move(answer);
      if (is_history_complete(cluster, *episodes)) {
        break;
      }
    }
    cluster.wait_until([] { return false; }, history_poll_interval);
  }
  if (!episodes) {
    cluster.add_failure(
        fmt::format("no controller served its history within {} s", answer_timeout / 1s));
  }
  return episodes.value_or(std::vector<json>{});
}

/// Rewrites detections.jsonl with the steps that the history has.
void add_stored_steps(const std::filesystem::path& directory) {
  const auto read_power_kw = [](const json& episode, const char* key, std::size_t index) {
    const json& power_kw = episode.at(key).at(index);
    return power_kw.is_null() ? std::nullopt : std::optional(power_kw.get<std::int32_t>());
  };
  std::vector<EventRecord> reports;
  for (const json& episode : read_records(directory, "episodes.jsonl")) {
    std::size_t index = episode.value("carried_event_count", 0U);
    // The previous release reports no steps.
    for (const std::int64_t time_us : episode.value("own_event_times_us", json::array())) {
      const auto id = parse_event_id(episode.at("event_ids").at(index).get<std::string>());
      if (id && !id->is_test) {
        reports.push_back({.id = *id,
                           .detected_at = TimePoint(Duration(time_us)),
                           .power_kw = read_power_kw(episode, "event_powers_kw", index),
                           .remaining_kw = read_power_kw(episode, "event_remaining_kw", index)});
      }
      ++index;
    }
  }
  std::string text;
  for (const json& line : add_step_detections(read_records(directory, record_names::detections),
                                              read_records(directory, "steps.jsonl"), reports)) {
    text += line.dump() + "\n";
  }
  write_text_file(directory / record_names::detections, text);
}

}  // namespace

std::vector<json> read_records(const std::filesystem::path& directory, const char* name) {
  std::ifstream file(directory / name);
  std::vector<json> records;
  for (std::string line; std::getline(file, line) && !file.eof();) {
    records.push_back(json::parse(line));
  }
  return records;
}

void read_back_history(Cluster& cluster, StepPlayer& player) {
  player.stop_operator();
  undo_faults(cluster, player);
  RecordFile file(cluster.get_deployment().get_output().get_path(), "episodes.jsonl");
  std::set<Version> versions{default_version};
  for (const json& episode : wait_for_episodes(cluster)) {
    file.add_record(episode);
    versions.insert(episode.at("version").get<Version>());
  }
  file.flush_records();
  for (const char* const name : {record_names::breakers, record_names::actuators}) {
    for (const json& command : read_own_records(cluster, name)) {
      if (command.value("version", json()).is_number()) {
        versions.insert(command.at("version").get<Version>());
      }
    }
  }
  for (const Version version : cluster.get_tables().download_missing(versions)) {
    cluster.add_failure(fmt::format("version {} was used, but no controller serves it", version));
  }
  // Another host's breakers can name any version that was alive at a loss.
  if (!cluster.get_deployment().has_other_hosts()) {
    cluster.get_tables().keep_only(versions);
  }
}

std::vector<json> list_paths(const json& detection, const GridModel& grid,
                             const AvailabilityHistory& availability) {
  const std::vector<std::uint32_t> sites = detection.at("detector_sites");
  const TimePoint time(Duration(detection.at("time_us").get<std::int64_t>()));
  const auto choose_delays = [&](const ClockDelays& known, NodeId node) {
    return std::ranges::max(
        known, availability.find_clock_delays(node, time).value_or(known), {},
        [](const ClockDelays& delays) { return delays.min_forward - delays.max_reverse; });
  };
  ClockDelays detector_delays;
  for (const std::uint32_t site : sites) {
    for (const std::uint32_t side : {0, 1}) {
      detector_delays = choose_delays(detector_delays, {Role::detector, 2 * site + side});
    }
  }
  std::vector<json> paths;
  for (SubstationId substation = 0; substation < grid.substations.size(); ++substation) {
    std::optional<Duration> floor;
    for (const std::uint32_t site : sites) {
      if (const auto delay = availability.find_floor(site, substation, time)) {
        floor = std::min(*delay, floor.value_or(*delay));
      }
    }
    paths.push_back({{"event_id", detection.at("event_id")},
                     {"substation", substation},
                     {"floor_us", floor ? json(floor->count()) : json()},
                     {"detected_us", detection.at("time_us")}});
    const ClockDelays delays = choose_delays(detector_delays, {Role::substation, substation});
    paths.back()["clock_delays_us"] = {delays.min_forward.count(), delays.max_reverse.count()};
  }
  return paths;
}

void write_paths(const std::filesystem::path& directory, const GridModel& grid,
                 const AvailabilityHistory& availability) {
  add_stored_steps(directory);
  unify_event_ids(directory);
  RecordFile file(directory, "paths.jsonl");
  for (const json& detection : read_records(directory, record_names::detections)) {
    for (const json& path : list_paths(detection, grid, availability)) {
      file.add_record(path);
    }
    file.flush_records();
  }
}

}  // namespace ras::sim
