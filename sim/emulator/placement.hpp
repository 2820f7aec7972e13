#pragma once

#include <cstdint>
#include <optional>

namespace ras::sim {

/// A network does not wait for its hosts, so this is above the nodes' real-time priority.
inline constexpr int network_priority = 20;

/// The core that a field node, its station equipment and the protection shard that delivers to it
/// should share, so that a delivery wakes no other core. It is nullopt if this process may not
/// use real-time priority: pinned ordinary processes wait behind whatever else has their core.
/// journal/trip-path.md has the measurements. The first call must come from an unpinned thread.
std::optional<int> find_home_core(std::uint32_t node_number);

}  // namespace ras::sim
