// Open bugs of the tables, each reduced to its cause. The README's known issues list them.

#include "arming/ac/ac_check.hpp"
#include "arming/analysis/entry_physics.hpp"
#include "tests/arming/arming_fixture.hpp"
#include "tests/arming/load_pocket.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

class TableLimits : public ArmingTest {
 protected:
  void reset_state() {
    settings = make_default_settings(model);
    snapshot = make_nominal_snapshot(model);
  }

  /// Six registered units of 100 MW, with 30% of the participation, export over two circuits. The
  /// first is the contingency.
  void build_plant(double rating_mw) {
    model = {.zones = {{"zone"}},
             .substations = {{"plant", 0}, {"system", 0}},
             .buses = {{0}, {1}},
             .branches = std::vector<Branch>(2, {0, 1, 0.02, 0, rating_mw}),
             .contingencies = {{"circuit", ContingencyKind::line, 0, 0}},
             .detector_sites = {0}};
    for (std::uint32_t unit = 0; unit < 6; ++unit) {
      model.generators.push_back({0, 100, 150, 0.05, 600});
      model.trippable_units.push_back({UnitId{unit}});
    }
    model.generators.push_back({1, 9400, 20000, 0.7, 100000});
    model.feeders.insert(model.feeders.end(), 400, {"feeder", 1, 25});
    model.max_generation_trip_mw = 3000;
    reset_state();
  }

  UnitCandidates search_units() const {
    return search_unit_candidates(model, snapshot, settings, {});
  }
};

TEST_F(TableLimits, TableWithEarlierCandidatesShedsNoMoreThanAFreshOne) {
  build_plant(580);
  snapshot = make_nominal_snapshot(model, 0.9);
  const UnitCandidates earlier = search_units();
  reset_state();
  const UnitCandidates fresh = search_units();
  EXPECT_KNOWN_BUG(get_entry_mw(compute({.unit_candidates = &earlier}), {0}) <=
                   1.04 * get_entry_mw(compute({.unit_candidates = &fresh}), {0}));
}

TEST_F(TableLimits, LineThatNothingSecuresTripsTheUnitsThatLessenItsOverload) {
  build_plant(320);
  model.max_generation_trip_mw = 110;
  model.feeders.assign(1, {"protected", 1, 10000, true});
  reset_state();
  const UnitCandidates candidates = search_units();
  const ComputedTable computed = compute({.unit_candidates = &candidates});
  ASSERT_TRUE(is_alarmed(computed.details, Contingencies{0}));
  EXPECT_KNOWN_BUG(computed.details.contingencies[0].unit_mw > 0);
}

TEST_F(TableLimits, LargeManualShedWithholdsOnlyFromSetsAtTheFrequencyLimit) {
  for (Branch& branch : model.branches) {
    branch.emergency_rating_mw *= 0.88;
  }
  const ComputedTable computed = compute();
  const CommonSection& common = computed.table.common;
  const std::uint64_t surplus = common.storm.budget * 11 / 20;
  const auto is_withheld_needlessly = [&](const Contingencies& ids) {
    const double shed_mw = get_entry_mw(computed, ids) + 1e-6 * double(surplus * common.unit_w);
    const EntryPhysics physics(model, computed.details, ids);
    return !is_alarmed(computed.details, ids) &&
           compute_entry_extent(common, ids, surplus).relieved_count < ids.size() &&
           physics.compute_frequency_extremes(shed_mw).max_rise_hz < 1.3;
  };
  EXPECT_KNOWN_BUG(std::ranges::none_of(list_all_cases(), is_withheld_needlessly));
}

TEST_F(TableLimits, SingleThatIsVerifiedOnAnEarlierAcCheckKeepsItsVoltage) {
  model = make_load_pocket({.reactance_pu = 0.12, .load_mvar = 80});
  reset_state();
  const AcFindings findings = run_ac_check(model, make_nominal_snapshot(model, 0.6), settings, {});
  const ComputedTable computed = compute_corrected_table(model, snapshot, settings, {}, findings);
  const EntryExplanation explanation = explain_entry(model, computed, Contingencies{0});
  EXPECT_KNOWN_BUG(explanation.assurance != Assurance::verified || !explanation.ac.has_failed());
}

TEST_F(TableLimits, ExportThatFollowsALinesReliefStaysUnderTheFrequencyLimit) {
  model = make_load_pocket({.rating_mva = 120, .other_load_mw = 1000});
  model.ac.reset();
  reset_state();
  const double export_mw = 0.9 * compute().details.safe_surplus_mw;
  model.generators[0].output_mw += export_mw;
  model.generators.push_back({.output_mw = -export_mw, .is_interconnector = true});
  model.contingencies.push_back({"export", ContingencyKind::interconnector, 1, 0});
  reset_state();
  const ComputedTable computed = compute();
  ASSERT_LE(explain_entry(model, computed, Contingencies{1}).max_frequency_hz, 51.5);
  EXPECT_KNOWN_BUG(explain_entry(model, computed, Contingencies{0, 1}).max_frequency_hz <= 51.5);
}

}  // namespace
}  // namespace ras
