// Sequences of losses and returns behind a radial line, judged only by the plant: the frequency
// stays near its limits, and no backstop sheds. A loss that is counted twice or not at all breaks
// that. Contingency 0 is an import, and 10 is its line.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <ranges>

#include "grid/grid_file.hpp"
#include "sim/deterministic/simulation.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/known_bugs.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::sim::deterministic {
namespace {

enum class Control : std::uint8_t { table, local_default, roster };

struct SweepStep {
  /// From the start of the sequence.
  double time_s = 0;
  std::string action;
};

SweepStep make_trip(double time_s, ContingencyId id) {
  return {time_s, fmt::format(R"(action = "trip", contingencies = [{}])", id)};
}

/// Returns every element, and closes every feeder.
SweepStep make_return(double time_s) {
  return {time_s, R"(action = "close_by_hand")"};
}

std::string format_steps(std::initializer_list<SweepStep> steps, double start_s) {
  std::string text;
  for (const SweepStep& step : steps) {
    text += fmt::format("\n{{at_s = {:.3f}, {}}},", start_s + step.time_s, step.action);
  }
  return text;
}

void scale_unit(Generator& unit, double scale) {
  unit.output_mw *= scale;
  unit.capacity_mw *= scale;
  unit.participation *= scale;
  unit.inertia_mw_s *= scale;
}

class RadialSweep : public testing::Test {
 protected:
  static constexpr ContingencyId import = 0;
  static constexpr ContingencyId line = 10;
  /// Within the 2 s of a table's period.
  static constexpr std::array phases_s = {0.1, 0.75, 1.4};

  RadialSweep() {
    add_radial_tie(model_, import, false);
    model_.groups.clear();
  }

  /// Moves a share of the import to a second one at its bus.
  ContingencyId split_import(double share) {
    Generator& first = model_.generators[model_.contingencies[import].element];
    Generator second = first;
    second.output_mw *= share;
    second.capacity_mw *= share;
    first.output_mw -= second.output_mw;
    first.capacity_mw -= second.capacity_mw;
    model_.generators.push_back(second);
    return add_contingency(import, model_.generators.size() - 1);
  }

  ContingencyId add_parallel_circuit() {
    model_.branches.push_back(Branch(model_.branches[model_.contingencies[line].element]));
    return add_contingency(line, model_.branches.size() - 1);
  }

  /// A further line takes the ID of the supply, which is then not monitored.
  void remove_monitoring(ContingencyId supply) {
    model_.contingencies[supply] = model_.contingencies[line - 1];
    model_.contingencies[supply].name = "further line";
    while (std::ranges::count(model_.contingencies, model_.contingencies[supply].element,
                              &Contingency::element) > 1) {
      ++model_.contingencies[supply].element;
    }
  }

  void add_load_behind_line() {
    for (FeederId feeder = 0; feeder < 3; ++feeder) {
      model_.feeders[feeder].bus = model_.buses.size() - 1;
    }
    for (Branch& branch : model_.branches) {
      branch.emergency_rating_mw = 0;
    }
  }

  /// The main island's units supply the new load, less the output of a unit beside it.
  void add_area(double load_mw, double unit_mw = 0) {
    add_load_behind_line();
    const auto bus = static_cast<std::uint32_t>(model_.buses.size() - 1);
    for (FeederId feeder = 0; feeder < 3; ++feeder) {
      load_mw -= model_.feeders[feeder].load_mw;
    }
    model_.feeders.push_back({.name = "Area", .bus = bus, .load_mw = load_mw});
    auto units = model_.generators | std::views::filter(&Generator::participation);
    double output_mw = 0;
    for (const Generator& unit : units) {
      output_mw += unit.output_mw;
    }
    for (Generator& unit : units) {
      scale_unit(unit, 1 + (load_mw - unit_mw) / output_mw);
    }
    if (unit_mw > 0) {
      Generator unit = units.front();
      unit.bus = bus;
      scale_unit(unit, unit_mw / unit.output_mw);
      model_.generators.push_back(unit);
    }
  }

  /// The load that the entries, the local default and their make-up have shed.
  double measure_shed_mw(std::initializer_list<SweepStep> steps,
                         Control control = Control::table) const {
    auto shed_mw = play_steps(steps, 0.1, control).shed_mw;
    return shed_mw["table"] + shed_mw["default"] + shed_mw["makeup"];
  }

  testing::AssertionResult is_balanced(std::initializer_list<SweepStep> steps, double phase_s = 0.1,
                                       Control control = Control::table) const {
    audit::PhysicalOutcome outcome = play_steps(steps, phase_s, control);
    const double backstop_mw =
        outcome.shed_mw["frequency_loop"] + outcome.shed_mw["underfrequency"];
    const double min_hz = outcome.min_frequency_hz.value_or(0);
    const double max_hz = outcome.max_frequency_hz.value_or(0);
    return testing::AssertionResult(backstop_mw == 0 && min_hz > 49.15 && max_hz < 50.6)
           << fmt::format("{:.2f} to {:.2f} Hz, with {:.0f} MW by the backstops, for {}", min_hz,
                          max_hz, backstop_mw, format_steps(steps, phase_s));
  }

  audit::PhysicalOutcome play_steps(std::initializer_list<SweepStep> steps, double phase_s,
                                    Control control) const {
    const double start_s = (control == Control::table ? 2 : 12) + phase_s;
    std::string text =
        control == Control::local_default ? R"({at_s = 0, action = "kill", nodes = "controllers"},)"
        : control == Control::roster
            ? R"({at_s = 0, action = "partition", nodes = "controllers", from = ["zone:0", "zone:1"]},)"
            : "";
    text += format_steps(steps, start_s);
    const TemporaryDirectory directory;
    save_grid(model_, directory.get_path() / "grid.json");
    return simulate_scenario(parse_scenario(fmt::format(R"(
duration_s = {:.3f}
grid = {{case = "{}/grid.json"}}
system = {{controllers = 3, telemetry_per_s = 1000}}
step = [{}])",
                                                        start_s + std::rbegin(steps)->time_s + 4,
                                                        directory.get_path().string(), text)))
        .findings.physical_outcome;
  }

  GridModel model_ = generate_grid({20, 2, 100, 10}, 1);

 private:
  ContingencyId add_contingency(ContingencyId original, std::size_t element) {
    Contingency contingency = model_.contingencies[original];
    contingency.name = "second " + contingency.name;
    contingency.element = element;
    model_.contingencies.push_back(contingency);
    return model_.contingencies.size() - 1;
  }
};

class RadialSweepOfControls : public RadialSweep, public testing::WithParamInterface<Control> {};

INSTANTIATE_TEST_SUITE_P(, RadialSweepOfControls,
                         testing::Values(Control::table, Control::local_default, Control::roster));

TEST_P(RadialSweepOfControls, LineAfterOneOfItsTwoImports) {
  const ContingencyId second = split_import(0.5);
  for (const double gap_s : {0.0, 0.3, 0.7, 0.95, 1.2, 3.0}) {
    EXPECT_TRUE(is_balanced({make_trip(0, second), make_trip(gap_s, line)}, 0.75, GetParam()));
  }
}

TEST_P(RadialSweepOfControls, LineAfterBothOfItsImports) {
  const ContingencyId second = split_import(0.5);
  for (const double gap_s : {0.2, 0.5}) {
    EXPECT_TRUE(
        is_balanced({make_trip(0, import), make_trip(0.6, second), make_trip(0.6 + gap_s, line)},
                    0.75, GetParam()));
  }
}

TEST_P(RadialSweepOfControls, ImportAfterItsLine) {
  add_load_behind_line();
  for (const double gap_s : {0.03, 0.2, 1.0}) {
    EXPECT_TRUE(is_balanced({make_trip(0, line), make_trip(gap_s, import)}, 0.1, GetParam()));
  }
}

TEST_P(RadialSweepOfControls, LineThatFeedsItsAreaShedsNothing) {
  add_area(300);
  EXPECT_EQ(measure_shed_mw({make_trip(0, line)}, GetParam()), 0);
}

TEST_P(RadialSweepOfControls, ImportThatRunsDownBehindItsOpenLineAddsNothing) {
  add_area(150, 30);
  const SweepStep run_down{0.05, R"(action = "run_down", contingencies = [0], duration_s = 1)"};
  EXPECT_LE(measure_shed_mw({make_trip(0, line), run_down}, GetParam()),
            1.05 * measure_shed_mw({make_trip(0, line), make_trip(0.05, import)}, GetParam()));
}

TEST_P(RadialSweepOfControls, ImportAfterTheLineOfABalancedAreaHasReclosed) {
  const GridModel original = model_;
  for (const double load_mw : {230, 270}) {
    model_ = original;
    add_area(load_mw, 30);
    EXPECT_GE(
        measure_shed_mw({make_trip(0, line), make_return(0.6), make_trip(1.2, import)}, GetParam()),
        0.85 * measure_shed_mw({make_trip(1.2, import)}, GetParam()));
  }
}

TEST_F(RadialSweep, LineWhoseFlowHasReversedAddsNothingOnTheLocalDefault) {
  add_area(100);
  EXPECT_EQ(measure_shed_mw({make_trip(0, import), make_trip(1.2, line)}, Control::local_default),
            measure_shed_mw({make_trip(0, import), make_trip(1.8, line)}, Control::local_default));
}

TEST_F(RadialSweep, LineHasItsImportsShedAtAReducedGain) {
  const SweepStep gain{0, R"(action = "set_settings", gain_scale = 0.7)"};
  EXPECT_LE(measure_shed_mw({gain, make_trip(4, line)}),
            1.05 * measure_shed_mw({gain, make_trip(4, import)}));
}

TEST_F(RadialSweep, ImportAfterItsLineHasReclosed) {
  for (const double phase_s : phases_s) {
    EXPECT_TRUE(
        is_balanced({make_trip(0, line), make_return(0.5), make_trip(1.4, import)}, phase_s));
    EXPECT_TRUE(
        is_balanced({make_trip(0, line), make_return(1.7), make_trip(2.4, import)}, phase_s));
  }
}

TEST_F(RadialSweep, ImportAfterAFastRecloseOnTheLocalDefault) {
  EXPECT_TRUE(
      is_balanced({make_trip(0, line), make_return(0.25), make_return(1), make_trip(10, import)},
                  0.1, Control::local_default));
}

TEST_F(RadialSweep, DeenergizedImportWithLocalLoadAfterItsReturn) {
  add_load_behind_line();
  for (const double phase_s : phases_s) {
    EXPECT_TRUE(is_balanced({make_trip(0, line), make_return(7), make_trip(7.7, import)}, phase_s));
  }
}

TEST_F(RadialSweep, LineAfterItsImportHasReturned) {
  for (const double phase_s : phases_s) {
    for (const double return_s : {1.0, 5.0}) {
      EXPECT_TRUE(is_balanced(
          {make_trip(0, import), make_return(return_s), make_trip(return_s + 0.8, line)}, phase_s));
    }
  }
}

TEST_F(RadialSweep, LineDuringItsImportsRunDown) {
  const SweepStep run_down{0, R"(action = "run_down", contingencies = [0], duration_s = 6)"};
  for (const double gap_s : {0.3, 0.8, 1.3, 2.3, 3.0}) {
    EXPECT_TRUE(is_balanced({run_down, make_trip(gap_s, line)}, 0.75));
  }
}

TEST_F(RadialSweep, LineWithAReducedFlowAndAnUnwatchedParallelBranch) {
  const ContingencyId second = split_import(0.22);
  const std::size_t site = model_.detector_sites.size();
  model_.detector_sites.push_back(model_.detector_sites[model_.contingencies[line].detector_site]);
  model_.contingencies[second].detector_site = site;
  add_parallel_circuit();
  model_.contingencies.pop_back();
  model_.branches.back().is_in_service = false;
  remove_monitoring(import);
  // Neither a report nor a table shows the loss of the second import.
  const SweepStep outage{
      0,
      fmt::format(
          R"(action = "kill", nodes = ["controller:0", "controller:1", "detector:{}", "detector:{}"])",
          2 * site, 2 * site + 1)};
  EXPECT_TRUE(is_balanced({outage, make_trip(0.1, second), make_trip(1.5, line)}));
}

TEST_F(RadialSweep, ReturnedCircuitAfterItsImport) {
  const ContingencyId circuit = add_parallel_circuit();
  for (const double gap_s : {0.2, 0.4}) {
    EXPECT_TRUE(is_balanced({make_trip(0, circuit), make_return(6), make_trip(6.5, import),
                             make_trip(6.5 + gap_s, circuit)}));
  }
}

TEST_F(RadialSweep, LineAfterTheDispatchHasAbsorbedItsReturn) {
  const SweepStep redispatch{4, R"(action = "restore", repeat = false)"};
  remove_monitoring(import);
  EXPECT_KNOWN_BUG(is_balanced({make_trip(0, line), redispatch, make_trip(5, line)}, 1.75));
}

TEST_F(RadialSweep, ImportWhoseDetectorsHaveNotHeardItsLineAddsNothing) {
  add_area(150);
  const std::size_t site = model_.detector_sites.size();
  model_.detector_sites.push_back(model_.detector_sites[model_.contingencies[line].detector_site]);
  model_.contingencies[import].detector_site = site;
  const std::size_t line_site = model_.contingencies[line].detector_site;
  const SweepStep partition{
      0, fmt::format(R"(action = "partition", nodes = ["detector:{}", "detector:{}"], )"
                     R"(from = ["detector:{}", "detector:{}"])",
                     2 * site, 2 * site + 1, 2 * line_site, 2 * line_site + 1)};
  EXPECT_KNOWN_BUG(measure_shed_mw({partition, make_trip(0.1, line), make_trip(0.13, import)}) <=
                   1.05 * measure_shed_mw({make_trip(0.1, line), make_trip(0.4, import)}));
}

TEST_F(RadialSweep, CircuitAfterItsParallelHasReclosed) {
  const ContingencyId circuit = add_parallel_circuit();
  EXPECT_KNOWN_BUG(is_balanced({make_trip(0, circuit), make_return(6), make_trip(6.4, line),
                                make_return(6.8), make_trip(7.2, circuit)}));
}

}  // namespace
}  // namespace ras::sim::deterministic
