#include <gtest/gtest.h>

#include "controller/tables/telemetry_coverage.hpp"

namespace ras {
namespace {

TEST(EmsCoverage, HearingAFewNodesOutweighsHearingTheEms) {
  GridModel model{.substations = std::vector<Substation>(300, {.is_ems_only = true})};
  model.substations[0].is_ems_only = false;
  EXPECT_EQ(compute_coverage(model, [](SubstationId id) { return id == 0; }), 200);
  EXPECT_EQ(compute_coverage(model, [](SubstationId id) { return id != 0; }), 100);
}

}  // namespace
}  // namespace ras
