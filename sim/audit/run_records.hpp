#pragma once

// The records of one run, parsed and indexed. Functional tests are left out, except for commands.

#include <filesystem>
#include <nlohmann/json.hpp>

#include "grid/grid_model.hpp"
#include "sim/audit/fault_timeline.hpp"
#include "sim/audit/host_stalls.hpp"
#include "sim/audit/reference_table.hpp"

namespace ras::sim::audit {

struct Report {
  TimePoint time{};
  std::uint32_t controller = 0;
  std::string status;
};

struct Event {
  std::string id;
  TimePoint time{};
  ContingencyId contingency = 0;
  /// By substation; nullopt if it is unreachable.
  std::map<SubstationId, std::optional<Duration>> floors;
  std::map<FeederId, std::vector<Report>> reports;
};

struct Command {
  TimePoint time{};
  bool is_trip = true;
  bool has_operated = false;
  bool is_test = false;
  bool is_expired = false;
  double load_mw = 0;
  /// Empty if the command names no event.
  std::string event_id;
  Version version = 0;
  std::string cause;
};

struct EpisodeRecord {
  std::vector<std::string> event_ids;
  Version version = 0;
  /// The version for each prefix: 0 from the event at which the episode fell back to the default.
  std::vector<Version> prefix_versions;
  std::vector<FeederSet> prefix_feeders;
  /// For each event: the earlier contingencies that count with it on version 0.
  std::vector<ContingencySet> standing_contingencies;
  FeederSet entry_feeders;
  double entry_mw = 0;
  FeederSet tripped_feeders;
};

struct PhysicsRecord {
  std::vector<std::string> event_ids;
  double min_frequency_hz = 0;
  double max_loading_percent = 0;
};

struct AlarmRecord {
  TimePoint time{};
  bool is_active = false;
};

/// For one version and digest, when each controller first stored it.
using StoreTimes = std::map<std::uint32_t, TimePoint>;

struct RunRecords {
  nlohmann::json description;
  Interval span;
  std::uint32_t controller_count = 0;
  GridModel grid;
  FaultTimeline faults;
  HostStalls stalls;
  std::map<std::string, Event> events;
  /// The events that the runner's trip steps caused.
  std::vector<std::string> injected_event_ids;
  /// By feeder, in time order.
  std::vector<std::vector<Command>> commands;
  std::vector<EpisodeRecord> episodes;
  std::vector<PhysicsRecord> physics;
  /// By event ID; nullopt stands for the event itself.
  std::map<std::string, std::set<std::optional<FeederId>>> acknowledgements;
  /// Event IDs that reports name, but that no relay detected.
  std::set<std::string> unknown_reported_events;
  /// By node, then by NAME or NAME/SUBJECT, in time order.
  std::map<NodeId, std::map<std::string, std::vector<AlarmRecord>>> alarms;
  std::map<Version, std::map<std::string, StoreTimes>> versions;
  /// Version 0 has one table for each local default of the run.
  std::multimap<Version, ReferenceTable> tables;
  std::map<TimePoint, double> frequency_hz;

  /// Whether the node's alarm is active at any time in the interval. A name with no subject
  /// matches every subject.
  bool has_alarm(std::string_view name, NodeId node, Interval interval) const;
  /// The same for any controller.
  bool has_controller_alarm(std::string_view name, Interval interval) const;
  /// When a majority had stored the content; nullopt if that never happened.
  std::optional<TimePoint> find_majority_time(const StoreTimes& stores) const;
  bool is_open(FeederId feeder, TimePoint time) const;
  /// The first trip command from the time on that a breaker could act on, or nullptr.
  const Command* find_trip_command(FeederId feeder, TimePoint from) const;
  /// The first instant, from the time on, at which the breaker is open; TimePoint::max() if none.
  TimePoint find_open_time(FeederId feeder, TimePoint from) const;
  /// Detectors A and B of the event's site.
  std::array<NodeId, 2> get_detectors(const Event& event) const;
  /// The paths from the event's detectors that last for the duration after its detection.
  int count_paths(const Event& event, NodeId destination, Duration duration) const;
};

/// Throws InputError naming the file and line.
RunRecords read_run_records(const std::filesystem::path& directory);

}  // namespace ras::sim::audit
