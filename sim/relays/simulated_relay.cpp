#include "sim/relays/simulated_relay.hpp"

#include <cmath>
#include <random>
#include <utility>

namespace ras::sim {
namespace {

using enum RelayInput;

/// Binary inputs and elements are processed about eight times a cycle.
constexpr Duration binary_scan_period = 2500us;
constexpr Duration max_input_delay = 2ms;
constexpr Duration analogue_scan_period = 250ms;
/// A measured power takes this long to fall to its residual.
constexpr Duration analogue_decay_time = 40ms;
/// The real power that a fault draws, as a share of the flow before it.
constexpr double fault_power_share = 0.3;
constexpr double fault_voltage_pu = 0.5;
constexpr double max_gain_error = 0.005;
/// Of the deadband and of the residual reading, in pickups.
constexpr double max_error_pickups = 0.4;
constexpr std::uint32_t max_first_count = 10'000;
constexpr Duration max_clock_error = 1s;
constexpr Duration wrong_clock_error = -std::chrono::years(10);
constexpr Duration chatter_interval = 5ms;

/// The latest scan that is not after the time.
TimePoint find_last_scan(TimePoint time, Duration period, Duration phase) {
  return time - (time - phase).time_since_epoch() % period;
}

}  // namespace

RelayImperfections RelayImperfections::draw(std::uint64_t seed, const ElementSettings& settings,
                                            std::uint32_t site, std::uint32_t relay) {
  std::seed_seq seeds{seed, seed >> 32U, std::uint64_t{settings.contingency}, std::uint64_t{relay}};
  std::minstd_rand random(seeds);
  const auto draw_number = [&](double min, double max) {
    return std::uniform_real_distribution(min, max)(random);
  };
  const auto draw_duration = [&](Duration max) {
    return std::chrono::duration_cast<Duration>(draw_number(0, 1) * max);
  };
  RelayImperfections drawn{draw_duration(binary_scan_period), draw_duration(max_input_delay),
                           draw_duration(max_input_delay)};
  random.seed(random() + 7919UL * site);
  // The same for every element of a site, which bounds the wake-ups of its process.
  drawn.analogue_phase = (site * 37ms + relay * analogue_scan_period / 3) % analogue_scan_period;
  drawn.gain = draw_number(1 - max_gain_error, 1 + max_gain_error);
  drawn.deadband_mw = settings.pickup_mw * draw_number(max_error_pickups / 4, max_error_pickups);
  drawn.residual_mw = settings.pickup_mw * draw_number(-max_error_pickups, max_error_pickups);
  drawn.first_count = random() % max_first_count;
  drawn.clock_error = draw_duration(2 * max_clock_error) - max_clock_error;
  return drawn;
}

SimulatedRelay::SimulatedRelay(const ElementSettings& settings,
                               const RelayImperfections& imperfections, Terminal terminal,
                               std::size_t failure_index)
    : settings_(settings),
      imperfections_(imperfections),
      terminal_(terminal),
      failure_index_(failure_index) {
  measured_[operation_count] = imperfections.first_count;
}

void SimulatedRelay::scan_inputs(const ElementCondition& condition, double carried_mw,
                                 TimePoint now) {
  const RelayFailure previous_failure =
      std::exchange(failure_, condition.failures.at(failure_index_));
  if (failure_ == RelayFailure::counter_reset && previous_failure != failure_) {
    measured_[operation_count] = 0;
  }
  const TimePoint scanned_at = find_last_scan(now, binary_scan_period, imperfections_.scan_phase);
  const TerminalState contacts =
      get_terminal_state(terminal_, condition, scanned_at - imperfections_.contact_delay);
  measured_[operation_count] += measured_[position] != 0 && !contacts.is_closed ? 1 : 0;
  measured_[position] = contacts.is_closed ? 1 : 0;
  measured_[loss_signal] = contacts.is_blocked ? 1 : 0;

  const TerminalState currents =
      get_terminal_state(terminal_, condition, scanned_at - imperfections_.element_delay);
  const double threshold_mw =
      measured_[power_element] != 0 ? settings_.dropout_mw : settings_.pickup_mw;
  const bool has_load_current =
      currents.is_carrying && std::abs(carried_mw) * currents.power_share >= threshold_mw;
  measured_[power_element] = has_load_current || currents.has_fault_current ? 1 : 0;
  scan_analogue(condition, carried_mw, now);

  if (failure_ == RelayFailure::stuck) {
    return;
  }
  outputs_ = measured_;
  if (failure_ == RelayFailure::false_trip) {
    outputs_ = {};
    outputs_[operation_count] = measured_[operation_count] + measured_[position];
  } else if (failure_index_ == 0 && now < condition.false_signal_ends_at &&
             (condition.false_signal == FalseSignal::contact ||
              now.time_since_epoch() / chatter_interval % 2 == 0)) {
    outputs_[position] = 0;
  }
}

void SimulatedRelay::scan_analogue(const ElementCondition& condition, double carried_mw,
                                   TimePoint now) {
  const TimePoint scanned_at =
      find_last_scan(now, analogue_scan_period, imperfections_.analogue_phase);
  if (std::exchange(analogue_scanned_at_, scanned_at) == scanned_at) {
    return;
  }
  const TerminalState state = get_terminal_state(terminal_, condition, scanned_at);
  double share = state.has_fault_current ? fault_power_share : state.power_share;
  if (!state.is_carrying && !state.has_fault_current) {
    share = std::max(0.0, 1 - 1.0 * (scanned_at - condition.trips_at) / analogue_decay_time);
  }
  measured_[voltage] = state.has_fault_current ? fault_voltage_pu : 1;
  const double reading_mw =
      share * imperfections_.gain * carried_mw + (1 - share) * imperfections_.residual_mw;
  if (std::abs(reading_mw - measured_[value]) > imperfections_.deadband_mw) {
    measured_[value] = reading_mw;
  }
}

TimePoint SimulatedRelay::get_deadline(const ElementCondition& condition, TimePoint now) const {
  TimePoint deadline = analogue_scanned_at_ + analogue_scan_period;
  const Duration phase = imperfections_.scan_phase;
  const TimePoint scanned_at = find_last_scan(now, binary_scan_period, phase);
  for (const Duration delay : {imperfections_.contact_delay, imperfections_.element_delay}) {
    if (const TimePoint change = find_next_change(condition, scanned_at - delay);
        change < deadline) {
      deadline = std::min(deadline, find_last_scan(change + delay + binary_scan_period - 1us,
                                                   binary_scan_period, phase));
    }
  }
  const bool has_false_signal = failure_index_ == 0 && now < condition.false_signal_ends_at;
  return has_false_signal ? std::min(deadline, now + chatter_interval) : deadline;
}

TimePoint SimulatedRelay::read_clock(TimePoint now) const {
  return now +
         (failure_ == RelayFailure::wrong_clock ? wrong_clock_error : imperfections_.clock_error);
}

}  // namespace ras::sim
