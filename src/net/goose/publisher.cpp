#include "net/goose/publisher.hpp"

#include <algorithm>

namespace ras::goose {
namespace {

constexpr int backoff_factor = 4;
/// The time-to-live in heartbeats, so that two consecutive lost messages raise no alarm.
constexpr int heartbeats_to_live = 3;
constexpr std::size_t max_encoded_member_size = 10;

}  // namespace

Publisher::Publisher(ControlBlock block, std::size_t member_count, Options options)
    : block_(std::move(block)), options_(options) {
  data_.reserve(member_count * max_encoded_member_size);
}

void Publisher::set_state(std::span<const Member> members, TimePoint now) {
  encode_members(members, data_);
  entry_count_ = static_cast<std::uint32_t>(members.size());
  changed_at_ = now;
  state_number_ = increment_counter(state_number_);
  sequence_number_ = 0;
  interval_ = options_.min_interval;
  deadline_ = now;
}

Pdu Publisher::emit_message(TimePoint now) {
  const Pdu pdu{
      .app_id = block_.app_id,
      .reference = block_.reference,
      .time_to_live =
          std::chrono::ceil<std::chrono::milliseconds>(heartbeats_to_live * options_.max_interval),
      .data_set = block_.data_set,
      .changed_at = changed_at_,
      .state_number = state_number_,
      .sequence_number = sequence_number_,
      .is_simulated = options_.is_simulated,
      .revision = block_.revision,
      .entry_count = entry_count_,
      .data = data_,
  };
  sequence_number_ = increment_counter(sequence_number_);
  deadline_ = now + interval_;
  interval_ = std::min(backoff_factor * interval_, options_.max_interval);
  return pdu;
}

void Publisher::shift_deadline(Duration step) {
  if (deadline_ != no_deadline) {
    deadline_ += step;
  }
}

}  // namespace ras::goose
