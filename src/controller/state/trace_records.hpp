#pragma once

// What the history keeps of the measurements around an operation, and of the end of each outage.

#include <memory>
#include <vector>

#include "base/actuator.hpp"
#include "base/element_id.hpp"
#include "base/time.hpp"

namespace ras {

struct TraceChannel {
  /// A branch, with its flow from -> to, or a generator.
  ElementId element;
  std::vector<float> values_mw;

  RAS_FIELDS(element, values_mw)
};

/// A measured change of the position of a feeder's, a generator's or a branch's breaker.
struct Switching {
  ElementId element;
  bool is_closed = false;
  TimePoint time{};

  RAS_FIELDS(element, is_closed, time)
};

/// The measurements of one fixed interval. A value that was not measured is NaN.
struct TraceSegment {
  static constexpr Duration length = 5s;
  static constexpr Duration frequency_step = 100ms;
  static constexpr Duration power_step = 500ms;
  static constexpr std::size_t max_channel_count = 96;
  static constexpr std::size_t max_switching_count = 8192;

  /// A multiple of length since the epoch, so every controller divides the time alike.
  TimePoint started_at{};
  /// Of the main island, at each frequency_step.
  std::vector<float> frequency_hz;
  /// These and the channels have a value at each power_step.
  std::vector<float> load_mw;
  std::vector<float> import_mw;
  std::vector<TraceChannel> channels;
  std::vector<Switching> switchings;

  RAS_FIELDS(started_at, frequency_hz, load_mw, import_mw, channels, switchings)
};

using TraceSegments = std::vector<std::shared_ptr<const TraceSegment>>;

/// The controllers have found a breaker closed again that the scheme had commanded to open.
struct Closing {
  ActuatorId actuator;
  TimePoint time{};

  RAS_FIELDS(actuator, time)
};

}  // namespace ras
