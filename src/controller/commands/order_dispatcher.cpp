#include "controller/commands/order_dispatcher.hpp"

#include <set>

#include "controller/backup_shed/replacement_loop.hpp"
#include "controller/commands/command_parameters.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/types/ticks.hpp"
#include "grid/detector_sites.hpp"
#include "scheme/protocol/certificates.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Each order is signed, so a round over a thousand substations is spread over several ticks.
constexpr std::size_t max_orders_per_tick = 48;

std::set<NodeId> list_notified_detectors(const GridModel& model, const BreakerOrder& order) {
  std::set<NodeId> detectors;
  if (order.commanded_losses) {
    for (const ContingencyId id : order.commanded_losses->contingencies) {
      for (const std::uint32_t site : list_contingency_sites(model.contingencies[id])) {
        detectors.insert({{Role::detector, 2 * site}, {Role::detector, 2 * site + 1}});
      }
    }
  }
  return detectors;
}

}  // namespace

void OrderDispatcher::endorse_command(const LogCommand& command, TimePoint now) {
  const std::optional<TripOrder> order = find_trip_order(command);
  // An entry that is not applied yet can change the model. The order is then endorsed once applied.
  if (endorser_.is_enabled() && order && !order->is_empty() && now < order->expires_at &&
      std::ranges::all_of(list_actuators(order->feeders, order->list_units()),
                          [&](ActuatorId actuator) {
                            return context_.telemetry.find_point(get_point(actuator)) != nullptr;
                          })) {
    endorser_.endorse(make_trip_batch(context_.get_model(), *order).statement, now);
  }
}

void OrderDispatcher::expedite() {
  trip_rounds_.reset();
  close_rounds_.reset();
  withdrawal_rounds_.reset();
  is_expedited_ = true;
}

void OrderDispatcher::discard_signatures() {
  const auto erased_count = std::erase_if(queue_, [](const OutgoingMessage& queued) {
    const auto& order = std::get<BreakerOrder>(queued.message);
    return !order.feeders.empty() || !order.units.empty();
  });
  if (erased_count > 0) {
    expedite();
  }
}

void OrderDispatcher::advance(TimePoint now) {
  is_expedited_ = false;
  started_at_ = std::min(started_at_, now);
  // A new event voids a restoration, and the orders that are queued for it.
  if (!queue_.empty() && now < registry_.get_latest_loss_time(now) + timing::event_life) {
    std::erase_if(queue_, [](const OutgoingMessage& queued) {
      const auto& order = std::get<BreakerOrder>(queued.message);
      return order.action == BreakerAction::close && !order.feeders.empty();
    });
  }
  if (context_.consensus.is_caught_up && queue_.empty()) {
    update_close_batches(now);
    if (trip_rounds_.try_acquire(now)) {
      announce_manual_sheds(now);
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
    if (now >= order.expires_at || order.is_empty()) {
      continue;
    }
    const OrderBatch batch = make_trip_batch(context_.get_model(), order);
    endorser_.endorse(batch.statement, now);
    // A follower that has restarted does not know what has opened since the order.
    if (!has_started(order.issued_at, CommandParameters::trip_follower_delay, now) ||
        (order.replaced_event && order.issued_at < started_at_ &&
         !context_.consensus.is_ready_leader) ||
        !is_order_needed(context_, order, now)) {
      continue;
    }
    std::vector<FeederId> feeders = order.feeders;
    std::erase_if(feeders, [&](FeederId feeder) { return has_operated(feeder, order.issued_at); });
    queue_batch(batch, remove_unneeded_feeders(context_, registry_, order, std::move(feeders)),
                now);
    if (order.unit_order) {
      queue_unit_parts(batch, now);
    }
  }
}

bool OrderDispatcher::has_operated(ActuatorId actuator, TimePoint issued_at) const {
  const BreakerPositions& breakers = context_.estimator.breakers;
  return breakers.is_shown_open(actuator, issued_at) ||
         std::max(breakers.get_opening_time(actuator), breakers.get_reclose_time(actuator)) >=
             issued_at;
}

void OrderDispatcher::queue_unit_parts(const OrderBatch& batch, TimePoint now) {
  std::optional<std::vector<ControllerSignature>> signatures;
  if (endorser_.is_certificate_required()) {
    signatures = endorser_.collect_signatures(batch.statement, now);
    if (!signatures) {
      return;
    }
  }
  const UnitSet& inhibited = context_.get_history().settings.back()->settings.inhibited_units;
  std::erase_if(announced_orders_, [&](const auto& item) {
    return std::chrono::abs(now - item.second) > timing::table_life;
  });
  const TimePoint announced_at = announced_orders_.try_emplace(batch.statement, now).first->second;
  for (auto [substation, part] : batch.parts) {
    if (std::ranges::all_of(part.units,
                            [&, issued_at = part.issued_at](UnitId unit) {
                              return has_operated(unit, issued_at);
                            }) ||
        std::ranges::find_first_of(part.units, inhibited) != part.units.end()) {
      continue;
    }
    if (signatures) {
      part.certificate->signatures = *signatures;
    } else {
      part.certificate.reset();
    }
    for (const NodeId detector : list_notified_detectors(context_.get_model(), part)) {
      queue_.push_back({Destination::to_node(detector), part});
    }
    // A detector that has missed the order reports a loss, for which load is shed.
    if (!part.commanded_losses || now >= announced_at + timing::arrival_bound) {
      queue_.push_back({Destination::to_node({Role::substation, substation}), std::move(part)});
    }
  }
}

void OrderDispatcher::update_close_batches(TimePoint now) {
  const History& history = context_.get_history();
  const TablePointer active = history.find_active_table(now);
  const std::pair inputs(context_.state.get_revision(), active ? active->image.id : TableId{});
  if (std::exchange(close_batch_inputs_, inputs) != inputs) {
    close_batches_.clear();
    for (const TablePointer& table : std::set{active, history.find_newest_table()}) {
      if (table && table->image.header.recloses_feeders) {
        add_close_batches(context_, table->image.id,
                          details_cache_.get_details(*table)->reclosing_feeders,
                          list_owned_feeders(context_, registry_, now), close_batches_);
      }
    }
  }
  for (const auto& [key, batch] : close_batches_) {
    endorser_.endorse(batch.statement, now);
  }
}

void OrderDispatcher::announce_manual_sheds(TimePoint now) {
  const History& history = context_.get_history();
  for (const TripOrder& order : context_.state.get_orders().trips) {
    if (order.cause != TripCause::manual || history.format_level < FormatLevel::level_1 ||
        now >= order.expires_at) {
      continue;
    }
    if (const auto shed = history.find_action(order.request_id); shed && shed->result.load_mw > 0) {
      context_.outbox.messages.push_back(
          {Destination::to_detectors(),
           ManualShedNotice{shed->result.command_id, order.issued_at,
                            static_cast<std::uint32_t>(1000 * shed->result.load_mw)}});
    }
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
    return now >= due_at && has_started(due_at, CommandParameters::step_follower_delay, now);
  };
  // This runs on every tick until a table is due, and listing the feeders takes milliseconds.
  const History& history = context_.get_history();
  if ((!is_due(history.find_active_table(now)) && !is_due(history.find_newest_table())) ||
      !confirm_current_state(now)) {
    return;
  }
  for (const auto& [table, command, feeders] : restorations_.list_armed_recloses(now)) {
    const auto batch = close_batches_.find({table->image.id, command->id});
    const std::size_t first_index = queue_.size();
    if (!is_due(table) || batch == close_batches_.end() ||
        !queue_batch(batch->second, feeders, now)) {
      continue;
    }
    close_rounds_.restart(now);
    for (std::size_t index = first_index; index < queue_.size(); ++index) {
      auto& order = std::get<BreakerOrder>(queue_[index].message);
      order.expires_at = now + CommandParameters::close_order_life;
      order.latest_loss_at = registry_.get_latest_loss_time(now);
      for (const FeederId feeder : order.feeders) {
        close_orders_[feeder] = now;
      }
    }
  }
}

void OrderDispatcher::queue_withdrawals(TimePoint now) {
  std::erase_if(close_orders_, [&](const auto& item) {
    return std::chrono::abs(now - item.second) > CommandParameters::close_order_life ||
           context_.estimator.breakers.was_closed_since(item.first, item.second);
  });
  const auto pending = restorations_.list_pending_feeders(now);
  std::set<SubstationId> substations;
  std::erase_if(close_orders_, [&](const auto& item) {
    const bool is_withdrawn = !pending.contains(item.first);
    if (is_withdrawn) {
      substations.insert(context_.get_model().get_feeder_substation(item.first));
    }
    return is_withdrawn;
  });
  for (const SubstationId substation : substations) {
    // The orders of this round expire later, and so stay valid.
    queue_.push_back({Destination::to_node({Role::substation, substation}),
                      BreakerOrder{.action = BreakerAction::close,
                                   .cause = TripCause::manual,
                                   .issued_at = now,
                                   .expires_at = now + CommandParameters::close_order_life - 1us}});
  }
}

bool OrderDispatcher::queue_batch(const OrderBatch& batch, std::vector<FeederId> feeders,
                                  TimePoint now) {
  std::optional<std::vector<ControllerSignature>> signatures;
  if (endorser_.is_certificate_required() && !feeders.empty()) {
    signatures = endorser_.collect_signatures(batch.statement, now);
    if (!signatures) {
      return false;
    }
  }
  std::ranges::sort(feeders);
  for (auto [substation, order] : batch.parts) {
    if (signatures) {
      order.certificate->signatures = *signatures;
    } else {
      order.certificate.reset();
    }
    narrow_order(order, feeders);
    if (!order.feeders.empty()) {
      queue_.push_back({Destination::to_node({Role::substation, substation}), std::move(order)});
    }
  }
  return true;
}

void OrderDispatcher::send_test_order(TimePoint now) {
  const TestOrder& test = context_.state.get_orders().test;
  if (now >= test.detected_at) {
    return;
  }
  for (const std::uint32_t site :
       list_contingency_sites(context_.get_model().contingencies[test.event.contingency])) {
    for (const std::uint32_t detector : {2 * site, 2 * site + 1}) {
      context_.outbox.messages.push_back({Destination::to_node({Role::detector, detector}), test});
    }
  }
}

}  // namespace ras
