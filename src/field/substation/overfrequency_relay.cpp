#include "field/substation/overfrequency_relay.hpp"

#include <cmath>
#include <numbers>
#include <utility>

#include "base/time_units.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// The highest peak that a table plans for; see journal/over-frequency.md.
constexpr double threshold_pu = 1.029;
/// Nothing closes below this, however fast the frequency recovers.
constexpr double pickup_pu = 1.011;
/// No running grid is above this: such a value is a failed transducer.
constexpr double max_plausible_pu = 1.1;
/// The integral grows at the minimum rate, plus the gain times the excess.
constexpr double min_rate_per_s = 0.3;
constexpr double gain_per_hz_s = 1;
/// Over less time, the transducer's noise would decide the slope.
constexpr Duration min_interval = 150ms;
/// A longer gap between measurements counts as this long.
constexpr Duration max_interval = 300ms;
/// Within this time the same value is a retransmission, which says nothing of the slope.
constexpr Duration max_repeat_interval = 600ms;
constexpr double min_slope_hz_per_s = 0.01;
constexpr Duration alarm_duration = 60s;

/// Multiples of the golden ratio cover the interval from 0 to 1 evenly, over any run of feeders.
double get_closing_integral(FeederId feeder) {
  return std::fmod(feeder * std::numbers::phi, 1);
}

}  // namespace

OverfrequencyRelay::OverfrequencyRelay(const BreakerBank& breakers, const DefaultCommon& settings,
                                       const DefaultSubstation& substation)
    : breakers_(breakers),
      settings_(settings),
      substation_(substation),
      integrals_(breakers.get_feeders().size()) {}

std::vector<FeederId> OverfrequencyRelay::select_feeders(const PointSample& frequency,
                                                         Duration measured_at, TimePoint now) {
  const double nominal_hz = settings_.nominal_millihertz / 1000.0;
  if (const bool is_plausible =
          frequency.is_valid && frequency.value < max_plausible_pu * nominal_hz;
      !is_plausible) {
    previous_.reset();
    return {};
  }
  if (previous_ && measured_at < previous_->time + (frequency.value == previous_->frequency_hz
                                                        ? max_repeat_interval
                                                        : min_interval)) {
    return {};
  }
  const auto earlier = std::exchange(previous_, Measurement{measured_at, frequency.value});
  if (!earlier) {
    return {};
  }
  const Duration interval = measured_at - earlier->time;
  const double slope_hz_per_s = (frequency.value - earlier->frequency_hz) / to_seconds(interval);
  const double excess_hz = slope_hz_per_s < min_slope_hz_per_s
                               ? 0
                               : frequency.value +
                                     slope_hz_per_s * settings_.reclose_lead_ms / 1000 -
                                     threshold_pu * nominal_hz;
  previous_ = {measured_at, frequency.value, excess_hz};
  // A wrong sample, or a transducer that sticks at a wrong value, gives only one rising interval.
  const bool has_picked_up =
      excess_hz > 0 && earlier->excess_hz > 0 && frequency.value > pickup_pu * nominal_hz;
  std::vector<FeederId> feeders;
  for (std::size_t index = 0; index < integrals_.size(); ++index) {
    const FeederId feeder = breakers_.get_feeders()[index];
    if (!is_reclosable(feeder, now)) {
      integrals_[index] = 0;
    } else if (has_picked_up) {
      integrals_[index] += (min_rate_per_s + gain_per_hz_s * excess_hz) *
                           to_seconds(std::min(interval, max_interval));
      if (integrals_[index] > get_closing_integral(feeder)) {
        feeders.push_back(feeder);
        alarm_ends_at_ = measured_at + alarm_duration;
      }
    }
  }
  return feeders;
}

bool OverfrequencyRelay::is_reclosable(FeederId feeder, TimePoint now) const {
  const auto& trip = breakers_.get_last_trip(feeder);
  // While its event is live, the feeder would be tripped again.
  const Duration age = now - breakers_.get_last_command_time(feeder);
  return trip && breakers_.is_open_by_trip(feeder, now) &&
         trip->record.cause != TripCause::manual && trip->record.load_mw > 0 &&
         age >= timing::event_life &&
         age < std::chrono::milliseconds(settings_.reclose_window_ms) &&
         (std::ranges::count(substation_.feeders, feeder, &DefaultFeeder::feeder) > 0 ||
          (trip->event && trip->event->table.snapshot_time > default_time_));
}

}  // namespace ras
