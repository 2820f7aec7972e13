#include "controller/commands/order_dispatcher.hpp"

#include <set>

#include "controller/backup_shed/shed_demand.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/ticks.hpp"
#include "grid/detector_sites.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Each order is signed, so a round over a thousand substations is spread over several ticks.
constexpr std::size_t max_orders_per_tick = 48;
constexpr std::size_t max_feeders_per_order = 64;
/// Each also has a time and a confirmation.
constexpr std::size_t max_feeders_per_close_order = 32;
constexpr Duration trip_follower_delay = 600ms;
/// A step must have closed by the next snapshot, even if the leader cannot reach its substation.
constexpr Duration step_follower_delay = 150ms;

}  // namespace

void OrderDispatcher::expedite() {
  trip_rounds_.reset();
  close_rounds_.reset();
  withdrawal_rounds_.reset();
  is_expedited_ = true;
}

void OrderDispatcher::advance(TimePoint now) {
  is_expedited_ = false;
  // A new event voids a restoration, and the orders that are queued for it.
  if (!queue_.empty() && now < registry_.get_latest_loss_time(now) + timing::event_life) {
    std::erase_if(queue_, [](const OutgoingMessage& queued) {
      const auto& order = std::get<BreakerOrder>(queued.message);
      return order.action == BreakerAction::close && !order.feeders.empty();
    });
  }
  if (context_.consensus.is_caught_up && queue_.empty()) {
    if (trip_rounds_.try_acquire(now)) {
      queue_trip_orders(now);
      send_test_order(now);
    }
    if (!close_orders_.empty() && withdrawal_rounds_.try_acquire(now)) {
      queue_withdrawals(now);
    }
    // Without a leader, this controller can have missed an inhibit.
    if (close_rounds_.is_due(now) && context_.consensus.leader) {
      queue_close_orders(now);
    }
  }
  for (std::size_t count = 0; count < max_orders_per_tick && !queue_.empty(); ++count) {
    context_.outbox.messages.push_back(std::move(queue_.front()));
    queue_.pop_front();
  }
}

bool OrderDispatcher::confirm_current_state(TimePoint now) {
  if (context_.consensus.is_ready_leader) {
    return true;
  }
  if (!read_ ||
      std::chrono::abs(now - read_->requested_at) > 2 * (timing::round_trip + ticks::slow)) {
    read_ = PendingRead{raft_.request_read(), now};
  }
  const bool is_confirmed = context_.consensus.confirmed_read >= read_->id;
  if (is_confirmed) {
    read_.reset();
  }
  return is_confirmed;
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
    if (const auto shed =
            order.event ? nullptr : context_.get_history().find_action(order.request_id);
        shed && shed->field_command && shed->field_command->cancelled_at) {
      continue;
    }
    if (order.event &&
        !compute_required_mw(context_, context_.get_history().find_episode(order.event->id), now)) {
      continue;
    }
    std::vector<FeederId> feeders = order.feeders;
    std::erase_if(feeders, [&](FeederId feeder) {
      const BreakerPositions& breakers = context_.estimator.breakers;
      return breakers.is_shown_open(feeder, order.issued_at) ||
             std::max(breakers.get_opening_time(feeder), breakers.get_reclose_time(feeder)) >=
                 order.issued_at;
    });
    queue_by_substation({BreakerAction::trip,
                         order.cause,
                         {},
                         order.issued_at,
                         order.expires_at,
                         order.event,
                         order.version,
                         {},
                         order.min_frequency_hz},
                        feeders);
  }
}

void OrderDispatcher::queue_close_orders(TimePoint now) {
  const auto is_due = [&](const TablePointer& table) {
    if (!table || !table->image.header.recloses_feeders || !is_within_life(table->image.id, now)) {
      return false;
    }
    // A step uses the headroom that the previous table grants to a loss. So it waits until every
    // substation has heard any event on that table.
    const TimePoint due_at = table->image.header.activation_time + timing::arrival_bound;
    is_expedited_ = is_expedited_ || (now < due_at && due_at < now + ticks::slow);
    return now >= due_at && has_started(due_at, step_follower_delay, now);
  };
  // This runs on every tick until a table is due, and listing the feeders takes milliseconds.
  const History& history = context_.get_history();
  if ((!is_due(history.find_active_table(now)) && !is_due(history.find_newest_table())) ||
      !confirm_current_state(now)) {
    return;
  }
  for (const auto& [table, command, feeders] : restorations_.list_armed_recloses(now)) {
    if (is_due(table)) {
      close_rounds_.restart(now);
      queue_by_substation(
          {.action = BreakerAction::close,
           .cause = TripCause::manual,
           .issued_at = command->decided_at,
           .expires_at = now + close_order_life,
           .table = table->image.id,
           .min_frequency_hz = static_cast<float>(context_.model.frequency.get_first_stage_hz()),
           .latest_loss_at = registry_.get_latest_loss_time(now)},
          feeders, command);
    }
  }
}

void OrderDispatcher::queue_withdrawals(TimePoint now) {
  std::erase_if(close_orders_, [&](const auto& item) {
    return std::chrono::abs(now - item.second) > close_order_life ||
           context_.estimator.breakers.was_closed_since(item.first, item.second);
  });
  const auto pending = restorations_.list_pending_feeders(now);
  std::set<SubstationId> substations;
  std::erase_if(close_orders_, [&](const auto& item) {
    const bool is_withdrawn = !pending.contains(item.first);
    if (is_withdrawn) {
      substations.insert(context_.model.get_feeder_substation(item.first));
    }
    return is_withdrawn;
  });
  for (const SubstationId substation : substations) {
    // The orders of this round expire later, and so stay valid.
    queue_.push_back({Destination::to_node({Role::substation, substation}),
                      BreakerOrder{.action = BreakerAction::close,
                                   .cause = TripCause::manual,
                                   .issued_at = now,
                                   .expires_at = now + close_order_life - 1us}});
  }
}

void OrderDispatcher::queue_by_substation(const BreakerOrder& order,
                                          std::span<const FeederId> feeders,
                                          const FieldCommand* restoration) {
  const std::size_t max_count =
      restoration != nullptr ? max_feeders_per_close_order : max_feeders_per_order;
  std::map<SubstationId, BreakerOrder*> open_orders;
  for (const FeederId feeder : feeders) {
    const SubstationId substation = context_.model.get_feeder_substation(feeder);
    BreakerOrder*& queued = open_orders[substation];
    if (queued == nullptr || queued->feeders.size() == max_count) {
      queue_.push_back({Destination::to_node({Role::substation, substation}), order});
      queued = &std::get<BreakerOrder>(queue_.back().message);
    }
    queued->feeders.push_back(feeder);
    if (restoration != nullptr) {
      close_orders_[feeder] = order.expires_at - close_order_life;
      queued->opened_at.push_back(context_.state.get_ledger().get_entries().at(feeder).opened_at);
      queued->confirmed_ids.push_back(restoration->get_confirmed_id(feeder));
    }
  }
}

void OrderDispatcher::send_test_order(TimePoint now) {
  const TestOrder& test = context_.state.get_orders().test;
  if (now >= test.detected_at) {
    return;
  }
  for (const std::uint32_t site :
       list_contingency_sites(context_.model.contingencies[test.event.contingency])) {
    for (const std::uint32_t detector : {2 * site, 2 * site + 1}) {
      context_.outbox.messages.push_back({Destination::to_node({Role::detector, detector}), test});
    }
  }
}

}  // namespace ras
