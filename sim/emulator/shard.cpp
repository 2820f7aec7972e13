#include "sim/emulator/shard.hpp"

#include <algorithm>

#include "sim/emulator/placement.hpp"
#include "transport/scheduling.hpp"

namespace ras::sim {
namespace {

constexpr std::size_t max_inbox_size = 500'000;
constexpr std::size_t max_due_count = 4096;
/// Protection traffic is sent to the nodes of this many of the earliest deliveries at a time.
constexpr std::size_t leading_delivery_count = 4;

/// Moves to batch the earliest deliveries, with all others for the same nodes. When a shard is
/// behind, further copies for a node then cost little: its socket is already in the cache.
void take_leading_nodes(std::vector<Delivery>& due, std::vector<Delivery>& batch) {
  const auto leading_count =
      static_cast<std::ptrdiff_t>(std::min(due.size(), leading_delivery_count));
  std::move(due.begin(), due.begin() + leading_count, std::back_inserter(batch));
  for (Delivery& delivery : std::span(due).subspan(leading_count)) {
    if (std::ranges::count(batch.begin(), batch.begin() + leading_count, delivery.destination,
                           &Delivery::destination) > 0) {
      batch.push_back(std::move(delivery));
    }
  }
  std::erase_if(due, [](const Delivery& delivery) { return !delivery.packet; });
}

}  // namespace

Shard::Shard(SharedNetwork& network, const ClassPolicy& policy, std::size_t index)
    : policy_(policy),
      plan_(network.config.plan),
      index_(index),
      sender_(network.config.plan, policy.traffic_class, counters_),
      queue_(policy.traffic_class, network.downlinks, counters_,
             network.config.seed << 16 ^ index << 2 ^
                 static_cast<std::uint64_t>(policy.traffic_class)) {
  for (std::uint32_t number = 0; number < plan_.get_node_count(); ++number) {
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      if (policy.get_shard_index(number, plane) != index ||
          !network.config.hosts.is_local(number)) {
        continue;
      }
      const NodeId node = plan_.get_node(number);
      members_[plane][Destination::to_node(node)] = {number};
      for (const Destination& group : plan_.list_node_groups(node)) {
        members_[plane][group].push_back(number);
      }
    }
  }
  thread_ = std::thread([this, core = get_home_core(index)] {
    if (!policy_.is_batched()) {
      pin_to_core(core);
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

std::span<const std::uint32_t> Shard::find_members(const Packet& packet) const {
  // Without multicast, nearly every packet is for one node of another shard.
  if (packet.destination.kind == Destination::Kind::node &&
      policy_.get_shard_index(plan_.get_node_number(packet.destination.node), packet.plane) !=
          index_) {
    return {};
  }
  const auto found = members_[packet.plane].find(packet.destination);
  return found == members_[packet.plane].end() ? std::span<const std::uint32_t>() : found->second;
}

void Shard::submit(std::span<const std::shared_ptr<const Packet>> packets) {
  std::unique_lock lock(mutex_, std::defer_lock);
  bool should_wake = false;
  for (const auto& packet : packets) {
    if (find_members(*packet).empty()) {
      continue;
    }
    if (!lock) {
      lock.lock();
    }
    if (inbox_.size() < max_inbox_size) {
      inbox_.push_back(packet);
      // Waking a core is costly, and pointless if its timer fires before the packet can be due.
      should_wake |= packet->departure + packet->model->get_min_delay() < wake_time_;
    } else {
      ++inbox_drop_count_;
    }
  }
  if (should_wake) {
    lock.unlock();
    has_work_.notify_one();
  }
}

bool Shard::wait_for_work(std::vector<std::shared_ptr<const Packet>>& packets) {
  const auto is_ready = [this] { return is_stopping_ || !inbox_.empty(); };
  std::unique_lock lock(mutex_);
  wake_time_ = due_.empty() ? queue_.get_deadline() : due_.front().due;
  if (wake_time_ > read_link_clock()) {
    has_work_.wait_until(lock, std::chrono::steady_clock::time_point(wake_time_), is_ready);
  }
  packets.clear();
  packets.swap(inbox_);
  return !is_stopping_;
}

void Shard::run() {
  const bool is_realtime = configure_thread(policy_, "shard", policy_.shard_priority);
  std::vector<std::shared_ptr<const Packet>> packets;
  std::vector<Delivery> batch;
  while (wait_for_work(packets)) {
    const auto start = std::chrono::steady_clock::now();
    for (const auto& packet : packets) {
      replicate_packet(packet);
    }
    queue_.take_due(read_link_clock(), max_due_count, due_);
    if (policy_.is_batched()) {
      batch.swap(due_);
    } else {
      take_leading_nodes(due_, batch);
    }
    send_deliveries(batch);
    if (policy_.is_batched() && batch.size() < max_due_count) {
      std::this_thread::sleep_until(start + policy_.batch_period);
    } else if (is_realtime && !batch.empty()) {
      std::this_thread::yield();
    }
    batch.clear();
  }
}

void Shard::replicate_packet(const std::shared_ptr<const Packet>& packet) {
  const std::span<const std::uint32_t> members = find_members(*packet);
  // Each delivery changes its packet's reference count. With a private copy, that cache line does
  // not move between the cores of all the shards.
  const auto local_packet =
      members.size() > 1 && !policy_.is_batched() ? share_packet(*packet) : packet;
  for (const std::uint32_t member : members) {
    if (member != packet->source) {
      queue_.add(local_packet, member);
    }
  }
}

void Shard::send_deliveries(std::vector<Delivery>& deliveries) {
  sender_.send_deliveries(deliveries);
  const LinkTime now = read_link_clock();
  for (const Delivery& delivery : deliveries) {
    counters_.record_lateness(std::chrono::floor<Duration>(now - delivery.due));
  }
}

}  // namespace ras::sim
