#pragma once

#include <memory>

#include "base/background_worker.hpp"
#include "sim/runner/operator_api.hpp"
#include "sim/runner/step_schedule.hpp"
#include "sim/runner/task_queue.hpp"
#include "sim/runner/trip_planner.hpp"

namespace ras::sim {

/// Fetches each version when it is pushed, since no controller may be running when a step or the
/// audit needs it, and stores it in tables/. Use it from the thread that runs the task queue.
class TableArchive {
 public:
  TableArchive(const OperatorApi& api, std::filesystem::path directory, TaskQueue& tasks);

  void add_push(const TablePush& push);
  /// Keeps on disk every version that an event at this time could name.
  void add_event_time(TimePoint time) { last_event_time_ = std::max(last_event_time_, time); }

  bool has_table_since(Version version) const {
    return tables_.lower_bound(version) != tables_.end();
  }
  /// The newest one that is active and fresh, and otherwise the first of the run.
  const FetchedTable& get_active_table(TimePoint now) const;
  const FetchedTable& get_first_table() const { return *first_table_; }

  /// Downloads those of the versions that tables/ lacks, and returns the ones that no controller
  /// has. It blocks, and no push may follow.
  std::vector<Version> download_missing(const std::set<Version>& versions);
  /// Then leaves only these versions, their neighbours and the local defaults in tables/.
  void keep_only(const std::set<Version>& versions) const;

 private:
  struct Entry {
    std::shared_ptr<const FetchedTable> table;
    TimePoint activation_time{};
  };

  std::filesystem::path get_path(Version version) const;
  std::optional<nlohmann::json> download_table(Version version) const;
  std::optional<nlohmann::json> fetch_table(Version version, TimePoint activation_time);
  void fetch_pushed_table(const TablePush& push);
  void remove_expired_tables(TimePoint now);

  const OperatorApi& api_;
  const std::filesystem::path directory_;
  TaskQueue& tasks_;
  std::map<Version, Entry> tables_;
  std::shared_ptr<const FetchedTable> first_table_;
  TimePoint last_event_time_{};
  /// Identifies the local default that was fetched last. Only the worker uses it.
  std::optional<nlohmann::json> default_digest_;
  std::optional<BackgroundWorker> worker_;
};

}  // namespace ras::sim
