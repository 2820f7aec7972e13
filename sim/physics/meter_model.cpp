#include "sim/physics/meter_model.hpp"

#include <cmath>
#include <numbers>
#include <utility>

#include "base/time_units.hpp"

namespace ras::sim {

void MeterModel::apply_change(const MeterChange& change) {
  advance_filters();
  if (const auto* const settings = std::get_if<MeterSettings>(&change)) {
    settings_ = *settings;
    advance_filters();
  } else if (const auto* const oscillation = std::get_if<Oscillation>(&change)) {
    oscillation_ = *oscillation;
    oscillation_started_at_ = grid_.get_time();
  } else {
    phase_jump_ = std::get<PhaseJump>(change);
    phase_jump_ends_at_ = grid_.get_time() + phase_jump_.window;
  }
}

bool MeterModel::has_filter() const {
  return settings_.frequency_filter_time > 0s || settings_.power_filter_time > 0s;
}

bool MeterModel::is_ideal() const {
  return !has_filter() && settings_.frequency_noise_hz == 0 && settings_.power_noise_percent == 0 &&
         grid_.get_time() >=
             std::max(oscillation_started_at_ + oscillation_.duration, phase_jump_ends_at_);
}

Duration MeterModel::get_filter_time(PointKind kind) const {
  return kind == PointKind::frequency ? settings_.frequency_filter_time
                                      : settings_.power_filter_time;
}

std::size_t MeterModel::count_points(PointKind kind) const {
  switch (kind) {
    case PointKind::feeder:
      return model_.feeders.size();
    case PointKind::generator:
      return model_.generators.size();
    case PointKind::frequency:
      return model_.substations.size();
    default:
      return model_.branches.size();
  }
}

void MeterModel::advance_filters() {
  const Duration elapsed = grid_.get_time() - std::exchange(filtered_at_, grid_.get_time());
  using enum PointKind;
  for (const PointKind kind : {feeder, generator, branch_from, branch_to, frequency}) {
    const Duration filter_time = get_filter_time(kind);
    if (filter_time == 0s) {
      filter_outputs_.erase(kind);
      continue;
    }
    const auto [item, is_new] = filter_outputs_.try_emplace(kind, count_points(kind));
    const double kept_share = is_new ? 0 : std::exp(-1.0 * elapsed / filter_time);
    for (std::uint32_t index = 0; double& output : item->second) {
      const double input = measure_local_value({kind, index++}).value;
      output = input + kept_share * (output - input);
    }
  }
}

ZoneId MeterModel::get_zone(PointId point) const {
  if (point.kind == PointKind::frequency) {
    return model_.substations[point.index].zone;
  }
  bool is_unit = point.kind == PointKind::generator;
  std::uint32_t index = point.index;
  if (point.kind == PointKind::contingency) {
    is_unit = model_.contingencies[point.index].kind != ContingencyKind::line;
    index = model_.contingencies[point.index].element;
  }
  const BusIndex bus = is_unit ? model_.generators[index].bus : model_.branches[index].from_bus;
  return model_.substations[model_.buses[bus].substation].zone;
}

PointSample MeterModel::measure_local_value(PointId point) const {
  using std::numbers::pi;
  PointSample sample = grid_.measure_point(point);
  const bool is_frequency = point.kind == PointKind::frequency;
  if (const Duration age = grid_.get_time() - oscillation_started_at_;
      age < oscillation_.duration && point.kind != PointKind::feeder) {
    const auto last_zone = static_cast<double>(std::max<std::size_t>(model_.zones.size(), 2) - 1);
    const double swing = std::cos(pi * get_zone(point) / last_zone) *
                         std::sin(2 * pi * age / oscillation_.period) *
                         (1 - 1.0 * age / oscillation_.duration);
    sample.value += static_cast<float>(
        swing * (is_frequency ? oscillation_.amplitude_hz
                              : sample.value * oscillation_.power_percent / 100));
  }
  if (is_frequency && grid_.get_time() < phase_jump_ends_at_ &&
      (!phase_jump_.zone || *phase_jump_.zone == get_zone(point))) {
    sample.value += static_cast<float>(phase_jump_.degrees / 360 / to_seconds(phase_jump_.window));
  }
  return sample;
}

PointSample MeterModel::measure_point(PointId point) {
  PointSample sample = measure_local_value(point);
  // A meter clamps to exactly 0 behind an open breaker.
  if (point.kind == PointKind::contingency || !sample.is_closed) {
    return sample;
  }
  if (const auto outputs = filter_outputs_.find(point.kind); outputs != filter_outputs_.end()) {
    sample.value = static_cast<float>(outputs->second[point.index]);
  }
  const double deviation = point.kind == PointKind::frequency
                               ? settings_.frequency_noise_hz
                               : std::abs(sample.value) * settings_.power_noise_percent / 100;
  if (deviation > 0) {
    sample.value += static_cast<float>(std::normal_distribution(0.0, deviation)(random_));
  }
  return sample;
}

}  // namespace ras::sim
