#pragma once

// What a detector's bitmap may open. It is not signed by the controllers, so a substation that
// holds the event's table takes from it only feeders of that table's entry. These functions are for
// one that lacks the table, and has no other way to meet the deadline.

#include "field/substation/default_engine.hpp"
#include "field/table_store.hpp"

namespace ras {

/// Whether a successor of the newest held table is due, or the held versions leave a gap for this
/// one. If neither holds, it is an urgent table or a forgery, and needs its certificate.
bool may_have_missed_table(const TableStore& tables, const TableId& table, TimePoint now);

/// Whether the latest signed data lets the scheme open the feeder.
bool is_known_sheddable(const TableStore& tables, const DefaultEngine& local_default,
                        FeederId feeder);

}  // namespace ras
