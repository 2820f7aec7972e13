#pragma once

// The link layer (APCI) of one IEC 60870-5-104 connection. It is the controlled station, until
// start_transfer makes it the controlling one.
//
// Frames are counted from the start of the connection in 64 bits; only the wire has the 15-bit
// sequence numbers, so no comparison depends on their wrap. Times are monotonic.

#include <deque>
#include <optional>
#include <string_view>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace ras::iec104 {

inline constexpr std::size_t max_asdu_size = 249;

/// The defaults are the standard's.
struct LinkParameters {
  /// k: the most I-frames that may be sent and not acknowledged.
  std::uint32_t send_window = 12;
  /// w: acknowledge after this many received I-frames at the latest.
  std::uint32_t receive_window = 8;
  /// t1: close if an I-frame or a test frame is not confirmed within this time.
  Duration confirmation_timeout = 15s;
  /// t2: acknowledge a received I-frame within this time.
  Duration acknowledgement_delay = 10s;
  /// t3: send a test frame after this long without receiving.
  Duration idle_timeout = 20s;
};

class LinkSession {
 public:
  LinkSession(const LinkParameters& parameters, Duration now);

  /// Takes any part of the TCP stream, and returns the ASDUs that it completes.
  std::vector<Bytes> receive_bytes(ByteView bytes, Duration now);

  /// Sends STARTDT. Call it at most once.
  void start_transfer(Duration now);
  bool is_started() const { return state_ == State::started; }
  /// Whether data transfer is started and the window has room.
  bool can_send() const;
  /// Requires can_send.
  void send_asdu(ByteView asdu, Duration now);
  std::uint64_t get_sent_count() const { return acknowledged_count_ + send_times_.size(); }
  std::uint64_t get_acknowledged_count() const { return acknowledged_count_; }

  Duration get_deadline() const;
  /// Also sends an acknowledgement that is due and that no I-frame has carried.
  void handle_timers(Duration now);

  /// Returns the bytes to write to the connection.
  Bytes take_output();

  /// Once set, the caller must close the connection.
  std::optional<std::string_view> get_close_reason() const { return close_reason_; }
  /// reason must have static storage. The first reason is kept.
  void close_connection(std::string_view reason);

 private:
  enum class State : std::uint8_t { stopped, starting, started, stopping };

  void handle_frame(ByteView frame, Duration now, std::vector<Bytes>& asdus);
  void handle_unnumbered_frame(std::uint8_t function);
  void handle_acknowledgement(std::uint32_t receive_number);
  void complete_stop();
  void send_acknowledgement();
  void send_unnumbered_frame(std::uint8_t function);
  void append_frame(std::uint32_t first_word, std::uint32_t second_word, ByteView asdu);

  LinkParameters parameters_;
  State state_ = State::stopped;
  /// Less than one frame between calls.
  Bytes input_;
  Bytes output_;
  std::uint64_t acknowledged_count_ = 0;
  /// Of the I-frames that are not acknowledged, oldest first.
  std::deque<Duration> send_times_;
  std::uint64_t received_count_ = 0;
  /// Received I-frames that are not acknowledged, and when the first of them arrived.
  std::uint32_t pending_count_ = 0;
  Duration first_pending_at_{};
  Duration last_received_at_;
  std::optional<Duration> test_sent_at_;
  /// Set while state_ is starting.
  std::optional<Duration> start_sent_at_;
  std::optional<std::string_view> close_reason_;
};

}  // namespace ras::iec104
