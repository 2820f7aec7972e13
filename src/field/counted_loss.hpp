#pragma once

#include <cstdint>

namespace ras {

/// EventRecord::power_kw for the rest of a supply whose whole power an earlier event on the same
/// table has reported. It adds nothing to the entry, whereas 0 would mean a failed measurement.
inline constexpr std::int32_t counted_loss_kw = 1;

}  // namespace ras
