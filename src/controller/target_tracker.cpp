// TargetTracker: which feeders are the targets of each event.

#include "controller/target_tracker.hpp"

#include "history/feeder_set.hpp"
#include "history/prefix_entry.hpp"
#include "protocol/target_bitmap.hpp"
#include "protocol/timing.hpp"

namespace ras {
namespace {

/// Otherwise the notice's bitmap is for another table or other earlier events.
bool has_same_episode(const EventNotice& notice, const EventRecord& record) {
  return notice.event.pin == record.pin && notice.event.open_since == record.open_since;
}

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
  const auto event = events_.find(notice.event.id);
  if (event == events_.end() || !has_same_episode(notice, event->second.progress.record)) {
    return;
  }
  EventNotice& held = event->second.notices[notice.targets.first_feeder];
  if (held.targets.bits.empty() || !notice.targets.bits.empty()) {
    held = notice;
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
  const auto [outcome, is_new] = event->second.outcomes.try_emplace(trip.feeder, trip.outcome);
  if (!is_new && (outcome->second == trip.outcome || outcome->second == TripOutcome::tripped)) {
    return;
  }
  outcome->second = trip.outcome;
  for (auto& [id, other] : events_) {
    if (const auto target = other.pending.find(trip.feeder); target != other.pending.end()) {
      target->second.may_have_outcome = true;
    }
  }
  // A feeder is also reported under the event that its command names, target of it or not.
  add_target(event->second, trip.feeder, {now, now});
}

void TargetTracker::add_relayed_trips(const TripRelay& relay) {
  if (const auto event = events_.find(relay.event); event != events_.end()) {
    for (const FeederId feeder : relay.feeders) {
      const auto target = event->second.pending.find(feeder);
      if (target != event->second.pending.end()) {
        target->second.is_relayed = is_busy_ = true;
      }
    }
  }
}

void TargetTracker::add_makeup(const TripOrder& order, TimePoint now) {
  synchronize_events(now);
  const auto event = events_.find(order.event->id);
  if (event == events_.end()) {
    return;
  }
  event->second.makeup_feeders = unite_feeders(event->second.makeup_feeders, order.feeders);
  const TimePoint report_at = std::max(order.expires_at, now + final_report_delay);
  for (const FeederId feeder : order.feeders) {
    add_target(event->second, feeder, {report_at, report_at});
  }
}

void TargetTracker::withdraw_makeup(std::span<const FeederId> feeders) {
  for (auto& [id, event] : events_) {
    for (const FeederId feeder : intersect_feeders(event.makeup_feeders, feeders)) {
      const auto target = event.progress.targets.find(feeder);
      if (target != event.progress.targets.end() && !target->second.status &&
          !event.outcomes.contains(feeder)) {
        event.progress.targets.erase(target);
        event.pending.erase(feeder);
        event.view.reset();
      }
    }
  }
}

void TargetTracker::synchronize_events(TimePoint now) {
  if (std::exchange(registry_revision_, registry_.get_revision()) != registry_.get_revision()) {
    for (auto& [id, event] : events_) {
      for (auto& [feeder, target] : event.pending) {
        target.may_have_outcome = true;
      }
    }
  }
  has_unknown_entry_ = false;
  const auto& known_events = registry_.get_events();
  std::erase_if(events_, [&](const auto& event) { return !known_events.contains(event.first); });
  const PrefixEntry no_entry;
  const PrefixEntry* earlier = &no_entry;
  for (const EventRecord& record : registry_.get_log().get_events()) {
    const auto prefix = registry_.get_log().find_prefix(record.id);
    Event* const event = find_or_track(known_events.at(record.id), now);
    if (event != nullptr) {
      update_entry(*event, prefix, prefix.size() == 1 ? no_entry : *earlier, now);
    }
    earlier = event != nullptr ? &event->entry : &no_entry;
  }
  for (const auto& [id, known] : known_events) {
    if (Event* const event = id.is_test ? find_or_track(known, now) : nullptr) {
      update_entry(*event, {&known.record, 1}, no_entry, now);
    }
  }
}

TargetTracker::Event* TargetTracker::find_or_track(const EventRegistry::KnownEvent& known,
                                                   TimePoint now) {
  if (!events_.contains(known.record.id)) {
    if (now >= known.record.detected_at + EventRegistry::horizon) {
      return nullptr;
    }
    events_[known.record.id].progress = {known.record, known.heard_at};
    context_.outbox.feed.emplace_back(EventHeard{known.record});
    is_busy_ = true;
  }
  return &events_.at(known.record.id);
}

void TargetTracker::update_entry(Event& event, std::span<const EventRecord> prefix,
                                 const PrefixEntry& earlier, TimePoint now) {
  if (event.entry.is_known && std::ranges::equal(event.prefix, prefix)) {
    return;
  }
  const EventRecord& record = prefix.back();
  std::erase_if(event.notices,
                [&](const auto& held) { return !has_same_episode(held.second, record); });
  event.prefix.assign(prefix.begin(), prefix.end());
  event.progress.record = record;
  event.entry = compute_prefix_entry(prefix, earlier, context_.get_history(),
                                     context_.state.get_decoded_tables());
  if (!event.entry.is_known) {
    has_unknown_entry_ = true;
    for (const auto& [first_feeder, notice] : event.notices) {
      event.entry.feeders = unite_feeders(
          event.entry.feeders, list_feeders(notice.targets, context_.model.feeders.size()));
    }
  }
  const std::vector<FeederId> targets = subtract_feeders(event.entry.feeders, earlier.feeders);
  // Another copy or an earlier event can deselect a feeder. One that was reported stays.
  std::erase_if(event.progress.targets, [&](const auto& target) {
    const bool is_kept = target.second.status || event.outcomes.contains(target.first) ||
                         std::ranges::binary_search(targets, target.first) ||
                         std::ranges::binary_search(event.makeup_feeders, target.first);
    return !is_kept && event.pending.erase(target.first) > 0;
  });
  const Deadlines deadlines = get_deadlines(event.progress, now);
  for (const FeederId feeder : targets) {
    add_target(event, feeder, deadlines);
  }
  event.view.reset();
}

TargetTracker::Deadlines TargetTracker::get_deadlines(const TrackedEvent& event,
                                                      TimePoint now) const {
  // An event is detected before it is heard, whatever the clocks say. A time that is estimated
  // from round trips is too coarse for the deadline, so the longest delay is then assumed.
  const Duration assumed_delay = context_.clock.is_estimated() ? timing::arrival_bound : 0us;
  const TimePoint detected_at = std::min(event.record.detected_at, event.heard_at - assumed_delay);
  if (now >= detected_at + final_report_delay) {
    // Too late to be unconfirmed: wait for the confirmations that are being repeated.
    return {now + final_report_delay, now + final_report_delay};
  }
  return {detected_at + first_report_delay, detected_at + final_report_delay};
}

void TargetTracker::add_target(Event& event, FeederId feeder, const Deadlines& deadlines) {
  if (const auto status = event.progress.targets[feeder].status; status != TargetStatus::tripped) {
    event.pending.try_emplace(feeder, PendingTarget{deadlines, status});
    event.lowest_status = std::min(event.lowest_status, status);
    is_busy_ = true;
  }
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
