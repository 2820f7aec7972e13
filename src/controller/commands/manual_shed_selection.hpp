#pragma once

// Which feeders a manual shed opens. The preview and the leader's decision both use this.

#include "controller/state/history.hpp"

namespace ras {

struct GridSnapshot;

/// The candidates whose load reaches amount_mw with the smallest excess that a bounded search
/// finds, or all of them if it cannot be reached. ranks, which is parallel to candidates and
/// ascending, is their priority: a rank is used only if every lower one is used completely.
std::vector<FeederId> select_closest_fit(std::span<const double> feeder_mw,
                                         std::span<const FeederId> candidates,
                                         std::span<const std::size_t> ranks, double amount_mw);

/// The feeders in ascending order and their load, or a refusal. In state, is_sheddable marks the
/// feeders that an order can reach.
CommandResult select_manual_shed(const GridModel& model, const Settings& settings,
                                 const StoredTable& active, const GridSnapshot& state,
                                 const ShedManually& shed);

}  // namespace ras
