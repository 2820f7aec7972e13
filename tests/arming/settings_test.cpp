#include <nlohmann/json.hpp>

#include "tests/arming/arming_fixture.hpp"
#include "tests/support/input_errors.hpp"

namespace ras {
namespace {

class SettingsPatch : public ArmingTest {
 protected:
  Settings apply(const char* text) const {
    return apply_settings_patch(model, settings, nlohmann::json::parse(text));
  }
};

TEST_F(SettingsPatch, ReplacesWholeArraysAndSingleElements) {
  Settings expected = settings;
  expected.zone_priorities = {3, 3, 1, 0};
  expected.gains[17] = 1.2;
  expected.modes[2] = ContingencyMode::test;
  expected.inhibited_feeders = {4, 9};
  expected.gain_scale = 1.3;
  EXPECT_TRUE(expected == apply(R"({"zone_priorities": [3, 3.0, 1, 0], "gains": {"17": 1.2},
      "modes": {"2": "test"}, "inhibited_feeders": [9, 4, 9], "gain_scale": 1.3})"));
  EXPECT_TRUE(apply_settings_patch(model, settings, convert_settings_to_json(expected)) ==
              expected);
}

TEST_F(SettingsPatch, RefusesAnInvalidValueByName) {
  const std::vector<std::pair<const char*, const char*>> cases = {
      {R"([])", "settings: expected an object"},
      {R"({"gain": 1})", "gain: unknown setting"},
      {R"({"gain_scale": "1.3"})", R"(gain_scale: expected a number, got "1.3")"},
      {R"({"gain_scale": 0})", "gain_scale: 0 is not between 0.1 and 3"},
      {R"({"gains": {"3": 9}})", "gains[3] (Interconnector 13 at S18): 9 is not between"},
      {R"({"gains": {"24": 1}})", R"(gains: key "24" is not an index below 24)"},
      {R"({"gains": [1]})", "gains: has 1 elements, expected 24"},
      {R"({"zone_priorities": [0, 1, -2, 3]})", "zone_priorities[2]: expected an integer"},
      {R"({"zone_priorities": {"0": 1.5}})", "zone_priorities[0]: expected an integer"},
      {R"({"modes": {"0": "off"}})", R"(modes[0]: expected "armed")"},
      {R"({"protected_feeders": [480]})", "protected_feeders: feeder 480 does not exist"},
      {R"({"inhibited_feeders": 3})", "inhibited_feeders: expected an array"},
  };
  for (const auto& [text, message] : cases) {
    const char* patch = text;
    EXPECT_THAT([&] { apply(patch); }, throws_input_error(message));
  }
}

TEST_F(SettingsPatch, RefusesNan) {
  settings.gains[1] = std::nan("");
  EXPECT_THAT([&] { validate_settings(model, settings); }, throws_input_error("gains[1]"));
}

}  // namespace
}  // namespace ras
