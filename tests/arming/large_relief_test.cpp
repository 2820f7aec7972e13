#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "arming/local_default/compute_default.hpp"
#include "arming/local_default/load_range.hpp"
#include "arming/optimization/makeup.hpp"
#include "base/errors.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr double system_load_mw = 10000;
constexpr double plant_output_mw = 600;

/// A plant at bus 0 exports to the system at bus 1 over parallel circuits, each a contingency but
/// the last. A MW of shed lowers the export only by the plant's share of the participation.
class LargeRelief : public ArmingTest {
 protected:
  void build_grid(double plant_share, double overload_mw, std::uint32_t circuit_count = 2) {
    model = {.zones = {{"zone"}},
             .substations = {{"plant", 0}, {"system", 0}},
             .buses = {{0}, {1}},
             .branches =
                 std::vector<Branch>(circuit_count, {0, 1, 0.02, 0, plant_output_mw - overload_mw}),
             .generators = {{0, plant_output_mw, 900, plant_share, 4000},
                            {1, system_load_mw - plant_output_mw, 20000, 1 - plant_share, 100000}},
             .detector_sites = {0}};
    for (std::uint32_t circuit = 0; circuit + 1 < circuit_count; ++circuit) {
      model.contingencies.push_back(
          {fmt::format("circuit {}", circuit), ContingencyKind::line, circuit, 0});
    }
    for (int number = 0; number < 400; ++number) {
      model.feeders.push_back({fmt::format("F{}", number), 1, system_load_mw / 400});
    }
    settings = make_default_settings(model);
    snapshot = make_nominal_snapshot(model);
  }

  void allow_large_relief() {
    settings = apply_settings_patch(model, settings, {{"allows_large_relief", {{"0", true}}}});
  }

  MakeupSelection select_relief() const {
    OperatingPoint point = make_operating_point(model, snapshot);
    point.topology.branches[0] = false;
    return select_makeup(model, point,
                         list_shed_candidates(model, compute().details, settings, snapshot),
                         {.planned_flows_mw = std::vector<double>(model.branches.size()),
                          .max_mw = system_load_mw,
                          .min_relief = 0.05,
                          .relief_bound = {settings, point.feeder_mw},
                          .contingencies = {0}});
  }
};

TEST_F(LargeRelief, IsAlarmedAndNotArmedUntilItIsAllowed) {
  build_grid(0.06, 40);
  const ComputedTable blocked = compute();
  EXPECT_THAT(list_entry(blocked, {0}), IsEmpty());
  EXPECT_TRUE(is_alarmed(blocked.details, Contingencies{0}));
  EXPECT_THAT(blocked.details.alarms,
              testing::Contains(testing::Field(&ArmingAlarm::detail,
                                               HasSubstr("allows_large_relief would arm"))));
  EXPECT_FALSE(blocked.details.contingencies[0].generator_changes.empty());

  allow_large_relief();
  const ComputedTable allowed = compute();
  EXPECT_GT(get_entry_mw(allowed, {0}), 40 / 0.06);
  EXPECT_EQ(get_entry_mw(allowed, {0}), blocked.details.contingencies[0].blocked_relief_mw);
  EXPECT_EQ(allowed.details.contingencies[0].blocked_relief_mw, 0);
  EXPECT_TRUE(explain_entry(model, allowed, Contingencies{0}).is_secure);
}

TEST_F(LargeRelief, IncludesTheLoadThatMakesUpForAUnit) {
  build_grid(0, 10);
  model.generators[0].output_mw = model.generators[0].capacity_mw = 1200;
  model.generators[1].output_mw = system_load_mw - 1200;
  model.generators[1].capacity_mw = 1.2 * system_load_mw;
  model.generators[1].inertia_mw_s = 5 * system_load_mw;
  std::ranges::for_each(model.branches, [](Branch& item) { item.emergency_rating_mw = 1190; });
  model.trippable_units = {{UnitId{0}}};
  model.max_generation_trip_mw = 3000;
  model.feeders.clear();
  for (BusIndex bus = 2; bus < 42; ++bus) {
    model.buses.push_back({SubstationId(model.substations.size())});
    model.substations.push_back({fmt::format("town {}", bus), 0});
    model.branches.push_back({1, bus, 0.02, 0, 1000});
    model.feeders.insert(model.feeders.end(), 10, {"feeder", bus, system_load_mw / 400, false, 0});
  }
  settings = make_default_settings(model);
  snapshot = make_nominal_snapshot(model);
  allow_large_relief();
  const UnitCandidates candidates = search_unit_candidates(model, snapshot, settings, {});
  EXPECT_GT(get_entry_mw(compute({.unit_candidates = &candidates}), {0}), 0.05 * system_load_mw);

  settings.large_relief_contingencies.clear();
  const ComputedTable blocked = compute({.unit_candidates = &candidates});
  EXPECT_THAT(list_entry(blocked, {0}), IsEmpty());
  EXPECT_TRUE(is_alarmed(blocked.details, Contingencies{0}));
}

TEST_F(LargeRelief, IsArmedIfOnlyOneOfTheTwoBoundsIsExceeded) {
  build_grid(0.06, 5);
  const ComputedTable small = compute();
  EXPECT_GT(get_entry_mw(small, {0}), 10 * 5);
  EXPECT_FALSE(is_alarmed(small.details, Contingencies{0}));

  build_grid(0.2, 150);
  const ComputedTable effective = compute();
  EXPECT_GT(get_entry_mw(effective, {0}), 0.05 * system_load_mw);
  EXPECT_FALSE(is_alarmed(effective.details, Contingencies{0}));
}

TEST_F(LargeRelief, BoundsTheCorrectionsOfCombinationsAndGroups) {
  for (const Contingencies& ids : {Contingencies{0, 1}, {0, 1, 2}, {0, 1, 2, 3}}) {
    build_grid(0.06, 40, ids.size() + 1);
    model.groups = {{"right of way", ids}};
    const ComputedTable blocked = compute();
    EXPECT_THAT(list_entry(blocked, ids), IsEmpty()) << ids.size();
    EXPECT_TRUE(is_alarmed(blocked.details, ids)) << ids.size();

    allow_large_relief();
    const EntryExplanation allowed = explain_entry(model, compute(), ids);
    EXPECT_TRUE(allowed.is_secure) << ids.size();
    EXPECT_EQ(allowed.assurance, Assurance::verified) << ids.size();
  }
}

TEST_F(LargeRelief, BoundsTheLocalDefaultAtEveryLoad) {
  // The export of a plant that does not follow the load gives the default no measure of it.
  build_grid(0.06, 10);
  settings.light_load_percent = 96;
  settings.peak_load_percent = 106;
  const auto compute_max_share = [&] {
    const LocalDefault local_default = *compute_default_table(model, settings, 1).local_default;
    double max_share = 0;
    for (const StudiedLoad& level : solve_load_range(model, settings, 9)) {
      const double shed_mw =
          level.compute_load_mw(level.get_entry(local_default, Contingencies{0}));
      max_share = std::max(max_share, shed_mw / (400 * level.point.feeder_mw[0]));
    }
    return max_share;
  };
  EXPECT_LE(compute_max_share(), 0.05);
  allow_large_relief();
  EXPECT_GT(compute_max_share(), 0.05);
}

TEST_F(LargeRelief, BoundsTheMakeup) {
  build_grid(0.06, 40);
  EXPECT_THAT(select_relief().feeders, IsEmpty());
  EXPECT_FALSE(select_relief().is_sufficient);
  allow_large_relief();
  EXPECT_GT(select_relief().feeders.size(), 20);
  EXPECT_TRUE(select_relief().is_sufficient);
}

TEST_F(LargeRelief, SettingSurvivesJsonAndRefusesOtherValues) {
  build_grid(0.06, 40, 3);
  allow_large_relief();
  const nlohmann::json document = convert_settings_to_json(settings);
  EXPECT_EQ(document.at("allows_large_relief"), nlohmann::json({true, false}));
  EXPECT_TRUE(apply_settings_patch(model, make_default_settings(model), document) == settings);
  for (const char* const patch : {R"({"0": 1})", R"({"2": true})", "[true]", "true"}) {
    EXPECT_THAT(
        [&] {
          apply_settings_patch(model, settings,
                               {{"allows_large_relief", nlohmann::json::parse(patch)}});
        },
        testing::ThrowsMessage<InputError>(HasSubstr("allows_large_relief")));
  }
}

}  // namespace
}  // namespace ras
