#include "scheme/protocol/timing.hpp"

#include "base/errors.hpp"
#include "base/time_units.hpp"

namespace ras::timing {
namespace {

constexpr Settings default_settings;
/// Covers the clocks' error and the time that a detector and a substation take for an event.
constexpr Duration arrival_margin = 5ms;

constexpr Duration scale_timeout(Duration timeout, Duration setting, Duration default_setting) {
  return timeout * std::max(setting, default_setting).count() / default_setting.count();
}

struct Times {
  Settings settings;
  Duration arrival_bound = settings.max_delay + arrival_margin;
  Duration round_trip = 2 * arrival_bound;
  Duration shed_delay = settings.trip_deadline + settings.breaker_time;
  Duration event_life =
      settings.trip_deadline + scale_timeout(300ms, settings.max_delay, default_settings.max_delay);
  Duration settling_time = event_life + settings.breaker_time +
                           scale_timeout(150ms, settings.max_delay, default_settings.max_delay);
  Duration snapshot_lead = settings.table_period * 7 / 10;
  Duration table_retention = settings.table_life + settings.table_period;
};

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): set once, by configure.
constinit Times times;

void check_range(std::string_view name, Duration value, Duration min, Duration max,
                 std::string_view reason = "") {
  if (value < min || value > max) {
    throw InputError("{} is {}, but must be from {} to {}{}", name, to_milliseconds(value),
                     to_milliseconds(min), to_milliseconds(max), reason);
  }
}

}  // namespace

const Duration& trip_deadline = times.settings.trip_deadline;
const Duration& table_period = times.settings.table_period;
const Duration& table_life = times.settings.table_life;
const Duration& breaker_time = times.settings.breaker_time;
const Duration& telemetry_period = times.settings.telemetry_period;
const Duration& arrival_bound = times.arrival_bound;
const Duration& round_trip = times.round_trip;
const Duration& shed_delay = times.shed_delay;
const Duration& event_life = times.event_life;
const Duration& settling_time = times.settling_time;
const Duration& snapshot_lead = times.snapshot_lead;
const Duration& table_retention = times.table_retention;

void validate(const Settings& settings) {
  check_range("max_delay_ms", settings.max_delay, 1ms, 250ms);
  check_range("breaker_time_ms", settings.breaker_time, 10ms, 200ms);
  check_range("telemetry_period_ms", settings.telemetry_period, 100ms, 10s);
  check_range("trip_deadline_ms", settings.trip_deadline, settings.max_delay + 2 * arrival_margin,
              400ms, ": a trip can be held for max_delay_ms plus 5 ms");
  check_range("table_period_ms", settings.table_period,
              std::max(default_settings.table_period, 20 * settings.max_delay), 10s,
              ": a table is computed, committed and sent within a period, over max_delay_ms");
  check_range("table_life_ms", settings.table_life,
              3 * settings.table_period + settings.telemetry_period, 50s,
              ": a table must last 3 times table_period_ms plus telemetry_period_ms, to outlive a "
              "change of leader");
}

void configure(const Settings& settings) {
  validate(settings);
  times = Times{settings};
}

const Settings& get_settings() {
  return times.settings;
}

std::uint32_t compute_settings_digest() {
  // FNV-1a over whole values: every heartbeat calls this, and it must not allocate.
  std::uint32_t digest = 2166136261U;
  std::apply(
      [&](auto... values) {
        ((digest = (digest ^ static_cast<std::uint32_t>(values.count())) * 16777619U), ...);
      },
      times.settings.tie_fields());
  return digest;
}

Duration scale_to_network(Duration timeout) {
  return scale_timeout(timeout, times.settings.max_delay, default_settings.max_delay);
}

Duration scale_to_telemetry(Duration timeout) {
  return scale_timeout(timeout, telemetry_period, default_settings.telemetry_period);
}

}  // namespace ras::timing
