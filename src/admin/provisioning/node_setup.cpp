#include "admin/provisioning/node_setup.hpp"

#include <cmath>
#include <numbers>

#include "grid/detector_sites.hpp"
#include "grid/trippable_units.hpp"
#include "scheme/protocol/table_image.hpp"

namespace ras {
namespace {

/// Long enough to ride through a swing, and for the scheme's own shed to act first.
constexpr Duration underfrequency_delay = 200ms;
constexpr Duration underfrequency_delay_spread = 200ms;

/// A whole stage can be far more than the deficit. Its feeders get graded delays, so that it stops
/// once the frequency rises. Multiples of the golden ratio spread any run of indices evenly.
Duration compute_underfrequency_delay(std::uint32_t index_in_stage) {
  const double fraction = std::fmod(index_in_stage * std::numbers::phi, 1.0);
  return underfrequency_delay +
         std::chrono::round<std::chrono::milliseconds>(underfrequency_delay_spread * fraction);
}

}  // namespace

SchemeLayout make_scheme_layout(const GridModel& grid, std::uint32_t controller_count) {
  SchemeLayout layout{controller_count, static_cast<std::uint32_t>(2 * grid.detector_sites.size()),
                      static_cast<std::uint32_t>(grid.feeders.size()), list_first_sites(grid)};
  layout.substation_count = static_cast<std::uint32_t>(grid.substations.size());
  layout.generator_count = static_cast<std::uint32_t>(grid.generators.size());
  layout.branch_count = static_cast<std::uint32_t>(grid.branches.size());
  layout.remote_sites = list_remote_sites(grid);
  layout.retired_sites = grid.retired_detector_sites;
  for (ContingencyId id = 0; id < grid.contingencies.size(); ++id) {
    if (grid.contingencies[id].is_retired) {
      layout.retired_contingencies.push_back(id);
    }
  }
  return layout;
}

std::vector<std::vector<FeederConfig>> group_feeders_by_substation(const GridModel& grid) {
  std::vector<std::vector<FeederConfig>> feeders(grid.substations.size());
  std::vector<std::uint32_t> stage_counts(grid.frequency.underfrequency_stages_hz.size());
  for (FeederId feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    if (grid.feeders[feeder].is_retired) {
      continue;
    }
    FeederConfig config{feeder, {}};
    if (const auto stage = grid.feeders[feeder].underfrequency_stage) {
      config.underfrequency = UnderfrequencyStage{
          static_cast<float>(grid.frequency.underfrequency_stages_hz.at(*stage)),
          compute_underfrequency_delay(stage_counts.at(*stage))};
      // A protected feeder does not open, so it must not take the shortest delay from one that
      // does.
      stage_counts[*stage] += grid.feeders[feeder].is_protected ? 0 : 1;
    }
    feeders[grid.get_feeder_substation(feeder)].push_back(config);
  }
  return feeders;
}

std::vector<std::vector<UnitConfig>> group_units_by_substation(const GridModel& grid) {
  std::vector<std::vector<UnitConfig>> units;
  for (const std::vector<TrippableUnit>& registered : list_substation_units(grid)) {
    std::ranges::transform(
        registered, std::back_inserter(units.emplace_back()), [](const auto& unit) {
          return UnitConfig{unit.generator,
                            std::chrono::ceil<std::chrono::milliseconds>(1.0ms * unit.response_ms)};
        });
  }
  return units;
}

TableImage make_default_image(const ComputedTable& computed, const OutputSwitch& output_switch) {
  TableImage image = make_table_image(computed);
  image.header.output_switch = output_switch;
  image.id.digest_prefix = get_digest_prefix(compute_digest(encode_table_image(image)));
  return image;
}

}  // namespace ras
