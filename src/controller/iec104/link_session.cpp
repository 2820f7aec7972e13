#include "controller/iec104/link_session.hpp"

#include <algorithm>
#include <utility>

#include "base/errors.hpp"

namespace ras::iec104 {
namespace {

constexpr std::uint8_t start_byte = 0x68;
/// The start byte and the length.
constexpr std::size_t prefix_size = 2;
constexpr std::size_t control_size = 4;
constexpr std::uint32_t sequence_modulus = 1U << 15U;
constexpr std::uint32_t supervisory_word = 0x01;

enum UnnumberedFunction : std::uint8_t {
  start_activation = 0x07,
  start_confirmation = 0x0B,
  stop_activation = 0x13,
  stop_confirmation = 0x23,
  test_activation = 0x43,
  test_confirmation = 0x83,
};

std::uint32_t to_sequence_word(std::uint64_t count) {
  return count % sequence_modulus << 1U;
}

}  // namespace

LinkSession::LinkSession(const LinkParameters& parameters, Duration now)
    : parameters_(parameters), last_received_at_(now) {}

std::vector<Bytes> LinkSession::receive_bytes(ByteView bytes, Duration now) {
  std::vector<Bytes> asdus;
  input_.insert(input_.end(), bytes.begin(), bytes.end());
  ByteView remaining = input_;
  while (!close_reason_ && remaining.size() >= prefix_size) {
    const std::size_t length = remaining[1];
    if (remaining[0] != start_byte || length < control_size ||
        length > control_size + max_asdu_size) {
      close_connection("invalid start byte or length");
    } else if (remaining.size() >= prefix_size + length) {
      last_received_at_ = now;
      handle_frame(remaining.subspan(prefix_size, length), now, asdus);
      remaining = remaining.subspan(prefix_size + length);
    } else {
      break;
    }
  }
  input_ = close_reason_ ? Bytes() : Bytes(remaining.begin(), remaining.end());
  return asdus;
}

void LinkSession::handle_frame(ByteView frame, Duration now, std::vector<Bytes>& asdus) {
  const std::uint32_t first_word = frame[0] | frame[1] << 8U;
  const std::uint32_t receive_number = (frame[2] | frame[3] << 8U) >> 1U;
  const bool is_information = (first_word & 1U) == 0;
  if (is_information == (frame.size() == control_size)) {
    close_connection("frame length does not match its format");
  } else if (first_word == supervisory_word) {
    handle_acknowledgement(receive_number);
  } else if (!is_information) {
    handle_unnumbered_frame(frame[0]);
  } else if (state_ == State::stopped) {
    close_connection("I-frame before STARTDT");
  } else if (first_word != to_sequence_word(received_count_)) {
    close_connection("I-frame out of sequence");
  } else {
    ++received_count_;
    if (pending_count_++ == 0) {
      first_pending_at_ = now;
    }
    asdus.emplace_back(frame.begin() + control_size, frame.end());
    handle_acknowledgement(receive_number);
  }
}

void LinkSession::handle_unnumbered_frame(std::uint8_t function) {
  switch (function) {
    case start_activation:
      state_ = State::started;
      send_unnumbered_frame(start_confirmation);
      break;
    case start_confirmation:
      if (!std::exchange(start_sent_at_, std::nullopt)) {
        close_connection("STARTDT confirmed but not requested");
      }
      state_ = State::started;
      break;
    case stop_activation:
      state_ = State::stopping;
      send_acknowledgement();
      complete_stop();
      break;
    case test_activation:
      send_unnumbered_frame(test_confirmation);
      break;
    case test_confirmation:
      test_sent_at_.reset();
      break;
    default:
      close_connection("unknown U-frame");
  }
}

void LinkSession::handle_acknowledgement(std::uint32_t receive_number) {
  const auto count =
      static_cast<std::uint32_t>((receive_number - acknowledged_count_) % sequence_modulus);
  if (count > send_times_.size()) {
    close_connection("acknowledgement outside the window");
    return;
  }
  acknowledged_count_ += count;
  send_times_.erase(send_times_.begin(), send_times_.begin() + count);
  complete_stop();
}

/// STOPDT is confirmed only once everything that was sent is acknowledged.
void LinkSession::complete_stop() {
  if (state_ == State::stopping && send_times_.empty()) {
    state_ = State::stopped;
    send_unnumbered_frame(stop_confirmation);
  }
}

void LinkSession::start_transfer(Duration now) {
  state_ = State::starting;
  start_sent_at_ = now;
  send_unnumbered_frame(start_activation);
}

bool LinkSession::can_send() const {
  return !close_reason_ && state_ == State::started && send_times_.size() < parameters_.send_window;
}

void LinkSession::send_asdu(ByteView asdu, Duration now) {
  RAS_CHECK(can_send() && asdu.size() <= max_asdu_size, "ASDU of {} bytes, {} frames in flight",
            asdu.size(), send_times_.size());
  append_frame(to_sequence_word(get_sent_count()), to_sequence_word(received_count_), asdu);
  send_times_.push_back(now);
  pending_count_ = 0;
}

Duration LinkSession::get_deadline() const {
  Duration deadline = test_sent_at_ ? *test_sent_at_ + parameters_.confirmation_timeout
                                    : last_received_at_ + parameters_.idle_timeout;
  if (!send_times_.empty()) {
    deadline = std::min(deadline, send_times_.front() + parameters_.confirmation_timeout);
  }
  if (start_sent_at_) {
    deadline = std::min(deadline, *start_sent_at_ + parameters_.confirmation_timeout);
  }
  if (pending_count_ > 0) {
    deadline = std::min(deadline, first_pending_at_ + parameters_.acknowledgement_delay);
  }
  return deadline;
}

void LinkSession::handle_timers(Duration now) {
  const Duration oldest_allowed = now - parameters_.confirmation_timeout;
  if (!send_times_.empty() && send_times_.front() <= oldest_allowed) {
    close_connection("I-frame not acknowledged within t1");
  }
  if (test_sent_at_ && *test_sent_at_ <= oldest_allowed) {
    close_connection("TESTFR not confirmed within t1");
  }
  if (start_sent_at_ && *start_sent_at_ <= oldest_allowed) {
    close_connection("STARTDT not confirmed within t1");
  }
  if (pending_count_ >= parameters_.receive_window ||
      now >= first_pending_at_ + parameters_.acknowledgement_delay) {
    send_acknowledgement();
  }
  if (!test_sent_at_ && now >= last_received_at_ + parameters_.idle_timeout) {
    test_sent_at_ = now;
    send_unnumbered_frame(test_activation);
  }
}

Bytes LinkSession::take_output() {
  return std::exchange(output_, {});
}

void LinkSession::close_connection(std::string_view reason) {
  close_reason_ = close_reason_.value_or(reason);
}

void LinkSession::send_acknowledgement() {
  if (std::exchange(pending_count_, 0) > 0) {
    append_frame(supervisory_word, to_sequence_word(received_count_), {});
  }
}

void LinkSession::send_unnumbered_frame(std::uint8_t function) {
  append_frame(function, 0, {});
}

void LinkSession::append_frame(std::uint32_t first_word, std::uint32_t second_word, ByteView asdu) {
  output_.push_back(start_byte);
  output_.push_back(static_cast<std::uint8_t>(control_size + asdu.size()));
  for (const std::uint32_t word : {first_word, second_word}) {
    output_.push_back(static_cast<std::uint8_t>(word));
    output_.push_back(static_cast<std::uint8_t>(word >> 8U));
  }
  output_.insert(output_.end(), asdu.begin(), asdu.end());
}

}  // namespace ras::iec104
