#include "controller/iec104/event_points.hpp"

#include <algorithm>
#include <set>

#include "controller/state/retention.hpp"
#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/event_time.hpp"

namespace ras::iec104 {
namespace {

/// No retention limit keeps more events.
constexpr std::size_t max_sent_event_count = 2 * RetentionLimits{}.event_count;

bool is_open_against(const TablePointer& table, const EventRecord& event) {
  return !table || !is_covered(table->image.id, event);
}

}  // namespace

std::vector<EventRecord> EventPoints::list_candidates(const ControllerView& view) {
  std::vector<EventRecord> events;
  if (view.history->events != stored_events_) {
    const std::set<EventPointer> known(stored_events_.begin(), stored_events_.end());
    for (const EventPointer& event : view.history->events) {
      // A master may have acknowledged an event from before this controller started.
      if (!known.contains(event) && event->get_comparable_time() > view.status.started_at) {
        events.push_back(event->record);
      }
    }
    stored_events_ = view.history->events;
  }
  const TablePointer table = view.history->find_active_table(view.status.time);
  for (const auto& [id, event] : view.tracked_events) {
    if (event->record.detected_at > view.status.started_at ||
        is_open_against(table, event->record)) {
      events.push_back(event->record);
    }
  }
  std::erase_if(events, [&](const EventRecord& event) {
    return event.id.is_test || is_surplus_step(event) ||
           event.id.contingency >= contingencies_.size();
  });
  std::ranges::stable_sort(events, {}, &EventRecord::detected_at);
  return events;
}

void EventPoints::apply_event(const EventRecord& event, Quality quality) {
  auto& [point, sent_events] = contingencies_[event.id.contingency];
  if (std::ranges::any_of(sent_events, [&](const EventRecord& sent) {
        return is_same_loss(sent, event) ||
               (sent.id == event.id && has_same_signed_time(sent, event));
      })) {
    return;
  }
  if (sent_events.size() == max_sent_event_count) {
    sent_events.erase(sent_events.begin());
  }
  sent_events.push_back(event);
  if (std::get<bool>(point.value)) {
    changes_.push_back({point.address, false, quality, {}, false});
  }
  changes_.push_back(point = {point.address, true, Quality::good, event.detected_at});
}

void EventPoints::append_points(const ControllerView& view, const TablePointer& table,
                                Quality quality, std::vector<Point>& points) {
  const TimePoint now = view.status.time;
  while (contingencies_.size() < view.history->models.back()->grid->contingencies.size()) {
    const auto address = static_cast<ObjectAddress>(first_address_ + contingencies_.size());
    contingencies_.push_back({{address, false, quality, now}});
  }
  for (const EventRecord& event : list_candidates(view)) {
    apply_event(event, quality);
  }
  std::set<ContingencyId> open_contingencies;
  for (const auto& [id, event] : view.tracked_events) {
    if (!id.is_test && !is_surplus_step(event->record) && is_open_against(table, event->record)) {
      open_contingencies.insert(id.contingency);
    }
  }
  for (ContingencyId index = 0; index < view.history->models.back()->grid->contingencies.size();
       ++index) {
    Point& point = contingencies_[index].point;
    const bool is_on = std::get<bool>(point.value);
    if (is_on ? !open_contingencies.contains(index) : point.quality != quality) {
      changes_.push_back(point = {point.address, false, quality, now});
    }
    points.push_back(point);
  }
}

}  // namespace ras::iec104
