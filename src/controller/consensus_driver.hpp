#pragma once

#include "controller/message_router.hpp"

namespace ras {

/// Connects the Raft node to the components: proposes their commands, applies the committed entries
/// to the state, and has snapshots encoded and decoded.
class ConsensusDriver {
 public:
  /// may_provisioning_change and seed are those of the ControllerSetup.
  ConsensusDriver(ControllerComponents& components, ModelScope& model_scope, AlarmCollector& alarms,
                  MessageRouter& router, bool may_provisioning_change, std::uint64_t seed);

  /// Passes the outbox's proposals and peer messages to the node, and handles its output.
  void exchange_with_consensus(Duration monotonic, ControllerOutput& output);
  void handle_encoded_snapshot(ComputationResult result);
  void handle_decoded_snapshot(ComputationResult result, TimePoint now);
  /// Whether exchange_with_consensus has committed entries left to apply.
  bool is_replaying() const { return !unapplied_entries_.empty() && !uninstalled_snapshot_; }
  bool has_undecodable_snapshot() const { return has_undecodable_snapshot_; }

 private:
  void handle_consensus_output(raft::Output consensus_output, TimePoint now,
                               ControllerOutput& output);
  void start_snapshot_encoding(raft::LogIndex index);
  void start_snapshot_decoding();
  void apply_entries(TimePoint now);
  void apply_entry(const raft::Entry& entry, TimePoint now);
  void publish_changes(const StateChanges& changes);

  ControllerComponents& components_;
  ModelScope& model_scope_;
  AlarmCollector& alarms_;
  MessageRouter& router_;
  /// Random. It names the history if this controller commits the first version.
  const raft::HistoryId proposed_history_id_;
  /// The newest snapshot to install, until it has been decoded.
  std::optional<raft::Snapshot> uninstalled_snapshot_;
  bool is_encoding_snapshot_ = false;
  bool has_undecodable_snapshot_ = false;
  /// Whether a replay of the stored log would give another state if the node's files changed.
  bool does_replay_depend_on_files_;
  /// A FeedGap is due once the controller has caught up.
  bool has_unpublished_changes_ = false;
  /// Committed. Empty between calls, except behind a snapshot, or while the log is replayed.
  std::deque<raft::Entry> unapplied_entries_;
};

}  // namespace ras
