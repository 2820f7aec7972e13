#include "field/repair_window.hpp"

#include <algorithm>
#include <utility>

namespace ras {

std::uint32_t RepairWindow::start_request(std::uint32_t missing_count) {
  const bool has_timed_out = requested_count_ > 0 && received_count_ == 0;
  if (!std::exchange(is_probing_, has_timed_out)) {
    if (has_timed_out) {
      plane_ ^= find_answer_plane() ? 1U : 0U;
      size_ /= 2;
    } else {
      size_ = is_answer_short() ? received_count_ : std::max(size_, 4 * requested_count_);
    }
    size_ = std::clamp(size_, min_size, max_window_size);
  }
  received_count_ = 0;
  requested_count_ = std::min(missing_count, is_probing_ ? probe_size : size_);
  return requested_count_;
}

}  // namespace ras
