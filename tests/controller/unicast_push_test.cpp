#include "controller/tables/unicast_push.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "scheme/protocol/fragment_relay.hpp"
#include "tests/protocol/individual_keys.hpp"

namespace ras {
namespace {

/// A table of 14 common fragments and two for each zone, whose substations are not consecutive.
struct PlannedPush {
  PlannedPush(std::uint32_t substation_count, std::uint32_t detector_count,
              std::uint32_t zone_count) {
    TableImage image{.id = {TimePoint{500'000h}, 1'000'000, UINT64_MAX}, .common = Bytes(11'000)};
    image.zones.assign(zone_count, Bytes(1000));
    fragments = split_into_fragments(image);
    for (TableFragment& fragment : fragments) {
      fragment.signer = 4;
    }
    topology.zone_substations.resize(zone_count);
    for (std::uint32_t index = 0; index < substation_count; ++index) {
      topology.substations.push_back(index);
      topology.zone_substations[index % zone_count].push_back(index);
    }
    topology.detectors.resize(detector_count);
    std::iota(topology.detectors.begin(), topology.detectors.end(), 0);
    topology.forwarders = {topology.detectors, topology.detectors};
  }

  /// Checks that each node gets each of its fragments once on each plane, and counts the senders'
  /// datagrams on plane A.
  void deliver_copies(double link_mbit_s) {
    Authenticator leader = individual_keys::make_node({}, {individual_keys::make_master(1)});
    std::array<std::map<NodeId, std::size_t>, plane_count> received_counts;
    for (OutgoingMessage& message : plan_unicast_push(fragments, topology, link_mbit_s)) {
      // It aborts if the message does not fit a datagram.
      Bytes datagram;
      leader.seal(message.destination, message.message, datagram);
      NodeId sender;
      if (auto* const relay = std::get_if<FragmentRelay>(&message.message)) {
        ++sent_counts[sender];
        sender = message.destination.node;
        message = expand_relay(std::move(*relay));
      }
      const bool is_on_a = message.planes == Planes::a;
      sent_counts[sender] += is_on_a ? message.recipients.size() : 0;
      const std::uint32_t section = std::get<TableFragment>(message.message).section;
      for (const NodeId node : message.recipients) {
        ASSERT_TRUE(node.role == Role::detector || section == 0 ||
                    section - 1 == node.index % topology.zone_substations.size());
        ++received_counts[is_on_a ? 0 : 1][node];
      }
    }
    ASSERT_EQ(received_counts[0], received_counts[1]);
    ASSERT_EQ(received_counts[0].size(), topology.detectors.size() + topology.substations.size());
    for (const auto& [node, count] : received_counts[0]) {
      ASSERT_EQ(count, node.role == Role::detector ? fragments.size() : 16) << to_string(node);
    }
  }

  std::size_t find_largest_share() const {
    std::size_t share = 0;
    for (const auto& [node, count] : sent_counts) {
      share = std::max(share, node.role == Role::detector ? count : 0);
    }
    return share;
  }

  std::vector<TableFragment> fragments;
  PushTopology topology;
  std::map<NodeId, std::size_t> sent_counts;
};

TEST(UnicastPush, LeaderSendsAFewPercentAtRatedSize) {
  PlannedPush push(1200, 438, 40);
  push.deliver_copies(10);
  // Of 60,000 copies. 300 ms of a link are 312.
  EXPECT_LT(push.sent_counts[NodeId{}], 3000);
  EXPECT_LE(push.find_largest_share(), 312);
}

TEST(UnicastPush, LeaderSendsWhatAFewForwardersHaveNoTimeFor) {
  PlannedPush push(1200, 6, 40);
  push.topology.forwarders[1].clear();
  push.deliver_copies(10);
  EXPECT_GT(push.find_largest_share(), 200);
  EXPECT_LE(push.find_largest_share(), 312);
}

TEST(UnicastPush, SmallPushTakesOneHop) {
  PlannedPush push(20, 10, 2);
  push.deliver_copies(10);
  EXPECT_EQ(push.find_largest_share(), 0);
}

TEST(UnicastPush, RelaysOfTheLargestTableFitADatagram) {
  PlannedPush push(4000, 4, 4000);
  push.deliver_copies(1000);
}

TEST(UnicastPush, VeryLargePushSendsEachCopyOnceOnAPlaneThatWorks) {
  PlannedPush push(1200, 438, 40);
  const auto count_copies = [&](std::size_t max_duplicated_count) {
    std::array<std::size_t, plane_count> counts{};
    for (OutgoingMessage& message :
         plan_unicast_push(push.fragments, push.topology, 100, max_duplicated_count)) {
      if (const auto* const relay = std::get_if<FragmentRelay>(&message.message)) {
        message = expand_relay(*relay);
      }
      counts.at(message.planes == Planes::a ? 0 : 1) += message.recipients.size();
    }
    return counts;
  };
  const std::size_t count = 1200 * 16 + 438 * push.fragments.size();
  // Below format level 2.
  EXPECT_THAT(count_copies(count - 1), testing::Each(count));
  for (TableFragment& fragment : push.fragments) {
    fragment.manifest.push_extension_ms = 4;
  }
  EXPECT_THAT(count_copies(count), testing::Each(count));
  EXPECT_THAT(count_copies(count - 1), testing::Each(count / 2));
  push.topology.forwarders[0].resize(200);
  EXPECT_THAT(count_copies(count - 1), testing::ElementsAre(0, count));
}

TEST(UnicastPush, OnlyDetectorsThatAreHeardAndReadRelaysForward) {
  const TimePoint now{1000h};
  FieldHealth health;
  for (std::uint32_t index = 0; index < 4; ++index) {
    health.detectors.push_back({{Role::detector, index}, {now - 1s, now - 1s}});
  }
  health.detectors[0].heard_at[1] = now - 3s;
  health.detectors[1].heartbeat.supported_format_level = FormatLevel::level_0;
  health.detectors[2].is_retired = true;
  const PushTopology topology = make_push_topology({}, health, {}, now);
  EXPECT_THAT(topology.detectors, testing::ElementsAre(0, 1, 3));
  EXPECT_THAT(topology.forwarders[0], testing::ElementsAre(0, 3));
  EXPECT_THAT(topology.forwarders[1], testing::ElementsAre(3));
}

}  // namespace
}  // namespace ras
