// Open bugs of the README's known issues that one computation shows.

#include "arming/import_limit/import_search.hpp"
#include "arming/local_default/compute_default.hpp"
#include "arming/local_default/load_range.hpp"
#include "arming/network/ac_study.hpp"
#include "tests/arming/arming_fixture.hpp"
#include "tests/support/export_plants.hpp"
#include "tests/support/known_bugs.hpp"
#include "tests/support/raw_case_text.hpp"

namespace ras {
namespace {

class ArmingKnownIssue : public ArmingTest {
 protected:
  void reset_state() {
    settings = make_default_settings(model);
    snapshot = make_nominal_snapshot(model);
  }
};

TEST_F(ArmingKnownIssue, DefaultRelievesALineWhoseOverloadIsSmallAtALighterLoad) {
  // Two lines of 700 MW carry 800 MW.
  model = {.zones = {{"west"}, {"east"}},
           .substations = {{"plant", 0}, {"town", 0}, {"city", 1}},
           .buses = {{0}, {1}, {2}},
           .branches = {{0, 1, 0.01, 0, 700}, {0, 1, 0.01, 0, 700}, {1, 2, 0.01, 0, 1000}},
           .generators = {{0, 800, 6000, 1, 40000}},
           .feeders = std::vector<Feeder>(16, {"town", 1, 25}),
           .contingencies = {{"line", ContingencyKind::line, 0, 0}},
           .detector_sites = {0}};
  model.feeders.resize(24, {"city", 2, 50});
  reset_state();
  const auto compute_peak_flow_mw = [&] {
    const LocalDefault local_default = *compute_default_table(model, settings).local_default;
    const StudiedLoad peak = solve_load_range(model, settings, 9).back();
    return 32 * peak.point.feeder_mw[0] -
           peak.compute_load_mw(peak.get_entry(local_default, Contingencies{0}));
  };
  EXPECT_KNOWN_BUG(compute_peak_flow_mw() <= 700);
  settings.large_relief_contingencies = {0};
  EXPECT_LE(compute_peak_flow_mw(), 700);
}

TEST_F(ArmingKnownIssue, ImportLimitIsFoundIfALineNeedsAUnit) {
  add_export_plant(3, model);
  reset_state();
  const UnitCandidates candidates = search_unit_candidates(model, snapshot, settings, {});
  ComputeOptions options;
  options.unit_candidates = &candidates;
  ComputedTable computed = compute(options);
  ASSERT_FALSE(find_import_violation(model, computed));
  publish_import_limit(model, compute_import_limit(model, snapshot, settings), {}, snapshot.time,
                       computed);
  EXPECT_KNOWN_BUG(!computed.details.import_limit.is_pending());
}

TEST_F(ArmingKnownIssue, GenerationThatNearlyCancelsALoadDoesNotInflateItsReactivePower) {
  // Solves the state with 79 MW of embedded generation, on a case that has case_generation_mw.
  const auto solve_voltage_pu = [&](double case_generation_mw) {
    RawCaseText source;
    source.sections["LOAD"] = fmt::format(
        "20,'1',1,1,1,279,20\n30,'A',1,1,2,100,30\n30,'B',1,1,2,{},0\n", -case_generation_mw);
    model = import_raw(source);
    snapshot = make_nominal_snapshot(model);
    snapshot.feeders[find_key(model.feeders, "30_B")].mw = -79;
    const AcStudy study(model, make_operating_point(model, snapshot));
    return study.get_intact() ? study.get_intact()->get_voltage_pu(find_key(model.buses, "30")) : 0;
  };
  ASSERT_GT(solve_voltage_pu(79), 0.95);
  EXPECT_KNOWN_BUG(solve_voltage_pu(98) > 0.95);
}

TEST_F(ArmingKnownIssue, UpgradeArmsTheFrequencyLoopThatReplacesTheMakeupOfRelease02) {
  const auto get_secure_deficit_kw = [&](FormatLevel level) {
    return compute_default_table(model, settings, 1, level).local_default->common.secure_deficit_kw;
  };
  model = sim::generate_grid({20, 2, 100, 6}, 1);
  reset_state();
  ASSERT_GT(get_secure_deficit_kw(FormatLevel::level_1), 0);
  EXPECT_KNOWN_BUG(get_secure_deficit_kw(FormatLevel::level_0) > 0);
}

TEST_F(ArmingKnownIssue, UpgradeKeepsTheLargeReliefOfRelease02UntilItsSettingIsAccepted) {
  // A MW of shed lowers the plant's export by 0.06 MW.
  model = {.zones = {{"zone"}},
           .substations = {{"plant", 0}, {"system", 0}},
           .buses = {{0}, {1}},
           .branches = std::vector<Branch>(2, {0, 1, 0.02, 0, 560}),
           .generators = {{0, 600, 900, 0.06, 4000}, {1, 9400, 20000, 0.94, 100000}},
           .feeders = std::vector<Feeder>(400, {"feeder", 1, 25}),
           .contingencies = {{"circuit", ContingencyKind::line, 0, 0}},
           .detector_sites = {0}};
  reset_state();
  const ComputeOptions options{.format_level = FormatLevel::level_0};
  EXPECT_KNOWN_BUG(!list_entry(compute(options), {0}).empty());
  settings.large_relief_contingencies = {0};
  EXPECT_FALSE(list_entry(compute(options), {0}).empty());
}

}  // namespace
}  // namespace ras
