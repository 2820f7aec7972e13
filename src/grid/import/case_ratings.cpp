#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "grid/import/case_derivation.hpp"
#include "grid/power_flow.hpp"
#include "grid/scheme_design.hpp"

namespace ras {
namespace {

/// Multiples of a branch's flow.
constexpr double raised_rating_margin = 1.15;
constexpr double missing_rating_margin = 2;
/// A branch with less margin than this may be overloaded by drift or by the error of the DC model.
constexpr double min_base_margin = 1.05;

/// The flows after the interconnector is lost and every sheddable feeder is cut pro rata.
std::vector<double> compute_flows_without_import(const GridModel& model, const PowerFlow& base,
                                                 std::uint32_t interconnector) {
  double sheddable_mw = 0;
  for (const Feeder& feeder : model.feeders) {
    sheddable_mw += is_sheddable(feeder) ? feeder.load_mw : 0;
  }
  const double shed_share =
      std::min(1.0, model.generators[interconnector].output_mw / sheddable_mw);
  std::vector<double> load_mw;
  load_mw.reserve(model.feeders.size());
  for (const Feeder& feeder : model.feeders) {
    load_mw.push_back(feeder.load_mw * (is_sheddable(feeder) ? 1 - shed_share : 1));
  }
  Topology topology = base.get_topology();
  topology.generators[interconnector] = false;
  return base.with_topology(topology).solve(load_mw, get_nominal_setpoints(model)).branch_flow_mw;
}

/// A stressed import lowers ratings, so every branch needs one.
void rate_unrated_branches(ImportedGrid& grid, std::span<const double> base_mw,
                           std::span<const double> flow_mw) {
  const double max_flow_mw =
      std::abs(std::ranges::max(base_mw, {}, [](double mw) { return std::abs(mw); }));
  std::size_t count = 0;
  for (std::size_t index = 0; index < flow_mw.size(); ++index) {
    if (double& rating_mw = grid.model.branches[index].emergency_rating_mw; rating_mw == 0) {
      rating_mw = std::max(missing_rating_margin * flow_mw[index], max_flow_mw);
      ++count;
    }
  }
  grid.notes.push_back(fmt::format("Stress: derived a rating for {} unrated branches.", count));
}

}  // namespace

void derive_ratings(ImportedGrid& grid, const GridCase& source,
                    std::optional<std::uint32_t> interconnector, const ImportOptions& options) {
  GridModel& model = grid.model;
  const PowerFlow base(model, Topology(model));
  const std::vector<double> base_mw =
      base.solve(get_nominal_loads(model), get_nominal_setpoints(model)).branch_flow_mw;
  std::vector<double> flow_mw =
      interconnector ? compute_flows_without_import(model, base, *interconnector) : base_mw;
  for (std::size_t index = 0; index < flow_mw.size(); ++index) {
    flow_mw[index] = std::max(std::abs(base_mw[index]), std::abs(flow_mw[index]));
  }
  double min_margin = options.overrides.raises_ratings ? min_base_margin : 0;
  if (options.is_stressed) {
    rate_unrated_branches(grid, base_mw, flow_mw);
    min_margin = raised_rating_margin;
  }
  std::vector<std::string> unrated;
  std::vector<std::string> raised;
  std::vector<std::string> overloaded;
  for (std::size_t index = 0; index < source.branches.size(); ++index) {
    double& rating_mw = model.branches[index].emergency_rating_mw;
    const std::string name = source.describe_branch(index);
    if (rating_mw == 0) {
      unrated.push_back(name);
    } else if (rating_mw < min_margin * flow_mw[index]) {
      const double stated_mw = std::exchange(rating_mw, raised_rating_margin * flow_mw[index]);
      raised.push_back(fmt::format("{}: {} becomes {:.1f}", name, stated_mw, rating_mw));
    } else if (rating_mw < flow_mw[index]) {
      overloaded.push_back(fmt::format("{}: {:.1f} MW, rated {}", name, flow_mw[index], rating_mw));
    }
  }
  add_itemized_note(grid.notes, "Ignored: the loading of branches with no rating", unrated);
  add_itemized_note(grid.notes, "Changed: ratings raised to 115% of the flow, as requested",
                    raised);
  add_itemized_note(grid.notes, "Warning: branches that are overloaded already keep their ratings",
                    overloaded);
}

}  // namespace ras
