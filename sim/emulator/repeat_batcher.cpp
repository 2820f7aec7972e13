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
      release_time_ = std::min(release_time_, delivery.due + period);
      held_.push_back(std::move(delivery));
    }
  }
  std::erase_if(deliveries, [](const Delivery& delivery) { return !delivery.packet; });
}

std::vector<Delivery> RepeatBatcher::release_repeats() {
  release_time_ = LinkTime::max();
  return std::exchange(held_, {});
}

}  // namespace ras::sim
