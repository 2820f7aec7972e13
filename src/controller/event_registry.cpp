#include "controller/event_registry.hpp"

#include <algorithm>
#include <ranges>

namespace ras {
namespace {

constexpr std::size_t max_event_count = 4096;
constexpr std::ptrdiff_t max_lone_claims_per_substation = 16;
/// Witnesses change a known record only this soon after the detection, while most are heard.
constexpr Duration correction_window = 2s;
/// A lone witness waits this long for the detectors' own confirmations.
constexpr Duration lone_witness_delay = 1500ms;
/// Longer than a substation's interval between repeats of a confirmation.
constexpr Duration claim_life = 5s;

}  // namespace

void EventRegistry::add_trusted_copy(const EventRecord& copy, TimePoint now) {
  if (!events_.contains(copy.id)) {
    if (!adopt_stored_event(copy.id, now)) {
      set_record(copy, now);
    }
  } else if (!copy.id.is_test && log_.add_received(copy, now)) {
    events_.at(copy.id).record = *log_.find(copy.id);
    ++revision_;
  }
}

bool EventRegistry::adopt_stored_event(const EventId& event, TimePoint now) {
  const EventPointer stored = context_.get_history().find_event(event);
  if (stored) {
    add_committed(stored->record, now);
  }
  return stored != nullptr;
}

void EventRegistry::add_witness(SubstationId substation, const EventRecord& copy,
                                bool has_table_trip, TimePoint now) {
  if (!events_.contains(copy.id) && adopt_stored_event(copy.id, now)) {
    return;
  }
  auto claim = std::ranges::find(claims_, copy, &Claim::record);
  if (claim == claims_.end()) {
    const auto is_lone_claim = [&](const Claim& other) {
      return other.witnesses.size() == 1 && other.witnesses.contains(substation);
    };
    if (std::ranges::count_if(claims_, is_lone_claim) >= max_lone_claims_per_substation) {
      return;
    }
    claim = claims_.insert(claim, {copy, {}, now});
  }
  claim->witnesses.insert(substation);
  claim->has_table_trip |= has_table_trip;
  apply_claims(copy.id, now);
}

void EventRegistry::add_committed(const EventRecord& record, TimePoint now) {
  const auto known = events_.find(record.id);
  if (known != events_.end() || now < record.detected_at + horizon) {
    // The leader may have missed the copy with the newer pin, which the substations follow.
    const bool is_witnessed = std::ranges::count(claims_, record, &Claim::record) > 0;
    set_record(known == events_.end() || is_witnessed ? record
                                                      : merge_copies(record, known->second.record),
               now);
    apply_claims(record.id, now);
  }
}

void EventRegistry::apply_claims(const EventId& event, TimePoint now) {
  const auto known = events_.find(event);
  if (known != events_.end() && now > known->second.record.detected_at + correction_window) {
    return;
  }
  const Claim* best = nullptr;
  std::size_t known_support = 1;
  for (const Claim& claim : claims_) {
    if (claim.record.id != event) {
      continue;
    }
    if (known != events_.end() && claim.record == known->second.record) {
      known_support = claim.witnesses.size();
    }
    const bool is_superseded =
        known != events_.end() && !claim.has_table_trip &&
        merge_copies(known->second.record, claim.record) == known->second.record;
    if (!is_superseded && (best == nullptr || claim.witnesses.size() > best->witnesses.size())) {
      best = &claim;
    }
  }
  if (best != nullptr && best->witnesses.size() > known_support) {
    set_record(best->record, now);
  }
}

void EventRegistry::set_record(const EventRecord& record, TimePoint now) {
  if (events_.size() >= max_event_count && !events_.contains(record.id)) {
    return;  // Its detectors repeat it until it is acknowledged.
  }
  const auto [known, is_new] = events_.try_emplace(record.id, KnownEvent{record, now});
  if (is_new || known->second.record != record) {
    known->second.record = record;
    rebuild_log();
  }
}

void EventRegistry::rebuild_log() {
  log_ = {};
  for (const auto& [id, known] : events_) {
    if (!id.is_test) {
      log_.add(known.record);
    }
  }
  ++revision_;
}

void EventRegistry::advance(TimePoint now) {
  for (const Claim& claim : claims_) {
    const EventId& event = claim.record.id;
    const PointRecord* const relay =
        context_.telemetry.find_point({PointKind::contingency, event.contingency});
    const bool is_corroborated = !event.is_test && event.operation_count > 0 &&
                                 relay->operation_count >= event.operation_count;
    if (is_corroborated && now >= claim.heard_at + lone_witness_delay && !events_.contains(event)) {
      add_trusted_copy(claim.record, now);
    }
  }
  std::erase_if(claims_, [&](const Claim& claim) {
    return std::chrono::abs(now - claim.heard_at) > claim_life;
  });
  const auto erased_count = std::erase_if(events_, [&](const auto& entry) {
    const auto& [id, known] = entry;
    if (now < known.record.detected_at + horizon) {
      return false;
    }
    return (id.is_test || now >= log_.find_episode(id).back().detected_at + horizon) &&
           context_.get_history().find_event(id) != nullptr;
  });
  if (erased_count > 0) {
    rebuild_log();
  }
}

bool EventRegistry::has_event_within(Duration duration, TimePoint now) const {
  return std::ranges::any_of(log_.get_events(), [&](const EventRecord& event) {
    return std::chrono::abs(now - event.detected_at) < duration;
  });
}

std::vector<EventId> EventRegistry::get_uncorroborated_events(TimePoint now) const {
  std::vector<EventId> events;
  for (const Claim& claim : claims_) {
    if (now > claim.heard_at + lone_witness_delay && !events_.contains(claim.record.id) &&
        !context_.get_history().find_event(claim.record.id)) {
      events.push_back(claim.record.id);
    }
  }
  return events;
}

void EventRegistry::count_events_before(TimePoint time, OperationCounts& counts) const {
  const auto count_event = [&](const EventRecord& event) {
    if (!event.id.is_test && event.detected_at < time) {
      std::uint32_t& count = counts[event.id.contingency];
      count = std::max(count, event.id.operation_count);
    }
  };
  std::ranges::for_each(log_.get_events(), count_event);
  for (const EventPointer& stored : context_.get_history().events) {
    count_event(stored->record);
  }
}

bool EventRegistry::is_episode_open(TimePoint now) const {
  return !are_events_covered(context_.get_history().find_active_table(now).get());
}

bool EventRegistry::are_events_covered(const StoredTable* table) const {
  const auto is_open = [&](const EventRecord& event) {
    return !event.id.is_test &&
           (table == nullptr || !is_covered(table->image.header.covered_counts, event.id));
  };
  const auto latest = context_.get_history().get_episodes(1);
  return std::ranges::none_of(log_.get_events(), is_open) &&
         std::ranges::none_of(latest | std::views::join, is_open, &StoredEvent::record);
}

}  // namespace ras
