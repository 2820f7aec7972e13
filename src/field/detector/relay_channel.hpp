#pragma once

#include "field/detector/input_history.hpp"
#include "field/detector/power_history.hpp"
#include "field/detector/power_trend.hpp"
#include "field/detector/scan_meter.hpp"
#include "field/detector/supply_steps.hpp"
#include "field/detector/voltage_dips.hpp"
#include "net/goose/relay_inputs.hpp"
#include "scheme/protocol/element_status.hpp"

namespace ras {

enum class Vote : std::uint8_t {
  none,
  /// The power vanished up to a scan before another relay's. It counts only with a stronger vote.
  supporting,
  /// One input shows the loss, and no fast input denies it. It needs a second relay's vote.
  unconfirmed,
  /// Two inputs show the loss, or the only one that can.
  confirmed,
};

/// What one relay says of its element now. A member is absent if no valid input gives it.
struct RelayView {
  std::optional<bool> is_closed;
  std::optional<bool> has_power;
  std::optional<double> power_mw;
  /// The value has stepped since another relay can have scanned its own.
  bool is_changing = false;
};

/// The inputs of one relay for one element, which may come from several devices in any order, and
/// the vote that they give. Times are those of InputHistory.
class RelayChannel {
 public:
  /// is_sole_relay: the site has no other relay for the element.
  RelayChannel(const ElementSettings& settings, const RelayInputSet& inputs, bool is_sole_relay,
               Duration started_at);

  void add_reading(const RelayReading& reading, Duration received_at, Duration time_to_live);

  void set_supply(bool is_supply) { is_supply_ = is_supply; }

  Vote get_vote(Duration now) const;
  /// After a loss the relay has no vote until its switching inputs have shown the element in
  /// service again, however late its analogue value follows.
  void suspend_voting(Duration now);
  /// When a power input last said that the element carries power.
  Duration get_power_report_time() const { return power_reported_at_; }
  /// Whether the breaker is open or the loss signal is set.
  bool is_switched_off(Duration now) const;
  /// If it was switched off at its first reading, the vote has waited for the analogue value.
  /// Returns the time since that reading, and otherwise 0.
  Duration get_unseen_opening_age(Duration now) const;
  /// How long the relay has shown the element both switched off and with no power; otherwise 0.
  Duration get_outage_age(Duration now) const;
  Duration get_power_drop_age(Duration now) const {
    return now - get_power_history(now).get_change_time();
  }
  /// When the power loss delay ends, if it is running.
  std::optional<Duration> find_power_loss_time(Duration now) const;
  /// Whether the inputs that a vote needs are valid, or are still awaited after the start.
  bool is_available(Duration now) const;
  /// Whether the inputs have been observed too briefly since the start to give a vote. A later
  /// closing does not make it true again, so that a restoration raises no alarm.
  bool is_starting(Duration now) const { return now < startup_ends_at_; }
  Duration get_max_scan_interval() const { return scans_.get_max_scan_interval(); }
  /// All but RelayFault::disagreeing.
  RelayFaultMask get_faults(Duration now) const;
  RelayView get_view(Duration now) const;
  /// The analogue value from before a loss that is detected now.
  std::optional<double> find_power_before_mw(Duration now) const;
  /// The same, or the larger flow from before a fault that may have depressed it. Without a
  /// voltage, any recent fall is taken for a fault, except the change that follows another
  /// element's loss at other_loss_at.
  std::optional<double> find_pre_fault_mw(Duration now,
                                          std::optional<Duration> other_loss_at) const;
  /// The same, if the value was below the pickup or above it only briefly.
  std::optional<double> find_unqualified_power_mw(Duration now) const;
  /// The analogue value at a time of the last 3 s; absent if the latest one is invalid.
  std::optional<double> find_past_power_mw(Duration time, Duration now) const;
  /// Absent without a valid analogue value.
  std::optional<SupplyOutput> find_output(Duration now) const;
  /// After a series of steps has ended, a loss signal from before its last step needs a new fall.
  void rebase_run_down(Duration stepped_at);
  /// False if even the first value, after the start or a gap, can be from the decay of that loss.
  bool had_value_before_decay(Duration now) const;

 private:
  struct PowerReading {
    double power_mw = 0;
    Duration received_at{};
  };

  /// Power that has vanished behind a closed breaker.
  struct PowerDrop {
    Duration dropped_at{};
    std::optional<double> before_mw;
    /// When the vote begins. Absent while the analogue value contradicts the power element.
    std::optional<Duration> vote_at;
  };

  void add_value(std::optional<double> power_mw, Duration received_at, Duration time_to_live);
  void add_position(InputHistory::Level level, Duration received_at, Duration time_to_live);
  void add_loss_signal(InputHistory::Level level, Duration received_at, Duration time_to_live);
  /// find_power_before_mw, for a loss that has begun within the coincidence window.
  std::optional<double> find_carried_mw(Duration now) const;
  /// Absent unless the voltage shows a fault just before a loss that is detected now.
  std::optional<double> find_pre_dip_mw(Duration now) const;
  /// The latest receive time of a value that a loss which is detected now cannot have affected.
  Duration get_settled_time(Duration now) const;
  /// Whether a supply's loss signal is set, or was so recently that the power can still decay.
  bool is_running_down(Duration now) const;
  /// Whether a fall of the value has confirmed that signal.
  bool has_run_down(Duration now) const;
  double compute_sustained_mw(Duration now) const;
  bool had_power(Duration now) const;
  /// The power element if it is valid, and otherwise the value.
  const InputHistory& get_power_history(Duration now) const;
  /// Whether the power loss delay is set, and significant power ended in the coincidence window.
  bool has_power_vanished(Duration now) const;
  /// The set delay, or with no power element at least two scans of the value.
  Duration get_power_loss_delay(Duration now) const;
  void update_power_drop(Duration now);
  /// Null once the power has returned, the element is switched off, or the vote has ended.
  const PowerDrop* find_power_drop(Duration now) const;
  Vote get_power_loss_vote(Duration now) const;
  bool has_power_input() const;
  bool is_usable(RelayInput input, Duration now) const;
  bool is_inconsistent(Duration now) const;

  ElementSettings settings_;
  RelayInputSet is_mapped_;
  bool is_sole_relay_;
  bool is_supply_ = false;
  Duration started_at_;
  Duration startup_ends_at_;
  PerRelayInput<InputHistory> histories_;
  PowerHistory power_;
  PowerTrend trend_;
  ScanMeter scans_;
  VoltageDips dips_;
  std::optional<PowerDrop> power_drop_;
  Duration changing_until_{};
  /// The last two readings above the pickup that are some time apart, the older one first.
  std::array<PowerReading, 2> carried_{};
  /// The power before the loss signal was last set, or the highest since. 0 after a vote.
  double signalled_mw_ = 0;
  Duration signalled_at_{};
  Duration run_down_deadline_{};
  /// When the breaker last left an open position in which it had rested.
  std::optional<Duration> open_until_;
  Duration power_reported_at_{};
  /// When the first valid value arrived, after the start or a gap.
  Duration first_value_at_{};
  std::optional<double> operation_count_;
  std::optional<Duration> counted_at_;
  std::optional<Duration> suspended_at_;
  std::optional<Duration> lost_at_;
  /// Changes of the position since it last rested.
  std::uint32_t transition_count_ = 0;
};

}  // namespace ras
