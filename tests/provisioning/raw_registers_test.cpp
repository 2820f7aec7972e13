#include <gmock/gmock.h>

#include "admin/rasctl/model_request.hpp"
#include "grid/grid_file.hpp"
#include "tests/support/raw_case_text.hpp"

namespace ras::rasctl {
namespace {

class RawRegisters : public testing::Test {
 protected:
  RawRegisters() {
    files.encoding = "UTF-8";
    source.sections["BUS"] += "31,'CITY 110',110,1,1,2\n32,'CITY 20',20,1,1,2\n";
    const std::string winding = source.format_winding("1,0,0");
    source.sections["TRANSFORMER"] =
        "30,31,32,'1'\n0,0.2,100,0,0.3,100,0,0.4,100\n" + winding + winding + winding;
  }

  GridModel load_model() {
    files.grid_file = write_text(directory, "case.raw", source.format_text());
    return load_scheme(files).first;
  }

  GridModel change_model(const GridModel& model) {
    files.grid_file = write_text(directory, "case.raw", source.format_text());
    return make_model_request(model, make_default_settings(model), files, false).successor;
  }

  void expect_rating_error(const std::string& text, const std::string& message) {
    files.ratings_file = write_text(directory, "ratings.csv", text);
    EXPECT_THAT([&] { load_model(); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(message)));
  }

  const TemporaryDirectory directory;
  RawCaseText source;
  ModelFiles files;
};

TEST_F(RawRegisters, ARowNamesABranchByItsBusesAndItsCircuitId) {
  files.ratings_file = write_text(directory, "ratings.csv",
                                  "from_bus,to_bus,third_bus,circuit,rating_mw\n"
                                  "10,30,,b,111\n20,10,,,222\n31,32,30,1,333\n");
  files.contingencies_file = write_text(directory, "contingencies.csv",
                                        "contingency,kind,from_bus,to_bus,ckt\n"
                                        "Second circuit,line,30,10,B\nEast,generator,20,,G1\n");
  const GridModel model = load_model();
  EXPECT_EQ(get_by_key(model.branches, "10_30_B").emergency_rating_mw, 111);
  EXPECT_EQ(get_by_key(model.branches, "10_30_1").emergency_rating_mw, 360);
  EXPECT_EQ(get_by_key(model.branches, "10_20_1").emergency_rating_mw, 222);
  EXPECT_EQ(get_by_key(model.branches, "31_30_32_1").emergency_rating_mw, 333);
  EXPECT_EQ(model.contingencies.at(0).element, find_key(model.branches, "10_30_B"));
  EXPECT_EQ(model.contingencies.at(1).element, find_key(model.generators, "20_G1"));
}

TEST_F(RawRegisters, AnAmbiguousOrContradictoryRowIsRefused) {
  expect_rating_error("from_bus,to_bus,rating_mw\n10,30,5\n",
                      "more than one of the elements in service there: 10_30_1, 10_30_B");
  expect_rating_error("from,to,circuit,rating_mw\nBus 10 NORTH,Bus 30 CITY,2,5\n",
                      "ratings.csv:2: circuit is '2'");
  expect_rating_error("from_bus,to_bus,rating_mw\n30,31,5\n", "also needs third_bus");
  expect_rating_error("asset_key,from_bus,to_bus,rating_mw\n10_20_1,20,30,5\n",
                      "disagrees with column asset_key");
}

TEST_F(RawRegisters, TheExportedRegistersGiveTheSameModel) {
  source.sections["LOAD"] += "32,'1',1,1,2,1,0\n";
  const GridModel model = load_model();
  const auto write_register = [&](const Register& kind, const std::string& name) {
    return write_text(directory, name, kind.export_csv(model, make_default_settings(model)));
  };
  files.feeders_file = write_register(get_feeder_register(), "feeders.csv");
  files.contingencies_file = write_register(get_contingency_register(), "contingencies.csv");
  files.ratings_file = write_register(get_rating_register(), "ratings.csv");
  EXPECT_EQ(format_grid(load_model()), format_grid(model));
}

TEST_F(RawRegisters, ARegisterDefinesSubstationsAndZones) {
  files.overrides.substations_file =
      write_text(directory, "substations.csv",
                 "bus;substation;zone\n10;Plant;Inland\n20;plant;\n31;Harbour;Shore\n");
  const GridModel model = load_model();
  ASSERT_EQ(model.substations.size(), 2);
  const Substation& harbour =
      model.substations[model.buses[find_key(model.buses, "30")].substation];
  EXPECT_EQ(harbour.name, "Harbour");
  EXPECT_EQ(model.zones.at(harbour.zone).name, "Shore");
  EXPECT_EQ(model.zones.size(), 2);
  write_text(directory, "substations.csv", "bus,substation,zone\n10,Plant,A\n20,Plant,B\n");
  EXPECT_THAT([&] { load_model(); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("substations.csv:3: zone")));
}

TEST_F(RawRegisters, ASubstationKeepsItsIdIfItsFirstBusChanges) {
  const GridModel model = load_model();
  source.sections["BUS"].insert(0, "5,'NORTH LV',20,1,1,1\n");
  source.sections["TRANSFORMER"] +=
      "10,5,0,'1'\n0,0.2,100\n" + source.format_winding("1,0,0") + "1,0\n";
  const GridModel changed = change_model(model);
  EXPECT_EQ(changed.substations.size(), model.substations.size());
  EXPECT_EQ(changed.generators.size(), model.generators.size());
  EXPECT_EQ(changed.buses[find_key(changed.buses, "5")].substation,
            model.buses[find_key(model.buses, "10")].substation);
}

TEST_F(RawRegisters, AnInterconnectorOfTheRegisterIsLeftOutOfTheFittedDynamics) {
  files.overrides.dynamics_file =
      write_text(directory, "case.dyr",
                 "10 'GENCLS' 1 5 0 /\n10 'TGOV1' 1 0.05 0.5 1 0 2 8 0 /\n20 'GENCLS' G1 4 2 /\n20 "
                 "'TGOV1' G1 0.05 0.2 1 0 1 1 0 /\n");
  const GridModel with_governor = load_model();
  files.contingencies_file = write_text(directory, "contingencies.csv",
                                        "contingency,kind,asset_key\nEast,interconnector,20_G1\n");
  const GridModel model = load_model();
  files.overrides.interconnector_keys = {"20_G1"};
  EXPECT_EQ(format_grid(model), format_grid(load_model()));
  EXPECT_NE(model.frequency.load_damping_pu, with_governor.frequency.load_damping_pu);

  // Without the dynamics, the fit cannot be repeated.
  files.overrides.dynamics_file.clear();
  EXPECT_THAT([&] { change_model(with_governor); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("add --dynamics")));
  files.overrides = {};
  files.grid_file.clear();
  EXPECT_THAT(
      [&] { load_scheme(files, with_governor); },
      testing::ThrowsMessage<InputError>(testing::HasSubstr("counts the machine's governor")));
}

TEST_F(RawRegisters, AChangedCaseKeepsEachIdWithItsKey) {
  files.contingencies_file = write_text(directory, "contingencies.csv",
                                        "contingency,kind,asset_key\nEast,generator,20_G1\n");
  const GridModel model = load_model();
  source.sections["BRANCH"] =
      source.format_line("10,30,'0'", 0.3) + source.format_line("20,30,'1'", 0.1) +
      source.format_line("10,30,'1'", 0.2) + source.format_line("10,20,'1'", 0.1);
  source.sections["GENERATOR"].insert(0, source.format_machine(20, "G0", 0, 50));
  source.sections["LOAD"] = "30,'B',1,1,2,200,10\n20,'1',1,1,1,100,20\n";
  const GridModel changed = change_model(model);
  for (const char* key : {"10_30_1", "10_30_B", "10_20_1"}) {
    EXPECT_EQ(find_key(changed.branches, key), find_key(model.branches, key)) << key;
  }
  EXPECT_EQ(find_key(changed.branches, "10_30_0"), model.branches.size());
  EXPECT_TRUE(get_by_key(changed.branches, "10_30_B").is_retired);
  EXPECT_EQ(find_key(changed.generators, "20_G1"), find_key(model.generators, "20_G1"));
  EXPECT_EQ(find_key(changed.feeders, "30_B"), find_key(model.feeders, "30_B"));
  EXPECT_TRUE(get_by_key(changed.feeders, "30_A").is_retired);
}

TEST_F(RawRegisters, ARowAboveTheHeaderIsRefusedHoweverItNamesItsElement) {
  expect_rating_error("10,20,111\nfrom_bus,to_bus,rating_mw\n20,30,222\n", "above the header");
  expect_rating_error("10_20_1,111\nasset_key,rating_mw\n20_30_1,222\n", "above the header");
  files.ratings_file =
      write_text(directory, "ratings.csv", "Revision,10\nrating_mw,from_bus,to_bus\n222,20,30\n");
  EXPECT_EQ(get_by_key(load_model().branches, "20_30_1").emergency_rating_mw, 222);
  files.contingencies_file =
      write_text(directory, "contingencies.csv",
                 "East,generator,20,\ncontingency,kind,from_bus,to_bus\nRing,line,10,20\n");
  EXPECT_THAT([&] { load_model(); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("above the header")));
}

TEST_F(RawRegisters, AUnitsIdMustBeThatOfTheMachineAtItsBus) {
  files.max_generation_trip_mw = 100;
  files.units_file = write_text(directory, "units.csv", "Bus Number,Id\n20,1\n");
  EXPECT_THAT([&] { load_model(); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("machine there is 20_G1")));
  write_text(directory, "units.csv", "Bus Number,Id\n20,g1\n");
  EXPECT_EQ(load_model().trippable_units.size(), 1);
}

}  // namespace
}  // namespace ras::rasctl
