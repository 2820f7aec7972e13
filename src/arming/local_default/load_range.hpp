#pragma once

#include "arming/estimation/operating_point.hpp"
#include "arming/network/radial_losses.hpp"
#include "arming/optimization/default_entry.hpp"
#include "arming/types/settings.hpp"

namespace ras {

/// The intact grid at one level of load.
struct StudiedLoad {
  GridSnapshot snapshot;
  OperatingPoint point;
  FlowSolution solution;
  RadialLines radial_lines;
  std::vector<std::int32_t> feeder_kw;
  /// By contingency: the event that its element's loss causes, as if it were armed.
  std::vector<DefaultLoss> losses;

  std::vector<FeederId> get_entry(const LocalDefault& local_default,
                                  std::span<const ContingencyId> contingencies) const;
  double compute_load_mw(std::span<const FeederId> feeders) const;
  /// Without the feeders that the contingencies separate from the main island.
  double compute_main_island_mw(const GridModel& model,
                                std::span<const ContingencyId> contingencies,
                                std::vector<FeederId> feeders) const;
  /// The lowest frequency after the contingencies, with shed_mw shed at the deadline.
  double compute_nadir_hz(const GridModel& model, std::span<const ContingencyId> contingencies,
                          double shed_mw) const;
};

StudiedLoad solve_studied_load(const GridModel& model, const PowerFlow& intact,
                               const GridSnapshot& snapshot);

/// level_count levels at equal steps from light to peak load. Requires level_count >= 2.
std::vector<StudiedLoad> solve_load_range(const GridModel& model, const Settings& settings,
                                          std::size_t level_count);

}  // namespace ras
