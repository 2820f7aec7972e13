#include "field/detector/relay_channel.hpp"

#include <cmath>

#include "field/detector/detector_parameters.hpp"
#include "field/detector/relay_limits.hpp"

namespace ras {
namespace {

using Level = InputHistory::Level;
using enum RelayInput;
using namespace relay_limits;

Level to_level(std::optional<double> value) {
  if (!value) {
    return Level::invalid;
  }
  return *value == position_in_transit ? Level::intermediate
         : *value != 0                 ? Level::high
                                       : Level::low;
}

Duration get_qualification_time(bool has_power_input) {
  return has_power_input ? min_power_time : min_service_time;
}

PerRelayInput<InputHistory> make_histories(bool has_power_input) {
  const InputHistory history(get_qualification_time(has_power_input));
  return {{history, history, history, history, history, history}};
}

}  // namespace

RelayChannel::RelayChannel(const ElementSettings& settings, const RelayInputSet& inputs,
                           bool is_sole_relay, Duration started_at)
    : settings_(settings),
      is_mapped_(inputs),
      is_sole_relay_(is_sole_relay),
      started_at_(started_at),
      // Only an analogue value, which lags, shows a loss in a relay's first message.
      startup_ends_at_(inputs[value] ? started_at + min_power_time : Duration::max()),
      histories_(make_histories(has_power_input())),
      // An earlier run may have reported a loss whose analogue value or failed reclose is to come.
      suspended_at_(started_at) {}

void RelayChannel::add_reading(const RelayReading& reading, Duration received_at,
                               Duration time_to_live) {
  // A loss signal can be a pulse, which ends before the power does.
  const bool may_value_lag = lost_at_ && histories_[power_element].is_low(received_at) &&
                             received_at - *lost_at_ <= max_value_lag;
  if (suspended_at_ && !is_switched_off(received_at) && !may_value_lag &&
      received_at - min_power_time >=
          std::max({*suspended_at_, histories_[position].get_change_time(),
                    histories_[loss_signal].get_change_time()})) {
    suspended_at_.reset();
  }
  if (is_starting(received_at) && !histories_[reading.input].has_reading()) {
    startup_ends_at_ = received_at + get_qualification_time(has_power_input());
  }
  // Power that has returned and lasted ends the restart window.
  for (const RelayInput input : {value, power_element}) {
    if (const InputHistory& power = histories_[input];
        lost_at_ && !suspended_at_ && power.is_high(received_at) &&
        power.get_change_time() > *lost_at_ && power.was_high(received_at)) {
      lost_at_.reset();
    }
  }
  Level level = to_level(reading.value);
  switch (reading.input) {
    case value:
      add_value(reading.value, received_at, time_to_live);
      update_power_drop(received_at);
      return;
    case position:
      add_position(level, received_at, time_to_live);
      return;
    case power_element:
      power_reported_at_ = level == Level::high ? received_at : power_reported_at_;
      break;
    case loss_signal:
      add_loss_signal(reading.value ? to_level(1 - *reading.value) : level, received_at,
                      time_to_live);
      return;
    case operation_count:
      if (reading.value && histories_[operation_count].is_valid(received_at) &&
          reading.value != operation_count_) {
        counted_at_ = received_at;
      }
      operation_count_ = reading.value;
      break;
    case voltage:
      if (reading.value) {
        dips_.add_voltage(*reading.value, power_.get_value_mw(received_at - power_decay_time),
                          received_at);
      }
      break;
  }
  histories_[reading.input].add_reading(level, received_at, time_to_live);
  update_power_drop(received_at);
}

void RelayChannel::add_value(std::optional<double> power_mw, Duration received_at,
                             Duration time_to_live) {
  const double previous_mw = power_.get_latest_mw();
  if (power_mw && std::abs(*power_mw - previous_mw) > min_step_share * std::abs(previous_mw)) {
    changing_until_ = received_at + DetectorParameters::coincidence_window;
  }
  // The first message after a gap comes at any time between two scans.
  if (power_mw && *power_mw != previous_mw && histories_[value].is_valid(received_at)) {
    scans_.add_change(received_at);
  }
  const double latest_mw = power_mw.value_or(0);
  power_.add_value(latest_mw, received_at);
  const double magnitude_mw = std::abs(latest_mw);
  const bool is_residual =
      histories_[position].is_low(received_at) &&
      magnitude_mw <= max_residual_share *
                          std::max(std::abs(carried_[0].power_mw), std::abs(carried_[1].power_mw));
  Level level = magnitude_mw >= settings_.pickup_mw ? Level::high : Level::intermediate;
  if (magnitude_mw <= settings_.dropout_mw || is_residual) {
    level = power_mw ? Level::low : Level::invalid;
  }
  power_reported_at_ = level == Level::high ? received_at : power_reported_at_;
  if (signalled_mw_ > 0 && histories_[loss_signal].is_low(received_at)) {
    signalled_mw_ = std::max(signalled_mw_, compute_sustained_mw(received_at));
  }
  trend_.add_value(latest_mw, received_at);
  InputHistory& history = histories_[value];
  const bool is_first = !history.has_reading();
  if (level == Level::high && !history.is_high(received_at)) {
    carried_.fill({latest_mw, received_at});
  } else if (level == Level::high && latest_mw != carried_[1].power_mw &&
             received_at - carried_[1].received_at >= power_decay_time) {
    carried_ = {carried_[1], {latest_mw, received_at}};
  }
  if (!history.is_valid(received_at)) {
    first_value_at_ = received_at;
    power_ = PowerHistory(latest_mw);
    trend_.restart_trend(latest_mw, received_at);
  }
  history.add_reading(level, received_at, time_to_live);
  if (is_first) {
    history.skip_qualification();
  }
}

void RelayChannel::add_position(Level level, Duration received_at, Duration time_to_live) {
  InputHistory& history = histories_[position];
  const bool is_first = !history.has_reading();
  if (level != history.get_level(received_at)) {
    const bool has_rested = received_at - history.get_change_time() > contact_rest_time;
    open_until_ = history.is_low(received_at) && has_rested ? received_at : open_until_;
    transition_count_ = has_rested ? 1 : transition_count_ + 1;
  }
  history.add_reading(level, received_at, time_to_live);
  if (is_first && level == Level::high && has_power_input()) {
    history.skip_qualification();
  }
}

void RelayChannel::add_loss_signal(Level level, Duration received_at, Duration time_to_live) {
  InputHistory& history = histories_[loss_signal];
  const bool was_set = history.is_low(received_at);
  history.add_reading(level, received_at, time_to_live);
  // A signal that follows the other relays' vote belongs to that loss.
  if (!was_set && !suspended_at_ && history.has_dropped(received_at)) {
    signalled_mw_ = find_power_before_mw(received_at).value_or(0);
    signalled_at_ = received_at;
    run_down_deadline_ = Duration::max();
    trend_.restart_trend(power_.get_latest_mw(), received_at);
  } else if (was_set && level != Level::low) {
    run_down_deadline_ = std::min(run_down_deadline_, received_at + max_run_down_time_after_pulse);
  }
}

Vote RelayChannel::get_vote(Duration now) const {
  const InputHistory& analogue = histories_[value];
  const InputHistory& binary = histories_[power_element];
  if (suspended_at_) {
    return Vote::none;
  }
  if (is_switched_off(now) && (analogue.has_dropped(now) || binary.has_dropped(now))) {
    return Vote::confirmed;
  }
  // The analogue value lags, so only the power element can deny a loss.
  if (binary.is_high(now)) {
    return Vote::none;
  }
  if (!had_power(now)) {
    return get_power_loss_vote(now);
  }
  if (histories_[loss_signal].has_dropped(now) ||
      (histories_[position].has_dropped(now) && binary.is_low(now) &&
       binary.was_briefly_high(now))) {
    return Vote::confirmed;
  }
  if (histories_[position].has_dropped(now)) {
    if (!histories_[operation_count].is_valid(now)) {
      return has_power_input() ? Vote::unconfirmed : Vote::confirmed;
    }
    return counted_at_ && now - *counted_at_ <= DetectorParameters::coincidence_window
               ? Vote::confirmed
               : Vote::none;
  }
  return get_power_loss_vote(now);
}

Vote RelayChannel::get_power_loss_vote(Duration now) const {
  const auto vote_at = find_power_loss_time(now);
  if (!vote_at || now < *vote_at) {
    return Vote::none;
  }
  const Duration dropped_at = get_power_history(now).get_change_time();
  const bool has_awaited_scan = *vote_at - dropped_at > settings_.power_loss_delay;
  if (has_awaited_scan ? now - dropped_at > max_power_drop_age : !has_power_vanished(now)) {
    return Vote::supporting;
  }
  return is_sole_relay_ ? Vote::confirmed : Vote::unconfirmed;
}

void RelayChannel::suspend_voting(Duration now) {
  suspended_at_ = lost_at_ = now;
  signalled_mw_ = 0;
  power_drop_.reset();
}

bool RelayChannel::had_power(Duration now) const {
  const InputHistory& analogue = histories_[value];
  const InputHistory& binary = histories_[power_element];
  // Behind a breaker that has long been closed, brief power is a transfer from an earlier loss.
  const bool may_be_transfer =
      histories_[position].was_high(now) && (!lost_at_ || now - *lost_at_ > restart_window);
  return !has_power_input() || analogue.was_high(now) || binary.was_high(now) ||
         (may_be_transfer && (analogue.was_briefly_high(now) || binary.was_briefly_high(now)));
}

bool RelayChannel::is_switched_off(Duration now) const {
  return histories_[position].is_low(now) || histories_[loss_signal].is_low(now);
}

Duration RelayChannel::get_unseen_opening_age(Duration now) const {
  for (const RelayInput input : {position, loss_signal}) {
    if (const InputHistory& history = histories_[input];
        history.is_low(now) && !history.was_ever_high()) {
      return now - history.get_change_time();
    }
  }
  return {};
}

Duration RelayChannel::get_outage_age(Duration now) const {
  const InputHistory& power = get_power_history(now);
  return is_switched_off(now) && power.is_low(now) ? now - power.get_change_time() : Duration{};
}

const InputHistory& RelayChannel::get_power_history(Duration now) const {
  return histories_[histories_[power_element].is_valid(now) ? power_element : value];
}

bool RelayChannel::has_power_vanished(Duration now) const {
  return settings_.power_loss_delay && get_power_history(now).has_dropped(now) &&
         (!is_mapped_[value] || std::abs(find_power_before_mw(now).value_or(0)) >=
                                    significant_power_pickups * settings_.pickup_mw);
}

Duration RelayChannel::get_power_loss_delay(Duration now) const {
  const Duration delay = settings_.power_loss_delay.value_or(Duration{});
  // A scan that repeats the value sends nothing, so only the time shows that it has taken place.
  return histories_[power_element].is_valid(now)
             ? delay
             : std::max(delay, std::min(get_max_scan_interval(), max_scan_interval) +
                                   DetectorParameters::max_scan_jitter);
}

void RelayChannel::update_power_drop(Duration now) {
  if (find_power_drop(now) == nullptr) {
    power_drop_.reset();
    // A late vote for the value that follows a reported loss would be a second event.
    if (has_power_vanished(now) && (!lost_at_ || now - *lost_at_ > max_value_lag)) {
      power_drop_ = {get_power_history(now).get_change_time(), find_power_before_mw(now)};
    }
  }
  if (!power_drop_ || power_drop_->vote_at) {
    return;
  }
  const double before_mw = std::abs(power_drop_->before_mw.value_or(0));
  if (before_mw < max_power_element_pickups * settings_.pickup_mw &&
      histories_[value].is_valid(now) && std::abs(power_.get_latest_mw()) > before_mw / 2) {
    return;
  }
  power_drop_->vote_at = std::max(now, power_drop_->dropped_at + get_power_loss_delay(now));
}

const RelayChannel::PowerDrop* RelayChannel::find_power_drop(Duration now) const {
  const InputHistory& power = get_power_history(now);
  if (!power_drop_ || !power.is_low(now) || power.get_change_time() != power_drop_->dropped_at ||
      is_switched_off(now)) {
    return nullptr;
  }
  const Duration ends_at = power_drop_->vote_at
                               ? *power_drop_->vote_at + max_scan_interval + power_decay_time
                               : power_drop_->dropped_at + max_power_drop_age;
  return now <= ends_at ? &*power_drop_ : nullptr;
}

std::optional<Duration> RelayChannel::find_power_loss_time(Duration now) const {
  if (const PowerDrop* const drop = find_power_drop(now)) {
    return drop->vote_at;
  }
  if (!has_power_vanished(now)) {
    return std::nullopt;
  }
  return get_power_history(now).get_change_time() + get_power_loss_delay(now);
}

bool RelayChannel::is_available(Duration now) const {
  const RelayInput switching_input = is_mapped_[position] ? position : loss_signal;
  return (!is_mapped_[switching_input] || is_usable(switching_input, now)) &&
         (!has_power_input() || is_usable(value, now) || is_usable(power_element, now));
}

RelayFaultMask RelayChannel::get_faults(Duration now) const {
  RelayFaultMask faults = 0;
  for (const RelayInput input : all_relay_inputs) {
    if (is_mapped_[input] && !is_usable(input, now)) {
      faults |=
          to_mask(histories_[input].is_expired(now) ? RelayFault::silent : RelayFault::invalid);
    }
  }
  if (is_inconsistent(now)) {
    faults |= to_mask(RelayFault::inconsistent);
  }
  if (transition_count_ > max_transition_count &&
      now - histories_[position].get_change_time() <= contact_rest_time) {
    faults |= to_mask(RelayFault::chattering);
  }
  return faults;
}

RelayView RelayChannel::get_view(Duration now) const {
  const auto find_state = [&](RelayInput input) {
    const InputHistory& history = histories_[input];
    return history.is_high(now) || history.is_low(now) ? std::optional(history.is_high(now))
                                                       : std::nullopt;
  };
  RelayView view{find_state(position), find_state(power_element)};
  if (histories_[value].is_valid(now)) {
    view.power_mw = power_.get_latest_mw();
    view.is_changing = now < changing_until_;
  }
  if (histories_[value].is_high(now) || !view.has_power) {
    view.has_power = find_state(value);
  }
  if (!has_power_input()) {
    view.has_power = find_state(is_mapped_[position] ? position : loss_signal);
  }
  return view;
}

bool RelayChannel::has_power_input() const {
  return is_mapped_[value] || is_mapped_[power_element];
}

bool RelayChannel::is_usable(RelayInput input, Duration now) const {
  const InputHistory& history = histories_[input];
  if (!history.has_reading()) {
    return is_mapped_[input] && now < started_at_ + first_reading_timeout;
  }
  const bool is_stuck_in_transit =
      input == position && history.get_level(now) == Level::intermediate &&
      now - history.get_change_time() > DetectorParameters::coincidence_window;
  return history.is_valid(now) && !is_stuck_in_transit;
}

bool RelayChannel::is_inconsistent(Duration now) const {
  const bool has_power = histories_[value].is_high(now) || histories_[power_element].is_high(now);
  const bool is_significant =
      histories_[value].is_valid(now) &&
      std::abs(power_.get_latest_mw()) >= significant_power_pickups * settings_.pickup_mw;
  const bool is_signal_denied = histories_[loss_signal].is_low(now) && !has_run_down(now);
  return (has_power && (histories_[position].is_low(now) || is_signal_denied)) ||
         (is_significant && histories_[power_element].is_low(now));
}

}  // namespace ras
