#pragma once

// What RelayChannel assumes of relays, breakers and faults.

#include "base/time.hpp"

namespace ras::relay_limits {

/// Longer than the fault current of a failed reclose.
inline constexpr Duration min_power_time = 250ms;
/// Where no input shows power, this long in service stands for it: longer than a breaker test.
inline constexpr Duration min_service_time = 5s;
/// An input that has not been heard yet is not written off for this long after the start.
inline constexpr Duration first_reading_timeout = 10s;
/// Unless the breaker is closed, a value below this share of the power before is a residual.
inline constexpr double max_residual_share = 0.05;
/// A flow that merely drifts through zero does not cross this many pickups between two scans.
inline constexpr double significant_power_pickups = 5;
/// The response time of a power measurement, during which a scan can catch any value.
inline constexpr Duration power_decay_time = 100ms;
/// A power element can be set as high as this many pickups, so that a ramp crosses its setting.
inline constexpr double max_power_element_pickups = 20;
/// The slowest analogue scan that docs/commissioning.md allows.
inline constexpr Duration max_scan_interval = 500ms;
/// No vote for vanished power starts an event later than this after the drop.
inline constexpr Duration max_power_drop_age = 900ms;
/// A fault depresses the power until it is cleared, which takes backup protection up to this long.
/// With power_decay_time and one scan, a reported value is at most 1 s old.
inline constexpr Duration max_fault_time = 650ms;
/// From a closing to the first value of a relay that scans once a second.
inline constexpr Duration max_first_scan_delay = 1s + power_decay_time;
/// A loss signal is confirmed if the value falls below this share.
inline constexpr double max_run_down_share = 0.8;
/// A signal that has reset can have been spurious.
inline constexpr Duration max_run_down_time_after_pulse = 2s;
/// Longer than two scans.
inline constexpr Duration max_value_lag = 2500ms;
/// For this long after a loss, brief power is an attempt to restart.
inline constexpr Duration restart_window = 60s;
/// More than noise, and less than the deviation at which two relays disagree.
inline constexpr double min_step_share = 0.02;
inline constexpr Duration contact_rest_time = 1s;
/// A failed reclose, with the transit positions, has 6.
inline constexpr std::uint32_t max_transition_count = 12;

}  // namespace ras::relay_limits
