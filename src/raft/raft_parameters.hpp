#pragma once

#include "base/time.hpp"

namespace ras::raft {

/// The fixed durations of consensus. Those that a host chooses are in Config. Each group is named
/// for the file that uses it.
struct RaftParameters {
  // congestion_window

  /// Well within Config::contact_timeout, and above the delay of an acknowledgement.
  static constexpr Duration max_queue_delay = 25ms;
  /// A paced sender that is late catches up on at most this time.
  static constexpr Duration max_burst_time = 2ms;

  // consensus

  /// Between two statuses to a peer.
  static constexpr Duration heartbeat_period = 100ms;
  /// Between two followers of a live leader.
  static constexpr Duration idle_status_period = 200ms;
  /// A peer is reported as unreachable this long after the contact was lost.
  static constexpr Duration reachability_grace = 900ms;

  // election

  /// The random part of a campaign's delay.
  static constexpr Duration campaign_jitter = 20ms;
  /// A candidate waits this much longer while its votes only await slow disks.
  static constexpr Duration vote_durability_timeout = 10s;
  /// A leader that has resigned does not campaign for this long.
  static constexpr Duration resignation_time = 4s;

  // link

  /// Between two bursts to one peer.
  static constexpr Duration burst_period = 1ms;
  /// An acknowledgement waits this long for further fragments.
  static constexpr Duration acknowledgement_delay = 4ms;
  /// A changed status is sent a second time after this delay. A status also follows the last
  /// fragment by this delay, which exposes a loss at the tail.
  static constexpr Duration repeat_delay = 15ms;

  // log

  /// A write is overdue after the timeout plus its transfer time at the minimum throughput.
  static constexpr Duration write_timeout = 1s;
  /// After a write has failed.
  static constexpr Duration write_retry_delay = 250ms;

  // node

  /// Host messages are abandoned once the peer has acknowledged none for this long.
  static constexpr Duration host_message_timeout = 3s;

  // recovery

  /// An override waits this long after the start, so that every reachable peer has answered.
  static constexpr Duration min_forced_recovery_time = 1500ms;

  // replication

  /// Between two rounds that confirm reads.
  static constexpr Duration min_read_interval = 10ms;

  // stream

  /// Packets sent within this time of each other may be reordered without a retransmission.
  static constexpr Duration reordering_window = 3ms;

  static_assert(heartbeat_period <= idle_status_period);
  static_assert(idle_status_period < reachability_grace);
  static_assert(acknowledgement_delay < max_queue_delay);
  static_assert(reordering_window < repeat_delay);
  static_assert(write_retry_delay < write_timeout);
  static_assert(write_timeout < vote_durability_timeout);
};

}  // namespace ras::raft
