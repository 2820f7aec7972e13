#include "controller/order_dispatcher.hpp"

#include <ranges>

#include "controller/makeup_surplus.hpp"
#include "history/feeder_set.hpp"
#include "protocol/timing.hpp"

namespace ras {
namespace {

/// Each order is signed, so a round over a thousand substations is spread over several ticks.
constexpr std::size_t max_orders_per_tick = 48;
constexpr std::size_t max_feeders_per_order = 128;
constexpr Duration trip_follower_delay = 600ms;
constexpr Duration close_follower_delay = 1500ms;
/// A close order that is delayed or replayed beyond this time is void.
constexpr Duration close_order_life = 1s;

}  // namespace

void OrderDispatcher::expedite() {
  trip_rounds_.reset();
  close_rounds_.reset();
  is_expedited_ = true;
}

void OrderDispatcher::advance(TimePoint now) {
  is_expedited_ = false;
  // A new event voids a restoration, and the orders that are queued for it.
  if (!queue_.empty() && registry_.has_event_within(timing::event_life, now)) {
    std::erase_if(queue_, [](const OutgoingMessage& queued) {
      return std::get<BreakerOrder>(queued.message).action == BreakerAction::close;
    });
  }
  if (context_.consensus.is_caught_up && queue_.empty()) {
    if (trip_rounds_.try_acquire(now)) {
      queue_trip_orders(now);
      queue_exclusions(now);
      send_test_order(now);
    }
    if (close_rounds_.try_acquire(now)) {
      queue_close_orders(now);
    }
  }
  for (std::size_t count = 0; count < max_orders_per_tick && !queue_.empty(); ++count) {
    context_.outbox.messages.push_back(std::move(queue_.front()));
    queue_.pop_front();
  }
}

bool OrderDispatcher::has_started(TimePoint issued_at, Duration follower_delay,
                                  TimePoint now) const {
  return context_.consensus.is_ready_leader || now >= issued_at + follower_delay;
}

void OrderDispatcher::queue_trip_orders(TimePoint now) {
  for (const TripOrder& order : context_.state.get_orders().trips) {
    if (now >= order.expires_at || !has_started(order.issued_at, trip_follower_delay, now)) {
      continue;
    }
    // The surplus is withheld at once; the leader's withdrawal of it takes a commit.
    std::vector<FeederId> feeders =
        subtract_feeders(order.feeders, find_surplus_feeders(context_, order));
    std::erase_if(feeders,
                  [&](FeederId feeder) { return context_.is_shown_open(feeder, order.issued_at); });
    queue_by_substation({BreakerAction::trip,
                         order.cause,
                         {},
                         order.issued_at,
                         order.expires_at,
                         order.event,
                         order.version},
                        feeders);
  }
}

void OrderDispatcher::queue_exclusions(TimePoint now) {
  // A substation that comes back must not open replaced feeders at the episode's next event.
  if (!registry_.has_event_within(timing::table_life, now) || !registry_.is_episode_open(now)) {
    return;
  }
  for (const auto& episode : context_.get_history().get_episodes(1)) {
    // A target for which no make-up has been ordered, then or since, is still needed.
    bool is_replaced = false;
    for (const EventPointer& event : episode | std::views::reverse) {
      is_replaced |= !event->makeup_feeders.empty() || !event->withdrawn_feeders.empty();
      if (is_replaced) {
        queue_by_substation({.issued_at = now,
                             .expires_at = now + timing::event_life,
                             .event = event->record,
                             .is_exclusion = true},
                            event->excluded_feeders);
      }
    }
  }
}

void OrderDispatcher::queue_close_orders(TimePoint now) {
  const auto latest_episode = context_.get_history().get_episodes(1);
  const TimePoint latest_event_at =
      latest_episode.empty() ? TimePoint{} : latest_episode.back().back()->record.detected_at;
  auto restorations = context_.state.get_orders().restorations;
  std::erase_if(restorations, [&](const auto& restoration) {
    const TimePoint issued_at = restoration.second;
    return now >= issued_at + restoration_life || issued_at < latest_event_at ||
           !has_started(issued_at, close_follower_delay, now);
  });
  const TablePointer active = context_.get_history().find_active_table(now);
  if (restorations.empty() || !active || registry_.is_episode_open(now)) {
    return;
  }
  std::map<TimePoint, std::vector<FeederId>> feeders_by_restoration;
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    const auto restoration = entry.is_shed()
                                 ? restorations.find(context_.model.get_feeder_zone(feeder))
                                 : restorations.end();
    if (restoration != restorations.end() && entry.opened_at < restoration->second &&
        !context_.is_shown_closed(feeder, entry.opened_at + timing::event_life)) {
      feeders_by_restoration[restoration->second].push_back(feeder);
    }
  }
  for (const auto& [issued_at, feeders] : feeders_by_restoration) {
    queue_by_substation({.action = BreakerAction::close,
                         .cause = TripCause::manual,
                         .issued_at = issued_at,
                         .expires_at = now + close_order_life,
                         .table = active->image.id},
                        feeders);
  }
}

void OrderDispatcher::queue_by_substation(const BreakerOrder& order,
                                          std::span<const FeederId> feeders) {
  std::map<SubstationId, BreakerOrder*> open_orders;
  for (const FeederId feeder : feeders) {
    const SubstationId substation = context_.model.get_feeder_substation(feeder);
    BreakerOrder*& queued = open_orders[substation];
    if (queued == nullptr || queued->feeders.size() == max_feeders_per_order) {
      queue_.push_back({Destination::to_node({Role::substation, substation}), order});
      queued = &std::get<BreakerOrder>(queue_.back().message);
    }
    queued->feeders.push_back(feeder);
  }
}

void OrderDispatcher::send_test_order(TimePoint now) {
  const TestOrder& test = context_.state.get_orders().test;
  if (now >= test.detected_at) {
    return;
  }
  const std::uint32_t site = context_.model.contingencies[test.event.contingency].detector_site;
  for (const std::uint32_t detector : {2 * site, 2 * site + 1}) {
    context_.outbox.messages.push_back({Destination::to_node({Role::detector, detector}), test});
  }
}

}  // namespace ras
