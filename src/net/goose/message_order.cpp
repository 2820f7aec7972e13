#include "net/goose/message_order.hpp"

#include <algorithm>

#include "net/goose/goose_parameters.hpp"

namespace ras::goose {
namespace {

/// How many state changes may be lost while the publisher's clock steps back.
constexpr std::uint32_t max_state_gap = 16;
/// These first retransmissions follow a change within milliseconds, whatever the clocks say.
constexpr std::uint32_t max_fast_repeat_count = 2;
/// A longer time-to-live is cut to this: twice the longest heartbeat of IEC 61850-8-1.
constexpr std::chrono::milliseconds max_time_to_live = 120s;

}  // namespace

bool MessageOrder::is_newer(const Pdu& pdu, TimePoint received_at) const {
  if (replay_window_.contains_message(pdu)) {
    return false;
  }
  if (!expires_at_ || received_at >= *expires_at_ || pdu.changed_at > changed_at_) {
    return true;
  }
  // Differences are modulo 2^32, so a rollover to 0 or to 1 is a small step forward.
  const std::uint32_t state_gap = pdu.state_number - state_number_;
  if (state_gap != 0) {
    return state_gap <= max_state_gap;
  }
  return pdu.changed_at == changed_at_ &&
         static_cast<std::int32_t>(pdu.sequence_number - sequence_number_) > 0;
}

bool MessageOrder::has_missed_state(const Pdu& pdu) const {
  const std::uint32_t state_gap = pdu.state_number - state_number_;
  // A publisher that has restarted can reach the same number again, with another time.
  return expires_at_ && (state_gap > 1 || (state_gap == 0 && pdu.changed_at != changed_at_));
}

Duration MessageOrder::get_max_change_age(const Pdu& pdu, TimePoint received_at) const {
  const bool is_next_state = pdu.sequence_number == 0 && pdu.state_number == state_number_ + 1;
  return is_next_state || !expires_at_ ? Duration{}
                                       : std::max(received_at - accepted_at_, Duration{});
}

Duration MessageOrder::estimate_change_age(const Pdu& pdu, TimePoint received_at,
                                           std::optional<TimePoint> opened_at) const {
  // Only a difference of the publisher's times is used, so its clock may have any offset.
  const Duration state_age = (received_at - state_received_at_) - (pdu.changed_at - changed_at_);
  const std::uint32_t missed_state_count = std::max(pdu.state_number - state_number_, 1U) - 1;
  const Duration max_age = get_max_change_age(pdu, received_at);
  const Duration min_age = pdu.sequence_number > max_fast_repeat_count
                               ? std::clamp(state_age, Duration{}, max_age)
                               : Duration{};
  // A time from before the last accepted state, or after this one, is not that of a missed change.
  if (opened_at && *opened_at > changed_at_ && *opened_at <= pdu.changed_at) {
    return std::min(min_age + (pdu.changed_at - *opened_at), max_age);
  }
  const Duration missed_time = std::min<Duration>(
      max_age - min_age, missed_state_count * GooseParameters::analogue_scan_interval);
  // An input can have changed in any of the missed states. The middle one decides whether the
  // change is recent. An old one gets the earliest date, so that all its effects come after it.
  constexpr Duration max_recent_age = 1s;
  const Duration likely_age = min_age + missed_time / 2;
  return likely_age > max_recent_age ? min_age + missed_time : likely_age;
}

void MessageOrder::accept(const Pdu& pdu, TimePoint received_at) {
  if (!expires_at_ || pdu.changed_at != changed_at_) {
    state_received_at_ = received_at;
  }
  replay_window_.add_message(pdu, received_at);
  accepted_at_ = received_at;
  changed_at_ = pdu.changed_at;
  state_number_ = pdu.state_number;
  sequence_number_ = pdu.sequence_number;
  expires_at_ = received_at + std::min(pdu.time_to_live, max_time_to_live);
}

void MessageOrder::shift_expiry(Duration step) {
  if (expires_at_) {
    *expires_at_ += step;
    accepted_at_ += step;
    state_received_at_ += step;
  }
}

}  // namespace ras::goose
