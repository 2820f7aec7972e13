#pragma once

// The workload of the benchmarks of tables. It uses only what release 0.2 has too.

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>
#include <numbers>
#include <random>

#include "arming/calculation/compute_table.hpp"
#include "arming/reporting/computed_image.hpp"
#include "base/time_units.hpp"
#include "grid/grid_file.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

struct DriftArguments {
  std::string grid_file;
  std::size_t period_count = 20;
  std::size_t thread_count = 8;
  std::uint32_t seed = 1;
  double untrusted_percent = 0;

  void add_options(CLI::App& app) {
    app.add_option("grid", grid_file, "Grid file (JSON)")->required();
    app.add_option("--periods", period_count)->check(CLI::Range(2, 100000));
    app.add_option("--threads", thread_count)->check(CLI::Range(1, 256));
    app.add_option("--seed", seed, "Of the drift and the noise");
    app.add_option("--untrusted-percent", untrusted_percent,
                   "The feeders whose load is estimated, drawn again in each period")
        ->check(CLI::Range(0.0, 100.0));
  }
};

/// The load drift and the meter noise of docs/reference/grids.md, at 0.2% a second.
inline GridSnapshot make_drifted_snapshot(const GridModel& model, const DriftArguments& arguments,
                                          std::size_t period) {
  std::mt19937 phase_random(arguments.seed);
  std::seed_seq noise_seed{arguments.seed, static_cast<std::uint32_t>(period)};
  std::mt19937 noise_random(noise_seed);
  const double angle = 0.1 * to_seconds(timing::table_period) * double(period);
  const auto draw_wave = [&] {
    return std::sin(angle +
                    std::uniform_real_distribution(0.0, 2 * std::numbers::pi)(phase_random));
  };
  std::vector<double> zone_waves(model.zones.size());
  std::ranges::generate(zone_waves, draw_wave);
  GridSnapshot snapshot = make_nominal_snapshot(model);
  double change_mw = 0;
  for (FeederId id = 0; id < model.feeders.size(); ++id) {
    PointState& feeder = snapshot.feeders[id];
    const double drift = 0.012 * zone_waves[model.get_feeder_zone(id)] + 0.008 * draw_wave();
    change_mw += drift * feeder.mw;
    feeder.mw *= float(1 + drift + std::uniform_real_distribution(-0.001, 0.001)(noise_random));
    feeder.is_trusted =
        !std::bernoulli_distribution(arguments.untrusted_percent / 100)(noise_random);
  }
  double following_mw = 0;
  for (std::size_t id = 0; id < model.generators.size(); ++id) {
    following_mw += model.generators[id].is_interconnector ? 0 : snapshot.generators[id].mw;
  }
  for (std::size_t id = 0; id < model.generators.size(); ++id) {
    if (!model.generators[id].is_interconnector) {
      snapshot.generators[id].mw *= float(1 + change_mw / following_mw);
    }
  }
  return snapshot;
}

struct ElapsedTime {
  double wall_ms = 0;
  /// Of all threads.
  double cpu_ms = 0;
};

ElapsedTime measure_time(const auto& function) {
  const auto wall_start = std::chrono::steady_clock::now();
  const std::clock_t cpu_start = std::clock();
  function();
  return {
      1000 * std::chrono::duration<double>(std::chrono::steady_clock::now() - wall_start).count(),
      1000 * double(std::clock() - cpu_start) / CLOCKS_PER_SEC};
}

/// As the leader does before its proposal. Returns the bytes of the sections and the details.
inline std::size_t encode_table(const ComputedTable& computed) {
  const TableImage image = make_table_image(computed);
  const Bytes details = encode_table_details(computed.details);
  std::size_t size = image.common.size() + (decode_table_details(details) ? details.size() : 0);
  for (const Bytes& zone : image.zones) {
    size += zone.size();
  }
  return size;
}

}  // namespace ras
