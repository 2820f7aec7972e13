// ras-simulate: runs the deterministic simulation for a scenario or a range of seeds.

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/errors.hpp"
#include "base/scheduling.hpp"
#include "base/time_units.hpp"
#include "sim/deterministic/scenario_generator.hpp"
#include "sim/deterministic/simulation.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr std::uint64_t max_printed_seed_count = 1000;
/// For each seed and rule.
constexpr int max_printed_violation_count = 2;

struct Options {
  std::uint64_t seed_count = 100;
  std::uint64_t first_seed = 1;
  std::optional<unsigned> thread_count;
  FaultMix mix = FaultMix::broad;
  bool is_verbose = false;
  bool is_rated = false;
  bool prints_scenario = false;
  std::filesystem::path scenario_file;
  std::filesystem::path output_directory;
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
  void add_result(std::uint64_t seed, const SimulatedRun& result) {
    const std::lock_guard lock(mutex_);
    ++seed_count_;
    outcome_.add_outcome(result.findings.physical_outcome);
    event_count_ += result.records.at("detections").size();
    virtual_time_ += result.virtual_time;
    for (const auto& [rule, counts] : result.findings.rules) {
      rules_[rule].add_counts(counts);
      failed_run_counts_[rule] += counts.violated > 0 ? 1 : 0;
    }
    if (!result.findings.violations.empty() && ++failed_seed_count_ <= max_printed_seed_count) {
      std::map<std::string, int> printed_counts;
      for (const std::string& violation : result.findings.violations) {
        if (++printed_counts[violation.substr(0, violation.find(':'))] <=
            max_printed_violation_count) {
          violations_.emplace(seed, violation);
        }
      }
    }
  }

  void print_totals(Duration elapsed) const {
    fmt::print("{}\n", audit::format_outcome(outcome_));
    for (const auto& [seed, violation] : violations_) {
      fmt::print("seed {}: {}\n", seed, violation);
    }
    fmt::print("{:<24}{:>12}{:>10}{:>13}\n", "rule", "checked", "violated", "failed runs");
    for (const auto& [rule, counts] : rules_) {
      fmt::print("{:<24}{:>12}{:>10}{:>13}\n", rule, counts.checked, counts.violated,
                 failed_run_counts_.at(rule));
      for (const auto& [excuse, count] : counts.excused) {
        fmt::print("{:>12} excused: {}\n", count, excuse);
      }
    }
    fmt::print("{} seeds, {} episodes, {} events, {:.0f} s of virtual time\n", seed_count_,
               outcome_.episode_count, event_count_, to_seconds(virtual_time_));
    fmt::print("{:.1f} s elapsed, {:.1f} s of CPU time\n", to_seconds(elapsed),
               static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
    if (!has_passed()) {
      fmt::print(
          "{} seeds failed. Replay one with the same --mix and --seeds 1 --first-seed SEED "
          "--verbose.\n",
          failed_seed_count_);
    }
    fmt::print("{}\n", audit::format_verdict(outcome_, !has_passed()));
  }

  bool has_passed() const { return failed_seed_count_ == 0; }

 private:
  std::mutex mutex_;
  std::map<std::string_view, audit::RuleCounts> rules_;
  std::map<std::string_view, std::uint64_t> failed_run_counts_;
  audit::PhysicalOutcome outcome_;
  /// By seed.
  std::multimap<std::uint64_t, std::string> violations_;
  std::uint64_t event_count_ = 0;
  Duration virtual_time_{};
  std::uint64_t seed_count_ = 0;
  std::uint64_t failed_seed_count_ = 0;
};

Scenario make_scenario(const Options& options, std::uint64_t seed) {
  return parse_scenario(generate_scenario(seed, options.mix, options.is_rated),
                        fmt::format("seed_{}", seed));
}

bool run_one_scenario(const Options& options) {
  const Duration started_at = read_monotonic_clock();
  const Scenario scenario = options.scenario_file.empty()
                                ? make_scenario(options, options.first_seed)
                                : load_scenario(options.scenario_file);
  if (!options.output_directory.empty()) {
    check_output_directory(scenario, options.output_directory);
  }
  timing::configure(scenario.timing);
  const SimulatedRun run =
      simulate_scenario(scenario, {options.is_verbose, options.thread_count.value_or(1)});
  if (options.output_directory.empty()) {
    Summary summary;
    summary.add_result(scenario.seed, run);
    summary.print_totals(read_monotonic_clock() - started_at);
  } else {
    fmt::print("{}", write_records(run, options.output_directory));
  }
  return run.findings.violation_count == 0;
}

bool run_seeds(const Options& options) {
  const Duration started_at = read_monotonic_clock();
  Summary summary;
  std::atomic<std::uint64_t> next_offset = 0;
  const auto run_worker = [&] {
    for (auto offset = next_offset++; offset < options.seed_count; offset = next_offset++) {
      const std::uint64_t seed = options.first_seed + offset;
      crash_message = fmt::format("seed {}: crash\n", seed);
      summary.add_result(seed,
                         simulate_scenario(make_scenario(options, seed), {options.is_verbose}));
    }
  };
  std::vector<std::jthread> workers(
      options.is_verbose ? 1 : options.thread_count.value_or(count_usable_cores()));
  std::ranges::generate(workers, [&] { return std::jthread(run_worker); });
  workers.clear();
  summary.print_totals(read_monotonic_clock() - started_at);
  return summary.has_passed();
}

bool run_command(const Options& options) {
  if (options.prints_scenario) {
    fmt::print("{}", generate_scenario(options.first_seed, options.mix, options.is_rated));
    return true;
  }
  return options.scenario_file.empty() && options.output_directory.empty()
             ? run_seeds(options)
             : run_one_scenario(options);
}

}  // namespace
}  // namespace ras::sim::deterministic

int main(int argc, char** argv) {
  ras::sim::deterministic::Options options;
  CLI::App app(
      "Runs the whole scheme on virtual time, for a scenario or for random ones, and checks each "
      "promise.");
  app.footer("Exit status: 0 no violation, 1 a violation, 2 invalid input.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seeds", options.seed_count, "Number of runs, of about 16 episodes each")
      ->check(CLI::PositiveNumber);
  app.add_option("--first-seed", options.first_seed, "Seed of the first run")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--threads", options.thread_count,
                 "Seeds in parallel, by default one for each core; for one scenario, the threads "
                 "of its computations, by default 1. Results do not depend on it")
      ->check(CLI::Range(1, 1024));
  app.add_option_function<std::string>(
         "--mix",
         [&](const std::string& name) {
           using ras::sim::deterministic::FaultMix;
           options.mix = name == "focused"     ? FaultMix::focused
                         : name == "units"     ? FaultMix::units
                         : name == "disturbed" ? FaultMix::disturbed
                         : name == "split"     ? FaultMix::split
                         : name == "overload"  ? FaultMix::overload
                                               : FaultMix::broad;
         },
         "broad: many kinds of fault; focused: a few, repeated around the events; units: either, "
         "with unit trips; disturbed: none, "
         "but run-downs, returns, swings and imperfect meters; split: ten minutes of a split WAN "
         "or without a quorum; overload: starved and briefly paused nodes, and storms of up to 100 "
         "losses")
      ->check(CLI::IsMember({"broad", "focused", "units", "disturbed", "split", "overload"}))
      ->default_str("broad");
  app.add_option("scenario", options.scenario_file,
                 "Play this scenario file instead of random ones");
  app.add_option("-o,--output-directory", options.output_directory,
                 "Write the records of the scenario, or of the first seed, as ras-sim run does");
  app.add_flag("--rated", options.is_rated, "Generate scenarios for the rated grid");
  app.add_flag("--print-scenario", options.prints_scenario, "Only print the first seed's scenario");
  app.add_flag("--verbose", options.is_verbose, "Print every step, notice and record");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::signal(SIGABRT, ras::sim::deterministic::report_crash);
  std::signal(SIGSEGV, ras::sim::deterministic::report_crash);
  try {
    return ras::sim::deterministic::run_command(options) ? 0 : 1;
  } catch (const ras::InputError& error) {
    fmt::print(stderr, "ras-simulate: {}\n", error.what());
    return 2;
  }
}
