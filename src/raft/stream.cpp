#include "raft/stream.hpp"

#include "raft/raft_parameters.hpp"

namespace ras::raft {
namespace {

/// About 1 MB.
constexpr std::size_t max_unlimited_fragment_count = 1024;
/// Two tables of the largest grid.
constexpr std::size_t max_unlimited_urgent_fragment_count = 3072;

bool is_bit_set(const Bytes& bits, std::size_t index) {
  return index / 8 < bits.size() && (bits[index / 8] >> (index % 8) & 1) != 0;
}

}  // namespace

void SendStream::push_message(Bytes message, bool is_urgent) {
  const SharedBytes shared = share_bytes(std::move(message));
  std::size_t offset = 0;
  do {
    slots_.push_back({shared, offset});
    offset += fragment_size;
  } while (offset < shared->size());
  if (slots_.size() >
          (is_urgent ? max_unlimited_urgent_fragment_count : max_unlimited_fragment_count) &&
      !congestion_window_) {
    congestion_window_.emplace();
  }
}

void SendStream::clear() {
  begin_ += sent_count_;
  sent_count_ = 0;
  in_flight_count_ = 0;
  congestion_window_.reset();
  slots_.clear();
  lost_sequences_.clear();
}

void SendStream::handle_acknowledgement(const StreamAcknowledgement& acknowledgement,
                                        Duration echoed_time, Duration now) {
  while (sent_count_ > 0 && begin_ < acknowledgement.next_sequence) {
    slots_.pop_front();
    ++begin_;
    --sent_count_;
  }
  lost_sequences_.clear();
  in_flight_count_ = 0;
  for (std::size_t index = 0; index < sent_count_; ++index) {
    const std::uint64_t sequence = begin_ + index;
    if (is_bit_set(acknowledgement.received_bits, sequence - acknowledgement.next_sequence)) {
      continue;
    }
    if (slots_[index].sent_at + RaftParameters::reordering_window <= echoed_time) {
      lost_sequences_.insert(lost_sequences_.end(), sequence);
    } else {
      ++in_flight_count_;
    }
  }
  if (congestion_window_ && slots_.size() <= congestion_window_->get_limit()) {
    congestion_window_.reset();
  } else if (congestion_window_) {
    congestion_window_->record_acknowledgement(echoed_time, now);
  }
}

bool SendStream::has_fragment() const {
  return (!congestion_window_ || in_flight_count_ < congestion_window_->get_limit()) &&
         (!lost_sequences_.empty() || sent_count_ < std::min(slots_.size(), stream_window));
}

Fragment SendStream::take_fragment(Duration now) {
  ++in_flight_count_;
  if (congestion_window_) {
    congestion_window_->record_send(!lost_sequences_.empty(), now);
  }
  const std::uint64_t sequence = lost_sequences_.empty()
                                     ? begin_ + sent_count_++
                                     : lost_sequences_.extract(lost_sequences_.begin()).value();
  Slot& slot = slots_[sequence - begin_];
  slot.sent_at = now;
  const ByteView remainder = ByteView(*slot.message).subspan(slot.offset);
  const ByteView data = remainder.first(std::min(remainder.size(), fragment_size));
  return {sequence, slot.offset == 0, data.size() == remainder.size(), {data.begin(), data.end()}};
}

bool ReceiveStream::add_fragment(Fragment fragment) {
  const std::uint64_t sequence = fragment.sequence;
  if (sequence < next_sequence_ || sequence - next_sequence_ >= stream_window ||
      !early_fragments_.emplace(sequence, std::move(fragment)).second) {
    return false;
  }
  assemble_messages();
  return true;
}

void ReceiveStream::skip_to(std::uint64_t sequence) {
  if (sequence <= next_sequence_) {
    return;
  }
  next_sequence_ = sequence;
  partial_message_.reset();
  early_fragments_.erase(early_fragments_.begin(), early_fragments_.lower_bound(sequence));
  assemble_messages();
}

void ReceiveStream::assemble_messages() {
  while (!early_fragments_.empty() && early_fragments_.begin()->first == next_sequence_) {
    Fragment fragment = std::move(early_fragments_.extract(early_fragments_.begin()).mapped());
    ++next_sequence_;
    if (fragment.is_first) {
      partial_message_ = std::move(fragment.data);
    } else if (partial_message_ &&
               partial_message_->size() + fragment.data.size() <= max_message_size_) {
      partial_message_->insert(partial_message_->end(), fragment.data.begin(), fragment.data.end());
    } else {
      partial_message_.reset();
    }
    if (fragment.is_last && partial_message_) {
      messages_.push_back(std::move(*partial_message_));
      partial_message_.reset();
    }
  }
}

StreamAcknowledgement ReceiveStream::make_acknowledgement() const {
  StreamAcknowledgement acknowledgement{next_sequence_};
  for (const auto& [sequence, fragment] : early_fragments_) {
    const std::size_t index = sequence - next_sequence_;
    acknowledgement.received_bits.resize(index / 8 + 1);
    acknowledgement.received_bits.back() |= 1U << (index % 8);
  }
  return acknowledgement;
}

}  // namespace ras::raft
