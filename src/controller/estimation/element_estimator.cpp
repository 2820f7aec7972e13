#include "controller/estimation/element_estimator.hpp"

#include <cmath>
#include <ranges>

#include "controller/estimation/breaker_positions.hpp"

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

bool ElementEstimator::has_later_loss(const EventRecord& event) const {
  for (const EventPointer& later : history_.events | std::views::reverse) {
    if (later->get_comparable_time() <= event.detected_at + timing::loss_window) {
      break;
    }
    if (later->record.id.contingency == event.id.contingency && !later->record.id.is_test) {
      return true;
    }
  }
  return false;
}

bool ElementEstimator::has_returned(const EventRecord& event) const {
  const auto shows_return = [&](const PointRecord* bay) {
    const bool has_reclosed = bay->reclosed_at > event.detected_at + timing::event_life;
    if (std::abs(bay->value) > EstimatorParameters::max_idle_share * bay->scale) {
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

bool ElementEstimator::is_below_reported_power(const EventRecord& event, double output_mw) const {
  return 1000 * output_mw < parameters_.max_run_down_share * event.power_kw.value_or(0);
}

void ElementEstimator::estimate_supply(const EventRecord& event, LossEstimate& estimate) const {
  const PointRecord& meter = *get_bays(event.id.contingency).front();
  const PointRecord& relays = get_relays(event.id.contingency);
  const bool uses_relays = relays.received_at > meter.received_at + get_max_report_gap() &&
                           !relays.fault && !has_point_opened_since(meter, event.detected_at);
  const PointRecord& point = uses_relays ? relays : meter;
  estimate.output_mw = std::max<double>(point.value, 0);
  // The relays report a lost supply as open for loss_window, and date its later samples by the end
  // of that time. A later date on their closed position is that of the supply's return.
  const TimePoint settled_at = event.detected_at + timing::loss_window;
  const bool has_stayed_closed = uses_relays
                                     ? point.position_at <= settled_at + get_max_report_gap()
                                     : !has_point_opened_since(point, event.detected_at);
  const bool has_fallen =
      point.stepped_at > (uses_relays ? event.detected_at : settled_at) &&
      is_below_reported_power(
          event, point.is_closed ? point.value : point.value_before_opening.value_or(0));
  if (point.is_closed ? has_stayed_closed && has_fallen : point.opened_at > settled_at) {
    estimate.run_down = {has_fallen, point.received_at};
    if (std::abs(point.value) > EstimatorParameters::max_idle_share * meter.scale) {
      estimate.state = ElementState::running_down;
    }
  }
}

LossEstimate ElementEstimator::estimate_loss(const EventRecord& event, TimePoint now) const {
  const ContingencyId id = event.id.contingency;
  LossEstimate estimate{.has_telemetry_gap = true};
  for (const PointRecord* const bay : get_bays(id)) {
    const bool is_live = nodes_.is_live(bay->substation, now);
    estimate.has_telemetry_gap &=
        !is_live || nodes_.get_resumption_time(bay->substation) > event.detected_at;
    if (!bay->is_closed ||
        std::abs(bay->value) <= EstimatorParameters::max_idle_share * bay->scale) {
      // A device repeats an unchanged open position with its first time.
      const TimePoint measured_at =
          !bay->is_closed && !bay->fault ? bay->received_at : bay->value_at;
      estimate.outage_measured_at = std::max(estimate.outage_measured_at, measured_at);
    }
  }
  const TimePoint current_since = std::max(event.detected_at, now - get_max_value_age());
  const bool is_superseded = has_later_loss(event);
  if (is_superseded || has_returned(event)) {
    estimate.state = ElementState::returned;
    estimate.outage_measured_at = {};
  } else if (estimate.outage_measured_at >= current_since || is_reported_open(id, current_since)) {
    estimate.state = ElementState::out;
  }
  if (is_supply(id) && !is_superseded) {
    estimate_supply(event, estimate);
  }
  return estimate;
}

bool ElementEstimator::is_supply_falling(const EventRecord& event, double output_mw,
                                         TimePoint now) const {
  const PointRecord& meter = *get_bays(event.id.contingency).front();
  return !meter.has_stepped_up && meter.stepped_at >= now - 2 * get_max_report_gap() &&
         meter.opened_at < event.detected_at - timing::settling_time && output_mw > 0 &&
         is_below_reported_power(event, output_mw);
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
    } else if (losses[id] == nullptr) {
      states.push_back(ElementState::in_service);
    } else {
      // The snapshot has opened any idle line whose flow the others have taken over.
      const ElementState state = estimate_loss(*losses[id], snapshot.time).state;
      states.push_back(state == ElementState::out && !is_supply(id) ? ElementState::returned
                                                                    : state);
    }
  }
  return states;
}

}  // namespace ras
