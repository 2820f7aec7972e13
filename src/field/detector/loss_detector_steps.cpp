// The part of LossDetector that reports a supply's run-down and return. See SupplySteps.

#include "field/detector/detector_parameters.hpp"
#include "field/detector/loss_detector.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {}  // namespace

void LossDetector::follow_supply(Element& element, Instant now) {
  auto output = element.is_supply ? element.voter.find_output(now.monotonic) : std::nullopt;
  if (element.steps && element.steps->has_ended(output, now.monotonic)) {
    element.voter.rebase_run_down(element.steps->get_step_time());
    element.steps.reset();
    output = element.voter.find_output(now.monotonic);
  }
  if (!element.steps && output && output->signalled_mw) {
    const double own_mw = *output->signalled_mw;
    const PowerChoice choice =
        element.comparison.choose_power(ElementPower{own_mw, own_mw}, now.monotonic);
    const double start_mw =
        choice.power && choice.power->power_mw > 0 ? choice.power->power_mw : own_mw;
    element.steps.emplace(start_mw, element.pickup_mw, true);
    element.step_scale = start_mw / own_mw;
  }
  if (!element.steps) {
    return;
  }
  if (output) {
    for (double* const power_mw :
         {&output->present_mw, &output->forecast_mw, &output->sustained_mw}) {
      *power_mw *= element.step_scale;
    }
    if (const auto step = element.steps->find_step(*output, now.monotonic)) {
      report_step(element, *step, now);
    }
  }
  vote_deadline_ = std::min(vote_deadline_, element.steps->get_deadline(now.monotonic));
}

void LossDetector::report_step(Element& element, SupplyStep step, Instant now) {
  if (!has_steps_ && !step.is_rise()) {
    step.to_mw.reset();
  } else if (!has_steps_ && element.lost_at &&
             now.monotonic - *element.lost_at <= DetectorParameters::run_down_settling_time) {
    return;
  }
  element.steps->add_step(step, now.monotonic);
  const StepKind kind = !step.to_mw      ? StepKind::opening
                        : step.is_rise() ? StepKind::recovery
                                         : StepKind::partial_loss;
  const ContingencyId contingency = element.status.contingency;
  const auto sequence = numbering_.choose_sequence(contingency, now.time, now.time, kind);
  if (!sequence || (kind == StepKind::recovery && !has_steps_)) {
    return;
  }
  Detection detection{.id = {contingency, *sequence},
                      .detected_at = now.time,
                      .power_kw = to_kilowatts(step.from_mw),
                      .remaining_kw = to_kilowatts(step.to_mw)};
  if (kind != StepKind::recovery) {
    const PowerChoice choice =
        element.comparison.choose_power(element.comparison.get_own_power(), now.monotonic);
    detection.is_power_disputed = choice.is_disputed;
    detection.witness_kw = find_witness_kw(element, choice, step.from_mw, now.monotonic);
  }
  if (kind == StepKind::opening) {
    element.lost_at = now.monotonic;
    set_in_service(element, false, now.monotonic);
  }
  add_detection(detection, now.time, kind);
}

bool LossDetector::needs_frequency() const {
  return has_steps_ && std::ranges::any_of(elements_, [](const auto& item) {
           return item.second.steps && item.second.steps->needs_frequency();
         });
}

void LossDetector::add_frequency(double deviation_pu, Duration measured_at) {
  for (auto& [contingency, element] : elements_) {
    if (element.steps) {
      element.steps->add_frequency(deviation_pu, measured_at);
    }
  }
}

void LossDetector::add_preferred_report(const EventRecord& report, Instant now) {
  const auto item = elements_.find(report.id.contingency);
  const Duration age = now.time - report.detected_at;
  if (item == elements_.end() || !report.power_kw || std::chrono::abs(age) > timing::event_life) {
    return;
  }
  Element& element = item->second;
  const SupplyStep step{
      *report.power_kw / 1000.0,
      report.remaining_kw ? std::optional(*report.remaining_kw / 1000.0) : std::nullopt};
  if (!element.steps && get_step_kind(report) == StepKind::partial_loss) {
    element.steps.emplace(step.from_mw, element.pickup_mw, false);
    element.step_scale = 1;
  }
  // Another detector's vote does not replace this one's, which is the second copy of the event.
  if (element.steps && (step.to_mw || element.steps->is_falling())) {
    element.steps->add_step(step, now.monotonic - std::max(age, Duration{}));
  }
}

std::optional<std::int32_t> LossDetector::find_witness_kw(const Element& element,
                                                          const PowerChoice& choice,
                                                          std::optional<double> power_mw,
                                                          Duration now) const {
  const auto witness_mw = has_steps_ && element.is_supply
                              ? element.comparison.find_witness_mw(choice, now)
                              : std::nullopt;
  // A substation acts on either detector's report, so the age of a reading must not separate them.
  const bool is_confirmed =
      witness_mw && power_mw && element.comparison.matches_meter(*power_mw, *witness_mw);
  return to_kilowatts(is_confirmed ? power_mw : witness_mw);
}

}  // namespace ras
