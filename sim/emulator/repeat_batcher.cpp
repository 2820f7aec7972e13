#include "sim/emulator/repeat_batcher.hpp"

#include <algorithm>

namespace ras::sim {

bool RepeatBatcher::record_payload(const Delivery& delivery) {
  const Bytes& payload = delivery.packet->payload;
  const std::size_t hash = std::hash<std::string_view>()(
      {reinterpret_cast<const char*>(payload.data()), payload.size()});
  RecentPayloads& recent = recent_payloads_[delivery.destination];
  if (std::ranges::count(recent.hashes, hash) > 0) {
    return false;
  }
  recent.hashes[recent.next_index++ % recent.hashes.size()] = hash;
  return true;
}

void RepeatBatcher::hold_repeats(std::vector<Delivery>& deliveries) {
  for (Delivery& delivery : deliveries) {
    const NetworkModel& model = *delivery.packet->model;
    const Duration period = model.get_repeat_batch_period();
    if (period > 0us && delivery.destination >= model.get_plan().controller_count &&
        !record_payload(delivery)) {
      std::vector<Delivery>& held = recent_payloads_[delivery.destination].held;
      if (held.empty()) {
        releases_.emplace_back(delivery.due + period, delivery.destination);
      }
      held.push_back(std::move(delivery));
    }
  }
  std::erase_if(deliveries, [](const Delivery& delivery) { return !delivery.packet; });
}

LinkTime RepeatBatcher::get_release_time() const {
  return releases_.empty() ? LinkTime::max() : releases_.front().first;
}

void RepeatBatcher::release_repeats(std::vector<Delivery>& deliveries) {
  // Enough to share a timer, and few enough that a first copy never waits long behind them.
  constexpr int max_node_count = 4;
  for (int count = 0; count < max_node_count && !releases_.empty(); ++count) {
    std::vector<Delivery>& held = recent_payloads_[releases_.front().second].held;
    std::ranges::move(held, std::back_inserter(deliveries));
    held.clear();
    releases_.pop_front();
  }
}

}  // namespace ras::sim
