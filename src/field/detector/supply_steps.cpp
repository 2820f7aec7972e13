#include "field/detector/supply_steps.hpp"

#include <algorithm>

#include "field/detector/detector_parameters.hpp"
#include "field/detector/input_history.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Of the output before the first step. A rise needs more, so that noise causes no alternation.
constexpr double min_fall_share = 0.05;
constexpr double min_rise_share = 0.1;

}  // namespace

std::optional<SupplyStep> SupplySteps::find_step(const SupplyOutput& output, Duration now) {
  is_measured_ |= output.present_mw < (1 - min_rise_share) * start_mw_;
  const auto fall = find_fall(output, now);
  const auto rise = find_rise(output, now);
  risen_at_ = rise ? std::optional(risen_at_.value_or(now)) : std::nullopt;
  if (fall) {
    return fall;
  }
  // The watch outlasts the current, since the next loss must find its result.
  if (!surplus_watch_ && (rise || (level_mw_ == 0 && has_vote_ && output.has_current))) {
    surplus_watch_.emplace(now);
  }
  current_seen_at_ = rise || output.has_current ? now : current_seen_at_;
  if (now - current_seen_at_ > DetectorParameters::coincidence_window) {
    surplus_watch_.reset();
  }
  if (!rise || surplus_watch_->has_rise()) {
    return rise;
  }
  if (now - *risen_at_ < (is_return_absorbed() ? DetectorParameters::surplus_watch_time
                                               : DetectorParameters::max_unmeasured_surplus_time)) {
    return std::nullopt;
  }
  add_step(*rise, now);
  return std::nullopt;
}

void SupplySteps::add_frequency(double deviation_pu, Duration measured_at) {
  if (surplus_watch_) {
    surplus_watch_->add_frequency(deviation_pu, measured_at);
  }
}

std::optional<SupplyStep> SupplySteps::find_fall(const SupplyOutput& output, Duration now) const {
  const bool is_running_down =
      output.signalled_mw || !stepped_at_ ||
      (is_falling_ && now - *stepped_at_ <= DetectorParameters::max_unsignalled_pause);
  if (!is_running_down || level_mw_ == 0) {
    return std::nullopt;
  }
  // This is another kind of report than a partial step, so it need not wait.
  if (output.forecast_mw < pickup_mw_) {
    return SupplyStep{level_mw_};
  }
  if (output.forecast_mw > level_mw_ - std::max(min_fall_share * start_mw_, pickup_mw_) ||
      (stepped_at_ && now - *stepped_at_ < DetectorParameters::min_step_interval)) {
    return std::nullopt;
  }
  return SupplyStep{level_mw_, output.forecast_mw};
}

std::optional<SupplyStep> SupplySteps::find_rise(const SupplyOutput& output, Duration now) const {
  // A return cancels the loss, and is never a credit beyond it.
  const double risen_mw = std::min({output.sustained_mw, output.forecast_mw, start_mw_});
  // One step for the whole of a fast return leaves no table that covers only a part of it.
  const bool is_steady = output.sustained_mw >= (1 - min_rise_share) * output.present_mw;
  if (!is_measured_ || !is_steady || !stepped_at_ ||
      now - *stepped_at_ < DetectorParameters::min_step_interval ||
      risen_mw < level_mw_ + std::max(min_rise_share * start_mw_, pickup_mw_)) {
    return std::nullopt;
  }
  return SupplyStep{level_mw_, risen_mw};
}

void SupplySteps::add_step(const SupplyStep& step, Duration time) {
  // The preferred report of the latest step can be a little earlier than this detector's own.
  const bool is_same_kind = step.is_rise() != is_falling_ && !step.to_mw == (level_mw_ == 0);
  if (stepped_at_ && time < *stepped_at_ - (is_same_kind ? timing::loss_window : Duration{})) {
    return;
  }
  surplus_watch_.reset();
  risen_at_.reset();
  level_mw_ = step.to_mw.value_or(0);
  is_falling_ = !step.is_rise();
  has_vote_ &= !step.to_mw;
  stepped_at_ = time;
}

void SupplySteps::add_vote(Duration now) {
  if (level_mw_ != 0) {
    add_step({level_mw_}, now);
  }
  has_vote_ = is_measured_ = true;
}

bool SupplySteps::has_ended(const std::optional<SupplyOutput>& output, Duration now) const {
  if (output && output->signalled_mw && output->signalled_at > get_step_time() && stepped_at_ &&
      !is_falling() && !awaits_vote()) {
    return true;
  }
  const bool may_still_vote = awaits_vote() && (!output || output->sustained_mw < pickup_mw_);
  return now - get_step_time() >
         (may_still_vote ? DetectorParameters::max_vote_delay : DetectorParameters::max_step_pause);
}

Duration SupplySteps::get_deadline(Duration now) const {
  return now + DetectorParameters::step_poll_interval -
         (now - std::min(now, stepped_at_.value_or(now))) % DetectorParameters::step_poll_interval;
}

}  // namespace ras
