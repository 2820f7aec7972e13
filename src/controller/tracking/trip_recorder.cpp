#include "controller/tracking/trip_recorder.hpp"

#include "controller/estimation/state_estimator.hpp"
#include "controller/state/record_revision.hpp"
#include "controller/state/statements.hpp"
#include "controller/tracking/tracking_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::size_t max_waiting_per_sender = 16;
/// Keeps a forwarded batch within one peer message.
constexpr std::size_t max_trips_per_batch = 8192;
/// The largest statement is about as large as this many trips.
constexpr std::size_t trips_per_statement = 16;

bool is_complete(const Acknowledgement& acknowledgement, const Confirmation& confirmation) {
  return acknowledgement.events.size() == confirmation.events.size() &&
         acknowledgement.trips.size() == confirmation.trips.size() &&
         acknowledgement.statements.size() == confirmation.statements.size();
}

bool is_full(const RecordTrips& batch) {
  return batch.trips.size() + trips_per_statement * batch.statements.size() >= max_trips_per_batch;
}

void append_event(RecordTrips& batch, const EventRegistry::KnownEvent& known) {
  if (std::ranges::count(batch.events, known.record.id, &EventRecord::id) == 0) {
    batch.events.push_back(known.record);
    if (known.is_unverified) {
      batch.unverified_events.push_back(known.record.id);
    }
  }
}

}  // namespace

void TripRecorder::add_confirmation(NodeId sender, const Confirmation& confirmation,
                                    TimePoint now) {
  Acknowledgement acknowledgement = make_acknowledgement(sender, confirmation);
  const bool is_committed = is_complete(acknowledgement, confirmation);
  if (!acknowledgement.trips.empty() || !acknowledgement.statements.empty() || is_committed ||
      (sender.role == Role::detector && !acknowledgement.events.empty())) {
    context_.outbox.messages.push_back({Destination::to_node(sender), std::move(acknowledgement)});
  }
  if (!is_committed) {
    add_waiting(sender, confirmation, now);
  }
}

void TripRecorder::add_report(NodeId detector, const EventRecord& report, TimePoint now) {
  if (const Confirmation confirmation{{report}};
      !list_new_statements(detector, confirmation).empty()) {
    add_waiting(detector, confirmation, now);
  }
}

void TripRecorder::add_waiting(NodeId sender, const Confirmation& confirmation, TimePoint now) {
  const auto [first, last] = waiting_.equal_range(sender);
  const bool is_repeat = std::any_of(first, last, [&](const auto& entry) {
    const Confirmation& held = entry.second.confirmation;
    return held.trips == confirmation.trips && held.events == confirmation.events &&
           held.statements == confirmation.statements;
  });
  if (!is_repeat && waiting_.count(sender) < max_waiting_per_sender) {
    waiting_.emplace(
        sender, Waiting{confirmation, now, RateLimit(TrackingParameters::resubmission_interval)});
    is_busy_ |= context_.consensus.is_ready_leader;
  }
}

std::vector<NodeStatement> TripRecorder::list_new_statements(
    NodeId sender, const Confirmation& confirmation) const {
  std::vector<NodeStatement> statements;
  if (context_.get_history().format_level == FormatLevel::level_0) {
    return statements;
  }
  for (const EventRecord& event : confirmation.events) {
    if (sender.role == Role::detector && !event.id.is_test) {
      statements.push_back({sender, event});
    }
  }
  for (const Statement& statement : confirmation.statements) {
    statements.push_back({sender, statement});
  }
  std::erase_if(statements,
                [&](const NodeStatement& stated) { return context_.state.has_statement(stated); });
  return statements;
}

Acknowledgement TripRecorder::make_acknowledgement(NodeId sender,
                                                   const Confirmation& confirmation) const {
  const Confirmation resolved = registry_.resolve_ids(confirmation);
  Acknowledgement acknowledgement;
  for (std::size_t index = 0; index < resolved.events.size(); ++index) {
    if (context_.get_history().find_event(resolved.events[index].id) &&
        list_new_statements(sender, {{confirmation.events[index]}}).empty()) {
      acknowledgement.events.push_back(confirmation.events[index].id);
    }
  }
  std::ranges::copy_if(confirmation.statements, std::back_inserter(acknowledgement.statements),
                       [&](const Statement& statement) {
                         return context_.state.has_statement({sender, statement});
                       });
  for (std::size_t index = 0; index < resolved.trips.size(); ++index) {
    if (context_.state.has_trip(resolved.trips[index])) {
      acknowledgement.trips.push_back(confirmation.trips[index]);
    }
  }
  return acknowledgement;
}

void TripRecorder::append_unstored_event(RecordTrips& batch, const EventId& event) const {
  if (!context_.get_history().find_event(event) && registry_.get_events().contains(event)) {
    append_event(batch, registry_.get_events().at(event));
  }
}

void TripRecorder::append_trip(RecordTrips& batch, const TripRecord& trip) {
  if (context_.state.has_trip(trip) ||
      (context_.consensus.is_ready_leader && !uncommitted_.try_add(trip))) {
    return;
  }
  TripRecord& appended = batch.trips.emplace_back(StoredTrip{trip}).trip;
  appended.load_mw = context_.estimator.breakers.screen_recorded_mw(trip.actuator, trip.load_mw);
  // A substation that has just started can trip a feeder before its first measurement. It removes
  // no load if the feeder was shed already.
  const auto& ledger = context_.state.get_ledger().get_entries();
  const auto entry =
      trip.actuator.is_unit() ? ledger.end() : ledger.find(trip.actuator.get_feeder());
  const bool was_shed = entry != ledger.end() && entry->second.is_shed() &&
                        !entry->second.expected_trip &&
                        entry->second.opened_at + timing::event_life < trip.commanded_at;
  if (trip.load_mw == 0 && !was_shed &&
      context_.telemetry.find_point(get_point(trip.actuator)) != nullptr) {
    appended.load_mw = context_.estimator.breakers.get_last_load_mw(trip.actuator);
  }
  if (context_.get_history().format_level == FormatLevel::level_0) {
    appended.earlier_position = EarlierPosition::unknown;
    appended.evidence = TripEvidence::command;
  }
  if (trip.event) {
    append_unstored_event(batch, *trip.event);
  }
}

void TripRecorder::append_statement(RecordTrips& batch, NodeStatement stated) {
  if (context_.state.has_statement(stated) ||
      (context_.consensus.is_ready_leader && !uncommitted_.try_add(stated))) {
    return;
  }
  if (const EventRecord* const report = find_statement_report(stated.statement)) {
    append_unstored_event(batch, registry_.resolve_id(*report));
  } else if (auto& opening = std::get<UncommandedOpening>(stated.statement);
             context_.telemetry.find_point(get_point(opening.actuator)) != nullptr) {
    const BreakerPositions& breakers = context_.estimator.breakers;
    opening.load_mw = opening.is_observed
                          ? breakers.screen_recorded_mw(opening.actuator, opening.load_mw)
                          : breakers.get_last_load_mw(opening.actuator);
  }
  batch.statements.push_back(std::move(stated));
}

void TripRecorder::propose_forwarded(RecordTrips forwarded, TimePoint now) {
  Confirmation confirmation{std::move(forwarded.events)};
  std::ranges::transform(forwarded.trips, std::back_inserter(confirmation.trips),
                         &StoredTrip::trip);
  RecordTrips batch{.proposed_at = now};
  for (const TripRecord& trip : registry_.resolve_ids(confirmation).trips) {
    append_trip(batch, trip);
  }
  for (NodeStatement& stated : forwarded.statements) {
    append_statement(batch, std::move(stated));
  }
  if (!batch.trips.empty() || !batch.statements.empty()) {
    context_.outbox.proposals.emplace_back(std::move(batch));
  }
}

void TripRecorder::acknowledge_committed() {
  std::erase_if(waiting_, [&](const auto& entry) {
    const auto& [sender, waiting] = entry;
    Acknowledgement acknowledgement = make_acknowledgement(sender, waiting.confirmation);
    if (!is_complete(acknowledgement, waiting.confirmation)) {
      return false;
    }
    if (waiting.was_submitted || context_.consensus.is_ready_leader) {
      context_.outbox.messages.push_back(
          {Destination::to_node(sender), std::move(acknowledgement)});
    }
    return true;
  });
}

void TripRecorder::restart_submissions() {
  event_submissions_.clear();
  uncommitted_ = {};
  for (auto& [sender, waiting] : waiting_) {
    waiting.submissions.reset();
  }
}

bool TripRecorder::may_submit(TimePoint received_at, TimePoint now) const {
  return context_.consensus.is_ready_leader ||
         now >= received_at + TrackingParameters::forwarding_delay;
}

void TripRecorder::advance(TimePoint now) {
  if (!batches_.try_acquire(now)) {
    return;
  }
  is_busy_ = false;
  std::erase_if(waiting_, [&](const auto& entry) {
    return std::chrono::abs(now - entry.second.received_at) > TrackingParameters::waiting_life;
  });
  const raft::Status& consensus = context_.consensus;
  if (!consensus.is_caught_up || !consensus.leader || !context_.clock.is_confirmed() ||
      (consensus.leader == context_.index && !consensus.is_ready_leader)) {
    return;
  }
  if (!consensus.is_ready_leader && !forwarded_batches_.is_due(now)) {
    return;
  }
  if (context_.outbox.proposals.empty()) {
    uncommitted_.release_committed(consensus);
  }
  RecordTrips batch{.proposed_at = now};
  collect_events(batch, now);
  collect_trips(batch, now);
  if (batch.events.empty() && batch.trips.empty() && batch.statements.empty()) {
    return;
  }
  if (consensus.is_ready_leader) {
    is_busy_ = is_full(batch);
    context_.outbox.proposals.emplace_back(std::move(batch));
  } else {
    if (is_full(batch)) {
      forwarded_batches_.try_acquire(now);
    }
    context_.outbox.peer_messages.emplace_back(*consensus.leader, std::move(batch));
  }
}

void TripRecorder::collect_events(RecordTrips& batch, TimePoint now) {
  std::erase_if(event_submissions_,
                [&](const auto& entry) { return !registry_.get_events().contains(entry.first); });
  for (const auto& [id, known] : registry_.get_events()) {
    // Until the deadline another copy can still change the record.
    const TimePoint stable_at =
        std::min(known.record.detected_at, known.heard_at) + timing::trip_deadline;
    const EventPointer stored = context_.get_history().find_event(id);
    // Only the leader corrects a committed record, so that controllers cannot take turns.
    const bool is_committed =
        stored && (stored->record == known.record || !context_.consensus.is_ready_leader ||
                   !may_replace_report(*stored, known.record, context_.get_history()));
    if (is_committed || now < stable_at || !may_submit(known.heard_at, now)) {
      continue;
    }
    const EventSubmission fresh{known.record, RateLimit(TrackingParameters::resubmission_interval)};
    EventSubmission& submission = event_submissions_.try_emplace(id, fresh).first->second;
    if (submission.record != known.record) {
      submission = fresh;
    }
    if (submission.submissions.try_acquire(now)) {
      append_event(batch, known);
    }
  }
  // Storing an event revises every later one.
  std::ranges::stable_sort(batch.events, {}, &EventRecord::detected_at);
}

void TripRecorder::collect_trips(RecordTrips& batch, TimePoint now) {
  const auto is_event_storable = [&](const EventId& event) {
    return event_submissions_.contains(event) || context_.get_history().find_event(event);
  };
  for (auto& [sender, waiting] : waiting_) {
    if (is_full(batch) || !may_submit(waiting.received_at, now) ||
        !waiting.submissions.is_due(now)) {
      continue;
    }
    std::vector<TripRecord> trips = registry_.resolve_ids(waiting.confirmation).trips;
    std::erase_if(trips, [&](const TripRecord& trip) {
      return trip.event && !is_event_storable(*trip.event);
    });
    std::vector<NodeStatement> statements = list_new_statements(sender, waiting.confirmation);
    std::erase_if(statements, [&](const NodeStatement& stated) {
      const EventRecord* const report = find_statement_report(stated.statement);
      return report != nullptr && !is_event_storable(registry_.resolve_id(*report));
    });
    if ((trips.empty() && statements.empty()) || !waiting.submissions.try_acquire(now)) {
      continue;
    }
    waiting.was_submitted = true;
    for (const TripRecord& trip : trips) {
      append_trip(batch, trip);
    }
    for (NodeStatement& stated : statements) {
      append_statement(batch, std::move(stated));
    }
  }
}

}  // namespace ras
