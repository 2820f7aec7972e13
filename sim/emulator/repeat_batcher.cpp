#include "sim/emulator/repeat_batcher.hpp"

#include <algorithm>

namespace ras::sim {

RepeatBatcher::Payload* RepeatBatcher::find_or_add_payload(const Delivery& delivery) {
  const Packet& packet = *delivery.packet;
  if (packet.model->get_settings().repeat_batch_ms <= 0 ||
      delivery.destination < packet.model->get_plan().controller_count) {
    return nullptr;
  }
  const std::size_t hash = std::hash<std::string_view>()(
      {reinterpret_cast<const char*>(packet.payload.data()), packet.payload.size()});
  Node& node = nodes_[delivery.destination];
  auto* const found = std::ranges::find(node.recent_payloads, hash, &Payload::hash);
  if (found != node.recent_payloads.end()) {
    return found;
  }
  return &(node.recent_payloads[node.next_index++ % node.recent_payloads.size()] = {hash});
}

Duration RepeatBatcher::schedule(const Delivery& delivery) {
  Payload* const payload = find_or_add_payload(delivery);
  if (payload == nullptr) {
    return 0us;
  }
  if (delivery.due < payload->first_due) {
    payload->first_due = delivery.due;
    return 0us;
  }
  return delivery.packet->model->get_repeat_batch_period();
}

bool RepeatBatcher::try_hold(Delivery& delivery) {
  Payload* const payload = find_or_add_payload(delivery);
  if (payload == nullptr || !std::exchange(payload->is_sent, true)) {
    return false;
  }
  std::vector<Delivery>& held = nodes_[delivery.destination].held;
  if (held.empty()) {
    releases_.emplace_back(delivery.due + delivery.packet->model->get_repeat_batch_period(),
                           delivery.destination);
  }
  held.push_back(std::move(delivery));
  return true;
}

LinkTime RepeatBatcher::get_release_time() const {
  return releases_.empty() ? LinkTime::max() : releases_.front().first;
}

void RepeatBatcher::release_repeats(std::vector<Delivery>& deliveries) {
  // Enough to share a timer, and few enough that a first copy never waits long behind them.
  constexpr int max_node_count = 4;
  for (int count = 0; count < max_node_count && !releases_.empty(); ++count) {
    std::vector<Delivery>& held = nodes_[releases_.front().second].held;
    std::ranges::move(held, std::back_inserter(deliveries));
    held.clear();
    releases_.pop_front();
  }
}

}  // namespace ras::sim
