#include "protocol/record_correction.hpp"

#include <algorithm>

#include "protocol/timing.hpp"

namespace ras {

Restoration get_restoration(const TableId& table, const TableHeader& header) {
  return header.recloses_feeders ? Restoration{table, header.activation_time, header.covered_until}
                                 : header.earlier_restoration;
}

bool is_overdue(const TableHeader& header, TimePoint time) {
  return time >= header.activation_time + timing::table_period;
}

EventRecord apply_restoration(EventRecord event, const Restoration& restoration) {
  if (event.id.is_test || event.detected_at < restoration.activation_time) {
    return event;
  }
  if (event.pin.version != default_version) {
    event.pin = std::max(event.pin, restoration.table);
  }
  if (event.open_since < restoration.covered_until) {
    event.open_since = restoration.covered_until;
    event.standing_contingencies.clear();
  }
  return event;
}

EventRecord correct_record(EventRecord event, const TableId& table, const TableHeader& header) {
  if (event.pin.version == default_version && !event.id.is_test &&
      event.detected_at >= header.activation_time && !is_overdue(header, event.detected_at)) {
    event.pin = table;
    event.open_since = header.covered_until;
    event.is_pin_inferred = true;
    event.standing_contingencies.clear();
  }
  return apply_restoration(event, get_restoration(table, header));
}

}  // namespace ras
