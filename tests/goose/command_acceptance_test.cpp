// Whether a bay accepts the node's commands: tag sizes, session versions and its own report.

#include <gmock/gmock.h>
#include <poll.h>

#include "net/goose/port.hpp"
#include "net/goose/station_lan.hpp"
#include "sim/emulator/address_plan.hpp"
#include "tests/goose/goose_fixtures.hpp"

namespace ras::goose {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

/// The bay of feeder 10 publishes its power, its position and a command status.
class CommandAcceptanceTest : public testing::Test {
 protected:
  static bool wait_until_readable(int descriptor) {
    pollfd input{.fd = descriptor, .events = POLLIN};
    return poll(&input, 1, 20'000) == 1;
  }

  UdpLink make_link(std::uint32_t local_host, std::uint32_t remote_host,
                    std::optional<std::uint8_t> tag_size) const {
    const std::uint16_t port = ports_.get_base_port() + sim::AddressPlan::wan_port_count;
    return {.listen = {make_address(127, 0, 0, local_host), port},
            .destination = {make_address(127, 0, 0, remote_host), port},
            .key = Bytes(32, 1),
            .key_id = 1,
            .tag_size = tag_size};
  }

  void start_node(std::optional<std::uint8_t> tag_size = std::nullopt) {
    lan.emplace(
        StationLanConfig{
            .link = make_link(1, 2, tag_size),
            .subscriptions = {{.block = make_relay_block(),
                               .member_count = 3,
                               .points = {{.point = {PointKind::feeder, 10}, .position = 1}},
                               .command_statuses = {2}}},
            .publications = {{{"Ras/LLN0$GO$Command", "Ras/LLN0$Command"}, false, {10}}}},
        now);
  }

  void report_status(std::uint8_t tag_size, bool is_accepting = true) {
    Port bay(make_link(3, 1, tag_size), drops_);
    status_.set_state(std::vector<Member>{50.0, position_closed, is_accepting}, now);
    bay.queue_message(status_.emit_message(now));
    bay.flush_messages();
    ASSERT_TRUE(wait_until_readable(lan->get_descriptor()));
    lan->receive(now);
  }

  /// Publishes the trip, and returns the tag size of each copy.
  std::vector<int> publish_trip() {
    Port listener(make_link(2, 1, std::nullopt), drops_);
    lan->publish({&trip, 1}, now);
    std::vector<int> tag_sizes;
    EXPECT_TRUE(wait_until_readable(listener.get_descriptor()));
    for (const ReceivedPdu& received : listener.receive_messages()) {
      tag_sizes.push_back(received.tag_size);
    }
    return tag_sizes;
  }

  TimePoint now = start_time;
  const BreakerCommand trip{.actuator = 10, .expires_at = start_time + 1min};
  std::optional<StationLan> lan;

 private:
  sim::PortReservation ports_;
  StationDropCounts drops_{};
  Publisher status_{make_relay_block(), 3, {4ms, 1s}};
};

TEST_F(CommandAcceptanceTest, ACommandHasEachTagSizeThatTheEquipmentUses) {
  start_node();
  report_status(16);
  EXPECT_THAT(publish_trip(), ElementsAre(16));
  report_status(32);
  EXPECT_THAT(publish_trip(), UnorderedElementsAre(16, 32));
  report_status(10);
  EXPECT_THAT(publish_trip(), UnorderedElementsAre(10, 16, 32));
}

TEST_F(CommandAcceptanceTest, ABayThatHasNotBeenHeardGetsEveryTagSizeAndPassesNoTest) {
  start_node();
  EXPECT_THAT(publish_trip(), UnorderedElementsAre(10, 16, 32));
  EXPECT_FALSE(lan->is_delivered(trip));
}

TEST_F(CommandAcceptanceTest, AConfiguredTagSizeIsTheOnlyOneSentOrAccepted) {
  start_node(32);
  report_status(16);
  EXPECT_THAT(publish_trip(), ElementsAre(32));
  EXPECT_FALSE(lan->is_delivered(trip));
  report_status(32);
  EXPECT_TRUE(lan->is_delivered(trip));
}

TEST_F(CommandAcceptanceTest, ABayThatRejectsCommandsFailsTheTestAndIsAlarmedIfThatLasts) {
  start_node();
  report_status(16, false);
  EXPECT_FALSE(lan->is_delivered(trip));
  EXPECT_FALSE(lan->has_rejecting_bay());
  now += 1min;
  report_status(16, false);
  EXPECT_TRUE(lan->has_rejecting_bay());
  report_status(16, true);
  EXPECT_TRUE(lan->is_delivered(trip));
  EXPECT_FALSE(lan->has_rejecting_bay());
}

TEST(SessionVersion, Version1NamesTheMacAlgorithmOfEachTagSize) {
  const Bytes key(32, 1);
  Publisher publisher(make_relay_block(), 5, {4ms, 1s});
  publisher.set_state(make_relay_members(250), start_time);
  RoutableSession sender(key, 1, std::nullopt, 1);
  Bytes datagram;
  sender.encode_datagram(publisher.emit_message(start_time), datagram);
  for (const auto& [tag_size, algorithm] : {std::pair(10, 1), {16, 2}, {32, 3}}) {
    Bytes converted;
    sender.convert_datagram(datagram, tag_size, converted);
    EXPECT_EQ(converted.at(15), 1);
    EXPECT_EQ(converted.at(23), algorithm);
    std::vector<Pdu> pdus;
    EXPECT_EQ(RoutableSession(key, 1, tag_size).decode_datagram(converted, pdus), std::nullopt);
    EXPECT_EQ(pdus.size(), 1);
  }
}

}  // namespace
}  // namespace ras::goose
