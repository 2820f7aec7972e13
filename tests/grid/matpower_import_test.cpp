#include <fstream>
#include <regex>
#include <set>

#include "grid/grid_file.hpp"
#include "grid/import/case_import.hpp"
#include "grid/power_flow.hpp"
#include "tests/support/input_errors.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::string_view sample_case = R"(function mpc = sample
% It's a comment; mpc.bus = [ is not code here.
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
  10   3   0  0 0 0 1 1 0 220 1 1.1 0.9;
  200	1  90  0 0 0 1 1 0 220 1 1.1 0.9;  % a comment inside the matrix
% 250  1  99  0 0 0 1 1 0 220 1 1.1 0.9;
  3000 1  30, 0 5 0 1 1 0 220 2 1.1 0.9
  3001 1 -10  0 0 0 1 1 0 110 2 1.1 ...
    0.9;
  3002 1   5  0 0 0 1 1 0 110 2 1.1 0.9;
  4000 4  77  0 0 0 1 1 0 110 2 1.1 0.9;
];
mpc.gen = [
  10   80 0 Inf -Inf 1 100 1 Inf 0;
  200  45 0 Inf -Inf 1 100 1 1e2 0;
  3000 20 0 Inf -Inf 1 100 0 50  0;
];
mpc.branch = [
  10   200  0  0.1  0 20  0   0 0    0 1;
  10   3000 0  0.2  0 100 120 0 0    0 1;
  200  3000 0 -0.02 0 Inf 0   0 0    0 1;
  3000 3001 0  0.1  0 50  0   0 0.95 2 1;
  3001 3002 0  0    0 0   0   0 0    0 1;
  10   3000 0  0.1  0 50  0   0 0    0 0;
];
mpc.bus_name = {'North; 1'; 'O''Neill 100%'; "South"; 'South 110'; 'South 110 B'; 'Spare'};
)";

class MatpowerImportTest : public testing::Test {
 protected:
  ImportedGrid import_text(std::string_view text, const ImportOptions& options = {12, 10}) const {
    const std::filesystem::path path = directory_.get_path() / "sample.m";
    std::ofstream(path) << text;
    return import_case(path, options);
  }

  static std::string edit_sample(const char* pattern, const char* replacement) {
    return std::regex_replace(std::string(sample_case), std::regex(pattern), replacement);
  }

  TemporaryDirectory directory_;
};

TEST_F(MatpowerImportTest, ReadsTheNetwork) {
  const auto [model, notes, has_derived_zones] = import_text(sample_case);
  ASSERT_EQ(model.substations.size(), 4);
  EXPECT_EQ(model.substations[0].name, "Bus 10 North; 1");
  EXPECT_EQ(model.substations[1].name, "Bus 200 O'Neill 100%");
  EXPECT_EQ(model.buses[4].substation, model.buses[2].substation);
  EXPECT_EQ(model.zones.size(), 2);
  EXPECT_EQ(model.branches[1].emergency_rating_mw, 120);
  EXPECT_DOUBLE_EQ(model.branches[3].reactance_pu, 0.095);
  EXPECT_NEAR(model.branches[3].phase_shift_rad, 0.0349, 1e-4);
  EXPECT_FALSE(model.branches[5].is_in_service);
  EXPECT_FALSE(model.generators[2].is_in_service);
  EXPECT_THAT(notes, Contains(HasSubstr("no reactance get 1e-06 pu (1):\n  mpc.branch row 5 ")));
}

TEST_F(MatpowerImportTest, KeepsEachBusLoadAndBalancesTheDispatch) {
  const GridModel model = import_text(sample_case).model;
  EXPECT_EQ(model.feeders.size(), 12);
  std::vector<double> bus_load_mw(model.buses.size());
  for (const Feeder& feeder : model.feeders) {
    bus_load_mw[feeder.bus] += feeder.load_mw;
  }
  EXPECT_THAT(bus_load_mw, testing::Pointwise(testing::DoubleNear(1e-9), {0, 90, 35, -10, 5, 0}));
  EXPECT_NEAR(model.generators[0].output_mw + model.generators[1].output_mw, 120, 1e-9);
  EXPECT_EQ(import_text(sample_case, {1, 1}).model.feeders.size(), 4);
}

TEST_F(MatpowerImportTest, LeavesOutBranchesThatSplitTheGrid) {
  const auto [model, notes, has_derived_zones] = import_text(sample_case);
  EXPECT_THAT(notes, Contains(HasSubstr("only 5 elements")));
  std::set<std::uint32_t> lines;
  for (const Contingency& contingency : model.contingencies) {
    if (contingency.kind == ContingencyKind::line) {
      lines.insert(contingency.element);
    }
  }
  EXPECT_THAT(lines, testing::ElementsAre(0, 1, 2));
}

TEST_F(MatpowerImportTest, KeepsRatingsAndUnitsByDefault) {
  const auto [model, notes, has_derived_zones] = import_text(sample_case);
  EXPECT_EQ(model.branches[0].emergency_rating_mw, 20);
  EXPECT_EQ(model.branches[2].emergency_rating_mw, 0);
  EXPECT_EQ(std::ranges::count(model.generators, true, &Generator::is_interconnector), 0);
  EXPECT_THAT(notes, Contains(HasSubstr("keep their ratings (1):\n  mpc.branch row 1 ")));
  EXPECT_THAT(notes, Contains(HasSubstr("with no rating (2):\n  mpc.branch row 3 ")));
  EXPECT_THAT(notes, Contains(HasSubstr("mpc.gen row 1 (Bus 10 North; 1): inf MW becomes 80")));
}

TEST_F(MatpowerImportTest, AppliesAndListsTheOverrides) {
  const auto [model, notes, has_derived_zones] =
      import_text(sample_case, {.overrides = {60, {2}, true}});
  EXPECT_GT(model.branches[0].emergency_rating_mw, 20);
  EXPECT_THAT(notes, Contains(HasSubstr("O'Neill 100%): 20 becomes ")));
  EXPECT_EQ(model.contingencies[0].kind, ContingencyKind::interconnector);
  EXPECT_EQ(model.generators[1].participation, 0);
  EXPECT_EQ(model.generators[1].inertia_mw_s, 0);
  EXPECT_EQ(model.generators[1].output_mw, 45);
  EXPECT_EQ(model.frequency.security_limit_hz, 59.04);
  EXPECT_EQ(model.frequency.get_first_stage_hz(), 58.56);
  EXPECT_THAT([&] { import_text(sample_case, {.overrides = {.interconnector_rows = {4}}}); },
              throws_input_error("mpc.gen has rows 1 to 3"));
}

TEST_F(MatpowerImportTest, IgnoresPlaceholderRatings) {
  for (const auto& [ratings, expected_mva] : {std::pair{"100 9999 9999", 100},
                                              {"100 130 5000", 130},
                                              {"400 999 0", 400},
                                              {"9900 250 0", 250},
                                              {"9999 9999 0", 0}}) {
    EXPECT_EQ(import_text(edit_sample("100 120 0", ratings)).model.branches[1].emergency_rating_mw,
              expected_mva);
  }
  EXPECT_THAT(import_text(edit_sample("100 120 0", "100 9999 0")).notes,
              Contains(HasSubstr("RATE_B is 9999, beside a rating of 100")));
}

TEST_F(MatpowerImportTest, BalancesADeficitWithinTheUnitsCapacities) {
  const auto [model, notes, has_derived_zones] = import_text(edit_sample("  200  45", "  200  5"));
  EXPECT_NEAR(model.generators[0].output_mw, 80, 1e-9);
  EXPECT_NEAR(model.generators[1].output_mw, 40, 1e-9);
  EXPECT_THAT(notes, Contains(HasSubstr("O'Neill 100%): 5.0 MW becomes 40.0")));
}

TEST_F(MatpowerImportTest, OtherSpellingsGiveTheSameGrid) {
  const std::string expected = format_grid(import_text(sample_case).model);
  for (const std::string& text :
       {edit_sample("\n", "\r\n"), "\xEF\xBB\xBF" + std::string(sample_case),
        edit_sample("mpc", "grid"), edit_sample("mpc.gen =", "%{\nx = 1;\n%}\n\nmpc.gen="),
        std::string(sample_case) + "end"}) {
    EXPECT_EQ(format_grid(import_text(text).model), expected) << text;
  }
}

TEST_F(MatpowerImportTest, NamesTheLineOfBadInput) {
  const std::vector<std::pair<std::string, const char*>> cases = {
      {std::string(sample_case) + "mpc.bus(:, [PD, QD]) = mpc.bus(:, [PD, QD]) / 1e3;",
       "sample.m:29: 'mpc.bus(:' is not part of a literal"},
      {std::string(sample_case) + "\nVbase = 12.66e3;", "conversion of units"},
      {edit_sample("\\];\nmpc.gen", "] / 1e3;\nmpc.gen"), "sample.m:14: '/' is not part"},
      {edit_sample("\\];\nmpc.gen", "\nmpc.gen"), "sample.m:5: the array has no closing ]"},
      {edit_sample("1  90 ", "1  9O "), "sample.m:7: PD (column 3) is '9O'"},
      {edit_sample("1  90 ", "1  NaN "), "sample.m:7: PD (column 3) is 'NaN'"},
      {edit_sample("1  90 ", "1  90,5 "), "sample.m:7: this row of mpc.bus has 14 columns"},
      {edit_sample("  200  45", "  201  45"),
       "sample.m:17: GEN_BUS is 201, which is not in mpc.bus"},
      {edit_sample("  4000 4", "  3002 4"), "sample.m:13: bus 3002 is defined twice"},
      {edit_sample("'2'", "'1'"), "sample.m:3: mpc.version is '1'"},
      {edit_sample("mpc.branch", "mpc.lines"), "mpc.branch is missing"},
      {edit_sample(" 100 1 ", " 100 0 "), "a generator in service"},
      {"", "mpc.baseMVA is missing"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { import_text(test_case.first); }, throws_input_error(test_case.second));
  }
}

TEST(PublicCaseTest, LargeCasesImportAtRatedSize) {
  const char* const directory = std::getenv("RAS_GRID_DIRECTORY");
  if (directory == nullptr) {
    GTEST_SKIP() << "RAS_GRID_DIRECTORY is not set";
  }
  for (const char* name : {"case_ACTIVSg2000.m", "case1354pegase.m"}) {
    for (const bool is_stressed : {false, true}) {
      const GridModel model =
          import_case(std::filesystem::path(directory) / name, {.is_stressed = is_stressed}).model;
      EXPECT_EQ(model.feeders.size(), 6000);
      EXPECT_EQ(model.contingencies.size(), 300);
      const PowerFlow base(model, Topology(model));
      const std::vector<double> load_mw = get_nominal_loads(model);
      const auto compute_loading_percent = [&](const Topology& topology) {
        return compute_max_loading_percent(model, base.with_topology(topology)
                                                      .solve(load_mw, get_nominal_setpoints(model))
                                                      .branch_flow_mw);
      };
      EXPECT_LT(compute_loading_percent(base.get_topology()), is_stressed ? 96 : 115) << name;
      const auto overload_count =
          std::ranges::count_if(model.contingencies, [&](const auto& contingency) {
            Topology topology = base.get_topology();
            topology.set_in_service(contingency, false);
            return compute_loading_percent(topology) > 100;
          });
      EXPECT_GE(overload_count, is_stressed ? 250 : 1) << name;
    }
  }
}

TEST_F(MatpowerImportTest, DcLineHasTheCapacityOfItsLimitsAndIsNoContingencyWithinAnIsland) {
  const ImportedGrid grid = import_text(std::string(sample_case) +
                                        "mpc.dcline = [10 200 1 5 5 0 0 1 1 -70 60 0 0 0 0 0 0];");
  ASSERT_THAT(grid.model.embedded_dc_terminals, testing::ElementsAre(3, 4));
  EXPECT_EQ(grid.model.generators[3].capacity_mw, 70);
  EXPECT_EQ(grid.model.generators[4].capacity_mw, 70);
  EXPECT_EQ(std::ranges::count(grid.model.contingencies, ContingencyKind::interconnector,
                               &Contingency::kind),
            0);
}

TEST_F(MatpowerImportTest, NamesALoadBusThatChangesItsZone) {
  EXPECT_THAT(import_text(edit_sample("5  0 0 0 1 1 0 110 2", "5 0 0 0 1 1 0 110 1")).notes,
              Contains(HasSubstr("Bus 3002 South 110 B: Zone 1 becomes Zone 2")));
}

}  // namespace
}  // namespace ras
