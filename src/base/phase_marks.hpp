#pragma once

// Lets a benchmark time the phases of a long calculation. The library itself reads no clock.

#include <functional>
#include <string_view>

namespace ras {

using PhaseObserver = std::function<void(std::string_view phase_name)>;

/// Applies to the calling thread only. An empty observer removes the previous one.
void set_phase_observer(PhaseObserver observer);
/// Ends the phase that began at the previous call. phase_name must have static storage duration.
void mark_phase_end(std::string_view phase_name);

}  // namespace ras
