#include "field/substation/order_executor.hpp"

#include <utility>

#include "field/substation/frequency_limits.hpp"
#include "field/substation/substation_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// No running grid is this slow: such a value is a failed transducer.
constexpr float min_plausible_hz = 35;

}  // namespace

void OrderExecutor::observe_frequency(const PointSample& frequency, TimePoint now) {
  frequency_hz_ =
      frequency.is_valid && frequency.value > min_plausible_hz ? frequency.value : HUGE_VALF;
  const Duration time = context_.clock.get_monotonic(now);
  if (frequency_hz_ <= nadir_hz_ || time > nadir_at_ + SubstationParameters::nadir_retention) {
    nadir_hz_ = frequency_hz_;
    nadir_at_ = time;
  }
}

void OrderExecutor::refuse_planned_makeups(TimePoint now) {
  // The other substations shed within a scan, and the leader then hears of their breakers.
  void_order_at_ =
      std::max(void_order_at_, now + SubstationParameters::max_frequency_scan + timing::shed_delay);
}

bool OrderExecutor::execute_order(const BreakerOrder& order, TimePoint now) {
  if (now > order.expires_at || now < order.issued_at - timing::trip_deadline) {
    return false;
  }
  const bool is_makeup = order.action == BreakerAction::trip && order.cause == TripCause::makeup;
  const bool is_nadir_after_plan =
      nadir_at_ >= context_.clock.get_monotonic(order.issued_at - timing::round_trip);
  if ((is_nadir_after_plan ? nadir_hz_ : frequency_hz_) < order.min_frequency_hz ||
      (is_makeup && order.issued_at <= void_order_at_)) {
    void_order_at_ = std::max(void_order_at_, is_makeup ? order.issued_at : TimePoint{});
    return false;
  }
  if (order.action == BreakerAction::trip) {
    return execute_trip_order(order, now);
  }
  execute_close_order(order, now);
  return true;
}

bool OrderExecutor::execute_trip_order(const BreakerOrder& order, TimePoint now) {
  if (order.event && order.event->detected_at < reclosed_at_ - timing::event_life) {
    return false;
  }
  const auto event_id = order.event ? std::optional(order.event->id) : std::nullopt;
  const auto make_command = [&](ActuatorId actuator) {
    return BreakerCommand{actuator,    BreakerAction::trip,
                          event_id,    order.version,
                          order.cause, std::min(order.expires_at, now + timing::event_life)};
  };
  for (const FeederId feeder : order.feeders) {
    if (context_.breakers.get_last_command_time(feeder) < order.issued_at) {
      context_.breakers.trip(make_command(feeder), order.event, now, context_.outputs);
    }
  }
  if (!order.units.empty() && context_.tables.find_usable(now) == nullptr) {
    return false;
  }
  for (const UnitId unit : order.units) {
    if (context_.units.get_last_command_time(unit) < order.issued_at) {
      context_.units.trip(make_command(unit), order.event, now, context_.outputs);
    }
  }
  return true;
}

void OrderExecutor::retry_close_order(TimePoint now) {
  close_at_ = no_deadline;
  if (const auto order = std::exchange(pending_close_, std::nullopt)) {
    execute_order(*order, now);
  }
}

void OrderExecutor::close_feeders(const BreakerOrder& order, TimePoint now) {
  BreakerBank& breakers = context_.breakers;
  for (std::size_t index = 0; index < order.feeders.size(); ++index) {
    const FeederId feeder = order.feeders[index];
    const TimePoint opened_at =
        index < order.opened_at.size() ? order.opened_at[index] : order.issued_at;
    const OpeningId confirmed_id =
        index < order.confirmed_ids.size() ? order.confirmed_ids[index] : no_opening_id;
    const bool has_later_trip =
        breakers.get_last_trip(feeder) && breakers.get_last_command_time(feeder) >= order.issued_at;
    if (has_later_trip || !breakers.is_restorable(feeder, opened_at, confirmed_id, now)) {
      continue;
    }
    OpeningTracker& tracker = breakers.get_opening(feeder);
    if (tracker.record_restoration(order.issued_at)) {
      context_.journal.get_file_state().mark_changed(now);
    }
    if (tracker.is_close_command_due()) {
      breakers.close(feeder, now, context_.outputs);
    }
  }
}

void OrderExecutor::execute_close_order(const BreakerOrder& order, TimePoint now) {
  if (order.feeders.empty()) {
    withdrawn_until_ = std::max(withdrawn_until_, order.expires_at);
    pending_close_.reset();
  }
  // The network can deliver an order after its withdrawal.
  if (order.expires_at <= withdrawn_until_) {
    return;
  }
  const EventRecord* const latest = context_.events.find_latest_armed(now + timing::table_life);
  if (latest != nullptr && (!is_covered(order.table, *latest) ||
                            (order.latest_loss_at &&
                             latest->detected_at > *order.latest_loss_at + timing::loss_window))) {
    return;
  }
  // Only the table in force can vouch for the load, and for the settings.
  if (const CachedTable* const active = context_.tables.find_active(now);
      active != nullptr && active->id > order.table) {
    return;
  }
  pending_close_ = order;
  const CachedTable* const table = context_.tables.find(order.table);
  if (table == nullptr) {
    context_.table_receiver.request_table(order.table, now);
    return;
  }
  if (!context_.journal.is_durable(order)) {
    context_.journal.get_file_state().mark_changed(now);
    return;
  }
  const TimePoint due_at = table->header.activation_time + context_.clock.get_max_error();
  if (now < due_at) {
    close_at_ = due_at;
    return;
  }
  pending_close_.reset();
  reclosed_at_ = now;
  close_feeders(order, now);
}

}  // namespace ras
