#include "field/daemon/unicast_scheduler.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "tests/support/known_bugs.hpp"

namespace ras {
namespace {

using testing::Contains;
using testing::Not;
using testing::SizeIs;

constexpr std::uint32_t controller_count = 3;
constexpr std::uint32_t detector_count = 6;
constexpr std::uint32_t substation_count = 100;
constexpr std::uint32_t target_count = 40;
constexpr std::uint32_t likely_target_count = 20;
/// With 28 bytes of headers, a copy takes 1 ms at 1 Mbit/s.
constexpr std::size_t datagram_size = 97;
/// With its MAC, half of that.
constexpr std::size_t path_content_size = 18;
constexpr Duration start = 100s;

struct SentCopy {
  Duration time{};
  NodeId node;
  std::uint8_t content = 0;
};

/// Substation n has feeder n, and the first ones are the targets.
struct Sender {
  NodeConfig config;
  UnicastScheduler scheduler{config};
  Duration now = start;
  std::vector<PathState> paths;

  explicit Sender(std::uint32_t index)
      : config{{Role::detector, index}, {controller_count, detector_count}} {
    config.wan.peers = {{{Role::substation, 0}, substation_count}};
    config.wan.feeder_substations = make_sequence(substation_count);
    config.wan.unicast_rate_mbit_s = 1;
  }

  static std::vector<std::uint32_t> make_sequence(std::uint32_t size) {
    std::vector<std::uint32_t> values(size);
    std::iota(values.begin(), values.end(), 0);
    return values;
  }

  void add_round(int index, bool is_for_all_nodes, std::uint8_t content = 0) {
    const UnicastTargets targets{make_sequence(target_count),
                                 make_sequence(target_count + likely_target_count)};
    scheduler.add_round({index, is_for_all_nodes, targets}, Planes::both,
                        {Bytes(datagram_size, content), Bytes(path_content_size, content)}, paths,
                        now, now);
  }

  /// Advances the time until the plane has sent max_count copies, or has none left.
  std::vector<SentCopy> send_copies(std::size_t plane, std::size_t max_count = SIZE_MAX) {
    std::vector<SentCopy> copies;
    for (const Duration end = now + 1s; now < end && copies.size() < max_count; now += 100us) {
      for (const UnicastScheduler::Copy& copy : scheduler.take_batch(plane, now)) {
        copies.push_back({now, copy.node, copy.notice->signed_datagram.front()});
      }
    }
    return copies;
  }
};

std::set<NodeId> collect_nodes(std::span<const SentCopy> copies) {
  std::set<NodeId> nodes;
  for (const SentCopy& copy : copies) {
    nodes.insert(copy.node);
  }
  return nodes;
}

/// The targets among the first sent_count substations that each (detector, plane) sends to.
std::size_t count_reached_targets(const std::vector<std::pair<std::uint32_t, std::size_t>>& links,
                                  std::size_t sent_count) {
  std::set<NodeId> reached;
  for (const auto& [detector, plane] : links) {
    Sender sender(detector);
    sender.add_round(0, true);
    reached.merge(collect_nodes(sender.send_copies(plane, controller_count + sent_count)));
  }
  return std::ranges::count_if(reached, [](NodeId node) {
    return node.role == Role::substation && node.index < target_count;
  });
}

TEST(UnicastScheduler, SendsToEveryOtherNodeOnceAtTheLinkRate) {
  Sender sender(2);
  sender.add_round(0, true);
  const auto copies = sender.send_copies(1);
  ASSERT_THAT(copies, SizeIs(controller_count + detector_count - 1 + substation_count));
  EXPECT_THAT(collect_nodes(copies), SizeIs(copies.size()));
  EXPECT_THAT(collect_nodes(copies), Not(Contains(sender.config.node)));
  EXPECT_EQ(copies.front().node.role, Role::controller);
  EXPECT_EQ(copies.back().time - start, 1ms * (copies.size() - 1) - 500us);
}

TEST(UnicastScheduler, FourLinksReachEveryTargetInAQuarterOfTheTime) {
  EXPECT_EQ(count_reached_targets({{2, 0}, {2, 1}, {3, 0}, {3, 1}}, target_count / 4),
            target_count);
}

TEST(UnicastScheduler, OneDetectorOrOnePlaneReachesEveryTargetInHalfOfTheTime) {
  EXPECT_EQ(count_reached_targets({{2, 0}, {2, 1}}, target_count / 2), target_count);
  EXPECT_EQ(count_reached_targets({{3, 0}, {3, 1}}, target_count / 2), target_count);
  EXPECT_EQ(count_reached_targets({{2, 0}, {3, 0}}, target_count / 2), target_count);
  EXPECT_EQ(count_reached_targets({{2, 1}, {3, 1}}, target_count / 2), target_count);
}

TEST(UnicastScheduler, ANewEventOvertakesTheLaterCopiesOfAnEarlierOne) {
  Sender sender(0);
  sender.add_round(0, true, 1);
  sender.send_copies(0, target_count);
  sender.add_round(0, true, 2);
  for (const SentCopy& copy : sender.send_copies(0, controller_count + target_count / 4)) {
    EXPECT_EQ(copy.content, 2);
  }
}

TEST(UnicastScheduler, ARoundThatIsNotForAllNodesSkipsTheUnlikelyOnes) {
  Sender sender(0);
  sender.add_round(1, false);
  EXPECT_THAT(sender.send_copies(0), SizeIs(controller_count + target_count + likely_target_count));
}

TEST(UnicastScheduler, TheSubstationOfAUnitIsATarget) {
  Sender sender(0);
  sender.scheduler.add_round({1, false, UnicastTargets{.unit_substations = {77}}}, Planes::a,
                             {Bytes(datagram_size)}, {}, start, start);
  EXPECT_EQ(sender.send_copies(0).back().node, (NodeId{Role::substation, 77}));
}

TEST(UnicastScheduler, EverySubstationIsATargetIfTheTargetsAreUnknown) {
  Sender sender(0);
  sender.scheduler.add_round({1, false, std::nullopt}, Planes::a, {Bytes(datagram_size)}, {}, start,
                             start);
  EXPECT_THAT(sender.scheduler.take_batch(1, start), SizeIs(0));
  EXPECT_THAT(sender.send_copies(0), SizeIs(controller_count + substation_count));
  EXPECT_EQ(sender.scheduler.get_deadline(), Duration::max());
}

TEST(UnicastScheduler, DropsTheCopiesOfAnExpiredEvent) {
  Sender sender(0);
  sender.config.wan.unicast_rate_mbit_s = 0.1;
  sender.add_round(0, true);
  EXPECT_THAT(sender.send_copies(0), SizeIs(41));
}

// 40 targets and their 20 likely ones take 60 ms, so only a sender that knows the delays is in
// time.
TEST(UnicastScheduler, OneLinkReachesEveryTargetInTimeFarthestFirst) {
  Sender sender(0);
  const auto get_delay = [](std::uint32_t index) { return 5ms + 75ms * (index * 17 % 40) / 40; };
  const auto count_late_targets = [&] {
    const Duration detected_at = sender.now;
    sender.add_round(0, false);
    return std::ranges::count_if(sender.send_copies(0), [&](const SentCopy& copy) {
      return copy.node.role == Role::substation && copy.node.index < target_count &&
             copy.time + get_delay(copy.node.index) > detected_at + 97ms;
    });
  };
  EXPECT_GE(count_late_targets(), 5);
  for (std::uint32_t index = 0; index < substation_count; ++index) {
    sender.paths.push_back({{get_delay(index)}});
  }
  EXPECT_LE(count_late_targets(), 1);
}

TEST(UnicastScheduler, ACopyThatCannotBeInTimeYieldsToThoseThatCan) {
  Sender sender(0);
  sender.paths.assign(target_count, {{80ms}});
  sender.paths.resize(target_count + likely_target_count, {{5ms}});
  sender.add_round(0, false);
  const auto copies = sender.send_copies(0);
  ASSERT_THAT(copies, SizeIs(controller_count + target_count + likely_target_count));
  // The far targets start, but after 16 ms each would be late. Without that rule all 40 would
  // follow.
  const auto near_copy = std::ranges::find_if(
      copies, [](const SentCopy& copy) { return copy.node.index >= target_count; });
  EXPECT_GT(near_copy->time, start + 15ms);
  EXPECT_LT(near_copy->time, start + 18ms);
}

TEST(UnicastScheduler, ACopyWithAPathKeyTakesLessOfTheLink) {
  Sender sender(0);
  sender.paths.assign(substation_count, {.has_path_key = true});
  sender.add_round(0, false);
  EXPECT_LE(sender.send_copies(0).back().time - start,
            1ms * controller_count + 500us * (target_count + likely_target_count));
}

// At 1 Mbit/s, 40 targets take as long as 400 at 10 Mbit/s. A path of 80 ms leaves 20 ms for the
// copy that replaces those which the other paths have lost.
TEST(KnownBug, EachUnicastPathReachesEveryTargetInTime) {
  Sender sender(0);
  sender.add_round(0, true);
  std::vector<SentCopy> copies = sender.send_copies(0);
  std::erase_if(copies, [](const SentCopy& copy) {
    return copy.node.role != Role::substation || copy.node.index >= target_count;
  });
  ASSERT_THAT(collect_nodes(copies), SizeIs(target_count));
  std::erase_if(copies, [](const SentCopy& copy) { return copy.time > start + 20ms; });
  EXPECT_KNOWN_BUG(collect_nodes(copies).size() == target_count);
}

// A hold ends once every earlier report should have arrived. With the other three links each taking
// a quarter, this one must have reached 25 substations by then, over paths of 60 ms.
TEST(KnownBug, EverySubstationHearsAUnicastEventWithinTheLongestHold) {
  Sender sender(0);
  sender.paths.assign(substation_count, {{60ms}});
  sender.add_round(0, true);
  const auto count = std::ranges::count_if(sender.send_copies(0), [](const SentCopy& copy) {
    return copy.node.role == Role::substation && copy.node.index % 4 == 0 &&
           copy.time + 60ms <= start + timing::arrival_bound;
  });
  EXPECT_KNOWN_BUG(count == substation_count / 4);
}

}  // namespace
}  // namespace ras
