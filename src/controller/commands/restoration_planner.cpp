#include "controller/commands/restoration_planner.hpp"

#include <ranges>

#include "arming/estimation/snapshot_estimation.hpp"
#include "controller/backup_shed/shed_state.hpp"
#include "controller/commands/load_pickup.hpp"
#include "controller/commands/reclose_check.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"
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

bool has_manual_shed_since(const History& history, TimePoint time, TimePoint until) {
  return std::ranges::any_of(history.actions, [&](const auto& action) {
    const std::optional<FieldCommand>& command = action->field_command;
    return command && command->kind == FieldCommandKind::manual_shed &&
           command->decided_at > time && command->decided_at < until;
  });
}

}  // namespace

bool has_uncommitted_loss(const ControllerContext& context, const EventRegistry& registry) {
  return std::ranges::any_of(registry.get_log().get_events(), [&](const EventRecord& event) {
    return !event.is_disarmed && !context.get_history().find_event(event.id);
  });
}

std::map<FeederId, TimePoint> RestorationPlanner::list_pending_feeders(TimePoint now) const {
  const TimePoint latest_loss_at = registry_.get_latest_loss_time(now);
  std::map<FeederId, TimePoint> pending;
  // Its commit cancels every restoration.
  if (has_uncommitted_loss(context_, registry_)) {
    return pending;
  }
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    const std::optional<TimePoint>& issued_at = entry.restoration_at;
    if (issued_at && entry.is_proven() && now < get_end_time(*issued_at) &&
        is_restoration_after(*issued_at, latest_loss_at) &&
        !was_inhibited_since(context_.get_history(), feeder, *issued_at) &&
        !context_.was_closed_since(feeder, *issued_at) &&
        !context_.is_shown_closed(feeder, entry.opened_at + timing::event_life)) {
      pending.emplace_hint(pending.end(), feeder, *issued_at);
    }
  }
  return pending;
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
  estimator_.adopt_model(context_.model);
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
    return ended_at < listing.activation_time || context_.model.feeders[feeder].is_retired ||
           context_.is_shown_closed(feeder, listing.activation_time) ||
           context_.is_shown_open(feeder, ended_at + timing::breaker_time);
  });
}

bool RestorationPlanner::is_held_by_manual_shed(TimePoint issued_at,
                                                TimePoint snapshot_time) const {
  const bool is_limited = !is_grid_intact_ || deferrals_.contains(issued_at);
  // A restart loses deferrals_. A restoration of one step has closed within two periods.
  const TimePoint first_step_end = issued_at + 2 * timing::table_period;
  const TimePoint since = is_limited || snapshot_time > first_step_end ? issued_at : first_step_end;
  return has_manual_shed_since(context_.get_history(), since, get_end_time(issued_at));
}

bool RestorationPlanner::has_unarmed_loss_since(const TableId& table) const {
  for (std::uint32_t unit = 0; unit < context_.model.generators.size(); ++unit) {
    const PointRecord& point = *context_.telemetry.find_point({PointKind::generator, unit});
    if (!point.is_closed && point.opened_at > table.snapshot_time &&
        point.opened_at < table.snapshot_time + timing::table_life) {
      return true;
    }
  }
  return std::ranges::any_of(
      registry_.get_log().find_events_since(table.snapshot_time - timing::settling_time),
      [&](const EventRecord& event) {
        return event.is_disarmed && event.detected_at < table.snapshot_time + timing::table_life;
      });
}

void RestorationPlanner::select_reclosing_feeders(GridSnapshot& snapshot) {
  const GridModel& model = context_.model;
  std::map<TimePoint, std::vector<FeederId>> restorations;
  for (const auto& [feeder, issued_at] : list_pending_feeders(snapshot.time)) {
    const SubstationId substation = model.get_feeder_substation(feeder);
    const Heartbeat& heartbeat = field_monitor_.get_health().substations[substation].heartbeat;
    const bool has_failed = heartbeat.failed_restoration_at == issued_at &&
                            std::ranges::count(heartbeat.unclosed_feeders, feeder) > 0;
    if (snapshot.substations[substation] == SubstationHealth::healthy &&
        !context_.is_silent(substation, snapshot.time) && !heartbeat.is_close_blocked &&
        !has_failed && !snapshot.feeders[feeder].is_bay_silent) {
      restorations[issued_at].push_back(feeder);
    }
  }
  is_grid_intact_ = false;
  if (restorations.empty() || !are_earlier_tables_unused(snapshot.time)) {
    return;
  }
  const bool has_unstored_loss = context_.estimator.openings.has_unstored_trip();
  const GridSnapshot before =
      open_idle_supplies(model, context_.get_history(), snapshot, has_unstored_loss);
  is_grid_intact_ = !has_lost_element(model, context_.get_history(), before, has_unstored_loss);
  for (const auto& [issued_at, feeders] : restorations) {
    std::vector<FeederId> selected = unite_feeders(snapshot.reclosing_feeders, feeders);
    if (is_held_by_manual_shed(issued_at, snapshot.time)) {
      violations_[issued_at] = "it would undo the relief of a later manual shed";
      continue;
    }
    if (!is_grid_intact_) {
      GridSnapshot restored = snapshot;
      estimator_.apply_reclose(selected, restored);
      if (auto violation = find_reclose_violation(model, before, restored)) {
        violations_[issued_at] = "a lost element is still out, and " + *violation;
        continue;
      }
    }
    snapshot.reclosing_feeders = std::move(selected);
  }
}

std::optional<TimePoint> RestorationPlanner::find_deferral_time(TimePoint issued_at) const {
  const auto found = deferrals_.find(issued_at);
  return found != deferrals_.end() ? std::optional(found->second.deferred_at) : std::nullopt;
}

TimePoint RestorationPlanner::get_end_time(TimePoint issued_at) const {
  const auto found = deferrals_.find(issued_at);
  return (found != deferrals_.end() ? found->second.progressed_at : issued_at) + restoration_life;
}

void RestorationPlanner::limit_to_pickup_step(const std::vector<FeederId>* planned_step,
                                              GridSnapshot& snapshot) {
  std::vector<double> load_mw = estimator_.estimate_loads_mw(snapshot);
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
  const std::vector<FeederId> candidates = std::exchange(snapshot.reclosing_feeders, {});
  const GridSnapshot before = snapshot;
  snapshot.reclosing_feeders = select_pickup_step(
      context_, planned_step != nullptr ? intersect_feeders(candidates, *planned_step) : candidates,
      load_mw, snapshot);
  // A part of the feeders can overload a branch that the others would relieve.
  if (!is_grid_intact_ && !snapshot.reclosing_feeders.empty()) {
    GridSnapshot restored = before;
    estimator_.apply_reclose(snapshot.reclosing_feeders, restored);
    if (const auto violation = find_reclose_violation(context_.model, before, restored)) {
      const auto& entries = context_.state.get_ledger().get_entries();
      for (const FeederId feeder : snapshot.reclosing_feeders) {
        violations_[*entries.at(feeder).restoration_at] = "its next step is held: " + *violation;
      }
      snapshot = before;
      return;
    }
  }
  if (planned_step != nullptr) {
    return;
  }
  std::erase_if(deferrals_, [&](const auto& item) {
    return std::chrono::abs(snapshot.time - item.second.deferred_at) > restoration_life;
  });
  std::map<TimePoint, std::size_t> pending_counts;
  const auto pending = list_pending_feeders(snapshot.time);
  for (const TimePoint issued_at : std::views::values(pending)) {
    ++pending_counts[issued_at];
  }
  for (const FeederId feeder : subtract_feeders(candidates, snapshot.reclosing_feeders)) {
    const TimePoint issued_at =
        *context_.state.get_ledger().get_entries().at(feeder).restoration_at;
    Deferral& deferral = deferrals_[issued_at];
    if (const std::size_t count = pending_counts[issued_at];
        std::exchange(deferral.pending_count, count) > count) {
      deferral.progressed_at = snapshot.time;
    }
    deferral.deferred_at = snapshot.time;
  }
}

GridSnapshot RestorationPlanner::take_planned_snapshot(TimePoint now,
                                                       const std::vector<FeederId>* planned_step) {
  GridSnapshot snapshot = context_.estimator.take_snapshot(now);
  estimator_.record_loads(snapshot);
  infer_silent_recloses(context_.model, snapshot);
  add_shed_state(context_, registry_, snapshot);
  // A review does not select a held step again, so it keeps the reason.
  if (planned_step == nullptr) {
    violations_.clear();
  }
  select_reclosing_feeders(snapshot);
  // A feeder that was due to close may have closed unseen, and may close at any time or never. So
  // its load is counted, and it is not armed unless a step lists it again.
  update_unconfirmed_feeders();
  // After the time has been set back, no measurement can be later than an earlier listing.
  std::erase_if(unconfirmed_, [&](const auto& entry) {
    return entry.second.snapshot_time > now + timing::table_period;
  });
  limit_to_pickup_step(planned_step, snapshot);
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
    state.may_be_shed = entry.is_shed() && !state.is_sheddable &&
                        !context_.is_shown_closed(feeder, entry.opened_at + timing::event_life);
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
    std::map<TimePoint, std::vector<FeederId>> feeders_by_restoration;
    const auto details = details_cache_.get_details(*table);
    for (const FeederId feeder : details->reclosing_feeders) {
      if (const auto node = pending.extract(feeder)) {
        feeders_by_restoration[node.mapped()].push_back(feeder);
      }
    }
    for (auto& [issued_at, feeders] : feeders_by_restoration) {
      if (!is_held_by_manual_shed(issued_at, table->image.id.snapshot_time)) {
        recloses.push_back({table, issued_at, std::move(feeders)});
      }
    }
  }
  return recloses;
}

}  // namespace ras
