#include "provisioning/node_setup.hpp"

#include "table/table_codec.hpp"

namespace ras {
namespace {

/// Long enough to ride through a swing, and for the scheme's own shed to act first.
constexpr Duration underfrequency_delay = 200ms;

}  // namespace

SchemeLayout make_scheme_layout(const GridModel& grid, std::uint32_t controller_count) {
  SchemeLayout layout{controller_count,
                      static_cast<std::uint32_t>(2 * grid.detector_sites.size()),
                      static_cast<std::uint32_t>(grid.feeders.size()),
                      {}};
  for (const Contingency& contingency : grid.contingencies) {
    layout.contingency_sites.push_back(contingency.detector_site);
  }
  return layout;
}

std::vector<std::vector<FeederConfig>> group_feeders_by_substation(const GridModel& grid) {
  std::vector<std::vector<FeederConfig>> feeders(grid.substations.size());
  for (FeederId feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    FeederConfig config{feeder, {}};
    if (const auto stage = grid.feeders[feeder].underfrequency_stage) {
      config.underfrequency = UnderfrequencyStage{
          static_cast<float>(grid.frequency.underfrequency_stages_hz.at(*stage)),
          underfrequency_delay};
    }
    feeders[grid.get_feeder_substation(feeder)].push_back(config);
  }
  return feeders;
}

TableImage make_default_image(const ArmingTable& table) {
  TableImage image = make_table_image(table);
  image.id.digest_prefix = get_digest_prefix(compute_digest(encode_table_image(image)));
  return image;
}

}  // namespace ras
