#pragma once

#include <deque>

#include "base/time.hpp"
#include "raft/messages.hpp"

namespace ras::raft {

/// A node's hard state, snapshot and entries in memory, and how much of them is durable,
/// committed and applied. Memory runs ahead of the disk, so a disk fault blocks only the
/// acknowledgements and votes of its own node.
class Log {
 public:
  explicit Log(StoredState stored);

  /// Call first. Ends the stored log before its first invalid payload.
  void drop_invalid_entries(PayloadValidator is_payload_valid);

  const HardState& get_hard_state() const { return hard_state_; }
  void set_vote(Term term, std::optional<PeerId> voted_for) {
    hard_state_.term = term;
    hard_state_.voted_for = voted_for;
  }
  void set_history_id(HistoryId history_id) { hard_state_.history_id = history_id; }
  void raise_format_level(std::uint32_t format_level) {
    hard_state_.format_level = std::max(hard_state_.format_level, format_level);
  }
  void set_host_state(Bytes host_state) { hard_state_.host_state = std::move(host_state); }
  /// Sets WriteRequest::keeps_copy until a snapshot from now on has been stored.
  void request_store_copy() { uncopied_snapshot_index_ = get_base().index; }
  bool is_hard_state_durable() const { return hard_state_ == durable_hard_state_; }

  LogPosition get_last() const { return entries_.empty() ? get_base() : entries_.back().position; }
  /// The last of the entries that have a payload and have not been output as committed.
  std::vector<Entry> list_unapplied_entries(std::size_t max_count) const;
  /// Returns nullopt for an index before the snapshot or after the last entry.
  std::optional<Term> find_term(LogIndex index) const;
  /// The last position that can be in a log that has `other`; nullopt if it precedes the snapshot.
  std::optional<LogPosition> find_possible_match(LogPosition other) const;

  /// By default the entry keeps the last one's exclusion.
  LogPosition append_entry(Term term, Bytes payload, std::optional<Exclusion> exclusion = {});
  /// The entries after previous_index, or the snapshot and the entries after it.
  LogSegment make_segment(std::optional<LogIndex> previous_index) const;
  /// Whether the segment has another term at an index that this log has ever known as committed.
  bool contradicts_commit(const LogSegment& segment) const;
  /// Requires that contradicts_commit is false.
  /// Returns the index up to which this log now equals the sender's, or nullopt if it lacks
  /// segment.previous. Only a conflicting entry truncates the log.
  std::optional<LogIndex> merge_segment(LogSegment segment);

  LogIndex get_commit_index() const { return commit_index_; }
  LogPosition get_committed() const {
    return commit_index_ == get_base().index ? get_base() : get_entry(commit_index_).position;
  }
  void advance_commit_index(LogIndex index);
  bool is_uncommitted_limit_reached() const;
  /// Fills snapshot_to_install, committed_entries, durable_entries and due_snapshot_index.
  void take_entries(const Config& config, Output& output);
  LogIndex get_applied_index() const { return applied_index_; }
  void save_snapshot(LogIndex index, Bytes state);

  /// The entries up to here are on disk, as they are in memory.
  LogIndex get_durable_index() const { return durable_index_; }
  /// Returns everything that is not durable, unless a write is outstanding or has just failed.
  std::optional<WriteRequest> take_write(Duration now);
  void handle_write_result(bool is_durable, Duration now);
  bool has_disk_fault(Duration now) const;
  /// Whether the last write that finished has failed.
  bool has_write_failed() const { return retry_at_ != Duration{}; }
  /// See PeerStatus::has_slow_disk.
  bool has_slow_disk() const { return was_last_write_slow_; }
  /// When a failed write is due for a retry.
  Duration get_deadline() const;

 private:
  struct PendingWrite {
    HardState hard_state;
    LogIndex snapshot_index = 0;
    /// Lowered if the log is truncated during the write.
    LogIndex last_index = 0;
    Duration overdue_at{};
  };

  LogPosition get_base() const { return snapshot_ ? snapshot_->position : LogPosition{}; }
  const Entry& get_entry(LogIndex index) const { return entries_[index - get_base().index - 1]; }
  void copy_payload_entries(LogIndex after, LogIndex last, std::vector<Entry>& entries) const;
  void truncate_after(LogIndex index);
  bool is_dirty() const;

  HardState hard_state_;
  std::optional<Snapshot> snapshot_;
  std::deque<Entry> entries_;
  LogIndex commit_index_ = 0;
  LogIndex stored_commit_index_ = 0;
  /// The index of the snapshot at request_store_copy.
  std::optional<LogIndex> uncopied_snapshot_index_;
  /// See WriteRequest::invalid_entry_index. Set until such a write has succeeded.
  std::optional<LogIndex> invalid_entry_index_;
  LogIndex applied_index_ = 0;
  std::size_t applied_bytes_ = 0;

  HardState durable_hard_state_;
  LogIndex durable_snapshot_index_ = 0;
  LogIndex durable_index_ = 0;
  std::vector<Entry> newly_durable_entries_;
  std::optional<PendingWrite> pending_write_;
  bool was_last_write_slow_ = false;
  bool was_last_write_faulty_ = false;
  Duration retry_at_{};
};

}  // namespace ras::raft
