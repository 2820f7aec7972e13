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

TEST(TrunkBatch, CarriesARepeatedPayloadOnce) {
  const AddressPlan plan{.controller_count = 1, .detector_count = 2, .substation_zones = {0}};
  const std::array payloads = {std::string(1000, 'a'), std::string(1000, 'b'), std::string()};
  TrunkBatch batch;
  for (std::size_t index = 0; index < 60; ++index) {
    batch.add_packet({.payload = payloads.at(index % payloads.size())});
  }
  const Bytes datagram = encode(batch);
  EXPECT_LE(datagram.size(), std::min<std::size_t>(batch.encoded_size, 4000));
  const std::vector<TrunkPacket> packets = decode_trunk_batch(datagram, plan);
  ASSERT_EQ(packets.size(), 60U);
  for (std::size_t index = 0; index < packets.size(); ++index) {
    EXPECT_EQ(packets[index].payload, payloads.at(index % payloads.size()));
  }
}

}  // namespace
}  // namespace ras::sim
