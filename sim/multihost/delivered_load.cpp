#include "sim/multihost/delivered_load.hpp"

#include <fmt/core.h>

#include <numeric>

namespace ras::sim {
namespace {

/// A logged rate covers the second before it. A declared time can be a little late.
constexpr Duration fault_lead_time = 1s;
/// A host that rejoins needs this long to start its nodes and complete a rate's second.
constexpr Duration recovery_time = 6s;

/// The intervals in which a fault kept some telemetry from the controllers on the host.
std::vector<std::pair<TimePoint, TimePoint>> list_outages(std::span<const HostFault> faults,
                                                          std::uint32_t own_host,
                                                          const std::set<std::uint32_t>& sources) {
  std::vector<std::pair<TimePoint, TimePoint>> outages;
  for (auto fault = faults.begin(); fault != faults.end(); ++fault) {
    for (const std::uint32_t host : fault->hosts) {
      if (fault->action == "restart" || (host != own_host && !sources.contains(host))) {
        continue;
      }
      const auto end = std::find_if(fault, faults.end(), [&](const HostFault& later) {
        return fault->action == "partition"
                   ? later.action == "heal"
                   : later.action == "restart" && later.hosts.front() == host;
      });
      outages.emplace_back(fault->time - fault_lead_time,
                           end == faults.end() ? TimePoint::max() : end->time + recovery_time);
    }
  }
  return outages;
}

}  // namespace

LoadReport measure_delivered_load(const Scenario& scenario, const HostInventory& inventory,
                                  std::span<const HostFault> faults, TimePoint start_time,
                                  std::span<const nlohmann::json> log_records) {
  // The controllers have the lowest node numbers.
  const std::vector<std::uint32_t>& hosts = inventory.hosts.node_hosts;
  const std::set<std::uint32_t> sources(hosts.begin() + scenario.controller_count, hosts.end());
  const double expected_rate = scenario.telemetry_per_s * (1 - scenario.network.loss_percent / 100);
  LoadReport report;
  std::vector<double> mean_rates;
  for (std::uint32_t controller = 0; controller < scenario.controller_count; ++controller) {
    const std::string name = to_string(NodeId{Role::controller, controller});
    auto outages = list_outages(faults, hosts[controller], sources);
    outages.emplace_back(TimePoint::min(), start_time);
    outages.emplace_back(start_time + scenario.duration, TimePoint::max());
    std::vector<double> rates;
    for (const nlohmann::json& record : log_records) {
      const TimePoint time(Duration(record.at("time_us").get<std::int64_t>()));
      const auto covers = [&](auto outage) { return time >= outage.first && time < outage.second; };
      if (record.contains("received_per_s") && record.at("node") == name &&
          std::ranges::none_of(outages, covers)) {
        rates.push_back(record.at("received_per_s"));
      }
    }
    if (rates.empty()) {
      continue;
    }
    mean_rates.push_back(std::reduce(rates.begin(), rates.end()) /
                         static_cast<double>(rates.size()));
    const std::string subject =
        fmt::format("{}: {} received", inventory.names[hosts[controller]], name);
    if (auto shortfall = describe_shortfall(subject, mean_rates.back(), expected_rate)) {
      report.shortfalls.push_back(std::move(*shortfall));
    }
  }
  report.telemetry_received_per_s = mean_rates.empty() ? 0 : std::ranges::min(mean_rates);
  return report;
}

}  // namespace ras::sim
