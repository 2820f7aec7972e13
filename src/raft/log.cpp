#include "raft/log.hpp"

#include <algorithm>
#include <utility>

#include "base/errors.hpp"
#include "raft/raft_parameters.hpp"

namespace ras::raft {
namespace {

constexpr std::size_t max_segment_bytes = std::size_t{256} << 10;
constexpr std::size_t max_segment_entries = 1024;
constexpr std::size_t max_uncommitted_bytes = std::size_t{64} << 20;
constexpr std::size_t max_uncommitted_entries = 4096;
constexpr std::size_t min_disk_bytes_per_us = 10;

}  // namespace

Log::Log(StoredState stored)
    : hard_state_(stored.hard_state),
      snapshot_(std::move(stored.snapshot)),
      entries_(stored.entries.begin(), stored.entries.end()),
      commit_index_(get_base().index),
      stored_commit_index_(stored.commit_index),
      durable_hard_state_(hard_state_),
      durable_snapshot_index_(get_base().index),
      durable_index_(get_last().index) {
  RAS_CHECK(get_last().index - get_base().index == entries_.size(),
            "{} stored entries end at index {}, after a snapshot at index {}", entries_.size(),
            get_last().index, get_base().index);
}

void Log::drop_invalid_entries(PayloadValidator is_payload_valid) {
  const auto invalid = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return !entry.payload->empty() && !is_payload_valid(*entry.payload);
  });
  if (invalid != entries_.end()) {
    invalid_entry_index_ = invalid->position.index;
    truncate_after(*invalid_entry_index_ - 1);
    stored_commit_index_ = std::min(stored_commit_index_, get_last().index);
  }
}

std::optional<Term> Log::find_term(LogIndex index) const {
  if (index < get_base().index || index > get_last().index) {
    return std::nullopt;
  }
  return index == get_base().index ? get_base().term : get_entry(index).position.term;
}

std::optional<LogPosition> Log::find_possible_match(LogPosition other) const {
  for (LogIndex index = std::min(other.index, get_last().index);; --index) {
    const std::optional<Term> term = find_term(index);
    if (!term) {
      return std::nullopt;
    }
    if (*term <= other.term) {
      return LogPosition{*term, index};
    }
  }
}

LogPosition Log::append_entry(Term term, Bytes payload, std::optional<Exclusion> exclusion) {
  entries_.push_back({{term, get_last().index + 1, exclusion.value_or(get_last().exclusion)},
                      share_bytes(std::move(payload))});
  return get_last();
}

LogSegment Log::make_segment(std::optional<LogIndex> previous_index) const {
  LogSegment segment{.term = hard_state_.term, .source_last = get_last(), .previous = get_base()};
  if (previous_index && *previous_index >= get_base().index) {
    const LogIndex index = std::min(*previous_index, get_last().index);
    segment.previous = {*find_term(index), index};
  } else {
    segment.snapshot = std::const_pointer_cast<Bytes>(snapshot_->data);
  }
  std::size_t size = 0;
  for (LogIndex index = segment.previous.index + 1;
       index <= get_last().index && size < max_segment_bytes &&
       segment.entries.size() < max_segment_entries;
       ++index) {
    const Entry& entry = get_entry(index);
    segment.entries.push_back({entry.position.term, *entry.payload, entry.position.exclusion});
    size += entry.payload->size();
  }
  return segment;
}

bool Log::contradicts_commit(const LogSegment& segment) const {
  const LogIndex committed = std::max(commit_index_, stored_commit_index_);
  LogIndex index = segment.previous.index;
  const auto is_contradiction = [&](Term term) {
    // Terms ascend, so a later term before the snapshot contradicts it too.
    return index < get_base().index ? term > get_base().term
                                    : index <= committed && find_term(index) != term;
  };
  return is_contradiction(segment.previous.term) ||
         std::ranges::any_of(segment.entries, [&](const SegmentEntry& entry) {
           ++index;
           return is_contradiction(entry.term);
         });
}

std::optional<LogIndex> Log::merge_segment(LogSegment segment) {
  LogIndex index = segment.previous.index;
  if (index >= get_base().index && find_term(index) != segment.previous.term) {
    RAS_CHECK(index > commit_index_, "the sender has term {} at index {}, below commit index {}",
              segment.previous.term, index, commit_index_);
    if (!segment.snapshot) {
      return std::nullopt;
    }
    truncate_after(commit_index_);
    entries_.clear();
    snapshot_ = {segment.previous, std::move(segment.snapshot)};
    commit_index_ = index;
  }
  for (SegmentEntry& entry : segment.entries) {
    ++index;
    if (index >= get_base().index && find_term(index) != entry.term) {
      truncate_after(index - 1);
      append_entry(entry.term, std::move(entry.payload), entry.exclusion);
    }
  }
  return index;
}

void Log::truncate_after(LogIndex index) {
  // Only force_recovery, or the loss of every copy of an entry, can break this.
  RAS_CHECK(index >= commit_index_, "the sender's log conflicts at index {}, below commit index {}",
            index + 1, commit_index_);
  entries_.resize(index - get_base().index);
  durable_index_ = std::min(durable_index_, index);
  if (pending_write_) {
    pending_write_->last_index = std::min(pending_write_->last_index, index);
  }
}

void Log::advance_commit_index(LogIndex index) {
  RAS_CHECK(index <= get_last().index, "commit index {} is after the last index {}", index,
            get_last().index);
  commit_index_ = std::max(commit_index_, index);
}

bool Log::is_uncommitted_limit_reached() const {
  std::size_t size = 0;
  for (LogIndex index = commit_index_ + 1; index <= get_last().index; ++index) {
    size += get_entry(index).payload->size();
  }
  return size >= max_uncommitted_bytes ||
         get_last().index - commit_index_ >= max_uncommitted_entries;
}

void Log::copy_payload_entries(LogIndex after, LogIndex last, std::vector<Entry>& entries) const {
  for (LogIndex index = std::max(after, get_base().index) + 1; index <= last; ++index) {
    if (!get_entry(index).payload->empty()) {
      entries.push_back(get_entry(index));
    }
  }
}

void Log::take_entries(const Config& config, Output& output) {
  output.durable_entries = std::exchange(newly_durable_entries_, {});
  if (applied_index_ < get_base().index) {
    output.snapshot_to_install = snapshot_;
    applied_bytes_ = 0;
  }
  copy_payload_entries(applied_index_, commit_index_, output.committed_entries);
  applied_index_ = commit_index_;
  for (const Entry& entry : output.committed_entries) {
    applied_bytes_ += entry.payload->size();
  }
  if (applied_bytes_ >= config.snapshot_threshold_bytes ||
      applied_index_ - get_base().index >= config.snapshot_threshold_entries) {
    output.due_snapshot_index = applied_index_;
  }
}

void Log::save_snapshot(LogIndex index, Bytes state) {
  RAS_CHECK(state.size() <= max_snapshot_size && index <= applied_index_,
            "snapshot of {} bytes at index {}, with index {} applied", state.size(), index,
            applied_index_);
  if (index <= get_base().index) {
    return;
  }
  const LogPosition position = get_entry(index).position;
  entries_.erase(entries_.begin(),
                 entries_.begin() + static_cast<std::ptrdiff_t>(position.index - get_base().index));
  snapshot_ = {position, share_bytes(std::move(state))};
  applied_bytes_ = 0;
}

bool Log::is_dirty() const {
  return !is_hard_state_durable() || durable_snapshot_index_ != get_base().index ||
         durable_index_ != get_last().index || invalid_entry_index_.has_value();
}

std::vector<Entry> Log::list_unapplied_entries(std::size_t max_count) const {
  const LogIndex last = get_last().index;
  std::vector<Entry> entries;
  copy_payload_entries(std::max(applied_index_, last - std::min<LogIndex>(last, max_count)), last,
                       entries);
  return entries;
}

std::optional<WriteRequest> Log::take_write(Duration now) {
  if (pending_write_ || now < retry_at_ || !is_dirty()) {
    return std::nullopt;
  }
  WriteRequest request{.hard_state = hard_state_,
                       .first_index = std::max(durable_index_, get_base().index) + 1,
                       .commit_index = std::max(commit_index_, stored_commit_index_),
                       .invalid_entry_index = invalid_entry_index_};
  std::size_t size = 0;
  if (durable_snapshot_index_ != get_base().index) {
    request.snapshot = snapshot_;
    request.keeps_copy = uncopied_snapshot_index_ >= durable_snapshot_index_;
    size += snapshot_->data->size();
  }
  for (LogIndex index = request.first_index; index <= get_last().index; ++index) {
    request.entries.push_back(get_entry(index));
    size += request.entries.back().payload->size();
  }
  pending_write_ = {hard_state_, get_base().index, get_last().index,
                    now + RaftParameters::write_timeout + Duration(size / min_disk_bytes_per_us)};
  return request;
}

void Log::handle_write_result(bool is_durable, Duration now) {
  RAS_CHECK(pending_write_, "write result {} with no outstanding write", is_durable);
  const PendingWrite write = *std::exchange(pending_write_, std::nullopt);
  was_last_write_faulty_ = !is_durable || now >= write.overdue_at;
  was_last_write_slow_ = !is_durable || now >= write.overdue_at - RaftParameters::write_timeout / 2;
  if (!is_durable) {
    retry_at_ = now + RaftParameters::write_retry_delay;
    return;
  }
  retry_at_ = {};
  invalid_entry_index_.reset();
  copy_payload_entries(durable_index_, write.last_index, newly_durable_entries_);
  durable_hard_state_ = write.hard_state;
  durable_snapshot_index_ = write.snapshot_index;
  durable_index_ = write.last_index;
}

bool Log::has_disk_fault(Duration now) const {
  return was_last_write_faulty_ || (pending_write_ && now >= pending_write_->overdue_at);
}

Duration Log::get_deadline() const {
  return !pending_write_ && is_dirty() ? retry_at_ : Duration::max();
}

}  // namespace ras::raft
