#include "sim/physics/grid_generator.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/errors.hpp"
#include "grid/grid_file.hpp"
#include "grid/power_flow.hpp"
#include "grid/scheme_design.hpp"
#include "sim/physics/export_plants.hpp"
#include "sim/physics/grid_layout.hpp"
#include "sim/physics/radial_area.hpp"

namespace ras::sim {
namespace {

constexpr double rated_load_mw = 15000;
constexpr double max_mean_feeder_mw = 10;
/// Of every 25 consecutive feeders, one exports, two are protected and ten have a stage.
constexpr std::uint32_t feeder_pattern_length = 25;

// Outputs as shares of the load. The first interconnector is sized from the feeders instead.
constexpr std::array<double, 3> other_interconnector_shares = {0.11, 0.08, 0.06};
constexpr std::array<double, 4> large_unit_shares = {0.06, 0.057, 0.054, 0.051};
constexpr double flexible_capacity_share = 0.24;
/// Of the zone's load, for each of the two units in every second zone.
constexpr double local_unit_share = 0.2;
constexpr double inertia_constant_s = 5;

constexpr std::uint32_t min_corridors_per_zone = 3;

void check_range(std::string_view key, std::uint32_t value, std::uint32_t low, std::uint32_t high) {
  if (value < low || value > high) {
    throw InputError("grid.{} is {}, but must be between {} and {} for this grid", key, value, low,
                     high);
  }
}

/// The start of part index when total is divided into part_count nearly equal parts.
std::uint32_t compute_part_start(std::uint32_t index, std::uint32_t part_count,
                                 std::uint32_t total) {
  return static_cast<std::uint32_t>(std::uint64_t{index} * total / part_count);
}

Feeder draw_feeder(FeederId id, BusIndex bus, Random& random) {
  const double size = std::lognormal_distribution(0.0, 0.55)(random.get_engine());
  Feeder feeder{fmt::format("F{}", id), bus, std::clamp(size, 0.25, 3.5)};
  const std::uint32_t position = id % feeder_pattern_length;
  if (position == 11) {
    feeder.load_mw *= -0.5;
  } else if (position == 7 || position == 19) {
    feeder.is_protected = true;
  } else if (position % 2 == 0 && position < 20) {
    feeder.underfrequency_stage = id / 2 % FrequencyModel{}.underfrequency_stages_hz.size();
  }
  return feeder;
}

/// Each substation gets one feeder while they last, and the rest fall at random.
void add_feeders(GridModel& model, ZoneLayout& zone, std::uint32_t count, double mean_mw,
                 Random& random) {
  std::vector<BusIndex> buses(count);
  for (std::uint32_t index = 0; index < count; ++index) {
    buses[index] =
        zone.first_substation +
        (index < zone.substation_count ? index : random.draw_index(zone.substation_count));
  }
  std::ranges::sort(buses);
  double drawn_total = 0;
  for (const BusIndex bus : buses) {
    model.feeders.push_back(draw_feeder(static_cast<FeederId>(model.feeders.size()), bus, random));
    drawn_total += model.feeders.back().load_mw;
  }
  zone.load_mw = count * mean_mw * random.draw_uniform(0.95, 1.05);
  for (Feeder& feeder : std::span(model.feeders).last(count)) {
    feeder.load_mw *= zone.load_mw / drawn_total;
  }
}

void add_zones(GridLayout& layout, const GridSize& size, Random& random) {
  GridModel& model = layout.model;
  const double mean_feeder_mw = std::min(rated_load_mw / size.feeder_count, max_mean_feeder_mw);
  for (ZoneId id = 0; id < size.zone_count; ++id) {
    const auto count_part = [&](std::uint32_t total) {
      return compute_part_start(id + 1, size.zone_count, total) -
             compute_part_start(id, size.zone_count, total);
    };
    ZoneLayout zone{static_cast<SubstationId>(model.substations.size()),
                    count_part(size.substation_count)};
    model.zones.push_back({fmt::format("Z{}", id)});
    for (std::uint32_t offset = 0; offset < zone.substation_count; ++offset) {
      model.substations.push_back({fmt::format("S{}", zone.first_substation + offset), id});
      model.buses.push_back({zone.first_substation + offset});
    }
    add_feeders(model, zone, count_part(size.feeder_count), mean_feeder_mw, random);
    layout.load_mw += zone.load_mw;
    layout.zones.push_back(zone);
  }
}

std::uint32_t add_generator(GridModel& model, const Generator& generator) {
  model.generators.push_back(generator);
  return static_cast<std::uint32_t>(model.generators.size() - 1);
}

BusIndex draw_backbone_bus(const GridLayout& layout, Random& random) {
  const auto& buses = layout.zones[random.draw_index(layout.zones.size())].backbone_buses;
  return buses[random.draw_index(buses.size())];
}

/// Returns the flexible units, whose output is set last.
std::vector<std::uint32_t> add_synchronous_units(GridLayout& layout, Random& random) {
  const auto add_unit = [&](BusIndex bus, double output_mw, double capacity_mw, bool is_governed) {
    return add_generator(layout.model, {bus, output_mw, capacity_mw, is_governed ? capacity_mw : 0,
                                        inertia_constant_s * capacity_mw});
  };
  for (const double share : large_unit_shares) {
    const double output_mw = share * layout.load_mw;
    layout.large_units.push_back(
        add_unit(draw_backbone_bus(layout, random), output_mw, 1.25 * output_mw, true));
  }
  std::vector<std::uint32_t> flexible_units;
  const std::size_t flexible_count = (layout.zones.size() + 1) / 2;
  for (ZoneId id = 0; id < layout.zones.size(); ++id) {
    const ZoneLayout& zone = layout.zones[id];
    if (id % 2 == 0) {
      const double capacity_mw =
          flexible_capacity_share * layout.load_mw / static_cast<double>(flexible_count);
      flexible_units.push_back(add_unit(zone.backbone_buses.front(), 0, capacity_mw, true));
      continue;
    }
    const BusIndex bus = zone.first_substation + random.draw_index(zone.substation_count);
    const double output_mw = local_unit_share * zone.load_mw;
    for (int unit = 0; unit < 2; ++unit) {
      layout.local_units.push_back(add_unit(bus, output_mw, 1.15 * output_mw, false));
    }
  }
  return flexible_units;
}

void add_generation(GridLayout& layout, Random& random) {
  const std::vector<std::uint32_t> flexible_units = add_synchronous_units(layout, random);
  std::vector<double> import_mw = {compute_large_loss_mw(layout.model)};
  for (const double share : other_interconnector_shares) {
    import_mw.push_back(share * layout.load_mw);
  }
  for (const double output_mw : import_mw) {
    layout.interconnectors.push_back(
        add_generator(layout.model, {.bus = draw_backbone_bus(layout, random),
                                     .output_mw = output_mw,
                                     .capacity_mw = output_mw / random.draw_uniform(0.95, 0.98),
                                     .is_interconnector = true}));
  }
  const std::vector<double> setpoint_mw = get_nominal_setpoints(layout.model);
  const double remaining_mw = layout.load_mw - std::reduce(setpoint_mw.begin(), setpoint_mw.end());
  for (const std::uint32_t unit : flexible_units) {
    layout.model.generators[unit].output_mw =
        remaining_mw / static_cast<double>(flexible_units.size());
  }
}

struct ContingencyCounts {
  std::uint32_t interconnectors = 0;
  std::uint32_t generators = 0;
  /// Backbone circuits, which need no shed.
  std::uint32_t backbone_circuits = 0;
  std::uint32_t corridor_circuits = 0;
};

ContingencyCounts divide_contingencies(const GridSize& size) {
  const std::uint32_t total = size.contingency_count;
  ContingencyCounts counts;
  counts.interconnectors =
      std::min<std::uint32_t>((total + 2) / 3, other_interconnector_shares.size() + 1);
  const std::uint32_t unit_count = large_unit_shares.size() + size.zone_count / 2 * 2;
  counts.generators = std::min(unit_count, std::max(std::min((total + 1) / 3, 4U), total / 6));
  counts.backbone_circuits = std::min(total / 25, size.zone_count - 1);
  counts.corridor_circuits =
      total - counts.interconnectors - counts.generators - counts.backbone_circuits;
  return counts;
}

void add_contingencies(GridLayout& layout, const ContingencyCounts& counts) {
  GridModel& model = layout.model;
  for (std::uint32_t index = 0; index < counts.interconnectors; ++index) {
    add_contingency(model, ContingencyKind::interconnector, layout.interconnectors[index]);
  }
  std::vector<std::uint32_t> units = layout.large_units;
  units.insert(units.end(), layout.local_units.begin(), layout.local_units.end());
  for (const std::uint32_t unit : std::span(units).first(counts.generators)) {
    add_contingency(model, ContingencyKind::generator, unit);
  }
  for (std::uint32_t index = 0; index < counts.corridor_circuits; ++index) {
    add_contingency(model, ContingencyKind::line, layout.corridors[index / 2].circuits[index % 2]);
  }
  // One circuit of a pair at most, so that no set of contingencies splits the backbone.
  const auto pair_count = static_cast<std::uint32_t>(layout.backbone_branches.size() / 2);
  for (std::uint32_t index = 0; index < counts.backbone_circuits; ++index) {
    add_contingency(model, ContingencyKind::line,
                    layout.backbone_branches[2 * compute_part_start(index, counts.backbone_circuits,
                                                                    pair_count)]);
  }
}

}  // namespace

ContingencyId add_radial_tie(GridModel& model, ContingencyId supply, bool is_reversed) {
  constexpr double reactance_pu = 0.01;
  BusIndex& bus = model.generators[model.contingencies[supply].element].bus;
  const BusIndex near_bus = std::exchange(bus, model.buses.size());
  model.buses.push_back(model.buses[near_bus]);
  model.branches.push_back(
      {is_reversed ? near_bus : bus, is_reversed ? bus : near_bus, reactance_pu});
  add_contingency(model, ContingencyKind::line, model.branches.size() - 1);
  return model.contingencies.size() - 1;
}

GridModel generate_grid(const GridSize& size, std::uint64_t seed) {
  check_range("substations", size.substation_count, 1, 100'000);
  check_range("zones", size.zone_count, 1, std::min(size.substation_count, 2000U));
  check_range("feeders", size.feeder_count, 4 * size.zone_count, 1'000'000);
  check_range("contingencies", size.contingency_count, 1, 10'000);

  Random random(seed);
  GridLayout layout;
  add_zones(layout, size, random);
  const ContingencyCounts counts = divide_contingencies(size);
  build_network(
      layout,
      std::max(min_corridors_per_zone * size.zone_count, (counts.corridor_circuits + 1) / 2),
      random);
  add_generation(layout, random);
  add_contingencies(layout, counts);
  add_groups(layout);
  rate_branches(layout, random);
  check_range("radial_ties", size.radial_tie_count, 0, counts.interconnectors);
  for (ContingencyId id = 0; id < size.radial_tie_count; ++id) {
    add_radial_tie(layout.model, id, id % 2 == 0);
  }
  add_export_plants(size.export_plant_count, layout.load_mw, layout.model);
  if (size.area_import_share) {
    add_radial_area(layout.zones.back().backbone_buses.front(), *size.area_import_share,
                    layout.model);
  }
  validate_grid(layout.model);
  return std::move(layout.model);
}

}  // namespace ras::sim
