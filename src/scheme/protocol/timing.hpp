#pragma once

// The scheme's times. Six settings give all the others; see docs/reference/configuration.md.
//
// A process belongs to one scheme, so it calls configure once, before it starts a thread or builds
// a state machine. Never copy these values into a namespace-scope or static variable: it would keep
// the defaults.

#include "base/fields.hpp"
#include "base/time.hpp"

namespace ras::timing {

struct Settings {
  /// The longest one-way WAN delay.
  Duration max_delay = 80ms;
  Duration trip_deadline = 100ms;
  Duration table_period = 2s;
  Duration table_life = 10s;
  Duration breaker_time = 50ms;
  Duration telemetry_period = 1s;

  bool operator==(const Settings&) const = default;
  RAS_FIELDS(max_delay, trip_deadline, table_period, table_life, breaker_time, telemetry_period)
};

/// Throws InputError, which names the setting and its allowed range.
void validate(const Settings& settings);
/// Validates settings and derives every value below from them.
void configure(const Settings& settings);
const Settings& get_settings();
/// Differs between nodes whose settings differ.
std::uint32_t compute_settings_digest();

/// Every reachable target trips within this time of the detection.
extern const Duration& trip_deadline;
/// Versions activate at multiples of this period since the epoch.
extern const Duration& table_period;
/// A table whose snapshot is older than this at the detection time is not used.
extern const Duration& table_life;
/// The slowest feeder breaker interrupts its current this long after the command.
extern const Duration& breaker_time;
/// Every measurement is reported at least this often.
extern const Duration& telemetry_period;

/// Settings::max_delay plus a margin: every event has arrived by then. The longest hold.
extern const Duration& arrival_bound;
/// A request and its reply have both arrived by then.
extern const Duration& round_trip;
/// From the detection until the last breaker has opened, for a trip that uses all of its deadline.
extern const Duration& shed_delay;
/// An event triggers trips until this long after its detection.
extern const Duration& event_life;
/// Telemetry shows a loss and its shed this long after the detection.
extern const Duration& settling_time;
/// The leader takes a version's snapshot this long before its activation.
extern const Duration& snapshot_lead;
/// Nodes keep the tables whose snapshot is within this time of the newest one's.
extern const Duration& table_retention;

/// A push is spread over this time, since the whole table at once would overflow a detector's link.
inline constexpr Duration push_pacing = 150ms;
/// Reports of one contingency whose detection times differ by at most this are one loss. A detector
/// reports an element at most once in this time.
inline constexpr Duration loss_window = 1s;

/// Lengthens a timeout that suits the default max_delay in proportion to a longer one.
Duration scale_to_network(Duration timeout);
/// Lengthens a timeout that suits the default telemetry_period in proportion to a longer one.
Duration scale_to_telemetry(Duration timeout);

}  // namespace ras::timing
