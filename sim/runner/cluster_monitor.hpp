#pragma once

#include <functional>
#include <set>

#include "sim/equipment/record_file.hpp"
#include "sim/runner/step_schedule.hpp"

namespace ras::sim {

/// Follows the log lines of every node, and writes log.jsonl, alarms.jsonl and versions.jsonl.
class ClusterMonitor {
 public:
  struct Handlers {
    std::function<void(NodeId)> handle_start;
    /// Once for each version.
    std::function<void(const TablePush&)> handle_push;
  };

  ClusterMonitor(const std::filesystem::path& directory, Handlers handlers);

  /// Takes the bytes of the shared pipe, wherever the reads divide them.
  void add_output(std::string_view text, TimePoint now);

  /// Every node is degraded until its first table, so alarms.jsonl starts with the alarms that
  /// are active at this call. log.jsonl has them all.
  void start_recording_alarms();
  void stop_recording_alarms() { is_recording_alarms_ = false; }

  std::size_t get_armed_count() const { return armed_nodes_.size(); }
  bool has_raised_alarm(std::string_view alarm) const { return active_alarms_.contains(alarm); }
  /// The controller that won the highest term so far.
  std::uint32_t get_leader() const { return leader_; }

  struct TelemetrySample {
    NodeId controller;
    /// The end of the second that was measured.
    TimePoint time{};
    double received_per_s = 0;
  };
  /// Returns the samples since the last call.
  std::vector<TelemetrySample> take_telemetry_samples() { return std::exchange(samples_, {}); }

 private:
  void handle_line(const nlohmann::json& line, NodeId node, TimePoint now);
  void handle_alarm(nlohmann::json record, NodeId node);

  Handlers handlers_;
  /// A line is dated by its node's monotonic clock, which no step skews, and not by its receipt.
  TimePoint monotonic_origin_ = read_wall_clock() - read_monotonic_clock();
  RecordFile log_;
  RecordFile alarms_;
  RecordFile versions_;
  std::string partial_line_;
  std::set<NodeId> armed_nodes_;
  /// The record that raised each active alarm, by name and node.
  std::map<std::string, std::map<NodeId, nlohmann::json>, std::less<>> active_alarms_;
  bool is_recording_alarms_ = false;
  std::uint64_t leader_term_ = 0;
  std::uint32_t leader_ = 0;
  Version pushed_version_ = default_version;
  std::vector<TelemetrySample> samples_;
};

}  // namespace ras::sim
