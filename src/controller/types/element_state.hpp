#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace ras {

/// Whether the element of a contingency carries its power.
///
///     transition  from                   to            when
///     lose        in_service, returned   unknown       a detector reports an event
///     confirm     unknown                out           a device measures it open or idle
///     return      unknown, out           returned      it is closed, and carries power again
///     time out    out                    unknown       no device that shows it out is heard
///     expire      returned               in_service    its loss is older than loss_horizon
///
/// Invariant: silence never returns an element. It leaves `out` and `unknown` for a state with
/// power only on a measurement from after its loss, or on the event of its next loss.
enum class ElementState : std::uint8_t { in_service, out, returned, unknown };
inline constexpr std::array<std::string_view, 4> element_state_names = {"in_service", "out",
                                                                        "returned", "unknown"};

}  // namespace ras
