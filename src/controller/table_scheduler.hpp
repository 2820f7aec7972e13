#pragma once

#include "controller/event_registry.hpp"

namespace ras {

/// The part of a table that a follower's check and an operator's preview need.
ComputedTable compute_single_entries(const GridModel& model, const GridSnapshot& snapshot,
                                     const Settings& settings, const StoredTable& local_default);

/// Starts the computation of one table for each slot, and of the local default after a change of
/// settings. The leader proposes its tables; a follower checks the leader's against its own.
class TableScheduler {
 public:
  TableScheduler(const ControllerContext& context, const EventRegistry& registry)
      : context_(context), registry_(registry) {}

  /// has_good_inputs is false while the telemetry or the clock cannot be trusted.
  void advance(bool has_good_inputs, TimePoint now);
  void handle_result(ComputationResult result, TimePoint now);
  /// Keeps new versions above one that a log or a field node holds.
  void reserve_version(Version version);

  /// The details of the newest committed version; null if there is none.
  const TableDetails* get_newest_details() const { return newest_ ? &newest_->details : nullptr; }
  /// Present while the leader's tables keep differing from this controller's.
  std::optional<std::string> get_disagreement() const;
  /// Null until a table has been computed.
  std::shared_ptr<const GridSnapshot> get_latest_snapshot() const { return latest_snapshot_; }
  Duration get_computation_time() const { return computation_time_; }

 private:
  struct Slot {
    TimePoint activation_time{};
    TimePoint snapshot_time{};
    /// The term in which this controller computes it as the leader; 0 as a follower.
    raft::Term term = 0;
  };

  struct SlotDetails {
    TimePoint snapshot_time{};
    TableDetails details;
  };

  void start_table(TimePoint now);
  Computation make_proposal(const Slot& slot) const;
  void start_default_table(TimePoint now);
  void compare_with_leader();

  const ControllerContext& context_;
  const EventRegistry& registry_;
  Slot slot_;
  bool is_computing_table_ = false;
  bool is_computing_default_ = false;
  /// The last local default that was computed, to propose again if the proposal is lost.
  std::optional<CommitTable> computed_default_;
  RateLimit default_proposals_{3s};
  Version highest_version_ = 0;
  std::shared_ptr<const GridSnapshot> latest_snapshot_;
  Duration computation_time_{};
  std::optional<SlotDetails> newest_;
  std::optional<SlotDetails> own_;
  std::string difference_;
  std::size_t difference_count_ = 0;
};

}  // namespace ras
