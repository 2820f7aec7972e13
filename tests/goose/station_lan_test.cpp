#include "net/goose/station_lan.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "net/goose/port.hpp"
#include "sim/emulator/address_plan.hpp"
#include "tests/goose/goose_fixtures.hpp"
#include "tests/support/allocation_counter.hpp"

namespace ras::goose {
namespace {

void wait_until_readable(int descriptor) {
  pollfd input{.fd = descriptor, .events = POLLIN};
  ASSERT_EQ(poll(&input, 1, 20'000), 1);
}

/// A StationLan on virtual time, and a device's port, on loopback.
class StationLanTest : public testing::Test {
 protected:
  UdpLink make_link(std::uint32_t local_host, std::uint32_t remote_host) const {
    const std::uint16_t port = ports_.get_base_port() + sim::AddressPlan::wan_port_count;
    return {.listen = {make_address(127, 0, 0, local_host), port},
            .destination = {make_address(127, 0, 0, remote_host), port},
            .key = Bytes(32, 1),
            .key_id = 1};
  }

  void send_measurement(double flow_mw) {
    relay_.set_state(make_relay_members(flow_mw), start_time);
    device.queue_message(relay_.emit_message(start_time));
    device.flush_messages();
    wait_until_readable(lan.get_descriptor());
  }

 private:
  sim::PortReservation ports_;
  Publisher relay_{make_relay_block(), 5, {4ms, 1s}};
  StationDropCounts device_drops_{};

 protected:
  Port device{make_link(2, 1), device_drops_};
  StationLan lan{{.link = make_link(1, 2),
                  .subscriptions = {make_relay_subscription()},
                  .publications = {{{"Ras/LLN0$GO$Command", "Ras/LLN0$Command"}, false, {10, 11}}}},
                 start_time};
};

TEST_F(StationLanTest, ReturnsEachMessageOfABatchWithItsTimeInTheQueue) {
  // The kernel enables receive timestamps asynchronously, after the first socket requests them.
  for (int attempt = 0; attempt < 100; ++attempt) {
    send_measurement(1);
    send_measurement(2);
    std::this_thread::sleep_for(20ms);
    const auto messages = lan.receive(start_time);
    if (messages.size() == 2 && messages[0].age >= 20ms) {
      EXPECT_EQ(messages[0].samples[0].value, 1);
      EXPECT_EQ(messages[1].samples[0].value, 2);
      return;
    }
  }
  FAIL() << "no batch had two messages with an age of 20 ms";
}

TEST_F(StationLanTest, ABackwardClockStepDoesNotPostponeAnExpiry) {
  send_measurement(1);
  lan.receive(start_time);
  EXPECT_TRUE(lan.handle_timers(start_time - 37s).empty());
  EXPECT_FALSE(lan.has_expired_subscription());
  const auto messages = lan.handle_timers(start_time - 37s + 3500ms);
  ASSERT_EQ(messages.size(), 1);
  EXPECT_FALSE(messages[0].samples[0].is_valid);
  EXPECT_TRUE(lan.has_expired_subscription());
}

TEST_F(StationLanTest, SendsAllCommandsInOneDatagramAndNeverAllocates) {
  send_measurement(1);
  const TimePoint expires_at = start_time + 400ms;
  const std::array<BreakerCommand, 3> commands = {{{.actuator = 10, .expires_at = expires_at},
                                                   {.actuator = 11, .expires_at = expires_at},
                                                   {.actuator = 12, .expires_at = expires_at}}};
  const std::size_t initial_count = allocation_count;
  EXPECT_EQ(lan.receive(start_time).size(), 1);
  lan.publish(commands, start_time);
  wait_until_readable(device.get_descriptor());
  EXPECT_EQ(device.receive_messages().size(), 1);
  EXPECT_EQ(lan.handle_timers(start_time + 1min).size(), 1);
  EXPECT_EQ(allocation_count, initial_count);
  EXPECT_GT(initial_count, 0);
  EXPECT_EQ(lan.get_drop_counts().at(static_cast<std::size_t>(StationDrop::unmapped_command)), 1);
}

TEST_F(StationLanTest, AnUnmappedCommandOrAFailedSendIsNoDelivery) {
  const BreakerCommand trip{.actuator = 10, .expires_at = start_time + 400ms};
  lan.publish({&trip, 1}, start_time);
  EXPECT_TRUE(lan.is_delivered(trip));
  EXPECT_FALSE(lan.is_delivered({.actuator = 10, .event = EventId{1, 1, true}}));

  UdpLink link = make_link(3, 2);
  link.destination = {};
  StationLan failing({.link = link, .publications = {{make_relay_block(), false, {10}}}},
                     start_time);
  failing.publish({&trip, 1}, start_time);
  EXPECT_FALSE(failing.is_delivered(trip));
  failing.handle_timers(start_time + 200ms);
  EXPECT_TRUE(failing.has_send_failure());
}

TEST_F(StationLanTest, TheStateNumberRisesAcrossARestart) {
  const StationLanConfig config{.link = make_link(3, 2),
                                .publications = {{make_relay_block(), false, {10}}}};
  std::uint32_t last_state_number = 0;
  for (int run = 0; run < 3; ++run) {
    const TimePoint now = start_time + run * 1s;
    StationLan restarted(config, now, run > 0);
    restarted.handle_timers(now);
    wait_until_readable(device.get_descriptor());
    const std::uint32_t state_number = device.receive_messages().front().pdu.state_number;
    EXPECT_GT(state_number, last_state_number);
    // A trip and its withdrawal.
    last_state_number = state_number + 2;
  }
}

}  // namespace
}  // namespace ras::goose
