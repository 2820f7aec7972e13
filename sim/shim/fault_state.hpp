#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <filesystem>

#include "base/file_descriptor.hpp"

namespace ras::sim {

inline constexpr const char* fault_directory_variable = "RAS_SHIM_FAULT_DIRECTORY";
inline constexpr const char* data_directory_variable = "RAS_SHIM_DATA_DIRECTORY";

/// A node's current faults, in a file that the runner and the node both map. All zero is healthy.
struct FaultState {
  std::atomic<std::int64_t> clock_offset_us;
  std::atomic<std::int64_t> sync_delay_us;
  std::atomic<bool> is_disk_full;
  /// If positive, each disk operation decrements it, and the one that reaches 0 is not performed:
  /// the process is killed instead.
  std::atomic<std::int64_t> operations_until_crash;
};

/// Creates the file if it is missing. Release the result with munmap.
inline FaultState* map_fault_state(const std::filesystem::path& fault_directory) {
  const std::string path = fault_directory / "faults";
  const FileDescriptor file(
      check_system_call(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open " + path));
  check_system_call(ftruncate(file.get(), sizeof(FaultState)), "resize " + path);
  void* const memory =
      mmap(nullptr, sizeof(FaultState), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "map " + path);
  return static_cast<FaultState*>(memory);
}

}  // namespace ras::sim
