// Times a table that starts from nothing, in each period of a drifting grid. This file also builds
// against release 0.2, which gives the baseline for kept_tables_main.cpp.

#include <fmt/format.h>

#include "benchmarks/arming/drifting_grid.hpp"

int main(int argc, char** argv) {
  using namespace ras;
  DriftArguments arguments;
  CLI::App app("Times fresh tables on drifting snapshots.", "fresh-tables-benchmark");
  arguments.add_options(app);
  CLI11_PARSE(app, argc, argv);
  const GridModel model = load_grid(arguments.grid_file);
  const Settings settings = make_default_settings(model);
  ElapsedTime total;
  double follower_cpu_ms = 0;
  for (std::size_t period = 0; period < arguments.period_count; ++period) {
    const GridSnapshot snapshot = make_drifted_snapshot(model, arguments, period);
    const ElapsedTime time = measure_time([&] {
      encode_table(
          compute_table(model, snapshot, settings, {.thread_count = arguments.thread_count}));
    });
    total = {total.wall_ms + time.wall_ms, total.cpu_ms + time.cpu_ms};
    follower_cpu_ms += measure_time([&] {
                         compute_table(model, snapshot, settings, {.includes_combinations = false});
                       }).cpu_ms;
  }
  const auto count = double(arguments.period_count);
  fmt::print("table_wall_ms {:.0f} table_cpu_ms {:.0f} follower_cpu_ms {:.0f}\n",
             total.wall_ms / count, total.cpu_ms / count, follower_cpu_ms / count);
}
