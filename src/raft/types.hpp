#pragma once

// Data that the consensus core, its host and its storage exchange.

#include <memory>
#include <optional>

#include "base/bytes.hpp"
#include "base/fields.hpp"

namespace ras::raft {

using Term = std::uint64_t;
/// The first entry has index 1.
using LogIndex = std::uint64_t;
/// A controller's index, from 0 to peer_count - 1.
using PeerId = std::uint32_t;
/// Names one sequence of commits. The host derives it from a committed entry, so two nodes with
/// different values share no log, whatever their terms and indices.
using HistoryId = std::uint64_t;
/// Immutable and never null, so that the log, the writer thread and the host share one copy.
using SharedBytes = std::shared_ptr<const Bytes>;

/// Whether the host can apply a payload that is not empty.
using PayloadValidator = bool (*)(ByteView payload);

inline constexpr HistoryId unknown_history_id = 0;
/// Of a log that release 0.1 stored, until its node has recovered.
inline constexpr HistoryId released_history_id = 1;
inline constexpr std::uint32_t max_peer_count = 7;
inline constexpr std::size_t max_entry_size = std::size_t{16} << 20;
inline constexpr std::size_t max_snapshot_size = std::size_t{512} << 20;
inline constexpr std::size_t max_peer_message_size = std::size_t{4} << 20;

inline SharedBytes share_bytes(Bytes bytes) {
  return std::make_shared<const Bytes>(std::move(bytes));
}

/// A peer that no majority may include, so that a recovery need not hear it: see consensus.hpp.
struct Exclusion {
  enum class Phase : std::uint8_t { none, pending, established };

  Phase phase = Phase::none;
  std::uint8_t peer = 0;

  bool excludes(PeerId other) const { return phase != Phase::none && other == peer; }
  bool operator==(const Exclusion&) const = default;
  RAS_FIELDS(phase, peer)
};

/// Ordered as an election compares logs: by term, then by index.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;
  /// In effect for a log that ends here. It does not identify the position.
  Exclusion exclusion;

  std::strong_ordering operator<=>(const LogPosition& other) const {
    return std::tie(term, index) <=> std::tie(other.term, other.index);
  }
  bool operator==(const LogPosition& other) const { return std::is_eq(*this <=> other); }
  RAS_FIELDS(term, index, exclusion)
};

struct Entry {
  LogPosition position;
  /// Empty for the no-op that a leader appends on election, or to change the exclusion.
  SharedBytes payload;
};

/// The host's state after it has applied the entries up to position.index.
struct Snapshot {
  LogPosition position;
  SharedBytes data;
};

struct HardState {
  Term term = 0;
  std::optional<PeerId> voted_for;
  HistoryId history_id = unknown_history_id;
  /// See Node::set_host_state.
  Bytes host_state;
  /// See Node::raise_format_level.
  std::uint32_t format_level = 0;

  bool operator==(const HardState&) const = default;
};

/// One atomic change of the stored state. At most one is outstanding.
struct WriteRequest {
  HardState hard_state;
  /// Replaces the stored snapshot, and deletes the entries up to its index.
  std::optional<Snapshot> snapshot;
  /// The stored entries from this index on are deleted, and replaced by entries.
  LogIndex first_index = 1;
  std::vector<Entry> entries;
  LogIndex commit_index = 0;
  /// The snapshot may replace commits that it lacks, so a copy of the earlier state must be kept.
  bool keeps_copy = false;
  /// The stored entry from which this write drops the log, because its payload is invalid. A copy
  /// of the earlier state must be kept.
  std::optional<LogIndex> invalid_entry_index;
};

/// What a controller reads from its disk at start-up. The default value is an empty disk.
struct StoredState {
  HardState hard_state;
  std::optional<Snapshot> snapshot;
  /// Consecutive, from the index after the snapshot's.
  std::vector<Entry> entries;
  /// As of the last write. No entry up to here is overwritten.
  LogIndex commit_index = 0;
};

/// The effect of a successful write: the reference for real disks, and the simulated disk.
void apply_write(StoredState& state, const WriteRequest& request);

}  // namespace ras::raft
