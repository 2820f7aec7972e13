#include "sim/shim/fault_control.hpp"

#include <fmt/core.h>

#include <cstdlib>

namespace ras::sim {
namespace {

namespace fs = std::filesystem;

fs::path create_canonical_directory(const fs::path& path) {
  fs::create_directories(path);
  return fs::canonical(path);
}

fs::path find_library() {
  fs::path path = fs::canonical("/proc/self/exe").parent_path().parent_path() /
                  "lib/ras/libras_shim_preload.so";
  if (!fs::exists(path)) {
    throw std::runtime_error(fmt::format("{}: the fault shim is missing", path.string()));
  }
  if (path.string().find_first_of(" :") != std::string::npos) {
    throw std::runtime_error(
        fmt::format("{}: LD_PRELOAD cannot name a path with a space or a colon", path.string()));
  }
  return path;
}

}  // namespace

FaultControl::FaultControl(const fs::path& fault_directory, const fs::path& data_directory)
    : fault_directory_(create_canonical_directory(fault_directory)),
      data_directory_(create_canonical_directory(data_directory)),
      state_(map_fault_state(fault_directory_),
             [](FaultState* state) { munmap(state, sizeof(FaultState)); }),
      undo_log_(fault_directory_, data_directory_) {
  set_clock_offset(0us);
  heal_disk();
  schedule_crash(0);
  undo_log_.clear();
}

std::vector<std::string> FaultControl::get_environment() const {
  // A node's clock offset applies on top of any clock that this process has preloaded.
  const char* const inherited = std::getenv("LD_PRELOAD");
  return {fmt::format("LD_PRELOAD={} {}", find_library().string(), inherited ? inherited : ""),
          fmt::format("{}={}", fault_directory_variable, fault_directory_.string()),
          fmt::format("{}={}", data_directory_variable, data_directory_.string())};
}

void FaultControl::heal_disk() {
  set_sync_delay(0us);
  set_disk_full(false);
}

}  // namespace ras::sim
