#include "field/daemon/control_poller.hpp"

#include <gtest/gtest.h>

namespace ras {
namespace {

/// Every datagram stands for a fragment.
class ControlPollerTest : public testing::Test {
 protected:
  ControlPollerTest() { wan.watch(loop, TrafficClass::control, handler); }

  /// On loopback, the datagram is in the socket when the call returns.
  void send_fragment() const {
    UdpSocket({address, 0}).send({address, static_cast<std::uint16_t>(port + 1)}, Bytes{1});
  }

  void run_at(Duration time) {
    now = time;
    poller.handle_timer(now);
    loop.run_once(0us);
  }

  static constexpr std::uint32_t address = make_address(127, 93, 0, 1);
  const UdpSocket port_holder{{make_address(127, 0, 0, 1), 0}};
  const std::uint16_t port = port_holder.get_local_endpoint().port & ~3U;
  const Wan wan{{},
                {.listen = {Endpoint{address, port}, Endpoint{address + 1, port}}},
                {TrafficClass::control}};
  EventLoop loop;
  Duration now{};
  int received_count = 0;
  const Wan::DatagramHandler handler = [this](const Datagram& /*datagram*/) {
    ++received_count;
    poller.observe_fragment(now);
  };
  ControlPoller poller{wan, loop, handler};
};

TEST_F(ControlPollerTest, FragmentsAfterTheFirstAreReadTogetherUntilTheyEnd) {
  for (const Duration time : {0ms, 1ms, 2ms}) {
    send_fragment();
    run_at(time);
  }
  EXPECT_EQ(received_count, 1);
  run_at(10ms);
  EXPECT_EQ(received_count, 3);
  run_at(20ms);
  EXPECT_EQ(poller.get_deadline(), Duration::max());
  send_fragment();
  run_at(21ms);
  EXPECT_EQ(received_count, 4);
}

TEST_F(ControlPollerTest, NothingWaitsWhileTimeRepliesAreExpected) {
  send_fragment();
  run_at(0ms);
  poller.observe_time_request(1ms);
  for (const Duration time : {2ms, 3ms}) {
    send_fragment();
    run_at(time);
  }
  EXPECT_EQ(received_count, 3);
}

}  // namespace
}  // namespace ras
