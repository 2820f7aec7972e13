#pragma once

#include <fmt/core.h>

#include "grid/ac_data.hpp"
#include "grid/grid_model.hpp"

namespace ras {

struct LoadPocket {
  /// Of each circuit.
  double rating_mva = 1000;
  double reactance_pu = 0.02;
  double resistance_pu = 0;
  double load_mvar = 0;
  /// The load at the strong bus, which sets the size of the system.
  double other_load_mw = 4000;
  std::size_t circuit_count = 2;
};

/// A strong bus supplies 200 MW on 40 feeders at bus 1, over parallel circuits. The only
/// contingency is the loss of the first.
inline GridModel make_load_pocket(const LoadPocket& pocket) {
  const double total_mw = pocket.other_load_mw + 200;
  GridModel model{.zones = {{"zone"}},
                  .substations = {{"plant", 0}, {"town", 0}},
                  .buses = {{0}, {1}},
                  .branches = std::vector<Branch>(
                      pocket.circuit_count, {0, 1, pocket.reactance_pu, 0, pocket.rating_mva}),
                  .generators = {{0, total_mw, 1.5 * total_mw, 1, 6 * total_mw}},
                  .feeders = {{"works", 0, pocket.other_load_mw, true}},
                  .contingencies = {{"circuit 1", ContingencyKind::line, 0, 0}},
                  .detector_sites = {0}};
  for (int number = 1; number <= 40; ++number) {
    model.feeders.push_back({fmt::format("F{}", number), 1, 5});
  }
  model.ac = std::make_shared<AcData>(
      AcData{.buses = {{pocket.other_load_mw}, {200, pocket.load_mvar}},
             .branches = std::vector<AcBranch>(pocket.circuit_count, {pocket.resistance_pu}),
             .generators = {{1, -1000, 1000}}});
  return model;
}

/// The pocket keeps its voltage on two of three circuits, but not on one. Two are contingencies.
inline GridModel make_weak_pair_pocket() {
  GridModel model = make_load_pocket({.reactance_pu = 0.12, .load_mvar = 80, .circuit_count = 3});
  model.contingencies.push_back({"circuit 2", ContingencyKind::line, 1, 0});
  return model;
}

/// One circuit carries the load's 200 MW, but not its 224 MVA.
inline constexpr LoadPocket reactive_overload{.rating_mva = 210, .load_mvar = 100};

}  // namespace ras
