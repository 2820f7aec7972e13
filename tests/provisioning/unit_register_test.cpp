#include "admin/registers/unit_register.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "admin/rasctl/model_request.hpp"
#include "admin/registers/register.hpp"
#include "arming/estimation/model_conversion.hpp"
#include "arming/types/exemptions.hpp"
#include "grid/change/model_difference.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/trippable_units.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::rasctl {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

class UnitRegisterTest : public testing::Test {
 protected:
  static constexpr std::string_view first_generator = "1 80 0 99 -99 1 100 1 300 0";
  static constexpr std::string_view plant_generators =
      "2 25 0 99 -99 1 100 1 100 0; 2 15 0 99 -99 1 100 1 50 0";

  UnitRegisterTest() {
    files.encoding = "UTF-8";
    write_case(first_generator, plant_generators);
    model = load_scheme(files).first;
    settings = make_default_settings(model);
    files.grid_file.clear();
  }

  std::string write_file(const std::string& name, std::string_view text) const {
    const auto path = directory.get_path() / name;
    std::ofstream(path) << text;
    return path;
  }

  void write_case(std::string_view first_rows, std::string_view last_rows) {
    files.grid_file = write_file("case.m", fmt::format(R"(mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.1 0.9; 2 1 90 0 0 0 1 1 0 220 1 1.1 0.9;
           3 1 30 0 0 0 1 1 0 220 1 1.1 0.9];
mpc.gen = [{}; {}];
mpc.branch = [1 2 0 0.1 0 200 0 0 0 0 1; 1 3 0 0.1 0 200 0 0 0 0 1; 2 3 0 0.1 0 200 0 0 0 0 1];
)",
                                                       first_rows, last_rows));
  }

  const std::string& get_plant_name() const {
    return model.substations[model.buses[model.generators[1].bus].substation].name;
  }

  /// Each {0} in text is the name of the substation with two units.
  void write_register(std::string_view text) {
    files.units_file = write_file("units.csv", fmt::format(fmt::runtime(text), get_plant_name()));
  }

  /// Applies the request as a controller does, and returns the changes of the model.
  Json commit_files() {
    const auto [successor, body] = make_model_request(model, settings, files, false);
    settings = apply_settings_change(successor, convert_settings(model, successor, settings),
                                     body.at("settings"));
    files = {{.encoding = "UTF-8"}};
    return list_model_changes(std::exchange(model, successor), successor);
  }

  void register_both_units() {
    write_register("Substation;Unit;Cost;Inhibited\n{0};2;0,2;yes\n{0};1;;no");
    files.max_generation_trip_mw = 35;
    commit_files();
  }

  const TemporaryDirectory directory;
  GridModel model;
  Settings settings;
  ModelFiles files;
};

TEST_F(UnitRegisterTest, RegistersEachRowWithItsCostAndInhibit) {
  register_both_units();
  EXPECT_THAT(model.trippable_units,
              ElementsAre(TrippableUnit{UnitId{1}}, TrippableUnit{UnitId{2}, 0.2}));
  EXPECT_EQ(model.max_generation_trip_mw, 35);
  EXPECT_THAT(settings.inhibited_units, ElementsAre(UnitId{2}));
}

TEST_F(UnitRegisterTest, ExportListsEveryUnitAndChangesNothingWhenCommitted) {
  register_both_units();
  const std::string text = get_unit_register().export_csv(model, settings);
  EXPECT_EQ(std::ranges::count(text, '\n'), 4);
  files.units_file = write_file("units.csv", text);
  EXPECT_THAT(commit_files(), IsEmpty());
}

TEST_F(UnitRegisterTest, ChangeNamesTheUnitAndTheField) {
  register_both_units();
  write_register("substation,unit,cost\n{0},1,0.5\n{0},2,");
  const Json changes = commit_files();
  ASSERT_EQ(changes.size(), 1);
  EXPECT_EQ(changes[0].at("id"), 1);
  EXPECT_EQ(changes[0].at("fields"),
            Json::parse(R"([{"field":"cost","before":0.05,"after":0.5}])"));
}

TEST_F(UnitRegisterTest, InhibitOutlastsTheRegistrationAndARollback) {
  register_both_units();
  write_register("substation,unit,contracted,inhibited\n{0},2,no,no");
  commit_files();
  EXPECT_THAT(model.trippable_units, IsEmpty());
  write_register("substation,unit,inhibited\n{0},2,no");
  commit_files();
  EXPECT_THAT(settings.inhibited_units, ElementsAre(UnitId{2}));

  Settings earlier = make_default_settings(model);
  copy_exemptions(settings, earlier);
  EXPECT_THAT(earlier.inhibited_units, ElementsAre(UnitId{2}));
}

TEST_F(UnitRegisterTest, PatchLiftsTheLastInhibit) {
  register_both_units();
  const Json patch = make_settings_patch(model, settings, make_default_settings(model));
  EXPECT_THAT(apply_settings_change(model, settings, patch).inhibited_units, IsEmpty());
}

TEST_F(UnitRegisterTest, CaseInAnotherOrderKeepsTheRegister) {
  register_both_units();
  const std::vector<TrippableUnit> expected = model.trippable_units;
  write_case(plant_generators, first_generator);
  files.contingencies_file =
      write_file("contingencies.csv", get_contingency_register().export_csv(model, settings));
  commit_files();
  EXPECT_EQ(model.trippable_units, expected);
  EXPECT_EQ(model.max_generation_trip_mw, 35);
}

TEST_F(UnitRegisterTest, RetiredGeneratorLeavesTheRegister) {
  register_both_units();
  GridModel proposed = model;
  proposed.generators[2].is_retired = true;
  EXPECT_THAT(merge_model(model, proposed).trippable_units, ElementsAre(TrippableUnit{UnitId{1}}));
}

TEST_F(UnitRegisterTest, FaultyFileNamesItsLineOrTheMissingOption) {
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {"substation,unit\n{0},1", "--max-generation-trip-mw is required"},
           {"substation,cost\n{0},1",
            "units.csv:2: circuit is empty, but must choose one of 1 to 2"},
           {"substation,unit\n{0},1\n{0},1", "whose unit is that of line 2"},
           {"substation,unit,cost\n{0},1,0", "units.csv:2: cost is '0'"},
           {"substation,unit,response_ms\n{0},1,900", "units.csv:2: response_ms is '900'"},
           {"Substation,unit\nNowhere,1", "units.csv:2: Substation is 'Nowhere'"},
           {"substation,unit,under contract\n{0},1,no", "under contract"}}) {
    write_register(text);
    EXPECT_THAT([&] { commit_files(); }, ThrowsMessage<InputError>(HasSubstr(message))) << text;
  }
}

TEST_F(UnitRegisterTest, ArgumentNamesOneUnit) {
  register_both_units();
  model.generators[0].asset_key = "G-North";
  model.generators[1].asset_key = "2";
  EXPECT_EQ(resolve_unit_argument(model, "g-north"), UnitId{0});
  EXPECT_EQ(resolve_unit_argument(model, "id:2"), UnitId{2});
  EXPECT_EQ(resolve_unit_argument(model, "asset:2"), UnitId{1});
  for (const std::string& text : {std::string("2"), get_plant_name()}) {
    EXPECT_THAT([&] { resolve_unit_argument(model, text); },
                ThrowsMessage<InputError>(HasSubstr("can mean the generators 1, 2")));
  }
  EXPECT_THAT([&] { resolve_unit_argument(model, "3"); },
              ThrowsMessage<InputError>(HasSubstr("'3' is not a generator's ID")));
}

class MovedUnit : public UnitRegisterTest {
 protected:
  /// Registers generators 1 and 2, and inhibits the second.
  void assign_keys(const std::array<std::string, 3>& keys) {
    for (std::size_t index = 0; index < keys.size(); ++index) {
      model.generators[index].asset_key = keys[index];
    }
    model.trippable_units = {{UnitId{1}}, {UnitId{2}}};
    model.max_generation_trip_mw = 100;
    settings.inhibited_units = {UnitId{2}};
  }

  void commit_model(const GridModel& successor) {
    settings = convert_settings(model, successor, settings);
    model = successor;
  }

  /// Generator 2 leaves service, and generator 3 enters at the third bus.
  void move_unit(const std::string& key, bool is_registered = true) {
    GridModel proposed = model;
    proposed.generators.push_back(proposed.generators[2]);
    proposed.generators[2].is_retired = true;
    proposed.generators[3].bus = 2;
    proposed.generators[3].asset_key = key;
    proposed.ac.reset();
    proposed.trippable_units[1].generator = UnitId{3};
    proposed.trippable_units.resize(is_registered ? 2 : 1);
    commit_model(merge_model(model, proposed));
  }
};

TEST_F(MovedUnit, KeepsItsInhibitAndALiftedOneStaysLiftedInARollback) {
  assign_keys({"G0", "G1", "G2"});
  const GridModel first_model = model;
  move_unit("g2");
  EXPECT_THAT(settings.inhibited_units, ElementsAre(UnitId{2}, UnitId{3}));
  set_unit_inhibit(UnitId{3}, false, settings);
  commit_model(restore_model(model, first_model));
  EXPECT_THAT(settings.inhibited_units, IsEmpty());
}

TEST_F(MovedUnit, KeepsItsInhibitIfItIsRegisteredOnlyLater) {
  assign_keys({"1_1", "2_1", "2_2"});
  move_unit("3_1", false);
  EXPECT_THAT(settings.inhibited_units, testing::Contains(UnitId{3}));
}

TEST_F(MovedUnit, WithoutAKeyKeepsItsInhibitIfItsPlantIsListedInAnotherOrder) {
  assign_keys({});
  model.ac.reset();
  model.generators[2].capacity_mw = model.generators[1].capacity_mw + 1;
  const GridModel first_model = model;
  const auto commit_change = [&](const std::function<void(std::vector<Generator>&)>& change) {
    model = first_model;
    settings.inhibited_units = {UnitId{2}};
    GridModel proposed = model;
    change(proposed.generators);
    commit_model(merge_model(model, proposed));
    return settings.inhibited_units;
  };
  EXPECT_THAT(commit_change([](auto& units) { units.insert(units.begin() + 2, units[1]); }),
              ElementsAre(UnitId{2}, UnitId{3}));
  EXPECT_THAT(commit_change([](auto& units) { std::swap(units[1], units[2]); }),
              ElementsAre(UnitId{1}, UnitId{2}));
  EXPECT_THAT(commit_change([](auto& units) { units.push_back(units[1]); }),
              ElementsAre(UnitId{2}));
  EXPECT_THAT(commit_change([](auto& units) { units[2].capacity_mw += 1; }),
              ElementsAre(UnitId{2}));
}

TEST_F(MovedUnit, IsInhibitedUnlessTwoOwnKeysShowThatItIsAnotherMachine) {
  const GridModel first_model = model;
  for (const auto& [keys, new_key, is_inhibited] :
       {std::tuple(std::array<std::string, 3>{}, "", true),
        std::tuple(std::array<std::string, 3>{"1_1", "2_1", "2_2"}, "3_1", true),
        std::tuple(std::array<std::string, 3>{"G0", "G1", "G2"}, "G9", false)}) {
    model = first_model;
    assign_keys(keys);
    move_unit(new_key);
    EXPECT_EQ(std::ranges::count(settings.inhibited_units, UnitId{3}), is_inhibited) << new_key;
  }
}

}  // namespace
}  // namespace ras::rasctl
