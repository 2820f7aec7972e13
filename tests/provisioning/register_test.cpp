#include "registers/register.hpp"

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

}  // namespace
}  // namespace ras
