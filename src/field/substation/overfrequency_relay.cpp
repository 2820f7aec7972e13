#include "field/substation/overfrequency_relay.hpp"

#include <cmath>
#include <map>
#include <numbers>

#include "base/time_units.hpp"
#include "field/substation/substation_parameters.hpp"
#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/timing.hpp"
#include "scheme/table/default_rule.hpp"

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
/// A larger excess comes from a supply's return, whose rise leaves under a second on a slow meter.
constexpr double steep_excess_hz = 0.5;
constexpr double steep_gain_per_hz_s = 4;
/// That gain closes the whole shed in one scan, so the surplus must be this share of the losses.
constexpr double min_returned_share = 0.9;
/// A meter's filter hides a part of the first slope.
constexpr double slope_margin = 1.3;
constexpr double min_slope_hz_per_s = 0.01;
/// Above this there is no time to rule out a swing.
constexpr double urgent_pu = 1.02;
/// A steeper rise cannot wait for that.
constexpr double max_swing_hz_per_s = 2.2;
/// Every slower swing has had a peak within max_swing_period, and at most this much lower.
constexpr double max_peak_growth_hz = 0.4;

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

double OverfrequencyRelay::compute_excess_hz(const Measurement& latest) const {
  return latest.slope_hz_per_s < min_slope_hz_per_s
             ? 0
             : latest.frequency_hz + latest.slope_hz_per_s * settings_.reclose_lead_ms / 1000 -
                   threshold_pu * settings_.nominal_millihertz / 1000;
}

bool OverfrequencyRelay::can_be_swing(const Measurement& latest) const {
  // The highest measurement can be a phase jump, so the second one stands for the last peak.
  const auto high_count = std::ranges::count_if(measurements_, [&](const Measurement& earlier) {
    return earlier.time <= rising_since_ &&
           earlier.frequency_hz > latest.frequency_hz - max_peak_growth_hz;
  });
  const Measurement& previous = measurements_.back();
  const bool is_steep = latest.frequency_hz - previous.frequency_hz >
                        max_swing_hz_per_s * to_seconds(latest.time - previous.time);
  return (latest.time - rising_since_ < SubstationParameters::min_rise_time && !is_steep) ||
         high_count > 1;
}

bool OverfrequencyRelay::can_all_have_returned(std::span<const EventRecord> events,
                                               TimePoint now) const {
  std::map<ContingencyId, double> losses_kw;
  double total_kw = 0;
  double largest_kw = 0;
  for (const EventRecord& event : events) {
    const ContingencyId id = event.id.contingency;
    if (id < settings_.contingencies.size() && !adds_no_deficit(event) &&
        now - event.detected_at < std::chrono::milliseconds(settings_.reclose_window_ms)) {
      const auto loss_kw = static_cast<double>(compute_counted_loss_kw(
          settings_.contingencies[id], std::abs(get_step_kw(event).value_or(0))));
      total_kw += loss_kw;
      largest_kw = std::max(largest_kw, losses_kw[id] += loss_kw);
    }
  }
  const double surplus_kw =
      std::max(largest_kw,
               slope_margin * measurements_.back().slope_hz_per_s * settings_.inertia_kw_s_per_hz);
  return surplus_kw >= min_returned_share * total_kw;
}

bool OverfrequencyRelay::add_measurement(Measurement latest) {
  const Measurement earlier = measurements_.back();
  if (latest.frequency_hz <= earlier.frequency_hz) {
    rising_since_ = latest.time;
  }
  latest.slope_hz_per_s =
      (latest.frequency_hz - earlier.frequency_hz) / to_seconds(latest.time - earlier.time);
  latest.excess_hz = compute_excess_hz(latest);
  const double frequency_pu = 1000 * latest.frequency_hz / settings_.nominal_millihertz;
  // A wrong sample, or a transducer that sticks at a wrong value, gives only one rising interval.
  const bool has_picked_up = latest.excess_hz > 0 && earlier.excess_hz > 0 &&
                             frequency_pu > pickup_pu &&
                             (frequency_pu > urgent_pu || !can_be_swing(latest));
  measurements_.push_back(latest);
  while (measurements_.front().time < latest.time - SubstationParameters::max_swing_period) {
    measurements_.pop_front();
  }
  return has_picked_up;
}

std::vector<FeederId> OverfrequencyRelay::select_feeders(const PointSample& frequency,
                                                         Duration measured_at, TimePoint now,
                                                         std::span<const EventRecord> events) {
  if (const bool is_plausible =
          frequency.is_valid &&
          frequency.value < max_plausible_pu * settings_.nominal_millihertz / 1000;
      !is_plausible) {
    measurements_.clear();
    return {};
  }
  if (measurements_.empty()) {
    measurements_.push_back({measured_at, frequency.value});
    rising_since_ = measured_at;
  }
  const Duration interval = measured_at - measurements_.back().time;
  if (interval < (frequency.value == measurements_.back().frequency_hz
                      ? SubstationParameters::max_repeat_interval
                      : SubstationParameters::min_slope_interval)) {
    return {};
  }
  const bool has_picked_up = add_measurement({measured_at, frequency.value});
  const double excess_hz = measurements_.back().excess_hz;
  const bool is_steep = excess_hz > steep_excess_hz && can_all_have_returned(events, now);
  const double rate_per_s = min_rate_per_s + gain_per_hz_s * excess_hz +
                            (is_steep ? steep_gain_per_hz_s * (excess_hz - steep_excess_hz) : 0);
  std::vector<FeederId> feeders;
  for (std::size_t index = 0; index < integrals_.size(); ++index) {
    const FeederId feeder = breakers_.get_feeders()[index];
    if (!is_reclosable(feeder, now)) {
      integrals_[index] = 0;
    } else if (has_picked_up) {
      integrals_[index] +=
          rate_per_s * to_seconds(std::min(interval, SubstationParameters::max_measurement_gap));
      if (integrals_[index] > get_closing_integral(feeder)) {
        feeders.push_back(feeder);
        alarm_ends_at_ = measured_at + SubstationParameters::overfrequency_alarm_duration;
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
