#include "scheme/protocol/node_clock.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <utility>

#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

using Bounds = NodeClock::Bounds;

/// Clocks within this difference agree.
constexpr Duration tolerance = 1ms;
/// The time slews by at most one part in this many, the kernel's own limit of 500 ppm.
constexpr int slew_divisor = 2000;
/// The alarm clears once the clocks have agreed for this long.
constexpr Duration suspect_duration = 10s;
/// More than two rounds of a field node's requests. Only a later reply expires an exchange.
constexpr Duration exchange_life = 20s;
/// A path that stays slower is believed once it has been so for this multiple of the difference.
/// Two clocks that slew apart for that long cover the same difference.
constexpr int route_change_factor = slew_divisor / 2;
constexpr std::size_t max_exchange_count = 64;
/// One node that has just started may share the controllers' error, and a trip takes two nodes.
constexpr std::ptrdiff_t min_wall_vote_count = 2;
/// A detector signs its time, so it first asks several sites for the scheme's own.
constexpr Duration time_search_duration = 800ms;
/// From the end of a hold until the command has reached the breaker.
constexpr Duration command_margin = 3ms;

Bounds intersect_bounds(const Bounds& first, const Bounds& second) {
  return {std::max(first.lower, second.lower), std::min(first.upper, second.upper)};
}

Duration get_round_trip(const Bounds& bounds) {
  return bounds.upper - bounds.lower;
}

bool contains_offset(const Bounds& bounds, Duration offset) {
  return bounds.lower - tolerance <= offset && offset <= bounds.upper + tolerance;
}

std::ptrdiff_t count_support(const std::vector<Bounds>& votes, Duration offset) {
  return std::ranges::count_if(votes,
                               [&](const Bounds& vote) { return contains_offset(vote, offset); });
}

/// What to allow for an error between min_error and max_error. A clock that is shown to be wrong
/// may have a counterpart that is as wrong in the other direction.
Duration compute_error_allowance(Duration min_error, Duration max_error, bool is_estimated) {
  return min_error > tolerance || is_estimated ? 2 * max_error : max_error;
}

}  // namespace

NodeClock::NodeClock(Role role, std::uint32_t controller_count, const ClockReading& clocks)
    : role_(role),
      majority_(controller_count / 2 + 1),
      offset_(clocks.wall.time_since_epoch() - clocks.monotonic),
      wall_offset_(offset_),
      started_at_(clocks.monotonic),
      observed_at_(clocks.monotonic) {}

void NodeClock::observe_wall_clock(Duration monotonic, TimePoint wall) {
  const Duration previous_offset = std::exchange(wall_offset_, wall.time_since_epoch() - monotonic);
  // A step that agrees with the round trips is a correction, which slewing would delay by minutes.
  if (role_ != Role::controller && std::chrono::abs(wall_offset_ - previous_offset) > tolerance &&
      expected_bounds_ && contains_offset(*expected_bounds_, wall_offset_)) {
    offset_ = wall_offset_;
  }
  const Duration max_slew =
      monotonic / slew_divisor - std::exchange(observed_at_, monotonic) / slew_divisor;
  const auto support_count = std::ranges::count_if(exchanges_, [&](const Exchange& exchange) {
    return contains_offset(exchange.measured, wall_offset_ - exchange.reply.wall_lead);
  });
  if (2 * support_count >= std::ssize(exchanges_)) {
    offset_ += std::clamp(wall_offset_ - offset_, -max_slew, max_slew);
  }
  if (std::chrono::abs(wall_offset_ - offset_) > tolerance) {
    suspect_until_ = monotonic + suspect_duration;
  } else {
    is_estimated_ = false;
  }
}

Duration NodeClock::handle_reply(NodeId sender, const TimeReply& reply, Duration monotonic) {
  const Duration max_round_trip = timing::scale_to_network(500ms);
  if (reply.time_request > monotonic || reply.time_request < monotonic - max_round_trip ||
      reply.max_error < 0us || reply.max_error > max_round_trip) {
    return {};
  }
  const Duration time = reply.sender_time.time_since_epoch();
  const Bounds measured{time - monotonic, time - reply.time_request};
  Exchange latest{sender, reply, measured, measured, measured, monotonic};
  const Bounds& filtered = latest.filtered;
  const auto previous = std::ranges::find_if(exchanges_, [&](const Exchange& exchange) {
    return exchange.sender == sender && exchange.reply.plane == reply.plane;
  });
  if (previous != exchanges_.end()) {
    if (previous->reply.time_request >= reply.time_request) {
      return {};
    }
    const Bounds common = intersect_bounds(measured, previous->measured);
    latest.unqueued = latest.filtered = common.lower <= common.upper ? common : measured;
    // A slower round trip that contains the earlier one says nothing new about the clock.
    if (const Bounds& earlier = previous->unqueued;
        measured.lower <= earlier.lower + tolerance &&
        earlier.upper <= measured.upper + tolerance &&
        get_round_trip(measured) - get_round_trip(earlier) >
            2 * tolerance + (monotonic - previous->unqueued_at) / route_change_factor) {
      latest.unqueued = earlier;
      latest.unqueued_at = previous->unqueued_at;
    }
    exchanges_.erase(previous);
  } else if (exchanges_.size() == max_exchange_count) {
    exchanges_.erase(exchanges_.begin());
  }
  // A sender's other path contradicts this one only if the sender has stepped its time since.
  std::erase_if(exchanges_, [&](const Exchange& exchange) {
    const Bounds common = intersect_bounds(filtered, exchange.filtered);
    return exchange.reply.time_request < monotonic - exchange_life ||
           (exchange.sender == sender && common.lower > common.upper + tolerance);
  });
  exchanges_.push_back(latest);
  if (sender.role != Role::controller && !first_field_reply_at_) {
    first_field_reply_at_ = monotonic;
  }
  const Duration previous_offset = offset_;
  if (update_offset(monotonic) || (is_confirmed_ && role_ == Role::controller)) {
    update_expected_bounds();
  }
  if (is_confirmed_ && is_estimated_) {
    suspect_until_ = monotonic + suspect_duration;
  }
  return offset_ - previous_offset;
}

template <typename Function>
std::vector<Bounds> NodeClock::collect_votes(Function get_bounds) const {
  std::map<NodeId, Bounds> votes;
  for (const Exchange& exchange : exchanges_) {
    if (const std::optional<Bounds> bounds = get_bounds(exchange)) {
      Bounds& vote = votes.try_emplace(exchange.sender, *bounds).first->second;
      vote = intersect_bounds(vote, *bounds);
    }
  }
  const auto values = votes | std::views::values;
  return {values.begin(), values.end()};
}

std::vector<Bounds> NodeClock::collect_time_votes(bool includes_field) const {
  return collect_votes([&](const Exchange& exchange) -> std::optional<Bounds> {
    const TimeReply& reply = exchange.reply;
    if (!reply.is_confirmed || (exchange.sender.role != Role::controller && !includes_field)) {
      return std::nullopt;
    }
    return Bounds{exchange.filtered.lower - reply.max_error,
                  exchange.filtered.upper + reply.max_error};
  });
}

std::vector<Bounds> NodeClock::collect_wall_votes() const {
  std::vector<Bounds> votes = collect_votes([](const Exchange& exchange) {
    return Bounds{exchange.measured.lower + exchange.reply.wall_lead,
                  exchange.measured.upper + exchange.reply.wall_lead};
  });
  votes.push_back({wall_offset_, wall_offset_});
  return votes;
}

bool NodeClock::follow_votes(const std::vector<Bounds>& votes, std::ptrdiff_t min_support) {
  // Marzullo's algorithm: the best-supported interval starts at one of the lower bounds.
  const auto best = std::ranges::max_element(
      votes, {}, [&](const Bounds& vote) { return count_support(votes, vote.lower); });
  const auto best_support = votes.empty() ? 0 : count_support(votes, best->lower);
  if (best_support < min_support) {
    return false;
  }
  // One wrong controller and one wide interval can form a majority for a wrong offset.
  if (is_confirmed_ && std::ssize(votes) - count_support(votes, offset_) < majority_) {
    return true;
  }
  Bounds agreed = *best;
  for (const Bounds& vote : votes) {
    agreed = contains_offset(vote, best->lower) ? intersect_bounds(agreed, vote) : agreed;
  }
  // A long path supports a wrong clock too, so among many votes a few refute it.
  is_estimated_ =
      count_support(votes, wall_offset_) <
      std::min(best_support, std::max(std::ssize(votes) / 2, std::ssize(votes) - majority_) + 1);
  offset_ = is_estimated_ ? estimate_offset(agreed) : wall_offset_;
  return true;
}

// Wall clocks that all lead the scheme's time alike, as after a leap second, still give it exactly.
Duration NodeClock::estimate_offset(const Bounds& bounds) const {
  const Duration offset = wall_offset_ - exchanges_.back().reply.wall_lead;
  return contains_offset(bounds, offset) ? offset
                                         : bounds.lower + (bounds.upper - bounds.lower) / 2;
}

bool NodeClock::update_offset(Duration monotonic) {
  if (follow_votes(collect_time_votes(false), majority_)) {
    is_confirmed_ = true;
    return true;
  }
  // The field follows the controllers, so a controller decides once, on a sample of the field.
  const bool is_controller = role_ == Role::controller;
  if (is_confirmed_ || (is_controller && monotonic < first_field_reply_at_.value_or(monotonic) +
                                                         timing::scale_to_network(300ms))) {
    return false;
  }
  const auto count_senders = [&](bool counts_controllers) {
    return std::ssize(collect_votes([&](const Exchange& exchange) {
      const bool is_counted = (exchange.sender.role == Role::controller) == counts_controllers;
      return is_counted ? std::optional(exchange.measured) : std::nullopt;
    }));
  };
  // One substation's key must not be enough to set the time that a detector signs.
  const bool has_only_substation_votes =
      role_ == Role::detector && std::ranges::none_of(exchanges_, [](const Exchange& exchange) {
        return exchange.reply.is_confirmed && exchange.sender.role != Role::substation;
      });
  if (!follow_votes(collect_time_votes(true), has_only_substation_votes ? 2 : 1)) {
    // No node in reach has the scheme's time, so it starts from the wall clocks.
    if (!is_controller) {
      return (role_ == Role::substation ||
              monotonic >= started_at_ + timing::scale_to_network(time_search_duration)) &&
             follow_votes(collect_wall_votes(), min_wall_vote_count);
    }
    if (count_senders(true) + 1 < majority_ || count_senders(false) < min_wall_vote_count) {
      return false;
    }
    follow_votes(collect_wall_votes(), 1);
  }
  is_confirmed_ = is_controller;
  return true;
}

void NodeClock::update_expected_bounds() {
  const Duration max_delay = timing::get_settings().max_delay;
  // A sender's estimate can hide this node's own error, so it counts only if there is nothing
  // better.
  const bool has_exact_sender = std::ranges::any_of(exchanges_, [](const Exchange& exchange) {
    return exchange.sender.role == Role::controller && exchange.reply.is_confirmed &&
           exchange.reply.max_error == 0us;
  });
  std::vector<Bounds> votes = collect_votes([&](const Exchange& exchange) -> std::optional<Bounds> {
    const Bounds& bounds = exchange.unqueued;
    if ((is_confirmed_ && role_ != Role::controller && exchange.sender.role != Role::controller) ||
        (has_exact_sender && exchange.reply.max_error > 0us)) {
      return std::nullopt;
    }
    // Only a queue makes a round trip this long, and it can be on either path.
    if (get_round_trip(bounds) > 2 * (max_delay + tolerance)) {
      return bounds;
    }
    return intersect_bounds(bounds, {bounds.upper - max_delay, bounds.lower + max_delay});
  });
  Bounds bounds = std::reduce(votes.begin(), votes.end(), votes.front(), intersect_bounds);
  if (get_round_trip(bounds) > 2 * max_delay && !is_estimated_) {
    // Every round trip was queued, so the clock is trusted as far as none refutes it.
    bounds.lower = bounds.upper = std::clamp(offset_, bounds.lower, bounds.upper);
  } else if (bounds.lower > bounds.upper + tolerance) {
    // A sender's time is wrong or a path is too slow, so the tightest bounds cannot be trusted.
    const auto median = votes.begin() + std::ssize(votes) / 2;
    std::ranges::nth_element(votes, median, std::greater(), &Bounds::lower);
    bounds.lower = median->lower;
    std::ranges::nth_element(votes, median, {}, &Bounds::upper);
    bounds.upper = median->upper;
    // Detectors follow the controllers, so a peer that is ahead counts even in a minority.
    for (const Exchange& exchange : exchanges_) {
      if (role_ == Role::controller && exchange.sender.role == role_ &&
          exchange.reply.is_confirmed) {
        bounds.upper = std::max(bounds.upper, exchange.unqueued.upper - max_delay);
      }
    }
  }
  expected_bounds_ = bounds;
}

TimeReply NodeClock::make_reply(Duration time_request, Duration monotonic,
                                std::size_t plane) const {
  return {.time_request = time_request,
          .sender_time = get_time(monotonic),
          .max_error = get_max_error(),
          .is_confirmed = is_confirmed_,
          .wall_lead = wall_offset_ - offset_,
          .plane = static_cast<std::uint8_t>(plane)};
}

Duration NodeClock::get_max_error() const {
  return is_estimated_ ? timing::arrival_bound : Duration{};
}

Duration NodeClock::get_max_lead() const {
  return expected_bounds_
             ? compute_error_allowance(offset_ - expected_bounds_->upper,
                                       offset_ - expected_bounds_->lower, is_estimated_)
             : timing::event_life;
}

bool NodeClock::is_in_future(TimePoint time, TimePoint now) const {
  return is_checked() && time > now + timing::event_life;
}

bool NodeClock::is_live(const EventRecord& event, TimePoint now) const {
  return is_checked() && !is_in_future(event.detected_at, now) &&
         now < event.detected_at + timing::event_life;
}

Duration NodeClock::get_max_lag(const EventRecord& event) const {
  if (!expected_bounds_) {
    return timing::event_life;
  }
  // The sum of the two would be exact, but would cut the hold of many nodes with exact clocks.
  return std::max(event.max_clock_lead,
                  compute_error_allowance(expected_bounds_->lower - offset_,
                                          expected_bounds_->upper - offset_, is_estimated_));
}

TimePoint NodeClock::get_release_time(const EventRecord& event, TimePoint now) const {
  // An event from far in the future gives no instant to wait for.
  if (event.hold <= Duration{} || now < event.detected_at - timing::arrival_bound) {
    return now;
  }
  // A late report's deadline counts from its sending, but the command that follows its hold must
  // last for the breaker's time within the event's life.
  const Duration send_delay =
      std::max(Duration{}, std::min(event.send_delay, timing::event_life - timing::breaker_time -
                                                          timing::arrival_bound));
  const Duration max_hold =
      std::min(timing::arrival_bound, timing::trip_deadline - command_margin - get_max_lag(event));
  return event.detected_at + std::min(event.hold, send_delay + max_hold);
}

}  // namespace ras
