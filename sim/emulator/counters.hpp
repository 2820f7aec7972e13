#pragma once

#include <atomic>
#include <span>

#include "sim/emulator/statistics.hpp"

namespace ras::sim {

/// A count that one thread writes and any thread reads.
class Counter {
 public:
  void add(std::uint64_t amount = 1) { set(get() + amount); }
  void set(std::uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  std::uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

/// One thread's share of a ClassStatistics.
struct Counters {
  static constexpr std::size_t lateness_bucket_count = 256;

  Counter received;
  Counter delivered;
  Counter lost;
  Counter partitioned;
  Counter link_queue_drops;
  Counter unroutable;
  Counter overload_drops;
  Counter in_flight;
  /// Eight buckets for each power of two of microseconds.
  std::array<Counter, lateness_bucket_count> lateness;

  void record_lateness(Duration value);
};

ClassStatistics sum_counters(std::span<const Counters* const> threads);

}  // namespace ras::sim
