#include "field/detector/loss_detector.hpp"

#include <cmath>

#include "field/detector/detector_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

std::optional<ElementPower> to_element_power(const VotedLoss& loss) {
  if (!loss.power_mw) {
    return std::nullopt;
  }
  return ElementPower{*loss.power_mw, loss.pre_fault_mw.value_or(*loss.power_mw)};
}

void replace_power(std::optional<ElementPower> power, VotedLoss& loss) {
  loss.power_mw = power ? std::optional(power->power_mw) : std::nullopt;
  loss.pre_fault_mw = power ? std::optional(power->pre_fault_mw) : std::nullopt;
  loss.max_power_mw.reset();
}

}  // namespace

LossDetector::LossDetector(std::span<const MonitoredElement> elements,
                           std::size_t contingency_count, Duration started_at)
    : numbering_(contingency_count),
      supervision_deadline_(started_at + DetectorParameters::supervision_interval) {
  for (const MonitoredElement& element : elements) {
    const RelayVoter voter(element, started_at);
    elements_.emplace(element.settings.contingency,
                      Element{voter, PowerComparison(element.settings.pickup_mw),
                              voter.get_status(started_at), element.settings.pickup_mw});
  }
  detections_.reserve(3 * elements_.size());
}

std::span<const Detection> LossDetector::handle_message(const RelayMessage& message,
                                                        Instant received_at) {
  detections_.clear();
  // The analogue values go last, since the position decides what a residual reading is.
  for (const bool is_value_pass : {false, true}) {
    for (const RelayReading& reading : message.readings) {
      const auto element = elements_.find(reading.contingency);
      if (element != elements_.end() && (reading.input == RelayInput::value) == is_value_pass) {
        element->second.voter.add_reading(reading, received_at.monotonic, message.time_to_live);
      }
    }
  }
  std::optional<ContingencyId> evaluated;
  for (const RelayReading& reading : message.readings) {
    const auto element = elements_.find(reading.contingency);
    if (element != elements_.end() && evaluated != reading.contingency) {
      evaluated = reading.contingency;
      evaluate_vote(element->second, received_at, message);
      follow_supply(element->second, received_at);
      update_service_state(element->second, received_at.monotonic);
      update_own_power(element->second, received_at);
    }
  }
  return detections_;
}

std::span<const Detection> LossDetector::handle_timer(Instant now) {
  detections_.clear();
  if (now.monotonic >= vote_deadline_) {
    vote_deadline_ = Duration::max();
    for (auto& [contingency, element] : elements_) {
      evaluate_vote(element, now, {});
      follow_supply(element, now);
      report_old_loss(element, now);
    }
  }
  if (now.monotonic >= std::min(supervision_deadline_, power_deadline_)) {
    power_deadline_ = Duration::max();
    for (auto& [contingency, element] : elements_) {
      update_own_power(element, now);
    }
  }
  if (now.monotonic >= supervision_deadline_) {
    supervision_deadline_ = now.monotonic + DetectorParameters::supervision_interval;
    for (auto& [contingency, element] : elements_) {
      supervise_element(element, now.monotonic);
    }
  }
  return detections_;
}

std::optional<Duration> LossDetector::find_other_loss_time(const Element& element,
                                                           Instant now) const {
  const auto age = numbering_.find_other_event_age(element.status.contingency, now.time);
  return age ? std::optional(now.monotonic - *age) : std::nullopt;
}

void LossDetector::update_own_power(Element& element, Instant now) {
  const auto present_mw = element.voter.get_view(now.monotonic).power_mw;
  if (!present_mw || !element.is_in_service.value_or(true)) {
    element.comparison.set_own_power(std::nullopt, now.monotonic);
    return;
  }
  const VotedLoss loss =
      element.voter.measure_power(now.monotonic, find_other_loss_time(element, now));
  auto power = to_element_power(loss);
  // With no loss in progress, an unqualified power can be from long ago.
  if (!loss.is_power_qualified) {
    power = ElementPower{*present_mw, *present_mw};
  }
  element.comparison.set_own_power(power, now.monotonic);
  if (power && !element.comparison.are_agreeing(power->pre_fault_mw, *present_mw)) {
    power_deadline_ =
        std::min(power_deadline_, now.monotonic + DetectorParameters::power_update_interval);
  }
}

void LossDetector::add_power_reading(Role source, const PowerReading& reading, Duration now) {
  const auto element = elements_.find(reading.contingency);
  if (element == elements_.end() || !std::isfinite(reading.power_mw + reading.pre_fault_mw)) {
    return;
  }
  if (source == Role::controller) {
    element->second.comparison.add_meter_reading(reading.power_mw, now);
  } else {
    element->second.comparison.add_partner_reading(reading, now);
  }
}

void LossDetector::set_table_power(ContingencyId contingency, std::optional<double> power_mw) {
  if (const auto element = elements_.find(contingency); element != elements_.end()) {
    element->second.comparison.set_table_power(power_mw);
  }
}

Duration LossDetector::get_send_interval(Duration now) const {
  Duration interval = DetectorParameters::max_send_interval;
  for (const auto& [contingency, element] : elements_) {
    interval = std::min(interval, element.comparison.get_send_interval(now));
  }
  return interval;
}

std::vector<PowerReading> LossDetector::take_power_readings() {
  std::vector<PowerReading> readings;
  for (auto& [contingency, element] : elements_) {
    if (const auto reading = element.comparison.take_reading(contingency)) {
      readings.push_back(*reading);
    }
  }
  return readings;
}

void LossDetector::evaluate_vote(Element& element, Instant now, const RelayMessage& message) {
  const auto loss = element.voter.find_loss(now.monotonic, find_other_loss_time(element, now));
  if (!loss) {
    vote_deadline_ = std::min(vote_deadline_, element.voter.get_deadline(now.monotonic));
    return;
  }
  // A flow that vanishes with another element is a consequence, for which that entry has shed.
  if (loss->is_inferred && !element.is_supply &&
      (numbering_.has_other_event_near(element.status.contingency, now.time) ||
       numbering_.has_other_event_near(element.status.contingency, now.time - loss->drop_age))) {
    return;
  }
  // It is the same event, and the vote must not outlast the window.
  const bool is_reported =
      (element.lost_at && now.monotonic - *element.lost_at <= timing::loss_window) ||
      (element.steps && element.steps->awaits_vote());
  if (!is_reported) {
    report_loss(element, *loss, now, message);
  }
  if (element.steps) {
    element.steps->add_vote(now.monotonic);
  }
  element.voter.suspend_voting(now.monotonic);
}

void LossDetector::report_loss(Element& element, VotedLoss loss, Instant now,
                               const RelayMessage& message) {
  const ContingencyId contingency = element.status.contingency;
  const auto own_mw = loss.power_mw;
  const PowerChoice choice = element.comparison.choose_power(to_element_power(loss), now.monotonic);
  if (element.steps && element.steps->is_falling()) {
    const double level_mw = element.steps->get_level_mw();
    replace_power(ElementPower{level_mw, level_mw}, loss);
  } else {
    if (choice.is_replaced) {
      replace_power(choice.power, loss);
    }
    // The supply has returned too briefly for its own step, but two losses would be shed twice.
    if (element.steps && element.steps->get_level_mw() == 0 && loss.power_mw > 0 &&
        !element.steps->is_return_absorbed()) {
      report_step(element, {0, std::min(*loss.power_mw, element.steps->get_start_mw())},
                  {now.monotonic - 1ms, now.time - loss.age - 1ms});
    }
    element.steps.reset();
    if (element.is_supply && own_mw > 0 && loss.power_mw >= element.pickup_mw) {
      element.steps.emplace(*loss.power_mw, element.pickup_mw, true);
      element.step_scale = *loss.power_mw / *own_mw;
    }
  }
  element.lost_at = now.monotonic;
  set_in_service(element, false, now.monotonic);
  Duration age = std::min(message.change_age, loss.max_age);
  Duration max_age = message.max_change_age;
  // One relay and the meter have long shown the loss, so the relays that vote now were stuck.
  if (element.comparison.is_metered_idle(now.monotonic) && loss.outage_age > age) {
    age = loss.outage_age;
    max_age = std::max(max_age, age + timing::loss_window);
  }
  // Under-frequency stages may have shed for an old loss. With its true date it trips nothing,
  // and the make-up adds what is missing.
  if (age > timing::loss_window) {
    element.old_loss = {now.monotonic + DetectorParameters::old_loss_delay, now.monotonic - max_age,
                        now.monotonic - age, to_kilowatts(loss.power_mw)};
    vote_deadline_ = std::min(vote_deadline_, element.old_loss->report_at);
  } else if (const auto sequence = numbering_.choose_sequence(
                 contingency, now.time - message.max_change_age, now.time)) {
    add_detection({{contingency, *sequence},
                   now.time - loss.age,
                   to_kilowatts(loss.power_mw),
                   to_kilowatts(loss.max_power_mw),
                   to_kilowatts(loss.pre_fault_mw),
                   choice.is_disputed,
                   std::nullopt,
                   find_witness_kw(element, choice, loss.power_mw, now.monotonic)},
                  now.time);
  }
}

void LossDetector::report_old_loss(Element& element, Instant now) {
  if (!element.old_loss) {
    return;
  }
  const OldLoss loss = *element.old_loss;
  if (now.monotonic < loss.report_at) {
    vote_deadline_ = std::min(vote_deadline_, loss.report_at);
    return;
  }
  element.old_loss.reset();
  const ContingencyId contingency = element.status.contingency;
  const auto sequence = numbering_.choose_sequence(contingency, now.time, now.time);
  if (sequence && !numbering_.has_opening_since(contingency, now.to_time(loss.earliest_at))) {
    add_detection({{contingency, *sequence}, now.to_time(loss.estimated_at), loss.power_kw},
                  now.time);
  }
}

void LossDetector::add_detection(const Detection& detection, TimePoint now, StepKind kind) {
  detections_.push_back(detection);
  numbering_.add_event(detection.id, now, now, kind);
}

void LossDetector::set_supply(ContingencyId contingency, bool is_supply) {
  if (const auto element = elements_.find(contingency); element != elements_.end()) {
    element->second.is_supply = is_supply;
    element->second.voter.set_supply(is_supply);
  }
}

void LossDetector::update_service_state(Element& element, Duration now) {
  const RelayView view = element.voter.get_view(now);
  const bool has_power = view.has_power.value_or(false);
  const bool is_open = !view.is_closed.value_or(true);
  // After a loss the analogue values lag, and an automatic reclose may yet fail.
  if ((element.lost_at && now - *element.lost_at <= timing::loss_window) ||
      (is_open && has_power)) {
    return;
  }
  const bool has_moved = view.is_closed && element.is_closed && view.is_closed != element.is_closed;
  if (has_power || is_open || has_moved) {
    set_in_service(element, !is_open, now);
  } else if (view.is_closed && !element.is_in_service) {
    element.is_in_service = true;
  }
  if (view.is_closed) {
    element.is_closed = view.is_closed;
  }
}

void LossDetector::set_in_service(Element& element, bool is_in_service, Duration now) {
  if (is_in_service && !element.is_in_service.value_or(true)) {
    element.returned_at = now;
  }
  if (element.is_in_service != is_in_service || !element.changed_at) {
    element.is_in_service = is_in_service;
    element.changed_at = now;
    element.sample_due_at = now;
  }
}

void LossDetector::supervise_element(Element& element, Duration now) {
  constexpr auto contradictions = to_mask(RelayFault::inconsistent) |
                                  to_mask(RelayFault::chattering) |
                                  to_mask(RelayFault::disagreeing);
  element.voter.supervise_relays(now);
  element.status = element.voter.get_status(now);
  element.status.power_standing = element.comparison.get_standing();
  for (const RelayFaultMask faults : element.status.faults) {
    if ((faults & contradictions) != 0) {
      disagreement_until_ = now + DetectorParameters::disagreement_alarm_duration;
    }
  }
}

const ElementStatus* LossDetector::find_status(ContingencyId contingency) const {
  const auto element = elements_.find(contingency);
  return element != elements_.end() ? &element->second.status : nullptr;
}

std::optional<bool> LossDetector::find_has_power(ContingencyId contingency, Duration now) const {
  const auto element = elements_.find(contingency);
  if (element == elements_.end()) {
    return std::nullopt;
  }
  const RelayView view = element->second.voter.get_view(now);
  return element->second.is_in_service.value_or(true) && view.is_closed.value_or(true)
             ? view.has_power
             : false;
}

bool LossDetector::shows_power(ContingencyId contingency, Duration now) const {
  const auto element = elements_.find(contingency);
  return element != elements_.end() &&
         element->second.voter.get_view(now).has_power.value_or(false);
}

std::optional<double> LossDetector::find_past_power_mw(ContingencyId contingency, Duration time,
                                                       Duration now) const {
  const auto element = elements_.find(contingency);
  return element != elements_.end() ? element->second.voter.find_past_power_mw(time, now)
                                    : std::nullopt;
}

std::optional<Duration> LossDetector::find_return_time(ContingencyId contingency) const {
  const auto element = elements_.find(contingency);
  return element != elements_.end() ? element->second.returned_at : std::nullopt;
}

std::vector<ElementStatus> LossDetector::take_statuses() {
  std::vector<ElementStatus> statuses;
  auto element = elements_.lower_bound(next_status_);
  for (; element != elements_.end() && statuses.size() < ElementStatus::max_count_per_heartbeat;
       ++element) {
    statuses.push_back(element->second.status);
  }
  next_status_ = element != elements_.end() ? element->first : 0;
  return statuses;
}

std::vector<PointSample> LossDetector::take_samples(Instant now) {
  std::vector<PointSample> samples;
  for (auto& [contingency, element] : elements_) {
    if (now.monotonic < element.sample_due_at || !element.is_in_service) {
      continue;
    }
    element.sample_due_at = now.monotonic + DetectorParameters::sample_interval;
    const RelayView view = element.voter.get_view(now.monotonic);
    // The controllers keep one value for the element, which the partner then provides.
    const auto& power = element.comparison.get_own_power();
    if (power && element.comparison.choose_power(power, now.monotonic).is_replaced) {
      continue;
    }
    if (view.is_closed || view.has_power) {
      samples.push_back(
          {.point = {PointKind::contingency, contingency},
           .value = *element.is_in_service ? static_cast<float>(view.power_mw.value_or(0)) : 0,
           .is_closed = *element.is_in_service,
           .measured_at = element.changed_at ? now.to_time(*element.changed_at) : TimePoint{}});
    }
  }
  return samples;
}

}  // namespace ras
