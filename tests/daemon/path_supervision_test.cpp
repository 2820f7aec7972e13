#include "field/daemon/path_supervision.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "field/daemon/path_meter.hpp"

namespace ras {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

WanConfig make_wan(bool has_multicast) {
  return {.multicast = has_multicast,
          .peers = {{{Role::detector, 0}, 900}, {{Role::substation, 0}, 1201}}};
}

TEST(ProbeSchedule, RefreshesTheEventGroupThreeTimesWithinARoutersTimeout) {
  ProbeSchedule schedule(899, make_wan(true), {});
  int probe_count = 0;
  for (; schedule.get_deadline() < 210s; ++probe_count) {
    EXPECT_THAT(schedule.take_due_destinations(schedule.get_deadline() - 1us), IsEmpty());
    EXPECT_THAT(schedule.take_due_destinations(schedule.get_deadline()),
                ElementsAre(Destination::to_everyone()));
  }
  EXPECT_EQ(probe_count, 3);
}

TEST(ProbeSchedule, WithoutMulticastReachesEachSubstationOncePerPeriodInSmallBatches) {
  ProbeSchedule schedule(7, make_wan(false), {});
  std::vector<int> probe_counts(1201);
  while (schedule.get_deadline() < 60s) {
    const auto destinations = schedule.take_due_destinations(schedule.get_deadline());
    EXPECT_LE(destinations.size(), 4);
    for (const Destination& destination : destinations) {
      ++probe_counts.at(destination.node.index);
    }
  }
  EXPECT_THAT(probe_counts, testing::Each(1));
}

/// How many substations the schedule probes in each second, from its first deadline on.
std::vector<std::size_t> count_probes_by_second(ProbeSchedule& schedule, std::size_t second_count) {
  std::vector<std::size_t> counts(second_count);
  const Duration start = schedule.get_deadline();
  for (Duration now = start; now < start + 1s * second_count; now = schedule.get_deadline()) {
    counts[(now - start) / 1s] += schedule.take_due_destinations(now).size();
  }
  return counts;
}

TEST(ProbeSchedule, RateDoesNotGrowWithTheGrid) {
  for (const std::uint32_t substation_count : {1200, 8000}) {
    WanConfig wan = make_wan(false);
    wan.peers.back().count = substation_count;
    ProbeSchedule schedule(7, wan, {});
    schedule.start_measurement(6, {});
    EXPECT_THAT(count_probes_by_second(schedule, 3), testing::Each(20));
  }
}

TEST(ProbeSchedule, RateDoesNotGrowWithTheGridInAColdStart) {
  WanConfig wan = make_wan(false);
  wan.peers.back().count = 8000;
  ProbeSchedule schedule(7, wan, {});
  EXPECT_THAT(count_probes_by_second(schedule, 60), testing::Each(20));
  // With no table, it still reaches every substation before that one's timeout.
  const std::vector<std::size_t> counts = count_probes_by_second(schedule, 61);
  EXPECT_GE(std::accumulate(counts.begin(), counts.end(), std::size_t{0}), 8000);
}

TEST(ProbeSchedule, DetectorWithManyTargetsSweepsFastOnce) {
  WanConfig wan = make_wan(false);
  wan.peers.back().count = 1200;
  ProbeSchedule schedule(7, wan, {});
  schedule.start_measurement(1000, {});
  const std::vector<std::size_t> counts = count_probes_by_second(schedule, 5);
  EXPECT_GE(counts[0] + counts[1] + counts[2] + counts[3], 1200);
  EXPECT_EQ(counts[0], 400);
  EXPECT_EQ(counts[4], 20);
}

TEST(ProbeSchedule, TimesEachPathOnceInFourSweeps) {
  ProbeSchedule schedule(0, make_wan(false), {});
  schedule.start_measurement(6, {});
  std::vector<int> timed_counts(1201);
  for (int batch = 0; batch < 4 * 301; ++batch) {
    for (const Destination& destination : schedule.take_due_destinations(schedule.get_deadline())) {
      timed_counts.at(destination.node.index) += schedule.is_batch_timed() ? 1 : 0;
    }
  }
  EXPECT_THAT(timed_counts, testing::Each(1));
}

TEST(PathMonitor, WaitsForThePeriodThatATimedProbeStates) {
  PathMonitor monitor(2, {});
  monitor.handle_datagram(PathMeter(0).make_probe(5, 0, 100s, {}), {});
  EXPECT_THAT(monitor.list_failed_paths(349s), IsEmpty());
  EXPECT_THAT(monitor.list_failed_paths(351s), ElementsAre(0, 1));
}

class PathMeterTest : public testing::Test {
 protected:
  /// The low 32 bits of its microseconds roll over 1 ms later.
  const TimePoint sent_at{Duration((std::int64_t{400'000} << 32) - 1000)};
  PathMeter meter{3};
  const TimedProbe probe = meter.make_probe(700, 1, 60s, sent_at);
};

TEST_F(PathMeterTest, MeasuresTheDelayOfTheProbeAlone) {
  const ProbeEcho echo = make_probe_echo(probe, 700, sent_at + 62ms);
  ASSERT_EQ(find_probe_type(echo), ProbeType::echo);
  EXPECT_EQ(meter.handle_echo(echo, sent_at + 70ms), 700);
  EXPECT_THAT(meter.get_paths().at(700).delays, ElementsAre(std::nullopt, 62ms));
}

TEST_F(PathMeterTest, IgnoresAnEchoOfAnotherPathOrOfAnOldProbe) {
  ProbeEcho other_plane = make_probe_echo(probe, 700, sent_at);
  other_plane[2] = 0;
  EXPECT_FALSE(meter.handle_echo(other_plane, sent_at + 70ms));
  EXPECT_FALSE(meter.handle_echo(make_probe_echo(probe, 701, sent_at), sent_at + 70ms));
  EXPECT_FALSE(meter.handle_echo(make_probe_echo(probe, 700, sent_at), sent_at + 2s));
  EXPECT_FALSE(PathMeter(3).handle_echo(make_probe_echo(probe, 700, sent_at), sent_at + 70ms));
  EXPECT_THAT(meter.get_paths(), IsEmpty());
}

TEST_F(PathMeterTest, KeepsTheLastDelayIfTheSubstationsClockIsWrong) {
  for (const Duration stated_delay : {30ms, -20ms, 60ms, 5000ms}) {
    meter.handle_echo(make_probe_echo(probe, 700, sent_at + stated_delay), sent_at + 40ms);
    EXPECT_EQ(meter.get_paths().at(700).delays[1], 30ms);
  }
}

TEST(PathMonitor, ListsThePlaneOnWhichNeitherDetectorOfASiteIsHeard) {
  PathMonitor monitor(4, {});
  EXPECT_THAT(monitor.list_failed_paths(7s), IsEmpty());
  for (const auto& [detector, plane] : {std::pair(0U, 0U), {1, 1}, {3, 0}, {4, 1}}) {
    EXPECT_TRUE(monitor.handle_datagram(make_path_probe(detector, plane), 5s));
  }
  EXPECT_THAT(monitor.list_failed_paths(8s), ElementsAre(3));
  EXPECT_FALSE(monitor.handle_datagram(Bytes{3, 1, 1, 0, 2}, 8s));
  monitor.handle_datagram(make_path_probe(2, 1), 9s);
  EXPECT_THAT(monitor.list_failed_paths(9s), IsEmpty());
}

}  // namespace
}  // namespace ras
