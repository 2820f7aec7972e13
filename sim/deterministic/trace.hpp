#pragma once

// The ground truth of one run: what the simulated world saw at the edges of the production state
// machines. The checkers read nothing else.

#include <bitset>
#include <set>

#include "arming/table_details.hpp"
#include "controller/feed_item.hpp"
#include "grid/grid_model.hpp"
#include "protocol/table_fragments.hpp"

namespace ras::sim::deterministic {

inline constexpr std::size_t max_feeder_count = 128;
using FeederSet = std::bitset<max_feeder_count>;

/// Nodes are numbered consecutively: controllers, detectors, substations.
using NodeIndex = std::uint32_t;

struct NodeNumbering {
  std::uint32_t controller_count = 0;
  std::uint32_t detector_count = 0;
  std::uint32_t substation_count = 0;

  std::uint32_t get_count() const { return controller_count + detector_count + substation_count; }
  NodeIndex get_index(NodeId node) const;
  NodeId get_id(NodeIndex index) const;
};

/// A value as a function of time. It starts as T().
template <typename T>
class Timeline {
 public:
  /// Times must not decrease.
  void set_value(TimePoint time, T value) { changes_.emplace_back(time, std::move(value)); }
  const T& get_value(TimePoint time) const { return find_change(time)->second; }

  template <typename Predicate>
  bool is_ever(TimePoint from, TimePoint to, Predicate predicate) const {
    return std::any_of(find_change(from), find_change(std::max(from, to)) + 1,
                       [&](const auto& change) { return predicate(change.second); });
  }

 private:
  auto find_change(TimePoint time) const {
    return std::ranges::upper_bound(changes_, time, {}, &std::pair<TimePoint, T>::first) - 1;
  }

  std::vector<std::pair<TimePoint, T>> changes_{{TimePoint::min(), T()}};
};

/// In ascending order of accuracy.
enum class ClockQuality : std::uint8_t {
  wrong,
  /// Started on a wrong wall clock, and corrected to within what round trips can show.
  estimated,
  exact,
};

/// One event record in a notice.
struct RecordCopy {
  TimePoint time{};
  EventRecord record;
  NodeId sender;
  /// Present if the notice is about this event and has a bitmap.
  std::optional<Version> bitmap_version;
};

/// A field node has been given every fragment that it needs, or a controller has applied the table.
struct TableReceipt {
  TimePoint time{};
  TableId table;
  /// False if the fragments came so far apart that the node may have discarded the first.
  bool is_certain = true;
};

struct DeliveryReport {
  TimePoint time{};
  TableId table;
  /// As the substation dates it.
  TimePoint received_at{};
};

struct ReportRecord {
  TimePoint time{};
  TargetReport report;
};

/// A substation has received the order that a make-up has replaced this feeder.
struct Exclusion {
  TimePoint time{};
  FeederId feeder = 0;
  EventId event;
};

/// The name and the subject.
using AlarmKey = std::pair<std::string, std::string>;

struct NodeTrace {
  Role role = Role::controller;
  /// Running and not paused.
  Timeline<bool> is_active;
  Timeline<TimePoint> started_at;
  Timeline<ClockQuality> clock_quality;
  /// When the node last started on an old or empty disk.
  Timeline<TimePoint> disk_lost_at;
  Timeline<bool> has_degraded_alarm;
  /// A controller's active alarms, of the kinds that a rule checks.
  Timeline<std::set<AlarmKey>> alarms;
  std::vector<TableReceipt> tables;
  /// The tables in the substations' heartbeats that a controller has received.
  std::vector<DeliveryReport> deliveries;
  std::map<EventId, std::vector<RecordCopy>> received_copies;
  /// Copies that the network dropped on their way to this node.
  std::map<EventId, std::vector<RecordCopy>> lost_copies;
  std::map<EventId, std::vector<ReportRecord>> reports;
  std::vector<Exclusion> exclusions;

  bool has_outdated_alarm(TimePoint time) const {
    return alarms.get_value(time).contains({std::string(alarm_names::table_outdated), ""});
  }
};

/// A table that some leader has computed. It may never have committed.
struct TableTrace {
  TableHeader header;
  ComputedTable content;
  /// The section of each fragment, by leaf index.
  std::vector<std::uint32_t> fragment_sections;
  TimePoint computed_at{};
  /// Bit n is set once controller n has stored it durably.
  std::uint32_t holder_mask = 0;
  /// holder_mask when its first fragment left a controller.
  std::optional<std::uint32_t> holder_mask_at_release;

  bool covers_event(const EventId& event) const {
    const auto count = header.covered_counts.find(event.contingency);
    return count != header.covered_counts.end() && count->second >= event.operation_count;
  }
  /// Whether it was sent out, and feeders are to reclose at its activation.
  bool is_restoration() const {
    return holder_mask_at_release && !content.details.reclosing_feeders.empty();
  }
};

struct GridState {
  FeederSet open_feeders;
  std::set<ContingencyId> lost_elements;
};

/// The deadline of a trip, plus the slowest breaker's time and a margin.
inline constexpr Duration shed_completion_time = 160ms;

struct DetectionTrace {
  EventId id;
  TimePoint time{};
  GridState state_before;
  std::vector<double> generator_mw_before;
  std::vector<double> feeder_mw_before;
  /// The nadir that earlier events would still have caused.
  double min_frequency_hz_before = 0;
  // Measured shed_completion_time later.
  GridState state_after;
  double max_loading_percent = 0;
  double min_frequency_hz = 0;
};

struct CommandTrace {
  TimePoint time{};
  BreakerCommand command;
  bool has_operated = false;
  double load_mw = 0;
};

enum class FaultKind : std::uint8_t {
  kill,
  pause,
  power_loss,
  lost_disk,
  slow_disk,
  full_disk,
  partition,
  loss_storm,
  missed_push,
  clock_step,
  wrong_clock_start,
  replay,
  replay_at_past_time,
  jammed_breakers,
  false_signal,
};
inline constexpr std::array<std::string_view, 15> fault_kind_names = {"kill",
                                                                      "pause",
                                                                      "power_loss",
                                                                      "lost_disk",
                                                                      "slow_disk",
                                                                      "full_disk",
                                                                      "partition",
                                                                      "loss_storm",
                                                                      "missed_push",
                                                                      "clock_step",
                                                                      "wrong_clock_start",
                                                                      "replay",
                                                                      "replay_at_past_time",
                                                                      "jammed_breakers",
                                                                      "false_signal"};

struct FaultTrace {
  FaultKind kind = FaultKind::kill;
  TimePoint from{};
  TimePoint to{};
};

/// An event, or with a feeder one of its trips.
using HistoryItem = std::pair<EventId, std::optional<FeederId>>;

struct Trace {
  std::shared_ptr<const GridModel> model;
  NodeNumbering numbering;
  std::vector<NodeTrace> nodes;
  std::map<TableId, TableTrace> tables;
  /// In order of time, as are the commands.
  std::vector<DetectionTrace> detections;
  /// The copies that each event's own detectors sent.
  std::map<EventId, std::vector<RecordCopy>> sent_copies;
  std::vector<CommandTrace> commands;
  Timeline<FeederSet> open_feeders;
  Timeline<double> frequency_drop_hz;
  /// The times of the latest load step, and of the latest return of an element to service.
  Timeline<TimePoint> load_stepped_at;
  Timeline<TimePoint> element_returned_at;
  std::vector<FaultTrace> faults;
  std::set<HistoryItem> acknowledged_items;
  /// When each event was first acknowledged.
  std::map<EventId, TimePoint> event_commit_times;
  /// Each controller's history after the final power loss; nullopt if it did not recover.
  std::vector<std::optional<std::set<HistoryItem>>> final_histories;
  /// The first controller's, once the field has had time to repeat its confirmations.
  std::optional<std::set<HistoryItem>> settled_history;

  const NodeTrace& get_node(NodeId node) const { return nodes[numbering.get_index(node)]; }
  const NodeTrace& get_feeder_node(FeederId feeder) const {
    return get_node({Role::substation, model->get_feeder_substation(feeder)});
  }
};

}  // namespace ras::sim::deterministic
