#include "arming/estimation/frequency_meter.hpp"

#include <gtest/gtest.h>

namespace ras {
namespace {

// The meter gets only values that have changed, so a steady frequency leaves a gap.
TEST(FrequencyMeter, RateIgnoresTheSlopesBeforeAGapInTheSamples) {
  FrequencyMeter meter;
  TimePoint now(100s);
  for (const float frequency_hz : {49.5F, 49.6F, 49.7F, 49.8F, 49.9F, 50.0F}) {
    meter.add_sample(frequency_hz, now += 200ms);
  }
  meter.add_sample(49.99F, now += 5s);
  const auto trend = meter.compute_trend(FrequencyModel{}, now, 1500ms);
  EXPECT_NEAR(trend.value_or(FrequencyTrend{.drop_rate_hz_per_s = 1}).drop_rate_hz_per_s, 0, 0.01);
}

}  // namespace
}  // namespace ras
