#include "controller/archive_queue.hpp"

#include <ranges>
#include <utility>

#include "controller/controller_parameters.hpp"

namespace ras {
namespace {}  // namespace

std::optional<ArchiveRequest> ArchiveQueue::take_request(const History& history,
                                                         Duration monotonic) {
  if (batches_.empty() || !requested_indices_.empty() || (retry_at_ && monotonic < *retry_at_)) {
    return std::nullopt;
  }
  std::ranges::copy(batches_ | std::views::keys, std::back_inserter(requested_indices_));
  return ArchiveRequest{batches_, history};
}

void ArchiveQueue::handle_result(bool is_durable, Duration monotonic) {
  retry_at_ = is_durable ? std::nullopt
                         : std::optional(monotonic + ControllerParameters::archive_retry_interval);
  for (const std::uint64_t index : std::exchange(requested_indices_, {})) {
    if (is_durable) {
      batches_.erase(index);
    }
  }
}

}  // namespace ras
