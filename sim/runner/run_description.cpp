#include "sim/runner/run_description.hpp"

namespace ras::sim {
namespace {

using nlohmann::json;

json describe_network(const NetworkSettings& network) {
  return {{"delay_ms", {network.min_delay_ms, network.max_delay_ms}},
          {"jitter_ms", network.jitter_ms},
          {"loss_percent", network.loss_percent},
          {"loss_burst_ms", network.loss_burst_ms},
          {"duplicate_percent", network.duplicate_percent},
          {"multicast", network.multicast},
          {"substation_link_mbit_s", network.substation_link_mbit_s},
          {"detector_link_mbit_s", network.get_detector_link_mbit_s()},
          {"controller_link_mbit_s", network.controller_link_mbit_s}};
}

/// The settings that the audit judges by, where the scenario has changed them.
json describe_timing(const timing::Settings& settings) {
  using timing::Settings;
  json limits = json::object();
  for (const auto& [key, member] : {std::pair{"max_delay_us", &Settings::max_delay},
                                    {"trip_deadline_us", &Settings::trip_deadline},
                                    {"table_period_us", &Settings::table_period},
                                    {"table_life_us", &Settings::table_life},
                                    {"telemetry_period_us", &Settings::telemetry_period}}) {
    if (settings.*member != Settings().*member) {
      limits[key] = (settings.*member).count();
    }
  }
  return limits;
}

json describe_traffic(const ClassStatistics& traffic) {
  return {{"received", traffic.received_count},
          {"delivered", traffic.delivered_count},
          {"lost", traffic.lost_count},
          {"partitioned", traffic.partitioned_count},
          {"link_queue_drops", traffic.link_queue_drop_count},
          {"overload_drops", traffic.overload_drop_count},
          {"lateness_p50_us", traffic.lateness_p50.count()},
          {"lateness_p99_us", traffic.lateness_p99.count()},
          {"lateness_max_us", traffic.lateness_max.count()},
          {"repeat_lateness_p99_us", traffic.repeat_lateness_p99.count()},
          {"repeat_lateness_max_us", traffic.repeat_lateness_max.count()}};
}

}  // namespace

json describe_run(const Scenario& scenario, const LoadReport& load) {
  std::vector<std::string> faults = load.shortfalls;
  if (load.lateness) {
    faults.push_back(*load.lateness);
  }
  constexpr std::array role_keys = {"controller", "detector", "substation"};
  json link_use = json::object();
  for (const auto& [role, use] : load.link_use) {
    link_use[role_keys.at(static_cast<std::size_t>(role))] = {
        {"sent_kbit_s", std::round(use.sent_kbit_s)},
        {"received_kbit_s", std::round(use.received_kbit_s)}};
  }
  const auto& [protection, control, telemetry] = load.emulator;
  return {{"scenario", scenario.path.stem().string()},
          {"seed", scenario.seed},
          {"controllers", scenario.controller_count},
          {"network", describe_network(scenario.network)},
          {"timing", describe_timing(scenario.timing)},
          {"expect", scenario.expectations},
          {"telemetry_received_per_s", load.telemetry_received_per_s},
          {"link_use", link_use},
          {"test_bed_faults", faults},
          {"emulator",
           {{"protection", describe_traffic(protection)},
            {"control", describe_traffic(control)},
            {"telemetry", describe_traffic(telemetry)}}}};
}

void write_run_description(const std::filesystem::path& directory, const json& description) {
  write_text_file(directory / "run.json",
                  description.dump(1, ' ', false, json::error_handler_t::replace) + "\n");
}

}  // namespace ras::sim
