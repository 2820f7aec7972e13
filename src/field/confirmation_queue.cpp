#include "field/confirmation_queue.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/codec.hpp"
#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/event_time.hpp"

namespace ras {
namespace {

/// The first retry covers a lost datagram while the report is still due. The later ones allow for
/// a round trip and a commit.
constexpr std::array<Duration, 5> retry_intervals = {40ms, 500ms, 500ms, 1s, 2s};
/// Far above what a node produces while no controller is running to reclose anything.
constexpr std::size_t max_item_count = 4096;
constexpr std::size_t max_messages_per_burst = 8;
/// A burst takes this long on a link of 2 Mbit/s.
constexpr Duration burst_interval = 40ms;
/// Keeps a Confirmation and its Acknowledgement within one datagram.
constexpr std::size_t max_statement_bytes = 1000;

bool is_same_command(const TripRecord& first, const TripRecord& second) {
  return first.actuator == second.actuator && first.commanded_at == second.commanded_at &&
         first.event == second.event && first.cause == second.cause;
}

void shift_statement_times(Statement& statement, Duration step) {
  if (auto* const selection = std::get_if<Selection>(&statement)) {
    shift_event_time(selection->report, step);
  } else if (auto* const opening = std::get_if<UncommandedOpening>(&statement)) {
    opening->opened_at += step;
    opening->closed_at += opening->is_observed ? step : 0us;
  }
}

}  // namespace

bool ConfirmationQueue::Item::is_unit_opening() const {
  const auto* const opening = statement ? std::get_if<UncommandedOpening>(&*statement) : nullptr;
  return opening != nullptr && opening->actuator.is_unit();
}

void ConfirmationQueue::add_event(const EventRecord& event, TimePoint send_at) {
  std::erase_if(items_, [&](const Item& item) {
    return !item.trip && item.event && item.event->id == event.id &&
           is_same_loss(*item.event, event);
  });
  add_item({event}, send_at);
}

void ConfirmationQueue::add_trip(const TripRecord& trip, const std::optional<EventRecord>& event,
                                 TimePoint send_at, bool is_restored) {
  std::erase_if(items_,
                [&](const Item& item) { return item.trip && is_same_command(*item.trip, trip); });
  add_item({event, trip, is_restored}, send_at);
}

void ConfirmationQueue::cancel_trip(const BreakerCommand& command,
                                    std::span<OutgoingMessage> messages) {
  const auto is_cancelled = [&](const TripRecord& trip) {
    return trip.actuator == command.actuator && trip.event == command.event;
  };
  std::erase_if(items_, [&](const Item& item) { return item.trip && is_cancelled(*item.trip); });
  for (OutgoingMessage& outgoing : messages) {
    if (auto* const confirmation = std::get_if<Confirmation>(&outgoing.message)) {
      std::erase_if(confirmation->trips, is_cancelled);
    }
  }
}

void ConfirmationQueue::add_statement(Statement statement, TimePoint send_at) {
  // A statement has no deadline, and so needs no early retry.
  const std::uint32_t send_count = items_.empty() ? 1 : std::min(send_count_, 1U);
  add_item({.statement = std::move(statement)}, send_at);
  send_count_ = send_count;
}

bool ConfirmationQueue::has_trip(PointId point) const {
  return std::ranges::any_of(items_, [&](const Item& item) {
    return item.trip && get_point(item.trip->actuator) == point;
  });
}

void ConfirmationQueue::erase_statements() {
  revision_ += std::erase_if(items_, [](const Item& item) { return item.statement.has_value(); });
}

void ConfirmationQueue::restore_item(const Item& item, TimePoint send_at) {
  add_item({item.event, item.trip, true, item.statement}, send_at);
}

void ConfirmationQueue::shift_times(Duration step) {
  for (Item& item : items_) {
    if (item.is_restored) {
      continue;
    }
    ++revision_;
    if (item.trip) {
      shift_trip_times(*item.trip, item.event, step);
    } else if (item.statement) {
      shift_statement_times(*item.statement, step);
    } else {
      shift_event_time(*item.event, step);
    }
  }
}

void ConfirmationQueue::add_item(const Item& item, TimePoint send_at) {
  send_at_ = std::min(get_deadline(), send_at);
  send_count_ = 0;
  if (items_.size() == max_item_count) {
    const auto statement =
        std::ranges::find_if(items_, [](const Item& other) { return other.statement.has_value(); });
    items_.erase(statement != items_.end() ? statement : items_.begin());
  }
  items_.push_back(item);
  ++revision_;
}

void ConfirmationQueue::handle_acknowledgement(const Acknowledgement& acknowledgement) {
  revision_ += std::erase_if(items_, [&](const Item& item) {
    if (item.statement) {
      return std::ranges::count(acknowledgement.statements, *item.statement) > 0;
    }
    if (!item.trip) {
      return std::ranges::count(acknowledgement.events, item.event->id) > 0;
    }
    // A controller of release 0.2 echoes only the members that it knows.
    return std::ranges::any_of(acknowledgement.trips, [&](const TripRecord& trip) {
      return is_same_command(trip, *item.trip) && trip.outcome == item.trip->outcome;
    });
  });
}

void ConfirmationQueue::send_statements(TimePoint now, FormatLevel level,
                                        std::vector<OutgoingMessage>& messages) const {
  std::size_t message_count = 0;
  std::size_t byte_count = max_statement_bytes;
  for (const Item& item : items_ | std::views::reverse) {
    if (!item.statement || (level < FormatLevel::level_2 && item.is_unit_opening())) {
      continue;
    }
    const std::size_t size = encode(*item.statement).size();
    byte_count += size;
    if (byte_count > max_statement_bytes) {
      if (++message_count > max_messages_per_burst) {
        return;
      }
      messages.push_back({Destination::to_controllers(), Confirmation{.sent_at = now}});
      byte_count = size;
    }
    std::get<Confirmation>(messages.back().message).statements.push_back(*item.statement);
  }
}

void ConfirmationQueue::handle_timer(TimePoint now, FormatLevel level,
                                     std::vector<OutgoingMessage>& messages) {
  if (now < get_deadline()) {
    return;
  }
  // The newest items go first: they are the ones with a report deadline.
  auto item = items_.rbegin();
  for (std::size_t count = 0; count < max_messages_per_burst && item != items_.rend(); ++count) {
    Confirmation confirmation{.sent_at = now};
    for (; item != items_.rend() && confirmation.trips.size() < Confirmation::max_trip_count &&
           confirmation.events.size() < Confirmation::max_event_count;
         ++item) {
      if (std::exchange(item->is_sent, true)) {
        continue;
      }
      if (item->event && std::ranges::count(confirmation.events, *item->event) == 0) {
        confirmation.events.push_back(*item->event);
      }
      if (item->trip) {
        confirmation.trips.push_back(*item->trip);
      }
    }
    if (!confirmation.events.empty() || !confirmation.trips.empty()) {
      messages.push_back({Destination::to_controllers(), std::move(confirmation)});
    }
  }
  if (std::ranges::any_of(items_,
                          [](const Item& other) { return !other.is_sent && !other.statement; })) {
    send_at_ = now + burst_interval;
    return;
  }
  for (Item& sent : items_) {
    sent.is_sent = false;
  }
  if (level >= FormatLevel::level_1) {
    send_statements(now, level, messages);
  }
  send_at_ =
      now + retry_intervals[std::min<std::size_t>(send_count_++, retry_intervals.size() - 1)];
}

}  // namespace ras
