// The trip path: from an event notice to breaker commands.

#include <algorithm>
#include <utility>

#include "protocol/record_correction.hpp"
#include "protocol/target_bitmap.hpp"
#include "protocol/timing.hpp"
#include "substation/substation.hpp"
#include "table/entry.hpp"
#include "table/episode_entry.hpp"

namespace ras {

EventRecord SubstationNode::correct_copy(const EventRecord& copy) const {
  EventRecord record = copy;
  for (const auto& [restoration, known_since] : known_restorations_) {
    if (known_since <= copy.detected_at) {
      record = apply_restoration(std::move(record), restoration);
    }
  }
  for (const auto& [id, table] : tables_.get_tables()) {
    // A table that arrives during the hold would reach only some substations before its end.
    if (table.received_at <= copy.detected_at) {
      record = correct_record(std::move(record), id, table.header);
    }
  }
  return record;
}

bool SubstationNode::is_live(const EventRecord& event, TimePoint now) const {
  if (now >= event.detected_at + timing::event_life || is_covered(covered_counts_, event.id)) {
    return false;
  }
  // On a confirmed time, an event from the future is no replay: its detector's time is ahead.
  // Otherwise the allowance covers an estimated time, and the last restoration's coverage refuses
  // the events before it that no table has counted.
  return clock_.is_confirmed() ||
         (now >= event.detected_at - timing::trip_deadline &&
          (known_restorations_.empty() ||
           event.detected_at >= known_restorations_.rbegin()->first.covered_until));
}

const SubstationNode::LiveEvent* SubstationNode::find_live_event(const EventId& event) const {
  const auto live =
      std::ranges::find(live_events_, event, [](const LiveEvent& entry) { return entry.event.id; });
  return live == live_events_.end() ? nullptr : &*live;
}

bool SubstationNode::is_redundant(const EventNotice& notice, Duration monotonic) const {
  const LiveEvent* const live = find_live_event(notice.event.id);
  if (live == nullptr) {
    return false;
  }
  if (notice.event.id.is_test) {
    return live->is_test_done;
  }
  return FieldNode::is_redundant(notice, monotonic) && !needs_bitmap(*live, notice) &&
         !has_new_exclusions(notice);
}

bool SubstationNode::needs_bitmap(const LiveEvent& live, const EventNotice& notice) const {
  // The bitmap's own table counts, since its version may yet become the episode's.
  const TableId& table = (notice.episode.empty() ? notice.event : notice.episode.front()).pin;
  return !notice.targets.bits.empty() && tables_.find(table) == nullptr &&
         notice.targets != live.bitmap;
}

void SubstationNode::process_notice(const EventNotice& notice, TimePoint now) {
  if (has_new_exclusions(notice)) {
    add_relayed_exclusions(*notice.exclusions);
  }
  if (is_live(notice.event, now) && find_live_event(notice.event.id) == nullptr) {
    live_events_.push_back({notice.event, now});
  }
  for (LiveEvent& live : live_events_) {
    if (live.event.id != notice.event.id) {
      continue;
    }
    live.event = merge_copies(live.event, notice.event);
    if (!needs_bitmap(live, notice)) {
      continue;
    }
    live.bitmap = notice.targets;
    for (const FeederId feeder : decode_target_bitmap(notice.targets)) {
      const std::pair target(notice.targets.version, feeder);
      if (breakers_.has_feeder(feeder) && std::ranges::count(live.bitmap_feeders, target) == 0) {
        live.bitmap_feeders.push_back(target);
      }
    }
  }
  evaluate_events(now);
}

void SubstationNode::evaluate_events(TimePoint now) {
  release_at_ = no_deadline;
  std::erase_if(live_events_, [&](const LiveEvent& live) { return !is_live(live.event, now); });
  for (const EventRecord& event : events_.get_events()) {
    if (!is_live(event, now)) {
      continue;
    }
    const auto prefix = events_.find_prefix(event.id);
    if (is_released(prefix, now)) {
      trip_targets(prefix, now);
    }
  }
  for (LiveEvent& live : live_events_) {
    if (live.event.id.is_test && !live.is_test_done && is_released({&live.event, 1}, now)) {
      test_targets(live.event, now);
      live.is_test_done = !selection_.empty() || tables_.find(live.event.pin) != nullptr;
    }
  }
}

bool SubstationNode::is_released(std::span<const EventRecord> prefix, TimePoint now) {
  // The deadline outranks a hold, which an estimated time cannot place within its 15 ms of slack.
  // A degraded substation has no choice of version to wait for, and a detector whose time is ahead
  // gives no instant to wait for.
  if (clock_.is_estimated() || is_degraded(prefix.back().detected_at) ||
      now < prefix.back().detected_at - timing::trip_deadline) {
    return true;
  }
  TimePoint held_until = now;
  for (const EventRecord& event : prefix) {
    if (event.hold > Duration{}) {
      held_until =
          std::max(held_until, event.detected_at + std::min(event.hold, timing::arrival_bound));
    }
  }
  if (held_until > now) {
    release_at_ = std::min(release_at_, held_until);
  }
  return held_until == now;
}

Version SubstationNode::select_targets(std::span<const EventRecord> prefix, TimePoint now) {
  const EventRecord& event = prefix.back();
  const TableId& pin = prefix.front().pin;
  const HeldTable* table = tables_.find(pin);
  if (is_degraded(event.detected_at) ||
      uses_default_table(prefix, table != nullptr ? &table->content.common : nullptr)) {
    table = &local_default_;
  }
  if (table == nullptr) {
    table_receiver_.request_table(pin, now);
    const LiveEvent* const live = find_live_event(event.id);
    selection_.clear();
    if (live != nullptr) {
      for (const auto& [version, feeder] : live->bitmap_feeders) {
        if (version == pin.version) {
          selection_.push_back(feeder);
        }
      }
    }
    return pin.version;
  }
  const ArmingTable& content = table->content;
  if (event.id.is_test) {
    select_test_feeders(content.common, content.zones.front(), event.id.contingency, selection_);
  } else {
    list_entry_contingencies(table->id.version, prefix, contingencies_);
    select_feeders(content.common, content.zones.front(), contingencies_, selection_);
  }
  std::erase_if(selection_, [&](FeederId feeder) { return !breakers_.has_feeder(feeder); });
  return table->id.version;
}

namespace {

/// Controllers repeat their exclusions every 50 ms while an event is live.
constexpr Duration exclusion_timeout = 60ms;
/// After the detection. It leaves the trip command time to be repeated before it expires.
constexpr Duration max_overdue_hold = 290ms;

BreakerCommand make_trip_command(FeederId feeder, const EventRecord& event, Version version) {
  return {feeder,
          BreakerAction::trip,
          event.id,
          version,
          version == default_version ? TripCause::local_default : TripCause::table,
          event.detected_at + timing::event_life};
}

}  // namespace

TimePoint SubstationNode::get_overdue_release_time(const EventRecord& event) const {
  const LiveEvent* const live = find_live_event(event.id);
  if (live == nullptr || live->heard_at <= event.detected_at + timing::trip_deadline) {
    return event.detected_at + timing::arrival_bound;
  }
  return std::min(live->heard_at + exclusion_timeout, event.detected_at + max_overdue_hold);
}

// A target of the expired events that is still closed has missed its deadline, so a make-up may
// have replaced it. The controllers send their exclusions when they hear the new event, so such a
// target is held for as long as the new event's deadline allows.
void SubstationNode::select_overdue_targets(std::span<const EventRecord> prefix, TimePoint now) {
  overdue_feeders_.clear();
  const auto expired_count = std::ranges::count_if(prefix, [&](const EventRecord& event) {
    return now >= event.detected_at + timing::event_life;
  });
  if (expired_count > 0 && !clock_.is_estimated() &&
      now < get_overdue_release_time(prefix.back())) {
    select_targets(prefix.first(expired_count), now);
    overdue_feeders_.assign(selection_.begin(), selection_.end());
  }
}

bool SubstationNode::is_commanded_in(std::span<const EventRecord> episode, FeederId feeder) const {
  const auto& last_trip = breakers_.get_last_trip(feeder);
  return last_trip && last_trip->event &&
         std::ranges::count(episode, last_trip->event->id, &EventRecord::id) > 0;
}

void SubstationNode::trip_targets(std::span<const EventRecord> prefix, TimePoint now) {
  const EventRecord& event = prefix.back();
  select_overdue_targets(prefix, now);
  const Version version = select_targets(prefix, now);
  const auto episode = events_.find_episode(event.id);
  for (const FeederId feeder : selection_) {
    // The local default was computed earlier, and a feeder may have started to export since.
    const bool is_exporting = version == default_version && breakers_.get_load_mw(feeder) < 0;
    const auto exclusion = exclusions_.find(feeder);
    const bool is_replaced =
        version != default_version && exclusion != exclusions_.end() &&
        std::ranges::count(episode, exclusion->second.event, &EventRecord::id) > 0;
    if (is_commanded_in(episode, feeder) || is_exporting || is_replaced) {
      continue;
    }
    if (version != default_version && std::ranges::count(overdue_feeders_, feeder) > 0) {
      release_at_ = std::min(release_at_, get_overdue_release_time(event));
    } else {
      breakers_.trip(make_trip_command(feeder, event, version), event, now, actions_.commands);
    }
  }
}

void SubstationNode::test_targets(const EventRecord& event, TimePoint now) {
  const Version version = select_targets({&event, 1}, now);
  for (const FeederId feeder : selection_) {
    // A test command would replace a real one that is still being published.
    if (now < breakers_.get_last_command_time(feeder) + timing::event_life) {
      continue;
    }
    const BreakerCommand command = make_trip_command(feeder, event, version);
    actions_.commands.push_back(command);
    confirmations_.add_trip({feeder, event.id, version, command.cause, TripOutcome::tripped, now,
                             breakers_.get_load_mw(feeder)},
                            event, now);
  }
}

}  // namespace ras
