#include "arming/estimation/table_deviation.hpp"

#include <fmt/core.h>

#include <cmath>

#include "arming/estimation/operating_point.hpp"
#include "base/time_units.hpp"
#include "grid/element_names.hpp"

namespace ras {
namespace {

/// The default branch margins cover a change of a little over this.
constexpr double min_load_tolerance = 0.01;
/// Ordinary drift is up to 0.2% each second, and a sample can be a second old.
constexpr double load_tolerance_per_s = 0.25 / 100;
/// A unit follows the load and the other units, so it moves further than a zone does.
constexpr double unit_tolerance_factor = 3;
/// The noise of a meter can exceed any fraction of a very small unit, or of a zone with no load.
constexpr double min_tolerance_mw = 0.1;
/// That noise grows with the meter's range, so a feeder counts with this share of its nominal load
/// or more.
constexpr double min_feeder_size_share = 0.25;

std::optional<std::string> describe_switching(const GridModel& model, ElementKind kind,
                                              const std::vector<bool>& expected_positions,
                                              const std::vector<PointState>& states) {
  for (std::uint32_t index = 0; index < states.size(); ++index) {
    if (states[index].is_closed != expected_positions[index]) {
      return fmt::format("{} is {}", get_element_name(model, {kind, index}),
                         states[index].is_closed ? "closed" : "open");
    }
  }
  return std::nullopt;
}

std::optional<std::string> describe_load_change(const GridModel& model, const OperatingPoint& point,
                                                const GridSnapshot& grid, double tolerance,
                                                bool ignores_open_feeders) {
  std::vector<double> changes_mw(model.zones.size());
  std::vector<double> sizes_mw(model.zones.size());
  for (FeederId feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    const PointState& state = grid.feeders[feeder];
    const ZoneId zone = model.get_feeder_zone(feeder);
    sizes_mw[zone] +=
        std::max<double>({std::abs(state.mw), std::abs(point.feeder_mw[feeder]),
                          min_feeder_size_share * std::abs(model.feeders[feeder].load_mw)});
    if (state.is_closed || !ignores_open_feeders) {
      changes_mw[zone] += state.mw - point.feeder_mw[feeder];
    }
  }
  for (ZoneId zone = 0; zone < changes_mw.size(); ++zone) {
    if (std::abs(changes_mw[zone]) > std::max(min_tolerance_mw, tolerance * sizes_mw[zone])) {
      return fmt::format("the load of {} differs by {:+.1f} MW", model.zones[zone].name,
                         changes_mw[zone]);
    }
  }
  return std::nullopt;
}

std::optional<std::string> describe_redispatch(const GridModel& model, const OperatingPoint& point,
                                               const GridSnapshot& grid, double tolerance) {
  for (std::uint32_t index = 0; index < grid.generators.size(); ++index) {
    const PointState& state = grid.generators[index];
    const double change_mw = state.mw - point.generator_mw[index];
    const double size_mw =
        std::max(model.generators[index].capacity_mw, std::abs(point.generator_mw[index]));
    if (state.is_trusted && size_mw > 0 &&
        std::abs(change_mw) > std::max(min_tolerance_mw, tolerance * size_mw)) {
      return fmt::format("the output of {} differs by {:+.1f} MW",
                         get_element_name(model, {ElementKind::generator, index}), change_mw);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> describe_deviation(const GridModel& model, const TableDetails& table,
                                              Duration table_age, const GridSnapshot& grid,
                                              std::span<const ContingencyId> episode) {
  OperatingPoint point = make_operating_point(model, table);
  for (const ContingencyId id : episode) {
    point.topology.set_in_service(model.contingencies[id], false);
  }
  const double tolerance =
      std::max(min_load_tolerance, load_tolerance_per_s * to_seconds(table_age));
  auto description =
      describe_switching(model, ElementKind::branch, point.topology.branches, grid.branches);
  if (!description) {
    description = describe_switching(model, ElementKind::generator, point.topology.generators,
                                     grid.generators);
  }
  if (!description) {
    description = describe_load_change(model, point, grid, tolerance, !episode.empty());
  }
  if (!description && episode.empty()) {
    description = describe_redispatch(model, point, grid, unit_tolerance_factor * tolerance);
  }
  return description;
}

}  // namespace ras
