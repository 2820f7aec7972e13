#pragma once

#include <deque>

#include "net/transport/event_loop.hpp"
#include "sim/emulator/shard.hpp"
#include "sim/emulator/trunk.hpp"

namespace ras::sim {

/// Carries one traffic class. Ingress threads read what the nodes send, apply each source's
/// access link and pass the packets to the shards. Classes share no thread, socket or lock.
class ClassPipeline {
 public:
  ClassPipeline(SharedNetwork& network, const ClassPolicy& policy);
  ~ClassPipeline();

  /// Sends again the protection packets that left their sources within the last age.
  void replay_packets(Duration age);
  ClassStatistics get_statistics() const;

 private:
  using Packets = Trunk::Packets;

  struct Ingress {
    explicit Ingress(UdpSocket bound_socket) : socket(std::move(bound_socket)) {}

    UdpSocket socket;
    EventLoop loop;
    Counters counters;
    std::thread thread;
  };

  void run_ingress(Ingress& ingress);
  /// Returns nullptr, and counts the cause, if the datagram goes no further.
  std::shared_ptr<const Packet> admit_datagram(const std::shared_ptr<const NetworkModel>& model,
                                               const Datagram& datagram, LinkTime sent_at,
                                               Counters& counters);
  void submit_to_shards(const Packets& packets);
  void record_history(const Packets& packets);

  SharedNetwork& network_;
  const ClassPolicy policy_;
  std::deque<Shard> shards_;
  /// Only in a run on several hosts.
  std::optional<Trunk> trunk_;
  std::deque<Ingress> ingresses_;
  std::mutex history_mutex_;
  std::deque<std::shared_ptr<const Packet>> history_;
};

}  // namespace ras::sim
