#pragma once

// The log of a long run on real storage, on virtual time: a table every 2 s and an episode every
// minute, committed by a single consensus node. Every table has the same content.

#include "arming/calculation/compute_table.hpp"
#include "controller/state/replicated_state.hpp"
#include "raft/node.hpp"
#include "raft/storage/raft_store.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

class LongRun {
 public:
  LongRun(const GridModel& model, const std::filesystem::path& directory,
          const raft::Config& config, const RetentionLimits& limits = {})
      : model_(model),
        directory_(directory),
        provisioned_table_(std::make_shared<const StoredTable>(make_stored_table(
            compute_table(model, make_nominal_snapshot(model), make_default_settings(model)), {},
            {}, 0))),
        state_(model, make_default_settings(model), provisioned_table_, limits),
        store_(directory),
        node_(config, store_.load_state(), now_) {
    for (; !node_.get_status().is_ready_leader; now_ += 100ms) {
      exchange_output();
    }
  }

  void run_for(std::chrono::minutes duration) {
    for (; duration > 0min; --duration) {
      commit_episode(commit_tables());
      max_disk_bytes = std::max(max_disk_bytes, measure_disk_bytes());
      max_log_file_bytes =
          std::max(max_log_file_bytes, std::filesystem::file_size(directory_ / "raft.sqlite-wal"));
    }
  }

  const ReplicatedState& get_state() const { return state_; }
  TimePoint get_time() const { return now_; }

  // The highest values so far; the caller may reset them.
  std::uintmax_t max_disk_bytes = 0;
  /// Of SQLite's write-ahead log, which max_disk_bytes includes.
  std::uintmax_t max_log_file_bytes = 0;
  std::size_t max_snapshot_bytes = 0;

 private:
  /// One minute of tables, in one write. Returns the last.
  TableId commit_tables() {
    CommitTable command{*provisioned_table_};
    TableImage& image = command.table.image;
    for (const TimePoint end = now_ + 1min; now_ < end; now_ += timing::table_period) {
      image.id = {now_, ++version_};
      image.header.activation_time = now_ + timing::snapshot_lead;
      node_.propose(encode_log_command(command));
    }
    exchange_output();
    return image.id;
  }

  /// The contingencies take turns, and every 60th episode has the first three.
  void commit_episode(const TableId& table_id) {
    const bool is_triple = ++episode_count_ % 60 == 0;
    RecordTrips events;
    for (std::uint32_t index = 0; index < (is_triple ? 3 : 1); ++index) {
      const auto contingency = static_cast<ContingencyId>(
          is_triple ? index : episode_count_ % model_.contingencies.size());
      events.events.push_back({{contingency, episode_count_}, now_ + index * 50ms, table_id});
    }
    node_.propose(encode_log_command(events));
    exchange_output();
    const EventPointer latest = state_.get_history().events.back();
    RecordTrips trips;
    for (const FeederId feeder : latest->entry.feeders) {
      trips.trips.push_back({{.actuator = feeder,
                              .event = latest->record.id,
                              .version = table_id.version,
                              .commanded_at = latest->record.detected_at,
                              .load_mw = static_cast<float>(model_.feeders[feeder].load_mw)}});
    }
    node_.propose(encode_log_command(trips));
    exchange_output();
  }

  void exchange_output() {
    for (bool has_changed = true; has_changed;) {
      const raft::Output output = node_.take_output(now_);
      has_changed = output.write || output.due_snapshot_index;
      if (output.write) {
        store_.write_durably(*output.write);
        node_.handle_write_result(true, now_);
      }
      for (const raft::Entry& entry : output.committed_entries) {
        state_.apply_command(decode_log_command(*entry.payload));
      }
      if (output.due_snapshot_index) {
        Bytes snapshot = encode_snapshot(state_.take_snapshot());
        max_snapshot_bytes = std::max(max_snapshot_bytes, snapshot.size());
        node_.save_snapshot(*output.due_snapshot_index, std::move(snapshot));
      }
    }
  }

  std::uintmax_t measure_disk_bytes() const {
    std::uintmax_t size = 0;
    for (const auto& file : std::filesystem::directory_iterator(directory_)) {
      size += file.file_size();
    }
    return size;
  }

  const GridModel& model_;
  const std::filesystem::path directory_;
  const TablePointer provisioned_table_;
  TimePoint now_{1'800'000'000s};
  ReplicatedState state_;
  RaftStore store_;
  raft::Node node_;
  Version version_ = 0;
  std::uint32_t episode_count_ = 0;
};

}  // namespace ras
