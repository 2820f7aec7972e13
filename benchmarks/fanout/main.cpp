// Measures event fan-out with bare processes, and prints one JSON line.

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/scheduling.hpp"
#include "benchmarks/fanout/experiment.hpp"
#include "sim/emulator/emulator_client.hpp"
#include "sim/emulator/emulator_server.hpp"
#include "sim/emulator/placement.hpp"

namespace ras::fanout {
namespace {

/// Forked processes that end with this object, or with this process.
class Children {
 public:
  ~Children() {
    for (const pid_t child : children_) {
      kill(child, SIGKILL);
    }
    for (const pid_t child : children_) {
      waitpid(child, nullptr, 0);
    }
  }

  void start(const std::function<void()>& run) {
    const pid_t child = check_system_call(fork(), "fork");
    if (child != 0) {
      children_.push_back(child);
      return;
    }
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
      run();
    } catch (const std::exception& error) {
      fmt::print(stderr, "fanout-benchmark: {}\n", error.what());
    }
    std::_Exit(1);
  }

  /// Throws if a child has exited.
  void check_running() {
    if (const pid_t child = waitpid(-1, nullptr, WNOHANG); child > 0) {
      std::erase(children_, child);
      throw std::runtime_error("a process of the benchmark exited");
    }
  }

 private:
  std::vector<pid_t> children_;
};

bool uses_emulator(Design design) {
  return design != Design::bridge && design != Design::nats;
}

nlohmann::json summarize_durations(std::vector<Duration> values) {
  std::ranges::sort(values);
  const auto get_quantile_ms = [&](std::size_t percent) {
    return static_cast<double>(values.at((values.size() * percent + 99) / 100 - 1).count()) / 1000;
  };
  return {
      {"p50", get_quantile_ms(50)}, {"p99", get_quantile_ms(99)}, {"max", get_quantile_ms(100)}};
}

/// A receiver that never had the event counts as having it at the end of the run.
nlohmann::json summarize_events(const Experiment& experiment) {
  const Options& options = experiment.options;
  const sim::NetworkModel model(experiment.emulator);
  std::vector<Duration> latencies;
  std::vector<Duration> overheads;
  std::size_t missed_count = 0;
  for (std::size_t event = 0; event < options.get_event_count(); ++event) {
    const std::uint32_t first_detector = 2 * experiment.get_detector_site(event);
    Duration last_arrival{};
    Duration largest_floor{};
    for (std::uint32_t receiver = 0; receiver < options.receiver_count; ++receiver) {
      const Duration arrival = experiment.get_arrival_time(event, receiver);
      missed_count += arrival == 0us;
      last_arrival = std::max(last_arrival, arrival == 0us ? experiment.get_end_time() : arrival);
      const auto get_floor = [&](std::uint32_t detector) {
        return *model.find_lowest_delay({Role::detector, detector}, {Role::substation, receiver});
      };
      largest_floor = std::max(largest_floor,
                               std::min(get_floor(first_detector), get_floor(first_detector + 1)));
    }
    latencies.push_back(last_arrival - experiment.get_detection_time(event));
    overheads.push_back(latencies.back() - (uses_emulator(options.design) ? largest_floor : 0us));
  }
  const std::chrono::duration<double> run_time =
      experiment.get_end_time() - experiment.progress.start_time.load();
  return {
      {"event_count", latencies.size()},
      {"late_event_count",
       std::ranges::count_if(latencies, [](Duration latency) { return latency > 100ms; })},
      {"missed_delivery_count", missed_count},
      {"event_latency_ms", summarize_durations(latencies)},
      {"event_overhead_ms", summarize_durations(overheads)},
      {"telemetry_received_per_s",
       std::lround(static_cast<double>(experiment.progress.telemetry_count) / run_time.count())}};
}

nlohmann::json run_experiment(const Options& options) {
  const Experiment experiment(options);
  const sim::AddressPlan& plan = experiment.emulator.plan;
  Children children;
  std::optional<sim::EmulatorClient> emulator;
  if (uses_emulator(options.design)) {
    children.start([&] {
      EventLoop loop;
      const sim::EmulatorServer server(experiment.emulator, loop);
      while (true) {
        loop.run_once();
      }
    });
    emulator.emplace(experiment.emulator);
  }
  for (std::uint32_t number = 0; number < plan.get_node_count(); ++number) {
    const NodeId node = plan.get_node(number);
    children.start([&, core = sim::get_home_core(number)] {
      if (options.design != Design::bridge && node.role != Role::controller) {
        pin_to_core(core);
      }
      run_node(experiment, node);
    });
  }
  while (experiment.progress.ready_count < plan.get_node_count()) {
    children.check_running();
    std::this_thread::sleep_for(10ms);
  }
  experiment.progress.start_time = read_monotonic_clock() + 1s;
  std::this_thread::sleep_for(experiment.get_end_time() - read_monotonic_clock());
  children.check_running();
  nlohmann::json result = summarize_events(experiment);
  if (emulator) {
    const sim::ClassStatistics protection = emulator->get_statistics().front();
    result["emulator_lateness_us"] = {{"p50", protection.lateness_p50.count()},
                                      {"p99", protection.lateness_p99.count()}};
  }
  return result;
}

void add_options(CLI::App& app, Options& options) {
  const std::map<std::string, Design> designs = {{"multicast", Design::multicast},
                                                 {"unicast", Design::unicast},
                                                 {"central", Design::central},
                                                 {"bridge", Design::bridge},
                                                 {"nats", Design::nats}};
  app.option_defaults()->always_capture_default();
  app.add_option("--design", options.design)->transform(CLI::CheckedTransformer(designs));
  app.add_option("--seed", options.seed);
  app.add_option("--receivers", options.receiver_count)->check(CLI::Range(1, 20'000));
  app.add_option("--detector-sites", options.detector_site_count)->check(CLI::Range(1, 1000));
  app.add_option("--episodes", options.episode_count)->check(CLI::Range(1, 100'000));
  app.add_option("--episode-interval-ms", options.episode_interval_ms);
  app.add_option("--event-offsets-ms", options.event_offsets_ms);
  app.add_option("--repeat-offsets-ms", options.repeat_offsets_ms);
  app.add_option("--event-size-bytes", options.event_size_bytes)->check(CLI::Range(9, 1200));
  app.add_option("--telemetry-per-s", options.telemetry_per_s);
  app.add_option("--min-delay-ms", options.network.min_delay_ms);
  app.add_option("--max-delay-ms", options.network.max_delay_ms);
  app.add_option("--jitter-ms", options.network.jitter_ms);
  app.add_option("--loss-percent", options.network.loss_percent);
  app.add_option("--link-mbit-s", options.network.substation_link_mbit_s)
      ->check(CLI::PositiveNumber);
  app.add_option("--realtime", options.is_realtime, "Whether the nodes request priority");
  app.add_option("--nats-port", options.nats_port, "The port of a nats-server on 127.0.0.1");
  app.add_option("--namespaces", options.namespace_count)->check(CLI::Range(1, 250));
}

}  // namespace
}  // namespace ras::fanout

int main(int argument_count, char** arguments) {
  CLI::App app("Measures event fan-out to bare receiver processes.");
  ras::fanout::Options options;
  ras::fanout::add_options(app, options);
  CLI11_PARSE(app, argument_count, arguments);
  try {
    fmt::print("{}\n", ras::fanout::run_experiment(options).dump());
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "fanout-benchmark: {}\n", error.what());
    return 1;
  }
}
