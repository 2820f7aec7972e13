#pragma once

// The records of one run, real or simulated, parsed and indexed; see docs/reference/records.md.

#include <span>

#include "base/actuator.hpp"
#include "grid/grid_model.hpp"
#include "sim/audit/findings.hpp"
#include "sim/audit/host_stalls.hpp"
#include "sim/audit/json_records.hpp"
#include "sim/audit/reference_table.hpp"
#include "sim/audit/run_down.hpp"

namespace ras::sim::audit {

/// Losses that are at most this far apart overlap.
inline constexpr Duration overlap_window = 200ms;
/// From a loss until the slowest relay reports it.
inline constexpr Duration max_relay_delay = 10ms;
/// After a start, for a node's first round trip or a controller's operator client.
inline constexpr Duration start_up_time = 1s;
/// After an outage, for a node to fetch the tables or for a detector to see its elements loaded.
inline constexpr Duration catch_up_time = 2500ms;

/// The copies of one source's report that the network dropped before the first one reached a node.
struct DroppedCopies {
  NodeId source;
  /// A substation that lacks the table needs such a copy.
  bool lists_targets = false;
  std::vector<TimePoint> due_times;
  TimePoint arrived_at = TimePoint::max();
};

/// One line of episodes.jsonl.
struct HistoryEpisode {
  std::vector<std::string> event_ids;
  /// This many of them, at the front, were shed for in the episode before.
  std::size_t carried_count = 0;
  /// Of its first own event, on the detector's clock.
  TimePoint detected_at{};
  std::vector<Version> prefix_versions;
  /// For each event; 0 if it is unknown.
  std::vector<std::int32_t> powers_kw;
  std::vector<StepDetails> steps;
  std::vector<FeederSet> prefix_feeders;
  FeederSet tripped_feeders;
  /// Those whose trips it has with another version than their events'. Absent before release 0.3.
  std::optional<FeederSet> mixed_feeders;
  std::set<std::uint32_t> mixed_units;
  std::set<UnitId> tripped_units;

  bool has_tripped(ActuatorId actuator) const {
    return actuator.is_unit() ? tripped_units.contains(actuator.get_unit())
                              : tripped_feeders.contains(actuator.get_feeder());
  }
};

/// The physical loss of an element, or one reported step of its run-down or return.
struct Loss {
  std::size_t index = 0;
  std::string event_id;
  /// The event ID and the scenario time, for messages.
  std::string name;
  TimePoint time{};
  ContingencyId contingency = 0;
  /// When the relay message that completed the vote was sent.
  TimePoint voted_at{};
  /// What the element carried.
  std::int32_t power_kw = 0;
  /// What a supply delivers after a step; absent if nothing remains.
  std::optional<std::int32_t> remaining_kw;
  /// Set for each step of a run-down. Its time and powers are then the scheme's.
  std::optional<RunDown> run_down;
  /// Whether it is in steps.jsonl alone: its power was just under its pickup, or another loss
  /// had just taken it, so that a relay can still show power. The scheme may report it or not.
  bool is_unloaded = false;
  /// Whether the scheme's own command to a unit caused it.
  bool is_commanded = false;
  /// Those whose relays can see it.
  std::vector<NodeId> detectors;
  /// When the grid was next restored, and when the element came back, which can be earlier.
  TimePoint restored_at = TimePoint::max();
  TimePoint returned_at = TimePoint::max();
  /// By substation; nullopt if it is unreachable.
  std::map<SubstationId, std::optional<Duration>> floors;
  /// By substation: the shortest forward and the longest reverse delay of the round trips that
  /// check its clock or a detector's.
  std::map<NodeId, std::pair<Duration, Duration>> clock_delays;
  /// By destination.
  std::map<NodeId, std::vector<DroppedCopies>> drops;
  /// Every ID under which a record names it.
  std::set<std::string> event_ids;
  /// Whether any record shows that a detector has reported it.
  bool is_reported = false;
  /// Where the final history has it, on which version, and with which measured power.
  const HistoryEpisode* history = nullptr;
  /// Among all events of the history.
  std::size_t history_index = 0;
  std::optional<Version> history_version;
  std::optional<std::int32_t> history_power_kw;
  StepDetails history_step;

  bool is_recovery() const { return remaining_kw && *remaining_kw >= power_kw; }
};

struct Command {
  TimePoint time{};
  FeederId feeder = 0;
  bool is_trip = true;
  bool has_operated = false;
  bool is_test = false;
  bool is_expired = false;
  double load_mw = 0;
  /// When the breaker moved, or would have.
  TimePoint moved_at = time;
  /// Empty if the command names no event.
  std::string event_id;
  /// The latest earlier loss of the contingency that it names, if any.
  const Loss* loss = nullptr;
  Version version = 0;
  std::vector<Version> alternative_versions;
  std::string cause;

  /// By a stage or by the frequency loop.
  bool is_frequency_trip() const { return cause == "underfrequency" || cause == "frequency_loop"; }
  /// A substation's own make-up, which has no table's entry as its bound.
  bool is_default_makeup() const { return cause == "makeup" && version == 0; }
  /// Whether a loop of the leader ordered it. It then names no event.
  bool is_loop_order() const {
    return event_id.empty() && (cause == "makeup" || cause == "relief");
  }
  /// Whether a replacement that the leader ordered opened the breaker.
  bool is_ordered_makeup_opening() const {
    return has_operated && cause == "makeup" && !is_default_makeup();
  }
};

/// One line of actuators.jsonl. Its feeder is unused, and load_mw is the unit's output.
struct UnitCommand : Command {
  UnitId unit{};

  bool is_real_trip() const { return is_trip && !is_test && !is_expired; }
};

struct Report {
  TimePoint time{};
  NodeId controller;
  std::string status;
  /// As in Command.
  const Loss* loss = nullptr;
  /// The loss that has the same ID in the history. It differs if a detector has reused the ID.
  const Loss* history_loss = nullptr;
};

/// A trip_wait line of log.jsonl.
struct LoggedWait {
  TimePoint time{};
  NodeId node;
  std::string cause;
  Duration duration{};
};

/// A detector's loss line of log.jsonl.
struct LoggedReport {
  TimePoint time{};
  ContingencyId contingency = 0;
};

/// One line of physics.jsonl: how the grid fared after a group of losses.
struct Outcome {
  std::vector<const Loss*> losses;
  double min_frequency_hz = 0;
  double max_frequency_hz = 0;
  double max_loading_percent = 0;
  /// The flow of each branch that is over its rating.
  std::map<std::uint32_t, double> overloads_mw;
  /// An island with a load, other than the main one.
  struct Island {
    bool is_new = false;
    bool is_energized = true;
    double min_frequency_hz = 0;
    double max_frequency_hz = 0;
  };
  std::vector<Island> islands;
};

struct GridSample {
  double frequency_hz = 0;
  double max_loading_percent = 0;
  /// For the substations outside the main island.
  std::map<SubstationId, double> island_frequencies_hz;
};

/// A committed version, other than the local default.
struct Table {
  Version version = 0;
  ReferenceTable rule;
  /// In true time. The state that it was computed for was measured within this interval.
  Interval snapshot;
  TimePoint activated_at{};
  /// Whether the scheme's time was wrong at the snapshot.
  bool is_misdated = false;
  /// When a majority had stored this content.
  TimePoint committed_at = TimePoint::max();
  /// The contingencies whose elements are out in that state.
  std::set<ContingencyId> lost_elements;
  /// The balance list, then the list of each constraint.
  std::vector<FeederSet> feeder_lists;
  /// For each branch that it alarms as overloaded with no event, the flow that it promises instead.
  std::map<std::uint32_t, double> overload_limits_mw;
  /// The power that it assumes for the element of each contingency.
  std::vector<double> flows_mw;
  /// Whether it was computed for feeders that were still to close.
  bool predicts_reclose = false;
  FeederSet reclosing_feeders;

  double sum_load_mw(const FeederSet& feeders) const;
};

/// What one committed local default publishes.
struct DefaultLimits {
  struct Supply {
    double gain = 1;
    double max_loss_mw = 0;
    double max_power_mw = 0;
    double light_power_mw = 0;
    double peak_power_mw = 0;
    /// Of the element's power while it supplies the main island.
    double sign = 1;
  };
  struct Substation {
    bool has_share = false;
    /// In the order in which they open.
    std::vector<FeederId> feeders;
    /// The largest amount of each quota.
    std::map<ContingencyId, double> quotas_mw;
  };

  double headroom_mw = 0;
  /// The armed ones.
  std::map<ContingencyId, Supply> supplies;
  std::map<SubstationId, Substation> substations;
};

struct RunRecords {
  nlohmann::json description;
  Interval span;
  // The scenario's own limits. The defaults are stated here, so that the product cannot relax them.
  Duration max_delay = 80ms;
  Duration trip_deadline = 100ms;
  Duration report_deadline = 150ms;
  Duration table_period = 2s;
  Duration table_life = 10s;
  Duration telemetry_period = 1s;
  GridModel grid;
  FaultTimeline faults;
  HostStalls stalls;
  /// In time order, except that those within max_relay_delay are in the history's order.
  std::vector<Loss> losses;
  // By feeder, in time order. A close by hand is a command too.
  std::vector<std::vector<Command>> commands;
  std::vector<std::vector<Report>> reports;
  /// The trip commands, other than functional tests, that name each loss, by its index.
  std::vector<std::vector<const Command*>> trips;
  /// In time order.
  std::vector<UnitCommand> unit_commands;
  /// By generator, in time order.
  std::vector<std::vector<Report>> unit_reports;
  std::vector<LoggedWait> logged_waits;
  std::vector<LoggedReport> logged_reports;
  std::vector<Outcome> outcomes;
  PhysicalOutcome physical_outcome;
  /// The losses of physics.jsonl that no relay recorded.
  std::vector<std::string> undetected_event_ids;
  std::map<TimePoint, GridSample> samples;
  std::vector<HistoryEpisode> history;
  /// By event ID; nullopt stands for the event itself.
  std::map<std::string, std::set<std::optional<ActuatorId>>> acknowledgements;
  /// By name, then by node and subject.
  std::map<std::string, std::map<NodeId, std::map<std::string, Condition>>> alarms;
  /// By version and digest, when a majority had stored it.
  std::map<Version, std::map<std::string, TimePoint>> commits;
  std::map<Version, Table> tables;
  /// The cases that the local default states it cannot secure.
  std::set<ContingencySet> default_alarmed_cases;
  std::vector<DefaultLimits> default_limits;

  NodeId get_substation(FeederId feeder) const {
    return {Role::substation, grid.get_feeder_substation(feeder)};
  }
  NodeId get_substation(UnitId unit) const {
    return {Role::substation,
            grid.buses[grid.generators.at(get_generator_index(unit)).bus].substation};
  }
  const std::vector<Report>& get_reports(FeederId feeder) const { return reports[feeder]; }
  const std::vector<Report>& get_reports(UnitId unit) const {
    return unit_reports[get_generator_index(unit)];
  }
  std::vector<NodeId> list_substations() const;
  /// The controllers and the detectors: the nodes that serve tables and the time.
  std::vector<NodeId> list_servers() const;

  /// Whether the node has started within the duration before the time, or has had no two-way path
  /// to a server since its start. It then cannot tell an event from a replay.
  bool is_starting(NodeId node, TimePoint time, Duration duration) const;

  /// The last of the losses that have occurred by the time. There must be one.
  const Loss& find_latest_loss(TimePoint time) const;
  /// Those of the loss's detectors that were running, and not starting.
  std::vector<NodeId> list_working_detectors(const Loss& loss) const;
  /// Why no copy of the loss's event could be acted on at the node within the time.
  Excuse find_delivery_fault(const Loss& loss, NodeId node, Duration time) const;
  /// Whether the network dropped every copy with the targets that was due at the node within the
  /// time.
  static bool has_missed_targets(const Loss& loss, NodeId node, Duration time);
  /// Whether the network kept the report of some running detector from the node for the time.
  bool has_missed_report(const Loss& loss, NodeId node, Duration time) const;

  bool has_commit(Interval interval) const;
  /// Whether the controllers have a quorum throughout an interval of over a table period. One that
  /// commits nothing while a controller is absent may be waiting for it, which P6 judges.
  bool can_commit(Interval interval) const;

  /// Whether the alarm is active, for any subject, at some time in the interval.
  bool has_alarm(const std::string& name, NodeId node, Interval interval) const;
  bool has_controller_alarm(const std::string& name, Interval interval) const;
  /// Whether the substation is flagged `degraded` by the loss's deadline.
  bool is_degraded(NodeId substation, const Loss& loss) const;

  /// The last command up to the time that moved the breaker, or nullptr.
  const Command* find_last_operation(FeederId feeder, TimePoint time) const;
  bool is_open(FeederId feeder, TimePoint time) const;
  /// The first instant, from the time on, at which the breaker is open; TimePoint::max() if none.
  TimePoint find_open_time(FeederId feeder, TimePoint from) const;
  /// The same two for a unit, which its own loss opens too. It counts as open from the command on.
  bool is_open(UnitId unit, TimePoint time) const;
  TimePoint find_open_time(UnitId unit, TimePoint from) const;
  /// Whether the command closed a feeder before any restoration had followed its loss.
  bool is_automatic_reclose(const Command& command) const;
  double sum_opened_mw(std::string_view cause, Interval interval) const;
  double sum_underfrequency_mw(Interval interval) const {
    return sum_opened_mw("underfrequency", interval);
  }
  /// The extremes of the samples in the interval, and of the last one before it.
  /// The frequencies are those at the feeder's substation, or with no feeder the main island's.
  Outcome find_extremes(Interval interval, std::optional<FeederId> feeder = std::nullopt) const;
  /// Whether the feeder's substation is outside the main island in a sample within 100 ms.
  bool is_on_other_island(FeederId feeder, TimePoint time) const;
};

/// Adds the commits and the tables to a run that has its grid and its faults.
void read_tables(const RecordSource& source, RunRecords& run);
RunRecords read_run_records(GridModel grid, const RecordSource& source);
/// Throws InputError naming the file and line.
RunRecords read_run_records(const std::filesystem::path& directory);

}  // namespace ras::sim::audit
