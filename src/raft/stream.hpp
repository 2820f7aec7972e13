#pragma once

// An ordered stream of messages over datagrams, with selective retransmission.
//
// There is no retransmission timer and no round-trip estimate. Each acknowledgement echoes the
// send time of the newest packet received, and a fragment that was sent before that time and is
// still missing is lost. Periodic status packets expose a loss at the tail, and nothing is
// retransmitted to a silent peer.

#include <deque>
#include <map>
#include <set>
#include <utility>

#include "base/time.hpp"
#include "raft/congestion_window.hpp"
#include "raft/types.hpp"

namespace ras::raft {

inline constexpr std::size_t fragment_size = 1070;
/// The most fragments between the oldest unacknowledged one and the newest sent.
inline constexpr std::size_t stream_window = 2048;

struct Fragment {
  std::uint64_t sequence = 0;
  bool is_first = false;
  bool is_last = false;
  Bytes data;

  RAS_FIELDS(sequence, is_first, is_last, data)
};

/// The sender's fragments that are neither acknowledged nor abandoned lie in [begin, end).
struct StreamRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  RAS_FIELDS(begin, end)
};

struct StreamAcknowledgement {
  std::uint64_t next_sequence = 0;
  /// Bit n, lowest first, is set if fragment next_sequence + n has arrived.
  Bytes received_bits;

  RAS_FIELDS(next_sequence, received_bits)
};

class SendStream {
 public:
  /// A commit waits for an urgent message, so a longer backlog of those is sent at the full rate.
  void push_message(Bytes message, bool is_urgent = false);
  /// Abandons every message that is not acknowledged yet.
  void clear();
  void handle_acknowledgement(const StreamAcknowledgement& acknowledgement, Duration echoed_time,
                              Duration now);

  bool has_fragment() const;
  /// Whether take_fragment would exceed the rate of a long transfer.
  bool is_throttled(Duration now) const {
    return congestion_window_ && now < congestion_window_->get_next_send_time();
  }
  /// Returns a lost fragment, or else the next new one. Requires has_fragment.
  Fragment take_fragment(Duration now);

  StreamRange get_range() const { return {begin_, begin_ + sent_count_}; }
  std::size_t get_queued_count() const { return slots_.size(); }

 private:
  struct Slot {
    SharedBytes message;
    std::size_t offset = 0;
    Duration sent_at{};
  };

  /// slots_[n] has sequence begin_ + n. The first sent_count_ have been sent.
  std::deque<Slot> slots_;
  std::uint64_t begin_ = 0;
  std::size_t sent_count_ = 0;
  std::set<std::uint64_t> lost_sequences_;
  /// Sent, and neither received nor lost.
  std::size_t in_flight_count_ = 0;
  /// Present from a long backlog until it is nearly delivered. A table is sent without delay.
  std::optional<CongestionWindow> congestion_window_;
};

class ReceiveStream {
 public:
  explicit ReceiveStream(std::size_t max_message_size) : max_message_size_(max_message_size) {}

  /// Returns false for a duplicate, or a fragment beyond the window.
  bool add_fragment(Fragment fragment);
  /// Skips the fragments that the sender has abandoned.
  void skip_to(std::uint64_t sequence);
  std::vector<Bytes> take_messages() { return std::exchange(messages_, {}); }

  StreamAcknowledgement make_acknowledgement() const;
  std::uint64_t get_next_sequence() const { return next_sequence_; }

 private:
  void assemble_messages();

  std::size_t max_message_size_;
  std::uint64_t next_sequence_ = 0;
  std::map<std::uint64_t, Fragment> early_fragments_;
  std::optional<Bytes> partial_message_;
  std::vector<Bytes> messages_;
};

}  // namespace ras::raft
