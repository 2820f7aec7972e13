// The cost of the emulator on a controller's host: a child process plays the other hosts and sends
// telemetry over the trunk, and this process models and delivers it. See journal/multi-host.md.

#include <fmt/core.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>

#include "base/time_units.hpp"
#include "net/transport/wan.hpp"
#include "sim/emulator/class_pipeline.hpp"

namespace ras::sim {
namespace {

constexpr std::uint32_t substation_count = 12'000;
constexpr std::uint32_t zone_host_count = 40;
constexpr std::size_t telemetry_size = 52;
constexpr std::size_t host_core_count = 8;
constexpr Duration duration = 5s;

EmulatorConfig make_config(std::uint16_t base_port, std::uint32_t own_host) {
  EmulatorConfig config{{base_port, 1, 0, std::vector<ZoneId>(substation_count)}};
  const auto port = static_cast<std::uint16_t>(base_port + AddressPlan::wan_port_count);
  config.hosts = {{{make_address(127, 0, 0, 1), port}, {make_address(127, 0, 0, 2), port}},
                  std::vector<std::uint32_t>(1 + substation_count, 1),
                  own_host};
  config.hosts.node_hosts[0] = 0;
  return config;
}

/// Sends one batch for each zone host in each of the policy's periods. Also reads the controller's
/// sockets, so that the kernel's work for a delivery is real.
void play_other_hosts(const EmulatorConfig& config, const ClassPolicy& policy, double rate_per_s) {
  SharedNetwork network(config);
  const Trunk trunk(network, policy, [](const Trunk::Packets&) {});
  const NodeId controller{Role::controller, 0};
  const Wan wan(controller, config.plan.make_wan_config(controller, true), {policy.traffic_class});
  ReceiveBatch buffers = Wan::make_batch(policy.traffic_class);
  const Duration period = policy.batch_period + policy.trunk_delay;
  Trunk::Packets packets(
      static_cast<std::size_t>(rate_per_s * to_seconds(period) / zone_host_count));
  std::uint32_t sequence = 0;
  const auto start = std::chrono::steady_clock::now() + 200ms;
  for (auto tick = start; tick < start + duration; tick += period) {
    std::this_thread::sleep_until(tick);
    for (std::uint32_t host = 0; host < zone_host_count; ++host) {
      for (auto& packet : packets) {
        ++sequence;
        packet =
            share_packet({1 + sequence / 2 % substation_count, sequence % 2,
                          Destination::to_controllers(), read_link_clock(), Bytes(telemetry_size)});
      }
      trunk.forward_packets(packets);
    }
    while (wan.poll(policy.traffic_class, buffers, [](const Datagram&) {}) > 0) {
    }
  }
}

void run_benchmark(double rate_per_s) {
  const PortReservation ports;
  const ClassPolicy policy = choose_policy(TrafficClass::telemetry, host_core_count);
  if (check_system_call(fork(), "fork") == 0) {
    play_other_hosts(make_config(ports.get_base_port(), 1), policy, rate_per_s);
    std::_Exit(0);
  }
  SharedNetwork network(make_config(ports.get_base_port(), 0));
  const ClassPipeline pipeline(network, policy);
  wait(nullptr);
  const ClassStatistics statistics = pipeline.get_statistics();
  const double cpu_time_s = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  fmt::print("{:.0f} delivered/s on {:.2f} cores, lateness p99 {} us, {} overload drops\n",
             static_cast<double>(statistics.delivered_count) / to_seconds(duration),
             cpu_time_s / to_seconds(duration), statistics.lateness_p99.count(),
             statistics.overload_drop_count);
}

}  // namespace
}  // namespace ras::sim

int main(int argument_count, char** arguments) {
  double rate_per_s = 600'000;
  CLI::App app("Measures the emulator on a controller's host.");
  app.add_option("--rate-per-s", rate_per_s, "Telemetry datagrams")->check(CLI::Range(4e4, 5e6));
  CLI11_PARSE(app, argument_count, arguments);
  ras::sim::run_benchmark(rate_per_s);
}
