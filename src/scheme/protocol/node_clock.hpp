#pragma once

// The scheme's time at one node: its monotonic clock plus an offset; see docs/internals.md.
//
// The running nodes keep one continuous time, and a node that starts adopts it by round trips. That
// time follows a large step of the wall clocks only by slewing, so no step expires an event
// or revives a table. Round trips cannot show an error of less than the one-way delay, but they
// bound it, and a hold ends early enough for every error within those bounds.

#include "scheme/protocol/messages.hpp"

namespace ras {

/// Both system clocks at one instant.
struct ClockReading {
  Duration monotonic{};
  TimePoint wall{};
};

class NodeClock {
 public:
  /// A range of offsets from the monotonic clock.
  struct Bounds {
    Duration lower{};
    Duration upper{};
  };

  NodeClock(Role role, std::uint32_t controller_count, const ClockReading& clocks);

  TimePoint get_time(Duration monotonic) const { return TimePoint(monotonic + offset_); }
  Duration get_monotonic(TimePoint time) const { return time.time_since_epoch() - offset_; }
  /// When this process started.
  TimePoint get_start_time() const { return get_time(started_at_); }

  /// Call at least once a second.
  void observe_wall_clock(Duration monotonic, TimePoint wall);
  /// Returns the step of the time that the reply causes.
  Duration handle_reply(NodeId sender, const TimeReply& reply, Duration monotonic);
  TimeReply make_reply(Duration time_request, Duration monotonic, std::size_t plane = 0) const;

  /// Whether another node has vouched for the time since the start.
  bool is_checked() const { return expected_bounds_.has_value(); }
  /// Whether the time is the controllers', so that only their majority can step it.
  bool is_confirmed() const { return is_confirmed_; }
  /// Whether the wall clock has recently differed from the time in use: an alarm.
  bool is_suspect() const { return observed_at_ < suspect_until_; }
  /// Zero, unless the time is an estimate from round trips.
  Duration get_max_error() const;
  /// For EventRecord::max_clock_lead.
  Duration get_max_lead() const;

  /// Whether no error between checked clocks explains so late a date. Such an event or table is
  /// from before the time was set back, and of unknown age.
  bool is_in_future(TimePoint time, TimePoint now) const;
  /// Whether the event is within its life. An unchecked time cannot tell it from a replay.
  bool is_live(const EventRecord& event, TimePoint now) const;
  /// By how much the event can be older than it seems.
  Duration get_max_lag(const EventRecord& event) const;
  /// When the event's hold ends. It has ended if the result is not after now.
  TimePoint get_release_time(const EventRecord& event, TimePoint now) const;

 private:
  /// The latest round trip on one path.
  struct Exchange {
    NodeId sender;
    TimeReply reply;
    Bounds measured;
    /// measured, narrowed by the path's previous round trip to filter out a queueing delay.
    Bounds filtered;
    /// filtered, as of the path's last round trip that no queue had lengthened.
    Bounds unqueued;
    Duration unqueued_at{};
  };

  /// One element for each sender: the intersection over its paths of what get_bounds returns.
  template <typename Function>
  std::vector<Bounds> collect_votes(Function get_bounds) const;
  /// The votes of confirmed nodes for the scheme's time, and of all nodes for their wall clocks.
  std::vector<Bounds> collect_time_votes(bool includes_field) const;
  std::vector<Bounds> collect_wall_votes() const;
  /// Returns false, and changes nothing, unless at least min_support votes agree.
  bool follow_votes(const std::vector<Bounds>& votes, std::ptrdiff_t min_support);
  Duration estimate_offset(const Bounds& bounds) const;
  bool update_offset(Duration monotonic);
  void update_expected_bounds();

  Role role_;
  std::ptrdiff_t majority_;
  std::vector<Exchange> exchanges_;
  Duration offset_;
  Duration wall_offset_;
  Duration started_at_;
  Duration observed_at_;
  Duration suspect_until_ = Duration::min();
  std::optional<Duration> first_field_reply_at_;
  /// The senders' offset, if no path is slower than timing::Settings::max_delay.
  std::optional<Bounds> expected_bounds_;
  bool is_confirmed_ = false;
  bool is_estimated_ = false;
};

}  // namespace ras
