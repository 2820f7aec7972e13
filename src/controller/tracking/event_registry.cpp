#include "controller/tracking/event_registry.hpp"

#include <algorithm>
#include <ranges>

#include "controller/estimation/state_estimator.hpp"
#include "controller/state/record_revision.hpp"
#include "controller/tracking/tracking_parameters.hpp"
#include "scheme/protocol/event_sequence.hpp"
#include "scheme/protocol/event_time.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::size_t max_event_count = 4096;
constexpr std::size_t max_field_table_count = 64;
/// Stands for the detectors and peers in Claim::witnesses.
constexpr SubstationId detector_witness = std::numeric_limits<SubstationId>::max();
constexpr std::ptrdiff_t max_lone_claims_per_substation = 16;

/// A corrected time is only an estimate, and an uncorrected copy of a corrected report is misdated.
bool can_replace(const EventRecord& report, const EventRecord& known) {
  return !report.id.is_test && is_same_loss(report, known) && !is_time_corrected(report);
}

bool is_ordered_test(const History& history, const EventId& test) {
  return std::ranges::any_of(history.actions,
                             [&](const auto& action) { return action->result.test_event == test; });
}

}  // namespace

void EventRegistry::add_report(const EventRecord& report, TimePoint now) {
  accept_report(report, log_.would_change(report, now), now);
  // It came too late to count by itself, but does once a substation says that it acted on it.
  if (!report.id.is_test && log_.is_preferred(report)) {
    add_witness(detector_witness, report, now);
  }
}

void EventRegistry::add_confirmed_report(const EventRecord& report, TimePoint now) {
  add_report(report, now);
  const EventPointer stored = context_.get_history().find_loss(report);
  const auto is_substation_claim = [&](const Claim& claim) {
    return is_same_loss(claim.record, report) && *claim.witnesses.begin() != detector_witness;
  };
  const KnownEvent* const known = find_loss(report);
  if (!report.id.is_test && report.hold == Duration{} && known != nullptr &&
      known->heard_at > report.detected_at + timing::event_life &&
      (!stored || (stored->trips.empty() && stored->selections.empty())) &&
      std::ranges::none_of(claims_, is_substation_claim)) {
    accept_report(report, log_.is_preferred(report), now);
  }
}

void EventRegistry::add_field_table(const TableId& table) {
  highest_field_version_ = std::max(highest_field_version_, table.version);
  if (context_.get_history().tables.contains(table) && field_tables_.insert(table).second &&
      field_tables_.size() > max_field_table_count) {
    field_tables_.erase(field_tables_.begin());
  }
}

bool EventRegistry::has_usable_field_table(TimePoint time) const {
  return std::ranges::any_of(field_tables_ | std::views::reverse, [&](const TableId& id) {
    const TablePointer table =
        is_within_life(id, time) ? context_.get_history().find_table(id) : nullptr;
    return table && table->image.header.activation_time <= time;
  });
}

TableId EventRegistry::find_substitute_table(TimePoint detected_at) const {
  const TableId table = context_.get_history().find_substitute_table(detected_at);
  const auto newer = field_tables_.upper_bound(table);
  return newer == field_tables_.begin() ? table : *std::prev(newer);
}

void EventRegistry::add_witness(SubstationId substation, const EventRecord& report, TimePoint now) {
  auto claim = std::ranges::find_if(claims_, [&](const Claim& other) {
    // Each substation corrects a time by its own estimate.
    return other.record == report ||
           (is_time_corrected(other.record) && is_time_corrected(report) &&
            is_same_loss(other.record, report));
  });
  if (claim == claims_.end()) {
    const auto is_lone_claim = [&](const Claim& other) {
      return other.witnesses.size() == 1 && other.witnesses.contains(substation);
    };
    if (std::ranges::count_if(claims_, is_lone_claim) >= max_lone_claims_per_substation) {
      return;
    }
    claim = claims_.insert(claim, {report, {}, now});
  }
  if (claim->witnesses.insert(substation).second && claim->witnesses.size() == 2) {
    accept_report(report, log_.is_preferred(report), now);
  }
}

void EventRegistry::add_unverified(const EventRecord& report, TimePoint now) {
  if (!find_known_id(report) && events_.size() < max_event_count) {
    accept_report(report, false, now);
    events_.at(resolve_id(report)).is_unverified = true;
  }
}

void EventRegistry::add_committed(const EventRecord& record, TimePoint now) {
  const KnownEvent* const known = find_loss(record);
  if (known != nullptr || events_.contains(record.id) ||
      (now < record.detected_at + TrackingParameters::event_horizon &&
       record.detected_at < now + timing::table_period)) {
    // The leader may have missed the report that the substations prefer.
    const EventPointer stored = context_.get_history().find_event(record.id);
    const bool keeps_own_report =
        known != nullptr && can_replace(known->record, record) && !log_.is_preferred(record) &&
        stored && may_replace_report(*stored, known->record, context_.get_history());
    EventRecord preferred = keeps_own_report ? known->record : record;
    preferred.id = record.id;
    set_record(preferred, now);
  }
}

void EventRegistry::accept_report(EventRecord report, bool is_preferred, TimePoint now) {
  const EventId id = resolve_id(report);
  const std::uint32_t sequence = std::exchange(report.id, id).sequence;
  if (const auto known = events_.find(id); known != events_.end()) {
    const EventRecord& record = known->second.record;
    if (id.is_test
            ? outranks_report(report, record) && now < record.detected_at + timing::trip_deadline
            : is_preferred && can_replace(report, record)) {
      set_record(report, now);
    }
  } else if (const EventPointer stored = context_.get_history().find_event(id)) {
    add_committed(stored->record, now);
  } else {
    set_record(report, now);
  }
  if (const auto known = events_.find(id); known != events_.end()) {
    known->second.highest_sequence = std::max(known->second.highest_sequence, sequence);
    known->second.is_unverified = false;
  }
}

void EventRegistry::set_record(const EventRecord& record, TimePoint now) {
  KnownEvent event{record, now};
  if (const KnownEvent* const known = find_loss(record)) {
    event = std::move(events_.extract(known->record.id).mapped());
  } else if (events_.size() >= max_event_count) {
    return;  // Its detectors repeat it until it is acknowledged.
  }
  log_.erase_events([&](const EventRecord& other) {
    return other.id == event.record.id || other.id == record.id;
  });
  event.record = record;
  events_[record.id] = std::move(event);
  if (!record.id.is_test) {
    log_.replace_report(record);
  }
  ++revision_;
}

const EventRegistry::KnownEvent* EventRegistry::find_loss(const EventRecord& report) const {
  const KnownEvent* match = nullptr;
  for (const auto& [id, known] :
       std::ranges::subrange(events_.lower_bound({report.id.contingency}),
                             events_.lower_bound({report.id.contingency + 1}))) {
    if (is_same_loss(known.record, report)) {
      return &known;
    }
    match = has_same_signed_time(known.record, report) ? &known : match;
  }
  return match;
}

std::optional<EventId> EventRegistry::find_known_id(const EventRecord& report) const {
  if (const EventPointer stored = context_.get_history().find_loss(report)) {
    return stored->record.id;
  }
  const KnownEvent* const known = find_loss(report);
  return known != nullptr ? std::optional(known->record.id) : std::nullopt;
}

EventId EventRegistry::resolve_id(const EventRecord& report) const {
  if (const auto known = find_known_id(report)) {
    return *known;
  }
  EventId id = report.id;
  const auto is_used = [&] {
    return events_.contains(id) || context_.get_history().find_event(id);
  };
  if (is_used() && !id.is_test) {
    // The next number may be another loss's, in a report that was not stored.
    for (const auto& [other, known] : events_) {
      if (other.contingency == id.contingency && !other.is_test) {
        id.sequence = std::max(id.sequence, known.highest_sequence + 1);
      }
    }
  }
  while (is_used()) {
    ++id.sequence;
  }
  return id;
}

Confirmation EventRegistry::resolve_ids(const Confirmation& confirmation) const {
  Confirmation resolved = confirmation;
  for (EventRecord& event : resolved.events) {
    event.id = resolve_id(event);
  }
  for (TripRecord& trip : resolved.trips) {
    const auto named =
        std::ranges::min_element(confirmation.events, {}, [&](const EventRecord& event) {
          return std::pair(event.id != trip.event,
                           std::chrono::abs(trip.commanded_at - event.detected_at));
        });
    if (named != confirmation.events.end() && named->id == trip.event) {
      trip.event = resolved.events[named - confirmation.events.begin()].id;
    }
  }
  return resolved;
}

void EventRegistry::discard_misdated_events(Duration step) {
  for (auto& [id, known] : events_) {
    known.heard_at += step;
  }
  std::erase_if(events_, [&](const auto& entry) {
    const Duration age = entry.second.heard_at - entry.second.record.detected_at;
    return age < -max_dating_error ||
           (age > max_dating_error && !context_.get_history().find_event(entry.first));
  });
  log_.erase_events([&](const EventRecord& event) { return !events_.contains(event.id); });
  claims_.clear();
  ++revision_;
}

void EventRegistry::adopt_stored_ids(TimePoint now) {
  const History& history = context_.get_history();
  for (const auto& [id, known] : std::map(events_)) {
    for (const EventPointer& stored : {history.find_event(id), history.find_loss(known.record)}) {
      if (stored) {
        add_committed(stored->record, now);
      }
    }
  }
}

void EventRegistry::advance(TimePoint now) {
  for (const Claim& claim : claims_) {
    const EventRecord& report = claim.record;
    if (now < claim.heard_at + TrackingParameters::lone_witness_delay || find_known_id(report)) {
      continue;
    }
    if (report.id.is_test ? is_ordered_test(context_.get_history(), report.id)
                          : context_.estimator.elements.is_reported_open(report.id.contingency)) {
      accept_report(report, false, now);
    } else if (!report.id.is_test &&
               now > report.detected_at +
                         timing::scale_to_telemetry(TrackingParameters::unverified_delay)) {
      add_unverified(report, now);
    }
  }
  std::erase_if(claims_, [&](const Claim& claim) {
    return std::chrono::abs(now - claim.heard_at) > TrackingParameters::claim_life;
  });
  // An event is kept for as long as it can decide the entry of one that is still followed.
  const auto erased_count = std::erase_if(events_, [&](const auto& entry) {
    const EventRecord& record = entry.second.record;
    const auto followed = log_.find_events_since(now - TrackingParameters::event_horizon);
    return now >= record.detected_at + TrackingParameters::event_horizon &&
           (followed.empty() ||
            followed.front().detected_at > record.detected_at + timing::table_life) &&
           context_.get_history().find_loss(record) != nullptr;
  });
  if (erased_count > 0) {
    log_.erase_events([&](const EventRecord& event) { return !events_.contains(event.id); });
    ++revision_;
  }
}

bool EventRegistry::has_event_within(Duration duration, TimePoint now) const {
  return std::ranges::any_of(log_.get_events(), [&](const EventRecord& event) {
    return std::chrono::abs(now - event.detected_at) < duration;
  });
}

std::vector<TimePoint> EventRegistry::list_uncommitted_loss_times() const {
  std::vector<TimePoint> times;
  const auto add_report_time = [&](const EventRecord& report) {
    if (!report.id.is_test && !context_.get_history().find_loss(report)) {
      times.push_back(report.detected_at);
    }
  };
  std::ranges::for_each(log_.get_events(), add_report_time);
  std::ranges::for_each(claims_, add_report_time, &Claim::record);
  return times;
}

std::vector<EventId> EventRegistry::get_uncorroborated_events(TimePoint now) const {
  std::vector<EventId> events;
  for (const Claim& claim : claims_) {
    if (now > claim.heard_at + TrackingParameters::lone_witness_delay &&
        !find_known_id(claim.record)) {
      events.push_back(claim.record.id);
    }
  }
  return events;
}

void EventRegistry::count_events_before(TimePoint time, OperationCounts& counts) const {
  const auto count_event = [&](const EventRecord& event, std::uint32_t highest_sequence) {
    if (!event.id.is_test && event.detected_at < time) {
      std::uint32_t& count = counts[event.id.contingency];
      count = std::max({count, event.id.sequence, highest_sequence});
    }
  };
  for (const auto& [id, known] : events_) {
    count_event(known.record, known.highest_sequence);
  }
  for (const EventPointer& stored : context_.get_history().events) {
    count_event(stored->record, 0);
  }
  // A contingency that is committed after the restore may have had events before it too.
  const std::size_t first_count = context_.get_history().models.front()->grid->contingencies.size();
  const std::size_t derived_count = std::ranges::count_if(counts, [&](const auto& entry) {
    return entry.first < first_count && entry.second >= min_derived_sequence;
  });
  if (highest_field_version_ > context_.get_history().get_newest_version() ||
      (derived_count > 0 && derived_count == first_count)) {
    for (ContingencyId id = 0; id < context_.get_model().contingencies.size(); ++id) {
      counts[id] = std::max(counts[id], min_derived_sequence);
    }
  }
}

TimePoint EventRegistry::get_latest_loss_time(TimePoint now) const {
  // An event that is further ahead was detected on a wrong clock, and must not be waited for.
  const TimePoint limit = now + timing::table_life;
  const EventRecord* const known = log_.find_latest_armed(limit);
  const TimePoint known_at = known != nullptr ? known->detected_at : TimePoint{};
  for (const EventPointer& stored : context_.get_history().events | std::views::reverse) {
    const EventRecord& record = stored->record;
    if (!record.id.is_test && !record.is_disarmed && record.detected_at <= limit) {
      return std::max(known_at, record.detected_at);
    }
  }
  return known_at;
}

bool EventRegistry::is_episode_open(TimePoint now) const {
  const TablePointer active = context_.get_history().find_active_table(now);
  const TimePoint latest = get_latest_loss_time(now);
  return active ? latest >= active->image.id.snapshot_time : latest != TimePoint{};
}

}  // namespace ras
