#include "field/scan_estimator.hpp"

#include <algorithm>
#include <utility>

namespace ras {

void ScanEstimator::add_scan(Duration received_at) {
  if (const auto previous_at = std::exchange(scanned_at_, received_at)) {
    std::shift_left(intervals_.begin(), intervals_.end(), 1);
    intervals_.back() = received_at - *previous_at;
  }
}

std::optional<Duration> ScanEstimator::find_interval() const {
  auto sorted = intervals_;
  std::ranges::sort(sorted);
  const Duration median = sorted[sorted.size() / 2];
  const auto agreeing_count = std::ranges::count_if(sorted, [&](Duration interval) {
    return std::max(interval, median) < compute_scan_timeout(std::min(interval, median));
  });
  return agreeing_count > std::ssize(sorted) / 2 ? std::optional(median) : std::nullopt;
}

}  // namespace ras
