#pragma once

#include "arming/types/settings.hpp"
#include "controller/state/committed_table.hpp"

namespace ras {

/// A copy of local_default, with snapshot_time, that opens no feeder that settings protect or
/// inhibit. Only the affected sections are encoded again, so the cost is independent of the arming
/// calculation. The shares, quotas, details and settings revision are unchanged.
/// Returns nullopt if nothing would change, or if local_default is stored as an arming table.
std::optional<StoredTable> make_interim_default(const StoredTable& local_default,
                                                const Settings& settings, TimePoint snapshot_time);

}  // namespace ras
