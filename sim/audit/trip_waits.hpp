#pragma once

// Why an event's last trip was slower than its network path. The result explains a figure, and
// excuses no violation, so it may rely on the nodes' own logs.

#include "sim/audit/run_records.hpp"

namespace ras::sim::audit {

/// An event with a greater overhead has waited.
inline constexpr Duration max_prompt_overhead = 5ms;

/// The latency of the last target, less the relays' delay and the longest path to any target.
/// figures.latency must be set.
Duration compute_overhead(const Loss& loss, const LossFigures& figures);

/// One of the causes in docs/reference/records.md. figures.latency must be set.
std::string find_wait_cause(const RunRecords& run, const Loss& loss, const LossFigures& figures);

}  // namespace ras::sim::audit
