// Any valid grid, valid settings and measurements give a table or an InputError, and never a crash.

#include <random>

#include "arming/ac/ac_check.hpp"
#include "arming/estimation/reclose_estimator.hpp"
#include "arming/estimation/snapshot_estimation.hpp"
#include "arming/estimation/telemetry_store.hpp"
#include "arming/local_default/compute_default.hpp"
#include "arming/network/surplus_limit.hpp"
#include "arming/reporting/computed_image.hpp"
#include "base/errors.hpp"
#include "grid/ac_data.hpp"
#include "grid/grid_file.hpp"
#include "grid/measurement_points.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

class ArbitraryInputs : public testing::TestWithParam<std::uint32_t> {
 protected:
  std::uint32_t draw_index(std::size_t count) { return random_() % count; }
  bool draw_chance(std::uint32_t percent) { return draw_index(100) < percent; }

  /// Mostly near `usual`, and otherwise one of the extremes.
  double draw_value(double usual, std::initializer_list<double> extremes) {
    return draw_chance(extreme_percent_) ? std::data(extremes)[draw_index(extremes.size())]
                                         : usual * (0.5 + draw_index(100) / 100.0);
  }

  void draw_equipment(GridModel& model) {
    const std::size_t bus_count = model.buses.size();
    for (std::uint32_t index = 1, count = draw_index(3 * bus_count);
         index <= count && bus_count > 1; ++index) {
      const BusIndex from_bus = index % bus_count;
      model.branches.push_back(
          {from_bus, BusIndex((from_bus + 1 + draw_index(bus_count - 1)) % bus_count),
           draw_value(0.05, {1e-9, -0.05, 0.05, 1e9}), draw_value(0, {1, -1e9}),
           draw_value(150, {0, 1e-9, 1, 1e9}), !draw_chance(extreme_percent_)});
    }
    for (std::uint32_t index = 0, count = 1 + draw_index(6); index < count; ++index) {
      const bool is_import = index > 0 && draw_chance(30);
      model.generators.push_back({draw_index(bus_count), draw_value(100, {0, -100, 1e-9, 1e9}),
                                  draw_value(400, {0, 1e-9, 1e9}),
                                  index == 0  ? draw_value(1, {1e-9, 1e9})
                                  : is_import ? 0
                                              : draw_value(1, {0, 1e9}),
                                  is_import ? 0 : draw_value(2000, {0, 1e-9, 1e9}), is_import,
                                  index == 0 || !draw_chance(extreme_percent_)});
    }
    for (std::uint32_t count = draw_index(40); count > 0; --count) {
      model.feeders.push_back({"feeder", draw_index(bus_count),
                               draw_value(15, {0, -20, 1e-9, 1e4, 1e9, -1e9}),
                               draw_chance(extreme_percent_)});
    }
  }

  GridModel draw_model() {
    GridModel model{.zones = std::vector<Zone>(1 + draw_index(4)), .detector_sites = {0}};
    for (std::uint32_t index = 0, count = 1 + draw_index(8); index < count; ++index) {
      model.substations.push_back({"substation", draw_index(model.zones.size())});
      model.buses.push_back({index});
    }
    draw_equipment(model);
    for (std::uint32_t index = 0; index < model.branches.size() && draw_chance(85); ++index) {
      model.contingencies.push_back({"line", ContingencyKind::line, index});
    }
    for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
      if (draw_chance(60)) {
        model.contingencies.push_back({"supply",
                                       model.generators[index].is_interconnector
                                           ? ContingencyKind::interconnector
                                           : ContingencyKind::generator,
                                       index});
      }
    }
    if (model.contingencies.size() >= 4 && draw_chance(50)) {
      model.groups.push_back({"group", {0, 1, 2, 3}});
    }
    model.frequency.droop_pu = draw_value(0.2, {1e-9, 1e9});
    model.frequency.load_damping_pu = draw_value(1, {0, 1e9});
    model.frequency.governor_time_constant_s = draw_value(8, {1e-9, 1e9});
    model.frequency.governor_fast_fraction = draw_value(0.3, {0, 1});
    model.frequency.underfrequency_stages_hz.resize(draw_chance(extreme_percent_) ? 0 : 4);
    if (draw_chance(30)) {
      AcData data;
      data.buses.resize(model.buses.size());
      data.branches.resize(model.branches.size());
      data.generators.resize(model.generators.size(), {.voltage_pu = draw_value(1, {0}),
                                                       .min_mvar = -draw_value(100, {0}),
                                                       .max_mvar = draw_value(100, {0})});
      model.ac = std::make_shared<const AcData>(std::move(data));
    }
    validate_grid(model);
    return model;
  }

  Settings draw_settings(const GridModel& model) {
    Settings settings = make_default_settings(model);
    settings.gain_scale = draw_value(1, {min_gain, max_gain});
    settings.branch_margin_percent = draw_value(1.2, {0.1, 20});
    settings.balance_margin_percent = draw_value(0, {100});
    settings.min_relief_percent = draw_value(5, {0.1, 100});
    settings.light_load_percent = draw_value(60, {20, 100});
    settings.peak_load_percent = 100 + draw_value(10, {0, 50});
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      settings.gains[id] = draw_value(1, {min_gain, max_gain});
      settings.modes[id] = static_cast<ContingencyMode>(draw_value(0, {1, 2}));
      if (draw_chance(extreme_percent_)) {
        settings.contingency_caps_mw[id] = draw_value(30, {0, 1e7});
      }
    }
    for (ZoneId zone = 0; zone < model.zones.size(); ++zone) {
      settings.zone_priorities[zone] = static_cast<std::uint32_t>(draw_value(2, {0, UINT32_MAX}));
      if (draw_chance(extreme_percent_)) {
        settings.zone_caps_mw[zone] = draw_value(50, {0, 1e7});
      }
    }
    validate_settings(model, settings);
    return settings;
  }

  GridSnapshot draw_snapshot(const GridModel& model) {
    TelemetryStore store(model);
    TimePoint now{1'800'000'000s};
    auto lists = list_substation_points(model);
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      lists.push_back({{PointKind::contingency, id}});
    }
    for (std::uint32_t count = draw_index(12); count > 0; --count) {
      now += 600ms;
      for (const PointId point : lists | std::views::join) {
        const double usual =
            point.kind == PointKind::feeder ? model.feeders[point.index].load_mw : 60;
        const double value = draw_value(usual, {0, -usual, 1e-40, 3e38, NAN, INFINITY});
        store.add_sample(
            {point, float(point.kind == PointKind::frequency ? 49.5 + value / 120 : value),
             !draw_chance(extreme_percent_), !draw_chance(extreme_percent_), now},
            now);
      }
      store.infer_open_branches(now);
    }
    GridSnapshot snapshot = store.take_snapshot(now);
    infer_silent_recloses(model, snapshot);
    for (SubstationHealth& health : snapshot.substations) {
      health = draw_chance(extreme_percent_) ? SubstationHealth::degraded : health;
    }
    snapshot.zone_drifts.assign(model.zones.size(), float(draw_value(0.01, {0, 2, 1e6})));
    return snapshot;
  }

  void check_seed(std::uint32_t seed) {
    random_.seed(seed);
    extreme_percent_ = std::array{0, 3, 10, 40}[seed % 4];
    const GridModel model = draw_model();
    const Settings settings = draw_settings(model);
    const GridSnapshot snapshot = draw_snapshot(model);
    compute_safe_surplus_mw(model, snapshot);
    try {
      const ComputedTable fallback = compute_default_table(model, settings, 1);
      make_table_image(fallback);
      for (const GridSnapshot& state : {make_nominal_snapshot(model), snapshot}) {
        const ComputedTable computed =
            compute_checked_table(model, state, settings, {.default_table = &fallback});
        make_table_image(computed);
        EXPECT_TRUE(decode_table_details(encode_table_details(computed.details)));
      }
    } catch (const InputError& error) {
      EXPECT_GT(extreme_percent_, 0) << error.what();
      EXPECT_THAT(error.what(), testing::ContainsRegex("singular|limits of the table format"));
    }
  }

 private:
  std::mt19937 random_;
  std::uint32_t extreme_percent_ = 0;
};

TEST_P(ArbitraryInputs, GiveATableOrNameTheCause) {
  for (std::uint32_t seed = GetParam(); seed < GetParam() + 100; ++seed) {
    SCOPED_TRACE(seed);
    check_seed(seed);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ArbitraryInputs, testing::Values(0, 100, 200, 300));

}  // namespace
}  // namespace ras
