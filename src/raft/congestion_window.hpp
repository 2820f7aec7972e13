#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace ras::raft {

/// Limits the fragments in flight during a long transfer, so that it leaves room on a slow path for
/// statuses and tables. The limit changes once each round trip: it falls if a queue has built up,
/// or if more fragments are lost than a bad network loses at random, and otherwise it rises.
class CongestionWindow {
 public:
  std::size_t get_limit() const { return limit_; }
  /// Spreads the window over a round trip, since a burst would overflow a short queue.
  Duration get_next_send_time() const { return next_send_at_; }

  void record_send(bool is_retransmission, Duration now);
  /// echoed_time is when the newest packet that the peer has received was sent.
  void record_acknowledgement(Duration echoed_time, Duration now);

 private:
  struct Round {
    Duration started_at = Duration::max();
    Duration min_round_trip = Duration::max();
    std::size_t sent_count = 0;
    std::size_t retransmitted_count = 0;
  };

  static constexpr std::size_t min_limit = 8;

  std::size_t limit_ = 4 * min_limit;
  bool has_met_congestion_ = false;
  Duration min_round_trip_ = Duration::max();
  Duration next_send_at_{};
  /// The last round lowered the limit, so this one still shows the old congestion.
  bool is_draining_ = false;
  Round round_;
};

}  // namespace ras::raft
