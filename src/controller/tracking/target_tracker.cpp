// TargetTracker: which feeders are the targets of each event.

#include "controller/tracking/target_tracker.hpp"

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/alarms/unit_alarms.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"
#include "controller/state/prefix_entry.hpp"
#include "controller/tracking/episode_alarms.hpp"
#include "controller/tracking/tracking_parameters.hpp"
#include "scheme/protocol/target_bitmap.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

std::vector<FeederId> list_feeders(const TargetBitmap& bitmap, std::size_t feeder_count) {
  std::vector<FeederId> feeders = decode_target_bitmap(bitmap);
  std::erase_if(feeders, [&](FeederId feeder) { return feeder >= feeder_count; });
  return feeders;
}

}  // namespace

void TargetTracker::add_notice(const EventNotice& notice, TimePoint now) {
  if (registry_revision_ != registry_.get_revision()) {
    synchronize_events(now);
  }
  const auto event = events_.find(registry_.resolve_id(notice.event));
  if (event == events_.end()) {
    return;
  }
  limit_first_reports(event->second, get_deadlines({notice.event, now}, now).first_report_at);
  if (notice.event.table != event->second.progress.record.table) {
    return;
  }
  EventNotice& held = event->second.notices[notice.targets.first_feeder];
  if (held.targets.bits.empty() || !notice.targets.bits.empty()) {
    held = notice;
  }
}

void TargetTracker::limit_first_reports(Event& event, TimePoint limit) {
  if (limit >= event.first_report_limit || !event.makeup_targets.empty()) {
    return;
  }
  event.first_report_limit = limit;
  for (auto& [actuator, target] : event.pending) {
    target.deadlines.first_report_at = std::min(target.deadlines.first_report_at, limit);
  }
}

void TargetTracker::add_confirmed_trip(const TripRecord& trip, TimePoint now) {
  if (registry_revision_ != registry_.get_revision()) {
    synchronize_events(now);
  }
  const auto event = trip.event ? events_.find(*trip.event) : events_.end();
  if (event == events_.end()) {
    return;
  }
  const auto [outcome, is_new] = event->second.outcomes.try_emplace(trip.actuator, trip.outcome);
  if (!is_new && (outcome->second == trip.outcome || outcome->second == TripOutcome::tripped)) {
    return;
  }
  outcome->second = trip.outcome;
  if (trip.outcome == TripOutcome::tripped) {
    TrackedEvent& progress = event->second.progress;
    (trip.actuator.is_unit() ? progress.confirmed_unit_mw : progress.confirmed_mw) += trip.load_mw;
    progress.command_times[trip.actuator] = trip.commanded_at;
    event->second.view.reset();
  }
  for (auto& [id, other] : events_) {
    if (const auto target = other.pending.find(trip.actuator); target != other.pending.end()) {
      target->second.may_have_outcome = true;
    }
  }
  // An actuator is also reported under the event that its command names, target of it or not.
  add_target(event->second, trip.actuator, {now, now});
}

void TargetTracker::add_relayed_trips(const TripRelay& relay) {
  if (const auto event = events_.find(relay.event); event != events_.end()) {
    for (const ActuatorId actuator : list_actuators(relay.feeders, relay.units)) {
      const auto target = event->second.pending.find(actuator);
      if (target != event->second.pending.end()) {
        target->second.is_relayed = is_busy_ = true;
      }
    }
  }
}

void TargetTracker::add_makeup(const TripOrder& order, TimePoint now) {
  synchronize_events(now);
  const auto event = events_.find(*order.get_replaced_event());
  if (event == events_.end()) {
    return;
  }

  const TimePoint report_at = std::max(order.expires_at, now + get_final_report_delay());
  // From format level 1, the trips of an order's feeders name no event.
  for (const ActuatorId actuator : order.unit_order ? list_actuators({}, order.list_units())
                                                    : list_actuators(order.feeders, {})) {
    event->second.makeup_targets.insert(actuator);
    add_target(event->second, actuator, {report_at, report_at});
  }
}

void TargetTracker::synchronize_events(TimePoint now) {
  if (std::exchange(registry_revision_, registry_.get_revision()) != registry_.get_revision()) {
    for (auto& [id, event] : events_) {
      for (auto& [actuator, target] : event.pending) {
        target.may_have_outcome = true;
      }
    }
  }
  has_unknown_entry_ = false;
  const auto& known_events = registry_.get_events();
  bool has_replaced_id = false;
  std::erase_if(events_, [&](const auto& event) {
    // The log can give an uncommitted event's ID to another loss.
    const auto known = known_events.find(event.first);
    const EventRecord& record = event.second.progress.record;
    if (known != known_events.end() && is_same_loss(known->second.record, record)) {
      return false;
    }
    has_replaced_id |= registry_.resolve_id(record) != event.first;
    return true;
  });
  if (has_replaced_id) {
    context_.outbox.feed.emplace_back(FeedGap{});
  }
  const EventLog& log = registry_.get_log();
  const auto track_event = [&](const EventRecord& record) {
    // Beyond the horizon the registry forgets the events that decide the entry.
    if (now < record.detected_at + TrackingParameters::event_horizon) {
      EventPrefix prefix = log.find_prefix(record);
      if (prefix.table.version == default_version && !record.id.is_test) {
        // The local default counts every earlier loss, also one that no quorum has committed.
        prefix.events = {log.get_events().data(), &record + 1};
      }
      update_entry(find_or_track(known_events.at(record.id)), prefix, now);
    }
  };
  std::ranges::for_each(log.get_events(), track_event);
  for (const auto& [id, known] : known_events) {
    if (id.is_test) {
      track_event(known.record);
    }
  }
}

TargetTracker::Event& TargetTracker::find_or_track(const EventRegistry::KnownEvent& known) {
  if (!events_.contains(known.record.id)) {
    events_[known.record.id].progress = {known.record, known.heard_at};
    context_.outbox.feed.emplace_back(EventHeard{known.record});
    is_busy_ = true;
  }
  return events_.at(known.record.id);
}

PrefixEntry TargetTracker::compute_targets(const EventPrefix& prefix) const {
  const auto compute_from = [&](const History& history) {
    return compute_event_targets(registry_.get_log(), prefix, history,
                                 context_.state.get_decoded_tables());
  };
  const History& history = context_.get_history();
  const bool is_default = prefix.table.version == default_version;
  const bool is_history_current = context_.consensus.is_caught_up && context_.consensus.leader;
  if (is_default ? is_history_current
                 : history.find_table(prefix.table) || !unapplied_tables_.contains(prefix.table)) {
    return compute_from(history);
  }
  // An event that names a table shows that it was committed.
  if (const TableId& named = prefix.events.back().table;
      is_default && named.version == default_version && !unapplied_tables_.contains(named) &&
      named.snapshot_time > history.default_table->image.id.snapshot_time) {
    return {prefix.table, false};
  }
  History extended = unapplied_tables_.extend_history(history);
  // The local default continues from the field's last version. A later one may be uncommitted.
  if (const Version field_version = registry_.get_highest_field_version();
      is_default && field_version != default_version) {
    const Version max_version = std::max(field_version, history.get_newest_version());
    std::erase_if(extended.tables,
                  [&](const auto& table) { return table.first.version > max_version; });
  }
  PrefixEntry entry = compute_from(extended);
  // The table can be for a later grid model.
  std::erase_if(entry.feeders,
                [&](FeederId feeder) { return feeder >= context_.get_model().feeders.size(); });
  entry.units.erase(entry.units.lower_bound(UnitId(context_.get_model().generators.size())),
                    entry.units.end());
  return entry;
}

void TargetTracker::update_entry(Event& event, const EventPrefix& prefix, TimePoint now) {
  if (event.entry.is_known && event.entry.table.version == prefix.table.version &&
      std::ranges::equal(event.prefix, prefix.events)) {
    return;
  }
  const EventRecord& record = prefix.events.back();
  std::erase_if(event.notices,
                [&](const auto& held) { return held.second.event.table != record.table; });
  event.prefix.assign(prefix.events.begin(), prefix.events.end());
  event.progress.record = record;
  event.entry = compute_targets(prefix);
  if (!event.entry.is_known) {
    has_unknown_entry_ = true;
    for (const auto& [first_feeder, notice] : event.notices) {
      event.entry.feeders = unite_feeders(
          event.entry.feeders, list_feeders(notice.targets, context_.get_model().feeders.size()));
    }
  }
  const std::vector<ActuatorId> targets =
      list_actuators(event.entry.feeders, list_unit_ids(event.entry.units));
  // Another copy or an earlier event can deselect a target. One that was reported stays.
  std::erase_if(event.progress.targets, [&](const auto& target) {
    const bool is_kept = target.second.status || event.outcomes.contains(target.first) ||
                         std::ranges::binary_search(targets, target.first) ||
                         event.makeup_targets.contains(target.first);
    return !is_kept && event.pending.erase(target.first) > 0;
  });
  Deadlines deadlines = get_deadlines(event.progress, now);
  deadlines.first_report_at = std::min(deadlines.first_report_at, event.first_report_limit);
  for (const ActuatorId actuator : targets) {
    add_target(event, actuator, deadlines);
  }
  event.view.reset();
}

TargetTracker::Deadlines TargetTracker::get_deadlines(const TrackedEvent& event,
                                                      TimePoint now) const {
  // Whatever the clocks say, an event is detected before it is heard, by the longest delay at most.
  // The report's own margin covers a small error.
  constexpr Duration tolerated_lag = 20ms;
  const Duration lag =
      std::max(context_.clock.get_max_lag(event.record) - tolerated_lag, Duration{});
  const TimePoint detected_at =
      !context_.clock.is_checked()
          ? event.heard_at - timing::arrival_bound
          : std::min(
                {event.record.detected_at, event.heard_at - context_.clock.get_max_error(),
                 std::max(event.record.detected_at - lag, event.heard_at - timing::arrival_bound)});
  if (now >= detected_at + get_final_report_delay()) {
    // Too late to be unconfirmed: wait for the confirmations that are being repeated.
    return {now + get_final_report_delay(), now + get_final_report_delay()};
  }
  return {detected_at + get_first_report_delay(), detected_at + get_final_report_delay()};
}

void TargetTracker::add_target(Event& event, ActuatorId actuator, const Deadlines& deadlines) {
  if (const auto status = event.progress.targets[actuator].status;
      status != TargetStatus::tripped) {
    event.pending.try_emplace(actuator, PendingTarget{deadlines, status});
    event.lowest_status = std::min(event.lowest_status, status);
    is_busy_ = true;
  }
}

void TargetTracker::add_alarms(TimePoint now, std::vector<Alarm>& alarms) const {
  for (const auto& [id, event] : events_) {
    if (!event.entry.is_known && event.entry.table.version == default_version) {
      add_alarm(alarms, alarm_names::unknown_event, to_string(id),
                "this controller lacks its local default, and reports only confirmed targets");
    }
    if (id.is_test || event.pending.empty() ||
        context_.get_history().was_monitor_only(event.progress.record.detected_at) ||
        context_.get_history().find_event(id) ||
        now < event.progress.record.detected_at + get_final_report_delay()) {
      continue;
    }
    std::vector<FeederId> missing;
    UnitSet missing_units;
    for (const auto& [actuator, target] : event.pending) {
      const BreakerPositions& breakers = context_.estimator.breakers;
      if (target.reported_status >= TargetStatus::unreachable &&
          breakers.is_connected_load(actuator) &&
          breakers.get_reclose_time(actuator) < event.progress.record.detected_at) {
        actuator.is_unit() ? missing_units.push_back(actuator.get_unit())
                           : missing.push_back(actuator.get_feeder());
      }
    }
    if (!missing_units.empty()) {
      add_untripped_unit_alarm(context_.get_model(), id, event.progress.confirmed_unit_mw,
                               sum_outputs_mw(event.entry.units), missing_units, alarms);
      alarms.back().is_latched = true;
    }
    if (!missing.empty() && event.progress.confirmed_mw < min_shed_fraction * event.entry.load_mw) {
      add_incomplete_shed_alarm(context_.get_model(), id, event.progress.confirmed_mw,
                                event.entry.load_mw, missing, alarms);
      alarms.back().is_latched = true;
    }
  }
}

std::vector<TripRecord> TargetTracker::list_uncommitted_trips() const {
  std::vector<TripRecord> trips;
  for (const auto& [id, event] : events_) {
    if (id.is_test || context_.get_history().find_event(id)) {
      continue;
    }
    const Version version = event.entry.table.version;
    const TripCause cause =
        version == default_version ? TripCause::local_default : TripCause::table;
    for (const auto& [actuator, target] : event.progress.targets) {
      if (target.status == TargetStatus::tripped && actuator.is_feeder()) {
        trips.push_back({actuator, id, version, cause, TripOutcome::tripped,
                         event.progress.record.detected_at});
      }
    }
  }
  return trips;
}

std::map<EventId, std::shared_ptr<const TrackedEvent>> TargetTracker::get_views() {
  std::map<EventId, std::shared_ptr<const TrackedEvent>> views;
  for (auto& [id, event] : events_) {
    if (!event.view) {
      event.view = std::make_shared<const TrackedEvent>(event.progress);
    }
    views.emplace(id, event.view);
  }
  return views;
}

}  // namespace ras
