// Plays a scenario in the deterministic simulator, and then takes the CPU time of the routes for
// incidents, the map and restoration, and of the trace recorder, on the state that it has left.

#include <CLI/CLI.hpp>
#include <ctime>
#include <set>

#include "controller/api/routes.hpp"
#include "controller/incidents/incident_parameters.hpp"
#include "controller/incidents/segment_builder.hpp"
#include "controller/state/log_command.hpp"
#include "sim/deterministic/simulation.hpp"
#include "sim/runner/output_directory.hpp"

namespace ras {
namespace {

constexpr int sample_count = 7;

/// The routes that are timed here take their view from the request, and give no command.
class UnusedService : public OperatorService {
 public:
  std::shared_ptr<const ControllerView> get_view() const override { return nullptr; }
  bool confirm_view(Duration /*timeout*/) override { return true; }
  const Feed& get_feed() const override { return feed_; }
  CommandResult execute_request(OperatorRequest /*request*/) override { return {}; }

 private:
  Feed feed_{1, 1};
};

/// The median. prepare is not timed.
double measure_cpu_ms(const std::function<void()>& prepare, const std::function<void()>& run) {
  std::vector<double> times_ms;
  for (int sample = 0; sample < sample_count; ++sample) {
    prepare();
    const std::clock_t start = std::clock();
    run();
    times_ms.push_back(1000.0 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  }
  std::ranges::sort(times_ms);
  return times_ms[times_ms.size() / 2];
}

void time_routes(const ControllerView& view, const std::filesystem::path& output_directory) {
  UnusedService service;
  api::Request request;
  request.view = std::make_shared<ControllerView>(view);
  request.query["operations"] = "all";
  request.path_parameter = to_string(view.history->events.at(0)->record.id);
  for (const api::Route& route : api::get_routes()) {
    if (!route.path.starts_with("/incidents") && !route.path.starts_with("/grid") &&
        !std::set<std::string_view>{"/status", "/zones", "/matrix", "/measurements",
                                    "/shed-feeders", "/restorations/preview"}
             .contains(route.path)) {
      continue;
    }
    // A new context has no cached document.
    std::optional<api::Context> context;
    std::string body;
    const double time_ms = measure_cpu_ms(
        [&] { context.emplace(service, view.history->models.back(), std::vector<ApiEndpoint>{}); },
        [&] { body = route.handle(*context, request).body; });
    fmt::print("{:<44} {:>8.2f} {:>8.1f}\n", fmt::format("{} {}", route.method, route.path),
               time_ms, static_cast<double>(body.size()) / 1000);
    if (!output_directory.empty()) {
      std::string name(route.path.substr(1));
      std::ranges::replace(name, '/', '_');
      sim::write_text_file(output_directory / (name + ".json"), body);
    }
  }
}

/// Every point changes before each frame, and the caches are then emptied.
void time_recorder(const GridModel& model) {
  TelemetryStore telemetry(model);
  MeasurementBuffer buffer;
  TimePoint now{1'800'000'000s};
  std::vector<std::uint8_t> eviction_buffer(std::size_t{128} << 20);
  const auto add_samples = [&] {
    now += TraceSegment::power_step;
    for (const PointKind kind : {PointKind::feeder, PointKind::generator, PointKind::branch_from,
                                 PointKind::branch_to, PointKind::frequency}) {
      for (PointId point{kind}; telemetry.find_point(point) != nullptr; ++point.index) {
        telemetry.add_sample({point, telemetry.find_point(point)->value + 0.001F, true, true, now},
                             now);
      }
    }
    std::ranges::for_each(eviction_buffer, [](std::uint8_t& byte) { ++byte; });
  };
  const auto add_frame = [&] { buffer.add_frame(telemetry, now); };
  const TimePoint started_at = now + TraceSegment::length;
  while (now < started_at + TraceSegment::length + IncidentParameters::segment_lookahead) {
    add_samples();
    add_frame();
  }
  fmt::print("{:<44} {:>8.2f}\n", "take a frame", measure_cpu_ms(add_samples, add_frame));
  fmt::print("{:<44} {:>8.2f}\n", "build a segment",
             measure_cpu_ms(add_samples, [&] { build_segment(model, buffer, started_at, {}); }));
}

void print_trace_size(const History& history) {
  std::size_t total_size = 0;
  std::size_t max_size = 0;
  for (const auto& segment : *history.traces) {
    const std::size_t size = encode_log_command(RecordTrace{*segment}, history.format_level).size();
    total_size += size;
    max_size = std::max(max_size, size);
  }
  fmt::print("{} segments: {} bytes in the log, the largest {}\n", history.traces->size(),
             total_size, max_size);
}

int run_benchmark(int argument_count, char** arguments) {
  CLI::App app("Times the incident, map and restoration routes after a simulated scenario");
  std::filesystem::path scenario_path;
  std::filesystem::path output_directory;
  app.add_option("scenario", scenario_path, "With at least one event")->required();
  app.add_option("-o,--output", output_directory, "An existing directory for each route's answer");
  CLI11_PARSE(app, argument_count, arguments);
  sim::deterministic::RunOptions options;
  options.inspect_controller = [&](const ControllerView& view) {
    if (view.status.consensus.is_ready_leader) {
      const GridModel& model = *view.history->models.back()->grid;
      fmt::print("{} substations, {} feeders, {} branches; {} events, {} feeders shed\n",
                 model.substations.size(), model.feeders.size(), model.branches.size(),
                 view.history->events.size(), view.shed_feeders->size());
      print_trace_size(*view.history);
      fmt::print("{:<44} {:>8} {:>8}\n", "", "CPU ms", "kB");
      time_routes(view, output_directory);
      time_recorder(model);
    }
  };
  sim::deterministic::simulate_scenario(sim::load_scenario(scenario_path), options);
  return 0;
}

}  // namespace
}  // namespace ras

int main(int argument_count, char** arguments) {
  return ras::run_benchmark(argument_count, arguments);
}
