#pragma once

// Data that the consensus core, its host and its storage exchange.

#include <memory>
#include <optional>

#include "common/bytes.hpp"
#include "common/fields.hpp"

namespace ras::raft {

using Term = std::uint64_t;
/// The first entry has index 1.
using LogIndex = std::uint64_t;
/// A controller's index, from 0 to peer_count - 1.
using PeerId = std::uint32_t;
/// Immutable and never null, so that the log, the writer thread and the host share one copy.
using SharedBytes = std::shared_ptr<const Bytes>;

inline constexpr std::uint32_t max_peer_count = 7;
inline constexpr std::size_t max_entry_size = std::size_t{16} << 20;
inline constexpr std::size_t max_snapshot_size = std::size_t{512} << 20;
inline constexpr std::size_t max_peer_message_size = std::size_t{1} << 20;

inline SharedBytes share_bytes(Bytes bytes) {
  return std::make_shared<const Bytes>(std::move(bytes));
}

/// Ordered as an election compares logs: by term, then by index.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;

  auto operator<=>(const LogPosition&) const = default;
  RAS_FIELDS(term, index)
};

struct Entry {
  LogPosition position;
  /// Empty for the no-op that a leader appends on election.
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
};

/// What a controller reads from its disk at start-up. The default value is an empty disk.
struct StoredState {
  HardState hard_state;
  std::optional<Snapshot> snapshot;
  /// Consecutive, from the index after the snapshot's.
  std::vector<Entry> entries;
};

/// The effect of a successful write: the reference for real disks, and the simulated disk.
void apply_write(StoredState& state, const WriteRequest& request);

}  // namespace ras::raft
