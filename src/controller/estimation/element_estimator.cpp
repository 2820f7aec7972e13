#include "controller/estimation/element_estimator.hpp"

#include <cmath>
#include <ranges>

#include "controller/estimation/breaker_positions.hpp"
#include "scheme/protocol/balance_step.hpp"

namespace ras {

std::array<const PointRecord*, 2> ElementEstimator::get_bays(ContingencyId contingency) const {
  const auto bays = get_element_bays(telemetry_.get_model(), {PointKind::contingency, contingency});
  return {telemetry_.find_point(bays[0]), telemetry_.find_point(bays[1])};
}

const PointRecord& ElementEstimator::get_relays(ContingencyId contingency) const {
  return *telemetry_.find_point({PointKind::contingency, contingency});
}

bool ElementEstimator::is_supply(ContingencyId contingency) const {
  return telemetry_.get_model().contingencies[contingency].kind != ContingencyKind::line;
}

bool ElementEstimator::is_reported_open(ContingencyId contingency, TimePoint since) const {
  return !get_relays(contingency).is_closed && get_relays(contingency).received_at >= since;
}

bool ElementEstimator::has_unit_opened_between(TimePoint from, TimePoint to) const {
  for (PointId id{PointKind::generator, 0};
       const PointRecord* const unit = telemetry_.find_point(id); ++id.index) {
    if (!unit->is_closed && unit->opened_at > from && unit->opened_at < to) {
      return true;
    }
  }
  return false;
}

bool ElementEstimator::has_later_return(const EventRecord& event) const {
  // An element opens a second time only after a return.
  const bool is_opening = get_step_kind(event) == StepKind::opening;
  for (const EventPointer& later : history_.events | std::views::reverse) {
    if (later->get_comparable_time() <= event.detected_at + timing::loss_window) {
      break;
    }
    if (later->record.id.contingency == event.id.contingency && !later->record.id.is_test &&
        (is_opening || is_surplus_step(later->record))) {
      return true;
    }
  }
  return is_surplus_step(event);
}

bool ElementEstimator::has_returned(const EventRecord& event) const {
  // A supply that has lost a part is still connected, and only its detectors report its recovery.
  if (get_step_kind(event) == StepKind::partial_loss) {
    return false;
  }
  // A line's scale is its rating, or with none the whole load, and can far exceed what it carries.
  constexpr float min_scale_mw = 10;
  const float max_scale_mw =
      event.power_kw && !is_supply(event.id.contingency)
          ? std::max(min_scale_mw, std::abs(static_cast<float>(*event.power_kw)) / 1000)
          : HUGE_VALF;
  const auto shows_return = [&](const PointRecord* bay) {
    const bool has_reclosed = bay->reclosed_at > event.detected_at + timing::event_life;
    if (std::abs(bay->value) >
        EstimatorParameters::max_idle_share * std::min(bay->scale, max_scale_mw)) {
      // The value is 0 while the breaker is open, so this one is from after its reclose.
      return has_reclosed || bay->value_at > event.detected_at + timing::loss_window ||
             bay->opened_at >= event.detected_at;
    }
    // Behind its closed breaker, a supply can be blocked or open at its far end.
    const bool is_blocked = is_supply(event.id.contingency) && !bay->fault &&
                            std::abs(bay->value) <= parameters_.max_blocked_share * bay->scale &&
                            (bay->value_at > bay->reclosed_at + timing::event_life ||
                             bay->received_at > bay->reclosed_at + timing::telemetry_period);
    return has_reclosed && !is_blocked;
  };
  const auto bays = get_bays(event.id.contingency);
  return std::ranges::all_of(bays, &PointRecord::is_closed) &&
         std::ranges::any_of(bays, shows_return);
}

bool ElementEstimator::has_relay_power_again(const EventRecord& event) const {
  const PointRecord& relays = get_relays(event.id.contingency);
  const float lost_mw = std::abs(static_cast<float>(event.power_kw.value_or(0))) / 1000;
  // The sample is dated by the last switching, so a detector that missed the loss has an older one.
  return get_step_kind(event) == StepKind::opening && lost_mw > 0 && relays.is_closed &&
         !relays.fault && relays.measured_at >= event.detected_at &&
         relays.changed_at > event.detected_at + timing::loss_window &&
         std::abs(relays.value) > EstimatorParameters::max_idle_share * lost_mw;
}

ElementState ElementEstimator::estimate_loss(const EventRecord& event, TimePoint now) const {
  if (has_later_return(event) || has_returned(event)) {
    return ElementState::returned;
  }
  const bool has_relay_power = has_relay_power_again(event);
  // A sample that was sent before the relays' return does not contradict it.
  const TimePoint switched_at =
      has_relay_power ? get_relays(event.id.contingency).measured_at + timing::event_life
                      : event.detected_at;
  const TimePoint current_since = std::max(switched_at, now - get_max_value_age());
  const auto shows_outage = [&](const PointRecord* bay) {
    // A device repeats an unchanged open position with its first time.
    const TimePoint measured_at = !bay->is_closed && !bay->fault ? bay->received_at : bay->value_at;
    return measured_at >= current_since &&
           (!bay->is_closed ||
            std::abs(bay->value) <= EstimatorParameters::max_idle_share * bay->scale);
  };
  const ContingencyId id = event.id.contingency;
  if (std::ranges::any_of(get_bays(id), shows_outage) || is_reported_open(id, current_since)) {
    return ElementState::out;
  }
  return has_relay_power ? ElementState::returned : ElementState::unknown;
}

bool ElementEstimator::is_measured_open(ContingencyId contingency) const {
  if (telemetry_.get_model().contingencies[contingency].is_retired) {
    return false;
  }
  const auto bays = get_bays(contingency);
  return std::ranges::any_of(
      std::array{bays[0], bays[1], &get_relays(contingency)},
      [](const PointRecord* point) { return !point->is_closed && !point->fault; });
}

TimePoint ElementEstimator::get_last_powered_time(ContingencyId contingency) const {
  const auto bays = get_bays(contingency);
  return std::max(bays[0]->powered_at, bays[1]->powered_at);
}

std::vector<ElementState> ElementEstimator::list_states(const GridSnapshot& snapshot) const {
  const GridModel& model = telemetry_.get_model();
  std::vector<const EventRecord*> losses(model.contingencies.size());
  for (const EventPointer& event : history_.events | std::views::reverse) {
    if (event->get_comparable_time() < snapshot.time - parameters_.loss_horizon) {
      break;
    }
    if (const EventId& id = event->record.id; !id.is_test && losses[id.contingency] == nullptr) {
      losses[id.contingency] = &event->record;
    }
  }
  std::vector<ElementState> states;
  for (ContingencyId id = 0; id < losses.size(); ++id) {
    const PointState& point =
        (is_supply(id) ? snapshot.generators : snapshot.branches)[model.contingencies[id].element];
    const TimePoint current_since = snapshot.time - get_max_value_age();
    const bool is_measured =
        std::ranges::any_of(get_bays(id),
                            [&](const PointRecord* bay) {
                              return bay->received_at >= current_since &&
                                     bay->fault != ArmingAlarmKind::telemetry_invalid;
                            }) ||
        (get_relays(id).received_at >= current_since && !get_relays(id).fault);
    if (model.contingencies[id].is_retired || (is_measured && !point.is_closed)) {
      states.push_back(ElementState::out);
    } else if (!is_measured) {
      states.push_back(ElementState::unknown);
    } else if (losses[id] == nullptr || get_step_kind(*losses[id]) == StepKind::partial_loss) {
      states.push_back(ElementState::in_service);
    } else {
      // The snapshot has opened any idle line whose flow the others have taken over.
      const ElementState state = estimate_loss(*losses[id], snapshot.time);
      states.push_back(state == ElementState::out && !is_supply(id) ? ElementState::returned
                                                                    : state);
    }
  }
  return states;
}

}  // namespace ras
