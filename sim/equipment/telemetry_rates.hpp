#pragma once

#include <cstdint>
#include <vector>

namespace ras::sim {

/// Messages per second for each feeder: Zipf with the exponent skew, over a ranking drawn from the
/// seed. Each rate is at least 1, and they add up to total_per_s unless that is below feeder_count.
std::vector<double> compute_telemetry_rates(std::size_t feeder_count, double total_per_s,
                                            double skew, std::uint64_t seed);

}  // namespace ras::sim
