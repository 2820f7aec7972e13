// The part of RelayChannel that measures how much power is lost.

#include <cmath>

#include "base/time_units.hpp"
#include "field/detector/detector_parameters.hpp"
#include "field/detector/relay_channel.hpp"
#include "field/detector/relay_limits.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

using namespace relay_limits;

Duration RelayChannel::get_settled_time(Duration now) const {
  // The loss began when the first binary input dropped, or else up to a scan before the value did.
  Duration began_at = histories_[RelayInput::value].is_high(now) ? now : Duration::max();
  for (const RelayInput input :
       {RelayInput::position, RelayInput::power_element, RelayInput::loss_signal}) {
    const InputHistory& history = histories_[input];
    // Just after a start, the high level before the drop can be unqualified or unseen.
    if (history.is_low(now) &&
        now - history.get_change_time() <= DetectorParameters::coincidence_window) {
      began_at = std::min(began_at, history.get_change_time());
    }
  }
  return began_at != Duration::max() ? began_at - power_decay_time
                                     : histories_[RelayInput::value].get_change_time() -
                                           DetectorParameters::coincidence_window;
}

std::optional<double> RelayChannel::find_power_before_mw(Duration now) const {
  const auto carried_mw = find_carried_mw(now);
  return is_running_down(now) && std::abs(signalled_mw_) > std::abs(carried_mw.value_or(0))
             ? signalled_mw_
             : carried_mw;
}

std::optional<double> RelayChannel::find_pre_fault_mw(Duration now,
                                                      std::optional<Duration> other_loss_at) const {
  const auto before_mw = find_power_before_mw(now);
  if (!before_mw || (is_supply_ && *before_mw > 0)) {
    return before_mw;
  }
  if (histories_[RelayInput::voltage].is_valid(now)) {
    const double pre_dip_mw = find_pre_dip_mw(now).value_or(0);
    return std::abs(pre_dip_mw) > std::abs(*before_mw) ? pre_dip_mw : *before_mw;
  }
  const Duration settled_at = get_settled_time(now);
  const auto get_flow_mw = [&](Duration time) {
    return power_.get_value_mw(std::max(time, settled_at - max_fault_time));
  };
  double earlier_mw = get_flow_mw(Duration::min());
  // A relay that scans every 250 ms shows the other loss's shed by then. If that loss is more
  // recent, one fault has probably caused both.
  const Duration shed_lag = timing::shed_delay + 250ms;
  if (other_loss_at && *other_loss_at + shed_lag <= settled_at) {
    // The change can include the recovery from a fault, which earlier_mw precedes.
    const double later_mw = get_flow_mw(*other_loss_at + shed_lag);
    earlier_mw = std::clamp(earlier_mw + later_mw - get_flow_mw(*other_loss_at),
                            std::min(earlier_mw, later_mw), std::max(earlier_mw, later_mw));
  }
  return std::abs(earlier_mw) > std::abs(*before_mw) ? earlier_mw : *before_mw;
}

std::optional<double> RelayChannel::find_past_power_mw(Duration time, Duration now) const {
  return histories_[RelayInput::value].is_valid(now) ? std::optional(power_.get_value_mw(time))
                                                     : std::nullopt;
}

std::optional<double> RelayChannel::find_unqualified_power_mw(Duration now) const {
  if (!histories_[RelayInput::value].is_valid(now)) {
    return std::nullopt;
  }
  const double power_mw = std::ranges::max(
      {power_.get_latest_mw(), power_.get_value_mw(get_settled_time(now)),
       histories_[RelayInput::value].was_briefly_high(now) ? carried_[1].power_mw : 0},
      {}, [](double value_mw) { return std::abs(value_mw); });
  if (power_mw != 0) {
    return power_mw;
  }
  // The grid was balanced without an element that has only just closed. Otherwise the meter is
  // stuck.
  const bool is_unscanned = open_until_ && now - *open_until_ <= max_first_scan_delay;
  return is_unscanned ? std::optional(settings_.dropout_mw) : std::nullopt;
}

std::optional<double> RelayChannel::find_carried_mw(Duration now) const {
  if (!histories_[RelayInput::value].was_high(now)) {
    const PowerDrop* const drop = find_power_drop(now);
    return drop != nullptr ? drop->before_mw : std::nullopt;
  }
  const Duration settled_at = get_settled_time(now);
  const auto& [older, newer] = carried_;
  const bool may_be_decaying =
      newer.received_at > settled_at && std::abs(newer.power_mw) < std::abs(older.power_mw);
  const double carried_mw = may_be_decaying ? older.power_mw : newer.power_mw;
  // The grid lacks all that a supply has lost since before a fault. A line's flow has only moved.
  const double earlier_mw =
      std::max(power_.get_value_mw(settled_at - max_fault_time), find_pre_dip_mw(now).value_or(0));
  return is_supply_ && earlier_mw >= settings_.pickup_mw ? std::max(carried_mw, earlier_mw)
                                                         : carried_mw;
}

std::optional<double> RelayChannel::find_pre_dip_mw(Duration now) const {
  // After the voltage, the power of a converter or a swinging line takes this long to recover.
  return histories_[RelayInput::voltage].is_valid(now)
             ? dips_.find_pre_fault_mw(get_settled_time(now) - max_fault_time)
             : std::nullopt;
}

bool RelayChannel::had_value_before_decay(Duration now) const {
  return first_value_at_ <= get_settled_time(now);
}

bool RelayChannel::is_running_down(Duration now) const {
  return is_supply_ && signalled_mw_ > 0 && now <= run_down_deadline_;
}

bool RelayChannel::has_run_down(Duration now) const {
  // A scan can catch the decay of a sudden loss, for which the power element is about to vote.
  return is_running_down(now) && now - signalled_at_ >= power_decay_time &&
         histories_[RelayInput::value].is_valid(now) &&
         power_.get_latest_mw() < max_run_down_share * signalled_mw_;
}

double RelayChannel::compute_sustained_mw(Duration now) const {
  return std::min(power_.get_latest_mw(),
                  power_.get_value_mw(now - min_power_time - power_decay_time));
}

std::optional<SupplyOutput> RelayChannel::find_output(Duration now) const {
  if (!histories_[RelayInput::value].is_valid(now)) {
    return std::nullopt;
  }
  const double present_mw = power_.get_latest_mw();
  const bool is_delivering = !suspended_at_ && !histories_[RelayInput::power_element].is_low(now) &&
                             !histories_[RelayInput::position].is_low(now);
  return SupplyOutput{
      present_mw,
      present_mw - trend_.compute_fall_rate(now) * to_seconds(DetectorParameters::forecast_horizon),
      is_delivering ? compute_sustained_mw(now) : 0,
      has_run_down(now) ? std::optional(signalled_mw_) : std::nullopt,
      histories_[RelayInput::power_element].is_high(now) && !is_switched_off(now),
      signalled_at_};
}

void RelayChannel::rebase_run_down(Duration stepped_at) {
  if (signalled_at_ <= stepped_at) {
    signalled_mw_ = std::min(signalled_mw_, std::max(power_.get_latest_mw(), 0.0));
  }
}

}  // namespace ras
