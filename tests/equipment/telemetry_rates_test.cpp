#include "sim/equipment/telemetry_rates.hpp"

#include <gmock/gmock.h>

#include <numeric>

namespace ras::sim {
namespace {

TEST(TelemetryRates, AreEqualWithoutSkew) {
  EXPECT_THAT(compute_telemetry_rates(6000, 60000, 0, 1),
              testing::Each(testing::DoubleNear(10, 1e-6)));
}

TEST(TelemetryRates, FollowZipfAboveAFloorOfOneAndKeepTheTotal) {
  for (const double skew : {0.5, 1.0, 1.5, 3.0}) {
    std::vector<double> rates = compute_telemetry_rates(6000, 60000, skew, 1);
    EXPECT_NEAR(std::reduce(rates.begin(), rates.end()), 60000, 1e-3);
    std::ranges::sort(rates, std::greater());
    EXPECT_NEAR(rates[0] / rates[1], std::pow(2, skew), 1e-6);
    EXPECT_GE(rates.back(), 1);
  }
}

TEST(TelemetryRates, NeverFallBelowOne) {
  EXPECT_THAT(compute_telemetry_rates(100, 10, 1, 1), testing::Each(1));
}

}  // namespace
}  // namespace ras::sim
