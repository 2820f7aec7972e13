#include "field/confirmation_queue.hpp"

#include <algorithm>

#include "scheme/protocol/event_time.hpp"

namespace ras {
namespace {

/// The first retry covers a lost datagram while the report is still due. The later ones allow for
/// a round trip and a commit.
constexpr std::array<Duration, 5> retry_intervals = {40ms, 500ms, 500ms, 1s, 2s};
/// Far above what a node produces while no controller is running to reclose anything.
constexpr std::size_t max_item_count = 4096;
constexpr std::size_t max_messages_per_retry = 8;

bool is_same_command(const TripRecord& first, const TripRecord& second) {
  return first.feeder == second.feeder && first.commanded_at == second.commanded_at &&
         first.event == second.event && first.cause == second.cause;
}

}  // namespace

void ConfirmationQueue::add_event(const EventRecord& event, TimePoint send_at) {
  std::erase_if(items_, [&](const Item& item) { return !item.trip && item.event->id == event.id; });
  add_item({event}, send_at);
}

void ConfirmationQueue::add_trip(const TripRecord& trip, const std::optional<EventRecord>& event,
                                 TimePoint send_at) {
  std::erase_if(items_,
                [&](const Item& item) { return item.trip && is_same_command(*item.trip, trip); });
  add_item({event, trip}, send_at);
}

void ConfirmationQueue::cancel_trip(const BreakerCommand& command,
                                    std::span<OutgoingMessage> messages) {
  const auto is_cancelled = [&](const TripRecord& trip) {
    return trip.feeder == command.feeder && trip.event == command.event;
  };
  std::erase_if(items_, [&](const Item& item) { return item.trip && is_cancelled(*item.trip); });
  for (OutgoingMessage& outgoing : messages) {
    if (auto* const confirmation = std::get_if<Confirmation>(&outgoing.message)) {
      std::erase_if(confirmation->trips, is_cancelled);
    }
  }
}

void ConfirmationQueue::restore_item(const Item& item, TimePoint send_at) {
  add_item({item.event, item.trip, true}, send_at);
}

void ConfirmationQueue::shift_times(Duration step) {
  for (Item& item : items_) {
    if (item.is_restored) {
      continue;
    }
    if (item.trip) {
      shift_trip_times(*item.trip, item.event, step);
    } else {
      shift_event_time(*item.event, step);
    }
  }
}

void ConfirmationQueue::add_item(const Item& item, TimePoint send_at) {
  send_at_ = std::min(get_deadline(), send_at);
  send_count_ = 0;
  if (items_.size() == max_item_count) {
    items_.erase(items_.begin());
  }
  items_.push_back(item);
}

void ConfirmationQueue::handle_acknowledgement(const Acknowledgement& acknowledgement) {
  std::erase_if(items_, [&](const Item& item) {
    return item.trip ? std::ranges::count(acknowledgement.trips, *item.trip) > 0
                     : std::ranges::count(acknowledgement.events, item.event->id) > 0;
  });
}

void ConfirmationQueue::handle_timer(TimePoint now, std::vector<OutgoingMessage>& messages) {
  if (now < get_deadline()) {
    return;
  }
  // The newest items go first: they are the ones with a report deadline.
  auto item = items_.rbegin();
  for (std::size_t count = 0; count < max_messages_per_retry && item != items_.rend(); ++count) {
    Confirmation confirmation{.sent_at = now};
    for (; item != items_.rend() && confirmation.trips.size() < Confirmation::max_trip_count &&
           confirmation.events.size() < Confirmation::max_event_count;
         ++item) {
      if (item->event && std::ranges::count(confirmation.events, *item->event) == 0) {
        confirmation.events.push_back(*item->event);
      }
      if (item->trip) {
        confirmation.trips.push_back(*item->trip);
      }
    }
    messages.push_back({Destination::to_controllers(), std::move(confirmation)});
  }
  send_at_ =
      now + retry_intervals[std::min<std::size_t>(send_count_++, retry_intervals.size() - 1)];
}

}  // namespace ras
