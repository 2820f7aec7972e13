// Disk use and restart time of a controller on a rated grid, after each simulated day.

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/errors.hpp"
#include "base/time_units.hpp"
#include "benchmarks/controller/step_timer.hpp"
#include "controller/controller.hpp"
#include "controller/daemon/controller_files.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/long_run.hpp"

namespace ras {
namespace {

/// Three controllers on virtual time with no network delay; the last starts with an empty disk.
class RestartedCluster {
 public:
  struct Cost {
    /// The CPU time of all its threads but the disk's.
    Duration total_work{};
    Duration longest_main_step{};
  };

  RestartedCluster(const std::shared_ptr<const GridModel>& model, const TablePointer& local_default,
                   const raft::StoredState& stored, TimePoint wall) {
    for (std::uint32_t index = 0; index < costs.size(); ++index) {
      controllers_.push_back(std::make_unique<Controller>(
          ControllerSetup{{index, 3, index + 1},
                          model,
                          make_default_settings(*model),
                          local_default,
                          [](std::span<TableFragment> /*fragments*/) {}},
          index < 2 ? stored : raft::StoredState{}, monotonic_, wall));
    }
  }

  void run_until_caught_up() {
    const auto is_caught_up = [](const auto& controller) {
      return controller->get_consensus_status().is_caught_up;
    };
    for (; !std::ranges::all_of(controllers_, is_caught_up); monotonic_ += 1ms) {
      RAS_CHECK(monotonic_ < 60s, "a controller has not caught up after {} s", monotonic_ / 1s);
      for (std::uint32_t index = 0; index < costs.size(); ++index) {
        run_controller(index);
      }
    }
  }

  std::array<Cost, 3> costs;

 private:
  void measure_step(std::uint32_t index, bool is_main_thread, const auto& run_step) {
    const Duration start = read_thread_clock();
    run_step(*controllers_[index]);
    const Duration elapsed = read_thread_clock() - start;
    Cost& cost = costs.at(index);
    cost.total_work += elapsed;
    cost.longest_main_step = std::max(cost.longest_main_step, is_main_thread ? elapsed : 0us);
  }

  void run_controller(std::uint32_t index) {
    ControllerOutput output;
    measure_step(index, true, [&](Controller& self) { output = self.take_output(monotonic_); });
    for (const OutgoingMessage& outgoing : output.messages) {
      if (std::holds_alternative<PeerPacket>(outgoing.message)) {
        measure_step(outgoing.destination.node.index, true, [&](Controller& peer) {
          peer.handle_message({{Role::controller, index}, outgoing.message}, 0, monotonic_);
        });
      }
    }
    for (const Computation& computation : output.computations) {
      ComputationResult result;
      measure_step(index, false, [&](Controller& /*self*/) { result = computation.run(1); });
      measure_step(index, true, [&](Controller& self) {
        self.handle_computation_result(std::move(result), monotonic_);
      });
    }
    if (output.write) {
      controllers_[index]->handle_write_result(true, monotonic_);
    }
  }

  std::vector<std::unique_ptr<Controller>> controllers_;
  Duration monotonic_{};
};

void measure_long_run(const std::filesystem::path& directory, int day_count) {
  const auto model = std::make_shared<const GridModel>(sim::generate_grid({}, 1));
  LongRun run(*model, directory / "running",
              {.snapshot_threshold_bytes = snapshot_threshold_bytes});
  fmt::print(
      "day  events  max disk MB  snapshot MB  read ms  catch-up ms  longest step ms"
      "  (empty disk) catch-up ms  longest step ms\n");
  for (int day = 1; day <= day_count; ++day) {
    run.max_disk_bytes = 0;
    run.run_for(24h);
    // The copy is what a crash leaves: the running store holds an exclusive lock.
    std::filesystem::copy(directory / "running", directory / "restarted");
    const Duration start = read_monotonic_clock();
    const raft::StoredState stored = RaftStore(directory / "restarted").load_state();
    const Duration read_time = read_monotonic_clock() - start;
    std::filesystem::remove_all(directory / "restarted");
    const History& history = run.get_state().get_history();
    RestartedCluster cluster(model, history.default_table, stored, run.get_time() + 1s);
    cluster.run_until_caught_up();
    const auto& [first, second, empty] = cluster.costs;
    fmt::print("{:3}{:8}{:13.1f}{:13.1f}{:9.0f}{:13.0f}{:17.1f}{:26.0f}{:17.1f}\n", day,
               history.events.size(), static_cast<double>(run.max_disk_bytes) / 1e6,
               static_cast<double>(run.max_snapshot_bytes) / 1e6, to_milliseconds(read_time),
               to_milliseconds(std::max(first.total_work, second.total_work)),
               to_milliseconds(std::max(first.longest_main_step, second.longest_main_step)),
               to_milliseconds(empty.total_work), to_milliseconds(empty.longest_main_step));
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace ras

int main(int argument_count, char** arguments) {
  CLI::App app("Measures a controller's disk use and restart time over a long run.");
  std::string directory;
  int day_count = 5;
  app.add_option("--data-directory", directory, "Created, and left in place")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--days", day_count, "Simulated days")->check(CLI::Range(1, 365));
  CLI11_PARSE(app, argument_count, arguments);
  ras::measure_long_run(directory, day_count);
}
