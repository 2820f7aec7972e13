#pragma once

// Whole feeders for an amount that an operator has requested.

#include <span>

#include "arming/estimation/grid_snapshot.hpp"
#include "arming/types/settings.hpp"

namespace ras {

/// Candidates have equal ranks if they are equally trusted and their zones have equal priority.
std::vector<std::size_t> rank_candidates(const GridModel& model, const Settings& settings,
                                         const GridSnapshot& state,
                                         std::span<const FeederId> candidates);

double sum_feeder_loads(std::span<const double> feeder_mw, std::span<const FeederId> feeders);

/// The candidates whose load reaches amount_mw with the smallest excess that a bounded search
/// finds, or all of them if it cannot be reached. ranks, which is parallel to candidates and
/// ascending, is their priority: a rank is used only if every lower one is used completely.
std::vector<FeederId> select_closest_fit(std::span<const double> feeder_mw,
                                         std::span<const FeederId> candidates,
                                         std::span<const std::size_t> ranks, double amount_mw);

/// select_closest_fit, without its last feeder if the excess is over both tolerance_mw and half of
/// that feeder's load.
std::vector<FeederId> select_nearest_fit(std::span<const double> feeder_mw,
                                         std::span<const FeederId> candidates,
                                         std::span<const std::size_t> ranks, double amount_mw,
                                         double tolerance_mw);

}  // namespace ras
