#include "controller/alarms/alarm_manager.hpp"

#include <ranges>

#include "controller/alarms/alarm_parameters.hpp"

namespace ras {
namespace {

/// A leader that commits this many versions and no requested removal has refused it.
constexpr Version refusal_version_count = 3;
/// Bounds the size of a report to a peer.
constexpr std::size_t max_alarm_time_count = 1000;

/// Each controller raises these about itself, under the same key.
bool is_local(const Alarm& alarm) {
  return alarm.name == alarm_names::disk_failure || alarm.name == alarm_names::recovering ||
         alarm.name == alarm_names::clock_suspect;
}

}  // namespace

bool AlarmManager::is_acknowledgement_current(const OccurrenceEnd& end) const {
  const auto state = states_.find(end.alarm_key);
  if (state == states_.end() || !state->second.alarm.is_active) {
    return false;
  }
  const Alarm& alarm = state->second.alarm;
  return alarm.raised_at <= end.acknowledged_at + AlarmParameters::max_raise_skew ||
         (alarm.acknowledgement && end.ended_at &&
          alarm.raised_at < *end.ended_at - AlarmParameters::max_raise_skew);
}

void AlarmManager::add_alarm_times(raft::PeerId peer, CoverageReport& report) const {
  if (is_warming_up_) {
    report.started_at = context_.clock.get_start_time();
  }
  const auto request = peer_reports_.find(peer);
  if (request == peer_reports_.end() || !request->second.started_at) {
    return;
  }
  for (const Alarm& alarm : *alarms_) {
    if (!is_local(alarm) && alarm.raised_at < *request->second.started_at &&
        report.alarm_times.size() < max_alarm_time_count) {
      report.alarm_times.emplace(alarm.get_key(), alarm.raised_at);
    }
  }
}

void AlarmManager::handle_report(raft::PeerId peer, const CoverageReport& report) {
  peer_reports_[peer] = report;
}

bool AlarmManager::inherit_raised_time(const std::string& key, AlarmState& state) const {
  const std::optional<TimePoint> previous = state.inherited_raised_at;
  if (state.is_new_occurrence) {
    state.inherited_raised_at.reset();
  }
  for (const auto& [peer, report] : peer_reports_) {
    if (const auto time = report.alarm_times.find(key);
        is_warming_up_ && time != report.alarm_times.end()) {
      state.inherited_raised_at =
          std::min(time->second, state.inherited_raised_at.value_or(no_deadline));
    }
  }
  return state.inherited_raised_at != previous;
}

bool AlarmManager::is_active(const std::string& key) const {
  const auto state = states_.find(key);
  return state != states_.end() && state->second.alarm.is_active;
}

std::vector<ElementId> AlarmManager::list_recent_elements(const std::string& key) const {
  const auto elements = std::views::keys(states_.at(key).element_times);
  return {elements.begin(), elements.end()};
}

void AlarmManager::update(std::vector<Alarm> conditions, TimePoint now, Duration monotonic) {
  if (context_.consensus.is_caught_up) {
    warm_up_end_ = std::min(warm_up_end_, monotonic + AlarmParameters::warm_up_time);
  }
  is_warming_up_ = monotonic < warm_up_end_;
  for (Alarm& condition : conditions) {
    observe_condition(std::move(condition), now, monotonic);
  }
  AlarmBatch changes;
  std::vector<Alarm> alarms;
  for (auto& [key, state] : states_) {
    const bool has_new_time = inherit_raised_time(key, state);
    const bool has_changed = update_state(state, now, monotonic);
    if (!has_changed && !state.alarm.is_active) {
      continue;
    }
    Alarm alarm = state.alarm;
    alarm.raised_at = state.inherited_raised_at.value_or(alarm.raised_at);
    if (has_changed || has_new_time) {
      changes.alarms.push_back(alarm);
    }
    if (alarm.is_active) {
      alarms.push_back(std::move(alarm));
    }
  }
  std::erase_if(states_, [&](const auto& entry) {
    return entry.second.has_cleared &&
           monotonic - entry.second.held_at > AlarmParameters::chatter_window &&
           !context_.state.get_orders().alarm_acknowledgements.contains(entry.first);
  });
  alarms_ = std::make_shared<const std::vector<Alarm>>(std::move(alarms));
  if (!changes.alarms.empty()) {
    context_.outbox.feed.emplace_back(std::move(changes));
  }
}

void AlarmManager::observe_condition(Alarm condition, TimePoint now, Duration monotonic) {
  const auto [position, is_first] = states_.try_emplace(condition.get_key());
  AlarmState& state = position->second;
  if (!is_first && state.held_at == monotonic && !state.has_cleared) {
    return;
  }
  bool has_worsened = state.alarm.is_notice && !condition.is_notice;
  for (const ElementId element : condition.elements) {
    has_worsened |= state.element_times.insert_or_assign(element, monotonic).second;
  }
  std::erase_if(state.element_times, [&](const auto& entry) {
    return monotonic - entry.second > AlarmParameters::chatter_window;
  });
  if (is_first) {
    const bool may_be_older = monotonic < warm_up_end_ && !is_local(condition);
    state.occurrence_start =
        may_be_older || condition.is_latched ? TimePoint{} : now - AlarmParameters::max_raise_skew;
  } else if (state.has_cleared && !condition.is_latched) {
    state.is_intermittent = monotonic - state.held_at <= AlarmParameters::chatter_window;
  } else if (has_worsened) {
    state.occurrence_start = now;
  }
  state.is_new_occurrence |= std::exchange(state.has_cleared, false) || is_first || has_worsened;
  state.held_at = monotonic;
  condition.raised_at = state.is_new_occurrence ? now : state.alarm.raised_at;
  condition.is_active = !is_first && state.alarm.is_active;
  condition.acknowledgement = std::move(state.alarm.acknowledgement);
  state.alarm = std::move(condition);
}

bool AlarmManager::update_state(AlarmState& state, TimePoint now, Duration monotonic) {
  Alarm& alarm = state.alarm;
  const Duration clear_delay = state.is_intermittent ? AlarmParameters::chatter_window : Duration{};
  if (!state.has_cleared && monotonic > state.held_at + clear_delay) {
    state.has_cleared = true;
    state.held_at = monotonic;
    state.occurrence_start = alarm.is_latched ? state.occurrence_start : now;
  }
  if (state.occurrence_start == TimePoint{} && !are_elements_acknowledged(alarm).value_or(true)) {
    state.occurrence_start = alarm.raised_at - AlarmParameters::max_raise_skew;
  }
  const bool was_acknowledged = std::exchange(alarm.acknowledgement, std::nullopt).has_value();
  const auto& acknowledgements = context_.state.get_orders().alarm_acknowledgements;
  if (const auto stored = acknowledgements.find(alarm.get_key());
      stored == acknowledgements.end()) {
    state.removal_requested_at_version.reset();
  } else if (stored->second.time >= state.occurrence_start ||
             (alarm.is_latched && are_elements_acknowledged(alarm).value_or(false))) {
    // A latched alarm has one occurrence, so it does not matter when an element became known here.
    alarm.acknowledgement = stored->second;
    state.removal_requested_at_version.reset();
  } else if (monotonic >= warm_up_end_) {
    remove_acknowledgement(state, stored->second.time);
  }
  alarm.is_intermittent = state.is_intermittent;
  const bool was_active = std::exchange(
      alarm.is_active, !state.has_cleared && !(alarm.is_latched && alarm.acknowledgement));
  const bool is_new = std::exchange(state.is_new_occurrence, false);
  return was_active != alarm.is_active ||
         (alarm.is_active && (is_new || was_acknowledged != alarm.acknowledgement.has_value()));
}

void AlarmManager::remove_acknowledgement(AlarmState& state, TimePoint acknowledged_at) {
  const Alarm& alarm = state.alarm;
  const auto leader = context_.consensus.leader;
  if (context_.consensus.is_ready_leader) {
    context_.outbox.proposals.emplace_back(RemoveAcknowledgement{alarm.get_key(), acknowledged_at});
  }
  if (!leader || leader == context_.index) {
    state.removal_requested_at_version.reset();
    return;
  }
  const Version version = context_.get_history().get_newest_version();
  state.removal_requested_at_version = state.removal_requested_at_version.value_or(version);
  if (version < *state.removal_requested_at_version + refusal_version_count) {
    context_.outbox.peer_messages.emplace_back(
        *leader, OccurrenceEnd{alarm.get_key(), acknowledged_at, state.occurrence_start});
  } else if (!state.has_cleared && !is_local(alarm) &&
             are_elements_acknowledged(alarm).value_or(false)) {
    // Only this controller's view had changed, and it has recovered.
    state.occurrence_start = acknowledged_at;
    std::erase_if(state.element_times,
                  [&](const auto& entry) { return entry.second != state.held_at; });
  }
}

std::optional<bool> AlarmManager::are_elements_acknowledged(const Alarm& alarm) const {
  const auto& acknowledged = context_.state.get_orders().acknowledged_elements;
  const auto stored = acknowledged.find(alarm.get_key());
  if (stored == acknowledged.end()) {
    return std::nullopt;
  }
  return std::ranges::all_of(alarm.elements, [&](ElementId element) {
    return std::ranges::binary_search(stored->second, element);
  });
}

}  // namespace ras
