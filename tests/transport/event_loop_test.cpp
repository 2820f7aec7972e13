#include "net/transport/event_loop.hpp"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <csignal>
#include <thread>

namespace ras {
namespace {

TEST(EventLoop, ServesInPriorityOrderAndSkipsRemovedWatches) {
  const std::array descriptors = {FileDescriptor(eventfd(1, 0)), FileDescriptor(eventfd(1, 0)),
                                  FileDescriptor(eventfd(1, 0))};
  EventLoop loop;
  std::vector<int> order;
  loop.watch(descriptors[0].get(), 2, [&] { order.push_back(2); });
  loop.watch(descriptors[1].get(), 1, [&] { order.push_back(1); });
  loop.watch(descriptors[2].get(), 0, [&] {
    order.push_back(0);
    loop.unwatch(descriptors[1].get());
  });
  loop.run_once();
  EXPECT_THAT(order, testing::ElementsAre(0, 2));
}

TEST(EventLoop, ReachesEachDeadlineAfterAtMostOneEarlyReturn) {
  EventLoop loop;
  for (int round = 0; round < 3; ++round) {
    loop.wake();
    loop.run_once(read_monotonic_clock() + 1ms);
    const Duration deadline = read_monotonic_clock() + 3ms;
    loop.run_once(deadline);
    loop.run_once(deadline);
    EXPECT_GE(read_monotonic_clock(), deadline);
  }
}

TEST(EventLoop, StopsFromAnotherThread) {
  EventLoop loop;
  const std::jthread stopper([&] { loop.stop(); });
  loop.run_once();
  EXPECT_TRUE(loop.is_stopped());
}

TEST(EventLoop, PassesSignalsToTheHandler) {
  EventLoop loop;
  int received_signal = 0;
  loop.watch_signals({SIGUSR1}, [&](int signal) { received_signal = signal; });
  raise(SIGUSR1);
  loop.run_once();
  EXPECT_EQ(received_signal, SIGUSR1);
}

}  // namespace
}  // namespace ras
