#include "field/detector/relay_voter.hpp"

#include <cmath>

#include "field/detector/detector_parameters.hpp"

namespace ras {
namespace {

/// Two analogue values agree within this share of the larger, plus the pickup.
constexpr double max_relative_deviation = 0.05;
/// The same for the values before a loss, of which one can be a scan older.
constexpr double max_lag_deviation = 0.25;

/// At most one value of each relay.
class RelayValues {
 public:
  void add_value(std::optional<double> value) {
    if (value) {
      values_.at(count_++) = *value;
    }
  }

  /// Of two values the one nearer to 0, so that one relay cannot enlarge a shed.
  std::optional<double> find_median() const {
    const auto [first, second, third] = values_;
    if (count_ < 2) {
      return count_ == 1 ? std::optional(first) : std::nullopt;
    }
    if (count_ == 2) {
      return std::abs(first) < std::abs(second) ? first : second;
    }
    return std::clamp(third, std::min(first, second), std::max(first, second));
  }

  /// Of two values the larger, so that one relay cannot enlarge a step.
  double get_upper_median() const { return count_ == 2 ? get_max_value() : find_median().value(); }

  std::size_t get_count() const { return count_; }

  /// Whether there are just two values, of which one must be wrong.
  bool is_ambiguous() const {
    return count_ == 2 &&
           std::abs(values_[0] - values_[1]) > max_lag_deviation * get_max_magnitude();
  }

  double get_max_value() const {
    return *std::max_element(values_.begin(), values_.begin() + count_);
  }

  double get_max_magnitude() const {
    return std::max({std::abs(values_[0]), std::abs(values_[1]), std::abs(values_[2])});
  }

 private:
  std::array<double, max_relay_count> values_{};
  std::size_t count_ = 0;
};

int to_sign(std::optional<bool> state) {
  return state ? 2 * static_cast<int>(*state) - 1 : 0;
}

std::optional<bool> to_majority(int sign_sum) {
  return sign_sum != 0 ? std::optional(sign_sum > 0) : std::nullopt;
}

}  // namespace

RelayVoter::RelayVoter(const MonitoredElement& element, Duration started_at)
    : settings_(element.settings) {
  const bool is_sole_relay = element.count_relays() == 1;
  for (std::uint8_t number = 0; number < max_relay_count; ++number) {
    if (const RelayInputSet& inputs = element.relays.at(number); inputs != RelayInputSet{}) {
      relays_.push_back({number, RelayChannel(settings_, inputs, is_sole_relay, started_at)});
    }
  }
}

void RelayVoter::add_reading(const RelayReading& reading, Duration received_at,
                             Duration time_to_live) {
  if (const auto relay = std::ranges::find(relays_, reading.relay, &Relay::number);
      relay != relays_.end()) {
    relay->channel.add_reading(reading, received_at, time_to_live);
  }
}

std::optional<VotedLoss> RelayVoter::find_loss(Duration now,
                                               std::optional<Duration> other_loss_at) const {
  int available_count = 0;
  int vote_count = 0;
  bool has_current_vote = false;
  bool is_confirmed = false;
  bool is_inferred = true;
  Duration age = DetectorParameters::coincidence_window;
  Duration max_age = Duration::max();
  Duration outage_age{};
  Duration drop_age = Duration::max();
  for (const Relay& relay : relays_) {
    const Vote vote = relay.channel.get_vote(now);
    max_age = std::min(max_age, now - relay.channel.get_power_report_time());
    outage_age = std::max(outage_age, relay.channel.get_outage_age(now));
    // An outvoted relay can still second a vote, but never decides alone.
    available_count +=
        !relay.is_outvoted && (vote != Vote::none || relay.channel.is_available(now)) ? 1 : 0;
    if (vote != Vote::none) {
      ++vote_count;
      has_current_vote |= vote != Vote::supporting;
      is_confirmed |= vote == Vote::confirmed && !relay.is_outvoted;
      age = std::min(age, relay.channel.get_unseen_opening_age(now));
      drop_age = std::min(drop_age, relay.channel.get_power_drop_age(now));
      is_inferred &= !relay.channel.is_switched_off(now);
    }
  }
  if (!(vote_count >= 2 && has_current_vote) && !(is_confirmed && available_count == 1)) {
    return std::nullopt;
  }
  VotedLoss loss = measure_power(now, other_loss_at);
  loss.is_inferred = is_inferred;
  loss.drop_age = drop_age;
  loss.age = age;
  loss.max_age = max_age;
  loss.outage_age = outage_age;
  return loss;
}

VotedLoss RelayVoter::measure_power(Duration now, std::optional<Duration> other_loss_at) const {
  RelayValues powers_mw;
  RelayValues unqualified_powers_mw;
  RelayValues pre_fault_mw;
  for (const Relay& relay : relays_) {
    // The first values after a start can be from the decay of the power, or its residual.
    if ((!relay.is_outvoted || relay.channel.get_vote(now) != Vote::none) &&
        relay.channel.had_value_before_decay(now)) {
      powers_mw.add_value(relay.channel.find_power_before_mw(now));
      pre_fault_mw.add_value(relay.channel.find_pre_fault_mw(now, other_loss_at));
      unqualified_powers_mw.add_value(relay.channel.find_unqualified_power_mw(now));
    }
  }
  // The value sizes the shed, so one relay must not decide it against another.
  if (powers_mw.is_ambiguous()) {
    return {.max_power_mw = powers_mw.get_max_value()};
  }
  const auto before_mw = powers_mw.find_median();
  return {.power_mw = before_mw ? before_mw : unqualified_powers_mw.find_median(),
          .pre_fault_mw = pre_fault_mw.is_ambiguous() ? std::nullopt : pre_fault_mw.find_median(),
          .is_power_qualified = before_mw.has_value()};
}

std::optional<double> RelayVoter::find_past_power_mw(Duration time, Duration now) const {
  RelayValues powers_mw;
  for (const Relay& relay : relays_) {
    if (!relay.is_outvoted) {
      powers_mw.add_value(relay.channel.find_past_power_mw(time, now));
    }
  }
  return powers_mw.is_ambiguous() ? std::nullopt : powers_mw.find_median();
}

std::optional<SupplyOutput> RelayVoter::find_output(Duration now) const {
  RelayValues present_mw;
  RelayValues forecast_mw;
  RelayValues sustained_mw;
  RelayValues signalled_mw;
  std::size_t current_count = 0;
  Duration signalled_at{};
  bool is_confirmed = false;
  int available_count = 0;
  for (const Relay& relay : relays_) {
    const auto output = relay.channel.find_output(now);
    available_count += !relay.is_outvoted && relay.channel.is_available(now) ? 1 : 0;
    // As for a loss, an outvoted relay can second a vote, but never decides alone.
    if (output && (!relay.is_outvoted || output->signalled_mw)) {
      present_mw.add_value(output->present_mw);
      forecast_mw.add_value(output->forecast_mw);
      sustained_mw.add_value(output->sustained_mw);
      signalled_mw.add_value(output->signalled_mw);
      signalled_at =
          std::max(signalled_at, output->signalled_mw ? output->signalled_at : Duration{});
      current_count += output->has_current ? 1 : 0;
      is_confirmed |= output->signalled_mw && !relay.is_outvoted;
    }
  }
  if (present_mw.get_count() == 0) {
    return std::nullopt;
  }
  const bool is_voted = signalled_mw.get_count() >= 2 || (available_count == 1 && is_confirmed);
  return SupplyOutput{present_mw.get_upper_median(),
                      forecast_mw.get_upper_median(),
                      sustained_mw.find_median().value_or(0),
                      is_voted ? signalled_mw.find_median() : std::nullopt,
                      2 * current_count > present_mw.get_count(),
                      signalled_at};
}

void RelayVoter::rebase_run_down(Duration stepped_at) {
  for (Relay& relay : relays_) {
    relay.channel.rebase_run_down(stepped_at);
  }
}

void RelayVoter::set_supply(bool is_supply) {
  for (Relay& relay : relays_) {
    relay.channel.set_supply(is_supply);
  }
}

void RelayVoter::suspend_voting(Duration now) {
  for (Relay& relay : relays_) {
    relay.channel.suspend_voting(now);
  }
}

Duration RelayVoter::get_deadline(Duration now) const {
  Duration deadline = Duration::max();
  for (const Relay& relay : relays_) {
    if (const auto time = relay.channel.find_power_loss_time(now); time && *time > now) {
      deadline = std::min(deadline, *time);
    }
  }
  return deadline;
}

bool RelayVoter::are_agreeing(const RelayView& first, const RelayView& second) const {
  if (to_sign(first.is_closed) * to_sign(second.is_closed) < 0) {
    return false;
  }
  if (!first.power_mw || !second.power_mw || (first.is_changing && second.is_changing)) {
    return to_sign(first.has_power) * to_sign(second.has_power) >= 0;
  }
  const double larger_mw = std::max(std::abs(*first.power_mw), std::abs(*second.power_mw));
  return std::abs(*first.power_mw - *second.power_mw) <=
         settings_.pickup_mw + max_relative_deviation * larger_mw;
}

void RelayVoter::supervise_relays(Duration now) {
  for (Relay& relay : relays_) {
    supervise_relay(relay, now);
  }
}

void RelayVoter::supervise_relay(Relay& relay, Duration now) {
  const RelayView view = relay.channel.get_view(now);
  std::array<RelayView, max_relay_count - 1> peers;
  std::size_t peer_count = 0;
  bool has_agreeing_peer = false;
  for (const Relay& peer : relays_) {
    if (&peer != &relay && !peer.is_outvoted && peer.channel.is_available(now)) {
      peers.at(peer_count) = peer.channel.get_view(now);
      has_agreeing_peer |= are_agreeing(view, peers.at(peer_count++));
    }
  }
  RelayFaultMask conditions = relay.channel.get_faults(now);
  if (!has_agreeing_peer && (peer_count > 0 || relay.is_outvoted)) {
    conditions |= to_mask(RelayFault::disagreeing);
  }
  relay.faults = 0;
  for (std::size_t index = 0; index < relay.faulty_since.size(); ++index) {
    const RelayFaultMask fault = to_mask(static_cast<RelayFault>(index));
    std::optional<Duration>& since = relay.faulty_since.at(index);
    since = (conditions & fault) != 0 ? std::optional(since.value_or(now)) : std::nullopt;
    // The time-to-live is the persistence of a silence.
    if (since && (now - *since >= DetectorParameters::fault_persistence ||
                  fault == to_mask(RelayFault::silent))) {
      relay.faults |= fault;
    }
  }
  relay.is_outvoted = (relay.faults & to_mask(RelayFault::disagreeing)) != 0 &&
                      (relay.is_outvoted || (peer_count == 2 && are_agreeing(peers[0], peers[1])));
}

ElementStatus RelayVoter::get_status(Duration now) const {
  // A relay with a silent or invalid input that it can do without is still ready.
  constexpr auto tolerable_faults = to_mask(RelayFault::silent) | to_mask(RelayFault::invalid);
  const RelayView view = get_view(now);
  ElementStatus status{.contingency = settings_.contingency,
                       .relay_count = static_cast<std::uint8_t>(relays_.size()),
                       .has_power = view.has_power.value_or(false),
                       .power_mw = view.power_mw};
  int available_count = 0;
  Duration slowest_scan{};
  for (const Relay& relay : relays_) {
    slowest_scan = std::max(slowest_scan, relay.channel.get_max_scan_interval());
    status.faults.at(relay.number) = relay.faults;
    if (!relay.is_outvoted && relay.channel.is_available(now)) {
      ++available_count;
      status.ready_count +=
          (relay.faults & ~tolerable_faults) == 0 && !relay.channel.is_starting(now) ? 1 : 0;
    }
  }
  const auto scan_interval = slowest_scan / ElementStatus::scan_interval_unit;
  status.scan_interval = scan_interval <= ElementStatus::max_scan_interval ? scan_interval : 0;
  status.required_count = available_count >= 2 ? 2 : 1;
  return status;
}

RelayView RelayVoter::get_view(Duration now) const {
  int closed_sum = 0;
  int power_sum = 0;
  RelayValues powers_mw;
  for (const Relay& relay : relays_) {
    if (!relay.is_outvoted) {
      const RelayView view = relay.channel.get_view(now);
      closed_sum += to_sign(view.is_closed);
      power_sum += to_sign(view.has_power);
      powers_mw.add_value(view.power_mw);
    }
  }
  return {to_majority(closed_sum), to_majority(power_sum), powers_mw.find_median()};
}

}  // namespace ras
