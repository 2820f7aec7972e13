#pragma once

// The order in which a detector sends its events on a network without multicast.
//
// One copy for every node can occupy an access link for longer than the trip deadline. So the
// copies wait here and not in the link's queue, and the most urgent one leaves when the link is
// free.
//
// A site has four links: two detectors on two planes. Each starts with another quarter of the
// nodes, so a node's first copy leaves within a quarter of the time, or within half with one
// detector or one plane down. A copy on a long path moves ahead, and one that can no longer meet
// the deadline moves back. journal/unicast.md has the measurements.

#include <memory>
#include <queue>

#include "config/node_config.hpp"
#include "field/daemon/path_meter.hpp"

namespace ras {

/// One notice, in its two forms.
struct UnicastNotice {
  Bytes signed_datagram;
  /// From Authenticator::encode_path_notice.
  Bytes path_content;
};

/// It has no clock or socket. Times are on the monotonic clock.
class UnicastScheduler {
 public:
  struct Copy {
    std::shared_ptr<const UnicastNotice> notice;
    NodeId node;
    bool uses_path_key = false;
  };

  /// The configuration must outlive the scheduler.
  explicit UnicastScheduler(const NodeConfig& detector) : config_(detector) {}

  /// paths is PathMeter::get_paths.
  void add_round(const UnicastRound& round, Planes planes, UnicastNotice notice,
                 std::span<const PathState> paths, Duration detected_at, Duration now);
  /// The next few copies that the plane's link has room for.
  std::vector<Copy> take_batch(std::size_t plane, Duration now);
  /// When take_batch will next return something; Duration::max() if nothing is queued.
  Duration get_deadline() const;

 private:
  struct QueuedCopy {
    /// The lowest leaves first, and among equals the one that was queued first.
    Duration priority{};
    std::uint64_t sequence = 0;
    /// A copy that would leave after this time gets late_priority.
    Duration latest_start{};
    Duration late_priority{};
    Duration expires_at{};
    Copy copy;

    bool operator>(const QueuedCopy& other) const {
      return std::tie(priority, sequence) > std::tie(other.priority, other.sequence);
    }
  };

  struct Link {
    std::priority_queue<QueuedCopy, std::vector<QueuedCopy>, std::greater<>> queue;
    Duration busy_until{};
  };

  const NodeConfig& config_;
  std::array<Link, plane_count> links_;
  std::uint64_t copy_count_ = 0;
};

}  // namespace ras
