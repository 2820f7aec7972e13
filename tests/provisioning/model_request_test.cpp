#include "admin/rasctl/model_request.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "admin/provisioning/inventory.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/detector_sites.hpp"
#include "grid/grid_file.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::rasctl {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view triangle_case = R"(mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.1 0.9; 2 1 90 0 0 0 1 1 0 220 1 1.1 0.9;
           3 1 30 0 0 0 1 1 0 220 1 1.1 0.9];
mpc.gen = [1 80 0 99 -99 1 100 1 300 0; 2 40 0 99 -99 1 100 1 100 0];
mpc.branch = [1 2 0 0.1 0 200 0 0 0 0 1; 1 3 0 0.1 0 200 0 0 0 0 1; 2 3 0 0.1 0 200 0 0 0 0 1];
)";

class ModelRequestTest : public testing::Test {
 protected:
  ModelRequestTest() { files.encoding = "UTF-8"; }

  std::string write_file(const std::string& name, std::string_view text) const {
    const auto path = directory.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text;
    return path;
  }

  ModelRequest make_request() const {
    return make_model_request(model, make_default_settings(model), files, false);
  }

  GridModel make_renamed_and_extended_model() const {
    GridModel deployed = model;
    deployed.feeders[3].name = "Quay";
    deployed.feeders.push_back({"Hospital", model.feeders[3].bus, 1, true});
    return deployed;
  }

  void commission_from_case() {
    files.grid_file = write_file("case.m", triangle_case);
    model = load_scheme(files).first;
  }

  void write_changed_case(std::string_view text, std::string_view replacement) {
    std::string changed(triangle_case);
    files.grid_file =
        write_file("case.m", changed.replace(changed.find(text), text.size(), replacement));
  }

  const TemporaryDirectory directory;
  GridModel model = sim::generate_grid({60, 6, 300, 20}, 1);
  ModelFiles files;
};

TEST_F(ModelRequestTest, TheDeployedModelKeepsItsIdsAfterARestore) {
  GridModel deployed = make_renamed_and_extended_model();
  std::swap(deployed.substations[0].name, deployed.substations[1].name);
  std::swap(deployed.feeders[0].name, deployed.feeders[1].name);
  deployed.zones[0].name = "Coast";
  files.grid_file = write_file("authority/grid.json", format_grid(deployed));
  EXPECT_EQ(format_grid(make_request().successor), format_grid(deployed));
}

TEST_F(ModelRequestTest, ACopyOfTheDeployedModelNeedsItsRenames) {
  const GridModel deployed = make_renamed_and_extended_model();
  files.grid_file = write_file("copy.json", format_grid(deployed));
  EXPECT_THAT([&] { make_request(); }, ThrowsMessage<InputError>(HasSubstr("--rename")));
  files.renames = {"feeder:3=Quay"};
  EXPECT_EQ(format_grid(make_request().successor), format_grid(deployed));
}

TEST_F(ModelRequestTest, ARowWithAFeedersIdAndAnotherNameNeedsARename) {
  model.feeders[3].name = "7";
  std::string text = get_feeder_register().export_csv(model, make_default_settings(model));
  files.feeders_file = write_file("feeders.csv", text);
  model.feeders[3].name = "007";
  EXPECT_THAT(
      [&] { make_request(); },
      ThrowsMessage<InputError>(HasSubstr("feeders.csv:5: feeder is '7', but feeder 3 is '007'")));
  files.renames = {"feeder:3=7"};
  EXPECT_EQ(make_request().successor.feeders.size(), model.feeders.size());
  files.renames.clear();
  write_file("feeders.csv", text.replace(text.find("\n3,7,"), 2, "\n"));
  EXPECT_TRUE(make_request().successor.feeders[3].is_retired);
}

TEST_F(ModelRequestTest, ARegisterThatWasRenumberedAfterADeletionRetiresOneFeeder) {
  GridModel listed = model;
  listed.feeders.erase(listed.feeders.begin());
  files.feeders_file = write_file(
      "feeders.csv", get_feeder_register().export_csv(listed, make_default_settings(listed)));
  const GridModel successor = make_request().successor;
  EXPECT_TRUE(successor.feeders.front().is_retired);
  EXPECT_EQ(std::ranges::count(successor.feeders, true, &Feeder::is_retired), 1);
}

TEST_F(ModelRequestTest, ACaseAloneDiscardsNoFeederRegister) {
  commission_from_case();
  for (Feeder& feeder : model.feeders) {
    feeder.name = "Registered " + feeder.name;
  }
  EXPECT_THAT([&] { make_request(); }, ThrowsMessage<InputError>(HasSubstr("--feeders")));
}

TEST_F(ModelRequestTest, ACaseAloneDiscardsNoFeederThatARegisterAdded) {
  commission_from_case();
  model.feeders.push_back({"Hospital", model.feeders.front().bus, 1, true});
  EXPECT_THAT([&] { make_request(); }, ThrowsMessage<InputError>(HasSubstr("--feeders")));
}

TEST_F(ModelRequestTest, ACaseAloneDiscardsNoContingencyList) {
  commission_from_case();
  for (Contingency& contingency : model.contingencies) {
    contingency.name = "Registered " + contingency.name;
  }
  EXPECT_THAT([&] { make_request(); }, ThrowsMessage<InputError>(HasSubstr("--contingencies")));
}

TEST_F(ModelRequestTest, ACaseAloneDiscardsNoSingleContingency) {
  commission_from_case();
  const GridModel derived = model;
  model.contingencies.front().name = "Registered";
  EXPECT_THAT([&] { make_request(); }, ThrowsMessage<InputError>(HasSubstr("--contingencies")));
  model = derived;
  write_changed_case("100 1 100 0", "100 0 100 0");
  EXPECT_THAT([&] { make_request(); }, ThrowsMessage<InputError>(HasSubstr("--contingencies")));
}

TEST_F(ModelRequestTest, ARegisterKeepsTheWatchedEndsOfLines) {
  bool keeps_far_end = false;
  for (Contingency& contingency : model.contingencies) {
    if (const auto far_site = std::exchange(contingency.remote_detector_site, std::nullopt)) {
      keeps_far_end = !keeps_far_end;
      contingency.detector_site = keeps_far_end ? *far_site : contingency.detector_site;
    }
  }
  model = merge_model(model, model);
  files.contingencies_file = write_file(
      "list.csv", get_contingency_register().export_csv(model, make_default_settings(model)));
  EXPECT_EQ(format_grid(make_request().successor), format_grid(model));
}

TEST_F(ModelRequestTest, ARegisterWithAGridFileKeepsTheEndsInService) {
  GridModel one_ended = model;
  for (Contingency& contingency : one_ended.contingencies) {
    contingency.remote_detector_site.reset();
  }
  for (auto site = static_cast<std::uint32_t>(one_ended.detector_sites.size()); site-- > 0;) {
    try_remove_detector_site(one_ended, site);
  }
  files.grid_file = write_file("first.json", format_grid(one_ended));
  files.contingencies_file = write_file(
      "list.csv", get_contingency_register().export_csv(model, make_default_settings(model)));
  ASSERT_FALSE(list_remote_sites(model).empty());
  EXPECT_EQ(list_remote_sites(make_request().successor), list_remote_sites(model));
}

TEST_F(ModelRequestTest, OnlyAnInventoryAddsASiteAtTheOtherEndOfALine) {
  const std::string inventory = format_inventory_template(model);
  std::uint32_t site = 0;
  while (!try_remove_detector_site(model, site)) {
    ASSERT_LT(++site, model.detector_sites.size());
  }
  files.contingencies_file = write_file(
      "list.csv", get_contingency_register().export_csv(model, make_default_settings(model)));
  EXPECT_EQ(make_request().successor.detector_sites, model.detector_sites);
  files.inventory_file = write_file("inventory.toml", inventory);
  EXPECT_GT(list_remote_sites(make_request().successor).size(), list_remote_sites(model).size());
}

TEST_F(ModelRequestTest, AFeederThatAGridFileMovesKeepsItsExemptions) {
  model.feeders[0].name = "Hospital";
  model.feeders[0].is_protected = false;
  Settings settings = make_default_settings(model);
  set_membership(settings.protected_feeders, 0, true);
  settings.inhibited_feeders = {0};
  GridModel moved = model;
  moved.feeders[0].bus = model.feeders.back().bus;
  files.grid_file = write_file("grid.json", format_grid(moved));
  const ModelRequest request = make_model_request(model, settings, files, false);
  for (const char* const list : {"protected_feeders", "inhibited_feeders"}) {
    EXPECT_THAT(request.body.at("settings").at(list).get<std::vector<std::size_t>>(),
                Contains(model.feeders.size()));
  }
}

TEST_F(ModelRequestTest, AFeederThatARegisterMovesKeepsItsExemptions) {
  model.feeders[0].name = "Hospital";
  Settings settings = make_default_settings(model);
  settings.protected_feeders = settings.inhibited_feeders = {0};
  GridModel moved = model;
  moved.feeders[0].bus = model.feeders.back().bus;
  Settings listed = settings;
  listed.protected_feeders = listed.inhibited_feeders = {};
  files.feeders_file = write_file("feeders.csv", get_feeder_register().export_csv(moved, listed));
  const ModelRequest request = make_model_request(model, settings, files, false);
  for (const char* const list : {"protected_feeders", "inhibited_feeders"}) {
    EXPECT_THAT(request.body.at("settings").at(list).get<std::vector<std::size_t>>(),
                Contains(model.feeders.size()));
  }
}

TEST_F(ModelRequestTest, ACaseKeepsRenamedZones) {
  commission_from_case();
  for (Zone& zone : model.zones) {
    zone.name = "Renamed " + zone.name;
  }
  EXPECT_EQ(convert_grid_to_json(make_request().successor), convert_grid_to_json(model));
}

TEST_F(ModelRequestTest, ACaseWithoutZonesKeepsThoseInService) {
  commission_from_case();
  std::swap(model.substations[0].zone, model.substations[1].zone);
  EXPECT_EQ(convert_grid_to_json(make_request().successor), convert_grid_to_json(model));

  std::string text(triangle_case);
  text.insert(text.rfind(']'), "; 3 4 0 0.1 0 200 0 0 0 0 1");
  text.insert(text.find(']'), "; 4 1 1 0 0 0 1 1 0 220 1 1.1 0.9");
  write_file("case.m", text);
  files.contingencies_file = write_file(
      "list.csv", get_contingency_register().export_csv(model, make_default_settings(model)));
  const GridModel successor = make_request().successor;
  EXPECT_EQ(successor.zones.size(), model.zones.size());
  EXPECT_EQ(successor.substations.at(3).zone, model.substations[model.buses[2].substation].zone);
}

TEST_F(ModelRequestTest, ARegisterKeepsTheValuesOfTheColumnsThatItOmits) {
  commission_from_case();
  model.feeders = {{"Mill", model.feeders.front().bus, 90, false, 2},
                   {"Clinic", model.feeders.back().bus, 30, true}};
  const std::string rows = fmt::format("Mill,{},90\nClinic,{},30\n",
                                       model.substations[model.get_feeder_substation(0)].name,
                                       model.substations[model.get_feeder_substation(1)].name);
  files.feeders_file = write_file("feeders.csv", "feeder,substation,load_mw\n" + rows);
  EXPECT_EQ(convert_grid_to_json(make_request().successor), convert_grid_to_json(model));
  files.grid_file.clear();
  EXPECT_EQ(convert_grid_to_json(make_request().successor), convert_grid_to_json(model));
  write_file("feeders.csv", "feeder,substation,load_mw,underfrequency_stage\n" + rows);
  EXPECT_FALSE(make_request().successor.feeders[0].underfrequency_stage);
}

TEST_F(ModelRequestTest, ACaseMayNotRenumberParallelCircuits) {
  commission_from_case();
  write_changed_case("branch = [", "branch = [2 1 0 0.1 0 50 0 0 0 0 1; ");
  EXPECT_THAT([&] { make_request(); }, ThrowsMessage<InputError>(HasSubstr("circuit numbers")));
  write_changed_case("0 0 0 0 1];", "0 0 0 0 1; 2 1 0 0.1 0 50 0 0 0 0 1];");
  EXPECT_EQ(make_request().successor.branches.size(), 4);
}

TEST_F(ModelRequestTest, ARatingForARetiredCircuitIsRefused) {
  commission_from_case();
  files.grid_file.clear();
  files.ratings_file = write_file(
      "ratings.csv", get_rating_register().export_csv(model, make_default_settings(model)));
  GridModel without = model;
  without.branches[2].is_retired = true;
  model = merge_model(model, without);
  EXPECT_THAT([&] { make_request(); }, ThrowsMessage<InputError>(HasSubstr("is retired")));
}

TEST_F(ModelRequestTest, ACaseAloneKeepsTheGroups) {
  commission_from_case();
  model.groups = {{"Tower", {0, 1}}};
  EXPECT_EQ(make_request().successor.groups.size(), 1);
}

TEST_F(ModelRequestTest, ACaseKeepsTheValuesThatItDoesNotState) {
  commission_from_case();
  model.frequency = {.security_limit_hz = 49.6,
                     .underfrequency_stages_hz = {49.4, 49.2, 49.0, 48.8, 48.6},
                     .droop_pu = 0.3};
  model.generators[0].inertia_mw_s = 500;
  model.generators[1].participation = 0;
  model.feeders[0].underfrequency_stage = 4;
  model.feeders[1].underfrequency_stage.reset();
  model.feeders[1].is_protected = true;
  EXPECT_EQ(convert_grid_to_json(make_request().successor), convert_grid_to_json(model));
  files.feeders_file = write_file(
      "feeders.csv", get_feeder_register().export_csv(model, make_default_settings(model)));
  EXPECT_EQ(convert_grid_to_json(make_request().successor), convert_grid_to_json(model));
}

TEST_F(ModelRequestTest, ACaseWithAnotherCapacityIsRefused) {
  commission_from_case();
  std::string changed_case(triangle_case);
  files.grid_file =
      write_file("case.m", changed_case.replace(changed_case.find(" 300 "), 5, " 250 "));
  EXPECT_THAT([&] { make_request(); }, ThrowsMessage<InputError>(HasSubstr("capacity_mw")));
  model.generators[0].capacity_mw = 200;
  EXPECT_THAT([&] { make_request(); }, ThrowsMessage<InputError>(HasSubstr("capacity_mw")));
  model.generators[0].capacity_mw = 250;
  EXPECT_EQ(make_request().successor.generators[0].capacity_mw, 250);
}

TEST_F(ModelRequestTest, ACaseDoesNotConvertAnInterconnectorToAGenerator) {
  files.overrides.interconnector_rows = {2};
  commission_from_case();
  files.overrides = {};
  EXPECT_THAT([&] { make_request(); }, ThrowsMessage<InputError>(HasSubstr("--interconnector 2")));
}

TEST_F(ModelRequestTest, AReinstatedFeederIsInhibitedAsItsRowSays) {
  Settings listed = make_default_settings(model);
  listed.inhibited_feeders = {3};
  files.feeders_file = write_file("feeders.csv", get_feeder_register().export_csv(model, listed));
  GridModel without = model;
  without.feeders[3].is_retired = true;
  model = merge_model(model, without);
  EXPECT_THAT(make_request().body.at("settings").at("inhibited_feeders"), Contains(3));
}

TEST_F(ModelRequestTest, ARowProtectsAFeederWhoseProtectionWasLifted) {
  model.feeders[3].is_protected = true;
  Settings settings = make_default_settings(model);
  files.feeders_file = write_file("feeders.csv", get_feeder_register().export_csv(model, settings));
  std::erase(settings.protected_feeders, 3);
  const Json body = make_model_request(model, settings, files, false).body;
  EXPECT_THAT(body.at("settings").at("protected_feeders"), Contains(3));
}

TEST_F(ModelRequestTest, AReinstatedContingencyHasTheGainOfItsRow) {
  Settings listed = make_default_settings(model);
  listed.gains[2] = 1.5;
  files.contingencies_file =
      write_file("list.csv", get_contingency_register().export_csv(model, listed));
  GridModel without = model;
  without.contingencies[2].is_retired = true;
  model = merge_model(model, without);
  EXPECT_EQ(make_request().body.at("settings").at("gains").at(2), 1.5);
}

TEST_F(ModelRequestTest, CommittedModelStillRefusesADcLineWithinOneIsland) {
  commission_from_case();
  files.grid_file = write_file(
      "case.m", std::string(triangle_case) + "mpc.dcline = [1 3 1 5 5 0 0 1 1 -9 9 0 0 0 0 0 0];");
  model = convert_json_to_grid(make_request().body.at("grid"), "request");
  files.grid_file.clear();
  files.contingencies_file =
      write_file("contingencies.csv", "contingency,kind,from\nLink,interconnector,Bus 3\n");
  EXPECT_THAT([&] { make_request(); },
              ThrowsMessage<InputError>(HasSubstr("'Link' is a DC line within one AC island")));
}

}  // namespace
}  // namespace ras::rasctl
