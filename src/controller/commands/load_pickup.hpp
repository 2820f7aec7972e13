#pragma once

// Restored load lowers the frequency as a loss of supply does. So a restoration closes in steps,
// each as large as the measured frequency allows.

#include "controller/types/context.hpp"

namespace ras {

/// Adds to the snapshot, as a recent loss, the reclosed load that its frequency cannot show yet.
/// possible_closes has the latest time at which each of its feeders can have closed unseen, and
/// load_mw is by feeder. With is_step_pending, meters that have not moved since a close may be
/// frozen, and do not show it; the ledger then also supplies the closes from before a restart.
void add_recent_pickup(
    const ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Clock>& context,
    const std::map<FeederId, TimePoint>& possible_closes, std::span<const double> load_mw,
    bool is_step_pending, GridSnapshot& snapshot);

/// The pickup that one feeder may have in a step of its own, once the frequency has recovered.
double compute_max_feeder_pickup_mw(const GridModel& model, GridSnapshot snapshot);

/// Returns those candidates that can close together, in ascending order, and adds their load to
/// the snapshot as a recent loss. A candidate of max_feeder_mw or more is a forced one: it closes
/// alone, once the frequency has settled.
std::vector<FeederId> select_pickup_step(const TelemetryContext& context,
                                         std::vector<FeederId> candidates,
                                         std::span<const double> load_mw, double max_feeder_mw,
                                         GridSnapshot& snapshot);

}  // namespace ras
