#pragma once

#include "sim/audit/run_records.hpp"

namespace ras::sim::audit {

/// A command that is sent during a hold cannot name the version that wins. It counts for the loss's
/// final version if both versions select its actuator, and the history has no other version for it.
/// Call this once the commands, the tables and the history have been read.
void assign_winning_versions(RunRecords& run);

}  // namespace ras::sim::audit
