#pragma once

#include <array>
#include <span>

#include "field/point_map.hpp"
#include "scheme/protocol/routing.hpp"

namespace ras {

/// Spreads telemetry over the planes, so that either plane alone keeps every point up to date.
class PlaneSelector {
 public:
  /// One plane, or both if the other has not carried one of the points for too long.
  Planes select_planes(std::span<const PointSample> samples, bool is_urgent, Duration now);

 private:
  std::uint32_t instant_count_ = 0;
  Duration last_time_{};
  /// When each plane last carried the point.
  PointMap<std::array<Duration, 2>> sent_at_;
};

}  // namespace ras
