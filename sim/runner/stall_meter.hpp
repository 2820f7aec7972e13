#pragma once

#include <filesystem>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.hpp"

namespace ras::sim {

/// Measures, from its construction on, when a core is withheld from the run. One thread sleeps on
/// each core, and each late wake-up is a stall. At a real-time priority above all of the run's,
/// only something outside the run can cause one. Where that priority is refused, stalls count as
/// external only if other processes used more processor time than the run did.
class StallMeter {
 public:
  StallMeter();

  void stop_probes() { threads_.clear(); }
  /// Writes stalls.jsonl. Call it when every process of the run has exited.
  void write_records(const std::filesystem::path& directory);

 private:
  struct Stall {
    TimePoint start_time{};
    Duration duration{};
    int core = 0;
    bool has_top_priority = false;
  };

  void probe_core(const std::stop_token& stop, int core);

  const Duration initial_host_time_;
  std::mutex mutex_;
  std::vector<Stall> stalls_;
  std::vector<std::jthread> threads_;
};

}  // namespace ras::sim
