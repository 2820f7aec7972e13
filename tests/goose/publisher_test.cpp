#include <gmock/gmock.h>

#include "net/goose/command_data_set.hpp"
#include "net/goose/command_publisher.hpp"
#include "tests/goose/goose_fixtures.hpp"

namespace ras::goose {
namespace {

using testing::ElementsAre;

std::vector<FeederId> list_commanded_feeders(const Pdu& pdu, const Publication& publication) {
  std::vector<Member> members;
  decode_members(pdu.data, members);
  std::vector<FeederId> feeders;
  for (std::size_t index = 0; index < publication.feeders.size(); ++index) {
    const auto slice = std::span(members).subspan(index * members_per_command);
    if (read_command_members(0, slice.first<members_per_command>())) {
      feeders.push_back(publication.feeders[index]);
    }
  }
  return feeders;
}

BreakerCommand make_trip(FeederId feeder, Duration life, bool is_test = false) {
  return {.actuator = feeder, .event = EventId{1, 1, is_test}, .expires_at = start_time + life};
}

class CommandPublisherTest : public testing::Test {
 protected:
  const Publication publication{make_relay_block(), false, {10, 11, 12}};
  CommandPublisher publisher{publication, 8ms, 5s, start_time};
};

TEST(Publisher, BacksOffToTheHeartbeatAndRestartsOnAChange) {
  Publisher publisher(make_relay_block(), 5, {4ms, 1s});
  EXPECT_EQ(publisher.get_deadline(), no_deadline);
  publisher.set_state(make_relay_members(1), start_time);
  std::vector<Duration> offsets;
  for (std::uint32_t sequence_number = 0; sequence_number < 7; ++sequence_number) {
    offsets.push_back(publisher.get_deadline() - start_time);
    const Pdu pdu = publisher.emit_message(publisher.get_deadline());
    EXPECT_EQ(std::tie(pdu.state_number, pdu.sequence_number, pdu.changed_at),
              std::tuple(1, sequence_number, start_time));
  }
  EXPECT_THAT(offsets, ElementsAre(0ms, 4ms, 20ms, 84ms, 340ms, 1340ms, 2340ms));
  publisher.set_state(make_relay_members(2), start_time + 3s);
  const Pdu pdu = publisher.emit_message(start_time + 3s);
  EXPECT_EQ(std::tie(pdu.state_number, pdu.sequence_number), std::tuple(2, 0));
  EXPECT_EQ(publisher.get_deadline(), start_time + 3s + 4ms);
}

TEST(Publisher, CountersRollOverToOne) {
  EXPECT_EQ(increment_counter(UINT32_MAX), 1);
}

TEST(CommandPublisher, TellsAUnitFromTheFeederWithItsIndexAndRefusesToCloseIt) {
  CommandPublisher publisher({.block = make_relay_block(), .units = {UnitId{10}}}, 8ms, 5s,
                             start_time);
  EXPECT_FALSE(publisher.set_command(make_trip(10, 100ms)));
  EXPECT_FALSE(publisher.set_command({UnitId{10}, BreakerAction::close}));
  EXPECT_TRUE(publisher.set_command({UnitId{10}, BreakerAction::trip}));
}

TEST_F(CommandPublisherTest, SendsAllCommandsInOneMessageAndWithdrawsEachAtItsExpiry) {
  EXPECT_TRUE(
      list_commanded_feeders(publisher.poll_message(start_time).value(), publication).empty());
  // Both breakers are open already, so neither command is withdrawn by an opening.
  publisher.observe_position({{PointKind::feeder, 10}, 0, false}, start_time);
  publisher.observe_position({{PointKind::feeder, 12}, 0, false}, start_time);
  publisher.set_command(make_trip(10, 100ms));
  publisher.set_command(make_trip(12, 400ms));
  publisher.observe_position({{PointKind::feeder, 10}, 0, false}, start_time);
  publisher.observe_position({{PointKind::feeder, 12}, 0, false}, start_time);
  EXPECT_THAT(list_commanded_feeders(publisher.poll_message(start_time).value(), publication),
              ElementsAre(10, 12));
  EXPECT_FALSE(publisher.poll_message(start_time));
  std::map<Duration, std::size_t> command_counts;
  for (TimePoint now = publisher.get_deadline(); now <= start_time + 400ms;
       now = publisher.get_deadline()) {
    command_counts[now - start_time] =
        list_commanded_feeders(publisher.poll_message(now).value(), publication).size();
  }
  EXPECT_EQ(command_counts,
            (std::map<Duration, std::size_t>{
                {8ms, 2}, {40ms, 2}, {100ms, 1}, {108ms, 1}, {140ms, 1}, {268ms, 1}, {400ms, 0}}));
}

TEST_F(CommandPublisherTest, RepeatsWithoutBackoffWhileTheBreakerStaysClosed) {
  publisher.set_command(make_trip(10, 400ms));
  publisher.observe_position({{PointKind::feeder, 10}, 5, true}, start_time);
  for (Duration offset{}; offset < 400ms; offset += 8ms) {
    EXPECT_EQ(publisher.poll_message(start_time + offset).value().time_to_live, 500ms - offset);
    EXPECT_EQ(publisher.get_deadline(), start_time + offset + 8ms);
  }
}

TEST_F(CommandPublisherTest, NeverAssertsAnExpiredCommand) {
  publisher.set_command(make_trip(10, 400ms));
  EXPECT_TRUE(
      list_commanded_feeders(publisher.poll_message(start_time + 1s).value(), publication).empty());
}

TEST_F(CommandPublisherTest, ABackwardClockStepDoesNotProlongACommand) {
  publisher.set_command(make_trip(10, 400ms));
  publisher.poll_message(start_time);
  publisher.shift_deadlines(-37s);
  const auto pdu = publisher.poll_message(start_time - 37s + 400ms);
  EXPECT_TRUE(list_commanded_feeders(pdu.value(), publication).empty());
}

TEST_F(CommandPublisherTest, TestCommandsUseOnlyATestPublication) {
  EXPECT_FALSE(publisher.set_command(make_trip(10, 400ms, true)));
  EXPECT_FALSE(publisher.set_command(make_trip(13, 400ms)));
  CommandPublisher test_publisher({make_relay_block(), true, {10}}, 8ms, 5s, start_time);
  EXPECT_FALSE(test_publisher.set_command(make_trip(10, 400ms)));
  EXPECT_TRUE(test_publisher.set_command(make_trip(10, 400ms, true)));
  EXPECT_TRUE(test_publisher.poll_message(start_time).value().is_simulated);
}

TEST(CommandPublisher, WithdrawsACommandOnceItsBreakerHasMoved) {
  const Publication publication{
      .block = make_relay_block(), .feeders = {10}, .units = {UnitId{10}}};
  const TimePoint expires_at = start_time + 400ms;
  for (const BreakerCommand& command :
       {make_trip(10, 400ms),
        BreakerCommand{.actuator = 10, .cause = TripCause::manual, .expires_at = expires_at},
        BreakerCommand{.actuator = UnitId{10}, .expires_at = expires_at},
        BreakerCommand{.actuator = 10, .action = BreakerAction::close, .expires_at = expires_at}}) {
    CommandPublisher publisher(publication, 8ms, 5s, start_time);
    const bool is_trip = command.action == BreakerAction::trip;
    const PointId point = get_point(command.actuator);
    publisher.observe_position({point, 5, is_trip}, start_time);
    publisher.set_command(command);
    const std::uint32_t state_number = publisher.poll_message(start_time).value().state_number;
    publisher.observe_position({point, 0, !is_trip}, start_time);
    publisher.observe_position({point, 5, is_trip}, start_time);
    const std::optional<Pdu> pdu = publisher.poll_message(start_time + 1ms);
    ASSERT_TRUE(pdu);
    EXPECT_EQ(pdu->state_number, state_number + 1);
    EXPECT_FALSE(publisher.has_command());
  }
}

TEST_F(CommandPublisherTest, TripOfABreakerThatIsStillClosingLastsUntilItOpensAgain) {
  publisher.observe_position({{PointKind::feeder, 10}, 0, false}, start_time);
  publisher.set_command(make_trip(10, 400ms));
  for (const bool is_closed : {false, true}) {
    publisher.observe_position({{PointKind::feeder, 10}, 0, is_closed}, start_time);
    EXPECT_TRUE(publisher.has_command());
  }
  publisher.observe_position({{PointKind::feeder, 10}, 0, false, false}, start_time);
  EXPECT_TRUE(publisher.has_command());
  publisher.observe_position({{PointKind::feeder, 10}, 0, false}, start_time + 100ms);
  EXPECT_FALSE(publisher.has_command());
}

TEST_F(CommandPublisherTest, BounceOfAClosingBreakerWithdrawsNoTrip) {
  const auto report_position = [&](bool is_closed, Duration time) {
    publisher.observe_position({{PointKind::feeder, 10}, 0, is_closed}, start_time + time);
    publisher.poll_message(start_time + time);
  };
  report_position(false, 0ms);
  publisher.set_command(make_trip(10, 400ms));
  report_position(true, 10ms);
  report_position(false, 12ms);
  report_position(true, 14ms);
  publisher.poll_message(start_time + 50ms);
  EXPECT_TRUE(publisher.has_command());
  report_position(false, 60ms);
  publisher.poll_message(start_time + 113ms);
  EXPECT_LE(publisher.get_deadline(), start_time + 114ms);
  publisher.poll_message(start_time + 114ms);
  EXPECT_FALSE(publisher.has_command());
}

}  // namespace
}  // namespace ras::goose
