#include "raft/link.hpp"

#include <gtest/gtest.h>

#include <random>

namespace ras::raft {
namespace {

struct Path {
  double rate_mbit_s = 0;
  Duration delay{};
  /// A packet that would wait longer is dropped.
  Duration max_queue_delay{};
  double loss_probability = 0;
};

struct Transfer {
  Duration duration{};
  Duration longest_status_gap{};
  Duration longest_queue_delay{};
  double overflow_fraction = 0;
};

/// Sends one message from link 0 to link 1. The return path has the same properties.
Transfer transfer_message(const Path& path, std::size_t size, bool is_urgent = false) {
  std::array links = {Link(1, 100), Link(0, 200)};
  std::array<std::multimap<Duration, Bytes>, 2> arrivals;
  std::array<Duration, 2> idle_at{};
  std::mt19937 random(1);
  Transfer transfer;
  double packet_count = 0;
  double overflow_count = 0;
  Duration status_heard_at = 1s;
  for (Duration now{}; now < 200s; now += 500us) {
    if (now == 1s) {
      links[0].get_stream(Channel::log).push_message(Bytes(size), is_urgent);
    }
    for (const std::size_t side : {0, 1}) {
      while (!arrivals[side].empty() && arrivals[side].begin()->first <= now) {
        const LinkInput input =
            links[side].handle_packet(arrivals[side].extract(arrivals[side].begin()).mapped(), now);
        if (side == 1 && input.status && now > status_heard_at) {
          transfer.longest_status_gap =
              std::max(transfer.longest_status_gap, now - std::exchange(status_heard_at, now));
        }
        if (!input.messages[0].empty()) {
          transfer.duration = now - 1s;
          transfer.overflow_fraction = overflow_count / packet_count;
          return transfer;
        }
      }
      std::vector<PeerBytes> packets;
      links[side].set_status({}, 100ms, now);
      links[side].take_packets(now, packets);
      for (PeerBytes& packet : packets) {
        ++packet_count;
        if (idle_at[side] > now + path.max_queue_delay) {
          ++overflow_count;
          continue;
        }
        const auto send_time = std::chrono::duration<double, std::micro>(
            8 * static_cast<double>(packet.bytes.size()) / path.rate_mbit_s);
        idle_at[side] = std::max(idle_at[side], now) + std::chrono::ceil<Duration>(send_time);
        transfer.longest_queue_delay = std::max(transfer.longest_queue_delay, idle_at[side] - now);
        if (!std::bernoulli_distribution(path.loss_probability)(random)) {
          arrivals[1 - side].emplace(idle_at[side] + path.delay, std::move(packet.bytes));
        }
      }
    }
  }
  return {.duration = Duration::max()};
}

TEST(Link, SnapshotLeavesRoomOnASlowPath) {
  for (const Duration delay : {5ms, 80ms}) {
    for (const Duration max_queue_delay : {50ms, 5000ms}) {
      SCOPED_TRACE(testing::Message() << delay.count() << " " << max_queue_delay.count());
      const Transfer transfer = transfer_message({10, delay, max_queue_delay}, 10'000'000);
      EXPECT_LT(transfer.duration, 16s);
      EXPECT_LT(transfer.longest_status_gap, 400ms);
      EXPECT_LT(transfer.longest_queue_delay, 400ms);
      EXPECT_LT(transfer.overflow_fraction, 0.1);
    }
  }
}

TEST(Link, TableOfTheLargestGridTakesNoSlowStart) {
  EXPECT_LT(transfer_message({1000, 80ms, 50ms}, 1'500'000, true).duration, 250ms);
  EXPECT_GT(transfer_message({1000, 80ms, 50ms}, 1'500'000, false).duration, 1s);
}

TEST(Link, RandomLossDoesNotStallASnapshot) {
  EXPECT_LT(transfer_message({1000, 80ms, 50ms, 0}, 10'000'000).duration, 2500ms);
  EXPECT_LT(transfer_message({1000, 80ms, 50ms, 0.2}, 10'000'000).duration, 8s);
}

}  // namespace
}  // namespace ras::raft
