#include "arming/ac/ac_check.hpp"

#include <cmath>

#include "tests/arming/arming_fixture.hpp"
#include "tests/arming/load_pocket.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using namespace testing;

constexpr std::array<ContingencyId, 1> circuit = {0};

/// The closed-form voltage of the pocket on one lossless circuit; NaN beyond the transfer limit.
double compute_pocket_voltage_pu(const LoadPocket& pocket, double shed_mw) {
  const double active = (200 - shed_mw) / 100 * pocket.reactance_pu;
  const double reactive = active * pocket.load_mvar / 200;
  return std::sqrt(0.5 - reactive + std::sqrt(0.25 - reactive - active * active));
}

class AcCheckTest : public Test {
 protected:
  void set_grid(const LoadPocket& pocket) {
    model = make_load_pocket(pocket);
    settings = make_default_settings(model);
    snapshot = make_nominal_snapshot(model);
  }
  ComputedTable compute_checked() const { return compute_checked_table(model, snapshot, settings); }
  static double get_shed_mw(const ComputedTable& computed) {
    return get_total_mw(computed.details, get_entry(computed.table, circuit));
  }
  static std::string_view get_model_name(const ComputedTable& computed) {
    return list_vouching_models(computed.details).at(0);
  }

  GridModel model;
  Settings settings;
  GridSnapshot snapshot;
};

TEST_F(AcCheckTest, ShedsForAnOverloadThatOnlyTheMvaShows) {
  set_grid(reactive_overload);
  EXPECT_EQ(get_shed_mw(compute_table(model, snapshot, settings)), 0);
  const ComputedTable computed = compute_checked();
  const double shed_mw = get_shed_mw(computed);
  const double sent_mva = std::hypot(200, 100) * (1 - shed_mw / 200) /
                          compute_pocket_voltage_pu(reactive_overload, shed_mw);
  EXPECT_THAT(sent_mva, AllOf(Gt(200), Lt(210)));
  EXPECT_NEAR(computed.details.ac.singles[0].result.loading_percent, sent_mva / 2.1, 0.01);
  EXPECT_LT(computed.details.ac.branch_limits_mw[1], 204);
  EXPECT_EQ(get_model_name(computed), "ac");
  EXPECT_EQ(decode_table_details(encode_table_details(computed.details)), computed.details);
  EXPECT_THAT(explain_entry(model, computed, circuit).zones.at(0).feeders.at(0).constraint,
              HasSubstr("AC check"));
}

TEST_F(AcCheckTest, AlarmsAPairThatFailsOnlyInAc) {
  model = make_weak_pair_pocket();
  settings = make_default_settings(model);
  snapshot = make_nominal_snapshot(model);
  EXPECT_TRUE(compute_table(model, snapshot, settings).details.alarmed_cases.empty());
  const TableDetails details = compute_checked().details;
  EXPECT_THAT(details.alarmed_cases.list_cases(), ElementsAre(ContingencySet{0, 1}));
  EXPECT_THAT(details.alarms, has_alarm(ArmingAlarmKind::insecure_combination));
}

TEST_F(AcCheckTest, VerifiedTripleKeepsItsVoltage) {
  model = make_load_pocket({.reactance_pu = 0.12, .load_mvar = 80, .circuit_count = 4});
  model.contingencies.push_back({"circuit 2", ContingencyKind::line, 1, 0});
  model.contingencies.push_back({"circuit 3", ContingencyKind::line, 2, 0});
  settings = make_default_settings(model);
  snapshot = make_nominal_snapshot(model);
  const ComputedTable computed = compute_checked();
  const Contingencies triple = {0, 1, 2};
  const double voltage_pu =
      compute_pocket_voltage_pu({.reactance_pu = 0.12, .load_mvar = 80},
                                get_total_mw(computed.details, get_entry(computed.table, triple)));
  EXPECT_KNOWN_BUG(get_assurance(computed.details, triple) != Assurance::verified ||
                   voltage_pu >= model.ac->min_voltage_pu);
}

TEST_F(AcCheckTest, LaterTableKeepsFeedersThatOnlyTheVoltageStillNeeds) {
  const LoadPocket pocket{.rating_mva = 260, .reactance_pu = 0.12, .load_mvar = 80};
  set_grid(pocket);
  // The margin of a fast drift makes the entry large enough for the voltage too.
  snapshot.zone_drifts = {0.45F};
  AcFindings findings = run_ac_check(model, snapshot, settings, {});
  ASSERT_EQ(findings.singles[0].result.verdict, AcVerdict::secure);
  ASSERT_FALSE(findings.singles[0].is_corrected);
  snapshot.zone_drifts = {0};
  const auto compute_later_voltage_pu = [&] {
    return compute_pocket_voltage_pu(
        pocket, get_shed_mw(compute_corrected_table(model, snapshot, settings, {}, findings)));
  };
  EXPECT_GE(compute_later_voltage_pu(), model.ac->min_voltage_pu);
  findings.guarded_corrections.reset();
  EXPECT_LT(compute_later_voltage_pu(), model.ac->min_voltage_pu);
}

TEST_F(AcCheckTest, ShedsForLowVoltageAndForCollapse) {
  for (const double reactance_pu : {0.12, 0.175}) {
    const LoadPocket pocket{.reactance_pu = reactance_pu, .load_mvar = 80};
    ASSERT_EQ(std::isnan(compute_pocket_voltage_pu(pocket, 0)), reactance_pu == 0.175);
    set_grid(pocket);
    const ComputedTable computed = compute_checked();
    EXPECT_THAT(compute_pocket_voltage_pu(pocket, get_shed_mw(computed)),
                AllOf(Gt(0.9), Lt(0.915)));
    EXPECT_EQ(get_model_name(computed), "ac");
  }
}

TEST_F(AcCheckTest, ShedsForTheVoltageSupportThatGoesWithARadialLine) {
  for (const double reactance_pu : {0.12, 0.175}) {
    const LoadPocket pocket{.reactance_pu = reactance_pu, .load_mvar = 80, .circuit_count = 1};
    model = make_load_pocket(pocket);
    model.buses.push_back({1});
    model.branches.push_back({2, 1, 0.01});
    model.generators[0].output_mw -= 20;
    model.generators.push_back({.bus = 2, .output_mw = 20, .capacity_mw = 20});
    model.contingencies[0].element = 1;
    auto data = std::make_shared<AcData>(*model.ac);
    data->buses.emplace_back();
    data->branches.emplace_back();
    data->generators.push_back({1, -200, 200});
    model.ac = data;
    settings = make_default_settings(model);
    snapshot = make_nominal_snapshot(model);
    const ComputedTable computed = compute_checked();
    EXPECT_THAT(compute_pocket_voltage_pu(pocket, get_shed_mw(computed)), AllOf(Gt(0.9), Lt(0.93)));
    EXPECT_EQ(get_model_name(computed), "ac");
  }
}

TEST_F(AcCheckTest, ShedsForLossesThatTheReserveCannotCover) {
  set_grid({.resistance_pu = 0.04, .other_load_mw = 1});
  model.generators[0].capacity_mw = 202;
  const ComputedTable unchecked = compute_table(model, snapshot, settings);
  EXPECT_EQ(explain_entry(model, unchecked, circuit).ac.verdict, AcVerdict::deficit);
  const ComputedTable computed = compute_checked();
  EXPECT_THAT(get_shed_mw(computed), AllOf(Ge(5), Le(15)));
  EXPECT_EQ(get_model_name(computed), "ac");
}

TEST_F(AcCheckTest, GivesUpTheMarginBeforeItAlarms) {
  set_grid({.rating_mva = 212, .load_mvar = 100});
  EXPECT_EQ(get_shed_mw(compute_checked()), 20);
  settings.contingency_caps_mw[0] = 16;
  const ComputedTable computed = compute_checked();
  EXPECT_EQ(get_shed_mw(computed), 15);
  EXPECT_EQ(get_model_name(computed), "ac");
}

TEST_F(AcCheckTest, AlarmsWhatNoShedWithinTheFrequencyBoundCures) {
  set_grid({.reactance_pu = 0.175, .load_mvar = 80, .other_load_mw = 1});
  const ComputedTable computed = compute_checked();
  EXPECT_EQ(get_shed_mw(computed), 0);
  EXPECT_THAT(computed.details.alarms, has_alarm(ArmingAlarmKind::ac_insecure));
  const EntryExplanation explanation = explain_entry(model, computed, circuit);
  EXPECT_EQ(explanation.assurance, Assurance::alarmed);
  EXPECT_EQ(explanation.verified_by, "none");
  EXPECT_EQ(explanation.ac.verdict, AcVerdict::no_solution);
  EXPECT_FALSE(explanation.is_secure);

  const ComputedTable successor =
      compute_corrected_table(model, snapshot, settings, {}, inherit_ac_findings(model, computed));
  EXPECT_TRUE(is_alarmed(successor.details, circuit));
}

TEST_F(AcCheckTest, AdvisesTheGeneratorChangeThatCuresAnOverload) {
  set_grid(reactive_overload);
  model.generators.push_back({.bus = 1, .capacity_mw = 100});
  auto data = std::make_shared<AcData>(*model.ac);
  data->generators.emplace_back();
  model.ac = data;
  snapshot = make_nominal_snapshot(model);
  settings.contingency_caps_mw[0] = 1;
  const ComputedTable computed = compute_checked();
  EXPECT_EQ(get_model_name(computed), "none");
  const std::vector<GeneratorChange>& changes = computed.details.contingencies[0].generator_changes;
  ASSERT_EQ(changes.size(), 2);
  EXPECT_EQ(changes[1].generator, 1);
  EXPECT_THAT(changes[1].change_mw, AllOf(Gt(20), Lt(30)));
}

TEST_F(AcCheckTest, OnlyTheDcModelVouchesIfTheIntactGridHasNoSolution) {
  set_grid({.reactance_pu = 0.6});
  const ComputedTable computed = compute_checked();
  EXPECT_EQ(get_model_name(computed), "dc");
  EXPECT_THAT(computed.details.alarms, has_alarm(ArmingAlarmKind::ac_base_case));
}

TEST_F(AcCheckTest, InheritedCorrectionFollowsTheLoadUntilItIsNoLongerNeeded) {
  set_grid(reactive_overload);
  AcFindings findings = run_ac_check(model, snapshot, settings, {});
  const auto check_again = [&](double load_scale) {
    snapshot = make_nominal_snapshot(model, load_scale);
    findings = run_ac_check(model, snapshot, settings, {.ac_corrections = &findings.corrections});
    const ComputedTable computed = compute_corrected_table(model, snapshot, settings, {}, findings);
    EXPECT_EQ(get_model_name(computed), "ac");
    EXPECT_NEAR(get_shed_mw(computed), get_shed_mw(compute_checked()), 5.5) << load_scale;
    return get_shed_mw(computed);
  };
  EXPECT_GT(check_again(1), 15);
  EXPECT_GT(check_again(1.05), 25);
  EXPECT_LT(check_again(0.95), 15);
  EXPECT_EQ(check_again(0.8), 0);
  EXPECT_FALSE(findings.singles[0].is_corrected);
}

TEST_F(AcCheckTest, LaterTablesKeepTheCorrectionButClaimOnlyTheCheckedEntryAndState) {
  set_grid(reactive_overload);
  const AcFindings findings = run_ac_check(model, snapshot, settings, {});
  const auto compute_later = [&](const GridSnapshot& later) {
    return compute_corrected_table(model, later, settings, {}, findings);
  };
  EXPECT_EQ(get_model_name(compute_later(make_nominal_snapshot(model, 1.004))), "ac");
  EXPECT_EQ(get_model_name(compute_later(make_nominal_snapshot(model, 1.05))), "dc");

  GridSnapshot switched = snapshot;
  switched.branches[1].is_closed = false;
  EXPECT_TRUE(compute_later(switched).details.ac.singles[0].is_stale);

  settings.inhibited_feeders = {findings.corrections.checked_entries[0].at(0)};
  const ComputedTable other_entry = compute_later(snapshot);
  EXPECT_THAT(get_entry(other_entry.table, circuit), Not(Contains(settings.inhibited_feeders[0])));
  EXPECT_EQ(get_shed_mw(other_entry), 20);
  EXPECT_EQ(get_model_name(other_entry), "dc");
}

}  // namespace
}  // namespace ras
