#pragma once

// Every controller buffers the telemetry, and the leader commits the segments around each stored
// event and trip that the history lacks. A new leader thus continues from its own buffer, with no
// handover, and the first segment committed for an interval stays the only one.

#include "controller/incidents/incident_parameters.hpp"
#include "controller/types/context.hpp"
#include "controller/types/live_measurements.hpp"

namespace ras {

class MeasurementBuffer;

class TraceRecorder {
 public:
  using Context = ContextOf<uses::State, uses::Telemetry, uses::Consensus, uses::Output>;

  explicit TraceRecorder(const Context& context);
  ~TraceRecorder();
  TraceRecorder(const TraceRecorder&) = delete;
  TraceRecorder& operator=(const TraceRecorder&) = delete;

  /// Call at least once in each TraceSegment::power_step.
  void advance(TimePoint now);
  /// Null before the first call of advance.
  const std::shared_ptr<const LiveMeasurements>& get_live_measurements() const { return live_; }

 private:
  void propose_next_segment(TimePoint now);

  const Context context_;
  std::unique_ptr<MeasurementBuffer> buffer_;
  std::shared_ptr<const LiveMeasurements> live_;
  /// The start of the segment that was proposed last, and when it may be proposed again.
  TimePoint proposed_start_{};
  RateLimit repeats_{IncidentParameters::trace_repeat_interval};
};

}  // namespace ras
