#include "protocol/node_clock.hpp"

#include <algorithm>

#include "protocol/timing.hpp"

namespace ras {
namespace {

/// Clocks within this difference agree.
constexpr Duration tolerance = 1ms;
/// Round trips older than this no longer bound the offset.
constexpr Duration bounds_life = 3s;
constexpr Duration max_round_trip = 500ms;
/// Linux slews both clocks alike, so their offset moves by little more than the read error.
constexpr Duration max_slew = 500us;

}  // namespace

std::optional<OffsetBounds> compute_offset_bounds(const TimeReply& reply, Duration monotonic) {
  if (reply.time_request > monotonic || reply.time_request < monotonic - max_round_trip ||
      reply.max_error < 0us || reply.max_error > max_round_trip) {
    return std::nullopt;
  }
  const Duration error = tolerance + reply.max_error;
  const Duration time = reply.sender_time.time_since_epoch();
  return OffsetBounds{time - monotonic - error, time - reply.time_request + error,
                      reply.time_request};
}

NodeClock::NodeClock(std::uint32_t controller_count, Duration monotonic, TimePoint wall)
    : bounds_(controller_count),
      offset_(wall.time_since_epoch() - monotonic),
      wall_offset_(offset_) {}

void NodeClock::observe_wall_clock(Duration monotonic, TimePoint wall) {
  wall_offset_ = wall.time_since_epoch() - monotonic;
  if (std::chrono::abs(wall_offset_ - offset_) <= max_slew) {
    offset_ = wall_offset_;
    is_estimated_ = false;
  }
}

void NodeClock::handle_reply(std::uint32_t controller, const TimeReply& reply, Duration monotonic) {
  const auto received = compute_offset_bounds(reply, monotonic);
  if (controller >= bounds_.size() || !received) {
    return;
  }
  OffsetBounds& bounds = bounds_[controller];
  if (bounds.requested_at == reply.time_request) {
    // Another copy of the same exchange, over the other plane or replayed: it can only narrow.
    bounds = {std::max(bounds.lower, received->lower), std::min(bounds.upper, received->upper),
              reply.time_request};
  } else if (bounds.requested_at < reply.time_request) {
    bounds = *received;
  }
  apply_bounds(monotonic);
}

void NodeClock::handle_detector_reply(const TimeReply& reply, Duration monotonic) {
  if (const auto bounds = compute_offset_bounds(reply, monotonic)) {
    correct_unconfirmed_time(*bounds);
  }
}

void NodeClock::correct_unconfirmed_time(const OffsetBounds& bounds) {
  if (!is_confirmed_ && !bounds.contains(offset_)) {
    is_estimated_ = !bounds.contains(wall_offset_);
    offset_ = is_estimated_ ? bounds.get_middle() : wall_offset_;
  }
}

TimeReply NodeClock::make_reply(Duration time_request, Duration monotonic) const {
  return {time_request, get_time(monotonic), is_estimated_ ? timing::arrival_bound : 0us,
          is_confirmed_};
}

void NodeClock::apply_bounds(Duration monotonic) {
  const auto is_current = [&](const OffsetBounds& bounds) {
    return bounds.requested_at > monotonic - bounds_life;
  };
  const auto contains = [&](const OffsetBounds& bounds, Duration offset) {
    return is_current(bounds) && bounds.contains(offset);
  };
  const auto count_support = [&](Duration offset) {
    return std::ranges::count_if(bounds_,
                                 [&](const auto& bounds) { return contains(bounds, offset); });
  };
  const auto majority = std::ssize(bounds_) / 2 + 1;
  if (count_support(offset_) >= majority) {
    is_confirmed_ = true;
    // An estimate is still refined below, and yields to a wall clock that a majority supports.
    if (!is_estimated_) {
      return;
    }
  }
  // One wrong controller and one wide interval can form a majority for a wrong offset.
  if (is_confirmed_ && !is_estimated_ &&
      std::ranges::count_if(bounds_, is_current) - count_support(offset_) < majority) {
    return;
  }
  // Marzullo's algorithm: the best-supported interval starts at one of the lower bounds.
  const Duration lower = std::ranges::max(bounds_, {}, [&](const auto& bounds) {
                           return count_support(bounds.lower);
                         }).lower;
  if (count_support(lower) < majority) {
    return;
  }
  is_confirmed_ = true;
  if (count_support(wall_offset_) >= majority) {
    offset_ = wall_offset_;
    is_estimated_ = false;
  } else if (count_support(offset_) < count_support(lower)) {
    Duration upper = Duration::max();
    for (const OffsetBounds& bounds : bounds_) {
      upper = contains(bounds, lower) ? std::min(upper, bounds.upper) : upper;
    }
    offset_ = lower + (upper - lower) / 2;
    is_estimated_ = true;
  }
}

bool NodeClock::is_suspect() const {
  return std::chrono::abs(wall_offset_ - offset_) > tolerance;
}

}  // namespace ras
