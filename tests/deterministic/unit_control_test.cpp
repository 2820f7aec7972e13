// What the controllers do about units: their records, their availability and their replacement.

#include <gmock/gmock.h>

#include "grid/scheme_design.hpp"
#include "sim/physics/export_plants.hpp"
#include "sim/physics/grid_generator.hpp"
#include "sim/scenario/commissioned_scheme.hpp"
#include "tests/deterministic/small_scenario.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::sim::deterministic {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::IsEmpty;

/// The loss of a circuit needs one of the plant's four units. The table prefers units[1], and
/// units[2] is the next cheapest.
class UnitControl : public testing::Test {
 protected:
  struct Plant : GeneratedPlant {
    ContingencyId line = 0;
  };

  /// So small that the trip of a unit needs no shed.
  static constexpr double unit_mw = 5;

  Plant add_plant(BusIndex bus) {
    const Plant added{add_export_plant(bus, unit_mw, model),
                      static_cast<ContingencyId>(model.contingencies.size())};
    add_contingency(model, ContingencyKind::line, added.circuits.front());
    for (const UnitId unit : added.units) {
      model.trippable_units.push_back({unit});
    }
    model.max_generation_trip_mw = 100;
    set_cost(added.units[0], 0.4);
    set_cost(added.units[2], 0.1);
    set_cost(added.units[3], 0.2);
    return added;
  }

  void set_cost(UnitId unit, double cost) {
    std::ranges::find(model.trippable_units, unit, &TrippableUnit::generator)->cost = cost;
  }

  /// Each is then 18% larger than the preferred one.
  void enlarge_other_units() {
    for (const UnitId unit : plant.units) {
      model.generators[get_generator_index(unit)].output_mw += unit == plant.units[1] ? -0.6 : 0.2;
    }
  }

  /// In steps, {line} is the plant's first circuit, {unit} its preferred unit, and {plant} its
  /// node.
  void play_steps(std::string_view steps, int duration_s = 12) {
    Scenario scenario = parse_scenario(fmt::format(
        "duration_s = {}\nsystem = {{controllers = 3, telemetry_per_s = 1000}}\nstep = [{}]",
        duration_s,
        fmt::format(fmt::runtime(steps), fmt::arg("line", plant.line),
                    fmt::arg("unit", plant.units[1]),
                    fmt::arg("plant", fmt::format("\"substation:{}\"", plant.substation)))));
    Settings settings = make_default_settings(model);
    settings.allows_relief_beyond_entry = allows_relief_beyond_entry;
    scenario.scheme =
        std::make_shared<const CommissionedScheme>(CommissionedScheme{model, settings});
    run = simulate_scenario(scenario);
    std::vector<std::string> violations = run.findings.violations;
    std::erase_if(violations, [&](const std::string& violation) {
      return is_overload_expected && violation.starts_with("P8 secure grid");
    });
    EXPECT_THAT(violations, expected_violations);
  }

  void play_jammed_trip(std::string_view later_steps = "", int duration_s = 12) {
    play_steps(R"({{at_s = 1, action = "jam_breakers", units = [{unit}]}},
                  {{at_s = 6.3, action = "trip", contingencies = [{line}]}},)" +
                   std::string(later_steps),
               duration_s);
  }

  /// The units that the plant has opened, or with has_operated false those that ignored a command.
  UnitSet list_commanded_units(bool has_operated) {
    std::set<UnitId> units;
    for (const json& record : run.records["actuators"]) {
      if (record.at("operated") == has_operated) {
        units.insert(record.at("actuator").get<UnitId>());
      }
    }
    return {units.begin(), units.end()};
  }

  Duration get_delay(const json& record) {
    return Duration(record.at("time_us").get<std::int64_t>() -
                    run.records["detections"].at(0).at("time_us").get<std::int64_t>());
  }

  void expect_replacement(UnitId unit) {
    EXPECT_THAT(list_commanded_units(true), ElementsAre(unit));
    for (const json& record : run.records["actuators"]) {
      EXPECT_LT(get_delay(record), 3s);
    }
    EXPECT_TRUE(run.findings.physical_outcome.is_secure());
    EXPECT_THAT(run.records["breakers"], IsEmpty());
  }

  /// By controller: the status of the unit 150 ms after the first loss.
  std::vector<std::string> list_reported_statuses(UnitId unit) {
    std::vector<std::string> statuses(3);
    for (const json& report : run.records["reports"]) {
      if (report.value("unit", json()) == json(unit) && get_delay(report) <= 150ms) {
        statuses.at(report.at("controller")) = report.at("status");
      }
    }
    return statuses;
  }

  bool is_alarm_active(std::string_view name) {
    bool is_active = false;
    for (const json& alarm : run.records["alarms"]) {
      is_active = alarm.at("alarm") == name ? alarm.at("active").get<bool>() : is_active;
    }
    return is_active;
  }

  GridModel model = generate_grid({20, 2, 100, 10}, 1);
  const Plant plant = add_plant(0);
  bool is_overload_expected = false;
  bool allows_relief_beyond_entry = false;
  testing::Matcher<const std::vector<std::string>&> expected_violations = IsEmpty();
  SimulatedRun run;
};

TEST_F(UnitControl, UnitThatOpensIsReportedAndStoredAndNotReplaced) {
  play_steps(R"({{at_s = 6.3, action = "trip", contingencies = [{line}]}})");
  EXPECT_THAT(list_commanded_units(true), ElementsAre(plant.units[1]));
  EXPECT_THAT(list_reported_statuses(plant.units[1]), testing::Each(testing::Ne("")));
  const json& episode = run.records["episodes"].at(0);
  EXPECT_EQ(episode.at("entry_units"), json({plant.units[1]}));
  EXPECT_EQ(episode.at("tripped_units"), episode.at("entry_units"));
  EXPECT_NEAR(episode.at("tripped_unit_mw"), unit_mw, 0.3);
  EXPECT_EQ(episode.at("tripped_mw"), 0);
  EXPECT_TRUE(is_alarm_active("unit_tripped"));
  EXPECT_FALSE(has_raised_alarm(run, "unit_not_tripped"));
  EXPECT_FALSE(has_raised_alarm(run, "entry_insecure"));
}

TEST_F(UnitControl, JammedUnitIsReplacedByTheNextCheapest) {
  play_jammed_trip();
  expect_replacement(plant.units[2]);
  const json& episode = run.records["episodes"].at(0);
  EXPECT_EQ(episode.at("excluded_units"), json({plant.units[1]}));
  EXPECT_EQ(episode.at("makeup_units"), json({plant.units[2]}));
  EXPECT_EQ(episode.at("tripped_units"), json({plant.units[2]}));
  EXPECT_TRUE(has_raised_alarm(run, "breaker_failed"));
  EXPECT_FALSE(is_alarm_active("unit_not_tripped"));
}

TEST_F(UnitControl, NewLeaderReplacesAJammedUnit) {
  play_jammed_trip(R"({{at_s = 6.35, action = "kill", nodes = "leader"}})");
  expect_replacement(plant.units[2]);
}

TEST_F(UnitControl, JammedReplacementIsReplacedInItsTurn) {
  play_jammed_trip(fmt::format(
      R"({{{{at_s = 6.31, action = "jam_breakers", units = [{{unit}}, {}]}}}})", plant.units[2]));
  expect_replacement(plant.units[3]);
}

TEST_F(UnitControl, MonitoredReplacementShedsNoLoadForItsOwnLoss) {
  add_contingency(model, ContingencyKind::generator, get_generator_index(plant.units[2]));
  // The loss of one unit then needs a shed, whereas the line's entry may still have none.
  model.frequency.max_headroom_mw = 1.5 * unit_mw;
  play_jammed_trip();
  EXPECT_THAT(list_commanded_units(true), ElementsAre(plant.units[2]));
  const json& episode = run.records["episodes"].back();
  EXPECT_EQ(episode.at("event_commanded_by").back(),
            run.records["episodes"].front().at("event_ids").front());
  EXPECT_EQ(run.records["episodes"].front().at("prefix_feeders").front(),
            episode.at("entry_feeders"));
}

TEST_F(UnitControl, UnitsThatExceedTheEntryByOver5PercentReplaceNothing) {
  enlarge_other_units();
  is_overload_expected = true;
  play_jammed_trip();
  EXPECT_THAT(list_commanded_units(true), IsEmpty());
  EXPECT_TRUE(is_alarm_active("unit_not_tripped"));
  EXPECT_TRUE(is_alarm_active("overload_unrelieved"));
}

TEST_F(UnitControl, JammedUnitIsReplacedIfTheOthersAreLarger) {
  enlarge_other_units();
  is_overload_expected = true;
  play_jammed_trip();
  EXPECT_KNOWN_BUG(run.findings.physical_outcome.is_secure());
}

// The audit reads no setting, so it reports the excess. That is one unit for another, and no more.
TEST_F(UnitControl, LargerUnitReplacesAJammedOneIfReliefBeyondTheEntryIsAllowed) {
  enlarge_other_units();
  allows_relief_beyond_entry = true;
  expected_violations = ElementsAre(testing::MatchesRegex(
      "P5 generation excess.*: 5[.][1-4] MW of units tripped, for an entry of 4[.][3-6] MW"));
  play_jammed_trip();
  expect_replacement(plant.units[2]);
}

TEST_F(UnitControl, CutOffUnitIsReportedAndNeverReplaced) {
  is_overload_expected = true;
  play_steps(R"({{at_s = 6.29, action = "kill", nodes = {plant}}},
                {{at_s = 6.3, action = "trip", contingencies = [{line}]}})");
  EXPECT_THAT(list_reported_statuses(plant.units[1]),
              testing::Each(testing::AnyOf("unconfirmed", "unreachable")));
  EXPECT_THAT(run.records["actuators"], IsEmpty());
  EXPECT_TRUE(is_alarm_active("unit_not_tripped"));
}

TEST_F(UnitControl, SilentPlantIsNotArmed) {
  play_steps(R"({{at_s = 1, action = "kill", nodes = {plant}}},
                {{at_s = 8.3, action = "trip", contingencies = [{line}]}})");
  EXPECT_EQ(run.records["episodes"].at(0).at("entry_units"), json::array());
}

TEST_F(UnitControl, JammedUnitIsNotArmedAgain) {
  play_jammed_trip(R"({{at_s = 11, action = "close_by_hand"}},
                      {{at_s = 25, action = "trip", contingencies = [{line}]}})",
                   28);
  EXPECT_EQ(run.records["episodes"].back().at("entry_units"), json({plant.units[2]}));
  EXPECT_TRUE(is_alarm_active("breaker_defective"));
}

TEST_F(UnitControl, ReturnOfAUnitClearsItsAlarm) {
  play_steps(R"({{at_s = 6.3, action = "trip", contingencies = [{line}]}},
                {{at_s = 10, action = "restore"}})",
             16);
  EXPECT_TRUE(has_raised_alarm(run, "unit_tripped"));
  EXPECT_FALSE(is_alarm_active("unit_tripped"));
  EXPECT_THAT(list_commanded_units(false), IsEmpty());
}

TEST_F(UnitControl, CapBoundsAStormOverSeveralTablesAndThenReturns) {
  const Plant second = add_plant(1);
  const Plant third = add_plant(2);
  model.max_generation_trip_mw = 1.5 * unit_mw;
  play_steps(fmt::format(R"({{{{at_s = 6.3, action = "trip", contingencies = [{{line}}]}}}},
                            {{{{at_s = 12.3, action = "trip", contingencies = [{}]}}}},
                            {{{{at_s = 32.3, action = "trip", contingencies = [{}]}}}})",
                         second.line, third.line),
             35);
  EXPECT_THAT(list_commanded_units(true), ElementsAre(plant.units[1], third.units[1]));
}

TEST_F(UnitControl, UnitThatIsBackInServiceUsesNoneOfTheCap) {
  const Plant second = add_plant(1);
  model.max_generation_trip_mw = 1.5 * unit_mw;
  play_steps(fmt::format(R"({{{{at_s = 6.3, action = "trip", contingencies = [{{line}}]}}}},
                            {{{{at_s = 9.5, action = "close_by_hand"}}}},
                            {{{{at_s = 15.3, action = "trip", contingencies = [{}]}}}})",
                         second.line),
             19);
  EXPECT_THAT(list_commanded_units(true), ElementsAre(plant.units[1], second.units[1]));
}

}  // namespace
}  // namespace ras::sim::deterministic
