#pragma once

#include <filesystem>
#include <mutex>
#include <thread>
#include <vector>

#include "common/time.hpp"

namespace ras::sim {

/// Measures, from its construction on, when the host keeps a runnable thread waiting. One thread
/// of ordinary priority sleeps on each core, and each late wake-up is a stall. That covers a core
/// that the hypervisor withholds, a CPU quota and competing processes alike.
class StallMeter {
 public:
  StallMeter();

  /// Ends the measurement and writes stalls.jsonl.
  void write_records(const std::filesystem::path& directory);

 private:
  struct Stall {
    TimePoint start_time{};
    Duration duration{};
    int core = 0;
  };

  void probe_core(const std::stop_token& stop, int core);

  std::mutex mutex_;
  std::vector<Stall> stalls_;
  std::vector<std::jthread> threads_;
};

}  // namespace ras::sim
