#include "admin/registers/register.hpp"

#include "admin/registers/name_index.hpp"
#include "grid/grid_file.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/input_errors.hpp"

namespace ras {
namespace {

class Registers : public testing::Test {
 protected:
  Settings import_settings(const Register& kind, std::string_view text) const {
    const CsvTable table(text, "a.csv", kind.columns);
    Settings settings = make_default_settings(grid);
    apply_register_settings(kind, table, kind.resolve_rows(table, grid), settings);
    return settings;
  }

  GridModel grid = sim::generate_grid({24, 3, 96, 8}, 1);
};

TEST_F(Registers, ExportsRecreateTheEquipmentAndTheSettings) {
  grid.feeders[2].name = "=Mühle, \"old\"";
  Settings expected = make_default_settings(grid);
  expected.zone_priorities = {7, 0, 7};
  expected.gains[3] = 1.125;
  expected.modes[5] = ContingencyMode::test;
  expected.inhibited_feeders = {2, 40};

  GridModel recreated = grid;
  Settings settings = make_default_settings(grid);
  for (const Register* kind :
       {&get_feeder_register(), &get_contingency_register(), &get_priority_register()}) {
    const CsvTable table(kind->export_csv(grid, expected), "a.csv", kind->columns);
    if (kind->replace_elements != nullptr) {
      kind->replace_elements(table, recreated);
    }
    apply_register_settings(*kind, table, kind->resolve_rows(table, recreated), settings);
  }
  EXPECT_EQ(format_grid(recreated), format_grid(grid));
  EXPECT_EQ(settings, expected);
}

TEST_F(Registers, ReadsGroupsInAnyOrderAndRefusesAFaultyOne) {
  const Register& kind = get_group_register();
  grid.contingencies[0].name = "Pole 1";
  grid.contingencies[1].name = "Pole 2";
  const auto read_groups = [&](const std::string& rows) {
    kind.replace_elements({"Group;Member\n" + rows, "a.csv", kind.columns}, grid);
  };
  read_groups("Bipole;pole 2\nHall;Pole 1\nBIPOLE;Pole 1\nHall;Pole 2");
  kind.replace_elements({kind.export_csv(grid, {}), "a.csv", kind.columns}, grid);
  ASSERT_EQ(grid.groups.size(), 2);
  EXPECT_EQ(grid.groups[0].name, "Bipole");
  EXPECT_THAT(grid.groups[0].contingencies, testing::ElementsAre(1, 0));
  for (const auto& test_case : std::vector<std::pair<std::string, std::string>>{
           {"A;Pole 1", "a.csv:2: group is 'A', which has no second member"},
           {"A;Pole 1\nA;Pole 1", "a.csv:3: Member is 'Pole 1', which is in this group"},
           {"A;Pole 1\n;Pole 2", "a.csv:3: group is empty"},
           {"A;Pole 1\nA;Pole 3", "no contingency has that name"},
           {"Pole 2;Pole 1", "would be taken for a contingency"}}) {
    EXPECT_THAT([&] { read_groups(test_case.first); }, throws_input_error(test_case.second));
  }
}

TEST_F(Registers, ChangesOnlyTheListedElementsAndColumns) {
  grid.feeders[5].name = "Old  Mill";
  Settings expected = make_default_settings(grid);
  expected.inhibited_feeders = {5};
  EXPECT_EQ(import_settings(get_feeder_register(), "feeder,inhibited\nOLD MILL,yes"), expected);
  EXPECT_EQ(import_settings(get_feeder_register(), "id,inhibited\n5,yes"), expected);
}

TEST_F(Registers, RefusesARowThatNamesNoSingleElement) {
  grid.zones = {{"North"}, {"East"}, {"east"}};
  const std::vector<std::pair<std::string_view, std::string>> cases = {
      {"zone,priority\n1,0", "a.csv:2: zone is '1', but no zone has that name"},
      {"zone,priority\nEast,0", "more than one zone has that name"},
      {"zone,priority\nNorth,0\nnorth,1", "a.csv:3: zone is 'north', as on line 2"},
      {"id,zone,priority\n1,North,0", "not the name of zone 1"},
      {"id,priority\n3,0", "id is '3', but must be a plain number from 0 to 2"},
      {"id,priority\n0,1.5", "priority is '1.5', but must be an integer"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { import_settings(get_priority_register(), test_case.first); },
                throws_input_error(test_case.second));
  }
}

TEST_F(Registers, RefusesAPowerColumnInAnotherUnit) {
  const auto read_ratings = [](const std::string& header) {
    return CsvTable("from,to," + header + "\nA,B,630", "a.csv", get_rating_register().columns);
  };
  for (const std::string header :
       {"Rating (A)", "Rating [kVA]", "Rating (summer kA)", "Rating (p.u.)", "Rating (%)"}) {
    EXPECT_THAT([&] { read_ratings(header); },
                throws_input_error("'" + header + "' has another unit than MW"));
  }
  for (const std::string header :
       {"Rating (MW)", "Rating (MVA)", "Rating (summer)", "Rating (MVA at 220 kV)"}) {
    EXPECT_TRUE(read_ratings(header).has_column("rating_mw"));
  }
}

TEST_F(Registers, ReadsAnAnnotatedHeaderAndRefusesAnAmbiguousOne) {
  EXPECT_THAT(import_settings(get_feeder_register(), "id,Protected (Y/N)\n5,Y").protected_feeders,
              testing::Contains(5));
  EXPECT_THAT(import_settings(get_feeder_register(), "id,Inhibited (2019),Inhibited\n5,Y,N\n6,N,Y")
                  .inhibited_feeders,
              testing::ElementsAre(6));
  EXPECT_THAT([&] { import_settings(get_feeder_register(), "id,inhibited,Protected load\n5,N,Y"); },
              throws_input_error("a.csv:1: the header 'Protected load' is ambiguous"));
}

TEST(FoldName, IgnoresTheCaseOfLettersInAnyScript) {
  EXPECT_EQ(fold_name("ÉVORA Київ"), "évora київ");
  EXPECT_EQ(fold_name("ΒΌΛΟΣ"), fold_name("Βόλος"));
  EXPECT_EQ(fold_name("A\xC9"), "a\xC9");
}

TEST_F(Registers, AcceptsOneBayNameAtTwoSubstations) {
  grid.substations[0].name = "North End";
  grid.substations[1].name = "South";
  const Register& kind = get_feeder_register();
  const auto replace_feeders = [&](const std::string& rows) {
    kind.replace_elements({"feeder,substation,bus,load_mw\n" + rows, "a.csv", kind.columns}, grid);
  };
  EXPECT_THAT([&] { replace_feeders("F1,South,1,5\nf1,south,1,6"); },
              throws_input_error("as on line 2"));
  replace_feeders("F1,North\u00A0End,1,5\nF1,South,1,6");
  EXPECT_THAT(import_settings(kind, "feeder,substation,inhibited\nF1,South,yes").inhibited_feeders,
              testing::ElementsAre(1));
  EXPECT_THAT([&] { import_settings(kind, "feeder,inhibited\nF1,yes"); },
              throws_input_error("more than one feeder"));
  EXPECT_EQ(NameIndex::index_feeders(grid).resolve_argument("north end/F1"), 0);
}

TEST_F(Registers, RefusesDigitsThatAreOneElementsIdAndAnothersName) {
  grid.feeders[0].name = "21";
  grid.feeders[1].name = "1";
  grid.feeders[2].name = "500";
  const NameIndex feeders = NameIndex::index_feeders(grid);
  EXPECT_THAT([&] { feeders.resolve_argument("21"); }, throws_input_error("'id:21' or 'name:21'"));
  EXPECT_THAT([&] { feeders.resolve_argument("id:500"); }, throws_input_error("does not exist"));
  EXPECT_EQ(feeders.resolve_argument("id:21"), 21);
  EXPECT_EQ(feeders.resolve_argument("name:21"), 0);
  EXPECT_EQ(feeders.resolve_argument("1"), 1);
  EXPECT_EQ(feeders.resolve_argument("500"), 2);
}

TEST_F(Registers, FindsANameThatTheCasePadsWithSpaces) {
  grid.substations[1].name = " South   ";
  EXPECT_THAT(NameIndex("substation", grid.substations).find_ids("south"), testing::ElementsAre(1));
}

TEST_F(Registers, ARowNeverChangesAFeederOfAnotherSubstation) {
  grid.substations[0].name = "Town";
  grid.substations[1].name = "Village";
  const Register& kind = get_feeder_register();
  kind.replace_elements({"feeder,substation,bus,load_mw\nBay 7,Town,1,5\nBay 7,Village,1,6\n"
                         "Mill,Village,1,6",
                         "a.csv", kind.columns},
                        grid);
  for (const char* const text :
       {"feeder,substation,protected\nMill,Town,no",
        "id,feeder,substation,protected\n1,Bay 7,Town,no", "id,substation,protected\n1,Town,no"}) {
    EXPECT_THAT([&] { import_settings(kind, text); }, throws_input_error("a.csv:2")) << text;
  }
}

TEST_F(Registers, DataAboveTheHeaderIsRefused) {
  grid.feeders[0].name = "Mill";
  grid.feeders[1].name = "21";
  const Register& kind = get_feeder_register();
  const auto refuses_row =
      throws_input_error("a.csv:2: the row looks like data, but is above the header on line 3");
  for (const std::string text :
       {"Mill,1,yes\nfeeder,load_mw,protected\nDock,2,no",
        "Mill;1,5;x\nfeeder;load_mw;protected\nDock;2;",
        "21,1\nfeeder,load_mw,protected\nDock,2,x\nQuay,3", "Mill,yes\nfeeder,protected\nDock,no",
        "Mill,1\nfeeder,protected\n21,0", "Mill,,1\nfeeder,substation,protected\n21,Town,0",
        "Misspelled,yes\nfeeder,protected\n21,no", "0,1\nid,protected\n1,0"}) {
    EXPECT_THAT([&] { import_settings(kind, "Register\n" + text); }, refuses_row) << text;
  }
  grid.substations[0].name = "Town";
  const CsvTable table("Register\nNew,Town,1,5\nfeeder,substation,bus,load_mw\n7,Town,1,5", "a.csv",
                       kind.columns);
  EXPECT_THAT([&] { kind.replace_elements(table, grid); }, refuses_row);
}

TEST_F(Registers, DataWithAnUnbalancedQuoteAboveTheHeaderIsRefused) {
  grid.feeders[0].name = "Mill";
  grid.feeders[1].name = "Dock";
  for (const std::string rows : {"Mill,yes,main", "Mill,yes,6\" main", "Mill,yes,\n19\" rack",
                                 "\"Mill,yes,", "\"A, B\",yes,6\" main"}) {
    EXPECT_THAT(
        [&] { import_settings(get_feeder_register(), rows + "\nfeeder,protected,note\nDock,no,"); },
        throws_input_error("a.csv:1: the row looks like data"))
        << rows;
  }
  EXPECT_NO_THROW(
      import_settings(get_feeder_register(), "19\" racks,2027\nfeeder,protected\nDock,no"));
}

TEST_F(Registers, ATitleOfSeveralCellsIsSkipped) {
  grid.feeders[0].name = "Mill";
  for (const std::string title : {"Protected feeders,January 2027", "Author,J Smith,", "Revision,1",
                                  "Feeder register,Northern Grid,2027", "Approved:,yes"}) {
    for (const char* const rows :
         {"\nfeeder,substation,protected\nMill,,", "\nfeeder,protected\nMill,yes"}) {
      EXPECT_NO_THROW(import_settings(get_feeder_register(), title + rows)) << title;
    }
  }
}

/// Feeder 0, at City, is retired. Feeder 1, at Town, has the same name.
class RepeatedFeederName : public Registers {
 protected:
  RepeatedFeederName() {
    grid.substations[0].name = "Town";
    grid.substations[1].name = "City";
    kind.replace_elements(
        {"feeder,substation,bus,load_mw\nBay 5,City,1,5\nBay 5,Town,1,5", "a.csv", kind.columns},
        grid);
    grid.feeders[0].is_retired = true;
  }

  const Register& kind = get_feeder_register();
};

TEST_F(RepeatedFeederName, TheErrorSaysThatTheFeederIsRetired) {
  EXPECT_THAT([&] { import_settings(kind, "feeder,substation,inhibited\nBay 5,City,no"); },
              throws_input_error("the one of that name is retired"));
}

TEST_F(RepeatedFeederName, TheRetiredIdOfAMovedFeederIsRefused) {
  grid.feeders[1].asset_key = get_asset_key(grid, 0);
  EXPECT_THAT([&] { import_settings(kind, "id,inhibited\n0,yes"); },
              throws_input_error("a.csv:2: id is '0', but feeder 0 is retired; its asset "
                                 "'feeder-0' is now feeder 1"));
}

TEST_F(Registers, AMovedFeederIsNotFoundAtItsEarlierSubstation) {
  grid.substations[0].name = "Town";
  grid.substations[1].name = "City";
  const Register& kind = get_feeder_register();
  kind.replace_elements(
      {"feeder,substation,bus,load_mw\nQuarry,City,1,5\nQuarry,Town,1,5", "a.csv", kind.columns},
      grid);
  grid.feeders[0].is_retired = true;
  for (const char* const text : {"feeder,substation,inhibited\nQuarry,City,yes",
                                 "id,feeder,substation,inhibited\n0,Quarry,City,yes"}) {
    EXPECT_THAT([&] { import_settings(kind, text); }, throws_input_error("a.csv:2")) << text;
  }
  EXPECT_THROW(NameIndex::index_feeders(grid).resolve_argument("City/Quarry"), InputError);
  EXPECT_EQ(NameIndex::index_feeders(grid).resolve_argument("Town/Quarry"), 1);
  grid.feeders[1].is_retired = true;
  EXPECT_EQ(NameIndex::index_feeders(grid).resolve_argument("City/Quarry"), 0);
}

}  // namespace
}  // namespace ras
