#include "sim/cli/demo_scenario.hpp"

#include <unistd.h>

#include <fstream>

#include "base/scheduling.hpp"
#include "sim/runner/console_output.hpp"
#include "sim/runner/process.hpp"

namespace ras::sim {
namespace {

constexpr double rated_core_count = 16;
constexpr double rated_memory_gib = 12;
constexpr double bytes_per_gib = 1 << 30;

// A container sees the whole host; its own limits are in the cgroup files, "max" if unlimited.

double get_core_allowance() {
  const auto core_count = static_cast<double>(count_usable_cores());
  double quota = 0;
  double period = 0;
  return std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period
             ? std::min(core_count, quota / period)
             : core_count;
}

double get_usable_memory_gib() {
  const auto size = static_cast<double>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  double limit = 0;
  return (std::ifstream("/sys/fs/cgroup/memory.max") >> limit ? std::min(size, limit) : size) /
         bytes_per_gib;
}

}  // namespace

std::filesystem::path choose_demo_scenario() {
  const double core_count = get_core_allowance();
  const double memory_gib = get_usable_memory_gib();
  if (core_count >= rated_core_count && memory_gib >= rated_memory_gib) {
    return find_installed_file("../share/ras/scenarios/rated.toml");
  }
  print_line(
      "This host offers {:g} cores and {:.0f} GiB, and the rated size needs {:g} and {:g} GiB: "
      "using the SMALL scenario",
      core_count, memory_gib, rated_core_count, rated_memory_gib);
  return find_installed_file("../share/ras/scenarios/small.toml");
}

}  // namespace ras::sim
