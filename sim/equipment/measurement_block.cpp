#include "sim/equipment/measurement_block.hpp"

#include <cmath>
#include <limits>

#include "scheme/protocol/timing.hpp"

namespace ras::sim {
namespace {

/// Half-widths of uniform noise. A class 0.2 transducer repeats to about 0.1%.
constexpr double relative_power_noise = 0.001;
constexpr double absolute_power_noise_mw = 0.001;
constexpr double frequency_noise_hz = 0.001;
constexpr double spike_probability = 0.2;
constexpr double spike_factor = 10;

}  // namespace

MeasurementBlock::MeasurementBlock(const Subscription& subscription, std::uint64_t seed)
    : points_(subscription.points),
      members_(subscription.member_count),
      publisher_(subscription.block, subscription.member_count,
                 {.min_interval = 4ms, .max_interval = timing::scale_to_telemetry(1s)}),
      random_(seed + std::hash<std::string>{}(subscription.block.reference)) {}

void MeasurementBlock::set_reading(std::size_t index, const PointSample& reading,
                                   Corruption corruption) {
  const PointMapping& mapping = points_[index];
  // A frozen transducer repeats its last value while its device keeps stamping the time.
  if (corruption != Corruption::frozen ||
      !std::holds_alternative<double>(members_[mapping.value])) {
    members_[mapping.value] = measure_value(reading, corruption) / mapping.scale;
  }
  if (mapping.position) {
    members_[*mapping.position] = reading.is_closed ? goose::position_closed : goose::position_open;
  }
  for (const MemberIndex quality : mapping.qualities) {
    members_[quality] = goose::quality_good;
  }
  if (mapping.operation_count) {
    members_[*mapping.operation_count] = std::uint64_t{reading.operation_count.value_or(0)};
  }
  if (mapping.time) {
    members_[*mapping.time] = reading.measured_at;
  }
}

double MeasurementBlock::measure_value(const PointSample& reading, Corruption corruption) {
  if (corruption == Corruption::nan) {
    return std::numeric_limits<double>::quiet_NaN();
  }
  if (corruption == Corruption::spike && std::bernoulli_distribution(spike_probability)(random_)) {
    return reading.value * spike_factor;
  }
  // Meters clamp to exactly 0 when no current flows.
  if (reading.value == 0 && !reading.is_closed) {
    return 0;
  }
  const double noise =
      reading.point.kind == PointKind::frequency
          ? frequency_noise_hz
          : absolute_power_noise_mw + relative_power_noise * std::abs(reading.value);
  return reading.value + std::uniform_real_distribution(-noise, noise)(random_);
}

}  // namespace ras::sim
