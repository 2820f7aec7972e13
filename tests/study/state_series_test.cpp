#include "sim/study/study_report.hpp"
#include "tests/support/input_errors.hpp"
#include "tests/support/known_bugs.hpp"
#include "tests/support/raw_case_text.hpp"

namespace ras::study {
namespace {

using testing::ElementsAre;
using testing::FloatNear;
using testing::HasSubstr;
using testing::Not;
using testing::Pointwise;

/// Units of 200 and 100 MW at buses 10 and 20. Loads of 100 MW at bus 20, in zone HILLS, and of 150
/// and 50 MW at bus 30, in zone COAST.
class Study : public testing::Test {
 protected:
  StateSeries load_series(const std::vector<std::string>& texts) {
    SeriesFiles files;
    for (const std::string& text : texts) {
      files.paths.push_back(write_text(directory, fmt::format("{}.csv", files.paths.size()), text));
    }
    TargetIndex targets(
        grid, load_areas(write_text(directory, "areas.csv", "Bus ID,Area\n10,1\n20,20\n30,20\n"),
                         "UTF-8", grid));
    targets.load_unit_names(
        write_text(directory, "units.csv", "GEN UID,Bus ID,PMax MW\nWind,20,200\nOther,20,200\n"),
        "UTF-8");
    return {grid, targets, files};
  }

  /// The feeders' MW, and then the units'.
  static std::vector<float> list_values_mw(const GridState& state) {
    std::vector<float> values_mw;
    for (const auto* const points : {&state.snapshot.feeders, &state.snapshot.generators}) {
      std::ranges::transform(*points, std::back_inserter(values_mw), &PointState::mw);
    }
    return values_mw;
  }

  static auto has_values_mw(const std::vector<float>& expected) {
    return Pointwise(FloatNear(0.01F), expected);
  }

  void expect_error(const std::vector<std::string>& texts, const std::string& message) {
    EXPECT_THAT([&] { load_series(texts); }, throws_input_error(message));
  }

  std::vector<Corridor> read_corridors(const std::string& rows) {
    return load_corridors(
        write_text(directory, "corridors.csv", "corridor,from_bus,to_bus,circuit\n" + rows),
        "UTF-8", grid);
  }

  TemporaryDirectory directory;
  GridModel grid = import_raw(RawCaseText());
};

TEST_F(Study, FilesAreJoinedByTimeAndANarrowerLoadIsPartOfAWiderOne) {
  const StateSeries series =
      load_series({"time;Load (MW);coast\n2020-01-01 00:30;400;300\n2020-01-01 00:00;150,5;100\n",
                   "time,wind\n2020-01-01 00:00,0\n2020-01-01 00:30,180\n"});
  EXPECT_EQ(series.get_step_h(), 0.5);
  EXPECT_THAT(list_values_mw(series.make_state(0)), has_values_mw({50.5, 75, 25, 150.5, 0}));
  EXPECT_FALSE(series.make_state(0).snapshot.generators[1].is_closed);
  EXPECT_THAT(list_values_mw(series.make_state(1)), has_values_mw({100, 225, 75, 220, 180}));
}

TEST_F(Study, ThousandsSeparatorsAreReadOnlyWhereTheyAreUnambiguous) {
  for (const std::string cell : {"1,200.5", "1.200,5", "1 200,5", "1\u00A0200.5"}) {
    EXPECT_NEAR(load_series({"hour;load\n1;" + cell}).make_state(0).load_mw, 1200.5, 0.01) << cell;
  }
  expect_error({"hour;load\n1;1,200.5\n2;1,200"}, "'1,200', which is ambiguous");
}

TEST_F(Study, StatedOutputsGiveWayOnlyWhenTheOtherUnitsCannotBalance) {
  const StateSeries series = load_series({"hour,area 20,20_G1\n1,150,200\n2,570,150\n3,630,150\n"});
  EXPECT_THAT(list_values_mw(series.make_state(0)), has_values_mw({50, 75, 25, 0, 150}));
  EXPECT_NEAR(series.make_state(0).curtailed_mw, 50, 0.01);
  EXPECT_NEAR(series.make_state(1).curtailed_mw, -20, 0.01);
  EXPECT_NEAR(series.make_state(2).unserved_mw, 30, 0.01);
}

TEST_F(Study, BadColumnsAndRowsAreRefusedWithTheirLocation) {
  expect_error({"hour,20\n1,100\n"}, "ambiguous; rename it to 'area 20' or to 'bus 20'");
  expect_error({"hour,load (kW)\n1,100\n"}, "0.csv: the column 'load (kW)' names no");
  expect_error({"hour,Other\n1,100\n"}, "units.csv:3, which matches no unit");
  expect_error({"hour,wind\n1,100000\n"}, "0.csv:2: the column 'wind' is '100000'");
  expect_error({"hour,wind,load\n1,,300\n"}, "0.csv:2: the column 'wind' is empty");
  expect_error({"hour,wind,20_G1\n1,1,1\n"}, "state the same unit");
  expect_error({"hour,load,coast\n1,100,200\n"}, "its parts add up to 200.0 MW");
  expect_error({"hour,load\n1,300\n1,300\n"}, "0.csv:3: the time hour 1 is on line 2 too");
  expect_error({"hour,load\n1,300\n2,300\n", "hour,wind\n1,0\n"},
               "1.csv: no row has the time hour 2");
}

TEST_F(Study, ALoadInGigawattsOrPerUnitIsRefused) {
  expect_error({"hour,load\n1,0.25\n2,0.3\n"},
               "0.csv: the highest total load is 0.3 MW, and the grid's is 300 MW");
  expect_error({"hour,hills,coast\n1,0.8,1\n"}, "the highest total load is 1.8 MW");
  EXPECT_NEAR(load_series({"hour,load\n1,0.3\n2,300\n"}).make_state(0).load_mw, 0.3, 0.01);
  EXPECT_NEAR(load_series({"hour,coast\n1,0.2\n"}).make_state(0).load_mw, 100.2, 0.01);
}

TEST_F(Study, AnUnknownImportAreaIsRefusedWithTheNamesOfTheZones) {
  EXPECT_THAT([&] { find_area_buses(grid, {}, "1"); }, throws_input_error("'COAST'"));
}

TEST_F(Study, ACorridorHasTheDirectionOfItsRowsAndMustSeparateTheGrid) {
  EXPECT_THAT(read_corridors("Out,30,10,1\nOut,30,10,B\nout,30,20,\n").at(0).is_importing,
              ElementsAre(true, true, false));
  EXPECT_THAT([&] { read_corridors("In,10,30,1\nIn,10,30,B\n"); },
              throws_input_error("corridors.csv:2"));
}

TEST_F(Study, TheSchemeRaisesTheImportOverADoubleCircuit) {
  RawCaseText source;
  source.sections["BUS"] = "10,'<b>NORTH',220,3,1,1,1,1,0\n30,'CITY',220,2,1,2,1,1,0\n";
  source.sections["LOAD"] = "10,'1',1,1,1,5000,0\n";
  for (int load = 0; load < 50; ++load) {
    source.sections["LOAD"] += fmt::format("30,'{}',1,1,2,12,0\n", load);
  }
  source.sections["GENERATOR"] =
      source.format_machine(10, "1", 5300, 20'000) + source.format_machine(30, "1", 300, 1000);
  source.sections["BRANCH"] =
      source.format_line("10,30,'1'", 0.1) + source.format_line("10,30,'2'", 0.1);
  grid = import_raw(source);
  grid.ac.reset();
  std::erase_if(grid.contingencies,
                [](const Contingency& item) { return item.kind != ContingencyKind::line; });
  const StateSeries series(grid, TargetIndex(grid, {}),
                           {{write_text(directory, "states.csv", "hour,coast\n1,600\n")}});
  const Corridor corridor{"=City", find_area_buses(grid, {}, "coast")};
  const StateResult result =
      ImportStudy(grid, make_default_settings(grid), series, false).study_state(0, corridor);

  // One circuit carries 360 MW, less a margin; the search ends within 14 MW.
  EXPECT_NEAR(result.import_mw, 300, 0.1);
  EXPECT_NEAR(result.without_scheme.limit_mw.value_or(0), 345, 15);
  EXPECT_EQ(result.without_scheme.constraint.kind, ImportConstraintKind::contingency);
  EXPECT_GT(result.get_gain_mw(), 100);
  EXPECT_NEAR(result.with_scheme.limit_mw.value_or(0) - result.with_scheme.max_shed_mw, 345, 25);

  const StudyResults results{grid, series, {"<script>"}, {{corridor.name, {result}}}};
  EXPECT_THAT(format_results_csv(results), HasSubstr("hour 1,'=City,5600,0,300,"));
  EXPECT_THAT(format_results_html(results), Not(testing::ContainsRegex("<(b|script)>")));
}

TEST_F(Study, AStateWithNoAcSolutionHasNoSecureImport) {
  RawCaseText source;
  source.sections["LOAD"] = "20,'1',1,1,1,100,20\n30,'A',1,1,2,200,1500\n";
  grid = import_raw(source);
  grid.contingencies.clear();
  const StateSeries series = load_series({"hour,load\n1,300\n"});
  const StateResult result = ImportStudy(grid, make_default_settings(grid), series, false)
                                 .study_state(0, {"Coast", find_area_buses(grid, {}, "coast")});
  EXPECT_EQ(result.without_scheme.limit_mw, std::nullopt);
  EXPECT_EQ(result.with_scheme.limit_mw, std::nullopt);
  EXPECT_THAT(result.with_scheme.constraint.description, HasSubstr("no AC solution"));
}

TEST_F(Study, AZoneThatIsNamedLikeAColumnOfTheTimeIsNotIgnored) {
  for (const std::string name : {"DAY", "HE"}) {
    grid.zones[1].name = name;
    expect_error({"time,hills," + name + "\n2020-01-01 00:00,100,150\n"}, "'zone " + name + "'");
    EXPECT_NEAR(
        load_series({"time,zone " + name + "\n2020-01-01 00:00,150\n"}).make_state(0).load_mw, 250,
        0.01);
  }
}

TEST_F(Study, AnImportFallsToALoadBelowIt) {
  grid.generators[0].is_interconnector = true;
  EXPECT_THAT(list_values_mw(load_series({"hour,load\n1,150\n"}).make_state(0)),
              has_values_mw({50, 75, 25, 150, 0}));
}

TEST_F(Study, AnIdleUnitSuppliesWhatTheOthersCannot) {
  grid.generators[1].output_mw = 0;
  const GridState state = load_series({"hour,load\n1,450\n"}).make_state(0);
  EXPECT_THAT(list_values_mw(state), has_values_mw({150, 225, 75, 400, 50}));
  EXPECT_EQ(state.unserved_mw, 0);
}

TEST_F(Study, ACorridorKeepsItsDirectionIfItsBusNumbersHaveDecimals) {
  EXPECT_THAT(
      read_corridors("Out,30.0,10.0,1\nOut,30.0,10.0,B\nOut,30.0,20.0,\n").at(0).is_importing,
      ElementsAre(true, true, false));
}

TEST_F(Study, AnHourOfExportHasTheSafeImportOfAnIdleInterconnector) {
  grid.generators[1].is_interconnector = true;
  grid.generators[1].participation = 0;
  grid.contingencies.clear();
  const StateSeries series = load_series({"hour,20_G1\n1,0\n2,-1\n"});
  const ImportStudy study(grid, make_default_settings(grid), series, false);
  ASSERT_GT(study.study_state(0, {"Link"}).with_scheme.limit_mw, 100);
  EXPECT_KNOWN_BUG(study.study_state(1, {"Link"}).with_scheme.limit_mw > 100);
}

}  // namespace
}  // namespace ras::study
