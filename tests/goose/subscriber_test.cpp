#include "net/goose/subscriber.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "base/codec.hpp"
#include "base/doubtful_position.hpp"
#include "net/goose/goose_parameters.hpp"
#include "tests/goose/goose_fixtures.hpp"
#include "tests/support/known_bugs.hpp"

namespace ras::goose {
namespace {

class SubscriberTest : public testing::Test {
 protected:
  /// Delivers members with the current header. changed_after is t, relative to start_time.
  Subscriber::Result deliver_message(std::uint32_t state_number, std::uint32_t sequence_number,
                                     Duration changed_after = {}) {
    encode_members(members, data_);
    header.state_number = state_number;
    header.sequence_number = sequence_number;
    header.changed_at = start_time + changed_after;
    header.entry_count = members.size();
    header.data = data_;
    return subscriber.handle_message(header, now, scratch_);
  }

  const Subscription subscription = make_relay_subscription();
  Subscriber subscriber{subscription, start_time};
  Pdu header{.app_id = subscription.block.app_id,
             .reference = subscription.block.reference,
             .time_to_live = 2s,
             .data_set = subscription.block.data_set,
             .revision = subscription.block.revision};
  std::vector<Member> members = make_relay_members(250);
  TimePoint now = start_time;

 private:
  Bytes data_;
  std::vector<Member> scratch_;
};

TEST_F(SubscriberTest, MapsMembersToASample) {
  const PointSample sample = deliver_message(1, 0, 5s).samples[0];
  EXPECT_EQ(sample.point, (PointId{PointKind::generator, 7}));
  EXPECT_EQ(sample.value, 250);
  EXPECT_TRUE(sample.is_closed && sample.is_valid);
  EXPECT_EQ(sample.measured_at, start_time);
}

using Values = std::vector<std::optional<double>>;

Values list_values(const Subscriber::Result& result) {
  Values values;
  std::ranges::transform(result.relay_message.readings, std::back_inserter(values),
                         &RelayReading::value);
  return values;
}

TEST_F(SubscriberTest, EachRelayInputIsValidOnItsOwn) {
  EXPECT_EQ(list_values(deliver_message(1, 0)), (Values{250, 1, 4}));
  members = make_relay_members(std::nan(""), position_open);
  EXPECT_EQ(list_values(deliver_message(2, 0)), (Values{std::nullopt, 0, 4}));
  members = make_relay_members(250, BitString{0b00, 2});
  EXPECT_EQ(list_values(deliver_message(3, 0)), (Values{250, position_in_transit, 4}));
  members = make_relay_members(0, position_open, quality_test);
  EXPECT_EQ(list_values(deliver_message(4, 0)), Values(3));
  members = make_relay_members(250);
  members[4] = true;
  EXPECT_EQ(list_values(deliver_message(5, 0)), Values(3));
}

TEST_F(SubscriberTest, ScalesAndInvertsRelayInputs) {
  Subscription reversed = subscription;
  reversed.relays[0].scale = -1;
  reversed.relays[0].is_inverted[RelayInput::position] = true;
  subscriber = Subscriber(reversed, start_time);
  EXPECT_EQ(list_values(deliver_message(1, 0)), (Values{-250, 0, 4}));
}

TEST_F(SubscriberTest, AChangeIsAsOldAsTheLastMessageIfOneWasMissed) {
  deliver_message(1, 0);
  now += 900ms;
  EXPECT_EQ(deliver_message(2, 0, -1h).relay_message.max_change_age, 0s);
  now += 700ms;
  EXPECT_EQ(deliver_message(3, 4).relay_message.max_change_age, 700ms);
}

TEST_F(SubscriberTest, ARetransmissionKeepsTheTimeOfItsState) {
  Subscription scaled = subscription;
  scaled.points[0].time.reset();
  scaled.points[0].scale = 0.001;
  subscriber = Subscriber(scaled, start_time);
  members[0] = std::int64_t{-2500};
  deliver_message(1, 0, 5ms);
  now += 1s;
  const PointSample sample = deliver_message(1, 1, 5ms).samples[0];
  EXPECT_EQ(sample.measured_at, start_time + 5ms);
  EXPECT_EQ(sample.value, -2.5);
}

TEST_F(SubscriberTest, ReportsAStateOfWhichNoMessageArrived) {
  EXPECT_FALSE(deliver_message(7, 0).has_missed_state);
  EXPECT_FALSE(deliver_message(8, 2).has_missed_state);
  EXPECT_TRUE(deliver_message(10, 0).has_missed_state);
  EXPECT_FALSE(deliver_message(10, 1).has_missed_state);
}

TEST_F(SubscriberTest, RestartedPublisherThatRepeatsItsStateNumberHasMissedAState) {
  deliver_message(1, 0, 1s);
  EXPECT_FALSE(deliver_message(1, 1, 1s).has_missed_state);
  EXPECT_TRUE(deliver_message(1, 0, 9s).has_missed_state);
}

TEST_F(SubscriberTest, RefusesALowerStateNumberAndADuplicate) {
  deliver_message(10, 3, 1s);
  EXPECT_EQ(deliver_message(9, 7).drop, StationDrop::out_of_order);
  EXPECT_EQ(deliver_message(9, 7, 1s).drop, StationDrop::out_of_order);
  EXPECT_EQ(deliver_message(10, 3, 1s).drop, StationDrop::out_of_order);
  EXPECT_EQ(deliver_message(10, 2, 1s).drop, StationDrop::out_of_order);
  EXPECT_FALSE(deliver_message(10, 4, 1s).drop);
}

TEST_F(SubscriberTest, FollowsTheRolloverOfBothCounters) {
  deliver_message(UINT32_MAX, UINT32_MAX);
  EXPECT_FALSE(deliver_message(UINT32_MAX, 1).drop);
  EXPECT_FALSE(deliver_message(1, 0).drop);
  EXPECT_EQ(deliver_message(UINT32_MAX, 2).drop, StationDrop::out_of_order);
}

TEST_F(SubscriberTest, FollowsARestartAtOnceAndRefusesTheEarlierRun) {
  deliver_message(500, 9);
  EXPECT_FALSE(deliver_message(1, 0, 1s).drop);
  EXPECT_EQ(deliver_message(500, 10).drop, StationDrop::out_of_order);
}

TEST_F(SubscriberTest, FollowsARestartWithAResetClockAfterTheTimeToLive) {
  deliver_message(500, 9);
  now += 2s - 1us;
  EXPECT_EQ(deliver_message(1, 5, -1h).drop, StationDrop::out_of_order);
  now += 1us;
  EXPECT_FALSE(deliver_message(1, 6, -1h).drop);
}

TEST_F(SubscriberTest, RefusesAReplayAfterTheTimeToLive) {
  deliver_message(5, 0);
  deliver_message(6, 0, 1s);
  now += 1h;
  EXPECT_EQ(deliver_message(5, 0).drop, StationDrop::out_of_order);
  EXPECT_EQ(deliver_message(5, 3).drop, StationDrop::out_of_order);
  EXPECT_EQ(deliver_message(6, 0, 1s).drop, StationDrop::out_of_order);
  EXPECT_FALSE(deliver_message(6, 3600, 1s).drop);
}

TEST_F(SubscriberTest, RefusesAReplayOfAnyStateOfAnEarlierRun) {
  for (std::uint32_t state = 1; state <= 5000; ++state) {
    now = start_time + state * 250ms;
    ASSERT_FALSE(deliver_message(state, 0, state * 250ms).drop);
  }
  now += 1min;
  // After a restart with a reset clock, each recorded message has a later t.
  ASSERT_FALSE(deliver_message(1, 0, -1000h).drop);
  for (std::uint32_t state = 1; state <= 5000; ++state) {
    ASSERT_EQ(deliver_message(state, 0, state * 250ms).drop, StationDrop::out_of_order);
  }
}

TEST_F(SubscriberTest, RefusesAReplayFromBeforeTheSubscribersStart) {
  ASSERT_FALSE(deliver_message(5, 0).drop);
  now += 10s;
  ASSERT_FALSE(deliver_message(6, 0, 10s).drop);
  const Bytes stored = encode(subscriber.get_replay_window());
  now += 1h;
  subscriber.get_replay_window() = {};
  subscriber.get_replay_window().restore_ranges(decode<ReplayWindow>(stored).value());
  EXPECT_TRUE(deliver_message(5, 0).samples.empty());
  EXPECT_TRUE(deliver_message(6, 0, 10s).samples.empty());
  // The states that it has missed are refused once it has heard a later one.
  EXPECT_FALSE(deliver_message(9, 0, 1h + 10s).drop);
  now += 1min;
  EXPECT_TRUE(deliver_message(7, 0, 30min).samples.empty());
}

// It cannot be told from a publisher that has restarted with a slow clock.
TEST_F(SubscriberTest, AcceptsARunThatItHasNeverHeardOnlyAfterTheTimeToLive) {
  deliver_message(500, 0);
  now += header.time_to_live - 1ms;
  EXPECT_TRUE(deliver_message(5, 0, -1h).samples.empty());
  now += 1ms;
  EXPECT_FALSE(deliver_message(5, 0, -1h).samples.empty());
}

TEST_F(SubscriberTest, FollowsAResetOfTheCountersThatKeepsTheFirstStatesTime) {
  deliver_message(1, 500);
  now += 1min;
  EXPECT_FALSE(deliver_message(1, 0).drop);
  EXPECT_FALSE(deliver_message(1, 1).drop);
}

TEST_F(SubscriberTest, RefusesAReplayOfAStateThatWasOldAtItsFirstReceipt) {
  ASSERT_FALSE(deliver_message(7, 600, -10min).drop);
  ASSERT_FALSE(deliver_message(7, 601, -10min).drop);
  now += 1s;
  ASSERT_FALSE(deliver_message(8, 0, 1s).drop);
  now += 10s;
  EXPECT_TRUE(deliver_message(7, 600, -10min).samples.empty());
}

TEST_F(SubscriberTest, FollowsRestartsThatRepeatEarlierTimes) {
  // The second run starts from a saved time, and the last two from the same reset clock.
  for (const Duration first_time : {0s, 900s, -1'000'000s, -1'000'000s}) {
    for (std::uint32_t state = 1; state <= 1000; ++state) {
      now += 1s;
      ASSERT_FALSE(deliver_message(state, 0, first_time + state * 1s).drop);
    }
    now += 5s;
  }
}

TEST_F(SubscriberTest, FollowsAClockThatStepsBackDuringAnOutage) {
  deliver_message(5, 0);
  deliver_message(6, 0, 10s);
  now += 1min;
  EXPECT_FALSE(deliver_message(200, 0, 5s).drop);
}

TEST_F(SubscriberTest, SeesAChangeWhoseFirstMessageWasLost) {
  deliver_message(1, 0);
  members = make_relay_members(0, position_open);
  EXPECT_FALSE(deliver_message(2, 3, 1s).samples[0].is_closed);
}

TEST_F(SubscriberTest, AChangedLayoutInvalidatesTheOldValues) {
  const std::vector<std::function<void()>> changes = {[&] { ++header.revision; },
                                                      [&] { header.data_set = "Relay/LLN0$Other"; },
                                                      [&] { header.needs_commissioning = true; },
                                                      [&] { members.emplace_back(true); },
                                                      [&] { members.pop_back(); },
                                                      [&] { std::swap(members[1], members[2]); }};
  const Pdu original_header = header;
  std::uint32_t state_number = 0;
  for (const auto& change_layout : changes) {
    header = original_header;
    members = make_relay_members(250);
    ASSERT_TRUE(deliver_message(++state_number, 0).samples[0].is_valid);
    change_layout();
    const auto result = deliver_message(++state_number, 0);
    EXPECT_EQ(result.drop, StationDrop::wrong_configuration);
    ASSERT_EQ(result.samples.size(), 1);
    EXPECT_FALSE(result.samples[0].is_valid);
    EXPECT_TRUE(subscriber.is_expired());
  }
}

TEST_F(SubscriberTest, ASimulatedMessageIsDroppedAndDisturbsNothing) {
  deliver_message(1, 0);
  header.is_simulated = true;
  const auto result = deliver_message(900, 0, 1s);
  EXPECT_EQ(result.drop, StationDrop::simulated);
  EXPECT_TRUE(result.samples.empty());
  header.is_simulated = false;
  EXPECT_FALSE(deliver_message(1, 1).drop);
}

TEST_F(SubscriberTest, BadQualityAndUndefinedPositionsAreInvalid) {
  constexpr BitString quality_questionable{0b11'00000000'000, 13};
  constexpr BitString quality_blocked{1, 13};
  std::uint32_t state_number = 0;
  for (const BitString quality :
       {quality_invalid, quality_questionable, quality_test, quality_blocked}) {
    members = make_relay_members(0, position_open, quality);
    EXPECT_FALSE(deliver_message(++state_number, 0).samples[0].is_valid);
  }
  for (const BitString position : {BitString{0b00, 2}, BitString{0b11, 2}}) {
    members = make_relay_members(0, position);
    EXPECT_FALSE(deliver_message(++state_number, 0).samples[0].is_valid);
  }
}

TEST_F(SubscriberTest, ANanLeavesThePositionUsable) {
  members = make_relay_members(std::nan(""), position_open);
  const PointSample sample = deliver_message(1, 0).samples[0];
  EXPECT_TRUE(sample.is_valid && !sample.is_closed && std::isnan(sample.value));
}

TEST_F(SubscriberTest, ExpiryYieldsInvalidSamplesOnceAndTheNextMessageRecovers) {
  deliver_message(1, 0);
  EXPECT_EQ(subscriber.get_deadline(), now + 2500ms);
  EXPECT_TRUE(subscriber.handle_timer(now + 2500ms - 1us).empty());
  EXPECT_FALSE(subscriber.handle_timer(now + 2500ms)[0].is_valid);
  EXPECT_TRUE(subscriber.handle_timer(now + 3s).empty());
  now += 4s;
  EXPECT_TRUE(deliver_message(1, 5).samples[0].is_valid);
  EXPECT_FALSE(subscriber.is_expired());
}

TEST_F(SubscriberTest, APublisherThatIsNeverHeardExpires) {
  EXPECT_FALSE(
      subscriber.handle_timer(start_time + GooseParameters::first_message_timeout)[0].is_valid);
}

TEST(MessageOrder, EstimatesTheAgeOfAMissedChangeOnAWrongClock) {
  MessageOrder order;
  Pdu pdu{.time_to_live = 10s, .changed_at = start_time - 1h, .state_number = 1};
  order.accept(pdu, start_time);
  pdu.changed_at += 1s;
  pdu.state_number = 2;
  pdu.sequence_number = 9;
  EXPECT_EQ(order.estimate_change_age(pdu, start_time + 5s), 4s);
}

TEST_F(SubscriberTest, AClosedFeederWithABadPowerQualityKeepsItsPosition) {
  Subscription mapped = subscription;
  mapped.points[0].point.kind = PointKind::feeder;
  mapped.points[0].qualities = {2, 5};
  mapped.member_count = 6;
  subscriber = Subscriber(mapped, start_time);
  members = make_relay_members(250, position_closed, quality_good);
  members.emplace_back(quality_invalid);
  const PointSample sample = deliver_message(1, 0).samples[0];
  EXPECT_TRUE(sample.is_valid && sample.is_closed && std::isnan(sample.value));
}

TEST_F(SubscriberTest, OnlyADeviceInServiceReadsClosedWithABadSharedQuality) {
  Subscription mapped = subscription;
  mapped.points[0].point.kind = PointKind::feeder;
  subscriber = Subscriber(mapped, start_time);
  members = make_relay_members(250, position_closed, quality_test);
  EXPECT_FALSE(is_doubtfully_closed(deliver_message(1, 0).samples[0]));
  members = make_relay_members(250, position_closed, quality_invalid);
  EXPECT_TRUE(is_doubtfully_closed(deliver_message(2, 0).samples[0]));
  EXPECT_FALSE(is_doubtfully_closed(subscriber.handle_timer(subscriber.get_deadline())[0]));
}

TEST_F(SubscriberTest, AnOpenPositionNeedsOnlyItsOwnQuality) {
  Subscription mapped = subscription;
  mapped.points[0].qualities = {2, 5};
  mapped.member_count = 6;
  subscriber = Subscriber(mapped, start_time);
  std::uint32_t state_number = 0;
  for (const auto& [position, own_quality, is_valid] :
       {std::tuple(position_open, quality_good, true),
        std::tuple(position_open, quality_invalid, false),
        std::tuple(position_closed, quality_good, false)}) {
    members = make_relay_members(250, position, own_quality);
    members.emplace_back(quality_invalid);
    EXPECT_EQ(deliver_message(++state_number, 0).samples[0].is_valid, is_valid);
  }
}

TEST(MessageOrder, AChangeAmongMissedScansIsRecentOrHasTheEarliestDate) {
  MessageOrder order;
  Pdu pdu{.time_to_live = 10s, .changed_at = start_time, .state_number = 1};
  order.accept(pdu, start_time);
  pdu.state_number = 8;
  EXPECT_EQ(order.estimate_change_age(pdu, start_time + 1750ms), 750ms);
  pdu.state_number = 18;
  EXPECT_EQ(order.estimate_change_age(pdu, start_time + 4250ms), 4s);
}

TEST(MessageOrder, ALossInTheLastScanOfALongOutageIsRecent) {
  MessageOrder order;
  Pdu pdu{.time_to_live = 10s, .changed_at = start_time, .state_number = 1};
  order.accept(pdu, start_time);
  // The breaker opens with the twelfth scan, which is the first to arrive.
  pdu.state_number = 13;
  pdu.changed_at += 3s;
  EXPECT_EQ(order.estimate_change_age(pdu, pdu.changed_at, pdu.changed_at - 100ms), 100ms);
  EXPECT_EQ(order.estimate_change_age(pdu, pdu.changed_at, start_time + 500ms), 2500ms);
  // With no time, or one that cannot be the change's, the loss is old: it must not shed twice.
  EXPECT_GT(order.estimate_change_age(pdu, pdu.changed_at), 1s);
  EXPECT_GT(order.estimate_change_age(pdu, pdu.changed_at, pdu.changed_at + 1h), 1s);
}

}  // namespace
}  // namespace ras::goose
