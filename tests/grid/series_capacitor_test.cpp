#include <gtest/gtest.h>

#include "base/errors.hpp"
#include "grid/network_factors.hpp"

namespace ras {
namespace {

/// Buses 0 and 3 are joined by a mesh of 0.05 pu in all, and by a line with a midpoint capacitor.
GridModel make_compensated_grid(double capacitor_pu) {
  return {.buses = std::vector<Bus>(6),
          .branches = {{0, 1, 0.05},
                       {1, 2, -capacitor_pu},
                       {2, 3, 0.05},
                       {0, 3, 0.1},
                       {0, 4, 0.1},
                       {0, 5, 0.1},
                       {3, 4, 0.1},
                       {3, 5, 0.1},
                       {4, 5, 0.1}}};
}

TEST(SeriesCapacitor, ZeroOrTinyPivotIsSolvedAccurately) {
  for (const double capacitor_pu : {0.04, 0.05, 0.05 + 1e-15, 0.05 + 1e-9, 0.0500001}) {
    const GridModel model = make_compensated_grid(capacitor_pu);
    const NetworkFactors factors(model, std::vector<bool>(model.branches.size(), true));
    const double line_mw = 100 * 0.05 / (0.05 + 0.1 - capacitor_pu);
    std::vector<double> angles = {100, 0, 0, -100, 0, 0};
    factors.solve_angles(angles);
    EXPECT_NEAR((angles[0] - angles[1]) / 0.05, line_mw, 1e-6) << capacitor_pu;
    NetworkFactors::AngleBlock block;
    const std::vector<BusInjection> transfer = {{0, 100}, {3, -100}};
    factors.solve_block({&transfer, 1}, block);
    EXPECT_NEAR((block(0, 2) - block(0, 1)) / capacitor_pu, line_mw, 0.01) << capacitor_pu;
  }
}

TEST(SeriesCapacitor, SingularNetworkIsRefused) {
  const GridModel model{.buses = std::vector<Bus>(2), .branches = {{0, 1, 0.05}, {0, 1, -0.05}}};
  EXPECT_THROW(NetworkFactors(model, {true, true}), InputError);
}

}  // namespace
}  // namespace ras
