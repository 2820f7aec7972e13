#pragma once

#include "sim/deterministic/fault_profile.hpp"
#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {

/// An element that the workload is going to trip.
struct PlannedEvent {
  TimePoint time{};
  ContingencyId contingency = 0;
};

/// Injects the faults of one run's profile, each of which ends by itself.
///
/// It keeps to the assumptions without which no promise holds: fewer than a majority of the
/// controllers ever have a wrong clock, or are recovering from a lost disk at a time.
class FaultInjector {
 public:
  FaultInjector(World& world, FaultMix mix);

  /// Injects faults at random times, until stop.
  void start();
  Duration get_idle_time() const { return profile_.idle_time; }
  /// Schedules the faults that are timed by the burst's events.
  void inject_around(std::span<const PlannedEvent> burst);
  /// Ends every fault now.
  void stop();

 private:
  void inject_random_fault();
  void schedule_pattern(const FaultPattern& pattern, const PlannedEvent& event);
  /// Starts the fault now, and returns its index in Trace::faults.
  std::size_t inject_fault(FaultKind kind, const std::vector<Process*>& processes,
                           Duration duration);
  /// No effect on a fault that has ended.
  void end_fault(std::size_t index);
  /// Returns the action that ends the fault.
  Action start_fault(FaultKind kind, const std::vector<Process*>& processes);

  Action stop_processes(const std::vector<Process*>& processes, DiskContent disk);
  Action block_paths(const std::vector<Process*>& processes, PathFilter filter);
  Action skew_clocks(const std::vector<Process*>& processes, bool restarts_processes);
  Action replay_at_past_time();
  Action jam_breakers();
  void restart_process(Process& process, DiskContent disk);

  World& world_;
  Random& random_;
  const FaultProfile profile_;
  bool is_stopped_ = false;
  /// By index in Trace::faults.
  std::map<std::size_t, Action> fault_endings_;
  /// The faults that end near the next burst.
  std::vector<std::size_t> spanning_faults_;
};

}  // namespace ras::sim::deterministic
