#include "controller/ems/point_values.hpp"

#include <algorithm>
#include <cmath>
#include <ctime>
#include <limits>

#include "controller/ems/ems_parameters.hpp"

namespace ras::ems {
namespace {

/// In multiples of Config::max_delay. A server that is late throughout sends another late value
/// within this time, so no interrogation can pass off its values as current.
constexpr int late_period_count = 3;

std::uint64_t make_address_key(std::uint16_t common_address, iec104::ObjectAddress address) {
  return std::uint64_t{common_address} << 32U | address;
}

std::chrono::seconds get_utc_offset(TimePoint time) {
  const std::time_t seconds = time.time_since_epoch() / 1s;
  std::tm fields{};
  localtime_r(&seconds, &fields);
  return std::chrono::seconds(fields.tm_gmtoff);
}

TimePoint convert_time_tag(const iec104::TimeTag& tag, TimeTagZone zone, TimePoint wall) {
  const TimePoint as_utc(tag.time.time_since_epoch());
  if (zone == TimeTagZone::utc) {
    return as_utc;
  }
  if (!tag.is_summer_time) {
    // Many servers never set the bit, so the tag alone is ambiguous in the repeated hour. The two
    // offsets differ only within a minute of a change of the clocks.
    return std::ranges::min(
        {as_utc - get_utc_offset(wall - 60s), as_utc - get_utc_offset(wall + 60s)}, {},
        [&](TimePoint time) { return std::chrono::abs(wall - time); });
  }
  const std::time_t seconds = as_utc.time_since_epoch() / 1s;
  std::tm fields{};
  gmtime_r(&seconds, &fields);
  fields.tm_isdst = 1;
  return as_utc + std::chrono::seconds(std::mktime(&fields) - seconds);
}

/// An operator's entry is the only source of a position that has no contact, but it is no
/// measurement of power.
bool has_good_quality(const iec104::MonitorObject& object) {
  using namespace iec104::quality_bits;
  if (const auto* const number = std::get_if<float>(&object.value)) {
    return std::isfinite(*number) &&
           (object.quality & (overflow | blocked | substituted | not_topical | invalid)) == 0;
  }
  return (object.quality & (not_topical | invalid)) == 0 &&
         (object.quality & (blocked | substituted)) != blocked;
}

}  // namespace

PointValues::PointValues(const Config& config) : config_(&config) {
  for (const EmsPoint& point : config.points) {
    const auto add_value = [&](iec104::ObjectAddress address, bool is_position) {
      const auto [entry, is_new] =
          value_indices_.emplace(make_address_key(point.common_address, address), values_.size());
      if (is_new) {
        values_.push_back({is_position});
      }
      return entry->second;
    };
    point_indices_.emplace_back(add_value(point.mw_address, false), std::nullopt);
    if (point.position_address) {
      point_indices_.back().second = add_value(*point.position_address, true);
    }
  }
}

void PointValues::store_object(std::uint16_t common_address, const iec104::MonitorObject& object,
                               Duration now, TimePoint wall) {
  const auto entry = value_indices_.find(make_address_key(common_address, object.address));
  if (entry == value_indices_.end()) {
    return;
  }
  Value& value = values_[entry->second];
  if (object.time_tag && config_->time_tag_zone != TimeTagZone::ignored) {
    const Duration age = wall - convert_time_tag(*object.time_tag, config_->time_tag_zone, wall);
    value.late_until = {};
    if (age < -EmsParameters::max_clock_error ||
        age > config_->max_delay + EmsParameters::max_clock_error) {
      refresh_at_ = value.late_until = now + late_period_count * config_->max_delay;
    }
  }
  const float number = std::visit([](auto content) { return float(content); }, object.value);
  const bool is_good = has_good_quality(object) && now >= value.late_until &&
                       std::holds_alternative<bool>(object.value) == value.is_position;
  if (is_good && value.is_received && !value.is_position && number != value.number) {
    changed_at_ = now;
  }
  if (!value.is_position) {
    good_measurement_count_ += (is_good ? 1 : 0) - (value.is_good ? 1 : 0);
    failed_at_ =
        good_measurement_count_ > 0 ? std::nullopt : std::optional(failed_at_.value_or(now));
  }
  value = {value.is_position, true, is_good, number, value.late_until};
}

void PointValues::inherit_late_times(const PointValues& earlier, Duration now) {
  for (std::size_t index = 0; index < values_.size(); ++index) {
    if (const Duration late_until = earlier.values_[index].late_until; late_until > now) {
      values_[index].late_until = late_until;
      refresh_at_ = std::max(refresh_at_.value_or(now), late_until);
    }
  }
}

bool PointValues::has_samples() const {
  return std::ranges::any_of(point_indices_, [&](const auto& indices) {
    return values_[indices.first].is_received &&
           (!indices.second || values_[*indices.second].is_received);
  });
}

std::vector<PointSample> PointValues::list_samples() const {
  std::vector<PointSample> samples;
  samples.reserve(point_indices_.size());
  for (std::size_t index = 0; index < point_indices_.size(); ++index) {
    const EmsPoint& point = config_->points[index];
    const auto& [power_index, position_index] = point_indices_[index];
    const Value& power = values_[power_index];
    const Value* const position = position_index ? &values_[*position_index] : nullptr;
    if (!power.is_received || (position != nullptr && !position->is_received)) {
      continue;
    }
    PointSample sample{.point = point.point, .is_valid = power.is_good};
    if (position != nullptr) {
      sample.is_closed = (position->number != 0) != point.is_position_inverted;
      sample.is_valid = position->is_good;
    }
    if (power.is_good) {
      sample.value = static_cast<float>(point.scale * power.number);
    } else if (sample.is_closed) {
      // The telemetry store then believes the position alone.
      sample.value = std::numeric_limits<float>::quiet_NaN();
    }
    samples.push_back(sample);
  }
  return samples;
}

}  // namespace ras::ems
