#include "tests/support/relay_campaign.hpp"

#include <gtest/gtest.h>

namespace ras::sim {
namespace {

TEST(RelayCampaign, OneFailedRelayNeitherCausesNorPreventsNorRepeatsAnEvent) {
  const CampaignResult result = run_relay_campaign(2000, 7);
  EXPECT_EQ(result.missed_count, 0);
  EXPECT_EQ(result.double_count, 0);
  EXPECT_EQ(result.false_count, 0);
  EXPECT_GT(result.max_delay, 0ms);
  EXPECT_LE(result.max_delay, 5ms);
  EXPECT_LE(result.max_power_error, 1);
}

}  // namespace
}  // namespace ras::sim
