#include "controller/state/replicated_state.hpp"

#include <utility>

#include "controller/state/feeder_set.hpp"
#include "controller/state/migration.hpp"
#include "controller/state/model_history.hpp"

namespace ras {
namespace {

/// Another provisioning changes this controller's files, and a replay of the log must not depend on
/// them. So the position in the first version's header replaces the provisioned one.
void replace_provisioned_switch(const OutputSwitch& position, std::vector<SwitchChange>& changes) {
  std::erase_if(changes,
                [](const SwitchChange& change) { return change.attribution.user.empty(); });
  if (changes.empty() && position != OutputSwitch{}) {
    changes.push_back({position});
  }
}

}  // namespace

ReplicatedState::ReplicatedState(const GridModel& model, Settings initial_settings,
                                 TablePointer provisioned_default, const RetentionLimits& limits)
    : model_(&model),
      limits_(limits),
      provisioned_default_id_(provisioned_default ? provisioned_default->image.id : TableId{}) {
  if (provisioned_default && provisioned_default->image.header.output_switch != OutputSwitch{}) {
    history_.switch_changes.push_back({provisioned_default->image.header.output_switch});
  }
  history_.default_table = std::move(provisioned_default);
  history_.settings.push_back(std::make_shared<const SettingsRevision>(
      SettingsRevision{.settings = std::move(initial_settings)}));
  const std::shared_ptr<const GridModel> unowned(std::shared_ptr<void>(), &model);
  history_.models.push_back(std::make_shared<const ModelRevision>(ModelRevision{.grid = unowned}));
}

StateChanges ReplicatedState::apply_command(const LogCommand& command) {
  StateChanges changes;
  const auto migrated = migrate_command(command, history_, get_latest_order_time());
  std::visit([&](const auto& alternative) { apply(alternative, changes); },
             migrated ? *migrated : command);
  // Pruning walks the whole history, so it runs with each table and not with each batch of trips.
  if (!std::holds_alternative<RecordTrips>(command) ||
      std::max(history_.other_trips->size(), history_.uncommanded_openings->size()) >
          2 * limits_.other_trip_count) {
    changes.expired_records = apply_retention(history_, limits_);
  }
  if (history_.models.size() > 1) {
    ledger_.erase_retired_feeders(*model_);
  }
  ++revision_;
  return changes;
}

void ReplicatedState::apply(const CommitTable& command, StateChanges& changes) {
  const TableId& id = command.table.image.id;
  const bool is_default = id.version == default_version;
  const TablePointer previous = is_default ? history_.default_table : history_.find_newest_table();
  // Whatever a leader proposes, a version number never gets a second content.
  if (previous && (is_default ? id.snapshot_time <= previous->image.id.snapshot_time
                              : id.version <= previous->image.id.version)) {
    return;
  }
  changes.table =
      bind_to_current_model(history_, std::make_shared<const StoredTable>(command.table));
  if (is_default) {
    history_.tables[previous->image.id] = previous;
    history_.default_table = changes.table;
  } else {
    history_.tables[id] = changes.table;
    history_.id = history_.id != 0 ? history_.id : command.history_id;
    history_.episode_timing = *command.episode_timing;
    record_silences(history_, command.silent_detectors);
    if (previous && id.snapshot_time <
                        previous->image.id.snapshot_time - history_.episode_timing.table_period) {
      apply_time_step(id.snapshot_time);
    }
    // A journal can deliver an event from before a step, after that step.
    mark_events_before_step(id.snapshot_time + 2 * history_.episode_timing.table_life);
    if (previous) {
      revise_contradicted_versions(previous->image.id.snapshot_time);
      adopt_used_reports(previous->image.id.snapshot_time, changes);
    } else {
      replace_provisioned_switch(command.table.image.header.output_switch, history_.switch_changes);
    }
  }
}

void ReplicatedState::apply(const RaiseFormatLevel& command, StateChanges& /*changes*/) {
  if (command.level <= history_.format_level) {
    return;
  }
  history_.format_level = command.level;
  history_.upgrade_hold.reset();
}

void ReplicatedState::mark_events_before_step(TimePoint detected_after) {
  auto& events = history_.events;
  const auto first =
      std::ranges::upper_bound(events, detected_after, {}, &StoredEvent::get_comparable_time);
  const std::vector<EventPointer> marked(first, events.end());
  events.erase(first, events.end());
  for (const EventPointer& stored : marked) {
    StoredEvent event = *stored;
    event.precedes_time_step = true;
    event.deferred_mw = 0;
    history_.insert_event(std::make_shared<const StoredEvent>(std::move(event)));
  }
}

void ReplicatedState::apply_time_step(TimePoint now) {
  mark_events_before_step({});
  ledger_.limit_times(now - history_.episode_timing.table_life);
  orders_.breaker_health.limit_times(now - history_.episode_timing.table_life);
  for (TripRecord& trip : std::views::values(orders_.tripped_units)) {
    trip.commanded_at = std::min(trip.commanded_at, now - history_.episode_timing.table_life);
  }
  orders_.trips.clear();
  orders_.restorations.clear();
  ledger_.cancel_restorations();
  orders_.test.detected_at = {};
  orders_.command_count_at_time_step = orders_.command_count;
}

TimePoint ReplicatedState::get_latest_order_time() const {
  return orders_.trips.empty() ? TimePoint{} : orders_.trips.back().issued_at;
}

void ReplicatedState::apply(const CommitMakeup& command, StateChanges& changes) {
  const TripOrder& order = command.order;
  const EventPointer stored = order.event ? history_.find_event(order.event->id) : nullptr;
  if ((order.event && !stored) || command.previous_order_at != get_latest_order_time()) {
    return;
  }
  if (stored) {
    StoredEvent event = *stored;
    event.excluded_feeders = unite_feeders(event.excluded_feeders, command.excluded_feeders);
    event.makeup_feeders = unite_feeders(event.makeup_feeders, order.feeders);
    event.excluded_units = unite_units(event.excluded_units, command.excluded_units);
    event.is_makeup_sufficient = command.is_sufficient;
    event.deferred_mw = command.deferred_mw;
    event.is_unit_relief_sufficient = command.is_unit_relief_sufficient;
    record_targets(event, order.feeders, TripCause::makeup, order.issued_at);
    replace_event(std::move(event));
  }
  if (!order.feeders.empty()) {
    add_trip_order(order);
    if (!command.is_migrated) {
      increment_shed_revision(order.issued_at);
    }
    changes.makeup = order;
  }
}

void ReplicatedState::apply(const CommitLoopAction& command, StateChanges& changes) {
  const TripOrder& order = command.action.order;
  const EventPointer replaced =
      order.replaced_event ? history_.find_event(*order.replaced_event) : nullptr;
  // Another report can have changed the entry since the plan.
  if (command.previous_order_at != get_latest_order_time() ||
      (replaced && replaced->entry.table.version != order.version)) {
    return;
  }
  if (replaced && order.unit_order) {
    StoredEvent event = *replaced;
    event.makeup_units.insert(order.unit_order->units.begin(), order.unit_order->units.end());
    replace_event(std::move(event));
  }
  auto& actions = history_.loop_actions;
  LoopAction action = command.action;
  action.id = actions.empty() ? 1 : actions.back()->id + 1;
  add_trip_order(action.order);
  increment_shed_revision(action.order.issued_at);
  changes.makeup = action.order;
  actions.push_back(std::make_shared<const LoopAction>(std::move(action)));
  if (actions.size() > limits_.event_count) {
    actions.pop_front();
  }
}

void ReplicatedState::apply(const RecordClosedFeeders& command, StateChanges& /*changes*/) {
  std::vector<Closing> closings;
  for (const auto& [feeder, time] : command.closed_at) {
    const auto entry = ledger_.get_entries().find(feeder);
    if (entry != ledger_.get_entries().end() && entry->second.is_shed() &&
        time >= entry->second.opened_at) {
      closings.push_back({feeder, time});
    }
    ledger_.record_closed(feeder, time);
  }
  store_closings(closings);
  for (const auto& [feeder, time] : command.opened_at) {
    ledger_.record_opened(feeder, time);
  }
  for (const FeederId feeder : command.unproven_feeders) {
    ledger_.record_unproven(feeder);
  }
}

void ReplicatedState::apply(const RecordBreakerHealth& command, StateChanges& /*changes*/) {
  for (const auto& [actuator, time] : command.failed_at) {
    orders_.breaker_health.record_failure(actuator, time);
  }
  for (const auto& [actuator, time] : command.cleared_at) {
    orders_.breaker_health.record_clearance(actuator, time);
  }
  // The command has no time of the close. The newest table's is within a table_period of it.
  const TablePointer newest = history_.find_newest_table();
  const TimePoint now = newest ? newest->image.id.snapshot_time : TimePoint{};
  std::vector<Closing> closings;
  for (const auto& [unit, commanded_at] : command.returned_units) {
    const auto trip = orders_.tripped_units.find(unit);
    if (trip != orders_.tripped_units.end() && trip->second.commanded_at <= commanded_at) {
      closings.push_back({unit, std::max(now, commanded_at)});
      orders_.tripped_units.erase(trip);
    }
  }
  store_closings(closings);
}

void ReplicatedState::record_unit_trip(const TripRecord& trip) {
  if (trip.outcome == TripOutcome::tripped) {
    TripRecord& latest =
        orders_.tripped_units.try_emplace(trip.actuator.get_unit(), trip).first->second;
    latest = trip.commanded_at > latest.commanded_at ? trip : latest;
  }
}

void ReplicatedState::cancel_restorations(TimePoint now) {
  ledger_.cancel_restorations();
  orders_.cancelled_command_count = orders_.command_count;
  increment_shed_revision(now);
}

void ReplicatedState::increment_shed_revision(TimePoint now) {
  ++orders_.shed_revision;
  orders_.shed_revised_at = now;
}

void ReplicatedState::add_trip_order(const TripOrder& order) {
  std::erase_if(orders_.trips, [&](const TripOrder& earlier) {
    return earlier.expires_at + relief_window < order.issued_at;
  });
  orders_.trips.push_back(order);
  for (const FeederId feeder : order.event ? std::span<const FeederId>{} : order.feeders) {
    ledger_.record_target({.actuator = feeder,
                           .version = order.version,
                           .cause = order.cause,
                           .commanded_at = order.issued_at});
  }
}

}  // namespace ras
