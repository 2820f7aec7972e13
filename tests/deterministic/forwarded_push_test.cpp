#include <gtest/gtest.h>

#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {
namespace {

class ForwardedPushTest : public testing::Test {
 protected:
  static constexpr std::size_t table_count = 3;

  struct Counts {
    std::size_t relay_count = 0;
    std::size_t repair_count = 0;
    /// Of heartbeats whose newest table is older than the previous period's.
    std::size_t outdated_count = 0;
  };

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

  void SetUp() override { world.scheduler.run_until(world.get_time() + 4 * timing::table_period); }

  const Scenario scenario = parse_scenario(R"(
      duration_s = 1
      grid = { substations = 160, zones = 16, feeders = 480, contingencies = 30 }
      system = { controllers = 3, telemetry_per_s = 1000 }
      network = { multicast = false })");
  World world{scenario, false};
};

TEST_F(ForwardedPushTest, ArrivesWithNoRepairEvenIfItIsLate) {
  for (const Duration computation_time : {100ms, 1100ms}) {
    world.computation_time = computation_time;
    const Counts counts = count_messages();
    EXPECT_GT(counts.relay_count, 0);
    EXPECT_LE(counts.repair_count, world.plan.get_node_count() / 4);
    EXPECT_EQ(counts.outdated_count, 0);
  }
}

TEST_F(ForwardedPushTest, ArrivesWithNoRepairWhenEveryDetectorAHasJustDied) {
  for (std::uint32_t index = 0; index < world.plan.detector_count; index += 2) {
    world.get_process({Role::detector, index}).kill();
  }
  const Counts counts = count_messages();
  EXPECT_LE(counts.repair_count, world.plan.get_node_count() / 4);
  EXPECT_EQ(counts.outdated_count, 0);
}

}  // namespace
}  // namespace ras::sim::deterministic
