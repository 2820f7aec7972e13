#pragma once

#include <cstdint>

#include "base/scheduling.hpp"

namespace ras::sim {

// Real-time priorities of the test bed, on the scale of transport/scheduling.hpp. The network and
// the equipment are hardware in the field, so other work on the host must not delay them.
inline constexpr int stall_probe_priority = 22;
inline constexpr int relay_priority = 21;
inline constexpr int protection_ingress_priority = 20;
/// A shard takes turns with the nodes on its core. When the core is behind, later copies then reach
/// a node together, in one wake-up.
inline constexpr int protection_shard_priority = trip_path_priority;
inline constexpr int control_network_priority = 7;
inline constexpr int grid_priority = 7;
inline constexpr int feeder_priority = 6;
inline constexpr int telemetry_network_priority = 5;
inline constexpr int protection_repeat_priority = 4;
/// The thread that times the steps and stamps the log lines.
inline constexpr int runner_priority = 6;

enum class ThreadClass : std::uint8_t { realtime, ordinary, background };

/// Requests the real-time priority for a thread of the test bed. If that is refused, a thread of a
/// large cluster that ranks below the reports becomes a background thread, with a higher nice
/// value. A small cluster does not fill its cores, and other work on the host would starve such a
/// thread.
ThreadClass request_test_bed_priority(int priority, std::size_t substation_count);

/// Call after each wake-up. The kernel runs a thread that has slept almost at once, whatever its
/// nice value, so a background thread must yield to let the trip path run first.
void yield_if_background(ThreadClass thread_class);

/// How many of the cores have field nodes. The others stay free for the controllers' reports and
/// the telemetry, even when an event keeps every field core busy.
constexpr std::size_t count_field_cores(std::size_t core_count) {
  return core_count - core_count / 10;
}

/// Pins the calling thread to a core without field nodes, if the host has one.
void pin_to_spare_core();

/// The core that a field node, its station equipment and the protection shard that delivers to it
/// share, so that a delivery wakes no other core. journal/trip-path.md has the measurements. The
/// first call must come from an unpinned thread.
int get_home_core(std::uint32_t node_number);

}  // namespace ras::sim
