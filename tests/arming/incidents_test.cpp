// Failures of installed schemes that concern arming. Those about telemetry are in
// telemetry_test.cpp.

#include "arming/import_limit/import_search.hpp"
#include "arming/local_default/compute_default.hpp"
#include "arming/optimization/makeup.hpp"
#include "base/codec.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

using testing::Contains;
using testing::Not;

using Incidents = ArmingTest;

// Chile, 2025, and South Australia: shedding also cut embedded generation.
TEST_F(Incidents, FeederThatStartsToExportIsNeverArmed) {
  const FeederId feeder = list_entry(compute(), {0}).front();
  snapshot.feeders[feeder].mw = -1;
  const ComputedTable computed = compute();
  for (const ZoneSection& zone : computed.table.zones) {
    for (const FeederId armed : zone.feeders) {
      EXPECT_GT(snapshot.feeders[armed].mw, 0) << armed;
    }
  }
  EXPECT_THAT(list_shed_candidates(model, computed.details, settings, snapshot),
              Not(Contains(feeder)));
}

// Great Britain, 2019: three losses within half a second.
TEST_F(Incidents, ThreeLossesSpendTheHeadroomOnce) {
  const ComputedTable computed = compute();
  double singles_mw = 0;
  for (const ContingencyId id : {1, 2, 3}) {
    singles_mw += get_entry_mw(computed, {id});
  }
  EXPECT_GT(get_entry_mw(computed, {3, 1, 2}),
            singles_mw + 1.5 * computed.details.balance_headroom_mw);
  EXPECT_EQ(list_entry(computed, {3, 1, 2}), list_entry(computed, {2, 3, 1}));
}

// Hokkaido, 2018: less load was sheddable than the largest plant produced.
TEST_F(Incidents, ShortfallIsAlarmedBeforehandWithASafeImportLimit) {
  const ComputedTable before = compute();
  const double required_mw = before.details.contingencies[0].required_mw;
  EXPECT_GE(compute_import_limit(model, snapshot, settings).limit_mw, before.details.import_mw);

  const std::vector<FeederId> sheddable = select_by_priority(
      make_operating_point(model, snapshot).feeder_mw,
      list_shed_candidates(model, before.details, settings, snapshot), 0.85 * required_mw);
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (std::ranges::count(sheddable, feeder) == 0) {
      settings.inhibited_feeders.push_back(feeder);
    }
  }
  ComputedTable computed = compute();
  publish_import_limit(model, compute_import_limit(model, snapshot, settings), {}, {}, computed);
  const TableDetails& details = computed.details;
  EXPECT_EQ(list_entry(computed, {0}), sheddable);
  EXPECT_NEAR(details.contingencies[0].shortfall_mw, required_mw - get_total_mw(details, sheddable),
              1);
  EXPECT_THAT(details.alarms, has_alarm(ArmingAlarmKind::shortfall));
  EXPECT_THAT(details.alarms, has_alarm(ArmingAlarmKind::import_limit_exceeded));

  for (ContingencyId id = 0; id < 4; ++id) {
    snapshot.generators[model.contingencies[id].element].mw *=
        0.97F * details.safe_import_limit_mw / details.import_mw;
  }
  EXPECT_FALSE(is_alarmed(compute().details, Contingencies{0}));
}

// Texas, 2021: critical gas sites were on circuits that were shed.
TEST_F(Incidents, NewlyProtectedFeederLeavesTheTableAndTheDefault) {
  const FeederId feeder = list_entry(compute(), {0}).front();
  ASSERT_THAT(list_entry(compute_default_table(model, settings), {0}), Contains(feeder));
  settings.protected_feeders.insert(settings.protected_feeders.begin(), feeder);
  for (const ComputedTable& computed : {compute(), compute_default_table(model, settings)}) {
    EXPECT_THAT(computed.table.zones[model.get_feeder_zone(feeder)].feeders, Not(Contains(feeder)));
  }
}

// Hornsdale, 2019: an upgrade changed a setting.
TEST_F(Incidents, StoredSettingsKeepTheirMeaning) {
  const Bytes stored = {0x9b, 0x92, 7,    3, 0x91, 2,  3,  0x91, 2,
                        0x91, 5,    0x91, 6, 4,    10, 50, 60,   120};
  const Settings expected{{7, 3}, {2}, 3, {ContingencyMode::test}, {5}, {6}, 4, 10, 50, 60, 120};
  EXPECT_TRUE(decode<Settings>(stored) == expected);
  EXPECT_TRUE(decode<Settings>(encode(settings)) == settings);
}

/// Bus 0 has the governed unit. Bus 1 has 100 MW of load, and an ungoverned unit of 100 MW whose
/// export the branch between them must carry if that load is shed. Bus 0 loses an import of 80 MW.
GridModel make_export_pocket_grid() {
  GridModel model;
  model.zones = {{"North"}, {"South"}};
  model.substations = {{"Alder", 1}, {"Birch", 0}};
  model.buses = {{0}, {1}};
  model.branches = {{0, 1, 0.1, 0, 30}};
  model.generators = {{0, 20, 200, 200, 1000}, {1, 100, 100, 0, 500}, {0, 80, 80, 0, 0, true}};
  for (FeederId feeder = 0; feeder < 20; ++feeder) {
    model.feeders.push_back({"Feeder", feeder / 10, 10});
  }
  model.contingencies = {{"Import", ContingencyKind::interconnector, 2, 0}};
  model.detector_sites = {0};
  return model;
}

// San Diego, 2011: a scheme's side effects were never studied.
TEST_F(Incidents, ShedThatWouldOverloadAnotherBranchIsMovedOrAlarmed) {
  model = make_export_pocket_grid();
  settings = make_default_settings(model);
  snapshot = make_nominal_snapshot(model);
  const Contingencies ids = {0};
  const EntryExplanation moved = explain_entry(model, compute(), ids);
  EXPECT_TRUE(moved.is_secure);
  EXPECT_EQ(moved.assurance, Assurance::verified);
  EXPECT_GT(moved.load_mw, 60);

  settings.protected_feeders = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
  const EntryExplanation forced = explain_entry(model, compute(), ids);
  EXPECT_FALSE(forced.is_secure);
  EXPECT_EQ(forced.assurance, Assurance::alarmed);
}

}  // namespace
}  // namespace ras
