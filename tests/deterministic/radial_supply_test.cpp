// One physical loss is shed for once, whichever elements report it and whatever has been switched
// since the table's snapshot. Contingency 0 is an import, and 10 is its radial line.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "grid/grid_file.hpp"
#include "sim/deterministic/simulation.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/known_bugs.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::sim::deterministic {
namespace {

class RadialSupplyTest : public testing::Test {
 protected:
  static constexpr ContingencyId import = 0;
  static constexpr ContingencyId line = 10;

  RadialSupplyTest() { add_radial_tie(model_, import, false); }

  double get_supply_mw(ContingencyId id) const {
    return model_.generators[model_.contingencies[id].element].output_mw;
  }

  /// A circuit beside the line takes the ID of the import.
  void add_parallel_circuit() {
    Contingency circuit = model_.contingencies[line];
    model_.branches.push_back(Branch(model_.branches[circuit.element]));
    circuit.element = model_.branches.size() - 1;
    circuit.name = "parallel circuit";
    model_.contingencies[import] = circuit;
    model_.groups.clear();
  }

  /// The contingency of the supply's line takes its ID.
  void monitor_line_only(ContingencyId supply) {
    model_.contingencies[supply] = model_.contingencies.back();
    model_.contingencies.pop_back();
    model_.groups.clear();
  }

  /// Returns the load that tables and the local default have opened from the last trip step on.
  double simulate_last_shed_mw(double duration_s, std::string_view steps) {
    const TemporaryDirectory directory;
    save_grid(model_, directory.get_path() / "grid.json");
    SimulatedRun run = simulate_scenario(
        parse_scenario(fmt::format(R"(
duration_s = {}
grid = {{case = "{}/grid.json"}}
system = {{controllers = 3, telemetry_per_s = 1000}}
step = [{}])",
                                   duration_s, directory.get_path().string(), steps)));
    EXPECT_THAT(run.findings.violations, testing::IsEmpty()) << steps;
    std::int64_t tripped_at_us = 0;
    for (const auto& step : run.records["steps"]) {
      tripped_at_us =
          step.at("action") == "trip" ? step.at("time_us").get<std::int64_t>() : tripped_at_us;
    }
    double shed_mw = 0;
    for (const auto& command : run.records["breakers"]) {
      if (command.at("operated") == true && command.at("time_us") >= tripped_at_us &&
          command.at("command") == "trip" &&
          (command.at("cause") == "table" || command.at("cause") == "default")) {
        shed_mw += command.at("load_mw").get<double>();
      }
    }
    return shed_mw;
  }

  /// The parallel circuit returns at 8 s, and the line trips delay_s later.
  double simulate_changeover_mw(double delay_s) {
    return simulate_last_shed_mw(12, fmt::format(R"(
{{at_s = 1, action = "trip", contingencies = [0]}},
{{at_s = 8, action = "close_by_hand"}},
{{at_s = {}, action = "trip", contingencies = [10]}})",
                                                 8 + delay_s));
  }

  GridModel model_ = generate_grid({20, 2, 100, 10}, 1);
};

TEST_F(RadialSupplyTest, LineShedsNothingOnceItsParallelCircuitHasReturned) {
  add_parallel_circuit();
  for (const double delay_s : {0.4, 0.6, 1.0}) {
    EXPECT_EQ(simulate_changeover_mw(delay_s), 0) << delay_s;
  }
}

TEST_F(RadialSupplyTest, LineIsShedForWhileItsParallelCircuitIsOpen) {
  const double supply_mw = get_supply_mw(import);
  add_parallel_circuit();
  EXPECT_GT(simulate_last_shed_mw(12, R"(
{at_s = 1, action = "trip", contingencies = [0]},
{at_s = 8, action = "trip", contingencies = [10]})"),
            0.7 * supply_mw);
}

TEST_F(RadialSupplyTest, LineShedsNothingOnceACircuitThatAnotherSiteWatchesHasReturned) {
  add_parallel_circuit();
  const Branch& branch = model_.branches.back();
  const SubstationId site = model_.detector_sites[model_.contingencies[line].detector_site];
  model_.contingencies[import].detector_site = model_.detector_sites.size();
  model_.detector_sites.push_back(site);
  ASSERT_EQ(model_.buses[branch.from_bus].substation, site);
  EXPECT_KNOWN_BUG(simulate_changeover_mw(0.5) == 0);
}

TEST_F(RadialSupplyTest, BothCircuitsAreShedForIfTheyTripJustAfterOneHasReturned) {
  const double supply_mw = get_supply_mw(import);
  add_parallel_circuit();
  for (const int offset_ms : {0, 20, 300}) {
    EXPECT_NEAR(simulate_last_shed_mw(12, fmt::format(R"(
{{at_s = 1, action = "trip", contingencies = [0]}},
{{at_s = 8, action = "close_by_hand"}},
{{at_s = 8.5, action = "trip", contingencies = [10, 0], offsets_ms = [0, {}]}})",
                                                      offset_ms)),
                0.9 * supply_mw, 0.17 * supply_mw)
        << offset_ms;
  }
}

TEST_F(RadialSupplyTest, LineThatTripsJustAfterItsImportHasReturnedIsShedFor) {
  for (const double delay_s : {0.6, 0.7}) {
    EXPECT_NEAR(simulate_last_shed_mw(20, fmt::format(R"(
{{at_s = 3, action = "trip", contingencies = [0]}},
{{at_s = 15, action = "close_by_hand"}},
{{at_s = {}, action = "trip", contingencies = [10]}})",
                                                      15 + delay_s)),
                0.9 * get_supply_mw(import), 0.17 * get_supply_mw(import))
        << delay_s;
  }
}

TEST_F(RadialSupplyTest, LineThatTripsJustAfterItsReturnIsShedFor) {
  const double supply_mw = get_supply_mw(import);
  monitor_line_only(import);
  for (const double return_s : {10.0, 17.0}) {
    for (const double delay_s : {0.4, 0.7, 1.0, 1.3}) {
      EXPECT_NEAR(simulate_last_shed_mw(return_s + 5, fmt::format(R"(
{{at_s = 3, action = "trip", contingencies = [0]}},
{{at_s = {}, action = "close_by_hand"}},
{{at_s = {}, action = "trip", contingencies = [0]}})",
                                                                  return_s, return_s + delay_s)),
                  0.9 * supply_mw, 0.17 * supply_mw)
          << return_s << " s + " << delay_s << " s";
    }
  }
}

TEST_F(RadialSupplyTest, ReturnedLineAndItsImportAreOneLoss) {
  for (const char* const offsets_ms : {"0, 30", "0, 200", "30, 0"}) {
    EXPECT_NEAR(simulate_last_shed_mw(20, fmt::format(R"(
{{at_s = 3, action = "trip", contingencies = [10]}},
{{at_s = 15, action = "close_by_hand"}},
{{at_s = 15.9, action = "trip", contingencies = [10, 0], offsets_ms = [{}]}})",
                                                      offsets_ms)),
                0.9 * get_supply_mw(import), 0.17 * get_supply_mw(import))
        << offsets_ms;
  }
}

TEST_F(RadialSupplyTest, ImportThatFollowsItsLineAddsNothingForTheLoadBehindIt) {
  double behind_mw = 0;
  for (FeederId feeder = 0; behind_mw < 0.25 * get_supply_mw(import); ++feeder) {
    model_.feeders[feeder].bus = model_.buses.size() - 1;
    behind_mw += model_.feeders[feeder].load_mw;
  }
  for (Branch& branch : model_.branches) {
    branch.emergency_rating_mw = 0;
  }
  EXPECT_LT(
      simulate_last_shed_mw(
          9, R"({at_s = 5, action = "trip", contingencies = [10, 0], offsets_ms = [0, 200]})"),
      get_supply_mw(import) - behind_mw);
}

TEST_F(RadialSupplyTest, LocalDefaultCountsTheLossOfALineTowardsTheNextLoss) {
  const double supply_mw = get_supply_mw(1);
  monitor_line_only(import);
  EXPECT_NEAR(simulate_last_shed_mw(28, R"(
{at_s = 1, action = "kill", nodes = "controllers"},
{at_s = 14, action = "trip", contingencies = [0]},
{at_s = 24, action = "trip", contingencies = [1]})"),
              supply_mw, 0.15 * supply_mw);
}

TEST_F(RadialSupplyTest, LocalDefaultShedsForAnImportThatHasReturnedWithItsLine) {
  EXPECT_NEAR(simulate_last_shed_mw(34, R"(
{at_s = 1, action = "kill", nodes = "controllers"},
{at_s = 14, action = "trip", contingencies = [10]},
{at_s = 20, action = "close_by_hand"},
{at_s = 30, action = "trip", contingencies = [0]})"),
              get_supply_mw(import), 0.2 * get_supply_mw(import));
}

}  // namespace
}  // namespace ras::sim::deterministic
