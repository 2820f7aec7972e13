#include "arming/ac/ac_check.hpp"
#include "arming/optimization/table_plan.hpp"
#include "grid/ac_data.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

constexpr UnitId regulating_unit{1};
constexpr UnitId passive_unit{2};

/// A plant of three 60 MW units exports over two circuits, of which one can carry two units. Only
/// the cheapest unit holds the voltage, against a protected load of 60 Mvar.
GridModel make_plant_with_one_regulator() {
  const Branch line{.from_bus = 1, .to_bus = 0, .reactance_pu = 0.3, .emergency_rating_mw = 130};
  const Generator unit{.bus = 1, .output_mw = 60, .capacity_mw = 60, .inertia_mw_s = 300};
  return {.zones = {{"zone"}},
          .substations = {{"city"}, {"plant"}},
          .buses = {{0}, {1}},
          .branches = {line, line},
          .generators = {{0, 2840, 4000, 1, 20'000}, unit, unit, unit},
          .feeders = {{"city", 0, 3000}, {"works", 1, 20, true}},
          .contingencies = {{"circuit", ContingencyKind::line, 0, 0}},
          .detector_sites = {1},
          .ac = std::make_shared<AcData>(
              AcData{.buses = {{3000, 0}, {20, 60}},
                     .branches = {{}, {}},
                     .generators = {{1, -9000, 9000}, {1, -200, 200}, {}, {}}}),
          .trippable_units = {{regulating_unit, 0.01}, {passive_unit}},
          .max_generation_trip_mw = 3000};
}

class UnitAcTest : public testing::Test {
 protected:
  ComputedTable compute_checked() const {
    const UnitCandidates candidates = search_checked_candidates(model, snapshot, settings, {});
    return compute_checked_table(model, snapshot, settings, {.unit_candidates = &candidates});
  }

  GridModel model = make_plant_with_one_regulator();
  Settings settings = make_default_settings(model);
  GridSnapshot snapshot = make_nominal_snapshot(model);
};

TEST_F(UnitAcTest, UnitWhoseVoltageSupportIsNeededGivesWayToACostlierOne) {
  const ComputedTable checked = compute_checked();
  EXPECT_THAT(get_test_units(checked.table.common, 0), testing::ElementsAre(passive_unit));
  EXPECT_EQ(list_vouching_models(checked.details).at(0), "ac");
  model.ac.reset();
  EXPECT_THAT(get_test_units(compute_checked().table.common, 0),
              testing::ElementsAre(regulating_unit));
}

TEST_F(UnitAcTest, TableDoesNotChangeToCheaperUnitsThatNoCheckHasSolved) {
  const UnitCandidates candidates = search_checked_candidates(model, snapshot, settings, {});
  const UnitCandidates former_candidates = {{{passive_unit}}};
  const AcFindings findings =
      run_ac_check(model, snapshot, settings, {.unit_candidates = &former_candidates});
  const ComputeOptions options{.unit_candidates = &candidates};
  const ComputedTable computed =
      compute_corrected_table(model, snapshot, settings, options, findings);
  EXPECT_THAT(get_test_units(computed.table.common, 0), testing::ElementsAre(passive_unit));
  const ComputedTable successor = compute_corrected_table(
      model, snapshot, settings, options, inherit_ac_findings(model, compute_checked()));
  EXPECT_THAT(get_test_units(successor.table.common, 0), testing::ElementsAre(passive_unit));
}

TEST_F(UnitAcTest, CheckThatStartsFromAnOlderPlanKeepsThePreviousChecksUnits) {
  constexpr UnitId other_unit{3};
  model.trippable_units = {{passive_unit}, {other_unit}};
  const UnitCandidates older_candidates = {{{passive_unit}}};
  const UnitCandidates newer_candidates = {{{other_unit}}};
  const UnitCandidates all_candidates = {{{passive_unit}, {other_unit}}};
  TablePlan older_plan;
  compute_table(model, snapshot, settings,
                {.unit_candidates = &older_candidates, .next_plan = &older_plan});
  const AcFindings previous =
      run_ac_check(model, snapshot, settings, {.unit_candidates = &newer_candidates});
  const AcFindings next = run_ac_check(model, snapshot, settings,
                                       {.ac_corrections = &previous.corrections,
                                        .unit_candidates = &all_candidates,
                                        .kept_plan = &older_plan});
  EXPECT_THAT(next.corrections.checked_units.at(0), testing::ElementsAre(other_unit));
}

TEST_F(UnitAcTest, LineIsAlarmedAndTripsNothingIfItsOnlyUnitFailsInAc) {
  settings.inhibited_units = {passive_unit};
  const ComputedTable checked = compute_checked();
  EXPECT_THAT(checked.table.common.units, testing::IsEmpty());
  EXPECT_TRUE(is_alarmed(checked.details, Contingencies{0}));
}

}  // namespace
}  // namespace ras
