#include "scheme/protocol/event_time.hpp"

#include "scheme/protocol/balance_step.hpp"

namespace ras {
namespace {

TimePoint get_signed_time(const EventRecord& event) {
  return event.detected_at - event.clock_correction.value_or(0us);
}

}  // namespace

bool is_time_corrected(const EventRecord& event) {
  return get_signed_time(event) != event.detected_at;
}

void shift_event_time(EventRecord& event, Duration step) {
  if (event.clock_correction) {
    event.detected_at += step;
    *event.clock_correction += step;
  }
}

void shift_trip_times(TripRecord& trip, std::optional<EventRecord>& event, Duration step) {
  if (event) {
    shift_event_time(*event, step);
  }
  trip.commanded_at += !event || event->clock_correction ? step : 0us;
}

bool has_same_signed_time(const EventRecord& first, const EventRecord& second) {
  return !first.id.is_test && !second.id.is_test && first.id.contingency == second.id.contingency &&
         get_step_kind(first) == get_step_kind(second) &&
         std::chrono::abs(get_signed_time(first) - get_signed_time(second)) <=
             (first.id == second.id ? timing::loss_window : timing::arrival_bound);
}

bool is_same_report(const EventRecord& first, const EventRecord& second) {
  if (get_signed_time(first) != get_signed_time(second)) {
    return false;
  }
  EventRecord copy = second;
  copy.id.sequence = first.id.sequence;
  copy.detected_at = first.detected_at;
  copy.clock_correction = first.clock_correction;
  return copy == first;
}

}  // namespace ras
