#pragma once

#include "scheme/protocol/routing.hpp"
#include "sim/emulator/address_plan.hpp"
#include "sim/emulator/placement.hpp"

namespace ras::sim {

/// How the emulator runs one traffic class.
struct ClassPolicy {
  TrafficClass traffic_class = TrafficClass::protection;
  std::size_t ingress_count = 1;
  std::size_t shard_count = 1;
  /// If not 0, the threads work at most once in this period, and what is then due for one node is
  /// sent together. If 0, they send each datagram when it is due.
  Duration batch_period{};
  int ingress_priority = 0;
  int shard_priority = 0;
  /// In a run on several hosts, a batched ingress waits this much longer between reads, so that
  /// fewer datagrams cross the real network. It counts toward the modelled delay.
  Duration trunk_delay{};
  /// The shards below this index run on the core of the field nodes that they serve. The others,
  /// if any, serve the controllers from any core.
  std::size_t pinned_shard_count = 0;

  bool is_batched() const { return batch_period > 0us; }
  std::size_t get_shard_index(const AddressPlan& plan, std::uint32_t node_number,
                              std::size_t plane) const;
};

ClassPolicy choose_policy(TrafficClass traffic_class, std::size_t core_count);

/// Names the calling thread, and sets its timer slack and priority.
ThreadClass configure_thread(const ClassPolicy& policy, const AddressPlan& plan,
                             std::string_view job, int priority);

}  // namespace ras::sim
