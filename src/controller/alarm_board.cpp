#include "controller/alarm_board.hpp"

namespace ras {

const Alarm* AlarmBoard::find_alarm(const std::string& key) const {
  const auto alarm = std::ranges::lower_bound(*alarms_, key, {}, &Alarm::get_key);
  return alarm != alarms_->end() && alarm->get_key() == key ? &*alarm : nullptr;
}

bool AlarmBoard::is_active(const std::string& key) const {
  return find_alarm(key) != nullptr;
}

void AlarmBoard::update(const std::vector<Alarm>& conditions, TimePoint now) {
  const auto& acknowledgements = context_.state.get_orders().alarm_acknowledgements;
  std::map<std::string, Alarm> active;
  for (const Alarm& condition : conditions) {
    active.try_emplace(condition.get_key(), condition);
  }
  AlarmBatch changes;
  for (const Alarm& previous : *alarms_) {
    if (!active.contains(previous.get_key())) {
      changes.alarms.emplace_back(previous).is_active = false;
    }
  }
  std::vector<Alarm> alarms;
  for (auto& [key, alarm] : active) {
    const Alarm* const previous = find_alarm(key);
    alarm.raised_at = previous != nullptr ? previous->raised_at : now;
    const auto acknowledgement = acknowledgements.find(key);
    if (acknowledgement != acknowledgements.end() &&
        acknowledgement->second.time >= alarm.raised_at) {
      alarm.acknowledgement = acknowledgement->second;
    }
    if (previous == nullptr ||
        previous->acknowledgement.has_value() != alarm.acknowledgement.has_value()) {
      changes.alarms.push_back(alarm);
    }
    alarms.push_back(std::move(alarm));
  }
  alarms_ = std::make_shared<const std::vector<Alarm>>(std::move(alarms));
  if (!changes.alarms.empty()) {
    context_.outbox.feed.emplace_back(std::move(changes));
  }
}

}  // namespace ras
