// TargetTracker: the targets' statuses, their relay to the peers, and the repeats of notices.

#include "controller/estimation/state_estimator.hpp"
#include "controller/state/statements.hpp"
#include "controller/tracking/target_tracker.hpp"
#include "controller/tracking/tracking_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// After every confirmation of a healthy substation has arrived, and early enough to arrive
/// before the event expires.
constexpr std::array<Duration, 2> repeat_delays = {200ms, 290ms};
constexpr std::size_t max_repeats_per_tick = 128;
/// No more could be sent before their event expires.
constexpr std::size_t max_queued_repeat_count = 4096;
Duration get_report_deadline() {
  return timing::trip_deadline + 50ms;
}

std::optional<TargetStatus> find_confirmed_status(const auto& events, ActuatorId actuator) {
  std::optional<TargetStatus> status;
  for (const auto* const event : events) {
    if (const auto outcome = event->outcomes.find(actuator); outcome != event->outcomes.end()) {
      status = std::max(status, std::optional(to_status(outcome->second)));
    }
  }
  return status;
}

/// From this time on, an open position is not one that a restoration is about to close.
TimePoint find_reclose_end(const History& history, TimePoint detected_at) {
  const TablePointer table = history.find_active_table(detected_at + timing::arrival_bound);
  return table && table->image.header.recloses_feeders
             ? std::max(detected_at,
                        table->image.header.activation_time + timing::breaker_time + 5ms)
             : detected_at;
}

}  // namespace

void TargetTracker::add_committed_trip(const TripRecord& trip, TimePoint now) {
  add_confirmed_trip(trip, now);
  if (trip.event && !events_.contains(*trip.event) && context_.consensus.is_caught_up) {
    reports_.push_back({*trip.event, trip.actuator, to_status(trip.outcome)});
    is_busy_ = true;
  }
}

std::vector<TripRelay> TargetTracker::advance(TimePoint now) {
  if (has_unknown_entry_ || registry_revision_ != registry_.get_revision()) {
    synchronize_events(now);
  }
  is_busy_ = is_urgent_ = false;
  std::vector<TripRelay> relays;
  for (auto& [id, event] : events_) {
    const Duration age = now - event.progress.record.detected_at;
    is_busy_ |= std::chrono::abs(age) < get_first_report_delay();
    if (event.pending.empty()) {
      continue;
    }
    TripRelay opened;
    if (!event.lowest_status || age < get_report_deadline() || event.late_visits.try_acquire(now)) {
      opened = update_targets(event, now);
    }
    is_busy_ |= event.lowest_status <= TargetStatus::unconfirmed;
    repeat_event(event, now);
    // A trip that one controller has seen sooner reaches all the others by the deadline.
    if (age >= get_report_deadline() - timing::arrival_bound && age < get_report_deadline()) {
      is_urgent_ |= !event.pending.empty();
      if (!opened.feeders.empty() || !opened.units.empty()) {
        relays.push_back(std::move(opened));
      }
    }
  }
  for (std::size_t count = 0; count < max_repeats_per_tick && !repeats_.empty(); ++count) {
    context_.outbox.messages.push_back(std::move(repeats_.front()));
    repeats_.pop_front();
  }
  is_busy_ |= !repeats_.empty();
  if (!reports_.empty()) {
    context_.outbox.feed.emplace_back(ReportBatch{std::exchange(reports_, {})});
  }
  return relays;
}

std::vector<const TargetTracker::Event*> TargetTracker::list_siblings(const Event& event) const {
  const EventRecord& record = event.progress.record;
  std::vector<const Event*> siblings{&event};
  for (const EventRecord& other : registry_.get_log().get_events()) {
    if (!record.id.is_test && other.id != record.id && events_.contains(other.id) &&
        std::chrono::abs(other.detected_at - record.detected_at) < timing::event_life) {
      siblings.push_back(&events_.at(other.id));
    }
  }
  return siblings;
}

TripRelay TargetTracker::update_targets(Event& event, TimePoint now) {
  const EventRecord& record = event.progress.record;
  const std::vector<const Event*> siblings = list_siblings(event);
  // An open breaker says nothing about a test, or once a later table's event may have opened it,
  // or if this controller started too late to see when it opened.
  const bool trusts_telemetry =
      !record.id.is_test && !context_.get_history().was_monitor_only(record.detected_at) &&
      context_.clock.get_start_time() <
          record.detected_at + get_final_report_delay() + TrackingParameters::max_opening_delay &&
      (now < record.detected_at + get_final_report_delay() ||
       !is_covered(registry_.get_log().get_events().back().table, record));
  const TimePoint open_since = find_reclose_end(context_.get_history(), record.detected_at);
  // What a leader saw before this controller started.
  const EventPointer stored = context_.get_history().find_event(record.id);
  TripRelay opened{record.id};
  event.lowest_status = TargetStatus::tripped;
  for (auto item = event.pending.begin(); item != event.pending.end();) {
    auto& [actuator, target] = *item;
    std::optional<TargetStatus> status = target.reported_status;
    if (std::exchange(target.may_have_outcome, false)) {
      status = std::max(status, find_confirmed_status(siblings, actuator));
    }
    target.has_stayed_closed |= context_.estimator.breakers.is_shown_closed(
        actuator, target.deadlines.final_report_at + TrackingParameters::max_opening_delay);
    if (target.is_relayed || (stored && is_target_open(*stored, actuator)) ||
        (trusts_telemetry && !target.has_stayed_closed && status != TargetStatus::blocked &&
         context_.estimator.breakers.is_shown_open(actuator, open_since))) {
      status = TargetStatus::tripped;
    } else if (status < TargetStatus::unreachable && now >= target.deadlines.first_report_at) {
      const bool is_unreachable = now >= target.deadlines.final_report_at ||
                                  context_.estimator.nodes.is_silent(
                                      get_actuator_substation(context_.get_model(), actuator), now);
      status = is_unreachable ? TargetStatus::unreachable : TargetStatus::unconfirmed;
    }
    if (std::exchange(target.reported_status, status) != status) {
      report_status(event, actuator, *status, now);
    }
    event.lowest_status = std::min(event.lowest_status, status);
    // A held trip leaves so little time that a path through two peers is often the fastest.
    if (status == TargetStatus::tripped && (!target.is_relayed || record.hold > Duration{})) {
      actuator.is_unit() ? opened.units.push_back(actuator.get_unit())
                         : opened.feeders.push_back(actuator.get_feeder());
    }
    item = status >= TargetStatus::blocked ? event.pending.erase(item) : std::next(item);
  }
  return opened;
}

void TargetTracker::report_status(Event& event, ActuatorId actuator, TargetStatus status,
                                  TimePoint now) {
  TargetProgress& target = event.progress.targets.at(actuator);
  target = {status, target.status ? target.first_reported_at : now};
  reports_.push_back({event.progress.record.id, actuator, status});
  event.view.reset();
}

void TargetTracker::repeat_event(Event& event, TimePoint now) {
  const Duration age = now - event.progress.record.detected_at;
  if (event.repeat_count == repeat_delays.size() || age >= timing::event_life ||
      event.notices.empty()) {
    return;
  }
  is_busy_ = true;
  if (age < timing::scale_to_network(repeat_delays[event.repeat_count])) {
    return;
  }
  ++event.repeat_count;
  std::set<SubstationId> substations;
  for (const auto& [actuator, target] : event.pending) {
    const SubstationId substation = get_actuator_substation(context_.get_model(), actuator);
    if (target.reported_status < TargetStatus::breaker_failed &&
        repeats_.size() < max_queued_repeat_count && substations.insert(substation).second) {
      // Any notice serves a unit, since no bitmap lists one.
      const auto next = event.notices.upper_bound(actuator.is_unit() ? 0 : actuator.get_feeder());
      repeats_.push_back({Destination::to_node({Role::substation, substation}),
                          (next == event.notices.begin() ? next : std::prev(next))->second});
    }
  }
}

}  // namespace ras
