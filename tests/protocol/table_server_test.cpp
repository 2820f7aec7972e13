#include "scheme/protocol/table_server.hpp"

#include <gtest/gtest.h>

#include "scheme/protocol/table_fragments.hpp"

namespace ras {
namespace {

/// Holds versions 1 and 2, each of a common section and nine zones, with one fragment each.
class TableServerTest : public testing::Test {
 protected:
  static constexpr RepairBudget budget{1000, 100};

  TableServerTest() {
    for (const Version version : {1, 2}) {
      server.add_table(split_into_fragments({get_id(version), {}, {}, std::vector<Bytes>(9)}));
    }
  }

  static TableId get_id(Version version) { return {TimePoint(2s * version), version}; }

  std::size_t request_whole_table(NodeId requester) {
    TableRequest request{now, get_id(2)};
    for (std::uint32_t section = 0; section < 10; ++section) {
      request.sections.push_back({section});
    }
    return server.answer_request(requester, request, now, messages);
  }

  TableServer server{budget};
  TimePoint now{5s};
  std::vector<OutgoingMessage> messages;
};

TEST_F(TableServerTest, FloodOfRequestsGetsNoMoreThanTheBudget) {
  for (std::uint32_t index = 0; index < 20'000; ++index, now += 100us) {
    request_whole_table({Role::detector, index});
  }
  EXPECT_NEAR(messages.size(), 2 * budget.fragments_per_s + budget.burst_count, 10);
}

TEST_F(TableServerTest, SubstationsLeaveHalfOfTheBurstToDetectors) {
  for (std::uint32_t index = 0; index < 100; ++index) {
    request_whole_table({Role::substation, index});
  }
  EXPECT_EQ(messages.size(), 50);
  EXPECT_EQ(request_whole_table({Role::detector, 0}), 10);
}

TEST_F(TableServerTest, BudgetRefillsAfterTheTimeStepsBack) {
  while (request_whole_table({Role::detector, 0}) > 0) {
  }
  now -= 1h;
  EXPECT_EQ(request_whole_table({Role::detector, 0}), 0);
  now += 10ms;
  EXPECT_EQ(request_whole_table({Role::detector, 0}), 10);
}

TEST_F(TableServerTest, OnlyACopyOfARequestIsRefused) {
  const NodeId requester{Role::substation, 3};
  const TableRequest repair{now, get_id(2), {{0}}};
  EXPECT_TRUE(server.record_request(requester, repair));
  EXPECT_TRUE(server.record_request(requester, {now, get_id(1), {{0}}}));
  EXPECT_TRUE(server.record_request(requester, {now, get_id(2)}));
  EXPECT_TRUE(server.record_request({Role::detector, 3}, repair));
  EXPECT_FALSE(server.record_request(requester, repair));
  EXPECT_TRUE(server.record_request(requester, {now + 170ms, get_id(2), {{0}}}));
}

TEST_F(TableServerTest, DiscoveryOmitsTheTableThatIsBeingPushed) {
  ASSERT_EQ(server.answer_request({Role::detector, 0}, {now}, now, messages, true), 1);
  EXPECT_EQ(std::get<TableFragment>(messages.back().message).manifest.table, get_id(1));
  EXPECT_EQ(server.answer_request({Role::detector, 0}, {now}, now, messages, false), 2);
}

}  // namespace
}  // namespace ras
