#include <gmock/gmock.h>

#include <regex>

#include "base/errors.hpp"
#include "grid/ac/ac_power_flow.hpp"
#include "grid/ac_data.hpp"
#include "grid/grid_file.hpp"
#include "tests/support/raw_case_text.hpp"

namespace ras {
namespace {

void expect_raw_error(const std::string& text, const std::string& message) {
  EXPECT_THAT([&] { import_raw_text(text); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr(message)));
}

double solve_raw_flow_mw(const GridModel& model, std::string_view key) {
  return PowerFlow(model, Topology(model))
      .solve(get_nominal_loads(model), get_nominal_setpoints(model))
      .branch_flow_mw[find_key(model.branches, key)];
}

TEST(RawImport, EveryVersionGivesTheSameGridWithItsOwnIds) {
  const GridModel model = import_raw(RawCaseText(32));
  for (const int version : {33, 34, 35}) {
    EXPECT_EQ(format_grid(import_raw(RawCaseText(version))), format_grid(model)) << version;
  }
  EXPECT_EQ(model.frequency.nominal_hz, 60);
  EXPECT_EQ(model.zones.at(1).name, "COAST");
  EXPECT_EQ(get_by_key(model.feeders, "30_B").load_mw, 50);
  EXPECT_EQ(get_by_key(model.generators, "20_G1").capacity_mw, 200);
  EXPECT_EQ(get_by_key(model.branches, "10_30_B").emergency_rating_mw, 360);
  // Two thirds of the 200 MW take the direct path, over two circuits.
  EXPECT_NEAR(solve_raw_flow_mw(model, "10_30_B"), -200.0 / 3, 1e-6);
}

TEST(RawImport, SeparatorsQuotesAndLineEndsDoNotMatter) {
  const std::string text = RawCaseText(35).format_text();
  for (const auto& [pattern, replacement] : {std::pair{",", " "},
                                             {",", " ,\t"},
                                             {"'", "\""},
                                             {"\n", "\r\n"},
                                             {"DATA\n", "DATA\n\n"},
                                             {"220\\.0", "2.2D+2"}}) {
    EXPECT_EQ(
        format_grid(
            import_raw_text(std::regex_replace(text, std::regex(pattern), replacement)).model),
        format_grid(import_raw_text(text).model))
        << replacement;
  }
}

TEST(RawImport, ANameMayHaveAnApostropheASlashOrAnotherEncoding) {
  const auto rename = [](const char* name) {
    return std::regex_replace(RawCaseText().format_text(), std::regex("NORTH"), name);
  };
  EXPECT_EQ(import_raw_text(rename("O'HARE 1/2")).model.substations[0].name, "Bus 10 O'HARE 1/2");
  expect_raw_error(rename("M\xDCHLE"), "case.RAW:4: the text is not UTF-8; give --case-encoding");
  EXPECT_EQ(
      import_raw_text(rename("M\xDCHLE"), {.encoding = "WINDOWS-1252"}).model.substations[0].name,
      "Bus 10 MÜHLE");
}

TEST(RawImport, ALoadHasItsThreePartsAtTheStoredVoltageLessItsGeneration) {
  RawCaseText source(34);
  source.sections["BUS"] += "40,'MILL',220,1,1,2,1,0.9,0\n";
  source.sections["BRANCH"] += source.format_line("30,40,'1'", 0.01);
  source.sections["LOAD"] += "40,'1',1,1,1,10,1,20,2,100,-10,1,1,0,5,0.5,1\n40,'2',0,1,1,70,7\n";
  const GridModel model = import_raw(source);
  EXPECT_NEAR(get_by_key(model.feeders, "40_1").load_mw, 10 + 18 + 81 - 5, 1e-9);
  EXPECT_EQ(get_by_key(model.feeders, "40_2").load_mw, 0);
  EXPECT_NEAR(model.ac->buses[3].load_mvar, 1 + 1.8 + 8.1 - 0.5, 1e-9);
}

TEST(RawImport, ShuntsInServiceAddUpAndTheirLossesAreNotShed) {
  for (const int version : {33, 35}) {
    RawCaseText source(version);
    source.sections["FIXED SHUNT"] = "30,'1',1,1.0,40\n30,'2',0,0,500\n";
    source.sections["SWITCHED SHUNT"] = version == 35
                                            ? "30,'1',1,0,1,1.05,0.95,0,0,100,' ',25,1,4,25\n"
                                            : "30,1,0,1,1.05,0.95,0,100,' ',25,4,25\n";
    const GridModel model = import_raw(source);
    EXPECT_EQ(model.ac->buses[2].shunt_mvar, 65);
    EXPECT_TRUE(get_by_key(model.feeders, "30_shunt_1").is_protected);
  }
}

TEST(RawImport, ALineReactorIsSwitchedWithItsLine) {
  const auto solve_voltage_pu = [](const std::string& shunts_and_status, const char* fixed_shunt) {
    RawCaseText source;
    source.sections["BRANCH"] += source.format_line("20,30,'2'", 0.1, shunts_and_status);
    source.sections["FIXED SHUNT"] = fixed_shunt;
    const GridModel model = parse_grid(format_grid(import_raw(source)), "grid");
    const Topology topology(model);
    return AcPowerFlow(model)
        .solve({model, topology, get_nominal_loads(model), get_nominal_setpoints(model)})
        .value()
        .get_voltage_pu(2);
  };
  EXPECT_NEAR(solve_voltage_pu("0,0,0,-0.5,1", ""),
              solve_voltage_pu("0,0,0,0,1", "30,'1',1,0,-50\n"), 1e-5);
  EXPECT_LT(solve_voltage_pu("0,0,0,-0.5,1", ""), solve_voltage_pu("0,0,0,0,1", "") - 0.01);
  EXPECT_NEAR(solve_voltage_pu("0,0,0,-0.5,0", ""), solve_voltage_pu("0,0,0,0,0", ""), 1e-5);
}

TEST(RawImport, ASwitchingDeviceIsACouplerWithinOneSubstation) {
  RawCaseText source(35);
  source.sections["BUS"] += "31,'CITY 2',220,1,1,2\n";
  source.sections["LOAD"] += "31,'1',1,1,2,1,0\n";
  source.sections["SWITCHING DEVICE"] =
      "30,31,'@1',0.0001,50,0,0,0,0,0,0,0,0,0,0,0,1\n30,31,'@2',0.0001,50,0,0,0,0,0,0,0,0,0,0,0,"
      "0\n";
  const GridModel model = import_raw(source);
  EXPECT_EQ(model.substations.size(), 3);
  EXPECT_NEAR(solve_raw_flow_mw(model, "30_31_@1"), 1, 1e-6);
  EXPECT_FALSE(get_by_key(model.branches, "30_31_@2").is_in_service);
}

TEST(RawImport, OpenSwitchesSplitABusAndDisconnectElements) {
  const auto import_station = [](int coupler_status, int bay_status) {
    RawCaseText source(35);
    source.sections["SUBSTATION"] = fmt::format(
        "7,'HARBOUR',0,0,0\n1,'BB1',30,1\n2,'BB2',30,1\n3,'BAY',30,1\n0\n"
        "1,2,'1','COUPLER',2,{}\n1,3,'1','BREAKER',2,{}\n0\n"
        "30,1,'L','A'\n30,1,'B',10,'1'\n30,3,'B',10,'B'\n30,2,'L','B'\n30,2,'B',20,'1'\n0\n",
        coupler_status, bay_status);
    return import_raw(source);
  };
  const GridModel closed = import_station(1, 1);
  EXPECT_EQ(closed.substations[closed.buses[2].substation].name, "HARBOUR");
  EXPECT_NEAR(solve_raw_flow_mw(closed, "20_30_1"), 200.0 / 3, 1e-6);
  const GridModel split = import_station(0, 1);
  EXPECT_EQ(split.substations.size(), 3);
  EXPECT_NEAR(solve_raw_flow_mw(split, "20_30_1"), 50, 1e-6);
  EXPECT_FALSE(get_by_key(import_station(1, 0).branches, "10_30_B").is_in_service);
}

/// Bus 50 is the other end of a DC link.
RawCaseText make_case_with_remote_bus() {
  RawCaseText source;
  source.sections["BUS"] += "50,'ABROAD',220,3\n";
  source.sections["GENERATOR"] += source.format_machine(50, "1", 100, 500);
  return source;
}

TEST(RawImport, ATwoTerminalLineDeliversItsScheduleLessItsLosses) {
  // 0.2 kA through 10 ohms into 400 kV.
  for (const char* schedule : {"1,10,80.4", "1,10,-80", "2,10,200"}) {
    RawCaseText source = make_case_with_remote_bus();
    source.sections["TWO-TERMINAL DC"] =
        fmt::format("'LINK',{},400\n50,2,15,15,0,0,220,0.7\n30,2,18,18,0,0,220,0.7\n", schedule);
    const GridModel model = import_raw(source);
    EXPECT_NEAR(get_by_key(model.generators, "50_DC_LINK").output_mw, -80.4, 1e-6) << schedule;
    const std::size_t inverter = find_key(model.generators, "30_DC_LINK");
    EXPECT_NEAR(model.generators[inverter].output_mw, 80, 1e-6) << schedule;
    EXPECT_NEAR(model.ac->generators[inverter].min_mvar, -80 * 0.32492, 0.01) << schedule;
    EXPECT_EQ(model.contingencies.at(1).kind, ContingencyKind::interconnector) << schedule;
  }
}

TEST(RawImport, AVscLineAndAMultiTerminalLineBalanceTheirPower) {
  RawCaseText source = make_case_with_remote_bus();
  source.sections["VSC DC"] = "'CABLE',1,0\n50,1,1,300,1,500,0\n30,2,2,40,1,250,0\n";
  source.sections["MULTI-TERMINAL DC"] =
      "'STAR',3,3,2,2,30\n50,2,15,15,0,0,220,1,1,1.5,0.5,0.01,150\n"
      "20,2,15,15,0,0,220,1,1,1.5,0.5,0.01,-50\n30,2,15,15,0,0,220,1,1,1.5,0.5,0.01,400\n"
      "1,50\n2,20\n3,30\n1,3,'1',1,10\n2,3,'1',1,20\n";
  const GridModel model = import_raw(source);
  EXPECT_NEAR(get_by_key(model.generators, "50_VSC_CABLE").output_mw, -40.75, 1e-6);
  EXPECT_NEAR(get_by_key(model.generators, "50_MTDC_STAR").output_mw, -0.15 * 401.5, 1e-6);
  EXPECT_NEAR(get_by_key(model.generators, "20_MTDC_STAR").output_mw, 0.05 * 399, 1e-6);
  EXPECT_NEAR(get_by_key(model.generators, "30_MTDC_STAR").output_mw, 0.1 * 400, 1e-6);
}

TEST(RawImport, AFactsDeviceThatHoldsAFlowRelievesTheLines) {
  RawCaseText source;
  source.sections["FACTS"] = "'UPFC',10,30,1,50,0,1.0,20\n";
  EXPECT_NEAR(solve_raw_flow_mw(import_raw(source), "10_30_1"), 50, 1e-6);
}

TEST(RawImport, BranchesWithOneIdAreParallelCircuitsWithAWarning) {
  RawCaseText source;
  source.sections["BRANCH"] += source.format_line("30,20,'1'", 0.1);
  const ImportedGrid grid = import_raw_text(source.format_text());
  EXPECT_NEAR(solve_raw_flow_mw(grid.model, "20_30_1"), -solve_raw_flow_mw(grid.model, "20_30_1#2"),
              1e-6);
  EXPECT_THAT(grid.notes, testing::Contains(testing::ContainsRegex("Warning: .*20_30_1#2")));
}

TEST(RawImport, AnErrorNamesTheLineTheElementAndTheCause) {
  const auto expect_error = [](const char* section, const char* record, const char* message) {
    RawCaseText source;
    source.sections[section] += record;
    expect_raw_error(source.format_text(), message);
  };
  expect_error("LOAD", "99,'1',1,1,1,5\n",
               "case.RAW:11: load: I (field 1) is '99', which is not in the bus");
  expect_error("LOAD", "20,'2',1,1,1,5x\n", "case.RAW:11: load 20_2: PL (field 6) is '5x'");
  expect_error("LOAD", "30,'a',1,1,1,5\n", "case.RAW:11: load 30_A: line 9 has the same ID");
  expect_error("BRANCH", "10,20,'2',0.01\n", "branch 10_20_2: X (field 5) is missing");
  expect_error("FACTS", "'SSSC',10,30,4\n", "FACTS device SSSC: MODE (field 4) is '4'");
  expect_error("GNE", "'BOX','MODEL',1,30,0,0,0\n1\n",
               "GNE device BOX: its equations are not in the file");
  expect_raw_error(RawCaseText(31).format_text(), "case.RAW:1: header: REV (field 3) is '31'");
  expect_raw_error(std::regex_replace(RawCaseText().format_text(), std::regex(", 33,"), ", 34,"),
                   "check REV");
}

TEST(RawImport, ATruncatedFileIsRefused) {
  const std::string text = RawCaseText().format_text();
  for (std::size_t size = 0; size < text.find("0 / END OF SWITCHED SHUNT"); ++size) {
    EXPECT_THROW(import_raw_text(text.substr(0, size)), InputError) << size;
  }
}

TEST(RawImport, ANameMayHaveAnApostropheBeforeABlank) {
  for (const std::string name : {"MILLERS' END", "MILLERS'"}) {
    const std::string text =
        std::regex_replace(RawCaseText().format_text(), std::regex("NORTH"), name);
    EXPECT_EQ(import_raw_text(text).model.substations[0].name, "Bus 10 " + name);
  }
}

TEST(RawImport, AnUnusedRatingOfOneMvaIsIgnored) {
  for (const auto& [ratings, expected_mva] :
       {std::pair{"300,330,1", 330}, {"0,0,1", 0}, {"1,1,1", 1}}) {
    const std::string text =
        std::regex_replace(RawCaseText().format_text(), std::regex("300,330,360"), ratings);
    EXPECT_EQ(import_raw_text(text).model.branches[0].emergency_rating_mw, expected_mva);
  }
}

TEST(RawImport, AMachineAtALoadBusIsOutOfService) {
  RawCaseText source;
  source.sections["GENERATOR"] += source.format_machine(30, "1", 50, 200);
  const GridModel model = import_raw(source);
  EXPECT_FALSE(get_by_key(model.generators, "30_1").is_in_service);
  EXPECT_NEAR(get_by_key(model.generators, "10_1").output_mw, 200, 1e-6);
}

}  // namespace
}  // namespace ras
