#pragma once

#include <deque>

#include "controller/iec104/asdu.hpp"

namespace ras::iec104 {

/// The current points, and a bounded log of the changes of the single points. Sessions keep only
/// cursors into it, so a slow master costs no memory and delays no other.
class ProcessImage {
 public:
  explicit ProcessImage(std::size_t event_capacity = 65'536) : event_capacity_(event_capacity) {}

  /// Every call must list the earlier addresses in the same order, and may insert new ones, which
  /// log no event. A point whose value and quality are unchanged keeps its time. listed_changes
  /// are logged in place of the differences of their points.
  void update_points(std::span<const Point> points, std::span<const Point> listed_changes = {});

  std::span<const Point> get_points() const { return points_; }
  /// Counts the calls of update_points that changed a measurement.
  std::uint64_t get_revision() const { return revision_; }
  /// The revision at which a measurement last changed; 0 for a single point.
  std::uint64_t get_point_revision(std::size_t index) const { return point_revisions_[index]; }

  /// Events are numbered from 0. Those from get_first_event to before get_end_event are held.
  std::uint64_t get_first_event() const { return first_event_; }
  std::uint64_t get_end_event() const { return first_event_ + events_.size(); }
  const Point& get_event(std::uint64_t number) const { return events_.at(number - first_event_); }

 private:
  void add_new_points(std::span<const Point> points);

  std::size_t event_capacity_;
  /// New points are appended, so that the cursors of the sessions stay valid.
  std::vector<Point> points_;
  /// For each point of update_points, its index in points_.
  std::vector<std::size_t> indices_;
  std::vector<std::uint64_t> point_revisions_;
  std::uint64_t revision_ = 0;
  std::deque<Point> events_;
  std::uint64_t first_event_ = 0;
};

}  // namespace ras::iec104
