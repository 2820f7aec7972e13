#include "grid/radial_lines.hpp"

#include <random>

#include "arming/analysis/entry_physics.hpp"
#include "arming/local_default/compute_default.hpp"
#include "arming/local_default/load_range.hpp"
#include "arming/optimization/makeup.hpp"
#include "arming/reporting/computed_image.hpp"
#include "grid/islands.hpp"
#include "sim/physics/grid_simulation.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

/// The parameter is whether the tie's from bus is in the main island, so that its flow is negative.
class RadialTie : public ArmingTest, public testing::WithParamInterface<bool> {
 protected:
  ContingencyId add_tie(ContingencyId supply) {
    const ContingencyId tie = sim::add_radial_tie(model, supply, GetParam());
    reset_inputs();
    return tie;
  }

  /// Moves the first feeders, with about load_mw, behind the latest tie. Returns their load.
  double move_load_behind_tie(double load_mw) {
    double moved_mw = 0;
    for (FeederId feeder = 0; moved_mw < load_mw; ++feeder) {
      model.feeders[feeder].bus = model.buses.size() - 1;
      moved_mw += model.feeders[feeder].load_mw;
    }
    for (Branch& branch : model.branches) {
      branch.emergency_rating_mw = 0;
    }
    reset_inputs();
    return moved_mw;
  }

  void reset_inputs() {
    settings = make_default_settings(model);
    snapshot = make_nominal_snapshot(model);
  }

  double get_output_mw(ContingencyId id) const {
    return model.generators[model.contingencies[id].element].output_mw;
  }

  /// The simulated plant's nadir, with the feeders opened 150 ms after the contingencies.
  double simulate_nadir_hz(const Contingencies& ids, std::span<const FeederId> feeders) const {
    sim::GridSimulation plant(model, {.load_drift_percent_per_s = 0}, {});
    std::ranges::for_each(ids, [&](ContingencyId id) { plant.trip_element(id); });
    plant.advance_to(TimePoint{150ms});
    std::ranges::for_each(feeders, [&](FeederId id) { plant.set_feeder_closed(id, false); });
    plant.advance_to(TimePoint{20s});
    return plant.get_min_frequency_hz();
  }
};

INSTANTIATE_TEST_SUITE_P(Direction, RadialTie, testing::Bool());

TEST_P(RadialTie, LoadBehindItCoversNoneOfItsDeficit) {
  const ContingencyId tie = add_tie(0);
  const double behind_mw = move_load_behind_tie(0.2 * get_output_mw(0));
  const double deficit_mw = get_output_mw(0) - behind_mw - compute().details.balance_headroom_mw;
  double sheddable_mw = 0;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (model.feeders[feeder].bus == model.buses.size() - 1) {
      continue;
    }
    if (sheddable_mw < deficit_mw - 0.8 * behind_mw &&
        !std::ranges::binary_search(settings.protected_feeders, feeder)) {
      sheddable_mw += std::max(0.0, model.feeders[feeder].load_mw);
    } else {
      settings.inhibited_feeders.push_back(feeder);
    }
  }
  ASSERT_GT(deficit_mw, sheddable_mw + 1);
  const ComputedTable computed = compute();
  const ContingencyDetails& single = computed.details.contingencies[tie];
  EXPECT_NEAR(single.armed_mw, sheddable_mw, 0.01 * sheddable_mw);
  EXPECT_NEAR(single.shortfall_mw, deficit_mw - sheddable_mw, 0.02 * deficit_mw);
  EXPECT_EQ(single.get_insecurity(), Insecurity::shortfall);
}

TEST_P(RadialTie, IsShedForAsTheInfeedBehindItAndCountsOnceWithIt) {
  const ContingencyId tie = add_tie(0);
  const ComputedTable computed = decode_computed_table(make_table_image(compute())).value();
  const TableDetails details = compute().details;
  const auto get_mw = [&](const Contingencies& ids) {
    return get_total_mw(details, list_entry(computed, ids));
  };
  ASSERT_GT(get_mw({0}), 100);
  for (const Contingencies& ids : {Contingencies{tie}, {tie, 0}, {0, tie}}) {
    EXPECT_NEAR(get_mw(ids) / get_mw({0}), 1, 0.02);
    EXPECT_EQ(get_assurance(details, ids), Assurance::verified);
    EXPECT_GT(simulate_nadir_hz(ids, list_entry(computed, ids)), 49.1);
  }
  EXPECT_LT(simulate_nadir_hz({tie}, {}), 48.8);
  for (const Contingencies& ids : {Contingencies{tie, 1}, {0, 1, tie}, {tie, 0, 1}}) {
    EXPECT_NEAR(get_mw(ids) / get_mw({0, 1}), 1, 0.02);
  }
}

TEST_P(RadialTie, EverySetThatIsNotAlarmedIsSecureAndContainsItsSubsets) {
  add_tie(0);
  add_tie(0);
  add_tie(4);
  const ComputedTable computed = compute();
  std::size_t verified_count = 0;
  for (const Contingencies& ids : list_all_cases()) {
    if (ids.front() + 3 < model.contingencies.size()) {
      continue;
    }
    const std::vector<FeederId> entry = list_entry(computed, ids);
    for (std::size_t index = 0; index < ids.size(); ++index) {
      Contingencies subset = ids;
      subset.erase(subset.begin() + std::ptrdiff_t(index));
      ASSERT_TRUE(std::ranges::includes(entry, list_entry(computed, subset)));
    }
    if (!is_alarmed(computed.details, ids)) {
      ++verified_count;
      ASSERT_TRUE(assess_entry(model, computed.details, ids, entry).is_secure())
          << testing::PrintToString(ids);
    }
  }
  EXPECT_GT(verified_count, 800);
}

TEST_P(RadialTie, NetExportIsMadeUpOnTheMainIsland) {
  const ContingencyId tie = add_tie(0);
  const double export_mw = get_output_mw(0) - move_load_behind_tie(0.15 * get_output_mw(0));
  const ComputedTable computed = compute();
  const ContingencyDetails& single = computed.details.contingencies[tie];
  EXPECT_NEAR(single.radial_supply_mw, export_mw, 0.1);
  EXPECT_NEAR(single.armed_mw / (export_mw - computed.details.balance_headroom_mw), 1, 0.05);
  EXPECT_EQ(single.get_insecurity(), Insecurity::split);
  for (const Contingencies& ids : {Contingencies{tie}, {tie, 1}, {tie, 1, 2}}) {
    const std::vector<FeederId> entry = list_entry(computed, ids);
    const EntrySecurity security = assess_entry(model, computed.details, ids, entry);
    EXPECT_TRUE(security.splits_grid && security.is_main_island_secure());
    EXPECT_NEAR(simulate_nadir_hz(ids, entry), security.min_frequency_hz, 0.1);
  }

  OperatingPoint point = make_operating_point(model, snapshot);
  point.topology.branches.back() = false;
  const MakeupSelection makeup =
      select_makeup(model, point, list_shed_candidates(model, computed.details, settings, snapshot),
                    {std::vector<double>(model.branches.size()), 1000, 30, 1030, true});
  EXPECT_NEAR(EntryPhysics(model, computed.details, {&tie, 1}).sum_main_island_mw(makeup.feeders),
              1000, 30);
}

TEST_P(RadialTie, LoadBehindItIsASurplusAndShedsNothing) {
  const ContingencyId tie = add_tie(3);
  const double import_mw = move_load_behind_tie(get_output_mw(3) + 100) - get_output_mw(3);
  const ComputedTable computed = compute();
  EXPECT_TRUE(list_entry(computed, {tie}).empty());
  EXPECT_NEAR(computed.details.contingencies[tie].shortfall_mw, import_mw, 0.1);
  const EntryExplanation explanation = explain_entry(model, computed, {&tie, 1});
  EXPECT_EQ(explanation.assurance, Assurance::alarmed);
  EXPECT_GT(explanation.max_frequency_hz, 50.05);
  EXPECT_TRUE(list_entry(compute_default_table(model, settings), {tie}).empty());
}

TEST_P(RadialTie, LocalDefaultShedsByTheReportedFlowAndCountsOnce) {
  const ContingencyId tie = add_tie(0);
  const LocalDefault local_default =
      *decode_computed_table(make_table_image(compute_default_table(model, settings)))
           ->local_default;
  StudiedLoad level = solve_studied_load(model, PowerFlow(model, Topology(model)), snapshot);
  const auto get_mw = [&](const Contingencies& ids) {
    return level.compute_load_mw(level.get_entry(local_default, ids));
  };
  ASSERT_GT(get_mw({0}), 100);
  for (const Contingencies& ids : {Contingencies{tie}, {tie, 0}, {0, tie}}) {
    EXPECT_NEAR(get_mw(ids) / get_mw({0}), 1, 0.05);
  }
  // The flow has reversed.
  level.losses[tie].power_kw = -*level.losses[tie].power_kw;
  EXPECT_EQ(get_mw({tie}), 0);
}

TEST_P(RadialTie, LocalDefaultOpensNoFeederBehindItWhereverItsStackStarts) {
  const ContingencyId tie = add_tie(0);
  move_load_behind_tie(0.3 * get_output_mw(0));
  const LocalDefault local_default = *compute_default_table(model, settings).local_default;
  const StudiedLoad level = solve_studied_load(model, PowerFlow(model, Topology(model)), snapshot);
  const double loss_mw = get_lost_supply_mw(model, level.radial_lines, level.solution, tie);
  const DefaultCommon& common = local_default.common;
  for (int step = 0; step < 20; ++step) {
    const std::vector<FeederId> entry =
        get_default_entry(local_default, {&level.losses[tie], 1}, level.feeder_kw,
                          {common.headroom_kw + std::int64_t{common.stack_kw} * step / 20});
    EXPECT_EQ(level.compute_main_island_mw(model, {&tie, 1}, entry), level.compute_load_mw(entry))
        << step;
    EXPECT_NEAR(level.compute_load_mw(entry), loss_mw, 0.25 * loss_mw) << step;
  }
}

TEST_P(RadialTie, HasNoEntryAndTheEarlierFormatDuringAnUpgrade) {
  const ContingencyId tie = add_tie(0);
  for (const ComputedTable& computed :
       {compute({.format_level = FormatLevel::level_0}),
        compute_default_table(model, settings, 1, FormatLevel::level_0)}) {
    EXPECT_TRUE(list_entry(computed, {tie}).empty());
    EXPECT_TRUE(is_alarmed(computed.details, {&tie, 1}));
    EXPECT_FALSE(computed.table.common.contingencies[0].radial_line);
  }
}

TEST(RadialLinesTest, AgreeWithTheIslandsAfterEachOutage) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    GridModel model{.buses = std::vector<Bus>(12)};
    for (BusIndex bus = 1; bus < 12 + random() % 4; ++bus) {
      const BusIndex to_bus = bus < 12 ? bus : 1 + random() % 11;
      const BusIndex from_bus = random() % to_bus;
      model.contingencies.push_back({.element = std::uint32_t(model.branches.size())});
      model.branches.push_back(bus % 2 == 0 ? Branch{from_bus, to_bus} : Branch{to_bus, from_bus});
    }
    const std::vector<bool> intact(model.branches.size(), true);
    const RadialLines radial_lines(model, intact);
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      std::vector<bool> service = intact;
      service[id] = false;
      const std::vector<std::uint32_t> islands = find_islands(model, service).bus_islands;
      for (BusIndex bus = 0; bus < 12; ++bus) {
        ASSERT_EQ(radial_lines.is_bus_behind(bus, id), islands[bus] != 0);
      }
      const Branch& branch = model.branches[id];
      ASSERT_EQ(radial_lines.get_direction(id),
                int(islands[branch.from_bus]) - int(islands[branch.to_bus]));
    }
  }
}

}  // namespace
}  // namespace ras
