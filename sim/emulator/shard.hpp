#pragma once

#include <condition_variable>
#include <map>
#include <thread>

#include "sim/emulator/class_policy.hpp"
#include "sim/emulator/delivery_sender.hpp"
#include "sim/emulator/shared_network.hpp"

namespace ras::sim {

/// A thread that delivers one traffic class to the nodes that the policy assigns to its index. It
/// replicates a group's packets to those nodes, as a router would.
class Shard {
 public:
  Shard(SharedNetwork& network, const ClassPolicy& policy, std::size_t index);
  ~Shard();

  /// Queues those of the packets that are for this shard's nodes. Any thread may call it.
  void submit(std::span<const std::shared_ptr<const Packet>> packets);

  const Counters& get_counters() const { return counters_; }
  std::uint64_t get_inbox_drop_count() const { return inbox_drop_count_; }

 private:
  std::span<const std::uint32_t> find_members(const Packet& packet) const;

  void run();
  /// Swaps the inbox into packets once there is work. Returns false when the shard is stopping.
  bool wait_for_work(std::vector<std::shared_ptr<const Packet>>& packets);
  void replicate_packet(const std::shared_ptr<const Packet>& packet);
  void send_deliveries(std::vector<Delivery>& deliveries);

  const ClassPolicy policy_;
  const AddressPlan& plan_;
  const std::size_t index_;
  std::array<std::map<Destination, std::vector<std::uint32_t>>, plane_count> members_;
  Counters counters_;
  DeliverySender sender_;
  DeliveryQueue queue_;
  /// Deliveries that are due and not yet sent, earliest first.
  std::vector<Delivery> due_;

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::vector<std::shared_ptr<const Packet>> inbox_;
  std::atomic<std::uint64_t> inbox_drop_count_ = 0;
  /// When the thread will next read the inbox without being woken.
  LinkTime wake_time_{};
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace ras::sim
