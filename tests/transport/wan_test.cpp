#include "net/transport/wan.hpp"

#include <gmock/gmock.h>

namespace ras {
namespace {

using testing::ElementsAre;

constexpr std::uint32_t loopback = make_address(127, 0, 0, 1);

PlaneEndpoints make_endpoints(std::uint32_t host) {
  return {Endpoint{make_address(10, 1, 0, host), 7400},
          Endpoint{make_address(10, 2, 0, host), 7400}};
}

std::vector<Bytes> receive_payloads(const UdpSocket& socket, std::size_t count) {
  std::vector<Bytes> payloads;
  ReceiveBatch batch(4, max_udp_payload_size);
  EventLoop loop;
  loop.watch(socket.get_descriptor(), 0, [&] {
    for (const Datagram& datagram : socket.receive(batch)) {
      payloads.emplace_back(datagram.payload.begin(), datagram.payload.end());
    }
  });
  const Duration deadline = read_monotonic_clock() + 20s;
  while (payloads.size() < count && read_monotonic_clock() < deadline) {
    loop.run_once(deadline);
  }
  return payloads;
}

TEST(Endpoint, ParsesWhatItFormats) {
  const Endpoint endpoint{make_address(239, 1, 2, 3), 7400};
  EXPECT_EQ(to_string(endpoint), "239.1.2.3:7400");
  EXPECT_EQ(parse_endpoint("239.1.2.3:7400"), endpoint);
  EXPECT_TRUE(endpoint.is_multicast());
  for (const char* text : {"", "10.0.0.1", "10.0.0:1", "10.0.0.1:", "10.0.0.1:0", "10.0.0.1:65536",
                           "10.0.0.1:80x", "host:80", "10.0.0.256:80"}) {
    EXPECT_EQ(parse_endpoint(text), std::nullopt) << text;
  }
}

TEST(WanConfig, ConsecutivePeersShareARange) {
  WanConfig config;
  add_peer(config, {Role::substation, 0}, make_endpoints(1));
  add_peer(config, {Role::substation, 1}, make_endpoints(2));
  add_peer(config, {Role::substation, 2}, make_endpoints(9));
  EXPECT_EQ(config.peers.size(), 2);
  const PeerIndex peers(config);
  EXPECT_EQ(peers.find_peer({Role::substation, 1}), make_endpoints(2));
  EXPECT_EQ(peers.find_peer({Role::substation, 2}), make_endpoints(9));
  EXPECT_EQ(peers.find_peer({Role::substation, 3}), std::nullopt);
  EXPECT_EQ(peers.find_peer({Role::detector, 0}), std::nullopt);
}

TEST(WanConfig, UnicastExpandsAGroupToItsOtherMembers) {
  const WanConfig config{.multicast = false,
                         .peers = {{{Role::controller, 0}, 2, make_endpoints(1)},
                                   {{Role::substation, 0}, 3, make_endpoints(10)}},
                         .substation_zones = {0, 1, 0}};
  const auto routes = resolve_groups(config, {Role::controller, 0});
  EXPECT_THAT(routes.at(Destination::to_controllers()), ElementsAre(make_endpoints(2)));
  EXPECT_THAT(routes.at(Destination::to_zone(0)),
              ElementsAre(make_endpoints(10), make_endpoints(12)));
  EXPECT_EQ(routes.at(Destination::to_everyone()).size(), 4);
}

TEST(UdpSocket, SegmentsArriveAsDatagramsWithAndWithoutReceiveOffload) {
  for (const bool has_receive_offload : {false, true}) {
    const UdpSocket receiver({loopback, 0}, {.has_receive_offload = has_receive_offload});
    const Bytes payload = {1, 1, 2, 2, 3};
    const std::array datagrams = {OutgoingDatagram{receiver.get_local_endpoint(), payload, 2}};
    EXPECT_EQ(UdpSocket({loopback, 0}).send(datagrams), 1);
    EXPECT_THAT(receive_payloads(receiver, 3), ElementsAre(Bytes{1, 1}, Bytes{2, 2}, Bytes{3}));
  }
}

TEST(UdpSocket, ARefusedDatagramDoesNotStopTheBatch) {
  const UdpSocket receiver({loopback, 0});
  const Bytes oversized(max_udp_payload_size + 1);
  const Bytes payload = {7};
  const std::array datagrams = {OutgoingDatagram{receiver.get_local_endpoint(), oversized},
                                OutgoingDatagram{receiver.get_local_endpoint(), payload}};
  EXPECT_EQ(UdpSocket({loopback, 0}).send(datagrams), 1);
  EXPECT_THAT(receive_payloads(receiver, 1), ElementsAre(payload));
}

TEST(UdpSocket, ABindFailureNamesTheEndpoint) {
  const UdpSocket first({loopback, 0});
  const Endpoint endpoint = first.get_local_endpoint();
  EXPECT_THAT([&] { UdpSocket second(endpoint); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr(to_string(endpoint))));
}

TEST(Wan, MulticastReachesMembersOnBothPlanesButNotTheSender) {
  const UdpSocket port_holder({loopback, 0});
  const auto port = static_cast<std::uint16_t>(port_holder.get_local_endpoint().port & ~3U);
  const auto make_config = [&](std::uint32_t host) {
    return WanConfig{.listen = {Endpoint{make_address(127, 91, 0, host), port},
                                Endpoint{make_address(127, 92, 0, host), port}},
                     .groups = {{Destination::to_everyone(),
                                 {Endpoint{make_address(239, 91, 0, 1), port},
                                  Endpoint{make_address(239, 92, 0, 1), port}}}}};
  };
  Wan sender({Role::detector, 0}, make_config(1), {TrafficClass::protection});
  const Wan receiver({Role::substation, 0}, make_config(2), {TrafficClass::protection});
  EventLoop loop;
  int received_count = 0;
  sender.watch(loop, TrafficClass::protection, [](const Datagram&) { ADD_FAILURE(); });
  receiver.watch(loop, TrafficClass::protection, [&](const Datagram& datagram) {
    EXPECT_GT(datagram.received_at, TimePoint());
    ++received_count;
  });
  sender.send(TrafficClass::protection, Destination::to_everyone(), Planes::both, Bytes{1});
  const Duration deadline = read_monotonic_clock() + 20s;
  while (received_count < 2 && read_monotonic_clock() < deadline) {
    loop.run_once(deadline);
  }
  EXPECT_EQ(received_count, 2);
  sender.send(TrafficClass::protection, Destination::to_zone(4), Planes::both, Bytes{1});
  EXPECT_EQ(sender.get_send_failure_count(), 1);
}

}  // namespace
}  // namespace ras
