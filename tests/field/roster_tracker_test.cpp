#include "field/detector/roster_tracker.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace ras {
namespace {

/// Detectors that no controller answers, on a network that delivers every message after one delay.
class RosterTrackerTest : public testing::Test {
 protected:
  static constexpr std::uint32_t detector_count = 100;

  RosterTrackerTest() {
    for (std::uint32_t index = 0; index < detector_count; ++index) {
      trackers.emplace_back(NodeId{Role::detector, index}, layout, now);
    }
  }

  /// Each message occupies the network for service_time. Returns the detectors that have polled.
  std::set<std::uint32_t> run_for(Duration duration, Duration service_time = {}) {
    std::set<std::uint32_t> coordinators;
    std::vector<OutgoingMessage> messages;
    const auto send_messages = [&](std::uint32_t sender) {
      for (OutgoingMessage& message : std::exchange(messages, {})) {
        if (std::holds_alternative<RosterPoll>(message.message)) {
          coordinators.insert(sender);
          ++poll_count;
        }
        idle_at = std::max(idle_at, now) + service_time;
        in_flight.emplace_back(idle_at + 40ms, NodeId{Role::detector, sender}, std::move(message));
      }
    };
    for (const TimePoint end = now + duration; now < end; now += 2ms) {
      for (; !in_flight.empty() && std::get<0>(in_flight.front()) <= now; in_flight.pop_front()) {
        const auto& [due_at, sender, message] = in_flight.front();
        const std::uint32_t index = message.destination.node.index;
        if (const auto* const poll = std::get_if<RosterPoll>(&message.message)) {
          trackers[index].handle_poll(sender, *poll, now, messages);
        } else {
          trackers[index].handle_reply(sender, std::get<RosterReply>(message.message), now);
        }
        send_messages(index);
      }
      for (std::uint32_t index = 0; index < detector_count; ++index) {
        trackers[index].handle_timer(true, now, {}, messages);
        send_messages(index);
      }
    }
    return coordinators;
  }

  const SchemeLayout layout = [] {
    SchemeLayout value{.controller_count = 3, .detector_count = detector_count};
    value.substation_count = 0;
    return value;
  }();
  TimePoint now{1000s};
  TimePoint idle_at{};
  std::size_t poll_count = 0;
  std::deque<RosterTracker> trackers;
  std::deque<std::tuple<TimePoint, NodeId, OutgoingMessage>> in_flight;
};

TEST_F(RosterTrackerTest, FewDetectorsPollAfterAStallThatAllHaveShared) {
  now += 5s;
  EXPECT_LE(run_for(5s).size(), 5);
  EXPECT_EQ(run_for(5s).size(), 1);
}

TEST_F(RosterTrackerTest, PollsDoNotSustainABacklogOfTheNetwork) {
  // The network carries one coordinator's polls with ease, and starts with a backlog of 3 s.
  constexpr Duration service_time = 400us;
  run_for(2s);
  idle_at = now + 3s;
  run_for(20s, service_time);
  EXPECT_EQ(run_for(5s, service_time).size(), 1);
  EXPECT_LT(idle_at - now, 100ms);
}

TEST_F(RosterTrackerTest, DetectorsThatHearNoReplyPollSlowlyUntilOneComes) {
  idle_at = now + 1h;
  run_for(4s);
  poll_count = 0;
  run_for(10s);
  EXPECT_LE(poll_count, detector_count * 10 * 20);
  in_flight.clear();
  idle_at = now;
  run_for(5s);
  EXPECT_EQ(run_for(5s).size(), 1);
}

TEST(RosterCoordinator, FirstRoundReachesEverySubstationAlthoughNoDetectorReplies) {
  const SchemeLayout layout{.detector_count = 100, .substation_count = 1200};
  RosterCoordinator coordinator({Role::detector, 0}, layout);
  std::vector<OutgoingMessage> messages;
  const TimePoint start{1000s};
  for (TimePoint now = start; now < start + coordinator.compute_round_time(); now += 1ms) {
    coordinator.handle_timer(now, {}, messages);
  }
  EXPECT_EQ(std::ranges::count(messages, Role::substation,
                               [](const auto& poll) { return poll.destination.node.role; }),
            layout.substation_count);
}

}  // namespace
}  // namespace ras
