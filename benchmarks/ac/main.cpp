// The processor time of the AC power flow of one contingency with its entry, on one thread.

#include <fmt/format.h>

#include <ctime>

#include "arming/calculation/compute_table.hpp"
#include "arming/network/ac_study.hpp"
#include "base/errors.hpp"
#include "grid/grid_file.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

void measure_grid(const char* path) {
  const GridModel model = load_grid(path);
  if (!model.ac) {
    throw InputError("{}: the grid has no AC data", path);
  }
  const GridSnapshot snapshot = make_nominal_snapshot(model);
  const ComputedTable computed = compute_table(model, snapshot, make_default_settings(model),
                                               {.includes_combinations = false});
  const AcStudy study(model, make_operating_point(model, snapshot));
  std::array<int, ac_verdict_names.size()> counts{};
  std::clock_t total_ticks = 0;
  int solved_count = 0;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const std::vector<FeederId> entry = get_test_entry(computed.table, id);
    const std::clock_t start = std::clock();
    const AcVerdict verdict = study.solve_case({&id, 1}, entry, {}).result.verdict;
    if (verdict != AcVerdict::unchecked) {
      total_ticks += std::clock() - start;
      ++solved_count;
    }
    ++counts.at(static_cast<std::size_t>(verdict));
  }
  fmt::print("{}: {:.3f} ms for each contingency", path,
             1000.0 * double(total_ticks) / CLOCKS_PER_SEC / std::max(solved_count, 1));
  for (std::size_t verdict = 0; verdict < counts.size(); ++verdict) {
    fmt::print(", {} {}", counts.at(verdict), ac_verdict_names.at(verdict));
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace ras

int main(int argc, char** argv) {
  if (argc < 2) {
    fmt::print(stderr, "usage: ac-benchmark GRID.json...\n");
    return 2;
  }
  try {
    std::for_each(argv + 1, argv + argc, ras::measure_grid);
  } catch (const ras::InputError& error) {
    fmt::print(stderr, "ac-benchmark: {}\n", error.what());
    return 2;
  }
  return 0;
}
