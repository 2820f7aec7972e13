#include "field/repair_window.hpp"

#include <algorithm>
#include <utility>

namespace ras {

std::uint32_t RepairWindow::start_request(std::uint32_t missing_count) {
  if (find_answer_plane() && !std::exchange(is_plane_proved_, !has_timed_out()) &&
      has_timed_out()) {
    plane_ = plane_ == 0 ? 1 : 0;
  }
  if (!std::exchange(is_probing_, has_timed_out())) {
    if (has_timed_out()) {
      size_ /= 2;
    } else {
      // Random losses of under half must not shrink it.
      size_ = is_answer_short() ? 2 * received_count_ : std::max(size_, 4 * requested_count_);
    }
    size_ = std::clamp(size_, min_size, max_window_size);
  }
  received_count_ = 0;
  requested_count_ = std::min(missing_count, is_probing_ ? probe_size : size_);
  return requested_count_;
}

}  // namespace ras
