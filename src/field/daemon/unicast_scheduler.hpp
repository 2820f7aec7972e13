#pragma once

// The order in which a detector sends its events on a network without multicast.
//
// One copy for every node can occupy an access link for longer than the trip deadline. So the
// copies wait here and not in the link's queue, and the most urgent one leaves when the link is
// free.
//
// A site has four links: two detectors on two planes. Each starts with another quarter of the
// nodes, so a node's first copy leaves within a quarter of the time, or within half with one
// detector or one plane down. journal/unicast.md has the measurements.

#include <map>
#include <memory>

#include "admin/config/node_config.hpp"

namespace ras {

/// It has no clock or socket. Times are on the monotonic clock.
class UnicastScheduler {
 public:
  /// Send the datagram to each of the nodes.
  struct Batch {
    std::shared_ptr<const Bytes> datagram;
    std::vector<NodeId> nodes;
  };

  /// The configuration must outlive the scheduler.
  explicit UnicastScheduler(const NodeConfig& detector) : config_(detector) {}

  void add_round(const UnicastRound& round, Planes planes, ByteView datagram, Duration now);
  /// The next few copies that the plane's link has room for; no datagram if there are none.
  Batch take_batch(std::size_t plane, Duration now);
  /// When take_batch will next return something; Duration::max() if nothing is queued.
  Duration get_deadline() const;

 private:
  struct QueuedBatch : Batch {
    Duration expires_at{};
  };

  struct Link {
    /// By rank, lowest first, and then in order of arrival.
    std::multimap<int, QueuedBatch> queue;
    Duration busy_until{};
  };

  const NodeConfig& config_;
  std::array<Link, plane_count> links_;
};

}  // namespace ras
