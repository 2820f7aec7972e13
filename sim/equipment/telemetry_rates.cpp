#include "sim/equipment/telemetry_rates.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <ranges>

namespace ras::sim {

std::vector<double> compute_telemetry_rates(std::size_t feeder_count, double total_per_s,
                                            double skew, std::uint64_t seed) {
  std::vector<double> rates(feeder_count);
  for (std::size_t rank = 0; rank < feeder_count; ++rank) {
    rates[rank] = std::pow(static_cast<double>(rank + 1), -skew);
  }
  // From the lowest weight up, a feeder whose share is below 1 takes 1 from the rest's total.
  double remaining_weight = std::reduce(rates.begin(), rates.end());
  double remaining_per_s = total_per_s;
  for (double& rate : rates | std::views::reverse) {
    const double weight = rate;
    rate = std::max(1.0, remaining_per_s * weight / remaining_weight);
    remaining_per_s -= rate;
    remaining_weight -= weight;
  }
  std::ranges::shuffle(rates, std::mt19937_64(seed));
  return rates;
}

}  // namespace ras::sim
