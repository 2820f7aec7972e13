#include "sim/emulator/delivery_calendar.hpp"

#include <algorithm>

namespace ras::sim {

void DeliveryCalendar::push(Delivery delivery) {
  const auto bucket = std::chrono::floor<Bucket>(delivery.due);
  if (size_++ == 0) {
    heap_bucket_ = bucket;
  }
  if (bucket > heap_bucket_) {
    later_buckets_[bucket].push_back(std::move(delivery));
    return;
  }
  heap_.push_back(std::move(delivery));
  std::ranges::push_heap(heap_, std::greater(), &Delivery::due);
}

Delivery DeliveryCalendar::pop_earliest() {
  std::ranges::pop_heap(heap_, std::greater(), &Delivery::due);
  Delivery delivery = std::move(heap_.back());
  heap_.pop_back();
  --size_;
  if (heap_.empty() && !later_buckets_.empty()) {
    auto next = later_buckets_.extract(later_buckets_.begin());
    heap_bucket_ = next.key();
    std::ranges::move(next.mapped(), std::back_inserter(heap_));
    std::ranges::make_heap(heap_, std::greater(), &Delivery::due);
  }
  return delivery;
}

}  // namespace ras::sim
