#pragma once

// The exceptions to P5 and P8. Each function returns the reason, or nullptr if none applies.

#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {

/// The MW of the entry's feeders that were closed at the first event and still are at the time.
double compute_unshed_mw(const RunRecords& run, const Episode& episode, TimePoint time);

/// Why targets that did not open may lack their make-up.
const char* find_makeup_exception(const RunRecords& run, const Episode& episode);

/// Why the grid may be insecure after the record's events.
const char* find_security_exception(const Audit& audit, const PhysicsRecord& record);

}  // namespace ras::sim::audit
