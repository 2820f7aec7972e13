#include "controller/commands/pickup_bounds.hpp"

#include <cmath>

#include "base/time_units.hpp"
#include "controller/commands/command_parameters.hpp"
#include "controller/estimation/state_estimator.hpp"

namespace ras {
namespace {

constexpr double max_cold_load_factor = 3;

}  // namespace

double compute_cold_load_factor(Duration outage) {
  const double relative_outage =
      std::max(0.0, to_seconds(outage)) / to_seconds(CommandParameters::diversity_time_constant);
  return max_cold_load_factor - (max_cold_load_factor - 1) * std::exp(-relative_outage);
}

void PickupBounds::record_loads(const EstimateContext& context, const GridSnapshot& snapshot) {
  if (std::chrono::abs(snapshot.time - period_started_at_) >= CommandParameters::peak_period) {
    previous_peak_mw_ = std::exchange(peak_mw_, {});
    period_started_at_ = snapshot.time;
  }
  peak_mw_.resize(snapshot.feeders.size());
  previous_peak_mw_.resize(peak_mw_.size());
  for (FeederId feeder = 0; feeder < peak_mw_.size(); ++feeder) {
    const PointState& state = snapshot.feeders[feeder];
    if (state.is_closed && state.is_trusted && state.mw > peak_mw_[feeder]) {
      const TimePoint reclosed_at = context.estimator.breakers.get_reclose_time(feeder);
      if (reclosed_at == TimePoint{} ||
          snapshot.time > reclosed_at + CommandParameters::max_pickup_duration) {
        peak_mw_[feeder] = state.mw;
      }
    }
  }
}

void PickupBounds::raise_to_bounds(const StateContext& context, const GridSnapshot& snapshot,
                                   std::span<double> load_mw) const {
  for (const auto& [feeder, entry] : context.state.get_ledger().get_entries()) {
    const PointState& state = snapshot.feeders[feeder];
    double recorded_mw = std::max(peak_mw_.at(feeder), previous_peak_mw_.at(feeder));
    // The load of a feeder that has closed includes its pickup already.
    if (!state.is_closed) {
      recorded_mw = std::max({recorded_mw, double{state.max_mw}, load_mw[feeder]});
    }
    const Duration outage = (entry.is_shed() ? snapshot.time : entry.closed_at) - entry.opened_at;
    load_mw[feeder] = std::max(load_mw[feeder], recorded_mw * compute_cold_load_factor(outage));
  }
}

}  // namespace ras
