#include "sim/deterministic/expected_record.hpp"

#include "sim/deterministic/analysis.hpp"

namespace ras::sim::deterministic {
namespace {

/// The newer pin wins. Then the later open_since does, or for version 0 the earlier.
EventRecord combine_timely_copies(std::span<const RecordCopy> copies, TimePoint detected_at) {
  const auto get_rank = [](const EventRecord& record) {
    const int sign = record.pin.version == default_version ? 1 : -1;
    return std::tuple(-record.pin.snapshot_time.time_since_epoch(),
                      sign * record.open_since.time_since_epoch());
  };
  EventRecord best = copies.front().record;
  for (const RecordCopy& copy : copies) {
    if (copy.time <= detected_at + limits::trip_deadline &&
        get_rank(copy.record) < get_rank(best)) {
      best = copy.record;
    }
  }
  return best;
}

/// Whether the record has the table of its period and that table's coverage, so that no table
/// corrects it. Most do, and the search for the tables of a node is slow.
bool is_current(const Trace& trace, const EventRecord& record) {
  if (record.pin.version == default_version) {
    return false;
  }
  const TableHeader& header = trace.tables.at(record.pin).header;
  return record.detected_at < header.activation_time + limits::table_period &&
         record.open_since == header.covered_until;
}

EventRecord correct_record(const Trace& trace, EventRecord record,
                           const std::set<TableId>& tables) {
  const auto apply_restoration = [&](const TableId& id) {
    const TableHeader& header = trace.tables.at(id).header;
    if (header.activation_time <= record.detected_at) {
      record.pin = record.pin.version == default_version ? record.pin : std::max(record.pin, id);
      if (record.open_since < header.covered_until) {
        record.open_since = header.covered_until;
        record.standing_contingencies.clear();
      }
    }
  };
  for (const TableId& id : tables) {
    const TableTrace& table = trace.tables.at(id);
    const Duration age = record.detected_at - table.header.activation_time;
    if (record.pin.version == default_version && age >= 0s && age < limits::table_period) {
      record = {record.id, record.detected_at, id, table.header.covered_until, record.hold, true};
    }
    if (table.is_restoration()) {
      apply_restoration(id);
    } else if (table.header.earlier_restoration.table.version != default_version) {
      apply_restoration(table.header.earlier_restoration.table);
    }
  }
  return record;
}

/// The versions that the node had received by the time. With is_certain, only those that the start
/// of it that ran at running_at is sure to have.
std::set<TableId> list_receipts(const NodeTrace& node, TimePoint time, TimePoint running_at,
                                bool is_certain) {
  std::set<TableId> tables;
  for (const TableReceipt& receipt : node.tables) {
    if (receipt.time <= time && receipt.table.version != default_version &&
        (!is_certain ||
         (receipt.is_certain && receipt.time >= node.started_at.get_value(running_at)))) {
      tables.insert(receipt.table);
    }
  }
  return tables;
}

/// The tables with which the node is sure to correct the copy, or else those with which it may.
std::set<TableId> list_correcting_tables(const NodeTrace& node, const RecordCopy& copy,
                                         bool is_certain) {
  const TimePoint detected_at = copy.record.detected_at;
  if (node.role != Role::controller) {
    // A substation dates its receipts with its own clock.
    const bool is_exact = !node.clock_quality.is_ever(
        std::max(node.started_at.get_value(copy.time), detected_at - limits::table_life), copy.time,
        [](ClockQuality quality) { return quality != ClockQuality::exact; });
    const Duration margin = is_exact ? limits::clock_tolerance : limits::table_life;
    return list_receipts(node, std::min(copy.time, detected_at + (is_certain ? -margin : margin)),
                         copy.time, is_certain);
  }
  std::set<TableId> tables;
  for (const DeliveryReport& delivery : node.deliveries) {
    if (delivery.time <= copy.time && delivery.time >= node.started_at.get_value(copy.time) &&
        delivery.received_at <= detected_at &&
        (!is_certain || holds_table(node, delivery.table, copy.time) == Certainty::yes)) {
      tables.insert(delivery.table);
    }
  }
  return tables;
}

}  // namespace

EventRecord compute_expected_record(const Trace& trace, const DetectionTrace& detection) {
  std::set<TableId> tables;
  for (const NodeTrace& node : trace.nodes) {
    if (node.role == Role::substation) {
      tables.merge(list_receipts(node, detection.time, detection.time, false));
    }
  }
  return correct_record(
      trace, combine_timely_copies(trace.sent_copies.at(detection.id), detection.time), tables);
}

bool is_same_record(const Trace& trace, const NodeTrace& node, const RecordCopy& copy,
                    const EventRecord& record) {
  return std::ranges::all_of(std::array{true, false}, [&](bool is_certain) {
    const EventRecord corrected =
        is_current(trace, copy.record)
            ? copy.record
            : correct_record(trace, copy.record, list_correcting_tables(node, copy, is_certain));
    return corrected.pin == record.pin && corrected.open_since == record.open_since &&
           corrected.is_pin_inferred == record.is_pin_inferred &&
           corrected.standing_contingencies == record.standing_contingencies;
  });
}

}  // namespace ras::sim::deterministic
