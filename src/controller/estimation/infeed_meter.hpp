#pragma once

#include <deque>

#include "controller/estimation/area_balance.hpp"
#include "controller/estimation/opening.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

/// Decides from the balance of each silent area how much of its targets' load is still connected.
class InfeedMeter {
 public:
  explicit InfeedMeter(const ControllerContext& context) : context_(context), balancer_(context) {}

  /// Call after the context's model has changed.
  void adopt_model();
  /// Keeps a few seconds of baselines.
  void advance(TimePoint now);

  /// suspects are the shed's feeders in OpeningState::unknown. Returns for each the share of its
  /// load that is shown to be still connected. Call once in each check. With keeps_verdicts, the
  /// last result stands once the shed is older than every baseline.
  std::map<FeederId, double> measure_connected_shares(const CommandedShed& shed,
                                                      std::span<const FeederId> suspects,
                                                      bool keeps_verdicts, TimePoint now);
  /// Checks must be more than the longest delay of the WAN apart.
  void start_check() { previous_shares_ = std::exchange(shares_, {}); }

 private:
  struct Verdict {
    double share = 0;
    TimePoint reached_at{};
  };

  /// The newest baseline from before the time; null if there is none.
  const GridReadings* find_baseline(TimePoint before) const;
  /// The size of the load's change beyond ordinary drift, as a fraction.
  double estimate_load_step(const ReadingComparison& comparison) const;
  /// Adds the conclusive results to shares_.
  void measure_areas(const ReadingComparison& comparison, std::span<const FeederId> suspects);

  const ControllerContext& context_;
  AreaBalancer balancer_;
  std::deque<GridReadings> baselines_;
  std::map<FeederId, double> shares_;
  std::map<FeederId, double> previous_shares_;
  std::map<FeederId, Verdict> verdicts_;
  RateLimit sampling_{timing::telemetry_period / 2};
};

}  // namespace ras
