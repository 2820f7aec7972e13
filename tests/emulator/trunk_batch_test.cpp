#include "sim/emulator/trunk_batch.hpp"

#include <gtest/gtest.h>

namespace ras::sim {
namespace {

TEST(TrunkBatch, KeepsOnlyThePacketsWithinThePlan) {
  const AddressPlan plan{.controller_count = 1, .detector_count = 2, .substation_zones = {0}};
  const Bytes datagram = encode(
      TrunkBatch{.packets = {{.source = 4},
                             {.plane = 2},
                             {.destination = Destination::to_node({Role::substation, 1})},
                             {3, 1, Destination::to_node({Role::detector, 1}), {}, "valid"}}});
  const std::vector<TrunkPacket> packets = decode_trunk_batch(datagram, plan);
  ASSERT_EQ(packets.size(), 1U);
  EXPECT_EQ(packets[0].payload, "valid");
}

}  // namespace
}  // namespace ras::sim
