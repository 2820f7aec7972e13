#pragma once

#include "protocol/messages.hpp"

namespace ras {

/// Both system clocks at one instant.
struct ClockReading {
  Duration monotonic{};
  TimePoint wall{};
};

/// The offsets from the monotonic clock that one round trip allows.
struct OffsetBounds {
  Duration lower{};
  Duration upper{};
  Duration requested_at = Duration::min();

  bool contains(Duration offset) const { return lower <= offset && offset <= upper; }
  Duration get_middle() const { return lower + (upper - lower) / 2; }
};

/// Returns nullopt if the round trip is negative or too long, or the reply is out of range.
std::optional<OffsetBounds> compute_offset_bounds(const TimeReply& reply, Duration monotonic);

/// A node's time: its monotonic clock plus an offset.
///
/// The offset follows the wall clock's slewing, but not a step. Each round trip to a controller
/// bounds the true offset; when most controllers agree that the offset is wrong, it moves to the
/// wall clock if that is within their bounds, and otherwise to the middle of the bounds.
class NodeClock {
 public:
  NodeClock(std::uint32_t controller_count, Duration monotonic, TimePoint wall);

  TimePoint get_time(Duration monotonic) const { return TimePoint(monotonic + offset_); }
  Duration get_monotonic(TimePoint time) const { return time.time_since_epoch() - offset_; }

  /// Call about once a second.
  void observe_wall_clock(Duration monotonic, TimePoint wall);
  void handle_reply(std::uint32_t controller, const TimeReply& reply, Duration monotonic);
  /// One detector's reply corrects the offset only until the controllers have confirmed it.
  void handle_detector_reply(const TimeReply& reply, Duration monotonic);
  /// Moves the offset within bounds, unless the controllers have confirmed it.
  void correct_unconfirmed_time(const OffsetBounds& bounds);
  TimeReply make_reply(Duration time_request, Duration monotonic) const;

  /// Whether a majority of controllers has bounded the offset since the start.
  bool is_confirmed() const { return is_confirmed_; }
  /// Whether the offset is only an estimate from round trips, too coarse to time a hold.
  bool is_estimated() const { return is_estimated_; }
  /// Whether the wall clock disagrees with the offset in use: an alarm.
  bool is_suspect() const;

 private:
  void apply_bounds(Duration monotonic);

  std::vector<OffsetBounds> bounds_;
  Duration offset_;
  Duration wall_offset_;
  bool is_confirmed_ = false;
  bool is_estimated_ = false;
};

}  // namespace ras
