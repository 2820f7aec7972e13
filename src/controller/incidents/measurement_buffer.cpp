#include "controller/incidents/measurement_buffer.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "controller/incidents/incident_parameters.hpp"

namespace ras {
namespace {

/// Chattering contacts must not exhaust the memory.
constexpr std::size_t max_buffered_switching_count = 100'000;

void erase_items_before(auto& items, TimePoint time) {
  while (!items.empty() && items.front().time < time) {
    items.pop_front();
  }
}

/// The median of the current meters that have not changed since the time.
std::optional<float> find_steady_frequency_hz(const TelemetryStore& telemetry, TimePoint time) {
  std::vector<float> values_hz;
  const Duration max_age = get_max_value_age();
  for (SubstationId id = 0; id < telemetry.get_model().substations.size(); ++id) {
    const PointRecord& record = *telemetry.find_point({PointKind::frequency, id});
    if (!record.fault && record.is_closed && record.changed_at <= time &&
        record.value_at >= time - max_age) {
      values_hz.push_back(record.value);
    }
  }
  if (values_hz.empty()) {
    return std::nullopt;
  }
  const auto median = values_hz.begin() + std::ssize(values_hz) / 2;
  std::ranges::nth_element(values_hz, median);
  return *median;
}

}  // namespace

float MeasurementBuffer::read_point(const TelemetryStore& telemetry, PointId point,
                                    ElementKind kind, TimePoint now) {
  const PointRecord& record = *telemetry.find_point(point);
  const Position position = now - record.position_at > max_value_age_ ? Position::unknown
                            : record.is_closed                        ? Position::closed
                                                                      : Position::open;
  const Position earlier =
      std::exchange(positions_[static_cast<std::size_t>(point.kind)][point.index], position);
  // After a gap in the telemetry, the time of a change is not known.
  if (position != earlier && position != Position::unknown && earlier != Position::unknown &&
      switchings_.size() < max_buffered_switching_count) {
    switchings_.push_back({{kind, point.index},
                           record.is_closed,
                           record.is_closed ? record.reclosed_at : record.closed_at});
  }
  if (position == Position::unknown) {
    return NAN;
  }
  // The screening believes a jump only once it has persisted, but a trace shows it at its time.
  if (record.suspect_value) {
    return *record.suspect_value;
  }
  return record.fault || now - record.value_at > max_value_age_ ? NAN : record.value;
}

void MeasurementBuffer::add_frequencies(const TelemetryStore& telemetry, TimePoint now) {
  const TimePoint until = now - IncidentParameters::frequency_lag;
  const auto get_latest_time = [&] {
    return frequencies_.empty() ? until - max_value_age_ : frequencies_.back().time;
  };
  for (const auto& [frequency_hz, time] :
       telemetry.get_frequency_meter().list_medians(get_latest_time(), until)) {
    if (time >= get_latest_time() + TraceSegment::frequency_step / 2) {
      frequencies_.push_back({time, frequency_hz});
    }
  }
  // The meter gets no sample of a value that repeats, as within the deadband of an EMS.
  if (until - get_latest_time() > get_max_report_gap()) {
    if (const auto frequency_hz = find_steady_frequency_hz(telemetry, until)) {
      frequencies_.push_back({until, *frequency_hz});
    }
  }
}

bool MeasurementBuffer::add_frame(const TelemetryStore& telemetry, TimePoint now) {
  const TimePoint time = now - now.time_since_epoch() % TraceSegment::power_step;
  if (!frames_.empty() && time < frames_.back().time - TraceSegment::length) {
    *this = {};
  }
  if (!frames_.empty() && time <= frames_.back().time) {
    return false;
  }
  const GridModel& model = telemetry.get_model();
  const std::array counts{model.feeders.size(), model.generators.size(), model.branches.size(),
                          model.branches.size()};
  // A controller that has been paused has missed the time of any change, too.
  const bool has_gap = !frames_.empty() && time - frames_.back().time > max_value_age_;
  for (std::size_t kind = 0; kind < counts.size(); ++kind) {
    positions_[kind].resize(has_gap ? 0 : counts[kind]);
    positions_[kind].resize(counts[kind]);
  }

  MeasurementFrame frame{time, std::vector<float>(model.branches.size()),
                         std::vector<float>(model.generators.size())};
  double load_mw = 0;
  bool has_load = false;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    const PointId point{PointKind::feeder, feeder};
    const float value_mw = read_point(telemetry, point, ElementKind::feeder, now);
    has_load |= !std::isnan(value_mw);
    load_mw += !std::isnan(value_mw)              ? value_mw
               : model.feeders[feeder].is_retired ? 0
                                                  : telemetry.find_point(point)->value;
  }
  bool has_supply = false;
  for (std::uint32_t unit = 0; unit < model.generators.size(); ++unit) {
    const PointId point{PointKind::generator, unit};
    const float value_mw = read_point(telemetry, point, ElementKind::generator, now);
    frame.generator_mw[unit] = value_mw;
    has_supply |= !std::isnan(value_mw);
    if (model.generators[unit].is_interconnector && !model.generators[unit].is_retired) {
      frame.import_mw += std::isnan(value_mw) ? telemetry.find_point(point)->value : value_mw;
    }
  }
  frame.load_mw = has_load ? static_cast<float>(load_mw) : NAN;
  frame.import_mw = has_supply ? frame.import_mw : NAN;
  for (std::uint32_t branch = 0; branch < model.branches.size(); ++branch) {
    const float from_mw =
        read_point(telemetry, {PointKind::branch_from, branch}, ElementKind::branch, now);
    const float to_mw =
        read_point(telemetry, {PointKind::branch_to, branch}, ElementKind::branch, now);
    frame.branch_mw[branch] = std::isnan(from_mw) ? to_mw : from_mw;
  }
  frames_.push_back(std::move(frame));
  add_frequencies(telemetry, now);
  erase_items_before(frames_, now - IncidentParameters::buffer_retention);
  erase_items_before(frequencies_, now - IncidentParameters::buffer_retention);
  erase_items_before(switchings_, now - IncidentParameters::buffer_retention);
  return true;
}

}  // namespace ras
