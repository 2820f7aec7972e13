#include <gtest/gtest.h>

#include "sim/deterministic/world.hpp"

namespace ras::sim::deterministic {
namespace {

struct Traffic {
  std::size_t request_count = 0;
  std::size_t fragment_count = 0;
};

class LateTablesTest : public testing::Test {
 protected:
  static constexpr std::size_t table_count = 5;

  /// What is sent for table_count tables, each of which takes computation_time.
  Traffic measure_traffic(Duration computation_time) {
    world.computation_time = computation_time;
    world.scheduler.run_until(world.get_time() + 2 * timing::table_period);
    Traffic traffic;
    world.network.observe_message = [&](const ReceivedMessage& sent) {
      traffic.request_count += std::holds_alternative<TableRequest>(sent.message) ? 1 : 0;
      traffic.fragment_count += std::holds_alternative<TableFragment>(sent.message) ? 1 : 0;
    };
    const std::size_t version_count = world.committed_tables.size();
    world.scheduler.run_until(world.get_time() + table_count * timing::table_period);
    world.network.observe_message = nullptr;
    EXPECT_EQ(world.committed_tables.size() - version_count, table_count);
    return traffic;
  }

  const Scenario scenario = parse_scenario(R"(
      duration_s = 1
      grid = { substations = 60, zones = 12, feeders = 300, contingencies = 20 }
      system = { telemetry_per_s = 1000 })");
  World world{scenario, false};
};

TEST_F(LateTablesTest, LatePushIsNotFetchedAgainAndTheRequestsEndWithIt) {
  const std::size_t node_count = world.plan.get_node_count();
  world.scheduler.run_until(world.get_time() + 4 * timing::table_period);
  const Traffic timely = measure_traffic(100ms);
  for (const Duration computation_time : {750ms, 900ms, 1100ms, 1500ms}) {
    SCOPED_TRACE(computation_time.count());
    const Traffic late = measure_traffic(computation_time);
    // A whole table is 13 fragments for a detector, and 2 for a substation.
    EXPECT_LE(late.fragment_count, timely.fragment_count + node_count / 2);
    EXPECT_LE(late.request_count, table_count * node_count * 4);
  }
  const Traffic recovered = measure_traffic(100ms);
  EXPECT_LE(recovered.request_count, node_count / 10);
  EXPECT_LE(recovered.fragment_count, timely.fragment_count + node_count / 10);
}

}  // namespace
}  // namespace ras::sim::deterministic
