#include "sim/runner/availability.hpp"

#include <gtest/gtest.h>

namespace ras::sim {
namespace {

constexpr TimePoint event_time(1000s);
constexpr NodeId side_a{Role::detector, 0};
constexpr NodeId side_b{Role::detector, 1};
constexpr NodeId substation{Role::substation, 0};

class Availability : public testing::Test {
 protected:
  Availability() {
    history_.record_network(model_, event_time - 9s);
    for (const NodeId node : {side_a, side_b, substation}) {
      history_.record_node(node, true, event_time - 9s);
    }
  }

  void cut_substation(Planes planes, TimePoint time) {
    model_.add_partition({{side_a, side_b}, {substation}, planes, true});
    history_.record_network(model_, time);
  }
  std::optional<Duration> find_floor() const { return history_.find_floor(0, 0, event_time); }

  NetworkModel model_{{.plan = {7000, 1, 2, {0}}}};
  AvailabilityHistory history_;
};

TEST_F(Availability, FloorIsTheLowestDelayFromARunningDetector) {
  const auto from_b = model_.find_lowest_delay(side_b, substation);
  EXPECT_EQ(find_floor(), std::min(model_.find_lowest_delay(side_a, substation), from_b));
  history_.record_node(side_a, false, event_time - 1ms);
  EXPECT_EQ(find_floor(), from_b);
  history_.record_node(side_b, false, event_time - 1ms);
  EXPECT_FALSE(find_floor());
}

TEST_F(Availability, OnePlaneSuffices) {
  cut_substation(Planes::a, event_time - 1s);
  EXPECT_TRUE(find_floor());
  cut_substation(Planes::b, event_time - 1ms);
  EXPECT_FALSE(find_floor());
}

TEST_F(Availability, SubstationThatDiesBeforeTheDeadlineIsUnreachable) {
  history_.record_node(substation, false, event_time + 99ms);
  EXPECT_FALSE(find_floor());
}

TEST_F(Availability, FaultsAfterTheDeadlineExcuseNothing) {
  history_.record_node(substation, false, event_time + 101ms);
  cut_substation(Planes::both, event_time + 101ms);
  EXPECT_TRUE(find_floor());
}

}  // namespace
}  // namespace ras::sim
