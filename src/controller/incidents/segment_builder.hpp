#pragma once

#include "controller/incidents/measurement_buffer.hpp"

namespace ras {

/// The segment has required_elements first, as far as they fit, and then the branches and
/// generators that have changed most. Returns nullopt if the buffer has no measurement of its time.
std::optional<TraceSegment> build_segment(const GridModel& model, const MeasurementBuffer& buffer,
                                          TimePoint started_at,
                                          std::span<const ElementId> required_elements);

}  // namespace ras
