#include "iec104/process_image.hpp"

#include <algorithm>

#include "common/errors.hpp"

namespace ras::iec104 {

void ProcessImage::update_points(std::span<const Point> points) {
  if (points_.empty()) {
    points_.assign(points.begin(), points.end());
    point_revisions_.resize(points.size());
  }
  RAS_CHECK(points.size() == points_.size(), "{} points after {}", points.size(), points_.size());
  const std::uint64_t next_revision = revision_ + 1;
  std::vector<Point> changes;
  for (std::size_t index = 0; index < points.size(); ++index) {
    const Point& point = points[index];
    if (point.value == points_[index].value && point.quality == points_[index].quality) {
      continue;
    }
    points_[index] = point;
    if (std::holds_alternative<bool>(point.value)) {
      changes.push_back(point);
    } else {
      point_revisions_[index] = revision_ = next_revision;
    }
  }
  std::ranges::stable_sort(changes, {}, &Point::time);
  events_.insert(events_.end(), changes.begin(), changes.end());
  for (; events_.size() > event_capacity_; ++first_event_) {
    events_.pop_front();
  }
}

}  // namespace ras::iec104
