#include "sim/emulator/shard.hpp"

#include <algorithm>

#include "sim/emulator/placement.hpp"
#include "transport/scheduling.hpp"

namespace ras::sim {
namespace {

constexpr std::size_t max_inbox_size = 500'000;
constexpr std::size_t max_batched_delivery_count = 4096;
/// Small, so that the lateness of each delivery is measured soon after it is sent.
constexpr std::size_t max_immediate_delivery_count = 16;

auto get_segment_key(const Delivery& delivery) {
  return std::tuple(delivery.destination, delivery.packet->plane, delivery.packet->payload.size());
}

/// How many of the leading deliveries one segmented send can carry.
std::size_t count_joinable(std::span<const Delivery> deliveries) {
  const std::size_t size = deliveries.front().packet->payload.size();
  const std::size_t limit = size == 0
                                ? 1
                                : std::min({deliveries.size(), OutgoingDatagram::max_segment_count,
                                            max_udp_payload_size / size});
  std::size_t count = 1;
  while (count < limit && get_segment_key(deliveries[count]) == get_segment_key(deliveries[0])) {
    ++count;
  }
  return count;
}

}  // namespace

Shard::Shard(SharedNetwork& network, const ClassPolicy& policy, std::size_t index)
    : network_(network),
      policy_(policy),
      socket_({make_address(127, 0, 0, 1), 0}, {.send_buffer_bytes = 4 << 20}),
      queue_(policy.traffic_class, network.downlinks, counters_,
             network.config.seed << 16 ^ index << 2 ^
                 static_cast<std::uint64_t>(policy.traffic_class)) {
  const AddressPlan& plan = network.config.plan;
  for (std::uint32_t number = index; number < plan.get_node_count(); number += policy.shard_count) {
    const NodeId node = plan.get_node(number);
    members_[Destination::to_node(node)] = {number};
    for (const Destination& group : plan.list_node_groups(node)) {
      members_[group].push_back(number);
    }
  }
  thread_ = std::thread([this, core = find_home_core(index)] {
    if (core && !policy_.is_batched()) {
      pin_to_core(*core);
    }
    run();
  });
}

Shard::~Shard() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

std::span<const std::uint32_t> Shard::find_members(const Destination& destination) const {
  const auto found = members_.find(destination);
  return found == members_.end() ? std::span<const std::uint32_t>() : found->second;
}

void Shard::submit(std::span<const std::shared_ptr<const Packet>> packets) {
  std::unique_lock lock(mutex_, std::defer_lock);
  for (const auto& packet : packets) {
    if (find_members(packet->destination).empty()) {
      continue;
    }
    if (!lock) {
      lock.lock();
    }
    if (inbox_.size() < max_inbox_size) {
      inbox_.push_back(packet);
    } else {
      ++inbox_drop_count_;
    }
  }
  if (lock) {
    lock.unlock();
    has_work_.notify_one();
  }
}

bool Shard::wait_for_work(std::vector<std::shared_ptr<const Packet>>& packets) {
  const auto is_ready = [this] { return is_stopping_ || !inbox_.empty(); };
  std::unique_lock lock(mutex_);
  if (const auto due_time = queue_.get_next_due_time(); !due_time) {
    has_work_.wait(lock, is_ready);
  } else if (*due_time > read_link_clock()) {
    has_work_.wait_until(lock, std::chrono::steady_clock::time_point(*due_time), is_ready);
  }
  packets.clear();
  packets.swap(inbox_);
  return !is_stopping_;
}

void Shard::run() {
  configure_thread(policy_, "shard");
  const std::size_t max_count =
      policy_.is_batched() ? max_batched_delivery_count : max_immediate_delivery_count;
  SharedNetwork::ModelCache cache;
  std::vector<std::shared_ptr<const Packet>> packets;
  std::vector<Delivery> deliveries;
  while (wait_for_work(packets)) {
    const auto start = std::chrono::steady_clock::now();
    const NetworkModel& model = network_.get_model(cache);
    for (const auto& packet : packets) {
      for (const std::uint32_t member : find_members(packet->destination)) {
        if (member != packet->source) {
          queue_.add(model, packet, member);
        }
      }
    }
    queue_.take_due(model, read_link_clock(), max_count, deliveries);
    send_deliveries(deliveries);
    if (policy_.is_batched() && deliveries.size() < max_count) {
      std::this_thread::sleep_until(start + policy_.batch_period);
    }
    deliveries.clear();
  }
}

OutgoingDatagram Shard::join_deliveries(std::span<const Delivery> deliveries) {
  const AddressPlan& plan = network_.config.plan;
  const Packet& first = *deliveries.front().packet;
  Endpoint endpoint =
      plan.get_listen_endpoints(plan.get_node(deliveries.front().destination))[first.plane];
  endpoint.port += static_cast<std::uint16_t>(policy_.traffic_class);
  if (deliveries.size() == 1) {
    return {endpoint, first.payload};
  }
  const std::size_t begin = joined_payloads_.size();
  for (const Delivery& delivery : deliveries) {
    const Bytes& payload = delivery.packet->payload;
    joined_payloads_.insert(joined_payloads_.end(), payload.begin(), payload.end());
  }
  return {endpoint, ByteView(joined_payloads_).subspan(begin),
          static_cast<std::uint16_t>(first.payload.size())};
}

void Shard::send_deliveries(std::vector<Delivery>& deliveries) {
  if (policy_.is_batched()) {
    std::ranges::sort(deliveries, {}, [](const Delivery& delivery) {
      return std::pair(get_segment_key(delivery), delivery.due);
    });
  }
  std::size_t total_size = 0;
  for (const Delivery& delivery : deliveries) {
    total_size += delivery.packet->payload.size();
  }
  // The datagrams point into joined_payloads_, so it must not grow while they are built.
  joined_payloads_.clear();
  joined_payloads_.reserve(total_size);
  datagrams_.clear();
  for (std::span<const Delivery> rest = deliveries; !rest.empty();) {
    const std::size_t count = count_joinable(rest);
    datagrams_.push_back(join_deliveries(rest.first(count)));
    rest = rest.subspan(count);
  }
  counters_.overload_drops.add(datagrams_.size() - socket_.send(datagrams_));
  counters_.delivered.add(deliveries.size());
  const LinkTime now = read_link_clock();
  for (const Delivery& delivery : deliveries) {
    counters_.record_lateness(std::chrono::floor<Duration>(now - delivery.due));
  }
}

}  // namespace ras::sim
