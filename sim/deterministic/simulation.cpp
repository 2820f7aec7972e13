#include "sim/deterministic/simulation.hpp"

#include "arming/reporting/table_json.hpp"
#include "base/time_units.hpp"
#include "controller/api/event_report.hpp"
#include "controller/tracking/loop_action_summary.hpp"
#include "grid/retirement.hpp"
#include "scheme/protocol/timing.hpp"
#include "sim/audit/promise_checks.hpp"
#include "sim/deterministic/controller_process.hpp"
#include "sim/deterministic/virtual_player.hpp"
#include "sim/report/html_report.hpp"
#include "sim/runner/read_back.hpp"
#include "sim/runner/run_description.hpp"

namespace ras::sim::deterministic {
namespace {

using nlohmann::json;

constexpr Duration start_timeout = 60s;
/// For the field nodes' repeats of their confirmations, which are 2 s apart and can be lost.
constexpr Duration confirmation_time = 7s;

void run_for(World& world, Duration duration) {
  world.scheduler.run_until(world.get_time() + duration);
}

/// Whole periods keep the table switches at even scenario times.
bool wait_until(World& world, const std::function<bool()>& condition) {
  const TimePoint timeout_at = world.get_time() + start_timeout;
  while (!condition() && world.get_time() < timeout_at) {
    run_for(world, timing::table_period);
  }
  return condition();
}

/// Returns false if no leader serves it after a power loss on every controller.
bool read_back_history(World& world, VirtualPlayer& player) {
  player.end_faults();
  run_for(world, confirmation_time);
  const auto get_leader = [&] {
    return get_controller_process(world, world.leader).get_controller();
  };
  if (!wait_until(world, [&] { return get_leader()->get_consensus_status().is_ready_leader; })) {
    return false;
  }
  const History& history = get_leader()->get_state().get_history();
  for (const auto& episode : history.get_episodes()) {
    world.add_record("episodes",
                     api::convert_episode(summarize_with_replacements(history, episode)));
  }
  return true;
}

json list_eventless_trips(World& world) {
  json trips = json::array();
  const Controller& leader = *get_controller_process(world, world.leader).get_controller();
  for (const TripRecord& trip : *leader.get_state().get_history().other_trips) {
    if (trip.actuator.is_feeder() && trip.outcome == TripOutcome::tripped) {
      trips.push_back({{"feeder", trip.actuator.get_feeder()}, {"cause", to_string(trip.cause)}});
    }
  }
  return trips;
}

json describe_table(const StoredTable& table) {
  return json::parse(serialize_table(
      decode_stored_table(table),
      {{"version", table.image.id.version},
       {"digest", format_digest(table.digest)},
       {"snapshot_time_us", to_microseconds(table.image.id.snapshot_time)},
       {"activation_time_us", to_microseconds(table.image.header.activation_time)}}));
}

/// The local defaults, and each version that a trip or the history names, with its two neighbours.
void record_tables(World& world) {
  world.committed_tables.emplace(default_version, world.provisioned_default);
  std::set<Version> versions{default_version};
  for (const char* kind : {"breakers", "actuators", "episodes"}) {
    for (const json& record : world.records[kind]) {
      const Version version = record.value("version", default_version);
      versions.insert({version - 1, version, version + 1});
    }
  }
  for (const auto& [version, table] : world.committed_tables) {
    if (versions.contains(version)) {
      world.records["tables"].push_back(describe_table(*table));
    }
  }
  for (const auto& [id, table] : world.committed_defaults) {
    if (id != world.provisioned_default->image.id) {
      world.records["defaults"].push_back(describe_table(*table));
    }
  }
}

void play_scenario(World& world, const RunOptions& options) {
  const std::size_t field_node_count = list_active_field_nodes(world.model).size();
  if (!wait_until(world, [&] { return world.armed_nodes.size() == field_node_count; })) {
    throw InputError("{}: the substations were not armed after {} s", world.scenario.path.string(),
                     start_timeout / 1s);
  }
  world.start_time = world.get_time();
  for (const auto& change : options.monitor_only_changes) {
    world.scheduler.schedule_after(change.first, [&world, is_on = change.second] {
      get_controller_process(world, world.leader).submit_command(SetMonitorOnly{is_on});
    });
  }
  VirtualPlayer player(world);
  std::vector<std::string> failures = player.play_steps();
  const TimePoint end_time = world.get_time();
  json eventless_trips;
  if (read_back_history(world, player)) {
    eventless_trips = list_eventless_trips(world);
    for (std::uint32_t index = 0;
         options.inspect_controller && index < world.layout.controller_count; ++index) {
      options.inspect_controller(*get_controller_process(world, index).take_view());
    }
  } else {
    failures.emplace_back("no controller served its history after the final power loss");
  }
  world.plant.finish_records();
  world.records["drops"] = world.network.get_drop_log().take_records(world.plan, 0s);
  for (const json& detection : world.records["detections"]) {
    std::ranges::move(list_paths(detection, world.model, world.availability),
                      std::back_inserter(world.records["paths"]));
  }
  const std::size_t process_count = world.processes.size();
  // The tables' records then take the memory of the nodes.
  world.processes.clear();
  record_tables(world);
  json& run = world.records["run"].emplace_back(describe_run(world.scenario, {}));
  run.update({{"start_time_us", to_microseconds(world.start_time)},
              {"end_time_us", to_microseconds(end_time)},
              {"process_count", process_count},
              {"failures", failures},
              {"eventless_trips", eventless_trips}});
}

}  // namespace

SimulatedRun simulate_scenario(const Scenario& scenario, const RunOptions& options) {
  World world(scenario, options.is_verbose);
  world.computation_thread_count = options.thread_count;
  play_scenario(world, options);
  SimulatedRun run{world.model, std::move(world.records), {}, world.get_time() - simulation_start};
  run.findings = audit::check_promises(
      audit::read_run_records(run.grid, [&](const std::string& kind, const RecordHandler& handle) {
        std::ranges::for_each(run.records[kind], handle);
      }));
  return run;
}

std::string write_records(const SimulatedRun& run, const std::filesystem::path& output_directory) {
  const OutputDirectory output(output_directory);
  write_grid_records(run.grid, output.get_path());
  write_run_description(output.get_path(), run.records.at("run").front());
  for (const json& table : run.records.at("tables")) {
    write_text_file(output.get_tables_path() / (table.at("version").dump() + ".json"),
                    table.dump());
  }
  for (const auto& [kind, records] : run.records) {
    if (kind == "defaults") {
      for (std::size_t index = 0; index < records.size(); ++index) {
        write_text_file(output.get_tables_path() / fmt::format("0.{}.json", index),
                        records[index].dump());
      }
    } else if (kind != "run" && kind != "tables") {
      RecordFile file(output.get_path(), (kind + ".jsonl").c_str());
      std::ranges::for_each(records, std::bind_front(&RecordFile::add_record, &file));
      file.flush_records();
    }
  }
  const AuditResult audit = audit_run(output.get_path());
  write_html_report(output.get_path());
  return audit.text;
}

}  // namespace ras::sim::deterministic
