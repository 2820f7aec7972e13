// ras-simulate: runs the deterministic simulation for a range of seeds.

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "common/time_units.hpp"
#include "sim/deterministic/simulation.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr std::uint64_t max_printed_seed_count = 100;

struct Options {
  std::uint64_t seed_count = 100;
  std::uint64_t first_seed = 1;
  unsigned thread_count = std::max(1U, std::thread::hardware_concurrency());
  FaultMix mix = FaultMix::broad;
  bool is_verbose = false;
};

/// Formatted beforehand, because a signal handler may only write it.
thread_local std::string crash_message;

void report_crash(int signal_number) {
  std::ignore = write(STDOUT_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

class Summary {
 public:
  void add_result(std::uint64_t seed, const SeedResult& result) {
    const std::lock_guard lock(mutex_);
    ++seed_count_;
    total_.episode_count += result.episode_count;
    total_.event_count += result.event_count;
    total_.fault_count += result.fault_count;
    total_.virtual_time += result.virtual_time;
    for (const auto& [rule, counts] : result.findings.rules) {
      RuleCounts& sum = total_.findings.rules[rule];
      sum = {sum.checked + counts.checked, sum.skipped + counts.skipped,
             sum.violated + counts.violated};
    }
    if (!result.findings.violations.empty() && ++failed_seed_count_ <= max_printed_seed_count) {
      for (const std::string& violation : result.findings.violations) {
        fmt::print("seed {}: {}\n", seed, violation);
      }
    }
  }

  void print_totals(Duration elapsed) const {
    fmt::print("{:<24}{:>14}{:>14}{:>10}\n", "rule", "checked", "skipped", "violated");
    for (const auto& [rule, counts] : total_.findings.rules) {
      fmt::print("{:<24}{:>14}{:>14}{:>10}\n", rule, counts.checked, counts.skipped,
                 counts.violated);
    }
    fmt::print("{} seeds, {} episodes, {} events, {} faults, {:.0f} s of virtual time\n",
               seed_count_, total_.episode_count, total_.event_count, total_.fault_count,
               to_seconds(total_.virtual_time));
    fmt::print("{:.1f} s elapsed, {:.1f} s of CPU time\n", to_seconds(elapsed),
               static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
    if (has_passed()) {
      fmt::print("No violation.\n");
    } else {
      fmt::print(
          "{} seeds failed. Replay one with the same --mix and --seeds 1 --first-seed SEED "
          "--verbose.\n",
          failed_seed_count_);
    }
  }

  bool has_passed() const { return failed_seed_count_ == 0; }

 private:
  std::mutex mutex_;
  SeedResult total_;
  std::uint64_t seed_count_ = 0;
  std::uint64_t failed_seed_count_ = 0;
};

bool run_seeds(const Options& options) {
  const Duration started_at = read_monotonic_clock();
  Summary summary;
  std::atomic<std::uint64_t> next_offset = 0;
  const auto run_worker = [&] {
    for (auto offset = next_offset++; offset < options.seed_count; offset = next_offset++) {
      const std::uint64_t seed = options.first_seed + offset;
      crash_message = fmt::format("seed {}: crash\n", seed);
      summary.add_result(seed, simulate_seed(seed, options.mix, options.is_verbose));
    }
  };
  std::vector<std::jthread> workers(options.is_verbose ? 1 : options.thread_count);
  std::ranges::generate(workers, [&] { return std::jthread(run_worker); });
  workers.clear();
  summary.print_totals(read_monotonic_clock() - started_at);
  return summary.has_passed();
}

}  // namespace
}  // namespace ras::sim::deterministic

int main(int argc, char** argv) {
  ras::sim::deterministic::Options options;
  CLI::App app(
      "Runs the whole scheme on virtual time under random faults, and checks each promise.");
  app.footer("Exit status: 0 no violation, 1 a violation, 2 invalid arguments.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seeds", options.seed_count, "Number of runs, of about 14 episodes each")
      ->check(CLI::PositiveNumber);
  app.add_option("--first-seed", options.first_seed, "Seed of the first run")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--threads", options.thread_count, "Runs in parallel; results do not depend on it")
      ->check(CLI::Range(1, 1024));
  app.add_option_function<std::string>(
         "--mix",
         [&](const std::string& name) {
           using ras::sim::deterministic::FaultMix;
           options.mix = name == "focused" ? FaultMix::focused : FaultMix::broad;
         },
         "broad: many kinds of fault; focused: a few, repeated around the events")
      ->check(CLI::IsMember({"broad", "focused"}))
      ->default_str("broad");
  app.add_flag("--verbose", options.is_verbose, "Print every fault, event, table and command");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::signal(SIGABRT, ras::sim::deterministic::report_crash);
  std::signal(SIGSEGV, ras::sim::deterministic::report_crash);
  return ras::sim::deterministic::run_seeds(options) ? 0 : 1;
}
