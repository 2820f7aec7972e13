#pragma once

// A receiver's corrections of a record whose detector has missed tables.
//
// A receiver does not in general prefer its own newer table to the pin, since the substations that
// lack that table would then use another version. It does in two cases, where the pin is worse:
// - Feeders have reclosed since the pin. It describes a grid that no longer exists, and would join
//   the event to the restored episode. Every later table names the restoration, and a substation
//   cannot reclose without holding one.
// - The pin is version 0. Each period has one table, so all that hold it infer the same pin,
//   and the others use the local default as they would have.
// Detectors relay records uncorrected, so a substation without those tables still trips on time.

#include "protocol/table_fragments.hpp"

namespace ras {

/// The latest restoration up to and including the table's own.
Restoration get_restoration(const TableId& table, const TableHeader& header);
/// Whether the table's successor should be active at the time.
bool is_overdue(const TableHeader& header, TimePoint time);

/// Returns the record with a pin and an open_since that are no older than the restoration's, if
/// the event is real and follows it. A pin of version 0 stays.
EventRecord apply_restoration(EventRecord event, const Restoration& restoration);
/// Both corrections, as far as one of the receiver's tables calls for them.
EventRecord correct_record(EventRecord event, const TableId& table, const TableHeader& header);

}  // namespace ras
