#pragma once

// Swarm testing: each run draws its own small subset of the possible faults, so that a rare
// combination is not always masked by the others.

#include "sim/deterministic/random.hpp"
#include "sim/deterministic/trace.hpp"

namespace ras::sim::deterministic {

enum class FaultMix : std::uint8_t {
  /// Faults of many kinds, on any node and mostly at any time.
  broad,
  /// A few fault patterns, each repeated around most bursts of events.
  focused,
};

/// The processes that a fault affects.
enum class FaultScope : std::uint8_t {
  /// The leader, one node, or a random subset of one role or of all.
  any,
  leader,
  controllers,
  substations,
  /// One detector of the site whose event the fault is timed by.
  site_detector,
  site_detectors,
  /// Both of those detectors, and a random subset of the substations.
  site_and_substations,
};

/// When a fault starts and ends, relative to an event.
enum class FaultTiming : std::uint8_t {
  starts_before,
  starts_after,
  ends_before,
  /// Starts near one burst, and ends near the next.
  spans_restoration,
};

struct FaultPattern {
  FaultKind kind = FaultKind::kill;
  FaultScope scope = FaultScope::any;
  FaultTiming timing = FaultTiming::starts_before;
  /// Bounds the distance from the event.
  Duration max_offset{};
  Duration max_duration{};
  /// For each burst.
  double probability = 0;
};

struct FaultProfile {
  /// The kinds of the faults that follow no pattern.
  std::vector<FaultKind> kinds;
  Duration mean_interval{};
  std::vector<FaultPattern> patterns;
  /// Before each burst of events.
  Duration idle_time{};
};

FaultProfile draw_fault_profile(Random& random, FaultMix mix);

}  // namespace ras::sim::deterministic
