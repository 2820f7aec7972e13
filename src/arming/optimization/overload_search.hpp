#pragma once

#include "arming/optimization/shed_order.hpp"

namespace ras {

/// Finds the flow of one case that drift can take furthest above a threshold. A cheap bound on the
/// margins clears nearly all flows, and the others get their exact margin. Holds scratch space, so
/// each thread needs its own.
class OverloadSearch {
 public:
  /// Both arguments must outlive this.
  OverloadSearch(const OutageModel& outages, const ShedOrder& order)
      : outages_(outages), order_(order) {}

  /// The highest loading, if it is above the limit.
  std::optional<Loading> find_overload(const Outage& outage, const Shed& shed) {
    return find_excess(outage, shed.members, shed.effect, outages_.get_limits(), {});
  }

  /// The loading furthest above its element of thresholds, if any is, apart from the ignored ones.
  /// The flows are those after shed_effect, and the margins those after the shed of members.
  std::optional<Loading> find_excess(const Outage& outage, const RankSet& members,
                                     const FlowVector& shed_effect, const FlowVector& thresholds,
                                     std::span<const Loading> ignored);
  /// The same with the margins after the shed of loads.
  std::optional<Loading> find_excess(const Outage& outage, std::span<const ShedLoad> loads,
                                     const FlowVector& shed_effect, const FlowVector& thresholds,
                                     std::span<const Loading> ignored);

 private:
  /// Calls list_loads only if a flow needs its exact margin.
  template <typename ListLoads>
  std::optional<Loading> search_rows(const Outage& outage, const ListLoads& list_loads,
                                     const FlowVector& shed_effect, const FlowVector& thresholds,
                                     std::span<const Loading> ignored);

  const OutageModel& outages_;
  const ShedOrder& order_;
  FlowVector flows_;
  FlowVector max_excesses_;
  std::vector<ShedLoad> shed_loads_;
};

}  // namespace ras
