#include "arming/estimation/open_branches.hpp"

#include <cmath>

#include "arming/estimation/cross_checks.hpp"
#include "arming/estimation/operating_point.hpp"

namespace ras {
namespace {

/// A smaller computed flow, in multiples of the meter's zero error, can be model error.
constexpr double min_flow_multiple = 5;
/// The measured branches must account for this share of the effect of an opening.
constexpr double min_measured_share = 0.3;
/// Bounds the factorizations of one call. A later call finds the remaining branches.
constexpr std::size_t max_branch_count = 3;

/// By how much the opening of the branch lowers the squared residuals of the other branches. With
/// reactances as weights, an error in the injections cannot give a positive result.
double compute_residual_reduction(const GridModel& model, const GridSnapshot& snapshot,
                                  const PowerFlow& power_flow, std::span<const double> flows_mw,
                                  std::uint32_t branch) {
  const auto shares = power_flow.compute_lodf_column(branch);
  double reduction = 0;
  double measured_norm = 0;
  double norm = 0;
  for (std::uint32_t other = 0; shares && other < model.branches.size(); ++other) {
    const double weight = other == branch ? 0 : std::abs(model.branches[other].reactance_pu);
    const double change_mw = (*shares)[other] * flows_mw[branch];
    norm += weight * change_mw * change_mw;
    if (const PointState& state = snapshot.branches[other]; state.is_trusted) {
      measured_norm += weight * change_mw * change_mw;
      reduction += weight * change_mw * (2 * (state.mw - flows_mw[other]) - change_mw);
    }
  }
  return measured_norm > min_measured_share * norm ? reduction : 0;
}

}  // namespace

std::vector<std::uint32_t> find_open_branches(const GridModel& model, const TelemetryStore& store,
                                              const GridSnapshot& snapshot) {
  const auto is_loaded = [&](std::uint32_t branch, double flow_mw) {
    return is_carrying_power(*store.find_point({PointKind::branch_from, branch}), float(flow_mw));
  };
  std::vector<std::uint32_t> candidates;
  for (std::uint32_t branch = 0; branch < model.branches.size(); ++branch) {
    const PointState& state = snapshot.branches[branch];
    if (state.is_closed && state.is_trusted && !is_loaded(branch, state.mw)) {
      candidates.push_back(branch);
    }
  }
  OperatingPoint point = make_operating_point(model, snapshot);
  std::vector<std::uint32_t> open_branches;
  while (!candidates.empty() && open_branches.size() < max_branch_count) {
    const std::optional<PowerFlow> power_flow = try_factor_network(model, point.topology);
    if (!power_flow) {
      break;
    }
    const auto flows_mw = power_flow->solve(point.feeder_mw, point.generator_mw).branch_flow_mw;
    std::pair<double, std::uint32_t> best;
    for (const std::uint32_t branch : candidates) {
      if (is_loaded(branch, flows_mw[branch] / min_flow_multiple)) {
        best = std::max(
            best,
            {compute_residual_reduction(model, snapshot, *power_flow, flows_mw, branch), branch});
      }
    }
    if (best.first <= 0) {
      break;
    }
    open_branches.push_back(best.second);
    point.topology.branches[best.second] = false;
    std::erase(candidates, best.second);
  }
  return open_branches;
}

}  // namespace ras
