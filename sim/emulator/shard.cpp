#include "sim/emulator/shard.hpp"

#include <algorithm>
#include <fstream>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/scheduling.hpp"
#include "sim/emulator/placement.hpp"

namespace ras::sim {
namespace {

constexpr std::size_t max_inbox_size = 500'000;
constexpr std::size_t max_due_count = 4096;
/// A repeat thread that is this far behind sleeps for as long as it works. It would otherwise keep
/// its core from ordinary threads, and the kernel then stops every real-time thread for 50 ms.
constexpr Duration max_unthrottled_lateness = 20ms;
constexpr Duration throttle_period = 1ms;
/// Longer than the first copies of three large events take, and half the slack of an 80 ms path.
constexpr Duration max_secondary_lateness = 10ms;

}  // namespace

Shard::Shard(SharedNetwork& network, const ClassPolicy& policy, std::size_t index)
    : policy_(policy),
      plan_(network.config.plan),
      index_(index),
      drop_file_(network.config.drop_file),
      queue_(policy.traffic_class, network.downlinks, counters_,
             network.config.seed << 16 ^ index << 2 ^
                 static_cast<std::uint64_t>(policy.traffic_class)) {
  for (std::uint32_t number = 0; number < plan_.get_node_count(); ++number) {
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      if (policy.get_shard_index(plan_, number, plane) != index ||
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
  const auto start_thread = [this, core = get_home_core(index)](auto run) {
    threads_.emplace_back([this, run, core] {
      if (index_ < policy_.pinned_shard_count) {
        pin_to_core(core);
      }
      (this->*run)();
    });
  };
  if (policy.is_batched()) {
    start_thread(&Shard::run_batches);
  } else {
    start_thread(&Shard::run_first_copies);
    start_thread(&Shard::run_repeats);
  }
}

Shard::~Shard() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  repeat_deadline_changed_.notify_all();
  std::ranges::for_each(threads_, &std::thread::join);
  const Duration clock_offset =
      read_wall_clock().time_since_epoch() - std::chrono::floor<Duration>(read_link_clock());
  std::ofstream file(drop_file_, std::ios::app);
  for (const nlohmann::json& record : queue_.get_drop_log().take_records(plan_, clock_offset)) {
    file << record << '\n';
  }
}

std::span<const std::uint32_t> Shard::find_members(const Packet& packet) const {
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
      // Waking a core is costly, and pointless if its timer fires soon. On a long path, though, an
      // event's later rounds must not wait to be replicated until its first copies are due. Without
      // multicast there is nothing to replicate, and the wake-ups would saturate the ingress.
      const bool is_replicated =
          !policy_.is_batched() && packet->destination.kind == Destination::Kind::everyone;
      const int divisor = is_replicated ? 4 : 1;
      should_wake |= packet->departure + packet->model->get_min_delay() / divisor < wake_time_;
    } else {
      ++inbox_drop_count_;
    }
  }
  if (should_wake) {
    lock.unlock();
    has_work_.notify_one();
  }
}

bool Shard::wait_for_work(LinkTime deadline, Packets& packets) {
  const auto is_ready = [this] { return is_stopping_ || !inbox_.empty(); };
  std::unique_lock lock(mutex_);
  wake_time_ = deadline;
  if (wake_time_ > read_link_clock()) {
    has_work_.wait_until(lock, std::chrono::steady_clock::time_point(wake_time_), is_ready);
  }
  packets.clear();
  packets.swap(inbox_);
  return !is_stopping_;
}

void Shard::run_batches() {
  const ThreadClass thread_class =
      configure_thread(policy_, plan_, "shard", policy_.shard_priority);
  DeliverySender sender(plan_, policy_.traffic_class, counters_);
  Packets packets;
  std::vector<Delivery> batch;
  while (wait_for_work(queue_.get_deadline(), packets)) {
    yield_if_background(thread_class);
    const auto start = std::chrono::steady_clock::now();
    std::ranges::for_each(packets, std::bind_front(&Shard::replicate_packet, this));
    queue_.take_due(read_link_clock(), max_due_count, batch);
    const bool is_behind = batch.size() == max_due_count;
    sender.send_deliveries(batch);
    if (!is_behind) {
      std::this_thread::sleep_until(start + policy_.batch_period);
    }
  }
}

LinkTime Shard::get_repeat_deadline() const {
  return std::min(queue_.get_deadline(CopyKind::secondary), queue_.get_deadline(CopyKind::repeat));
}

LinkTime Shard::get_promotion_time() const {
  const LinkTime due = queue_.get_deadline(CopyKind::secondary);
  return due == LinkTime::max() ? due : due + max_secondary_lateness;
}

void Shard::run_first_copies() {
  const ThreadClass thread_class =
      configure_thread(policy_, plan_, "shard", policy_.shard_priority);
  DeliverySender sender(plan_, policy_.traffic_class, first_copy_counters_);
  DeliverySender secondary_sender(plan_, policy_.traffic_class, secondary_counters_);
  Packets packets;
  std::vector<Delivery> batch;
  for (LinkTime deadline = LinkTime::max(); wait_for_work(deadline, packets);) {
    {
      const std::lock_guard lock(queue_mutex_);
      const LinkTime repeat_deadline = get_repeat_deadline();
      std::ranges::for_each(packets, std::bind_front(&Shard::replicate_packet, this));
      const LinkTime now = read_link_clock();
      queue_.take_leading_nodes(now, CopyKind::first, batch);
      if (batch.empty() && get_promotion_time() <= now) {
        queue_.take_leading_nodes(now, CopyKind::secondary, batch);
      }
      if (get_repeat_deadline() < repeat_deadline) {
        repeat_deadline_changed_.notify_all();
      }
      deadline = std::min(queue_.get_deadline(CopyKind::first), get_promotion_time());
    }
    if (!batch.empty()) {
      (batch.front().kind == CopyKind::first ? sender : secondary_sender).send_deliveries(batch);
      if (thread_class == ThreadClass::realtime) {
        std::this_thread::yield();
      }
    }
  }
}

void Shard::run_repeats() {
  const ThreadClass thread_class =
      configure_thread(policy_, plan_, "repeats", protection_repeat_priority);
  DeliverySender sender(plan_, policy_.traffic_class, repeat_counters_);
  std::vector<Delivery> batch;
  LinkTime woken_at = read_link_clock();
  for (std::uint32_t count = repeat_deadline_changed_.get_count(); !is_stopping_;
       count = repeat_deadline_changed_.get_count()) {
    yield_if_background(thread_class);
    std::unique_lock lock(queue_mutex_);
    // Without real-time priority, this thread gets a turn even while first copies are overdue.
    if (queue_.get_deadline(CopyKind::first) < read_link_clock() - throttle_period) {
      lock.unlock();
      std::this_thread::sleep_for(throttle_period);
      continue;
    }
    queue_.take_leading_nodes(read_link_clock(), CopyKind::secondary, batch);
    if (batch.empty()) {
      queue_.take_leading_nodes(read_link_clock(), CopyKind::repeat, batch);
    }
    const LinkTime deadline = get_repeat_deadline();
    lock.unlock();
    sender.send_deliveries(batch);

    const LinkTime now = read_link_clock();
    if (deadline > now) {
      repeat_deadline_changed_.wait_for_change(
          count, std::chrono::ceil<Duration>(std::min<LinkTime>(deadline - now, 1h)));
      woken_at = read_link_clock();
    } else if (now - deadline > max_unthrottled_lateness && now - woken_at > throttle_period) {
      std::this_thread::sleep_for(std::min<LinkTime>(now - woken_at, max_unthrottled_lateness));
      woken_at = read_link_clock();
    }
  }
}

void Shard::replicate_packet(const std::shared_ptr<const Packet>& packet) {
  const std::span<const std::uint32_t> members = find_members(*packet);
  // Each delivery changes its packet's reference count. With a private copy, that cache line does
  // not move between the cores of all the shards.
  const auto local_packet =
      members.size() > 1 && !policy_.is_batched() ? share_packet(*packet) : packet;
  queue_.add(local_packet, members);
}

}  // namespace ras::sim
