#include "field/plane_selector.hpp"

#include <algorithm>
#include <utility>

#include "field/field_node_parameters.hpp"

namespace ras {

Planes PlaneSelector::select_planes(std::span<const PointSample> samples, bool is_urgent,
                                    Duration now) {
  // A hashed counter spreads the points over both planes, whatever the period of their messages.
  // Messages that arrive together take one plane, so that one system call can send them.
  instant_count_ += std::exchange(last_time_, now) != now ? 1 : 0;
  const std::size_t plane = (instant_count_ * 2654435761U) >> 31;
  const bool needs_both = is_urgent || std::ranges::any_of(samples, [&](const PointSample& sample) {
                            return now - sent_at_.find_or_add(sample.point, {now, now})[1 - plane] >
                                   FieldNodeParameters::max_plane_gap;
                          });
  for (const PointSample& sample : samples) {
    std::array<Duration, 2>& times = sent_at_.find_or_add(sample.point, {now, now});
    times[plane] = now;
    times[1 - plane] = needs_both ? now : times[1 - plane];
  }
  return needs_both ? Planes::both : plane == 0 ? Planes::a : Planes::b;
}

}  // namespace ras
