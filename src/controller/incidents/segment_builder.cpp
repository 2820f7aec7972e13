#include "controller/incidents/segment_builder.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>

#include "controller/incidents/incident_parameters.hpp"

namespace ras {
namespace {

constexpr std::size_t max_changed_branch_count = 24;
/// A shed can hold a branch at its limit, so these need not change.
constexpr std::size_t max_loaded_branch_count = 4;
constexpr std::size_t max_added_generator_count = 3;
/// As shares of the rating or the capacity. Drift and noise stay below them.
constexpr double min_branch_change = 0.03;
constexpr double min_generator_change = 0.2;

using FrameRange = std::ranges::subrange<std::deque<MeasurementFrame>::const_iterator>;

FrameRange find_frames(const MeasurementBuffer& buffer, TimePoint since, TimePoint until) {
  const auto find_frame = [&](TimePoint time) {
    return std::ranges::lower_bound(buffer.get_frames(), time, {}, &MeasurementFrame::time);
  };
  return {find_frame(since), find_frame(until)};
}

/// Appends the max_count elements with the highest positive compute_score(index, lowest, highest).
void add_best_elements(const FrameRange& frames, std::vector<float> MeasurementFrame::*member,
                       ElementKind kind, std::size_t max_count, const auto& compute_score,
                       std::vector<ElementId>& elements) {
  std::vector<float> lowest_mw((frames.back().*member).size(), INFINITY);
  std::vector<float> highest_mw(lowest_mw.size(), -INFINITY);
  for (const MeasurementFrame& frame : frames) {
    const std::vector<float>& values_mw = frame.*member;
    for (std::size_t index = 0; index < values_mw.size(); ++index) {
      // Both keep their first argument if the second is NaN.
      lowest_mw[index] = std::min(lowest_mw[index], values_mw[index]);
      highest_mw[index] = std::max(highest_mw[index], values_mw[index]);
    }
  }
  std::vector<std::pair<double, std::uint32_t>> scores;
  for (std::uint32_t index = 0; index < lowest_mw.size(); ++index) {
    if (const double score = lowest_mw[index] <= highest_mw[index]
                                 ? compute_score(index, lowest_mw[index], highest_mw[index])
                                 : 0;
        score > 0) {
      scores.emplace_back(score, index);
    }
  }
  const std::span highest = std::span(scores).first(std::min(max_count, scores.size()));
  std::ranges::partial_sort(scores, scores.begin() + std::ssize(highest), std::greater{});
  for (const auto& [score, index] : highest) {
    elements.push_back({kind, index});
  }
}

void add_notable_elements(const GridModel& model, const FrameRange& frames,
                          std::vector<ElementId>& elements) {
  add_best_elements(
      frames, &MeasurementFrame::generator_mw, ElementKind::generator, max_added_generator_count,
      [&](std::uint32_t unit, double lowest_mw, double highest_mw) {
        const double change_mw = highest_mw - lowest_mw;
        return change_mw > min_generator_change * model.generators[unit].capacity_mw ? change_mw
                                                                                     : 0;
      },
      elements);
  for (const bool must_change : {true, false}) {
    add_best_elements(
        frames, &MeasurementFrame::branch_mw, ElementKind::branch,
        must_change ? max_changed_branch_count : max_loaded_branch_count,
        [&](std::uint32_t branch, double lowest_mw, double highest_mw) {
          const double rating_mw = model.branches[branch].emergency_rating_mw;
          const bool has_changed = highest_mw - lowest_mw > min_branch_change * rating_mw;
          return rating_mw > 0 && (has_changed || !must_change)
                     ? std::max(-lowest_mw, highest_mw) / rating_mw
                     : 0;
        },
        elements);
  }
}

std::vector<float> sample_frames(const FrameRange& frames, TimePoint started_at,
                                 const auto& get_value) {
  std::vector<float> values(TraceSegment::length / TraceSegment::power_step, NAN);
  for (const MeasurementFrame& frame : frames) {
    values[(frame.time - started_at) / TraceSegment::power_step] = get_value(frame);
  }
  return values;
}

/// Linear between the samples, unless they are further apart than a value stays current.
std::vector<float> resample_frequency(const std::deque<FrequencySample>& samples,
                                      TimePoint started_at) {
  std::vector<float> values_hz(TraceSegment::length / TraceSegment::frequency_step, NAN);
  TimePoint time = started_at;
  for (float& value_hz : values_hz) {
    const auto next = std::ranges::upper_bound(samples, time, {}, &FrequencySample::time);
    if (next != samples.begin() && next != samples.end() &&
        next->time - next[-1].time <= get_max_value_age()) {
      value_hz = std::lerp(next[-1].frequency_hz, next->frequency_hz,
                           std::chrono::duration<float>(time - next[-1].time) /
                               std::chrono::duration<float>(next->time - next[-1].time));
    }
    time += TraceSegment::frequency_step;
  }
  return values_hz;
}

}  // namespace

std::optional<TraceSegment> build_segment(const GridModel& model, const MeasurementBuffer& buffer,
                                          TimePoint started_at,
                                          std::span<const ElementId> required_elements) {
  const TimePoint ends_at = started_at + TraceSegment::length;
  const FrameRange frames = find_frames(buffer, started_at, ends_at);
  if (std::ranges::all_of(
          frames, [](const MeasurementFrame& frame) { return std::isnan(frame.load_mw); })) {
    return std::nullopt;
  }
  TraceSegment segment{
      started_at, resample_frequency(buffer.get_frequencies(), started_at),
      sample_frames(frames, started_at, std::mem_fn(&MeasurementFrame::load_mw)),
      sample_frames(frames, started_at, std::mem_fn(&MeasurementFrame::import_mw))};
  std::vector<ElementId> elements(required_elements.begin(), required_elements.end());
  add_notable_elements(
      model, find_frames(buffer, started_at, ends_at + IncidentParameters::segment_lookahead),
      elements);
  for (const ElementId element : elements) {
    if (segment.channels.size() < TraceSegment::max_channel_count &&
        std::ranges::count(segment.channels, element, &TraceChannel::element) == 0) {
      segment.channels.push_back(
          {element, sample_frames(frames, started_at, [&](const MeasurementFrame& frame) {
             const std::vector<float>& values_mw =
                 element.kind == ElementKind::branch ? frame.branch_mw : frame.generator_mw;
             return element.index < values_mw.size() ? values_mw[element.index] : NAN;
           })});
    }
  }
  for (const Switching& switching : buffer.get_switchings()) {
    if (switching.time >= started_at && switching.time < ends_at &&
        segment.switchings.size() < TraceSegment::max_switching_count) {
      segment.switchings.push_back(switching);
    }
  }
  return segment;
}

}  // namespace ras
