#include <gmock/gmock.h>

#include "tests/support/raw_case_text.hpp"

namespace ras {
namespace {

/// Bus 4 hangs on bus 1 of a ring by branch 3, with the given units and load.
ImportedGrid import_ring_with_spur(std::string_view spur_units, double spur_load_mw,
                                   const ImportOptions& options, std::string_view tap = "0") {
  const TemporaryDirectory directory;
  const std::string text = fmt::format(R"(mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 220 1; 2 2 400 0 0 0 1 1 0 220 1; 3 1 400 0 0 0 1 1 0 220 2;
           4 2 {} 0 0 0 1 1 0 220 2];
mpc.gen = [1 250 0 0 0 1 900 1 900 0; 2 150 0 0 0 1 900 1 900 0; {}];
mpc.branch = [1 2 0 0.1 0 0 0 0 0 0 1; 2 3 0 0.1 0 0 0 0 0 0 1; 3 1 0 0.1 0 0 0 0 0 0 1;
              1 4 0 0.1 0 0 0 0 {} 0 1];)",
                                       spur_load_mw, spur_units, tap);
  return import_case(write_text(directory, "case.m", text), options);
}

bool monitors_spur(const ImportedGrid& grid) {
  return std::ranges::any_of(grid.model.contingencies, [](const Contingency& item) {
    return item.kind == ContingencyKind::line && item.element == 3;
  });
}

constexpr std::string_view two_spur_units = "4 200 0 0 0 1 220 1 220 0; 4 200 0 0 0 1 220 1 220 0";

TEST(CaseContingencies, TheLargestLossIsMonitoredIfItIsARadialInfeed) {
  EXPECT_TRUE(monitors_spur(import_ring_with_spur(two_spur_units, 0, {.contingency_count = 1})));
  EXPECT_TRUE(monitors_spur(import_ring_with_spur(two_spur_units, 0, {}, "1.02")));
}

TEST(CaseContingencies, ARadialLoadAndTheTransformerOfOneUnitAreNoInfeeds) {
  EXPECT_FALSE(monitors_spur(import_ring_with_spur(two_spur_units, 500, {})));
  EXPECT_FALSE(monitors_spur(import_ring_with_spur("4 400 0 0 0 1 440 1 440 0", 0, {}, "1.02")));
}

TEST(CaseContingencies, ARadialInfeedThatIsLeftOutIsNamed) {
  EXPECT_THAT(
      import_ring_with_spur(two_spur_units, 0, {.contingency_count = 0}).notes,
      testing::Contains(testing::ContainsRegex("Warning: .*branch 3 .Bus 1 - Bus 4.: 400.0 MW")));
}

TEST(CaseContingencies, AnExportingInterconnectorIsMonitored) {
  const ImportedGrid grid = import_ring_with_spur("4 -300 0 0 0 1 400 1 400 -400", 0,
                                                  {.overrides = {.interconnector_rows = {3}}});
  EXPECT_EQ(std::ranges::count(grid.model.contingencies, ContingencyKind::interconnector,
                               &Contingency::kind),
            1);
}

}  // namespace
}  // namespace ras
