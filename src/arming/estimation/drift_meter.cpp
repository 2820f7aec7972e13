#include "arming/estimation/drift_meter.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "arming/estimation/screening_parameters.hpp"
#include "base/quantile.hpp"
#include "base/time_units.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// A change above min_step plus this multiple of the median of the step_window_size nearest is a
/// load step. A step says nothing about the next seconds, and would raise the margins for a minute.
constexpr float step_median_multiple = 4;
constexpr std::size_t step_window_size = 15;
constexpr float min_step = 0.0025F;
/// A change that is complete within the usual age of a table meets every event, and not only those
/// during an outage of the controllers. It counts this many times.
constexpr float usual_age_factor = 1.25F;
/// A history shorter than a table's life is extrapolated, but not beyond this drift.
constexpr float max_extrapolated_drift = 0.03F;
/// A feeder that reads less than this share of its nominal load, or than min_reading_mw, shows only
/// the noise of its meter.
constexpr double min_reading_share = 0.02;
constexpr double min_reading_mw = 0.01;
/// A zone's change is a fraction of at least this share of its nominal load, since the drift also
/// applies to the load that returns.
constexpr float min_zone_load_share = 0.1F;
/// A zone with less than this share of the mean measured load counts towards the drift of the other
/// zones only in proportion to its load.
constexpr float full_weight_load_share = 0.25F;

Duration get_usual_table_age() {
  return timing::snapshot_lead + timing::table_period;
}

bool is_step(std::span<const float> changes, std::size_t index) {
  const float excess = std::abs(changes[index]) - min_step;
  if (excess <= 0) {
    return false;
  }
  const std::size_t count = std::min(step_window_size, changes.size());
  const std::size_t first = std::min(index - std::min(index, count / 2), changes.size() - count);
  std::vector<float> magnitudes;
  for (const float change : changes.subspan(first, count)) {
    magnitudes.push_back(std::abs(change));
  }
  return excess > step_median_multiple * select_quantile(std::move(magnitudes), 0.5);
}

/// The largest magnitude of the sum of up to window_size consecutive changes.
float find_max_change(std::span<const float> changes, std::size_t window_size) {
  float max_change = 0;
  for (std::size_t first = 0; first < changes.size(); ++first) {
    float total = 0;
    for (std::size_t last = first; last < std::min(first + window_size, changes.size()); ++last) {
      total += changes[last];
      max_change = std::max(max_change, std::abs(total));
    }
  }
  return max_change;
}

bool shows_load(const Feeder& feeder, float reading_mw) {
  return std::abs(reading_mw) >=
         std::max(min_reading_mw, min_reading_share * std::abs(feeder.load_mw));
}

/// By zone, from 0 to 1.
std::vector<float> compute_zone_weights(std::vector<float> magnitudes_mw) {
  const float full_weight_mw = full_weight_load_share *
                               std::reduce(magnitudes_mw.begin(), magnitudes_mw.end()) /
                               float(magnitudes_mw.size());
  for (float& value : magnitudes_mw) {
    value = value > 0 ? std::min(1.0F, value / full_weight_mw) : 0;
  }
  return magnitudes_mw;
}

}  // namespace

void DriftMeter::adopt_model(const GridModel& successor) {
  model_ = &successor;
  feeder_mw_.resize(feeder_mw_.empty() ? 0 : successor.feeders.size());
  for (Interval& interval : intervals_) {
    interval.changes.resize(successor.zones.size());
    interval.pickup_changes.resize(successor.zones.size());
    interval.weights.resize(successor.zones.size());
  }
}

void DriftMeter::sample_telemetry(const TelemetryStore& telemetry, TimePoint now) {
  if (std::chrono::abs(now - sampled_at_) <
      timing::scale_to_telemetry(ScreeningParameters::drift_sample_period)) {
    return;
  }
  std::vector<float> feeder_mw(model_->feeders.size());
  std::vector<bool> is_picking_up(feeder_mw.size());
  for (FeederId feeder = 0; feeder < feeder_mw.size(); ++feeder) {
    const PointRecord& record = *telemetry.find_point({PointKind::feeder, feeder});
    if (record.is_closed && !record.fault &&
        now - record.changed_at <=
            timing::scale_to_telemetry(ScreeningParameters::max_unchanged_time)) {
      feeder_mw[feeder] = record.value;
      is_picking_up[feeder] = now - record.reclosed_at < ScreeningParameters::max_pickup_time;
    }
  }
  add_sample(std::move(feeder_mw), now, is_picking_up);
}

void DriftMeter::add_sample(std::vector<float> feeder_mw, TimePoint time,
                            const std::vector<bool>& is_picking_up) {
  if (feeder_mw_.empty() || time <= sampled_at_ ||
      time - sampled_at_ > timing::scale_to_telemetry(ScreeningParameters::max_drift_sample_gap)) {
    intervals_.clear();
  } else {
    std::vector<float> changes(model_->zones.size());
    std::vector<float> magnitudes_mw(changes.size());
    std::vector<float> pickup_changes(changes.size());
    std::vector<float> nominal_mw(changes.size());
    for (FeederId feeder = 0; feeder < feeder_mw.size(); ++feeder) {
      const Feeder& item = model_->feeders[feeder];
      const ZoneId zone = model_->get_feeder_zone(feeder);
      nominal_mw[zone] += float(std::abs(item.load_mw));
      if (shows_load(item, feeder_mw[feeder]) && shows_load(item, feeder_mw_[feeder])) {
        const float change_mw = std::abs(feeder_mw[feeder]) - std::abs(feeder_mw_[feeder]);
        changes[zone] += change_mw;
        pickup_changes[zone] += !is_picking_up.empty() && is_picking_up[feeder] ? change_mw : 0;
        magnitudes_mw[zone] += std::abs(feeder_mw_[feeder]);
      }
    }
    for (ZoneId zone = 0; zone < changes.size(); ++zone) {
      const float size_mw = std::max(
          {magnitudes_mw[zone], min_zone_load_share * nominal_mw[zone], float{min_reading_mw}});
      changes[zone] /= size_mw;
      pickup_changes[zone] /= size_mw;
    }
    intervals_.push_back({sampled_at_, std::move(changes), std::move(pickup_changes),
                          compute_zone_weights(std::move(magnitudes_mw))});
    while (time - intervals_.front().start > ScreeningParameters::drift_history_length) {
      intervals_.pop_front();
    }
  }
  feeder_mw_ = std::move(feeder_mw);
  sampled_at_ = time;
}

std::vector<float> DriftMeter::list_zone_changes(ZoneId zone) const {
  std::vector<float> measured(intervals_.size());
  std::ranges::transform(intervals_, measured.begin(), [&](const Interval& interval) {
    const bool is_recent = sampled_at_ - interval.start <= get_usual_table_age();
    return interval.changes[zone] - (is_recent ? 0 : interval.pickup_changes[zone]);
  });
  std::vector<float> changes(measured.size());
  for (std::size_t index = 0; index < measured.size(); ++index) {
    changes[index] = is_step(measured, index) ? 0 : measured[index];
  }
  return changes;
}

float DriftMeter::compute_drift(std::span<const float> changes) const {
  const Duration mean_interval = (sampled_at_ - intervals_.front().start) / std::ssize(intervals_);
  const auto count_intervals = [&](Duration duration) {
    return static_cast<std::size_t>(std::ceil(to_seconds(duration) / to_seconds(mean_interval)));
  };
  const std::size_t window_size = count_intervals(timing::table_life);
  const float drift = find_max_change(changes, window_size);
  const float extrapolated = drift * float(window_size) / float(changes.size());
  return std::max(
      {drift, std::min(extrapolated, max_extrapolated_drift),
       usual_age_factor * find_max_change(changes, count_intervals(get_usual_table_age()))});
}

std::vector<float> DriftMeter::compute_zone_drifts(std::span<const float> earlier_drifts) const {
  std::vector<float> drifts(model_->zones.size());
  if (intervals_.empty() || sampled_at_ - intervals_.front().start < timing::table_life) {
    std::ranges::copy(earlier_drifts.first(std::min(drifts.size(), earlier_drifts.size())),
                      drifts.begin());
  }
  if (intervals_.empty()) {
    return earlier_drifts.empty() ? std::vector<float>{} : drifts;
  }
  const auto zone_count = static_cast<float>(drifts.size());
  std::vector<float> mean_changes(intervals_.size());
  std::vector<float> weighted_drifts(drifts.size());
  for (ZoneId zone = 0; zone < drifts.size(); ++zone) {
    std::vector<float> changes = list_zone_changes(zone);
    const float earlier_drift = drifts[zone];
    drifts[zone] = std::max(earlier_drift, compute_drift(changes));
    for (std::size_t index = 0; index < changes.size(); ++index) {
      changes[index] *= intervals_[index].weights[zone];
      mean_changes[index] += changes[index] / zone_count;
    }
    weighted_drifts[zone] =
        std::max(earlier_drift * intervals_.back().weights[zone], compute_drift(changes));
  }
  // A zone that has been steady, or is not measured, can start to move as the others do.
  // A margin covers a change that all zones share only if its norm is within max_change_norm.
  const float min_drift =
      std::max(select_quantile(std::move(weighted_drifts), 0.75),
               compute_drift(mean_changes) * std::sqrt(zone_count) / max_change_norm);
  std::ranges::replace_if(
      drifts, [&](float drift) { return drift < min_drift; }, min_drift);
  return drifts;
}

}  // namespace ras
