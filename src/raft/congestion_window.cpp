#include "raft/congestion_window.hpp"

#include <algorithm>

#include "raft/raft_parameters.hpp"
#include "raft/stream.hpp"

namespace ras::raft {
namespace {

constexpr double max_random_loss = 0.3;

}  // namespace

void CongestionWindow::record_send(bool is_retransmission, Duration now) {
  round_.started_at = std::min(round_.started_at, now);
  if (min_round_trip_ != Duration::max()) {
    next_send_at_ = std::max(next_send_at_, now - RaftParameters::max_burst_time) +
                    min_round_trip_ / static_cast<Duration::rep>(limit_);
  }
  ++round_.sent_count;
  round_.retransmitted_count += is_retransmission ? 1 : 0;
}

void CongestionWindow::record_acknowledgement(Duration echoed_time, Duration now) {
  round_.min_round_trip = std::min(round_.min_round_trip, now - echoed_time);
  min_round_trip_ = std::min(min_round_trip_, round_.min_round_trip);
  if (echoed_time < round_.started_at || 2 * round_.sent_count < limit_) {
    return;
  }
  const bool is_congested =
      round_.min_round_trip > min_round_trip_ + RaftParameters::max_queue_delay ||
      static_cast<double>(round_.retransmitted_count) >
          max_random_loss * static_cast<double>(round_.sent_count);
  has_met_congestion_ |= is_congested;
  is_draining_ = is_congested && !is_draining_;
  if (is_draining_) {
    limit_ /= 2;
  } else if (!is_congested) {
    limit_ += limit_ / (has_met_congestion_ ? 16 : 2) + 1;
  }
  limit_ = std::clamp(limit_, min_limit, stream_window);
  round_ = {};
}

}  // namespace ras::raft
