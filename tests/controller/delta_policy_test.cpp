#include "controller/tables/delta_policy.hpp"

#include <gtest/gtest.h>

namespace ras {
namespace {

/// Every node holds the base, version 5.
class DeltaPolicyTest : public testing::Test {
 protected:
  static constexpr TableId previous{TimePoint(8s), 4, 44};
  static constexpr TableId base{TimePoint(10s), 5, 55};

  DeltaPolicyTest() {
    history.tables[base] = std::make_shared<const StoredTable>(
        StoredTable{.image = {.id = base, .header = {.activation_time = TimePoint(11s)}}});
    const auto make_nodes = [&](Role role, std::size_t count) {
      return std::vector(count, NodeHealth{.node = {role, 0},
                                           .is_silent = false,
                                           .heartbeat = {.sent_at = now, .newest_table = base}});
    };
    health = {.substations = make_nodes(Role::substation, 320),
              .detectors = make_nodes(Role::detector, 20)};
  }

  bool is_delta_pushed(std::uint64_t base_digest_prefix = base.digest_prefix) {
    TableImage image{.delta = TableDelta{base_digest_prefix}};
    policy.review_delta(image, history, health);
    return image.delta.has_value();
  }

  /// The same, with no earlier whole push.
  bool is_first_delta_pushed(std::uint64_t base_digest_prefix = base.digest_prefix) {
    policy = DeltaPolicy(true);
    return is_delta_pushed(base_digest_prefix);
  }

  std::string list_pushes(int count) {
    std::string pushes;
    while (std::ssize(pushes) < count) {
      pushes += is_delta_pushed() ? 'd' : 'W';
    }
    return pushes;
  }

  static void set_newest_tables(std::vector<NodeHealth>& nodes, std::size_t count,
                                const TableId& table) {
    for (NodeHealth& node : std::span(nodes).first(count)) {
      node.heartbeat.newest_table = table;
    }
  }

  const TimePoint now{12s};
  History history;
  FieldHealth health;
  DeltaPolicy policy{true};
};

TEST_F(DeltaPolicyTest, WholeTableIsPushedIfManyNodesLackTheBase) {
  set_newest_tables(health.substations, 10, {});
  set_newest_tables(health.detectors, 2, {});
  EXPECT_TRUE(is_first_delta_pushed());
  EXPECT_FALSE(is_first_delta_pushed(previous.digest_prefix));
  set_newest_tables(health.substations, 11, {});
  EXPECT_FALSE(is_first_delta_pushed());
  health.substations.front().is_silent = true;
  EXPECT_TRUE(is_first_delta_pushed());
  set_newest_tables(health.detectors, 3, previous);
  EXPECT_FALSE(is_first_delta_pushed());
}

TEST_F(DeltaPolicyTest, NodeLagsOnlyByAHeartbeatFromAfterTheActivation) {
  for (auto* const nodes : {&health.substations, &health.detectors}) {
    set_newest_tables(*nodes, nodes->size(), previous);
    EXPECT_FALSE(is_first_delta_pushed());
    for (NodeHealth& node : *nodes) {
      node.heartbeat.sent_at = TimePoint(10500ms);
    }
    EXPECT_TRUE(is_first_delta_pushed());
  }
}

TEST_F(DeltaPolicyTest, WholePushesBackOffWhileTheNodesKeepLagging) {
  set_newest_tables(health.substations, 320, {});
  EXPECT_EQ(list_pushes(20), "WdddddWddddddddddWdd");
  set_newest_tables(health.substations, 320, base);
  EXPECT_EQ(list_pushes(1), "d");
  set_newest_tables(health.substations, 320, {});
  EXPECT_EQ(list_pushes(7), "WdddddW");
}

TEST_F(DeltaPolicyTest, NodesGetTimeToRepairATableThatHadNoDelta) {
  TableImage image;
  policy.review_delta(image, history, health);
  set_newest_tables(health.substations, 320, {});
  EXPECT_EQ(list_pushes(6), "dddddW");
}

TEST_F(DeltaPolicyTest, WithoutMulticastAThirdOfTheNodesMustLag) {
  policy = DeltaPolicy(false);
  set_newest_tables(health.substations, 106, {});
  EXPECT_TRUE(is_delta_pushed());
  set_newest_tables(health.substations, 107, {});
  EXPECT_FALSE(is_delta_pushed());
}

}  // namespace
}  // namespace ras
