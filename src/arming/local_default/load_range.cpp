#include "arming/local_default/load_range.hpp"

#include <cmath>
#include <numeric>

#include "grid/frequency_response.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

std::vector<FeederId> StudiedLoad::get_entry(const LocalDefault& local_default,
                                             std::span<const ContingencyId> contingencies) const {
  std::vector<DefaultLoss> events;
  for (const ContingencyId id : contingencies) {
    events.push_back(losses[id]);
  }
  return get_default_entry(local_default, events, feeder_kw);
}

double StudiedLoad::compute_load_mw(std::span<const FeederId> feeders) const {
  double load_mw = 0;
  for (const FeederId feeder : feeders) {
    load_mw += point.feeder_mw[feeder];
  }
  return load_mw;
}

double StudiedLoad::compute_main_island_mw(const GridModel& model,
                                           std::span<const ContingencyId> contingencies,
                                           std::vector<FeederId> feeders) const {
  for (const ContingencyId line : contingencies) {
    std::erase_if(feeders, [&](FeederId feeder) {
      return radial_lines.is_bus_behind(model.feeders[feeder].bus, line);
    });
  }
  return compute_load_mw(feeders);
}

double StudiedLoad::compute_nadir_hz(const GridModel& model,
                                     std::span<const ContingencyId> contingencies,
                                     double shed_mw) const {
  const OperatingPoint main_island =
      remove_lost_parts(model, radial_lines, restrict_to_main_island(model, point), contingencies);
  double loss_mw = 0;
  for (const ContingencyId id : contingencies) {
    if (std::ranges::none_of(
            contingencies, [&](ContingencyId line) { return radial_lines.is_behind(id, line); })) {
      loss_mw += get_lost_supply_mw(model, radial_lines, solution, id);
    }
  }
  const double load_mw = std::reduce(main_island.feeder_mw.begin(), main_island.feeder_mw.end());
  const FrequencyResponse response = compute_frequency_response(
      model, main_island.topology, load_mw - shed_mw, solution.generator_output_mw);
  return model.frequency.nominal_hz -
         compute_max_drop_hz(response, loss_mw, shed_mw, timing::shed_delay);
}

StudiedLoad solve_studied_load(const GridModel& model, const PowerFlow& intact,
                               const GridSnapshot& snapshot) {
  StudiedLoad level{snapshot, make_operating_point(model, snapshot)};
  level.solution = intact.solve(level.point.feeder_mw, level.point.generator_mw);
  level.radial_lines = RadialLines(model, level.point.topology.branches);
  level.feeder_kw = convert_loads_to_kw(level.point.feeder_mw);
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    level.losses.push_back(
        make_studied_loss(id, get_element_flow_mw(model.contingencies[id], level.solution)));
  }
  return level;
}

std::vector<StudiedLoad> solve_load_range(const GridModel& model, const Settings& settings,
                                          std::size_t level_count) {
  const PowerFlow power_flow(model, Topology(model));
  std::vector<StudiedLoad> levels;
  for (std::size_t index = 0; index < level_count; ++index) {
    const double percent =
        std::lerp(settings.light_load_percent, settings.peak_load_percent,
                  static_cast<double>(index) / static_cast<double>(level_count - 1));
    levels.push_back(
        solve_studied_load(model, power_flow, make_nominal_snapshot(model, percent / 100)));
  }
  return levels;
}

}  // namespace ras
