#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "grid/case_derivation.hpp"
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

}  // namespace

void derive_ratings(ImportedGrid& grid, std::optional<std::uint32_t> interconnector,
                    bool is_stressed) {
  GridModel& model = grid.model;
  const PowerFlow base(model, Topology(model));
  const std::vector<double> base_mw =
      base.solve(get_nominal_loads(model), get_nominal_setpoints(model)).branch_flow_mw;
  const std::vector<double> outage_mw =
      is_stressed && interconnector ? compute_flows_without_import(model, base, *interconnector)
                                    : base_mw;
  double max_flow_mw = 0;
  for (const double flow_mw : base_mw) {
    max_flow_mw = std::max(max_flow_mw, std::abs(flow_mw));
  }
  std::size_t missing_count = 0;
  std::size_t raised_count = 0;
  for (std::size_t index = 0; index < model.branches.size(); ++index) {
    double& rating_mw = model.branches[index].emergency_rating_mw;
    const double flow_mw = std::max(std::abs(base_mw[index]), std::abs(outage_mw[index]));
    if (rating_mw == 0) {
      rating_mw = std::max(missing_rating_margin * flow_mw, max_flow_mw);
      ++missing_count;
    } else if (rating_mw < (is_stressed ? raised_rating_margin : min_base_margin) * flow_mw) {
      rating_mw = raised_rating_margin * flow_mw;
      ++raised_count;
    }
  }
  if (missing_count > 0) {
    grid.notes.push_back(fmt::format("Derived a rating for {} unrated branches.", missing_count));
  }
  if (raised_count > 0) {
    grid.notes.push_back(
        fmt::format("Raised the ratings of {} branches that {} to 115% of that flow.", raised_count,
                    is_stressed ? "lack margin in the base case or without the interconnector"
                                : "the base case loads above 95%"));
  }
}

}  // namespace ras
