#include "grid/trippable_units.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "grid/grid_file.hpp"

namespace ras {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// Generator 1 is an interconnector.
GridModel make_three_generators() {
  return {.zones = {{"zone"}},
          .substations = {{"substation"}},
          .buses = {{0}},
          .generators = {{.participation = 1}, {.is_interconnector = true}, {}}};
}

GridModel read_register(const json& members) {
  json document = convert_grid_to_json(make_three_generators());
  document.update(members);
  return convert_json_to_grid(document, "grid.json");
}

TEST(TrippableUnits, AllLeavesOutInterconnectorsAndSurvivesTheFile) {
  GridModel model = make_three_generators();
  register_units({true, 800}, model);
  EXPECT_THAT(model.trippable_units,
              testing::ElementsAre(TrippableUnit{UnitId{0}}, TrippableUnit{UnitId{2}}));
  const GridModel parsed = parse_grid(format_grid(model), "grid.json");
  EXPECT_EQ(parsed.trippable_units, model.trippable_units);
  EXPECT_EQ(parsed.max_generation_trip_mw, 800);
}

TEST(TrippableUnits, NoneLeavesTheFileAsItWas) {
  GridModel model = make_three_generators();
  register_units({false, 800}, model);
  EXPECT_THAT(format_grid(model), testing::Not(HasSubstr("trip")));
}

TEST(TrippableUnits, CostDefaultsToATwentiethOfCustomerLoad) {
  const GridModel model = read_register(
      json::parse(R"({"trippable_units": [{"generator": 2}], "max_generation_trip_mw": 0})"));
  EXPECT_EQ(model.trippable_units.at(0).cost, 0.05);
}

TEST(TrippableUnits, InvalidRegisterNamesItsElement) {
  for (const auto& [units, expected] : std::map<std::string, std::string>{
           {R"([{"generator": 3}])", "trippable_units[0]: generator is 3"},
           {R"([{"generator": -1}])", "trippable_units[0].generator must be"},
           {R"([{"cost": 1}])", "trippable_units[0].generator must be present"},
           {R"([{"generator": 1}])", "generator 1 is an interconnector"},
           {R"([{"generator": 0}, {"generator": 0}])", "[1]: generator 0 is registered twice"},
           {R"([{"generator": 0, "cost": 0}])", "trippable_units[0]: cost is 0"},
           {R"([{"generator": 0, "response_ms": 201}])", "response_ms is 201"}}) {
    const json members = {{"trippable_units", json::parse(units)}, {"max_generation_trip_mw", 1}};
    EXPECT_THAT([&] { read_register(members); }, ThrowsMessage<InputError>(HasSubstr(expected)));
  }
  EXPECT_THAT([] { read_register(json::parse(R"({"trippable_units": [{"generator": 0}]})")); },
              ThrowsMessage<InputError>(HasSubstr("max_generation_trip_mw must be present")));
  EXPECT_THAT(
      [] {
        read_register({{"max_generation_trip_mw", -1}});
      },
      ThrowsMessage<InputError>(HasSubstr("max_generation_trip_mw is -1")));
}

}  // namespace
}  // namespace ras
