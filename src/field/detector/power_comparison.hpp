#pragma once

// Why one detector's wrong analogue value changes no shed.
//
// Invariant: while a second source is heard, a report carries only a power that two sources
// support. The sources are this detector, its partner and the substation's meter. The last value
// on which two of them agreed, or else the table, stands in for a meter that no controller relays.
//
// A substation acts on the first report, so the comparison is made beforehand: each detector tells
// its partner what it would report now. The one that has less support reports the other's value.
// Both reports are then right, whichever arrives first. A real change reaches both detectors, and
// is supported one network delay later.
//
// Both read the same relay messages. So a value that stays exactly the same while the other keeps
// changing has frozen, and has no support, however near it is to the last common value.
//
// A detector that hears no partner reports its own value. If another source disputes that value,
// or none has been heard since the start, the report yields to one that the partner may still send.

#include <optional>

#include "base/time.hpp"
#include "scheme/protocol/power_reading.hpp"

namespace ras {

/// See VotedLoss. pre_fault_mw is the value that is compared, since no fault depresses it.
struct ElementPower {
  double power_mw = 0;
  double pre_fault_mw = 0;
};

struct PowerChoice {
  /// If false, the detector's own value stands, or its lack of one.
  bool is_replaced = false;
  /// The replacement; absent if no value has support.
  std::optional<ElementPower> power;
  /// See yields_to_partner.
  bool is_disputed = false;
};

/// Compares the sources of one element's power. Times are monotonic. No call allocates.
class PowerComparison {
 public:
  explicit PowerComparison(double pickup_mw) : pickup_mw_(pickup_mw) {}

  /// power is absent while the element is out of service, or the relays give no value.
  void set_own_power(std::optional<ElementPower> power, Duration now);
  void add_partner_reading(const PowerReading& reading, Duration now);
  void add_meter_reading(double power_mw, Duration now);
  /// What the newest table assumes, if anything.
  void set_table_power(std::optional<double> power_mw) {
    has_table_ = true;
    table_mw_ = power_mw;
  }

  /// For a loss now, of which the detector's own relays give the power own.
  PowerChoice choose_power(std::optional<ElementPower> own, Duration now) const;
  /// The power before that loss by a source other than the chosen one. A meter that contradicts
  /// both detectors bounds it, since those share their relays.
  std::optional<double> find_witness_mw(const PowerChoice& choice, Duration now) const;
  /// Whether the meter has measured no power while the own value has stayed at a higher one.
  bool is_metered_idle(Duration now) const;
  const std::optional<ElementPower>& get_own_power() const { return own_; }
  PowerStanding get_standing() const { return standing_; }
  /// Whether the values differ by no more than those of two working detectors.
  bool are_agreeing(double first_mw, double second_mw) const;
  /// The same for a detector and a meter.
  bool matches_meter(double power_mw, double meter_mw) const;

  /// How soon after the last reading to the partner the next one is due.
  Duration get_send_interval(Duration now) const;
  /// Returns the reading for the partner, if there is one, and takes it as sent.
  std::optional<PowerReading> take_reading(ContingencyId contingency);

 private:
  struct Partner {
    ElementPower power;
    PowerStanding standing = PowerStanding::unverified;
    Duration received_at{};
  };

  /// The changes of one side's value since the other's last changed. Both read the same relays.
  struct Changes {
    int count = 0;
    Duration counted_at{};

    void add_change(Duration now);
    bool are_unanswered(Duration now) const;
  };

  /// Null unless the partner's reading is current.
  const Partner* find_partner(Duration now) const;
  std::optional<double> find_meter_mw(Duration now) const;
  /// Whether the own value has frozen (true) or the partner's has (false), if no meter can decide.
  std::optional<bool> find_frozen_side(Duration now) const;
  /// Whether the partner's reading, which differs from own_mw, has better support. Absent if
  /// neither has any.
  std::optional<bool> is_partner_preferred(double own_mw, const Partner& partner,
                                           Duration now) const;
  PowerChoice choose_without_partner(std::optional<ElementPower> own, Duration now) const;
  void verify_own_power();

  double pickup_mw_;
  PowerStanding standing_ = PowerStanding::unverified;
  std::optional<ElementPower> own_;
  /// The own value when it last moved by more than two detectors may differ, and that time.
  std::optional<double> moved_to_mw_;
  Duration moved_at_{};
  /// False while moved_to_mw_ is the first value of this run.
  bool has_moved_ = false;
  std::optional<PowerReading> sent_;
  /// The last value that had support. It is valid while standing_ is verified.
  double supported_mw_ = 0;
  std::optional<Partner> partner_;
  std::optional<double> meter_mw_;
  Duration meter_received_at_{};
  /// The meter's reading came after the own value had settled.
  bool is_meter_settled_ = false;
  Changes own_changes_;
  Changes partner_changes_;
  bool has_table_ = false;
  std::optional<double> table_mw_;
};

}  // namespace ras
