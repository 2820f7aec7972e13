#include "scheme/protocol/episode.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/default_layout.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

auto get_detection_order(const EventRecord& event) {
  return std::pair(event.detected_at, event.id);
}

/// The lowest wins. That is the report that is released first, since a substation may have acted on
/// it. A report that is held in full gains less than the margin of timing::arrival_bound for a
/// fresher table, so it still arrives before any report that it beats is released.
auto get_report_rank(const EventRecord& report) {
  const Duration table_age =
      report.hold < timing::arrival_bound || report.table.version == default_version
          ? timing::table_life
          : std::clamp(report.detected_at - report.table.snapshot_time, Duration{},
                       timing::table_life);
  const Duration margin = timing::arrival_bound - timing::get_settings().max_delay;
  const Duration penalty = margin * table_age.count() / timing::table_retention.count();
  // Substations can have acted on the partner of a late report, however short its own hold.
  const Duration hold = report.send_delay > Duration{}
                            ? std::max(report.hold, report.send_delay + timing::arrival_bound)
                            : report.hold;
  return std::tuple(report.detected_at + hold + penalty, report.detected_at, ~report.table.version,
                    report.id, report.power_kw, report.remaining_kw, !report.witness_kw,
                    report.witness_kw, report.default_start, ~report.manual_shed_kw,
                    !report.commanded_by, report.commanded_by, report.candidate_mask,
                    !report.lost_supply_kw, report.lost_supply_kw);
}

/// Whether the report had expired when it was sent, and its partner's can still be in flight. It
/// has tripped nothing, but it chooses the version of later events.
bool is_newly_sent_after_expiry(const EventRecord& report, TimePoint now) {
  const Duration send_delay = std::max(report.send_delay, report.hold - timing::arrival_bound);
  return send_delay >= timing::event_life &&
         now <= report.detected_at + send_delay + timing::event_life;
}

}  // namespace

bool is_covered(const TableId& table, const EventRecord& event) {
  return event.detected_at < table.snapshot_time;
}

bool is_within_life(const TableId& table, TimePoint time, Duration life) {
  return table.version != default_version && time >= table.snapshot_time &&
         time <= table.snapshot_time + life;
}

bool is_same_loss(const EventRecord& first, const EventRecord& second) {
  if (first.id.is_test || second.id.is_test) {
    return first.id == second.id;
  }
  return first.id.contingency == second.id.contingency &&
         get_step_kind(first) == get_step_kind(second) &&
         std::chrono::abs(first.detected_at - second.detected_at) <= timing::loss_window;
}

bool outranks_report(const EventRecord& report, const EventRecord& other) {
  return get_report_rank(report) < get_report_rank(other);
}

bool yields_to_partner(const EventRecord& report) {
  return report.hold >= timing::arrival_bound + disputed_report_delay;
}

bool EventLog::is_preferred(const EventRecord& report) const {
  const EventRecord* const known = find_loss(report);
  return known == nullptr || outranks_report(report, *known);
}

bool EventLog::would_change(const EventRecord& report, TimePoint now) const {
  const EventRecord* const known = find_loss(report);
  return known == nullptr ||
         (outranks_report(report, *known) &&
          (now <= std::min(report.detected_at, known->detected_at) + timing::trip_deadline ||
           (known->send_delay > Duration{} && now <= known->detected_at + known->hold) ||
           is_newly_sent_after_expiry(*known, now) ||
           (report.table == known->table && is_same_loss(report, *known))));
}

void EventLog::record_arrival(const EventRecord& report, TimePoint received_at) {
  const TimePoint version_time = get_version_time(report);
  if (report.id.is_test || received_at <= version_time + get_max_timely_delay() ||
      received_at >= report.detected_at + timing_.event_life || find_loss(report) != nullptr) {
    return;
  }
  const auto has_overtaken = [&](const EventRecord& other) {
    return !other.is_disarmed && get_version_time(other) >= version_time &&
           other.detected_at + other.hold < received_at;
  };
  if (std::ranges::any_of(find_events_since(report.detected_at - timing_.event_life),
                          has_overtaken)) {
    const bool is_full = late_arrival_count_ >= late_arrivals_.size();
    const LateArrival erased =
        std::exchange(late_arrivals_[late_arrival_count_++ % late_arrivals_.size()],
                      {report.id.contingency, report.detected_at, received_at});
    reset_states(std::min(report.detected_at, is_full ? erased.detected_at : no_deadline) -
                 timing::arrival_bound);
  }
}

void EventLog::add_report(const EventRecord& report, TimePoint now) {
  if (!report.id.is_test && would_change(report, now)) {
    replace_report(report);
  }
}

void EventLog::replace_report(const EventRecord& report) {
  TimePoint changed_at = report.detected_at;
  if (const EventRecord* const known = find_loss(report)) {
    changed_at = std::min(changed_at, known->detected_at);
    events_.erase(events_.begin() + (known - events_.data()));
  }
  events_.insert(
      std::ranges::upper_bound(events_, get_detection_order(report), {}, get_detection_order),
      report);
  reset_states(changed_at);
}

// A report takes part in the choice of version only for the events after it in version order.
void EventLog::reset_states(TimePoint changed_at) {
  // The events that were detected before changed_at have kept their indices.
  states_.resize(events_.size() - find_events_since(changed_at).size());
  states_.erase(
      std::ranges::find_if(
          states_, [&](const EventState& state) { return state.version_time >= changed_at; }),
      states_.end());
  ++revision_;
  while (states_.size() < events_.size()) {
    states_.push_back({revision_, find_version_time(events_[states_.size()])});
  }
}

const EventLog::EventState* EventLog::find_state(const EventRecord& event) const {
  const bool is_logged =
      !std::less()(&event, events_.data()) && std::less()(&event, events_.data() + events_.size());
  return is_logged ? &states_[&event - events_.data()] : nullptr;
}

const EventRecord* EventLog::find_loss(const EventRecord& report) const {
  for (const EventRecord& known : events_ | std::views::reverse) {
    if (known.id.contingency == report.id.contingency && is_same_loss(report, known)) {
      return &known;
    }
    if (!report.id.is_test && known.detected_at + timing::loss_window < report.detected_at) {
      break;
    }
  }
  return nullptr;
}

std::span<const EventRecord> EventLog::find_events_since(TimePoint time) const {
  return {std::ranges::lower_bound(events_, time, {}, &EventRecord::detected_at), events_.end()};
}

const EventRecord* EventLog::find_latest_armed(TimePoint time) const {
  for (const EventRecord& event : events_ | std::views::reverse) {
    if (!event.is_disarmed && event.detected_at <= time) {
      return &event;
    }
  }
  return nullptr;
}

TableId EventLog::get_named_table(const EventRecord& event, bool& uses_own_table) const {
  if (names_roster(event)) {
    return {};
  }
  uses_own_table |= event.table.version == default_version;
  return event.table.version != default_version ? event.table : find_own_table_(event.detected_at);
}

TimePoint EventLog::find_version_time(const EventRecord& event) const {
  for (const LateArrival& arrival :
       std::span(late_arrivals_).first(std::min(late_arrival_count_, late_arrivals_.size()))) {
    if (arrival.contingency == event.id.contingency &&
        std::chrono::abs(arrival.detected_at - event.detected_at) <= timing::arrival_bound) {
      return arrival.received_at;
    }
  }
  return get_version_time(event);
}

inline std::pair<TimePoint, EventId> EventLog::get_version_order(const EventRecord& event) const {
  const EventState* const state = find_state(event);
  return {state != nullptr ? state->version_time : find_version_time(event), event.id};
}

TableId EventLog::choose_table(const EventRecord& event) const {
  const EventState* const state = find_state(event);
  if (state != nullptr && state->table) {
    return *state->table;
  }
  bool uses_own_table = false;
  const TableId table = compute_table_choice(event, uses_own_table);
  if (state != nullptr && !uses_own_table) {
    state->table = table;
  }
  return table;
}

TableId EventLog::compute_table_choice(const EventRecord& event, bool& uses_own_table) const {
  const auto order = get_version_order(event);
  const auto is_usable = [&](const TableId& id) {
    return is_within_life(id, event.detected_at, timing_.table_life);
  };
  auto earlier_events =
      find_events_since(event.detected_at - timing_.table_life) |
      std::views::filter([&](const EventRecord& other) {
        return !event.id.is_test && !other.is_disarmed && get_version_order(other) < order;
      });
  TableId newest = get_named_table(event, uses_own_table);
  for (const EventRecord& earlier : earlier_events) {
    newest = is_usable(earlier.table) ? std::max(newest, earlier.table) : newest;
  }
  if (!is_usable(newest) || names_roster(event)) {
    return {};
  }
  // Nodes can have different own tables for a report that names none. So such a report chooses the
  // version of later events only until a pause of timing_.event_life.
  TimePoint overlap_from = event.detected_at;
  for (const EventRecord& earlier : earlier_events | std::views::reverse) {
    if (earlier.detected_at + timing_.event_life > overlap_from) {
      overlap_from = std::min(overlap_from, earlier.detected_at);
    }
  }
  const EventRecord* last_covered = nullptr;
  TableId chosen = newest;
  auto chosen_order = order;
  for (const EventRecord& earlier : earlier_events) {
    if (earlier.detected_at > chosen_order.first) {
      break;
    }
    const TableId table = earlier.detected_at >= overlap_from
                              ? get_named_table(earlier, uses_own_table)
                              : earlier.table;
    if (is_covered(newest, earlier)) {
      last_covered = &earlier;
    } else if (is_usable(table) && (last_covered == nullptr || is_covered(table, *last_covered)) &&
               get_version_order(earlier) < chosen_order) {
      chosen = table;
      chosen_order = get_version_order(earlier);
    }
  }
  return chosen;
}

EventPrefix EventLog::find_prefix(const EventRecord& event) const {
  const TableId table = choose_table(event);
  if (event.id.is_test) {
    return {table, {&event, 1}};
  }
  const TimePoint open_from = table.version == default_version
                                  ? event.detected_at - timing_.table_period
                                  : table.snapshot_time;
  return {table, {find_events_since(open_from).data(), &event + 1}};
}

}  // namespace ras
