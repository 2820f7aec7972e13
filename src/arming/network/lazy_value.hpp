#pragma once

#include <atomic>
#include <mutex>

namespace ras {

/// A value that its first reader computes, on any thread. Later reads cost one load.
template <typename Value>
class LazyValue {
 public:
  const Value& get_or_compute(const auto& compute_value) const {
    if (!is_ready_.load(std::memory_order_acquire)) {
      std::call_once(compute_flag_, [&] {
        value_ = compute_value();
        is_ready_.store(true, std::memory_order_release);
      });
    }
    return value_;
  }

 private:
  mutable std::atomic<bool> is_ready_ = false;
  mutable std::once_flag compute_flag_;
  mutable Value value_;
};

}  // namespace ras
