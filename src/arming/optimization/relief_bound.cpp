#include "arming/optimization/relief_bound.hpp"

#include <algorithm>
#include <numeric>

namespace ras {

ReliefBound::ReliefBound(const Settings& settings, std::span<const double> feeder_mw)
    : min_mw_(max_load_share * std::max(0.0, std::reduce(feeder_mw.begin(), feeder_mw.end()))),
      allowed_contingencies_(settings.large_relief_contingencies) {}

double ReliefBound::compute_max_mw(std::span<const ContingencyId> contingencies,
                                   double overload_mw) const {
  const bool is_allowed = std::ranges::any_of(
      contingencies, [&](ContingencyId id) { return allowed_contingencies_.contains(id); });
  return is_allowed ? std::numeric_limits<double>::infinity()
                    : std::max(min_mw_, max_overload_multiple * overload_mw);
}

}  // namespace ras
