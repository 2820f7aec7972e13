#include "controller/iec104/process_image.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "base/errors.hpp"

namespace ras::iec104 {

void ProcessImage::add_new_points(std::span<const Point> points) {
  const std::vector<std::size_t> earlier = std::exchange(indices_, {});
  auto known = earlier.begin();
  for (const Point& point : points) {
    if (known != earlier.end() && points_[*known].address == point.address) {
      indices_.push_back(*known++);
    } else {
      indices_.push_back(points_.size());
      points_.push_back(point);
    }
  }
  point_revisions_.resize(points_.size());
}

void ProcessImage::update_points(std::span<const Point> points,
                                 std::span<const Point> listed_changes) {
  if (points.size() > points_.size()) {
    add_new_points(points);
  }
  RAS_CHECK(points.size() == points_.size(), "{} points after {}", points.size(), points_.size());
  const std::uint64_t next_revision = revision_ + 1;
  std::set<ObjectAddress> listed_addresses;
  for (const Point& change : listed_changes) {
    listed_addresses.insert(change.address);
  }
  std::vector<Point> changes;
  for (std::size_t position = 0; position < points.size(); ++position) {
    const Point& point = points[position];
    const std::size_t index = indices_[position];
    if (point.value == points_[index].value && point.quality == points_[index].quality) {
      continue;
    }
    points_[index] = point;
    if (!std::holds_alternative<bool>(point.value)) {
      point_revisions_[index] = revision_ = next_revision;
    } else if (!listed_addresses.contains(point.address)) {
      changes.push_back(point);
    }
  }
  std::ranges::stable_sort(changes, {}, &Point::time);
  events_.insert(events_.end(), changes.begin(), changes.end());
  events_.insert(events_.end(), listed_changes.begin(), listed_changes.end());
  for (; events_.size() > event_capacity_; ++first_event_) {
    events_.pop_front();
  }
}

}  // namespace ras::iec104
