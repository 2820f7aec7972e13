#include "field/substation/frequency_loop.hpp"

#include <utility>

#include "field/substation/substation_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {}  // namespace

FrequencyLoop::FrequencyLoop(const SubstationContext& context, DefaultEngine& local_default)
    : context_(context), local_default_(local_default) {}

bool FrequencyLoop::is_counted(const EventRecord& event) const {
  return std::ranges::any_of(counted_events_, std::bind_front(is_same_loss, std::cref(event)));
}

void FrequencyLoop::observe_event(const EventRecord& event, TimePoint now) {
  const NodeClock& clock = context_.clock;
  // A report that is sent in the last moments of its life expires on most paths, and sheds little.
  const bool reaches_most_targets =
      event.send_delay + timing::arrival_bound / 3 < timing::event_life;
  if (reaches_most_targets && now > event.detected_at + get_max_timely_delay() &&
      !event.id.is_test && clock.is_live(event, now) && !is_counted(event)) {
    late_shed_at_ = clock.get_monotonic(now) + timing::shed_delay;
  }
}

void FrequencyLoop::add_reported_losses(TimePoint now) {
  const auto is_recent = [&](const EventRecord& event, Duration max_age) {
    return std::chrono::abs(now - event.detected_at) <= max_age;
  };
  std::erase_if(counted_events_, [&](const EventRecord& event) {
    return !is_recent(event, SubstationParameters::max_reported_loss_age + timing::loss_window);
  });
  for (const EventRecord& event : context_.events.get_events()) {
    if (!is_recent(event, timing::scale_to_network(SubstationParameters::max_reported_loss_age)) ||
        is_counted(event)) {
      continue;
    }
    counted_events_.push_back(event);
    if (const std::int64_t loss_kw = local_default_.compute_lost_supply_kw(event); loss_kw > 0) {
      estimator_.add_reported_loss(loss_kw, context_.clock.get_monotonic(now));
      estimator_.add_late_shed(late_shed_at_);
    }
  }
}

std::int64_t FrequencyLoop::sum_open_kw() const {
  const BreakerBank& breakers = context_.breakers;
  std::int64_t open_kw = 0;
  for (const FeederId feeder : breakers.get_feeders()) {
    const auto& trip = breakers.get_last_trip(feeder);
    if (breakers.is_trip_commanded(feeder) && trip->record.cause == TripCause::frequency_loop &&
        !breakers.has_failed_to_open(feeder)) {
      open_kw += local_default_.find_trip_kw(trip->record);
    }
  }
  return open_kw;
}

bool FrequencyLoop::shed_deficit(const PointSample& frequency, TimePoint received_at,
                                 TimePoint now) {
  add_reported_losses(now);
  const Duration time = context_.clock.get_monotonic(received_at);
  const std::int32_t deficit_kw = estimator_.estimate_deficit_kw(frequency, time);
  if (deficit_kw <= 0) {
    return false;
  }
  if (time - std::exchange(shed_at_, time) > SubstationParameters::loop_carry_time) {
    carry_kw_ = deficit_sum_kw_ = 0;
  }
  const LoopShare& share = local_default_.get_loop_share();
  const std::int64_t earlier_kw = share.get_part_kw(deficit_sum_kw_);
  deficit_sum_kw_ += deficit_kw;
  // One wrong meter opens at most this substation's share.
  const std::int64_t spare_kw =
      local_default_.get_planned_share().share_kw - sum_open_kw() - carry_kw_;
  if (spare_kw <= 0) {
    return false;
  }
  const std::int64_t part_kw = std::min(share.get_part_kw(deficit_sum_kw_) - earlier_kw, spare_kw);
  for (const FeederId feeder : local_default_.select_load(part_kw, carry_kw_)) {
    context_.breakers.trip({.actuator = feeder,
                            .cause = TripCause::frequency_loop,
                            .expires_at = now + timing::event_life},
                           std::nullopt, now, context_.outputs);
  }
  return true;
}

}  // namespace ras
