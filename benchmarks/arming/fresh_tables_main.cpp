// Times a table that starts from nothing, in each period of a drifting grid. This file also builds
// against release 0.2, which gives the baseline for kept_tables_main.cpp.

#include <fmt/format.h>

#include "arming/ac/ac_check.hpp"
#include "benchmarks/arming/drifting_grid.hpp"

int main(int argc, char** argv) {
  using namespace ras;
  DriftArguments arguments;
  CLI::App app("Times fresh tables on drifting snapshots.", "fresh-tables-benchmark");
  arguments.add_options(app);
  CLI11_PARSE(app, argc, argv);
  const GridModel model = load_grid(arguments.grid_file);
  const Settings settings = make_default_settings(model);
  const ComputeOptions options{.thread_count = arguments.thread_count};
  AcFindings findings;
  const auto compute_period = [&](const GridSnapshot& snapshot) {
    return measure_time([&] {
      encode_table(compute_corrected_table(model, snapshot, settings, options, findings));
    });
  };
  const GridSnapshot first = make_drifted_snapshot(model, arguments, 0);
  const ElapsedTime cold = compute_period(first);
  const ElapsedTime ac_check = measure_time([&] {
    if (model.ac) {
      findings = run_ac_check(model, first, settings, options);
    }
  });
  ElapsedTime total;
  double follower_cpu_ms = 0;
  for (std::size_t period = 1; period < arguments.period_count; ++period) {
    const GridSnapshot snapshot = make_drifted_snapshot(model, arguments, period);
    const ElapsedTime time = compute_period(snapshot);
    total = {total.wall_ms + time.wall_ms, total.cpu_ms + time.cpu_ms};
    follower_cpu_ms += measure_time([&] {
                         compute_corrected_table(model, snapshot, settings,
                                                 {.includes_combinations = false}, findings);
                       }).cpu_ms;
  }
  const auto count = double(arguments.period_count - 1);
  fmt::print(
      "table_wall_ms {:.0f} table_cpu_ms {:.0f} follower_cpu_ms {:.0f} cold_wall_ms {:.0f} "
      "ac_check_cpu_ms {:.0f}\n",
      total.wall_ms / count, total.cpu_ms / count, follower_cpu_ms / count, cold.wall_ms,
      ac_check.cpu_ms);
}
