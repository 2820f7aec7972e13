// The same grid, as different tools write it.

#include <fmt/format.h>

#include <fstream>

#include "grid/frequency_response.hpp"
#include "grid/import/case_import.hpp"
#include "tests/support/input_errors.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras {
namespace {

/// An import at bus 1 supplies buses 2 and 3, which has a unit.
struct ThreeBusCase {
  std::string middle_kv = "220";
  /// MBASE, GEN_STATUS, PMAX and PMIN.
  std::string unit_limits = "800 1 800 0";
  std::string charging = "0";
  std::string tap_and_shift = "0 0";
  std::string first_line_status = "1";
  std::string suffix;

  GridModel import_model() const {
    const TemporaryDirectory directory;
    const std::filesystem::path path = directory.get_path() / "case.m";
    std::ofstream(path) << fmt::format(R"(mpc.baseMVA = 100;
mpc.bus = [1 2 0 0 0 0 1 1 0 220 1; 2 1 300 0 0 0 1 1 0 {0} 1; 3 3 400 0 0 0 1 1 0 220 2];
mpc.gen = [1 300 0 0 0 1 320 1 320 0; 3 400 0 0 0 1 {1}];
mpc.branch = [1 2 0 0.1 {2} 350 0 0 {3} {4}; 2 3 0 0.1 {2} 400 0 0 {3} 1];
{5})",
                                       middle_kv, unit_limits, charging, tap_and_shift,
                                       first_line_status, suffix);
    return import_case(path, {.feeder_count = 10}).model;
  }
};

TEST(CaseConventions, LinesWithATapRatioSeparateSubstations) {
  for (const ThreeBusCase& source :
       {ThreeBusCase{.tap_and_shift = "1 0"},
        ThreeBusCase{.charging = "0.02", .tap_and_shift = "0.978 0"},
        ThreeBusCase{.middle_kv = "225", .charging = "0.02", .tap_and_shift = "1 0"}}) {
    const GridModel model = source.import_model();
    EXPECT_EQ(model.substations.size(), 3) << source.tap_and_shift;
    EXPECT_EQ(model.zones.size(), 2) << source.tap_and_shift;
  }
}

TEST(CaseConventions, ATransformerWithARatioOfOneJoinsItsBuses) {
  const ThreeBusCase source{.middle_kv = "110", .tap_and_shift = "1 0"};
  EXPECT_EQ(source.import_model().substations.size(), 1);
}

TEST(CaseConventions, OneVoltageLevelWithoutAnyLineIsRefused) {
  EXPECT_THAT([] { ThreeBusCase{.tap_and_shift = "0.98 0"}.import_model(); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("join 3 buses")));
}

TEST(CaseConventions, APlaceholderIsNeitherCapacityNorInertia) {
  const Generator expected = ThreeBusCase{}.import_model().generators[1];
  for (const char* limits :
       {"9999 -9999", "99999 0", "9900 0", "1e4 0", "Inf -Inf", "999 -999", "9999.9 0", "5000 0"}) {
    const Generator with_base =
        ThreeBusCase{.unit_limits = fmt::format("800 1 {}", limits)}.import_model().generators[1];
    EXPECT_EQ(with_base.capacity_mw, expected.capacity_mw) << limits;
    EXPECT_EQ(with_base.inertia_mw_s, expected.inertia_mw_s) << limits;
    for (const char* base : {"100", "0", "9999"}) {
      const ThreeBusCase source{.unit_limits = fmt::format("{} 1 {}", base, limits)};
      EXPECT_NEAR(source.import_model().generators[1].capacity_mw, 400, 1e-6) << base << limits;
    }
  }
}

TEST(CaseConventions, ALargeUnitKeepsItsCapacity) {
  EXPECT_EQ(ThreeBusCase{.unit_limits = "100 1 1300 0"}.import_model().generators[1].capacity_mw,
            1300);
  EXPECT_EQ(ThreeBusCase{.unit_limits = "1110 1 999 0"}.import_model().generators[1].capacity_mw,
            999);
}

TEST(CaseConventions, ADcLineDeliversItsScheduleLessItsLosses) {
  for (const char* stated_mw : {"0", "300", "292"}) {
    const GridModel model =
        ThreeBusCase{
            .first_line_status = "0",
            .suffix = fmt::format("mpc.dcline = [1 2 1 300 {} 0 0 1 1 -9999 9999 0 0 0 0 2 0.02];",
                                  stated_mw)}
            .import_model();
    EXPECT_NEAR(model.generators[3].output_mw, 292, 1e-6) << stated_mw;
    EXPECT_LE(model.generators[3].capacity_mw, 300);
    EXPECT_THAT(model.contingencies,
                testing::Contains(testing::AllOf(
                    testing::Field(&Contingency::kind, ContingencyKind::interconnector),
                    testing::Field(&Contingency::element, 3))));
  }
}

TEST(CaseConventions, NamesAreUtf8WithoutPadding) {
  const ThreeBusCase source{.suffix = "% S\xDC\x44\nmpc.bus_name = {'NORD  '; 'SÜD   '; '  '};"};
  const GridModel model = source.import_model();
  EXPECT_EQ(model.substations[1].name, "Bus 2 SÜD");
  EXPECT_EQ(model.substations[2].name, "Bus 3");
  EXPECT_THAT(
      [] { ThreeBusCase{.suffix = "mpc.bus_name = {'A'\n'S\xDC\x44'; 'C'};"}.import_model(); },
      testing::ThrowsMessage<InputError>(
          testing::HasSubstr("case.m:6: the name in mpc.bus_name is not UTF-8")));
}

TEST(CaseConventions, UnknownGovernorsDoNotSlowTheFirstSecondOfAFall) {
  GridModel model = ThreeBusCase{}.import_model();
  model.frequency.droop_pu = 0.05;
  FrequencyResponse response = compute_frequency_response(model, Topology(model), 700);
  const double drop_hz = advance_frequency(response, {}, 50, 1s).drop_hz;
  response.governor_scale = 0;
  EXPECT_GT(drop_hz, 0.95 * advance_frequency(response, {}, 50, 1s).drop_hz);
}

}  // namespace
}  // namespace ras
