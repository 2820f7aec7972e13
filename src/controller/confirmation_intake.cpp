#include "controller/confirmation_intake.hpp"

#include "protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::size_t max_waiting_per_sender = 16;
/// Keeps a forwarded batch within one peer message.
constexpr std::size_t max_trips_per_batch = 8192;
constexpr Duration resubmission_interval = 1s;
/// The leader normally commits a confirmation well within this time.
constexpr Duration forwarding_delay = 1s;
constexpr Duration waiting_life = 10s;

bool is_complete(const Acknowledgement& acknowledgement, const Confirmation& confirmation) {
  return acknowledgement.events.size() == confirmation.events.size() &&
         acknowledgement.trips.size() == confirmation.trips.size();
}

}  // namespace

void ConfirmationIntake::add_confirmation(NodeId sender, const Confirmation& confirmation,
                                          TimePoint now) {
  Acknowledgement acknowledgement = make_acknowledgement(confirmation);
  const bool is_committed = is_complete(acknowledgement, confirmation);
  if (!acknowledgement.trips.empty() || is_committed ||
      (sender.role == Role::detector && !acknowledgement.events.empty())) {
    context_.outbox.messages.push_back({Destination::to_node(sender), std::move(acknowledgement)});
  }
  const auto [first, last] = waiting_.equal_range(sender);
  const bool is_repeat = std::any_of(first, last, [&](const auto& entry) {
    const Confirmation& held = entry.second.confirmation;
    return held.trips == confirmation.trips && held.events == confirmation.events;
  });
  if (!is_committed && !is_repeat && waiting_.count(sender) < max_waiting_per_sender) {
    waiting_.emplace(sender, Waiting{confirmation, now, RateLimit(resubmission_interval)});
    is_busy_ |= context_.consensus.is_ready_leader;
  }
}

Acknowledgement ConfirmationIntake::make_acknowledgement(const Confirmation& confirmation) const {
  Acknowledgement acknowledgement;
  for (const EventRecord& event : confirmation.events) {
    if (context_.get_history().find_event(event.id)) {
      acknowledgement.events.push_back(event.id);
    }
  }
  std::ranges::copy_if(confirmation.trips, std::back_inserter(acknowledgement.trips),
                       [&](const TripRecord& trip) { return context_.state.has_trip(trip); });
  return acknowledgement;
}

void ConfirmationIntake::acknowledge_committed() {
  std::erase_if(waiting_, [&](const auto& entry) {
    const auto& [sender, waiting] = entry;
    Acknowledgement acknowledgement = make_acknowledgement(waiting.confirmation);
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

void ConfirmationIntake::restart_submissions() {
  event_submissions_.clear();
  for (auto& [sender, waiting] : waiting_) {
    waiting.submissions.reset();
  }
}

bool ConfirmationIntake::may_submit(TimePoint received_at, TimePoint now) const {
  return context_.consensus.is_ready_leader || now >= received_at + forwarding_delay;
}

void ConfirmationIntake::advance(TimePoint now) {
  if (!batches_.try_acquire(now)) {
    return;
  }
  is_busy_ = false;
  std::erase_if(waiting_, [&](const auto& entry) {
    return std::chrono::abs(now - entry.second.received_at) > waiting_life;
  });
  const raft::Status& consensus = context_.consensus;
  if (!consensus.is_caught_up || !consensus.leader ||
      (consensus.leader == context_.index && !consensus.is_ready_leader)) {
    return;
  }
  RecordTrips batch;
  collect_events(batch, now);
  collect_trips(batch, now);
  if (batch.events.empty() && batch.trips.empty()) {
    return;
  }
  if (consensus.is_ready_leader) {
    context_.outbox.proposals.emplace_back(std::move(batch));
  } else {
    context_.outbox.peer_messages.emplace_back(*consensus.leader, std::move(batch));
  }
}

void ConfirmationIntake::collect_events(RecordTrips& batch, TimePoint now) {
  std::erase_if(event_submissions_,
                [&](const auto& entry) { return !registry_.get_events().contains(entry.first); });
  for (const auto& [id, known] : registry_.get_events()) {
    // Until the deadline another copy can still change the record.
    const TimePoint stable_at =
        std::min(known.record.detected_at, known.heard_at) + timing::trip_deadline;
    const EventPointer stored = context_.get_history().find_event(id);
    // Only the leader corrects a committed record, so that controllers cannot take turns.
    const bool is_committed =
        stored && (stored->record == known.record || !context_.consensus.is_ready_leader);
    if (is_committed || now < stable_at || !may_submit(known.heard_at, now)) {
      continue;
    }
    const EventSubmission fresh{known.record, RateLimit(resubmission_interval)};
    EventSubmission& submission = event_submissions_.try_emplace(id, fresh).first->second;
    if (submission.record != known.record) {
      submission = fresh;
    }
    if (submission.submissions.try_acquire(now)) {
      batch.events.push_back(known.record);
    }
  }
}

void ConfirmationIntake::collect_trips(RecordTrips& batch, TimePoint now) {
  const auto is_storable = [&](const TripRecord& trip) {
    return !trip.event || event_submissions_.contains(*trip.event) ||
           context_.get_history().find_event(*trip.event);
  };
  for (auto& [sender, waiting] : waiting_) {
    const auto& trips = waiting.confirmation.trips;
    if (batch.trips.size() >= max_trips_per_batch || !may_submit(waiting.received_at, now) ||
        std::ranges::none_of(trips, is_storable) || !waiting.submissions.try_acquire(now)) {
      continue;
    }
    waiting.was_submitted = true;
    for (const TripRecord& trip : trips) {
      if (is_storable(trip) && !context_.state.has_trip(trip)) {
        batch.trips.push_back({trip});
      }
    }
  }
}

}  // namespace ras
