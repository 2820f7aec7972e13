#include "base/parallel_for.hpp"

#include <gmock/gmock.h>

#include <barrier>
#include <csignal>
#include <thread>
#include <utility>

namespace ras {
namespace {

TEST(ParallelFor, CallsEachIndexOnceInRepeatedAndNestedLoops) {
  std::vector<std::atomic<int>> call_counts(100);
  for (std::size_t round = 0; round < 200; ++round) {
    run_parallel_for(10, 1 + round % 5, [&](std::size_t outer) {
      run_parallel_for(10, 3, [&](std::size_t inner) { ++call_counts[10 * outer + inner]; });
    });
  }
  EXPECT_TRUE(std::ranges::all_of(call_counts, [](const auto& count) { return count == 200; }));
}

TEST(ParallelFor, RunsOnAllThreadsAtOnceAndReusesThem) {
  constexpr std::size_t thread_count = 4;
  std::atomic<std::size_t> new_thread_count = 0;
  std::jthread([&] {
    std::barrier barrier(thread_count);
    for (int round = 0; round < 20; ++round) {
      run_parallel_for(thread_count, thread_count, [&](std::size_t /*index*/) {
        thread_local bool is_new = true;
        new_thread_count += std::exchange(is_new, false) ? 1 : 0;
        barrier.arrive_and_wait();
      });
    }
  }).join();
  EXPECT_EQ(new_thread_count, thread_count);
}

TEST(ParallelFor, NestedLoopUsesEveryThreadOfTheOuterOne) {
  constexpr std::size_t thread_count = 4;
  std::atomic<std::size_t> new_thread_count = 0;
  std::jthread([&] {
    std::barrier outer_barrier(2);
    std::barrier inner_barrier(thread_count);
    // In turns, the caller and a helper start the nested loop.
    const auto caller = std::this_thread::get_id();
    for (int round = 0; round < 20; ++round) {
      run_parallel_for(2, thread_count, [&](std::size_t /*index*/) {
        outer_barrier.arrive_and_wait();
        if ((std::this_thread::get_id() == caller) == (round % 2 == 0)) {
          run_parallel_for(thread_count, thread_count, [&](std::size_t /*index*/) {
            thread_local bool is_new = true;
            new_thread_count += std::exchange(is_new, false) ? 1 : 0;
            inner_barrier.arrive_and_wait();
          });
        }
      });
    }
  }).join();
  EXPECT_EQ(new_thread_count, thread_count);
}

TEST(ParallelFor, BackgroundLoopPausesUntilTheForegroundScopeEndsOrExpires) {
  using namespace std::chrono_literals;
  std::atomic<std::size_t> call_count = 0;
  const auto run_loop = [&] {
    run_parallel_for(50, 3, [&](std::size_t /*index*/) { ++call_count; });
  };
  const auto run_background_loop = [&] {
    mark_background_thread();
    run_loop();
  };
  std::jthread background;
  {
    const ForegroundScope scope(1h);
    background = std::jthread(run_background_loop);
    run_loop();
    std::this_thread::sleep_for(100ms);
    EXPECT_EQ(call_count, 50);
  }
  background.join();
  const ForegroundScope scope(50ms);
  std::jthread(run_background_loop).join();
  EXPECT_EQ(call_count, 150);
}

TEST(ParallelFor, OnlyTheCallerCanTakeASignal) {
  constexpr std::size_t thread_count = 4;
  std::barrier barrier(thread_count);
  std::atomic<std::size_t> unblocked_count = 0;
  run_parallel_for(thread_count, thread_count, [&](std::size_t /*index*/) {
    sigset_t mask;
    pthread_sigmask(SIG_BLOCK, nullptr, &mask);
    unblocked_count += sigismember(&mask, SIGCHLD) == 0 ? 1 : 0;
    barrier.arrive_and_wait();
  });
  EXPECT_EQ(unblocked_count, 1);
}

TEST(ParallelFor, RethrowsAnExceptionAndStaysUsable) {
  const auto throw_at_index = [](std::size_t index) {
    if (index == 37) {
      throw std::runtime_error("index 37");
    }
  };
  EXPECT_THROW(run_parallel_for(100, 4, throw_at_index), std::runtime_error);
  std::atomic<std::size_t> call_count = 0;
  run_parallel_for(100, 4, [&](std::size_t /*index*/) { ++call_count; });
  EXPECT_EQ(call_count, 100);
}

}  // namespace
}  // namespace ras
