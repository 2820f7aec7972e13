#include <gtest/gtest.h>

#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {
namespace {

class ForwardedPush {
 public:
  static constexpr std::size_t table_count = 3;

  struct Counts {
    std::size_t relay_count = 0;
    std::size_t repair_count = 0;
    /// Of heartbeats whose newest table is older than the previous period's.
    std::size_t outdated_count = 0;
  };

  explicit ForwardedPush(int loss_percent = 1, int seed = 1)
      : scenario(parse_scenario(R"(
      duration_s = 1
      grid = { substations = 160, zones = 16, feeders = 480, contingencies = 30 }
      system = { controllers = 3, telemetry_per_s = 1000 }
      network.multicast = false
      network.loss_percent = )" +
                                std::to_string(loss_percent) +
                                "\nseed = " + std::to_string(seed))) {
    world.scheduler.run_until(world.get_time() + 4 * timing::table_period);
  }

  void kill_every_detector_a() {
    for (std::uint32_t index = 0; index < world.plan.detector_count; index += 2) {
      world.get_process({Role::detector, index}).kill();
    }
  }

  Counts count_messages() {
    Counts counts;
    world.network.observe_message = [&](const ReceivedMessage& sent) {
      counts.relay_count += std::holds_alternative<FragmentRelay>(sent.message) ? 1 : 0;
      const auto* const request = std::get_if<TableRequest>(&sent.message);
      counts.repair_count += request != nullptr && !request->sections.empty() ? 1 : 0;
      const auto* const heartbeat = std::get_if<Heartbeat>(&sent.message);
      if (heartbeat != nullptr && sent.sender.role != Role::controller &&
          heartbeat->sent_at - heartbeat->newest_table.snapshot_time > 2 * timing::table_period) {
        ++counts.outdated_count;
      }
    };
    world.scheduler.run_until(world.get_time() + table_count * timing::table_period);
    world.network.observe_message = nullptr;
    return counts;
  }

  const Scenario scenario;
  World world{scenario, false};
};

TEST(ForwardedPushTest, ArrivesWithNoRepairEvenIfItIsLate) {
  ForwardedPush push;
  for (const Duration computation_time : {100ms, 1100ms}) {
    push.world.computation_time = computation_time;
    const auto counts = push.count_messages();
    EXPECT_GT(counts.relay_count, 0);
    EXPECT_LE(counts.repair_count, push.world.plan.get_node_count() / 4);
    EXPECT_EQ(counts.outdated_count, 0);
  }
}

// Each block then has one copy, and one lost relay makes all of its 52 recipients repair it.
TEST(ForwardedPushTest, NeedsFewRepairsWhenEveryDetectorAHasJustDied) {
  std::size_t repair_count = 0;
  std::size_t delivery_count = 0;
  for (int seed = 1; seed <= 8; ++seed) {
    ForwardedPush push(1, seed);
    push.kill_every_detector_a();
    const auto counts = push.count_messages();
    EXPECT_EQ(counts.outdated_count, 0) << "seed " << seed;
    repair_count += counts.repair_count;
    delivery_count += ForwardedPush::table_count * push.world.plan.get_node_count();
  }
  EXPECT_LE(repair_count, delivery_count / 4);
  RecordProperty("repair_count", static_cast<int>(repair_count));
}

TEST(ForwardedPushTest, NeedsNoRepairWithoutLossWhenEveryDetectorAHasJustDied) {
  ForwardedPush push(0);
  push.kill_every_detector_a();
  const auto counts = push.count_messages();
  EXPECT_GT(counts.relay_count, 0);
  EXPECT_EQ(counts.repair_count, 0);
  EXPECT_EQ(counts.outdated_count, 0);
}

}  // namespace
}  // namespace ras::sim::deterministic
