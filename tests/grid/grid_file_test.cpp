#include "grid/grid_file.hpp"

#include <nlohmann/json.hpp>

#include "grid/measurement_points.hpp"
#include "tests/grid/triangle_grid.hpp"
#include "tests/support/input_errors.hpp"

namespace ras {
namespace {

using nlohmann::json;

TEST(GridFileTest, RoundTrips) {
  const std::string text = format_grid(make_triangle_grid());
  const GridModel model = parse_grid(text, "grid.json");
  EXPECT_EQ(format_grid(model), text);
  EXPECT_EQ(model.feeders[0].underfrequency_stage, 0);
  EXPECT_EQ(model.contingencies[1].kind, ContingencyKind::generator);
}

TEST(GridFileTest, NamesTheBadField) {
  const std::vector<std::tuple<const char*, json, const char*>> cases = {
      {"/format_version", 2, "grid.json: format_version must be 1"},
      {"/feeders/1/bus", 4, "feeders[1]: bus is 4, but must be below 4"},
      {"/feeders/1/bus", -1, "feeders[1].bus must be an unsigned integer"},
      {"/feeders/0/underfrequency_stage", 9, "feeders[0]: underfrequency_stage is 9"},
      {"/branches/2/reactance_pu", 0, "branches[2]: reactance_pu is 0"},
      {"/branches/2", json::object(), "branches[2].from_bus must be present"},
      {"/contingencies/1/kind", "interconnector", "contingencies[1]: element is 0"},
      {"/contingencies/1/kind", "cable", "contingencies[1].kind must be \"line\""},
      {"/frequency/security_limit_hz", 48.5, "underfrequency_stages_hz is 48.8"},
      {"/groups/0",
       {{"name", "tower"}, {"contingencies", {1, 1}}},
       "groups[0]: a member of contingencies is 1"},
      {"/ac",
       json::parse(R"({"min_voltage_pu": 0.9, "buses": [], "branches": [], "generators": []})"),
       "ac: the size of buses is 0, but must be 4"},
      {"/generators", json::array(), "no generator in service"}};
  for (const auto& [pointer, value, message] : cases) {
    json document = json::parse(format_grid(make_triangle_grid()));
    document[json::json_pointer(pointer)] = value;
    EXPECT_THAT([&] { parse_grid(document.dump(), "grid.json"); }, throws_input_error(message));
  }
  EXPECT_THAT([] { parse_grid("{\n[", "grid.json"); }, throws_input_error("line 2"));
}

TEST(MeasurementPointsTest, EachPointIsAtItsOwnEnd) {
  const GridModel model = make_triangle_grid();
  using enum PointKind;
  EXPECT_EQ(list_substation_points(model)[1], (std::vector<PointId>{{feeder, 0},
                                                                    {feeder, 1},
                                                                    {branch_from, 3},
                                                                    {branch_to, 1},
                                                                    {branch_to, 2},
                                                                    {branch_to, 3},
                                                                    {frequency, 1}}));
  EXPECT_EQ(find_point_substation(model, {feeder, 2}), std::nullopt);
}

}  // namespace
}  // namespace ras
