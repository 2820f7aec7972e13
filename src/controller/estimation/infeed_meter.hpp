#pragma once

#include <deque>

#include "controller/estimation/area_balance.hpp"
#include "controller/types/opening.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

/// Decides from the balance of each silent area how much of its targets' load is still connected.
class InfeedMeter {
 public:
  using Context = ContextOf<uses::State, uses::Estimator, uses::Telemetry>;

  explicit InfeedMeter(const Context& context)
      : context_(context), balancer_(std::in_place, context) {}

  /// Call after the context's model has changed.
  void adopt_model();
  /// Keeps a few seconds of baselines.
  void advance(TimePoint now);

  /// suspects are the shed's feeders that are not known to be open or to have failed. Returns for
  /// each the share of its load that successive scans show to be still connected. Call it more
  /// often than the substations scan.
  std::map<FeederId, double> measure_connected_shares(const CommandedShed& shed,
                                                      std::span<const FeederId> suspects,
                                                      TimePoint now);
  /// Whether those calls have shown, at or after the time, that the feeder's area has shed.
  bool is_shown_shed(FeederId feeder, TimePoint since) const;
  /// The share of its load that they have shown to be connected since the time; 0 if they have not.
  double get_connected_share(FeederId feeder, TimePoint since) const;

 private:
  /// What one area's balance gives for its suspects.
  struct Scan {
    /// Of their load: what is connected, which errors can take beyond 0 and 1, and the errors.
    double share = 0;
    double noise_share = 0;
    double error_share = 0;
    /// Of the oldest reading.
    TimePoint measured_at{};
    TimePoint taken_at{};
  };

  struct Verdict {
    double share = 0;
    TimePoint reached_at{};
    /// The latest, oldest first.
    std::vector<Scan> scans;
  };

  /// The newest baseline from before the time; null if there is none.
  const GridReadings* find_baseline(TimePoint before) const;
  /// The size of the load's change beyond ordinary drift, as a fraction.
  double estimate_load_step(const ReadingComparison& comparison) const;
  /// The conclusive results.
  std::map<FeederId, Scan> measure_areas(const ReadingComparison& comparison,
                                         std::span<const FeederId> suspects) const;
  /// A verdict needs a scan from expired_at on, and one that was taken before that was measured.
  void update_verdict(Verdict& verdict, const Scan& scan, TimePoint expired_at) const;

  Context context_;
  /// Always present. A change of the model replaces it.
  std::optional<AreaBalancer> balancer_;
  std::deque<GridReadings> baselines_;
  std::map<FeederId, Verdict> verdicts_;
  RateLimit sampling_{timing::telemetry_period / 2};
};

}  // namespace ras
