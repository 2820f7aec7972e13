#include "grid/change/model_merge.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "admin/provisioning/mapping_update.hpp"
#include "arming/calculation/compute_table.hpp"
#include "arming/local_default/compute_default.hpp"
#include "grid/ac/ac_power_flow.hpp"
#include "grid/ac_data.hpp"
#include "grid/change/model_difference.hpp"
#include "grid/change/node_equipment.hpp"
#include "grid/detector_sites.hpp"
#include "grid/grid_file.hpp"
#include "grid/retirement.hpp"
#include "net/goose/standard_mapping.hpp"
#include "scheme/table/entry.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras {
namespace {

class ModelMerge : public testing::Test {
 protected:
  std::string summarize_changes(const GridModel& successor) const {
    return summarize_model_changes(list_model_changes(model, successor));
  }

  const GridModel model = sim::generate_grid({60, 6, 300, 20}, 1);
  GridModel proposed = model;
};

TEST_F(ModelMerge, TheOrderOfAFileChangesNoId) {
  std::ranges::reverse(proposed.feeders);
  std::ranges::reverse(proposed.zones);
  for (Substation& substation : proposed.substations) {
    substation.zone = proposed.zones.size() - 1 - substation.zone;
  }
  EXPECT_EQ(format_grid(merge_model(model, proposed)), format_grid(model));
}

TEST_F(ModelMerge, AFeederThatMovesGetsANewIdAndItsOldOneWhenItReturns) {
  proposed.feeders.front().bus = model.feeders.back().bus;
  proposed.feeders.front().name = "Moved";
  const GridModel moved = merge_model(model, proposed);
  EXPECT_EQ(summarize_changes(moved), "feeder: 1 added, 1 retired");
  EXPECT_EQ(moved.feeders.front().name, model.feeders.front().name);
  EXPECT_TRUE(keeps_ids(model, moved));
  EXPECT_FALSE(keeps_ids(moved, model));
  EXPECT_FALSE(keeps_ids(model, proposed));
  for (const GridModel& returned : {merge_model(moved, model), restore_model(moved, model)}) {
    EXPECT_EQ(summarize_changes(returned), "");
    EXPECT_TRUE(returned.feeders.at(model.feeders.size()).is_retired);
    EXPECT_EQ(compute_equipment_digests(returned), compute_equipment_digests(model));
  }
}

TEST_F(ModelMerge, BranchesThatAFileListsFromTheirOtherEndsKeepTheirIdsAndContingencies) {
  GridModel current = model;
  for (std::size_t index = 0; index < current.branches.size(); ++index) {
    current.branches[index].asset_key = fmt::format("circuit {}", index);
  }
  proposed = current;
  for (Branch& branch : proposed.branches) {
    std::swap(branch.from_bus, branch.to_bus);
  }
  EXPECT_EQ(format_grid(merge_model(current, proposed)), format_grid(current));
}

TEST(ModelMatch, AReversedBranchWithoutAKeyIsNewOnlyBesideTheOneInService) {
  const GridModel current{.zones = {{"Zone"}},
                          .substations = {{"Plant"}, {"City"}},
                          .buses = {{0}, {1}},
                          .branches = {{0, 1}}};
  GridModel proposed = current;
  proposed.branches = {{1, 0}};
  EXPECT_EQ(match_models(current, proposed).branches, IdMap{0});
  proposed.branches = {{1, 0}, {0, 1}};
  EXPECT_EQ(match_models(current, proposed).branches, (IdMap{1, 0}));
}

/// Two parallel transformers feed a load at bus 1, whose substation is load_substation.
GridModel make_transformer_grid(SubstationId load_substation) {
  GridModel model{.zones = {{"Zone"}},
                  .substations = {{"Plant"}, {"City"}},
                  .buses = {{0, "1"}, {load_substation, "2"}},
                  .branches = {{.to_bus = 1, .reactance_pu = 0.1, .asset_key = "1_2_1"},
                               {.to_bus = 1, .reactance_pu = 0.2, .asset_key = "1_2_2"}},
                  .generators = {{.output_mw = 80, .capacity_mw = 200, .participation = 1}},
                  .feeders = {{.name = "Mill", .bus = 1, .load_mw = 80}}};
  model.ac = std::make_shared<const AcData>(
      AcData{.buses = {{}, {.load_mw = 80, .load_mvar = 20}},
             .branches = {{}, {0.02, 0.1, 1.05, AcEndShunts{0.01, -0.03, 0, 0.02}}},
             .generators = {{1, -500, 500}}});
  return model;
}

std::array<Complex, 2> solve_second_branch_mva(const GridModel& model) {
  const Topology topology(model);
  const AcInputs inputs(model, topology, std::vector{80.0}, std::vector{80.0});
  return AcPowerFlow(model).solve(inputs).value().flows_mva[1];
}

TEST(ModelMatch, ATransformerWithExchangedWindingsKeepsItsDirectionAndHasTheFilesFlows) {
  for (const SubstationId load_substation : {0, 1}) {
    const GridModel current = make_transformer_grid(load_substation);
    GridModel proposed = current;
    std::swap(proposed.branches[1].from_bus, proposed.branches[1].to_bus);
    proposed.branches[1].phase_shift_rad = 0.05;
    const GridModel successor = merge_model(current, proposed);
    ASSERT_THAT(successor.branches, testing::SizeIs(2));
    EXPECT_EQ(successor.branches[1].from_bus, 0);
    const auto expected_mva = solve_second_branch_mva(proposed);
    const auto flows_mva = solve_second_branch_mva(successor);
    EXPECT_LT(std::abs(flows_mva[0] - expected_mva[1]), 1e-3);
    EXPECT_LT(std::abs(flows_mva[1] - expected_mva[0]), 1e-3);
  }
}

TEST(ModelMatch, ASubstationWithARetiredOnesNameKeepsItsOwnElements) {
  GridModel current{.zones = {{"Zone"}},
                    .substations = {{"City"}, {"City"}},
                    .buses = {{0}, {1}},
                    .feeders = {{"Mill", 0}, {"Dock", 0}, {"Mill", 1}}};
  current.substations[0].is_retired = true;
  current.feeders[0].is_retired = current.feeders[1].is_retired = true;
  GridModel proposed = current;
  proposed.feeders = {{"Dock", 1}};
  EXPECT_EQ(match_models(current, proposed).feeders, IdMap{3});
  proposed.feeders = {{"Mill", 1}, {"Dock", 1}};
  EXPECT_EQ(match_models(current, proposed).feeders, (IdMap{2, 3}));
  const GridModel without_retired{.zones = {{"Zone"}},
                                  .substations = {{"City"}},
                                  .buses = {{0}},
                                  .feeders = {{"Mill", 0}, {"Dock", 0}}};
  EXPECT_EQ(match_models(current, without_retired).feeders, (IdMap{2, 3}));
}

TEST_F(ModelMerge, ARetiredSubstationTakesItsEquipmentAndItsDetectorsAlong) {
  const SubstationId substation = model.detector_sites.front();
  proposed.substations[substation].is_retired = true;
  const GridModel successor = merge_model(model, proposed);
  EXPECT_TRUE(is_retired(successor, NodeId{Role::detector, 0}));
  for (const ContingencyId id : list_site_contingencies(model, 0)) {
    EXPECT_TRUE(successor.contingencies[id].is_retired);
    EXPECT_FALSE(is_watched_by(successor, id, {Role::detector, 0}));
  }
  const LocalDefault local_default =
      compute_default_table(successor, make_default_settings(successor)).local_default.value();
  const auto& listed = local_default.zones[model.substations[substation].zone].substations;
  EXPECT_EQ(std::ranges::count(listed, substation, &DefaultSubstation::substation), 0);
}

TEST_F(ModelMerge, ATableIsTheSameWithAContingencyRetiredOrNeverListed) {
  proposed.groups.clear();
  const auto compute_nominal_table = [](const GridModel& grid) {
    return compute_table(grid, make_nominal_snapshot(grid), make_default_settings(grid));
  };
  for (const ContingencyKind kind :
       {ContingencyKind::line, ContingencyKind::interconnector, ContingencyKind::generator}) {
    std::swap(*std::ranges::find(proposed.contingencies, kind, &Contingency::kind),
              proposed.contingencies.back());
    GridModel without = proposed;
    without.contingencies.pop_back();
    const ComputedTable expected = compute_nominal_table(without);
    const ComputedTable actual = compute_nominal_table(merge_model(proposed, without));
    for (ContingencyId id = 0; id < proposed.contingencies.size(); ++id) {
      EXPECT_EQ(get_test_entry(actual.table, id), get_test_entry(expected.table, id)) << id;
    }
    EXPECT_EQ(actual.details.alarmed_cases, expected.details.alarmed_cases);
  }
}

TEST(EquipmentDigest, IsTheOneThatNodeFilesStore) {
  const GridModel grid{.zones = {{"Zone"}},
                       .substations = {{"Town"}},
                       .buses = {{0}},
                       .feeders = {{"Mill", 0, 1, false, 0}}};
  EXPECT_EQ(compute_equipment_digests(grid).at({Role::substation, 0}), 477257919U);
}

TEST(MappingUpdate, KeepsEditsAndTheLayoutOfCommands) {
  const std::vector<PointId> before = {
      {PointKind::feeder, 1}, {PointKind::feeder, 2}, {PointKind::frequency, 0}};
  const std::vector<PointId> after = {{PointKind::feeder, 2},
                                      {PointKind::feeder, 9},
                                      {PointKind::branch_to, 4},
                                      {PointKind::frequency, 0}};
  StationLanConfig edited = make_substation_lan_config(0, before, EthernetLink{"eth7"});
  edited.subscriptions[1].points.front().scale = -0.001;
  const StationLanConfig updated = update_substation_mapping(edited, 0, before, after);
  ASSERT_EQ(updated.subscriptions.size(), 4);
  EXPECT_EQ(updated.subscriptions.front(), edited.subscriptions[1]);
  std::set<std::uint16_t> app_ids;
  std::set<std::string> references;
  for (const Subscription& subscription : updated.subscriptions) {
    app_ids.insert(subscription.block.app_id);
    references.insert(subscription.block.reference);
  }
  EXPECT_EQ(app_ids.size() + references.size(), 8);
  ASSERT_EQ(updated.publications.size(), 4);
  EXPECT_EQ(updated.publications[0], edited.publications[0]);
  EXPECT_EQ(updated.publications[2].feeders, std::vector<FeederId>{9});
  EXPECT_EQ(update_substation_mapping(updated, 0, before, after), updated);
  EXPECT_EQ(update_substation_mapping(updated, 0, after, before).publications,
            updated.publications);
}

TEST(NodeEquipment, UnicastDetectorNeedsTheRouteOfAReinstatedFeeder) {
  const GridModel reinstated = sim::generate_grid({24, 3, 96, 8}, 1);
  GridModel retired = reinstated;
  retired.feeders.at(50).is_retired = true;
  EXPECT_TRUE(needs_new_routes(retired, reinstated, Role::detector, false));
  EXPECT_FALSE(needs_new_routes(retired, reinstated, Role::detector, true));
  EXPECT_FALSE(needs_new_routes(reinstated, retired, Role::detector, false));
}

}  // namespace
}  // namespace ras
