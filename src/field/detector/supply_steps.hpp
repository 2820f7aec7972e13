#pragma once

// When a supply's change is worth a report, and of how much.
//
// Invariant: the level, which is what the latest report says that the supply delivers, follows the
// measured output. So the steps of a series sum to the power that has really been lost. Each step
// states both of its ends, and a detector continues from the report that the scheme has preferred,
// so two detectors that cut a run-down at different points still give one series.

#include <optional>

#include "field/detector/surplus_watch.hpp"

namespace ras {

/// What the relays say of a supply now, in MW.
struct SupplyOutput {
  double present_mw = 0;
  /// Where the present fall leads within DetectorParameters::forecast_horizon.
  double forecast_mw = 0;
  /// What has flowed for longer than a fault's current, behind a closed breaker.
  double sustained_mw = 0;
  /// The output before the loss signal, once a fall has confirmed that signal.
  std::optional<double> signalled_mw;
  /// The power element is picked up, which shows a return before the value does.
  bool has_current = false;
  /// When that signal was set.
  Duration signalled_at{};
};

struct SupplyStep {
  double from_mw = 0;
  /// Absent if nothing remains.
  std::optional<double> to_mw;

  bool is_rise() const { return to_mw && *to_mw >= from_mw; }
};

/// One series of steps: a run-down, or a loss and its return. Times are monotonic.
class SupplySteps {
 public:
  /// start_mw is the output before the first step. is_measured is false if only another detector's
  /// report shows the fall.
  SupplySteps(double start_mw, double pickup_mw, bool is_measured)
      : start_mw_(start_mw),
        pickup_mw_(pickup_mw),
        level_mw_(start_mw),
        is_measured_(is_measured) {}

  /// Returns the step that is due, if any. Pass it to add_step once it is reported. A rise that
  /// shows no surplus only moves the level.
  std::optional<SupplyStep> find_step(const SupplyOutput& output, Duration now);
  /// A step that this or another detector has reported. One that precedes the latest is ignored.
  void add_step(const SupplyStep& step, Duration time);
  /// The relays have voted for the loss of the whole supply, which ends a run-down.
  void add_vote(Duration now);

  /// Whether a return is waiting for add_frequency. See SurplusWatch.
  bool needs_frequency() const { return surplus_watch_.has_value(); }
  void add_frequency(double deviation_pu, Duration measured_at);
  bool is_return_absorbed() const { return surplus_watch_ && surplus_watch_->is_absorbed(); }

  Duration get_step_time() const { return stepped_at_.value_or(Duration{}); }
  double get_start_mw() const { return start_mw_; }
  double get_level_mw() const { return level_mw_; }
  /// Whether the latest step was a partial loss.
  bool is_falling() const { return is_falling_ && level_mw_ > 0; }
  /// Whether a step has already reported the loss that the relays are still to vote for.
  bool awaits_vote() const { return level_mw_ == 0 && !has_vote_; }
  /// Whether later changes belong to no series, or to a new one.
  bool has_ended(const std::optional<SupplyOutput>& output, Duration now) const;
  /// When find_step is next due without a new reading. Both detectors use the same instants.
  Duration get_deadline(Duration now) const;

 private:
  std::optional<SupplyStep> find_fall(const SupplyOutput& output, Duration now) const;
  std::optional<SupplyStep> find_rise(const SupplyOutput& output, Duration now) const;

  double start_mw_;
  double pickup_mw_;
  double level_mw_;
  /// A value that never showed the fall has frozen, and must not report a return.
  bool is_measured_;
  bool has_vote_ = false;
  std::optional<Duration> stepped_at_;
  bool is_falling_ = true;
  std::optional<SurplusWatch> surplus_watch_;
  /// Since when a rise has been due.
  std::optional<Duration> risen_at_;
  Duration current_seen_at_{};
};

}  // namespace ras
