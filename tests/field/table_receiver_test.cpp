#include "field/table_receiver.hpp"

#include <gtest/gtest.h>

#include "scheme/protocol/table_fragments.hpp"

namespace ras {
namespace {

/// A table of 40 zones, whose snapshot is at 10 s.
class TableReceiverTest : public testing::Test {
 protected:
  static constexpr TableId table{TimePoint(10s), 5};

  TableReceiver make_detector() const { return {{Role::detector, 7}, 5, 20, std::nullopt, now}; }

  std::vector<OutgoingMessage> run_for(TableReceiver& receiver, Duration duration) {
    std::vector<OutgoingMessage> messages;
    const TimePoint end = now + duration;
    while (receiver.get_deadline() <= end) {
      now = std::max(now, receiver.get_deadline());
      receiver.handle_timer(now, messages);
    }
    now = end;
    return messages;
  }

  const std::vector<TableFragment> fragments =
      split_into_fragments({table, {}, {}, std::vector<Bytes>(40)});
  TimePoint now{11s};
};

TEST_F(TableReceiverTest, NothingIsRequestedWhileASlowPushIsArriving) {
  TableReceiver receiver = make_detector();
  for (const TableFragment& fragment : std::span(fragments).subspan(1)) {
    receiver.add_fragment(fragment, now);
    EXPECT_TRUE(run_for(receiver, 70ms).empty());
  }
  EXPECT_FALSE(run_for(receiver, 10ms).empty());
}

TEST_F(TableReceiverTest, UnansweredRequestsBackOff) {
  TableReceiver receiver = make_detector();
  receiver.request_table(table, now);
  const auto is_repair = [](const OutgoingMessage& outgoing) {
    return !std::get<TableRequest>(outgoing.message).sections.empty();
  };
  EXPECT_EQ(std::ranges::count_if(run_for(receiver, 520ms), is_repair), 4);
  EXPECT_EQ(std::ranges::count_if(run_for(receiver, 400ms), is_repair), 0);
  // An event that names the table cannot wait for the backoff.
  receiver.request_table(table, now);
  EXPECT_EQ(std::ranges::count_if(run_for(receiver, 0ms), is_repair), 1);
  run_for(receiver, 10s);
  EXPECT_LE(run_for(receiver, 60s).size(), 160);
}

TEST_F(TableReceiverTest, DetectorFetchesFromTheFirstControllerThatAcknowledges) {
  for (const std::uint32_t index : {0, 1, 2, 3, 4}) {
    TableReceiver receiver = make_detector();
    EXPECT_EQ(run_for(receiver, 50ms).at(0).destination, Destination::to_controllers());
    receiver.add_fragment(fragments.front(), now);
    receiver.observe_controller(index);
    receiver.observe_controller((index + 1) % 5);
    EXPECT_EQ(run_for(receiver, 20ms).at(0).destination,
              Destination::to_node({Role::controller, index}));
  }
}

}  // namespace
}  // namespace ras
