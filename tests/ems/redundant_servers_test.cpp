#include "controller/ems/redundant_servers.hpp"

#include <gmock/gmock.h>

#include <bit>
#include <cmath>

namespace ras::ems {
namespace {

using iec104::Cause;
using testing::ElementsAre;
using testing::IsEmpty;

/// 2027-01-10 12:00:00 UTC.
constexpr TimePoint wall_start = std::chrono::sys_days(std::chrono::year(2027) / 1 / 10) + 12h;

Bytes make_float_object(std::uint8_t address, float value, std::uint8_t quality = 0) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, 4>>(value);
  return {address, 0, 0, bytes[0], bytes[1], bytes[2], bytes[3], quality};
}

Bytes append_time_tag(Bytes object, Duration since_start) {
  const auto milliseconds = static_cast<std::uint16_t>(since_start / 1ms);
  object.insert(object.end(),
                {std::uint8_t(milliseconds), std::uint8_t(milliseconds >> 8U), 0, 12, 10, 1, 27});
  return object;
}

/// Answers an interrogation with load_mw at address 1, and a closed double point at address 2.
struct MockServer {
  void send_asdu(std::uint8_t type, Bytes objects, Cause cause = Cause::spontaneous,
                 std::uint8_t qualifier = 1) {
    queue.push_back(
        iec104::encode_asdu({{type, qualifier, cause, false, false, 0, 7}, std::move(objects)}));
  }

  Bytes exchange_bytes(const Bytes& input, Duration now) {
    for (const Bytes& request : link.receive_bytes(input, now)) {
      EXPECT_EQ(request, (Bytes{100, 1, 6, 0, 7, 0, 0, 0, 0, 20}));
      if (is_refusing) {
        send_asdu(100, {0, 0, 0, 20}, Cause::unknown_common_address);
        continue;
      }
      send_asdu(13, make_float_object(1, load_mw), Cause::station_interrogation);
      send_asdu(3, {2, 0, 0, 2}, Cause::station_interrogation);
      send_asdu(100, {0, 0, 0, 20}, Cause::activation_termination);
    }
    if (is_drifting && link.is_started()) {
      send_asdu(13, make_float_object(1, load_mw += 0.001F));
    }
    for (; !queue.empty() && link.can_send(); queue.pop_front()) {
      link.send_asdu(queue.front(), now);
    }
    link.handle_timers(now);
    return link.take_output();
  }

  float load_mw = 0;
  bool is_reachable = true;
  bool is_drifting = false;
  bool is_refusing = false;
  iec104::LinkSession link{{}, {}};
  std::deque<Bytes> queue;
};

class EmsTest : public testing::Test {
 protected:
  /// Connects at once, and again after each close.
  void run_for(Duration duration) {
    for (const Duration end = now + duration; now < end; now += 50ms) {
      servers.select_server(now);
      for (std::size_t index = 0; index < mocks.size(); ++index) {
        MasterSession* const session = servers.find_session(index);
        if (session == nullptr) {
          mocks[index].link = {{}, now};
          servers.handle_connection(index, now);
        } else if (const auto reason = session->get_close_reason()) {
          close_reasons.emplace_back(*reason);
          servers.handle_disconnection(index, std::string(*reason));
        } else if (const Bytes output = session->poll_output(now); mocks[index].is_reachable) {
          if (const Bytes input = mocks[index].exchange_bytes(output, now); !input.empty()) {
            session->receive_bytes(input, now, wall_start + now);
          }
        }
      }
    }
  }

  PointSample send_and_read(std::uint8_t type, const Bytes& objects, std::uint8_t qualifier = 1) {
    mocks[0].send_asdu(type, objects, Cause::spontaneous, qualifier);
    run_for(100ms);
    return read_sample();
  }
  PointSample read_sample() const { return servers.make_report(now).samples.at(0); }

  Config config{.servers = {{1, 2404}, {2, 2404}},
                .points = {{{PointKind::feeder, 5}, 7, 1, 2, -2}}};
  RedundantServers servers{config};
  std::array<MockServer, 2> mocks{{{10}, {20}}};
  Duration now{};
  std::vector<std::string> close_reasons;
};

TEST_F(EmsTest, StartsOneServerAndDatesItsValuesBeforeItsDelay) {
  run_for(5s);
  EXPECT_TRUE(mocks[0].link.is_started());
  EXPECT_FALSE(mocks[1].link.is_started());
  EXPECT_EQ(read_sample().value, -20);
  EXPECT_TRUE(read_sample().is_valid && read_sample().is_closed);
  EXPECT_EQ(servers.make_report(now).current_at, now - 1500ms);
  EXPECT_THAT(close_reasons, IsEmpty());
}

TEST_F(EmsTest, DecodesEachTypeOfMeasurementAndPosition) {
  run_for(1s);
  EXPECT_EQ(send_and_read(9, {1, 0, 0, 0x00, 0xC0, 0}).value, 1);
  EXPECT_EQ(send_and_read(21, {1, 0, 0, 0x00, 0x20}).value, -0.5);
  EXPECT_EQ(send_and_read(11, {1, 0, 0, 0xD4, 0xFE, 0}).value, 600);
  EXPECT_EQ(send_and_read(35, append_time_tag({1, 0, 0, 3, 0, 0}, now)).value, -6);
  // A sequence from address 0.
  EXPECT_EQ(send_and_read(11, {0, 0, 0, 9, 0, 0, 4, 0, 0}, 0x82).value, -8);
  EXPECT_FALSE(send_and_read(31, append_time_tag({2, 0, 0, 1}, now)).is_closed);
  EXPECT_TRUE(send_and_read(1, {2, 0, 0, 1}).is_closed);
  EXPECT_FALSE(send_and_read(30, append_time_tag({2, 0, 0, 0}, now)).is_closed);
  EXPECT_TRUE(read_sample().is_valid);
}

TEST_F(EmsTest, BadQualityGivesNoValue) {
  run_for(1s);
  for (const std::uint8_t quality : {0x01, 0x10, 0x20, 0x40, 0x80}) {
    EXPECT_TRUE(std::isnan(send_and_read(13, make_float_object(1, 5, quality)).value)) << +quality;
  }
  for (const std::uint8_t position : {0x00, 0x03, 0x12, 0x42, 0x82}) {
    EXPECT_FALSE(send_and_read(3, {2, 0, 0, position}).is_valid) << +position;
  }
  EXPECT_TRUE(send_and_read(3, {2, 0, 0, 0x32}).is_valid);
  EXPECT_FALSE(send_and_read(13, make_float_object(2, 1)).is_valid);
}

TEST_F(EmsTest, QueuedEventNeverPassesForThePresentState) {
  run_for(5s);
  EXPECT_FALSE(send_and_read(31, append_time_tag({2, 0, 0, 1}, 1s)).is_valid);
  run_for(3200ms);
  EXPECT_TRUE(read_sample().is_valid && read_sample().is_closed);
}

TEST_F(EmsTest, ServerThatIsAlwaysLateIsNotBelievedInAnInterrogation) {
  mocks[1].is_reachable = false;
  run_for(5s);
  for (int step = 0; step < 40; ++step) {
    if (step % 10 == 0) {
      mocks[0].send_asdu(36, append_time_tag(make_float_object(1, 5), now - 4s));
    }
    run_for(100ms);
    EXPECT_TRUE(std::isnan(read_sample().value)) << step;
  }
}

TEST_F(EmsTest, SilentServerIsDatedByItsLastFrameUntilTheStandbyTakesOver) {
  run_for(1s);
  mocks[0].is_reachable = false;
  const Duration lost_at = now;
  run_for(1500ms);
  EXPECT_LE(servers.make_report(now).current_at, lost_at - 1s);
  run_for(1s);
  EXPECT_EQ(read_sample().value, -40);
  mocks[0].is_reachable = true;
  run_for(2s);
  EXPECT_EQ(read_sample().value, -40);
}

TEST_F(EmsTest, FrozenServersAreNotBelievedAgainUntilOneChanges) {
  run_for(11s);
  EXPECT_EQ(read_sample().value, -40);
  run_for(10s);
  for (int second = 0; second < 30; ++second) {
    run_for(1s);
    EXPECT_THAT(servers.make_report(now).samples, IsEmpty()) << second;
  }
  mocks[1].is_drifting = true;
  run_for(11s);
  close_reasons.clear();
  run_for(30s);
  EXPECT_LT(read_sample().value, -40);
  EXPECT_THAT(close_reasons, IsEmpty());
}

TEST_F(EmsTest, ServerWithNoGoodMeasurementYieldsAfterTwoPeriods) {
  run_for(1s);
  mocks[0].send_asdu(13, make_float_object(1, 5, 0x40));
  run_for(2500ms);
  EXPECT_EQ(read_sample().value, -40);
}

TEST_F(EmsTest, RefusedInterrogationIsReportedAndRepeated) {
  mocks[1].is_reachable = false;
  mocks[0].is_refusing = true;
  run_for(1s);
  EXPECT_THAT(servers.make_report(now).status.servers[0].fault,
              testing::HasSubstr("common address 7"));
  mocks[0].is_refusing = false;
  run_for(5s);
  EXPECT_EQ(read_sample().value, -20);
}

TEST_F(EmsTest, TruncatedObjectClosesTheConnection) {
  run_for(1s);
  mocks[0].send_asdu(13, {1, 0, 0, 0});
  run_for(1s);
  EXPECT_THAT(close_reasons, ElementsAre("ASDU size does not match its object count"));
  EXPECT_EQ(read_sample().value, -40);
}

TEST_F(EmsTest, ServerWithNoCompletePointYieldsAfterTwoPeriods) {
  mocks[0].is_refusing = mocks[0].is_drifting = true;
  run_for(2500ms);
  ASSERT_THAT(servers.make_report(now).samples, testing::SizeIs(1));
  EXPECT_EQ(read_sample().value, -40);
}

TEST_F(EmsTest, FailoverDoesNotPassOffTheValuesOfTwoLateServers) {
  run_for(5s);
  for (int step = 0; step < 300; ++step) {
    for (MockServer& mock : mocks) {
      if (step % 10 == 0 && mock.link.is_started()) {
        mock.send_asdu(36, append_time_tag(make_float_object(1, 5), now - 4s));
      }
    }
    run_for(100ms);
    ASSERT_EQ(servers.make_report(now).status.good_count, 0) << step;
  }
  EXPECT_THAT(close_reasons, testing::Not(IsEmpty()));
}

TEST_F(EmsTest, TimelyStandbyOfALateServerIsBelievedWithinThreePeriods) {
  run_for(5s);
  mocks[0].send_asdu(36, append_time_tag(make_float_object(1, 5), now - 4s));
  run_for(3400ms);
  EXPECT_EQ(read_sample().value, -40);
}

}  // namespace
}  // namespace ras::ems
