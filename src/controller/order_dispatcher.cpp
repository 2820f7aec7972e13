#include "controller/order_dispatcher.hpp"

#include <ranges>

#include "controller/makeup_need.hpp"
#include "controller/ticks.hpp"
#include "history/feeder_set.hpp"
#include "protocol/record_correction.hpp"
#include "protocol/target_bitmap.hpp"
#include "protocol/timing.hpp"

namespace ras {
namespace {

/// Each order is signed, so a round over a thousand substations is spread over several ticks.
constexpr std::size_t max_orders_per_tick = 48;
constexpr std::size_t max_feeders_per_order = 128;
constexpr Duration trip_follower_delay = 600ms;
/// A substation holds a close order until its table activates. By this long before, the push has
/// ended, and there is time for three rounds.
constexpr Duration close_order_lead = 850ms;
constexpr Duration max_clock_error = 1ms;
constexpr Duration close_follower_delay = 450ms;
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
    const bool is_trip_round = trip_rounds_.try_acquire(now);
    if (is_trip_round) {
      queue_trip_orders(now);
      send_test_order(now);
    }
    // They are most urgent while an event can still open the feeders.
    if (is_trip_round ||
        (exclusion_rounds_.is_due(now) && registry_.has_event_within(timing::event_life, now))) {
      exclusion_rounds_.restart(now);
      queue_exclusions(is_trip_round, now);
    }
    if (close_rounds_.is_due(now)) {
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

void OrderDispatcher::queue_exclusions(bool includes_detectors, TimePoint now) {
  // A substation that comes back must not open replaced feeders at the episode's next event.
  if (!registry_.has_event_within(timing::table_life, now) || !registry_.is_episode_open(now)) {
    return;
  }
  for (const auto& episode : context_.get_history().get_episodes(1)) {
    // A target for which no make-up has been ordered, then or since, is still needed.
    bool is_replaced = false;
    std::vector<FeederId> replaced_feeders;
    for (const EventPointer& event : episode | std::views::reverse) {
      is_replaced |= !event->makeup_feeders.empty() || !event->withdrawn_feeders.empty();
      if (is_replaced) {
        queue_by_substation({.issued_at = now,
                             .expires_at = now + timing::event_life,
                             .event = event->record,
                             .is_exclusion = true},
                            event->excluded_feeders);
        replaced_feeders = unite_feeders(replaced_feeders, event->excluded_feeders);
      }
    }
    if (includes_detectors && !replaced_feeders.empty()) {
      // A notice has room for one bitmap, which holds any set of 5,900 consecutive feeder IDs.
      const auto bitmaps = encode_target_bitmaps(episode.front()->entry.table.version,
                                                 replaced_feeders, max_bitmap_size);
      context_.outbox.messages.push_back(
          {Destination::to_detectors(),
           Exclusions{episode.front()->record.id, now, bitmaps.front()}});
    }
  }
}

void OrderDispatcher::queue_close_orders(TimePoint now) {
  const auto is_due = [&](const TablePointer& table) {
    // A table whose successor is overdue belongs to an outage of the controllers, in which they may
    // have missed an event. The next table arms the feeders that are left.
    if (!table || !table->image.header.recloses_feeders || is_overdue(table->image.header, now)) {
      return false;
    }
    // If this is the first table to cover the episode, a substation with a fast clock could close
    // inside the episode, so the orders wait for the activation itself.
    const TimePoint due_at =
        table->image.header.activation_time +
        (registry_.is_episode_open(now - max_clock_error) ? max_clock_error : -close_order_lead);
    is_expedited_ = is_expedited_ || (now < due_at && due_at < now + ticks::slow);
    return now >= due_at && has_started(due_at, close_follower_delay, now);
  };
  // This runs on every tick until a table is due, and listing the feeders takes milliseconds.
  const History& history = context_.get_history();
  if (!is_due(history.find_active_table(now)) && !is_due(history.find_newest_table())) {
    return;
  }
  for (const auto& [table, issued_at, feeders] : restorations_.list_armed_recloses(now)) {
    if (is_due(table)) {
      close_rounds_.restart(now);
      queue_by_substation({.action = BreakerAction::close,
                           .cause = TripCause::manual,
                           .issued_at = issued_at,
                           .expires_at = now + close_order_life,
                           .table = table->image.id},
                          feeders);
    }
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
