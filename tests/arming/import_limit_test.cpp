#include "arming/ac/ac_check.hpp"
#include "arming/import_limit/import_search.hpp"
#include "grid/ac_data.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

/// A link at bus 0 imports 400 MW over two circuits of 600 MW each, to 10,000 MW of load at bus 1.
class ImportLimitTest : public ArmingTest {
 protected:
  ImportLimitTest() {
    model = {.zones = {{"zone"}},
             .substations = {{"border", 0}, {"system", 0}},
             .buses = {{0}, {1}},
             .branches = std::vector<Branch>(2, {0, 1, 0.02, 0, 600}),
             .generators = {{0, 400, 5000, 0, 0, true}, {1, 9600, 14000, 1, 70000}},
             .feeders = std::vector<Feeder>(400, {"feeder", 1, 25}),
             .contingencies = {{"link", ContingencyKind::interconnector, 0, 0},
                               {"circuit", ContingencyKind::line, 0, 0}},
             .detector_sites = {0}};
    settings = make_default_settings(model);
    snapshot = make_nominal_snapshot(model);
  }

  ImportLimit search() const { return compute_import_limit(model, snapshot, settings); }

  TableDetails publish(const ImportLimit& limit, InputRevisions revisions = {},
                       TimePoint time = {}) const {
    ComputedTable computed = compute();
    publish_import_limit(model, limit, revisions, time, computed);
    return computed.details;
  }

  void set_import(float import_mw) {
    snapshot.generators[0].mw = import_mw;
    snapshot.generators[1].mw = 10000 - import_mw;
  }
};

TEST_F(ImportLimitTest, NamesTheSingleAndTheBranchThatBindFromEitherSide) {
  for (const float import_mw : {0.0F, 400.0F, 900.0F, 3000.0F}) {
    set_import(import_mw);
    const ImportLimit limit = search();
    EXPECT_THAT(limit.limit_mw, testing::AllOf(testing::Gt(560), testing::Le(600))) << import_mw;
    EXPECT_EQ(limit.constraint.kind, ImportConstraintKind::contingency);
    EXPECT_EQ(limit.constraint.contingency, 1);
    EXPECT_EQ(limit.constraint.branch, 1);
    EXPECT_EQ(
        testing::Value(publish(limit).alarms, has_alarm(ArmingAlarmKind::import_limit_exceeded)),
        import_mw > 600);
  }
}

TEST_F(ImportLimitTest, NamesTheBaseCaseOrTheCapacity) {
  model.contingencies.pop_back();
  settings = make_default_settings(model);
  EXPECT_THAT(search().limit_mw, testing::AllOf(testing::Gt(1130), testing::Le(1200)));
  EXPECT_EQ(search().constraint.kind, ImportConstraintKind::base_case);
  model.generators[0].capacity_mw = 700;
  EXPECT_FLOAT_EQ(search().limit_mw, 700);
  EXPECT_EQ(search().constraint.kind, ImportConstraintKind::capacity);
  set_import(699.9F);
  EXPECT_FLOAT_EQ(search().limit_mw, 700);
}

TEST_F(ImportLimitTest, IsZeroIfNoImportIsSecure) {
  model.contingencies.push_back({"the only unit", ContingencyKind::generator, 1, 0});
  settings = make_default_settings(model);
  const ImportLimit limit = search();
  EXPECT_EQ(limit.limit_mw, 0);
  EXPECT_FALSE(limit.is_secure || limit.is_unknown());
  EXPECT_EQ(limit.constraint.contingency, 2);
}

TEST_F(ImportLimitTest, ExportToAnotherIslandIsNoImport) {
  model.buses.push_back({1});
  model.generators.push_back({1, -300, 700, 0, 0, true});
  model.generators.push_back({2, 300, 700, 0, 0, true});
  model.generators.push_back({2, 200, 1000, 1, 5000});
  model.generators[1].output_mw += 300;
  model.feeders.push_back({"island", 2, 500});
  settings = make_default_settings(model);
  snapshot = make_nominal_snapshot(model);
  EXPECT_FLOAT_EQ(compute().details.import_mw, 400);
  EXPECT_THAT(search().limit_mw, testing::AllOf(testing::Gt(560), testing::Le(600)));
}

/// At unity power factor, a link behind 0.1 pu is at 0.9 pu with 392 MW. Above 500 MW there is no
/// solution.
class WeakLinkTest : public ImportLimitTest, public testing::WithParamInterface<bool> {
 protected:
  WeakLinkTest() {
    model.branches = {{0, 1, 0.1, 0, 5000}};
    model.contingencies.pop_back();
    AcData data{
        .buses = {{}, {10000}}, .branches = {{}}, .generators = {{1, 0, 0}, {1, -9000, 9000}}};
    if (const bool has_low_bus = GetParam(); has_low_bus) {
      model.buses.push_back({1});
      model.branches.push_back({1, 2, 1.0, 0, 5000});
      model.feeders.back().bus = 2;
      data.buses = {{}, {9975}, {25, 10}};
      data.branches.emplace_back();
    }
    model.ac = std::make_shared<AcData>(std::move(data));
    settings = make_default_settings(model);
    snapshot = make_nominal_snapshot(model);
  }
};

TEST_P(WeakLinkTest, LimitKeepsTheVoltageWhateverThePresentImport) {
  for (const float import_mw : {100.0F, 450.0F, 600.0F}) {
    set_import(import_mw);
    ComputedTable computed = compute_checked_table(model, snapshot, settings);
    publish_import_limit(model, search(), {}, {}, computed);
    EXPECT_THAT(computed.details.safe_import_limit_mw,
                testing::AllOf(testing::Gt(360), testing::Le(393)))
        << import_mw;
    EXPECT_EQ(computed.details.import_limit.constraint.kind, ImportConstraintKind::base_case);
    EXPECT_EQ(
        testing::Value(computed.details.alarms, has_alarm(ArmingAlarmKind::import_limit_exceeded)),
        import_mw > 393);
  }
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutALowBus, WeakLinkTest, testing::Bool());

TEST_F(ImportLimitTest, LimitThatStillHoldsTakesThreeProbes) {
  const float limit_mw = search().limit_mw;
  ImportSearch repeated(model, snapshot, settings, {}, limit_mw);
  while (!repeated.is_finished()) {
    repeated.run_probe();
  }
  EXPECT_EQ(repeated.get_limit().limit_mw, limit_mw);
  EXPECT_EQ(repeated.get_probe_count(), 3);
}

TEST_F(ImportLimitTest, TableOfAnotherStateClaimsOnlyWhatItHasVerified) {
  const ImportLimit limit = search();
  EXPECT_EQ(publish(limit, {}, TimePoint{30s}).import_limit, limit);
  for (const TableDetails& details : {publish(limit, {.settings = 1}), publish(limit, {.model = 1}),
                                      publish(limit, {}, TimePoint{10min}), publish({})}) {
    EXPECT_TRUE(details.import_limit.is_pending());
    EXPECT_EQ(details.safe_import_limit_mw, 400);
  }
  snapshot.branches[1].is_closed = false;
  model.branches[0].emergency_rating_mw = 300;
  EXPECT_TRUE(publish(limit).import_limit.is_unknown());
  EXPECT_EQ(publish(limit).safe_import_limit_mw, 0);
}

}  // namespace
}  // namespace ras
