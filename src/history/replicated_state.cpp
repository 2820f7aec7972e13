#include "history/replicated_state.hpp"

#include "history/feeder_set.hpp"

namespace ras {

ReplicatedState::ReplicatedState(const GridModel& model, Settings initial_settings,
                                 TablePointer provisioned_default, const RetentionLimits& limits)
    : model_(&model), limits_(limits) {
  history_.default_table = std::move(provisioned_default);
  history_.settings.push_back(std::make_shared<const SettingsRevision>(
      SettingsRevision{.settings = std::move(initial_settings)}));
}

StateChanges ReplicatedState::apply_command(const LogCommand& command) {
  StateChanges changes;
  std::visit([&](const auto& alternative) { apply(alternative, changes); }, command);
  // Pruning walks the whole history, so it runs with each table and not with each batch of trips.
  if (!std::holds_alternative<RecordTrips>(command) ||
      history_.other_trips->size() > 2 * limits_.other_trip_count) {
    apply_retention(history_, limits_);
  }
  ++revision_;
  return changes;
}

void ReplicatedState::apply(const CommitTable& command, StateChanges& changes) {
  const TableId& id = command.table.image.id;
  const bool is_default = id.version == default_version;
  const TablePointer previous = is_default ? history_.default_table : history_.find_newest_table();
  // Whatever a leader proposes, a version number never gets a second content.
  if (previous && (id.snapshot_time <= previous->image.id.snapshot_time ||
                   (!is_default && id.version <= previous->image.id.version))) {
    return;
  }
  changes.table = std::make_shared<const StoredTable>(command.table);
  if (is_default) {
    history_.tables[previous->image.id] = previous;
    history_.default_table = changes.table;
  } else {
    history_.tables[id] = changes.table;
  }
}

void ReplicatedState::apply(const CommitMakeup& command, StateChanges& changes) {
  const TripOrder& order = command.order;
  const std::vector<EventPointer> episode = history_.find_episode(order.event->id);
  if (episode.empty() || episode.back()->record.id != order.event->id ||
      count_makeup_feeders(episode) != command.expected_feeder_count) {
    return;
  }
  StoredEvent event = *episode.back();
  event.excluded_feeders = unite_feeders(event.excluded_feeders, command.excluded_feeders);
  event.makeup_feeders = unite_feeders(event.makeup_feeders, order.feeders);
  event.presumed_feeders = unite_feeders(event.presumed_feeders, command.presumed_feeders);
  event.withdrawn_feeders = unite_feeders(event.withdrawn_feeders, command.withdrawn_feeders);
  changes.withdrawn_feeders = command.withdrawn_feeders;
  event.is_makeup_sufficient = command.is_sufficient;
  record_targets(event, order.feeders, TripCause::makeup, order.issued_at);
  replace_event(std::move(event));
  if (!order.feeders.empty()) {
    add_trip_order(order);
    changes.makeup = order;
  }
}

void ReplicatedState::apply(const RecordClosedFeeders& command, StateChanges& /*changes*/) {
  for (const auto& [feeder, time] : command.closed_at) {
    ledger_.record_closed(feeder, time);
  }
}

void ReplicatedState::add_trip_order(const TripOrder& order) {
  std::erase_if(orders_.trips,
                [&](const TripOrder& earlier) { return earlier.expires_at < order.issued_at; });
  orders_.trips.push_back(order);
}

std::uint64_t count_makeup_feeders(std::span<const EventPointer> episode) {
  std::uint64_t count = 0;
  for (const EventPointer& event : episode) {
    count += event->excluded_feeders.size() + event->makeup_feeders.size();
  }
  return count;
}

}  // namespace ras
