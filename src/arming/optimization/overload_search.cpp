#include "arming/optimization/overload_search.hpp"

#include <utility>

#include "arming/network/visit_above.hpp"

namespace ras {

template <typename ListLoads>
std::optional<Loading> OverloadSearch::search_rows(const Outage& outage,
                                                   const ListLoads& list_loads,
                                                   const FlowVector& shed_effect,
                                                   const FlowVector& thresholds,
                                                   std::span<const Loading> ignored) {
  outage.compute_flows(shed_effect, flows_);
  outage.compute_max_excesses(flows_, thresholds, max_excesses_);
  for (const Loading& loading : ignored) {
    // A margin alone can exceed a threshold, so a flow of 0 has a direction too.
    if (std::copysign(1.0F, flows_[loading.row]) == loading.direction) {
      max_excesses_[loading.row] = 0;
    }
  }
  std::optional<Loading> worst;
  float max_excess = 0;
  bool has_shed_loads = false;
  visit_above(max_excesses_, 0, [&](Eigen::Index index) {
    Loading loading{static_cast<std::uint32_t>(index), std::copysign(1.0F, flows_[index])};
    if (max_excesses_[index] <= max_excess || outage.opens_row(loading.row)) {
      return;
    }
    if (!std::exchange(has_shed_loads, true)) {
      list_loads();
    }
    loading.margin = outage.compute_margin(loading.row, shed_loads_, loading.direction);
    loading.fraction = std::abs(flows_[index]) + loading.margin;
    if (loading.fraction - thresholds[index] > max_excess) {
      max_excess = loading.fraction - thresholds[index];
      worst = loading;
    }
  });
  if (worst && !outage.get_units().empty()) {
    worst->margin_slope = outage.compute_margin_slope(worst->row, shed_loads_, worst->direction);
  }
  return worst;
}

std::optional<Loading> OverloadSearch::find_excess(const Outage& outage, const RankSet& members,
                                                   const FlowVector& shed_effect,
                                                   const FlowVector& thresholds,
                                                   std::span<const Loading> ignored) {
  const auto list_loads = [&] { order_.list_shed_loads(members, shed_loads_); };
  return search_rows(outage, list_loads, shed_effect, thresholds, ignored);
}

std::optional<Loading> OverloadSearch::find_excess(const Outage& outage,
                                                   std::span<const ShedLoad> loads,
                                                   const FlowVector& shed_effect,
                                                   const FlowVector& thresholds,
                                                   std::span<const Loading> ignored) {
  const auto list_loads = [&] { shed_loads_.assign(loads.begin(), loads.end()); };
  return search_rows(outage, list_loads, shed_effect, thresholds, ignored);
}

}  // namespace ras
