#include "sim/deterministic/analysis.hpp"

#include <nlohmann/json.hpp>

#include "arming/table_json.hpp"
#include "sim/deterministic/expected_record.hpp"

namespace ras::sim::deterministic {
namespace {

/// When the start of the node that ran at the time first had the event's combined record. A copy
/// after the trip deadline does not replace another.
TimePoint find_learning_time(const Trace& trace, const NodeTrace& node, const AnalyzedEvent& event,
                             TimePoint time) {
  const TimePoint correction_deadline =
      event.detection->time + limits::trip_deadline - limits::clock_tolerance;
  TimePoint learned_at = no_deadline;
  bool is_first = true;
  for (const RecordCopy& copy : get_copies(node.received_copies, event.record.id)) {
    if (copy.time < node.started_at.get_value(time)) {
      continue;
    }
    const bool is_same = is_same_record(trace, node, copy, event.record);
    const bool is_exact = node.clock_quality.get_value(copy.time) == ClockQuality::exact;
    if (!is_same && !is_exact) {
      return no_deadline;  // The node cannot tell whether this copy is late.
    }
    if (is_same && (is_first || (is_exact && copy.time <= correction_deadline))) {
      learned_at = std::min(learned_at, copy.time);
    }
    is_first = false;
  }
  return learned_at;
}

template <typename Predicate>
Certainty find_receipt(const NodeTrace& node, TimePoint time, Predicate matches_table) {
  Certainty certainty = Certainty::no;
  const TimePoint started_at = node.started_at.get_value(time);
  for (const TableReceipt& receipt : node.tables) {
    if (receipt.time >= started_at && receipt.time <= time && matches_table(receipt.table)) {
      certainty = std::max(certainty, receipt.is_certain ? Certainty::yes : Certainty::possible);
    }
  }
  return certainty;
}

}  // namespace

bool Prefix::contains(const std::optional<EventId>& event) const {
  return std::ranges::any_of(*this, [&](const auto& member) { return member.record.id == event; });
}

ContingencySet Prefix::list_contingencies() const {
  ContingencySet contingencies;
  for (const AnalyzedEvent& event : *this) {
    contingencies.insert(event.record.id.contingency);
  }
  return contingencies;
}

ContingencySet Prefix::list_contingencies(const TableId& table) const {
  ContingencySet contingencies;
  for (const AnalyzedEvent& event : *this) {
    if (const auto& standing = event.record.standing_contingencies;
        table.version == default_version) {
      contingencies = unite_trips(contingencies, {standing.begin(), standing.end()});
    }
    contingencies.insert(event.record.id.contingency);
  }
  return contingencies;
}

Analysis::Analysis(const Trace& run_trace) : trace(run_trace) {
  for (const DetectionTrace& detection : trace.detections) {
    if (trace.sent_copies.contains(detection.id)) {
      events_.push_back({&detection, compute_expected_record(trace, detection)});
    }
  }
  std::ranges::sort(events_, {}, [](const AnalyzedEvent& event) {
    return std::pair(event.detection->time, event.record.id);
  });
  for (const AnalyzedEvent& event : events_) {
    if (episodes_.empty() || episodes_.back().get_last_time() < event.record.open_since) {
      episodes_.emplace_back(&event, 1);
    } else {
      episodes_.back() = Prefix(episodes_.back().data(), episodes_.back().size() + 1);
    }
    prefixes_.push_back(episodes_.back());
  }
}

const Prefix* Analysis::find_prefix(const EventId& event) const {
  const auto prefix = std::ranges::find(prefixes_, event, &Prefix::get_last_id);
  return prefix == prefixes_.end() ? nullptr : &*prefix;
}

const DetectionTrace* Analysis::find_detection(const EventId& event) const {
  const auto detection = std::ranges::find(trace.detections, event, &DetectionTrace::id);
  return detection == trace.detections.end() ? nullptr : &*detection;
}

std::vector<TableId> Analysis::list_tables(Version version, TimePoint until) const {
  std::vector<TableId> tables;
  for (const auto& [id, table] : trace.tables) {
    // A controller uses a new local default even if no field node has requested it.
    if (id.version == version &&
        (version == default_version ? table.computed_at <= until
                                    : table.holder_mask_at_release.has_value())) {
      tables.push_back(id);
    }
  }
  return tables;
}

const ReferenceTable& Analysis::get_table(const TableId& table) const {
  auto known = reference_tables_.find(table);
  if (known == reference_tables_.end()) {
    const std::string text =
        serialize_table(trace.tables.at(table).content, nlohmann::json::object());
    known = reference_tables_.emplace(table, nlohmann::json::parse(text)).first;
  }
  return known->second;
}

FeederSet Analysis::compute_entry(const TableId& table, const ContingencySet& contingencies) const {
  FeederSet entry;
  for (const FeederId feeder : get_table(table).compute_entry(contingencies)) {
    entry.set(feeder);
  }
  return entry;
}

FeederSet Analysis::compute_common_default_entry(const Prefix& prefix) const {
  FeederSet entry = ~FeederSet();
  for (const TableId& table :
       list_tables(default_version, prefix.get_last_time() + limits::report_deadline)) {
    entry &= compute_entry(table, prefix.list_contingencies(table));
  }
  return entry;
}

bool Analysis::uses_default(const Prefix& prefix) const {
  const TableId& pin = prefix.get_pin();
  return pin.version == default_version ||
         prefix.get_last_time() > pin.snapshot_time + limits::table_life ||
         std::ranges::any_of(prefix.list_contingencies(), [&](ContingencyId contingency) {
           return trace.tables.at(pin).content.table.common.contingencies[contingency].state ==
                  ContingencyState::out_of_service;
         });
}

FeederSet Analysis::compute_targets(const Prefix& prefix) const {
  return uses_default(prefix) ? compute_common_default_entry(prefix)
                              : compute_entry(prefix.get_pin(), prefix.list_contingencies());
}

bool Analysis::knows_prefix(const NodeTrace& node, const Prefix& prefix, TimePoint time) const {
  return std::ranges::all_of(prefix, [&](const AnalyzedEvent& event) {
    return find_learning_time(trace, node, event, time) <= time;
  });
}

bool Analysis::has_heard_in_time(const NodeTrace& node, const Prefix& prefix) const {
  const TimePoint end = prefix.get_last_time() + limits::trip_deadline;
  const auto is_heard = [&](const AnalyzedEvent& event) {
    const TimePoint time = event.detection->time;
    return find_learning_time(trace, node, event, end) <= time + limits::max_delay;
  };
  const auto has_exact_sender = [&](const RecordCopy& copy) {
    return trace.get_node(copy.sender).clock_quality.get_value(copy.time) == ClockQuality::exact;
  };
  // A detector on a wrong clock can also date a later event before the prefix's last.
  const auto is_dated_exactly = [&](const AnalyzedEvent& event) {
    return event.detection->time < prefix.get_first_time() || event.detection->time > end ||
           std::ranges::all_of(get_copies(trace.sent_copies, event.record.id), has_exact_sender);
  };
  return is_working(node, prefix.get_first_time(), end, ClockQuality::exact) &&
         std::ranges::all_of(prefix, is_heard) && std::ranges::all_of(events_, is_dated_exactly);
}

bool Analysis::has_bitmap(const NodeTrace& node, const Prefix& prefix, TimePoint time) {
  return std::ranges::any_of(
      get_copies(node.received_copies, prefix.get_last_id()), [&](const RecordCopy& copy) {
        return copy.time <= time && copy.bitmap_version == prefix.get_pin().version;
      });
}

FeederSet Analysis::find_excluded_feeders(const Prefix& prefix, TimePoint time) const {
  FeederSet feeders;
  for (const NodeTrace& node : trace.nodes) {
    for (const Exclusion& exclusion : node.exclusions) {
      if (exclusion.time <= time && exclusion.time >= node.started_at.get_value(time) &&
          prefix.contains(exclusion.event)) {
        feeders.set(exclusion.feeder);
      }
    }
  }
  return feeders;
}

bool Analysis::is_unanimous(const Prefix& prefix) const {
  for (SubstationId index = 0; index < trace.numbering.substation_count; ++index) {
    const NodeTrace& node = trace.get_node({Role::substation, index});
    for (const AnalyzedEvent& event : prefix) {
      for (const RecordCopy& copy : get_copies(node.received_copies, event.record.id)) {
        if (!is_same_record(trace, node, copy, event.record) &&
            find_learning_time(trace, node, event, copy.time) >
                std::max(copy.time, event.detection->time + limits::max_delay)) {
          return false;
        }
      }
    }
  }
  return true;
}

bool Analysis::has_fault(std::initializer_list<FaultKind> kinds, TimePoint from,
                         TimePoint to) const {
  return std::ranges::any_of(trace.faults, [&](const FaultTrace& fault) {
    return std::ranges::count(kinds, fault.kind) > 0 && fault.from <= to && fault.to >= from;
  });
}

bool Analysis::can_controllers_act(TimePoint from, TimePoint to) const {
  const TimePoint since = from - 5s;
  return !has_fault({FaultKind::slow_disk, FaultKind::full_disk, FaultKind::partition,
                     FaultKind::loss_storm},
                    since, to) &&
         std::ranges::all_of(trace.nodes, [&](const NodeTrace& node) {
           return node.role != Role::controller || is_working(node, since, to, ClockQuality::exact);
         });
}

bool has_kept_trip(const Analysis& analysis, const CommandTrace& trip) {
  constexpr Duration journal_time = 500ms;
  const NodeTrace& node = analysis.trace.get_feeder_node(trip.command.feeder);
  const TimePoint journalled_at = trip.time + journal_time;
  return node.started_at.get_value(no_deadline) <= trip.time ||
         (is_working(node, trip.time, journalled_at, ClockQuality::wrong) &&
          node.disk_lost_at.get_value(no_deadline) <= trip.time &&
          !analysis.has_fault({FaultKind::slow_disk, FaultKind::full_disk}, trip.time - 4s,
                              journalled_at));
}

bool is_working(const NodeTrace& node, TimePoint from, TimePoint to, ClockQuality quality) {
  return !node.is_active.is_ever(from, to, std::logical_not()) &&
         node.started_at.get_value(to) < from &&
         !node.clock_quality.is_ever(from, to, [&](ClockQuality found) { return found < quality; });
}

Certainty holds_table(const NodeTrace& node, const TableId& table, TimePoint time) {
  return find_receipt(node, time, [&](const TableId& held) { return held == table; });
}

Certainty holds_fresh_table(const NodeTrace& node, TimePoint known_at, TimePoint judged_at) {
  return find_receipt(node, known_at, [&](const TableId& held) {
    return held.version != default_version && judged_at <= held.snapshot_time + limits::table_life;
  });
}

bool can_reject_replay(const Trace& trace, const NodeTrace& node, const EventId& event,
                       TimePoint time) {
  const auto covers_event = [&](const TableId& table) {
    return trace.tables.at(table).covers_event(event);
  };
  // A node that resumes can act on its wrong clock and correct it at the same instant.
  return !node.clock_quality.is_ever(time - 1us, time, [](ClockQuality quality) {
    return quality == ClockQuality::wrong;
  }) || find_receipt(node, time - 1us, covers_event) == Certainty::yes;
}

std::span<const RecordCopy> get_copies(const std::map<EventId, std::vector<RecordCopy>>& copies,
                                       const EventId& event) {
  const auto found = copies.find(event);
  return found == copies.end() ? std::span<const RecordCopy>() : found->second;
}

std::vector<FeederId> list_feeders(const FeederSet& feeders) {
  std::vector<FeederId> list;
  for (FeederId feeder = 0; feeder < feeders.size(); ++feeder) {
    if (feeders[feeder]) {
      list.push_back(feeder);
    }
  }
  return list;
}

double sum_table_mw(const ReferenceTable& table, const FeederSet& feeders) {
  double total_mw = 0;
  for (const FeederId feeder : list_feeders(feeders)) {
    total_mw += table.get_feeder_mw(feeder);
  }
  return total_mw;
}

double compute_shed_tolerance_mw(const ReferenceTable& table, const FeederSet& entry,
                                 const FeederSet& shed) {
  return std::max(limits::shed_tolerance * sum_table_mw(table, entry),
                  find_largest_feeder_mw(table, entry | shed)) +
         1e-6;
}

double find_largest_feeder_mw(const ReferenceTable& table, const FeederSet& feeders) {
  double largest_mw = 0;
  for (const FeederId feeder : list_feeders(feeders)) {
    largest_mw = std::max(largest_mw, table.get_feeder_mw(feeder));
  }
  return largest_mw;
}

}  // namespace ras::sim::deterministic
