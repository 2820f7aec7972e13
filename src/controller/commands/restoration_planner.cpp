#include "controller/commands/restoration_planner.hpp"

#include <fmt/format.h>

#include <ranges>

#include "arming/estimation/operating_point.hpp"
#include "arming/estimation/snapshot_estimation.hpp"
#include "controller/backup_shed/shed_state.hpp"
#include "controller/commands/load_pickup.hpp"
#include "controller/commands/reclose_check.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"
#include "grid/element_names.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Releasing a feeder must not close it for a restoration that was ordered earlier.
bool was_inhibited_since(const History& history, FeederId feeder, TimePoint time) {
  for (const auto& revision : history.settings | std::views::reverse) {
    if (std::ranges::count(revision->settings.inhibited_feeders, feeder) > 0) {
      return true;
    }
    if (revision->attribution.time <= time) {
      break;
    }
  }
  return false;
}

}  // namespace

CloseStatus RestorationPlanner::classify_feeder(const FieldCommand& command,
                                                FeederId feeder) const {
  const auto& entries = context_.state.get_ledger().get_entries();
  const auto found = entries.find(feeder);
  if (found == entries.end() || found->second.restoration_at != command.decided_at) {
    return CloseStatus::excluded;
  }
  const ShedLedger::Entry& entry = found->second;
  const Heartbeat& heartbeat = field_monitor_.get_health()
                                   .substations[context_.get_model().get_feeder_substation(feeder)]
                                   .heartbeat;
  if (was_inhibited_since(context_.get_history(), feeder, command.decided_at) ||
      context_.estimator.breakers.was_closed_since(feeder, command.decided_at) ||
      context_.estimator.breakers.is_shown_closed(feeder, entry.opened_at + timing::event_life) ||
      (heartbeat.failed_restoration_at == command.decided_at &&
       std::ranges::count(heartbeat.unclosed_feeders, feeder) > 0)) {
    return CloseStatus::excluded;
  }
  if (!entry.is_proven()) {
    const BreakerOpening* const opening = reports_.find_unproven_opening(feeder, entry);
    if (opening == nullptr) {
      return CloseStatus::unreported;
    }
    if (opening->id == no_opening_id || opening->id != command.get_confirmed_id(feeder)) {
      return CloseStatus::unproven;
    }
  }
  const auto oversized = oversized_.find(feeder);
  return oversized != oversized_.end() && oversized->second == command.id ? CloseStatus::oversized
                                                                          : CloseStatus::orderable;
}

RestorationPlanner::Owners RestorationPlanner::list_pending_feeders(TimePoint now) const {
  Owners pending = list_owned_feeders(context_, registry_, now);
  // Its commit cancels every restoration.
  if (!pending.empty() && has_uncommitted_loss(context_, registry_)) {
    return {};
  }
  std::erase_if(pending, [&](const auto& item) {
    return classify_feeder(*item.second, item.first) != CloseStatus::orderable;
  });
  return pending;
}

std::string RestorationPlanner::describe_hold(const FieldCommand& command, TimePoint now) const {
  if (now > std::max(planned_at_, command.decided_at) + 2 * timing::table_period) {
    return "no table is being computed";
  }
  const auto hold = holds_.find(command.id);
  return hold != holds_.end() ? hold->second : "";
}

bool RestorationPlanner::are_earlier_tables_unused(TimePoint now) const {
  const TimePoint latest_loss_at = registry_.get_latest_loss_time(now);
  const auto& tables = context_.get_history().tables;
  return now > latest_loss_at + timing::table_life ||
         std::ranges::any_of(std::views::keys(tables), [&](const TableId& table) {
           return is_within_life(table, now) && table.snapshot_time > latest_loss_at &&
                  field_monitor_.find_settlement_time(table, now);
         });
}

void RestorationPlanner::record_recloses(const Listing& listing,
                                         std::span<const FeederId> feeders) {
  for (const FeederId feeder : feeders) {
    Listing& latest = unconfirmed_[feeder];
    latest = listing.activation_time > latest.activation_time ? listing : latest;
  }
}

void RestorationPlanner::adopt_model() {
  estimator_.adopt_model(context_.get_model());
}

void RestorationPlanner::update_unconfirmed_feeders() {
  if (const TablePointer newest = context_.get_history().find_newest_table();
      newest && std::exchange(reviewed_table_, newest->image.id) != newest->image.id &&
      newest->image.header.recloses_feeders) {
    record_recloses({newest->image.id.snapshot_time, newest->image.header.activation_time},
                    details_cache_.get_details(*newest)->reclosing_feeders);
  }
  std::erase_if(unconfirmed_, [&](const auto& entry) {
    const auto& [feeder, listing] = entry;
    // A loss voids the close orders.
    const auto events = registry_.get_log().find_events_since(listing.snapshot_time);
    const auto loss = std::ranges::find(events, false, &EventRecord::is_disarmed);
    const TimePoint ended_at =
        std::min(listing.activation_time + timing::table_period,
                 loss != events.end() ? loss->detected_at + timing::arrival_bound : no_deadline);
    return ended_at < listing.activation_time || context_.get_model().feeders[feeder].is_retired ||
           context_.estimator.breakers.is_shown_closed(feeder, listing.activation_time) ||
           context_.estimator.breakers.is_shown_open(feeder, ended_at + timing::breaker_time);
  });
}

bool RestorationPlanner::has_unarmed_loss_since(const TableId& table) const {
  if (context_.estimator.elements.has_unit_opened_between(
          table.snapshot_time, table.snapshot_time + timing::table_life)) {
    return true;
  }
  return std::ranges::any_of(
      registry_.get_log().find_events_since(table.snapshot_time - timing::settling_time),
      [&](const EventRecord& event) {
        return event.is_disarmed && event.detected_at < table.snapshot_time + timing::table_life;
      });
}

GridSnapshot RestorationPlanner::add_reported_loads(GridSnapshot snapshot) const {
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    if (PointState& state = snapshot.feeders[feeder]; !state.is_closed) {
      state.max_mw = std::max(state.max_mw, reports_.get_tripped_load_mw(feeder, entry));
    }
  }
  return snapshot;
}

void RestorationPlanner::select_reclosing_feeders(const Owners& pending, GridSnapshot& snapshot) {
  const GridModel& model = context_.get_model();
  std::map<std::uint64_t, std::vector<FeederId>> restorations;
  const Islands islands = pending.empty() ? Islands{} : find_snapshot_islands(model, snapshot);
  for (const auto& [feeder, command] : pending) {
    // A step is sized for the main island's inertia and governors.
    if (islands.bus_islands[model.feeders[feeder].bus] != 0) {
      holds_.try_emplace(command->id,
                         fmt::format("{} is outside the main island",
                                     get_element_name(model, {ElementKind::feeder, feeder})));
      continue;
    }
    const SubstationId substation = model.get_feeder_substation(feeder);
    const Heartbeat& heartbeat = field_monitor_.get_health().substations[substation].heartbeat;
    // One below the committed level lacks that level's conditions for a close.
    if (snapshot.substations[substation] == SubstationHealth::healthy &&
        heartbeat.supported_format_level >= context_.get_history().format_level &&
        !context_.estimator.nodes.is_silent(substation, snapshot.time) &&
        !heartbeat.is_close_blocked && !snapshot.feeders[feeder].is_bay_silent) {
      restorations[command->id].push_back(feeder);
    } else if (!holds_.contains(command->id)) {
      holds_[command->id] =
          fmt::format("the substation or the bay of {} is silent, is degraded or cannot close",
                      get_element_name(model, {ElementKind::feeder, feeder}));
    }
  }
  is_grid_intact_ = false;
  if (restorations.empty()) {
    return;
  }
  if (!are_earlier_tables_unused(snapshot.time)) {
    for (const std::uint64_t id : std::views::keys(restorations)) {
      holds_[id] = "a table from before the latest event can still be in use";
    }
    return;
  }
  const bool has_unstored_loss = context_.estimator.openings.has_unstored_trip();
  const GridSnapshot before =
      open_idle_supplies(model, context_.get_history(), snapshot, has_unstored_loss);
  is_grid_intact_ = !has_lost_element(model, context_.get_history(), before, has_unstored_loss);
  for (const auto& [id, feeders] : restorations) {
    std::vector<FeederId> selected = unite_feeders(snapshot.reclosing_feeders, feeders);
    if (!is_grid_intact_) {
      GridSnapshot restored = snapshot;
      estimator_.apply_reclose(selected, restored);
      if (auto violation = find_reclose_violation(model, before, restored)) {
        holds_[id] = "a lost element is still out, and " + *violation;
        continue;
      }
    }
    snapshot.reclosing_feeders = std::move(selected);
  }
}

void RestorationPlanner::limit_to_pickup_step(const Owners& pending,
                                              const std::vector<FeederId>* planned_step,
                                              GridSnapshot& snapshot) {
  std::vector<double> load_mw = estimator_.estimate_loads_mw(snapshot);
  pickup_bounds_.raise_to_bounds(context_, add_reported_loads(snapshot), load_mw);
  pickup_bounds_mw_ = std::make_shared<const std::vector<double>>(load_mw);
  std::map<FeederId, TimePoint> possible_closes;
  for (const auto& [feeder, listing] : unconfirmed_) {
    possible_closes[feeder] = listing.activation_time + timing::table_period;
  }
  add_recent_pickup(context_, possible_closes, load_mw, !snapshot.reclosing_feeders.empty(),
                    snapshot);
  // Their load is counted already, so listing them again adds none.
  for (const FeederId feeder : std::views::keys(unconfirmed_)) {
    load_mw[feeder] = possible_closes[feeder] >= snapshot.time ? 0 : load_mw[feeder];
  }
  std::vector<FeederId> candidates = std::exchange(snapshot.reclosing_feeders, {});
  if (candidates.empty()) {
    return;
  }
  if (planned_step != nullptr) {
    candidates = intersect_feeders(candidates, *planned_step);
  }
  const double max_feeder_mw = compute_max_feeder_pickup_mw(context_.get_model(), snapshot);
  std::erase_if(candidates, [&](FeederId feeder) {
    const FieldCommand& command = *pending.at(feeder);
    const bool is_refused = load_mw[feeder] >= max_feeder_mw &&
                            !std::ranges::binary_search(command.forced_feeders, feeder);
    if (is_refused) {
      oversized_[feeder] = command.id;
    } else {
      holds_[command.id] = "the frequency must recover before the next step";
    }
    return is_refused;
  });
  const GridSnapshot before = snapshot;
  snapshot.reclosing_feeders =
      select_pickup_step(context_, candidates, load_mw, max_feeder_mw, snapshot);
  // A part of the feeders can overload a branch that the others would relieve.
  if (!is_grid_intact_ && !snapshot.reclosing_feeders.empty()) {
    GridSnapshot restored = before;
    estimator_.apply_reclose(snapshot.reclosing_feeders, restored);
    if (const auto violation = find_reclose_violation(context_.get_model(), before, restored)) {
      for (const FeederId feeder : snapshot.reclosing_feeders) {
        holds_[pending.at(feeder)->id] = "its next step is held: " + *violation;
      }
      snapshot = before;
    }
  }
  for (const FeederId feeder : snapshot.reclosing_feeders) {
    holds_.erase(pending.at(feeder)->id);
  }
}

GridSnapshot RestorationPlanner::take_planned_snapshot(TimePoint now,
                                                       const std::vector<FeederId>* planned_step) {
  GridSnapshot snapshot = context_.estimator.take_snapshot(now);
  estimator_.record_loads(add_reported_loads(snapshot));
  pickup_bounds_.record_loads(context_, snapshot);
  infer_silent_recloses(context_.get_model(), snapshot);
  add_shed_state(context_, registry_, snapshot);
  auto earlier_holds = std::exchange(holds_, {});
  const Owners pending = list_pending_feeders(now);
  select_reclosing_feeders(pending, snapshot);
  // A feeder that was due to close may have closed unseen, and may close at any time or never. So
  // its load is counted, and it is not armed unless a step lists it again.
  update_unconfirmed_feeders();
  // After the time has been set back, no measurement can be later than an earlier listing.
  std::erase_if(unconfirmed_, [&](const auto& entry) {
    return entry.second.snapshot_time > now + timing::table_period;
  });
  limit_to_pickup_step(pending, planned_step, snapshot);
  planned_at_ = now;
  // A review does not select a held step again, so it keeps the reason.
  if (planned_step != nullptr) {
    holds_ = std::move(earlier_holds);
  }
  const auto keys = std::views::keys(unconfirmed_);
  const std::vector<FeederId> unconfirmed(keys.begin(), keys.end());
  estimator_.apply_reclose(unite_feeders(snapshot.reclosing_feeders, unconfirmed), snapshot);
  // The controllers can fail between the push and the close orders, so these are armed last.
  for (const FeederId feeder : snapshot.reclosing_feeders) {
    snapshot.feeders[feeder].is_trusted = false;
  }
  for (const FeederId feeder : unconfirmed) {
    snapshot.feeders[feeder].is_sheddable &=
        std::ranges::binary_search(snapshot.reclosing_feeders, feeder);
  }
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    PointState& state = snapshot.feeders[feeder];
    state.may_be_shed =
        entry.is_shed() && !state.is_sheddable &&
        !context_.estimator.breakers.is_shown_closed(feeder, entry.opened_at + timing::event_life);
  }
  return snapshot;
}

std::vector<RestorationPlanner::Reclose> RestorationPlanner::list_armed_recloses(
    TimePoint now) const {
  std::vector<Reclose> recloses;
  auto pending = list_pending_feeders(now);
  if (pending.empty()) {
    return recloses;
  }
  const History& history = context_.get_history();
  for (const TablePointer& table : {history.find_active_table(now), history.find_newest_table()}) {
    if (!table || table->image.id.snapshot_time <= registry_.get_latest_loss_time(now) ||
        has_unarmed_loss_since(table->image.id)) {
      continue;
    }
    std::map<std::uint64_t, Reclose> table_recloses;
    const auto details = details_cache_.get_details(*table);
    for (const FeederId feeder : details->reclosing_feeders) {
      if (const auto node = pending.extract(feeder)) {
        const FieldCommand* const command = node.mapped();
        table_recloses.try_emplace(command->id, Reclose{table, command})
            .first->second.feeders.push_back(feeder);
      }
    }
    std::ranges::move(std::views::values(table_recloses), std::back_inserter(recloses));
  }
  return recloses;
}

}  // namespace ras
