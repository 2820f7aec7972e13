#pragma once

#include <memory>
#include <vector>

#include "base/time.hpp"
#include "sim/shim/fault_state.hpp"
#include "sim/shim/undo_log.hpp"

namespace ras::sim {

/// Sets the clock and disk faults of one node, whose process runs with the preloaded shim.
/// A change applies at once to a running process, and lasts across its restarts.
class FaultControl {
 public:
  /// Creates fault_directory, which must be outside data_directory and on the same file system.
  FaultControl(const std::filesystem::path& fault_directory,
               const std::filesystem::path& data_directory);

  /// The NAME=VALUE entries to add to the node's environment. Throws std::runtime_error if the
  /// shim library is not at ../lib/ras relative to the running program.
  std::vector<std::string> get_environment() const;

  /// Shifts the wall clock and the kernel's receive timestamps. Monotonic time is unchanged.
  void set_clock_offset(Duration offset) { state_->clock_offset_us = offset.count(); }
  /// Each fsync and fdatasync under the data directory first sleeps this long.
  void set_sync_delay(Duration delay) { state_->sync_delay_us = delay.count(); }
  /// Each write under the data directory fails with ENOSPC.
  void set_disk_full(bool is_full) { state_->is_disk_full = is_full; }
  void heal_disk();
  /// Kills the process just before its operation_count-th next change or sync under the data
  /// directory. 0 cancels that.
  void schedule_crash(std::int64_t operation_count) {
    state_->operations_until_crash = operation_count;
  }

  /// Undoes every change that was not synced, or with a tear_seed the part that it selects. Call it
  /// after the process has exited.
  void apply_power_loss(std::optional<std::uint64_t> tear_seed) const {
    undo_log_.roll_back(tear_seed);
  }
  /// Call after replacing the data directory's content, before the process starts again.
  void forget_unsynced_writes() const { undo_log_.clear(); }

 private:
  std::filesystem::path fault_directory_;
  std::filesystem::path data_directory_;
  std::shared_ptr<FaultState> state_;
  UndoLog undo_log_;
};

}  // namespace ras::sim
