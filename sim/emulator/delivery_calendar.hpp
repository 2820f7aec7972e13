#pragma once

#include <map>

#include "sim/emulator/delivery.hpp"

namespace ras::sim {

/// A priority queue of deliveries by due time. Only the earliest millisecond is kept as a heap,
/// which then fits in the cache however many deliveries are in flight.
class DeliveryCalendar {
 public:
  std::size_t get_size() const { return size_; }
  /// LinkTime::max() if the calendar is empty.
  LinkTime get_earliest_time() const { return heap_.empty() ? LinkTime::max() : heap_.front().due; }

  void push(Delivery delivery);
  /// The calendar must not be empty.
  Delivery pop_earliest();

 private:
  using Bucket = std::chrono::milliseconds;

  /// The deliveries up to the end of heap_bucket_. It is empty only if the calendar is.
  std::vector<Delivery> heap_;
  Bucket heap_bucket_{};
  std::map<Bucket, std::vector<Delivery>> later_buckets_;
  std::size_t size_ = 0;
};

}  // namespace ras::sim
