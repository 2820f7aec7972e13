#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace ras {

/// Whether the element of a contingency carries its power.
///
///     transition  from                   to            when
///     lose        in_service, returned   unknown       a detector reports an event
///     confirm     unknown, running_down  out           a device measures it open or idle
///     run down    unknown, returned      running_down  a supply stays closed, and its output falls
///     return      unknown, out           returned      it is closed, and carries power again
///     time out    out                    unknown       no device that shows it out is heard
///     expire      returned               in_service    its loss is older than loss_horizon
///
/// Invariant: silence never returns an element. It leaves `out` and `unknown` for a state with
/// power only on a measurement from after its loss, or on the event of its next loss.
enum class ElementState : std::uint8_t { in_service, running_down, out, returned, unknown };
inline constexpr std::array<std::string_view, 5> element_state_names = {
    "in_service", "running_down", "out", "returned", "unknown"};

}  // namespace ras
