#include "scheme/protocol/lease.hpp"

#include "scheme/protocol/timing.hpp"

namespace ras {

TimePoint get_next_slot(TimePoint time) {
  return time - time.time_since_epoch() % timing::table_period + timing::table_period;
}

TimePoint get_successor_time(const TableId& table, const TableHeader& header) {
  if (header.format_level == FormatLevel::level_0) {
    return header.activation_time + timing::table_period;
  }
  // A table that activates early takes the place of the one whose snapshot was due.
  return get_next_slot(
      std::max(header.activation_time, table.snapshot_time + timing::snapshot_lead));
}

Duration get_activation_lead() {
  // The controllers' disks and ticks, and the decoding of the table.
  constexpr Duration processing_time = 95ms;
  return timing::round_trip + timing::push_pacing + timing::arrival_bound + processing_time;
}

Duration get_max_lease_duration() {
  return 2 * timing::table_period;
}

}  // namespace ras
