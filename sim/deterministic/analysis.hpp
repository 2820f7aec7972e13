#pragma once

// What the checkers need to know about a trace. The rules of docs/protocol.md are implemented
// again here, and entries come from the audit's reference table, so that a fault in the product's
// own code cannot cancel out.

#include "sim/audit/reference_table.hpp"
#include "sim/deterministic/trace.hpp"

namespace ras::sim::deterministic {

/// The figures of the promises. They are not taken from the product's constants.
namespace limits {
inline constexpr Duration trip_deadline = 100ms;
inline constexpr Duration report_deadline = 150ms;
inline constexpr Duration final_report_deadline = 1s;
inline constexpr Duration table_period = 2s;
inline constexpr Duration table_life = 10s;
inline constexpr Duration event_life = 400ms;
/// A substation that has just started is not degraded while it fetches its first table.
inline constexpr Duration first_table_timeout = 2s;
/// The longest delay of the WAN and the station LAN.
inline constexpr Duration max_delay = 81ms;
/// Between two healthy clocks.
inline constexpr Duration clock_tolerance = 1ms;
inline constexpr double shed_tolerance = 0.05;
}  // namespace limits

/// An event that some detector has reported.
struct AnalyzedEvent {
  const DetectionTrace* detection = nullptr;
  /// The record that its timely copies combine to, as the substations' tables correct it.
  EventRecord record;
};

/// The events of an episode up to and including one.
struct Prefix : std::span<const AnalyzedEvent> {
  using span::span;

  const TableId& get_pin() const { return front().record.pin; }
  TimePoint get_first_time() const { return front().detection->time; }
  TimePoint get_last_time() const { return back().detection->time; }
  const EventId& get_last_id() const { return back().record.id; }
  bool contains(const std::optional<EventId>& event) const;
  ContingencySet list_contingencies() const;
  /// The input of the table's entry rule: a local default also takes the standing contingencies.
  ContingencySet list_contingencies(const TableId& table) const;
};

enum class Certainty : std::uint8_t { no, possible, yes };

class Analysis {
 public:
  explicit Analysis(const Trace& trace);

  const Trace& trace;

  /// One for each reported event, in detection order.
  const std::vector<Prefix>& get_prefixes() const { return prefixes_; }
  const std::vector<Prefix>& get_episodes() const { return episodes_; }
  /// Returns nullptr for an event that no detector has reported.
  const Prefix* find_prefix(const EventId& event) const;
  const DetectionTrace* find_detection(const EventId& event) const;
  /// The released tables with this number: one, or for version 0 every local default.
  std::vector<TableId> list_tables(Version version, TimePoint until = no_deadline) const;

  const ReferenceTable& get_table(const TableId& table) const;
  FeederSet compute_entry(const TableId& table, const ContingencySet& contingencies) const;
  /// The feeders that every local default up to the prefix's time selects.
  FeederSet compute_common_default_entry(const Prefix& prefix) const;
  bool uses_default(const Prefix& prefix) const;
  /// What the prefix must open on a substation that is not degraded.
  FeederSet compute_targets(const Prefix& prefix) const;

  /// Whether the node had heard the record of each of the prefix's events by the time, in a way
  /// that obliges it to use them.
  bool knows_prefix(const NodeTrace& node, const Prefix& prefix, TimePoint time) const;
  /// The assumption of one version for each episode: the node and the reporting detectors had
  /// exact clocks, and each event reached the node within the longest delay.
  bool has_heard_in_time(const NodeTrace& node, const Prefix& prefix) const;
  /// Whether a bitmap of the prefix's table had reached the node by the time.
  static bool has_bitmap(const NodeTrace& node, const Prefix& prefix, TimePoint time);
  /// The feeders whose substation had been told by the time that a make-up has replaced them.
  FeederSet find_excluded_feeders(const Prefix& prefix, TimePoint time) const;
  /// Whether every substation that heard of the prefix's events at all had their combined records.
  bool is_unanimous(const Prefix& prefix) const;
  bool has_fault(std::initializer_list<FaultKind> kinds, TimePoint from, TimePoint to) const;
  /// Whether every controller, its disk and the network worked, from long enough before the period
  /// for a leader to have been elected.
  bool can_controllers_act(TimePoint from, TimePoint to) const;

 private:
  std::vector<AnalyzedEvent> events_;
  std::vector<Prefix> prefixes_;
  std::vector<Prefix> episodes_;
  mutable std::map<TableId, ReferenceTable> reference_tables_;
};

/// Whether the substation has kept the trip in its memory, or had time to journal it on a disk that
/// it has kept.
bool has_kept_trip(const Analysis& analysis, const CommandTrace& trip);
/// Whether one start of the node ran throughout, with no pause and at least this clock quality.
bool is_working(const NodeTrace& node, TimePoint from, TimePoint to, ClockQuality quality);
Certainty holds_table(const NodeTrace& node, const TableId& table, TimePoint time);
/// Whether, at known_at, the node held a version that was within its life at judged_at.
Certainty holds_fresh_table(const NodeTrace& node, TimePoint known_at, TimePoint judged_at);
/// Whether the node had a clock or a table that shows the event to be old, if it is.
bool can_reject_replay(const Trace& trace, const NodeTrace& node, const EventId& event,
                       TimePoint time);
/// Empty if the event has no element.
std::span<const RecordCopy> get_copies(const std::map<EventId, std::vector<RecordCopy>>& copies,
                                       const EventId& event);
std::vector<FeederId> list_feeders(const FeederSet& feeders);
double sum_table_mw(const ReferenceTable& table, const FeederSet& feeders);
double find_largest_feeder_mw(const ReferenceTable& table, const FeederSet& feeders);
/// 5% of the entry or one feeder, whichever is more.
double compute_shed_tolerance_mw(const ReferenceTable& table, const FeederSet& entry,
                                 const FeederSet& shed);

}  // namespace ras::sim::deterministic
