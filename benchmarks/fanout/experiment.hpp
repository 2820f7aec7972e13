#pragma once

#include <atomic>
#include <span>

#include "benchmarks/fanout/options.hpp"
#include "sim/emulator/emulator.hpp"

namespace ras::fanout {

/// What every process of one run knows. The counters and arrival times are in shared memory.
class Experiment {
 public:
  struct Progress {
    std::atomic<std::uint32_t> ready_count;
    /// 0 until every node is ready.
    std::atomic<Duration> start_time;
    /// At controller 0, from start_time to get_end_time().
    std::atomic<std::uint64_t> telemetry_count;
  };

  explicit Experiment(const Options& run_options);

  Duration get_detection_time(std::size_t event) const;
  Duration get_end_time() const;
  std::uint32_t get_detector_site(std::size_t event) const;
  /// When the receiver first had the event, or 0.
  std::atomic<Duration>& get_arrival_time(std::size_t event, std::uint32_t receiver) const;

  const Options options;
  const sim::PortReservation ports;
  const sim::EmulatorConfig emulator;
  Progress& progress;

 private:
  std::atomic<Duration>* arrival_times_;
};

Duration from_milliseconds(double milliseconds);

/// Runs one node until the process is killed.
[[noreturn]] void run_node(const Experiment& experiment, NodeId node);

}  // namespace ras::fanout
