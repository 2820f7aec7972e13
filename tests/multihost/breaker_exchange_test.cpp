#include "sim/multihost/breaker_exchange.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "sim/physics/grid_generator.hpp"
#include "sim/runner/deployment.hpp"
#include "tests/support/export_plants.hpp"

namespace ras::sim {
namespace {

bool wait_until(const auto& condition) {
  const Duration deadline = read_monotonic_clock() + 20s;
  while (!condition() && read_monotonic_clock() < deadline) {
    std::this_thread::sleep_for(5ms);
  }
  return condition();
}

/// Host 0 has every node, and host 1 has none.
EmulatorConfig make_config(const GridModel& model, std::uint32_t own_host) {
  EmulatorConfig config{.plan = make_address_plan(model, 3)};
  for (const int host : {1, 2}) {
    // The process ID keeps concurrent runs of this test apart.
    config.hosts.endpoints.push_back(
        parse_endpoint(
            fmt::format("127.{}.{}.{}:7510", 100 + getpid() / 256 % 100, getpid() % 256, host))
            .value());
  }
  config.hosts.node_hosts.resize(config.plan.get_node_count());
  config.hosts.own_host = own_host;
  return config;
}

TEST(BreakerExchange, CommandedUnitOpensOnceInAnotherHostsReplica) {
  GridModel model = generate_grid({20, 2, 100, 6}, 1);
  add_export_plant(3, model);
  const SharedGrid sender(model);
  const SharedGrid receiver(model);
  const BreakerExchange sender_exchange(model, make_config(model, 0), sender.get_path());
  const BreakerExchange receiver_exchange(model, make_config(model, 1), receiver.get_path());

  // The first unit is monitored, and the second is not.
  const TimePoint time = read_wall_clock();
  std::uint32_t generator = 0;
  for (const std::size_t index : {0, 1}) {
    generator = get_generator_index(model.trippable_units[index].generator);
    ASSERT_TRUE(sender.schedule_unit_opening(generator, time));
    sender.get_units()[generator].commanded_opening_time = time;
    EXPECT_TRUE(wait_until([&] { return receiver.get_unit_opening_time(generator) == time; }));
  }

  // The second feeder's position arrives only after a message that repeats the opening.
  receiver.get_units()[generator].opens_at = no_deadline;
  for (const FeederId feeder : {0, 1}) {
    sender.get_feeders()[feeder].is_closed = false;
    ASSERT_TRUE(wait_until([&] { return !receiver.get_feeders()[feeder].is_closed; }));
  }
  EXPECT_EQ(receiver.get_unit_opening_time(generator), no_deadline);
}

}  // namespace
}  // namespace ras::sim
