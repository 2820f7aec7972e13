#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

/// Two towns of sixteen 50 MW feeders, with a headroom of 101 MW and a safe surplus of 172 MW.
/// Contingencies 0 to 2 are 210 MW imports. The last is a line whose twin needs three feeders.
class CoarseFeeders : public ArmingTest {
 protected:
  static constexpr ContingencyId line = 3;
  static constexpr double noise_mw = 1;

  CoarseFeeders() {
    model = {.zones = {{"west"}, {"east"}},
             .substations = {{"plant", 0}, {"town", 0}, {"city", 1}},
             .buses = {{0}, {1}, {2}},
             .branches = {{0, 1, 0.01, 0, 680}, {0, 1, 0.01, 0, 680}, {0, 2, 0.01, 0, 1000}},
             .generators = {{0, 1000, 1800, 1, 5000}},
             .detector_sites = {0}};
    model.frequency.droop_pu = 0.2;
    model.frequency.load_damping_pu = 1;
    model.frequency.security_limit_hz = 49.2;
    model.frequency.underfrequency_stages_hz = {49};
    for (std::uint32_t unit = 1; unit <= line; ++unit) {
      model.generators.push_back({.output_mw = 210, .capacity_mw = 210, .is_interconnector = true});
      model.contingencies.push_back({"import", ContingencyKind::interconnector, unit, 0});
    }
    model.contingencies.push_back({"line", ContingencyKind::line, 0, 0});
    // An entry takes the largest feeders of a bus, which are not the first of the balance list.
    for (std::uint32_t index = 0; index < 32; ++index) {
      model.feeders.push_back({"feeder", 1 + index / 16, 50 + 0.001 * index});
    }
    reset_state();
  }

  void reset_state() {
    settings = make_default_settings(model);
    snapshot = make_nominal_snapshot(model);
  }
};

TEST_F(CoarseFeeders, PairShedsTheReliefAndTheDeficitOnceEach) {
  const ComputedTable computed = compute();
  EXPECT_NEAR(get_entry_mw(computed, {line}), 150, noise_mw);
  EXPECT_NEAR(get_entry_mw(computed, {0}), 150, noise_mw);
  EXPECT_NEAR(get_entry_mw(computed, {0, line}), 300, noise_mw);
  EXPECT_NEAR(get_entry_mw(computed, {0, 1}), 350, noise_mw);
  EXPECT_EQ(get_assurance(computed.details, Contingencies{0, line}), Assurance::verified);
}

TEST_F(CoarseFeeders, ReliefOfASingleOutranksItsReserve) {
  settings.balance_margin_percent = 100;
  const ComputedTable computed = compute();
  EXPECT_NEAR(get_entry_mw(computed, {line}), 150, noise_mw);
  for (const Contingencies& ids : list_all_cases()) {
    EXPECT_EQ(is_alarmed(computed.details, ids), ids.size() > 1 && ids[0] == line)
        << testing::PrintToString(ids);
    EXPECT_LE(explain_entry(model, computed, ids).max_frequency_hz, 51.5);
  }
}

TEST_F(CoarseFeeders, InsecureSingleGetsEffectiveReliefUpToTheFrequencyBound) {
  model.branches[1].emergency_rating_mw = 560;
  const ComputedTable computed = compute();
  EXPECT_NEAR(get_entry_mw(computed, {line}), 150, noise_mw);
  EXPECT_NEAR(computed.details.contingencies[line].shortfall_mw, 90, noise_mw);
  for (const Contingencies& ids : list_all_cases()) {
    EXPECT_EQ(is_alarmed(computed.details, ids), ids[0] == line) << testing::PrintToString(ids);
    EXPECT_LE(explain_entry(model, computed, ids).max_frequency_hz, 51.5);
  }
}

TEST_F(CoarseFeeders, InsecureSingleGetsLittleIneffectiveRelief) {
  // The twin carries a fifth of the town's load after the outage.
  model.branches.push_back({0, 1, 0.0025, 0, 1000});
  model.branches[1].emergency_rating_mw = 120;
  model.branches[0].reactance_pu = 0.002;
  reset_state();
  const ComputedTable computed = compute();
  EXPECT_TRUE(is_alarmed(computed.details, Contingencies{line}));
  EXPECT_NEAR(get_entry_mw(computed, {line}), 50, noise_mw);
}

TEST_F(CoarseFeeders, InsecureSingleTakesNoReliefFromASecureOne) {
  model.branches[1].emergency_rating_mw = 560;
  model.branches.push_back({0, 2, 0.01, 0, 790});
  model.contingencies = {{"insecure", ContingencyKind::line, 0, 0},
                         {"secure", ContingencyKind::line, 2, 0}};
  reset_state();
  const ComputedTable computed = compute();
  EXPECT_NEAR(get_entry_mw(computed, {0}), 100, noise_mw);
  EXPECT_NEAR(get_entry_mw(computed, {1}), 50, noise_mw);
  EXPECT_FALSE(is_alarmed(computed.details, Contingencies{1}));
  EXPECT_LE(explain_entry(model, computed, Contingencies{0, 1}).max_frequency_hz, 51.5);
}

TEST_F(CoarseFeeders, OneLargeFeederReplacesTwoThatExceedTheBound) {
  model.feeders = {{"first", 1, 100},
                   {"second", 1, 400},
                   {"fitting", 2, 120},
                   {"city", 2, 680, true},
                   {"town", 1, 300, true}};
  model.contingencies.resize(1);
  reset_state();
  const ComputedTable computed = compute();
  EXPECT_THAT(list_entry(computed, {0}), testing::ElementsAre(2));
  EXPECT_THAT(computed.details.alarms, testing::IsEmpty());
}

TEST_F(CoarseFeeders, ShortfallIsWhatRemainsAndMayBeZero) {
  const auto get_verdict = [&](ContingencyId id) {
    const TableDetails details = compute().details;
    EXPECT_THAT(details.alarms, has_alarm(ArmingAlarmKind::shortfall));
    return std::pair(details.contingencies[id].get_insecurity(),
                     details.contingencies[id].shortfall_mw);
  };
  model.branches[1].emergency_rating_mw = 752;
  settings.contingency_caps_mw[line] = 60;
  EXPECT_THAT(get_verdict(line), testing::Pair(Insecurity::margin, 0));
  settings.contingency_caps_mw[line] = 0;
  EXPECT_THAT(get_verdict(line),
              testing::Pair(Insecurity::shortfall, testing::FloatNear(48, noise_mw)));
  model.contingencies[line].element = 2;
  EXPECT_THAT(get_verdict(line),
              testing::Pair(Insecurity::split, testing::FloatNear(800, noise_mw)));
  snapshot.frequency_hz = 49.1;
  EXPECT_THAT(get_verdict(0), testing::Pair(Insecurity::frequency, 0));
}

}  // namespace
}  // namespace ras
