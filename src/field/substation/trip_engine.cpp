#include "field/substation/trip_engine.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "field/substation/target_guard.hpp"
#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/default_layout.hpp"
#include "scheme/protocol/handover.hpp"
#include "scheme/protocol/lease.hpp"
#include "scheme/protocol/target_bitmap.hpp"
#include "scheme/protocol/timing.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// Events whose lives overlap share one command, and a test must not replace a real one.
bool is_commanded(const EventRecord& event, std::optional<TimePoint> last_event_at,
                  TimePoint last_command_at, TimePoint now) {
  return event.id.is_test ? now < last_command_at + timing::event_life
                          : last_event_at && std::chrono::abs(event.detected_at - *last_event_at) <
                                                 timing::event_life;
}

/// Takes the date of the event that last_trip names, unless last_event_at is of a later, live one.
void record_event_time(const std::optional<CommandedTrip>& last_trip, TimePoint now,
                       std::optional<TimePoint>& last_event_at) {
  if (last_trip && last_trip->event &&
      !(last_event_at && *last_event_at > last_trip->event->detected_at &&
        std::chrono::abs(now - *last_event_at) < timing::event_life)) {
    last_event_at = last_trip->event->detected_at;
  }
}

template <typename Id>
std::size_t find_index(std::span<const Id> sorted_ids, Id id) {
  return std::ranges::lower_bound(sorted_ids, id) - sorted_ids.begin();
}

BreakerCommand make_trip_command(ActuatorId actuator, const EventRecord& event, Version version) {
  return {actuator,
          BreakerAction::trip,
          event.id,
          version,
          version == default_version ? TripCause::local_default : TripCause::table,
          event.detected_at + timing::event_life};
}

}  // namespace

TripEngine::TripEngine(const SubstationContext& context, DefaultEngine& local_default,
                       QuotaReplacer& quota_replacer)
    : context_(context),
      local_default_(local_default),
      quota_replacer_(quota_replacer),
      feeder_event_times_(context.breakers.get_feeders().size()),
      unit_event_times_(context.units.get_units().size()) {
  context.outputs.reserve_commands(context.breakers.get_feeders().size() +
                                   context.units.get_units().size());
  unit_selection_.reserve(context.units.get_units().size());
  selection_.reserve(2 * context.breakers.get_feeders().size());
  live_events_.reserve(reserved_event_count);
  context.waits.reserve(context.breakers.get_feeders().size() + context.units.get_units().size());
}

void TripEngine::reserve_for_table(const CachedTable& table) {
  const std::size_t feeder_count = table.content->zones.front().feeders.size();
  selector_.reserve_buffers(
      reserved_event_count, feeder_count,
      context_.units.get_units().empty() ? 0 : table.content->common.units.size());
  entry_.reserve(feeder_count);
}

bool TripEngine::is_live(const EventRecord& event, TimePoint now) const {
  return context_.clock.is_live(event, now) && !context_.journal.is_finished(event);
}

TripEngine::LiveEvent& TripEngine::find_or_add_live_event(const EventRecord& report,
                                                          TimePoint received_at) {
  const auto live = std::ranges::find_if(
      live_events_, [&](const LiveEvent& other) { return is_same_loss(other.report, report); });
  return live != live_events_.end() ? *live
                                    : live_events_.emplace_back(LiveEvent{report, received_at});
}

bool TripEngine::needs_notice(const EventNotice& notice) const {
  return std::ranges::none_of(live_events_, [&](const LiveEvent& live) {
    return is_same_loss(live.report, notice.event) && !needs_bitmap(live, notice.targets) &&
           (!notice.event.id.is_test || !outranks_report(notice.event, live.report));
  });
}

bool TripEngine::needs_bitmap(const LiveEvent& live, const TargetBitmap& bitmap) const {
  // Any missing version counts, since a report that is still to arrive may make it the event's.
  return !live.is_done && !bitmap.bits.empty() && bitmap != live.bitmap &&
         (bitmap.has_top_up || std::ranges::count(std::views::keys(context_.tables.get_tables()),
                                                  bitmap.version, &TableId::version) == 0);
}

void TripEngine::add_notice(const EventNotice& notice, TimePoint now) {
  if (!is_live(notice.event, now)) {
    return;
  }
  LiveEvent& live = find_or_add_live_event(notice.event, now - notice.queue_time);
  // The event log chooses between the reports of a loss, but has no tests.
  if (notice.event.id.is_test && outranks_report(notice.event, live.report)) {
    live.report = notice.event;
  }
  if (notice.pre_fault_kw && !yields_to_partner(notice.event)) {
    live.pre_fault_kw = notice.pre_fault_kw;
  }
  if (!needs_bitmap(live, notice.targets)) {
    return;
  }
  if (live.bitmap.has_top_up != notice.targets.has_top_up) {
    live.evaluation = {};
  }
  live.bitmap = notice.targets;
  for (const FeederId feeder : decode_target_bitmap(notice.targets)) {
    const BitmapFeeder target{notice.targets.version, feeder, notice.targets.doubtful_event_count};
    if (context_.breakers.has_feeder(feeder) &&
        std::ranges::count(live.bitmap_feeders, target) == 0) {
      live.bitmap_feeders.push_back(target);
      live.evaluation = {};
    }
  }
}

void TripEngine::invalidate_evaluations() {
  for (LiveEvent& live : live_events_) {
    live.evaluation = {};
  }
}

bool TripEngine::trip_targets(bool is_degraded, TimePoint now) {
  release_at_ = no_deadline;
  // After a stall, an event can have expired during its hold.
  for (LiveEvent& live : live_events_) {
    const EventRecord* const known =
        live.early_version_mask != 0 ? context_.events.find_loss(live.report) : nullptr;
    if (known != nullptr && !is_live(*known, now) &&
        !is_held(context_.events.find_prefix(*known), now)) {
      confirm_early_trips(live, *known, context_.events.choose_table(*known).version, now);
    }
  }
  std::erase_if(live_events_, [&](const LiveEvent& live) {
    const EventRecord* const known = context_.events.find_loss(live.report);
    return known != nullptr ? !is_live(*known, now) && live.early_version_mask == 0
                            : !is_live(live.report, now);
  });
  bool has_used_default = false;
  for (const EventRecord& event : context_.events.find_events_since(now - timing::event_life)) {
    if (!is_live(event, now)) {
      continue;
    }
    LiveEvent& live = find_or_add_live_event(event, now);
    if (const std::uint64_t revision = context_.events.get_revision(event);
        revision != live.evaluation.revision) {
      live.evaluation = {revision};
    }
    if (live.evaluation.stage != Evaluation::Stage::complete) {
      has_used_default |= trip_event(live, event, is_degraded, now);
    }
  }
  // Held quotas come after every real event has been counted.
  for (LiveEvent& live : live_events_) {
    if (live.report.id.is_test) {
      live.evaluation = {};
      has_used_default |= evaluate_event(live, live.report, is_degraded, now);
    } else if (live.held_quota_kw > 0) {
      const EventRecord* const known = context_.events.find_loss(live.report);
      has_used_default |= release_held_quota(live, known != nullptr ? *known : live.report, now);
    }
  }
  return has_used_default;
}

bool TripEngine::trip_event(LiveEvent& live, const EventRecord& event, bool is_degraded,
                            TimePoint now) {
  const std::size_t command_count = context_.outputs.get_command_count();
  const WaitCause cause = std::exchange(live.wait_cause, WaitCause::later_report);
  const TimePoint other_release_at = std::exchange(release_at_, no_deadline);
  const bool has_used_default = evaluate_event(live, event, is_degraded, now);
  // An evaluation that has scheduled a release is repeated.
  if (release_at_ != no_deadline && live.evaluation.stage == Evaluation::Stage::complete) {
    live.evaluation.stage = Evaluation::Stage::none;
  }
  release_at_ = std::min(release_at_, other_release_at);
  if (context_.outputs.get_command_count() > command_count &&
      now - live.received_at >= TripWait::min_duration) {
    // If the event is still held for the same cause, another report has added the targets.
    const bool is_still_held = cause == live.wait_cause && cause < WaitCause::missing_table;
    context_.waits.push_back(
        {event.id, is_still_held ? WaitCause::later_report : cause, now - live.received_at});
  }
  return has_used_default;
}

bool TripEngine::evaluate_event(LiveEvent& live, const EventRecord& event, bool is_degraded,
                                TimePoint now) {
  if (adds_no_deficit(event) && !std::exchange(live.is_done, true)) {
    local_default_.record_loss(event, now);
  }
  if (live.is_done) {
    return false;
  }
  const EventPrefix prefix = context_.events.find_prefix(event);
  // The report of an expired loss can still change the version, but the trips have been made.
  if (live.used_version != default_version && live.used_version != prefix.table.version &&
      now > get_version_time(event) + get_max_timely_delay()) {
    return false;
  }
  const CachedTable* const table = context_.tables.find(prefix.table);
  if (prefix.table.version == default_version || (is_degraded && table == nullptr)) {
    live.wait_cause = WaitCause::local_default;
    // A degraded substation has no choice of version to wait for. One that has just started would
    // use the bitmap of any version that another detector names within the hold. One that lacks
    // the report's layout waits for the preferred report. So does one that is given a roster: once
    // the split has ended, the partner's report can name a table that sheds the loss elsewhere.
    if ((is_degraded && yields_to_version(live, event, prefix.table.version, now)) ||
        ((!is_degraded || yields_to_partner(event) || !local_default_.has_layout(event) ||
          names_roster(event)) &&
         is_held(prefix, now))) {
      return false;
    }
    record_earlier_losses(event, now);
    // An earlier run may have shed the share, and this one would take it from other feeders.
    if (event.detected_at < context_.clock.get_start_time()) {
      local_default_.record_loss(event, now);
      return false;
    }
    const std::span<const FeederId> feeders =
        local_default_.select_feeders(event, now, live.pre_fault_kw);
    selection_.assign(feeders.begin(), feeders.end());
    command_selection(event, default_version, now);
    if (prefix.table.version == default_version) {
      quota_replacer_.watch_trips(event, now);
      // A live table spends a budget of its own, so only an event with no table holds its quota.
      live.held_quota_kw = local_default_.get_held_quota_kw();
      live.quota_release_at = std::min(event.detected_at, now) + timing::arrival_bound;
    }
    live.is_done = true;
    return true;
  }
  if (table == nullptr) {
    context_.table_receiver.request_table(prefix.table, now);
  } else {
    const TimePoint cutoff = find_witness_cutoff(prefix, table->content->common, now);
    selector_.set_witness_cutoff(cutoff);
    if (cutoff != live.evaluation.witness_cutoff) {
      live.evaluation = {.revision = live.evaluation.revision, .witness_cutoff = cutoff};
    }
    live.wait_cause = cutoff != no_deadline ? WaitCause::witnessed_excess : live.wait_cause;
  }
  if (is_held(prefix, now)) {
    command_early_targets(live, prefix, now);
    return false;
  }
  confirm_early_trips(live, event, prefix.table.version, now);
  selection_.clear();
  if (table != nullptr) {
    if (live.evaluation.stage == Evaluation::Stage::awaiting_earlier_events &&
        awaits_earlier_events(event, now)) {
      live.wait_cause = WaitCause::storm_budget;
      return false;
    }
    ++evaluation_count_;
    std::ranges::set_intersection(selector_.select_targets(context_.events, prefix, *table->content,
                                                           context_.tables.make_table_finder()),
                                  context_.breakers.get_feeders(), std::back_inserter(selection_));
    select_units(prefix, *table);
    if (!(selection_.empty() && unit_selection_.empty()) &&
        selector_.is_relief_in_doubt(table->content->common, prefix.events) &&
        awaits_earlier_events(event, now)) {
      live.wait_cause = WaitCause::storm_budget;
      live.evaluation.stage = Evaluation::Stage::awaiting_earlier_events;
      return false;
    }
    command_units(event, prefix.table.version, now);
    append_reclosed_feeders(*table, event);
    append_undone_trips(prefix);
    append_top_up(live, prefix, *table);
    live.used_version = prefix.table.version;
    live.evaluation.stage = Evaluation::Stage::complete;
  } else {
    live.wait_cause = WaitCause::missing_table;
    append_bitmap_feeders(live, prefix, now);
  }
  command_selection(event, prefix.table.version, now);
  local_default_.record_loss(event, now);
  live.is_done = event.id.is_test && (table != nullptr || !selection_.empty());
  return false;
}

bool TripEngine::release_held_quota(LiveEvent& live, const EventRecord& event, TimePoint now) {
  if (live.quota_release_at > holds_ended_at_) {
    release_at_ = std::min(release_at_, live.quota_release_at);
    return false;
  }
  record_earlier_losses(event, now);
  const std::span<const FeederId> feeders =
      local_default_.select_held_quota(std::exchange(live.held_quota_kw, 0));
  selection_.assign(feeders.begin(), feeders.end());
  command_selection(event, default_version, now);
  return !selection_.empty();
}

void TripEngine::record_missed_loss(const EventRecord& report, TimePoint now) {
  const EventRecord* const known = context_.events.find_loss(report);
  if (known == nullptr || !is_live(*known, now)) {
    local_default_.record_missed_loss(known != nullptr ? *known : report, now);
  }
}

// The shares add up to a loss only if all substations start from the same summed loss.
void TripEngine::record_earlier_losses(const EventRecord& event, TimePoint now) {
  const std::span<const EventRecord> events = context_.events.get_events();
  for (const EventRecord& earlier : events.last(std::min(events.size(), reserved_event_count))) {
    if (earlier.detected_at < event.detected_at && !is_live(earlier, now)) {
      local_default_.record_missed_loss(earlier, now);
    }
  }
}

// A version that could not hear this substation sheds the whole balance elsewhere, and the share
// would come on top. The bitmap, which follows the first notice by 1 ms, shows whether the version
// counts on the substation. With no bitmap, the default acts just before the deadline.
bool TripEngine::yields_to_version(LiveEvent& live, const EventRecord& event, Version version,
                                   TimePoint now) {
  if (version == default_version || event.table.version != version ||
      !local_default_.exceeds_headroom(event) ||
      std::ranges::count(live.bitmap_feeders, version, &BitmapFeeder::version) > 0) {
    return false;
  }
  // A time that is wrong must not extend the wait, and a notice that is late must not skip it.
  constexpr Duration min_bitmap_wait = 3ms;
  live.decide_at =
      std::min(live.decide_at, std::clamp(event.detected_at + timing::arrival_bound,
                                          now + min_bitmap_wait, now + timing::arrival_bound));
  if (live.decide_at > holds_ended_at_) {
    release_at_ = std::min(release_at_, live.decide_at);
    return true;
  }
  live.is_done = live.bitmap.version == version;
  if (live.is_done) {
    local_default_.record_loss(event, now);
  }
  return live.is_done;
}

bool TripEngine::awaits_earlier_events(const EventRecord& event, TimePoint now) {
  return is_held_until(context_.clock.get_release_time(
                           {.detected_at = event.detected_at, .hold = timing::arrival_bound}, now),
                       now);
}

TimePoint TripEngine::find_witness_cutoff(const EventPrefix& prefix, const CommonSection& common,
                                          TimePoint now) {
  const auto first = std::ranges::find_if(prefix.events, [&](const EventRecord& event) {
    return has_witnessed_excess(common, event) && awaits_earlier_events(event, now);
  });
  return first != prefix.events.end() ? first->detected_at : no_deadline;
}

// A report that was sent after the last event cannot change its version.
TimePoint TripEngine::get_release_time(const EventRecord& other, const EventPrefix& prefix,
                                       TimePoint now) const {
  return get_version_time(other) > get_version_time(prefix.events.back())
             ? now
             : context_.clock.get_release_time(other, now);
}

bool TripEngine::is_held(const EventPrefix& prefix, TimePoint now) {
  TimePoint held_until{};
  for (const EventRecord& event : prefix.events) {
    if (const TimePoint release_at = get_release_time(event, prefix, now); release_at != now) {
      held_until = std::max(held_until, release_at);
    }
  }
  return is_held_until(held_until, now);
}

bool TripEngine::is_held_until(TimePoint release_at, TimePoint now) {
  if (release_at == now || release_at <= holds_ended_at_) {
    return false;
  }
  release_at_ = std::min(release_at_, release_at);
  return true;
}

void TripEngine::command_early_targets(LiveEvent& live, const EventPrefix& prefix, TimePoint now) {
  const auto first_held = std::ranges::find_if(prefix.events, [&](const EventRecord& event) {
    const TimePoint release_at = get_release_time(event, prefix, now);
    return release_at != now && release_at > holds_ended_at_;
  });
  const std::span held_events(first_held, prefix.events.end());
  Evaluation& evaluation = live.evaluation;
  if (evaluation.stage == Evaluation::Stage::early_targets &&
      evaluation.held_count == held_events.size()) {
    live.wait_cause = evaluation.early_cause;
    return;
  }
  ++evaluation_count_;
  live.wait_cause = early_targets_.select_targets(context_.events, prefix, held_events,
                                                  context_.tables, selector_);
  evaluation.stage = Evaluation::Stage::early_targets;
  evaluation.held_count = held_events.size();
  evaluation.early_cause = live.wait_cause;
  selection_.assign(early_targets_.get_feeders().begin(), early_targets_.get_feeders().end());
  unit_selection_.assign(early_targets_.get_units().begin(), early_targets_.get_units().end());
  if (!selection_.empty() || !unit_selection_.empty()) {
    const EventRecord& event = prefix.events.back();
    command_units(event, prefix.table.version, now, true);
    command_selection(event, prefix.table.version, now, true);
    context_.selections.mark_provisional(event, prefix.table.version);
    if (live.early_version == default_version) {
      live.early_version = prefix.table.version;
      live.early_version_mask = UINT16_MAX;
    }
    live.early_version_mask &= early_targets_.get_version_mask(live.early_version);
  }
}

void TripEngine::confirm_early_trips(LiveEvent& live, const EventRecord& event, Version version,
                                     TimePoint now) {
  if ((std::exchange(live.early_version_mask, 0) &
       get_candidate_bit(live.early_version, version)) == 0) {
    return;
  }
  context_.selections.move_provisional_selection(event, version);
  const auto confirm_trips = [&](auto& bank, const auto& actuators) {
    for (const auto actuator : actuators) {
      if (const auto& trip = bank.get_last_trip(actuator);
          trip && trip->event && is_same_loss(*trip->event, event)) {
        bank.confirm_version(actuator, version, now);
      }
    }
  };
  confirm_trips(context_.breakers, context_.breakers.get_feeders());
  confirm_trips(context_.units, context_.units.get_units());
}

void TripEngine::append_top_up(LiveEvent& live, const EventPrefix& prefix,
                               const CachedTable& table) {
  const TableFinder find_table = context_.tables.make_table_finder();
  const TopUpSource source =
      find_top_up_source(context_.events, prefix, *table.content, find_table);
  if (source == TopUpSource::none && !live.bitmap.has_top_up) {
    return;
  }
  // A top-up is part of the entry, and normally the open events have commanded all of that here.
  selector_.select_entry(*table.content, prefix.events, entry_);
  std::erase_if(entry_, [&](FeederId feeder) {
    if (!context_.breakers.has_feeder(feeder) || std::ranges::count(selection_, feeder) > 0) {
      return true;
    }
    const auto& last_trip = context_.breakers.get_last_trip(feeder);
    return last_trip && last_trip->event && !is_covered(table.id, *last_trip->event);
  });
  if (entry_.empty()) {
    return;
  }
  live.wait_cause = WaitCause::top_up;
  if (source == TopUpSource::own_zone) {
    std::ranges::set_intersection(
        list_targets(context_.events, prefix, *table.content, find_table).feeders, entry_,
        std::back_inserter(selection_));
  }
  if (live.bitmap.has_top_up) {
    std::ranges::copy_if(entry_, std::back_inserter(selection_), [&](FeederId feeder) {
      const auto is_listed = [&](const BitmapFeeder& listed) {
        return listed.version == table.id.version && listed.feeder == feeder;
      };
      return std::ranges::any_of(live.bitmap_feeders, is_listed) &&
             std::ranges::count(selection_, feeder) == 0;
    });
  }
}

void TripEngine::append_bitmap_feeders(const LiveEvent& live, const EventPrefix& prefix,
                                       TimePoint now) {
  const TableId& table = prefix.table;
  if (!may_have_missed_table(context_.tables, table, now) &&
      !context_.table_receiver.is_certified(table)) {
    return;
  }
  for (const auto& [version, feeder, doubtful_event_count] : live.bitmap_feeders) {
    // Relief in doubt counts only if its sender knew every event that can withhold it.
    if (version == table.version && is_known_sheddable(context_.tables, local_default_, feeder) &&
        std::ranges::count(selection_, feeder) == 0 &&
        (doubtful_event_count == 0 || (doubtful_event_count >= prefix.events.size() &&
                                       !awaits_earlier_events(prefix.events.back(), now)))) {
      selection_.push_back(feeder);
    }
  }
}

// A supply that trips again after its return adds nothing to the entry, since the shed for its
// first trip still stands. Where that has been reclosed, it is needed again.
void TripEngine::append_undone_trips(const EventPrefix& prefix) {
  const EventRecord& event = prefix.events.back();
  const auto recovery = std::ranges::find_if(prefix.events, [&](const EventRecord& other) {
    return other.id.contingency == event.id.contingency && is_surplus_step(other);
  });
  if (recovery == prefix.events.end() || event.is_disarmed ||
      get_step_kind(event) != StepKind::opening) {
    return;
  }
  for (const FeederId feeder : context_.breakers.get_feeders()) {
    if (context_.breakers.is_trip_undone(feeder, event.id.contingency,
                                         recovery->detected_at - timing::table_life) &&
        local_default_.is_sheddable(feeder)) {
      selection_.push_back(feeder);
    }
  }
}

// A table that is older than a reclose by hand takes the earlier sheds to be still in place, and so
// omits a line's relief. A loss of supply always adds its full amount from other feeders. For a
// line that states one, the table has deducted only what it has shed within timing::table_life.
void TripEngine::append_reclosed_feeders(const CachedTable& table, const EventRecord& event) {
  const ContingencyId contingency = event.id.contingency;
  const TimePoint shed_since =
      event.lost_supply_kw ? table.id.snapshot_time - timing::table_life : TimePoint::min();
  const CommonSection& common = table.content->common;
  if (get_contingency_state(common, contingency) != ContingencyState::armed ||
      common.contingencies[contingency].loss > 0) {
    return;
  }
  for (const FeederId feeder : context_.breakers.get_feeders()) {
    const auto& last_trip = context_.breakers.get_last_trip(feeder);
    if (!last_trip || !last_trip->event || last_trip->event->detected_at < shed_since ||
        local_default_.is_protected(feeder) ||
        context_.breakers.get_reclose_time(feeder) <=
            std::max(last_trip->record.commanded_at,
                     table.id.snapshot_time - timing::arrival_bound)) {
      continue;
    }
    select_feeders(common, table.content->zones.front(), {&contingency, 1}, entry_);
    if ((last_trip->event->id.contingency == contingency && local_default_.is_sheddable(feeder)) ||
        std::ranges::binary_search(entry_, feeder)) {
      selection_.push_back(feeder);
    }
  }
}

void TripEngine::command_selection(const EventRecord& event, Version version, TimePoint now,
                                   bool is_provisional) {
  context_.selections.move_provisional_selection(event, version);
  context_.selections.record_selection(event, version, selection_, now);
  BreakerBank& breakers = context_.breakers;
  for (const FeederId feeder : selection_) {
    auto& last_event_at = feeder_event_times_[find_index(breakers.get_feeders(), feeder)];
    record_event_time(breakers.get_last_trip(feeder), now, last_event_at);
    if (is_commanded(event, last_event_at, breakers.get_last_command_time(feeder), now)) {
      if (!is_provisional && !event.id.is_test && version != default_version) {
        breakers.confirm_version(feeder, version, now);
      }
      continue;
    }
    const BreakerCommand command = make_trip_command(feeder, event, version);
    if (event.id.is_test) {
      command_test(command, event, breakers.get_load_mw(feeder), now);
    } else {
      breakers.trip(command, event, now, context_.outputs, is_provisional);
      record_event_time(breakers.get_last_trip(feeder), now, last_event_at);
    }
  }
}

void TripEngine::select_units(const EventPrefix& prefix, const CachedTable& table) {
  unit_selection_.clear();
  if (const UnitSet& own_units = context_.units.get_units(); !own_units.empty()) {
    std::ranges::set_intersection(
        selector_.select_unit_targets(context_.events, prefix, *table.content,
                                      context_.tables.make_table_finder()),
        own_units, std::back_inserter(unit_selection_));
  }
}

void TripEngine::command_units(const EventRecord& event, Version version, TimePoint now,
                               bool is_provisional) {
  context_.selections.move_provisional_selection(event, version);
  context_.selections.record_units(event, version, unit_selection_, now);
  UnitBank& units = context_.units;
  for (const UnitId unit : unit_selection_) {
    auto& last_event_at = unit_event_times_[find_index<UnitId>(units.get_units(), unit)];
    record_event_time(units.get_last_trip(unit), now, last_event_at);
    if (is_commanded(event, last_event_at, units.get_last_command_time(unit), now)) {
      if (!is_provisional && !event.id.is_test) {
        units.confirm_version(unit, version, now);
      }
      continue;
    }
    const BreakerCommand command = make_trip_command(unit, event, version);
    if (event.id.is_test) {
      command_test(command, event, units.get_output_mw(unit), now);
    } else {
      units.trip(command, event, now, context_.outputs, is_provisional);
      record_event_time(units.get_last_trip(unit), now, last_event_at);
    }
  }
}

void TripEngine::command_test(const BreakerCommand& command, const EventRecord& event,
                              float power_mw, TimePoint now) {
  const TripOutcome outcome =
      context_.outputs.send_command(command) ? TripOutcome::tripped : TripOutcome::blocked;
  context_.confirmations.add_trip(
      {command.actuator, event.id, command.version, command.cause, outcome, now, power_mw}, event,
      now);
}

}  // namespace ras
