#include <gmock/gmock.h>

#include "net/transport/wan.hpp"
#include "sim/emulator/emulator_client.hpp"
#include "sim/emulator/emulator_server.hpp"

namespace ras::sim {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAreArray;

constexpr NodeId controller{Role::controller, 0};
constexpr NodeId detector{Role::detector, 0};
constexpr NodeId near_substation{Role::substation, 0};
constexpr NodeId far_substation{Role::substation, 1};

/// A real emulator with no loss or jitter, so that each path keeps its packets in order.
class EmulatorTest : public testing::TestWithParam<bool> {
 protected:
  ~EmulatorTest() override {
    server_loop_.stop();
    server_thread_.join();
  }

  Wan& get_wan(NodeId node) {
    return wans_
        .try_emplace(node, node, config_.plan.make_wan_config(node, GetParam()),
                     std::initializer_list<TrafficClass>{
                         TrafficClass::protection, TrafficClass::control, TrafficClass::telemetry})
        .first->second;
  }

  void send(NodeId source, const Destination& destination, const Bytes& payload,
            TrafficClass traffic_class = TrafficClass::protection) {
    for (std::uint32_t number = 0; number < config_.plan.get_node_count(); ++number) {
      get_wan(config_.plan.get_node(number));
    }
    get_wan(source).send(traffic_class, destination, Planes::a, payload);
  }

  std::vector<Bytes> receive(NodeId node, std::size_t count,
                             TrafficClass traffic_class = TrafficClass::protection) {
    std::vector<Bytes> payloads;
    EventLoop loop;
    get_wan(node).watch(loop, traffic_class, [&](const Datagram& datagram) {
      payloads.emplace_back(datagram.payload.begin(), datagram.payload.end());
    });
    const Duration deadline = read_monotonic_clock() + 20s;
    while (payloads.size() < count && read_monotonic_clock() < deadline) {
      loop.run_once(deadline);
    }
    return payloads;
  }

  PortReservation ports_;
  EmulatorConfig config_{
      {ports_.get_base_port(), 2, 2, {0, 1}},
      {.min_delay_ms = 20, .max_delay_ms = 20, .loss_percent = 0, .multicast = GetParam()}};
  EventLoop server_loop_;
  EmulatorServer server_{config_, server_loop_};
  std::thread server_thread_{[this] {
    while (!server_loop_.is_stopped()) {
      server_loop_.run_once();
    }
  }};
  EmulatorClient client_{config_};
  std::map<NodeId, Wan> wans_;
};

TEST_P(EmulatorTest, GroupsReachTheirMembersOnlyAndNeverEarly) {
  const Duration sent_at = read_monotonic_clock();
  send(controller, Destination::to_zone(1), {1});
  send(controller, Destination::to_detectors(), {2});
  send(controller, Destination::to_everyone(), {3});
  EXPECT_THAT(receive(far_substation, 2), ElementsAre(Bytes{1}, Bytes{3}));
  EXPECT_GE(read_monotonic_clock() - sent_at, 20ms);
  EXPECT_THAT(receive(near_substation, 1), ElementsAre(Bytes{3}));
  EXPECT_THAT(receive(detector, 2), ElementsAre(Bytes{2}, Bytes{3}));
  send(detector, Destination::to_node(controller), {4});
  EXPECT_THAT(receive(controller, 1), ElementsAre(Bytes{4}));
}

TEST_P(EmulatorTest, BatchedTelemetryKeepsItsDatagramBoundaries) {
  std::vector<Bytes> payloads;
  for (std::uint8_t value = 0; value < 100; ++value) {
    payloads.emplace_back(value % 3 * 20, value);
    send(near_substation, Destination::to_controllers(), payloads.back(), TrafficClass::telemetry);
  }
  for (const std::uint32_t index : {0, 1}) {
    EXPECT_THAT(receive({Role::controller, index}, 100, TrafficClass::telemetry),
                UnorderedElementsAreArray(payloads));
  }
}

TEST_P(EmulatorTest, APartitionedPacketIsDroppedAndCanBeReplayed) {
  client_.add_partition({{detector}, {near_substation}});
  send(detector, Destination::to_node(near_substation), {1});
  send(controller, Destination::to_node(near_substation), {2});
  EXPECT_THAT(receive(near_substation, 1), ElementsAre(Bytes{2}));
  EXPECT_EQ(client_.get_statistics()[0].partitioned_count, 1);
  client_.remove_partitions();
  client_.replay_packets(60s);
  EXPECT_THAT(receive(near_substation, 2), ElementsAre(Bytes{1}, Bytes{2}));
}

TEST_P(EmulatorTest, ANetworkWithoutMulticastDropsGroupTraffic) {
  config_.settings.multicast = false;
  client_.set_network(config_.settings);
  send(controller, Destination::to_zone(0), {1});
  send(controller, Destination::to_node(far_substation), {2});
  EXPECT_THAT(receive(far_substation, 1), ElementsAre(Bytes{2}));
  EXPECT_EQ(client_.get_statistics()[0].unroutable_count, GetParam() ? 1 : 0);
}

INSTANTIATE_TEST_SUITE_P(Modes, EmulatorTest, testing::Bool(),
                         [](const auto& mode) { return mode.param ? "multicast" : "unicast"; });

TEST(PortReservation, TwoRunsGetDifferentPorts) {
  const PortReservation first;
  EXPECT_NE(first.get_base_port(), PortReservation().get_base_port());
}

}  // namespace
}  // namespace ras::sim
