#pragma once

#include <condition_variable>
#include <map>
#include <thread>

#include "base/realtime_sync.hpp"
#include "sim/emulator/class_policy.hpp"
#include "sim/emulator/delivery_sender.hpp"
#include "sim/emulator/shared_network.hpp"

namespace ras::sim {

/// Delivers one traffic class to the nodes that the policy assigns to its index. It replicates a
/// group's packets to those nodes, as a router would.
///
/// Every protection datagram is sent when it is due, if the host has the time. If it has not, a
/// datagram that tells its node nothing should be the one that is late, so repeats have a thread of
/// their own at the lowest priority. It also sends the secondary copies, unless it is too late with
/// them. Its lateness is reported separately.
class Shard {
 public:
  Shard(SharedNetwork& network, const ClassPolicy& policy, std::size_t index);
  ~Shard();

  /// Queues those of the packets that are for this shard's nodes. Any thread may call it.
  void submit(std::span<const std::shared_ptr<const Packet>> packets);

  std::array<const Counters*, 2> get_counters() const {
    return {&counters_, &first_copy_counters_};
  }
  std::array<const Counters*, 2> get_repeat_counters() const {
    return {&secondary_counters_, &repeat_counters_};
  }
  std::uint64_t get_inbox_drop_count() const { return inbox_drop_count_; }

 private:
  using Packets = std::vector<std::shared_ptr<const Packet>>;

  std::span<const std::uint32_t> find_members(const Packet& packet) const;

  /// The thread of a batched class.
  void run_batches();
  // The two threads of the protection class.
  void run_first_copies();
  void run_repeats();
  /// When the repeat thread next has work. Needs queue_mutex_.
  LinkTime get_repeat_deadline() const;
  /// When the first-copy thread takes over a secondary copy. Needs queue_mutex_.
  LinkTime get_promotion_time() const;
  /// Swaps the inbox into packets once there is work. Returns false when the shard is stopping.
  bool wait_for_work(LinkTime deadline, Packets& packets);
  void replicate_packet(const std::shared_ptr<const Packet>& packet);

  const ClassPolicy policy_;
  const AddressPlan& plan_;
  const std::size_t index_;
  const std::string drop_file_;
  std::array<std::map<Destination, std::vector<std::uint32_t>>, plane_count> members_;
  Counters counters_;
  Counters first_copy_counters_;
  /// The secondary copies that the first-copy thread has taken over.
  Counters secondary_counters_;
  Counters repeat_counters_;
  /// In the protection class, guards queue_ and counters_.
  InheritingMutex queue_mutex_;
  DeliveryQueue queue_;
  EventCount repeat_deadline_changed_;

  std::mutex mutex_;
  std::condition_variable has_work_;
  Packets inbox_;
  std::atomic<std::uint64_t> inbox_drop_count_ = 0;
  /// When the thread will next read the inbox without being woken.
  LinkTime wake_time_{};
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace ras::sim
