#pragma once

#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {

/// Injects random faults, each of which ends by itself. A run uses a random subset of the kinds,
/// so that a rare kind is not always masked by the others.
///
/// It keeps to the assumptions without which no promise holds: only one controller ever has a
/// wrong clock, and fewer than a majority are recovering from a lost disk at a time.
class FaultInjector {
 public:
  explicit FaultInjector(World& world);

  /// Injects faults at random times, until stop.
  void start();
  /// With some probability, injects faults shortly before or after the time.
  void inject_around(TimePoint time);
  /// Ends every fault now.
  void stop();

 private:
  void inject_fault();
  /// Starts the fault, and returns the action that ends it.
  Action start_fault(FaultKind kind);

  Action stop_processes(const std::vector<Process*>& processes, DiskContent disk);
  Action block_paths(const std::vector<Process*>& processes, PathFilter filter);
  Action skew_clock(bool restarts_process);
  Action replay_at_past_time();
  Action jam_breakers();
  void restart_process(Process& process, DiskContent disk);

  std::vector<Process*> list_processes(Role role) const;
  Process& select_process(Role role);
  /// The leader, one node, or a random subset of one role or of all.
  std::vector<Process*> select_processes();

  World& world_;
  Random& random_;
  std::vector<FaultKind> enabled_kinds_;
  Duration mean_interval_;
  bool is_stopped_ = false;
  /// By index in Trace::faults.
  std::map<std::size_t, Action> fault_endings_;
};

}  // namespace ras::sim::deterministic
