#include "field/daemon/path_supervision.hpp"

#include <gmock/gmock.h>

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
    EXPECT_LE(destinations.size(), 16);
    for (const Destination& destination : destinations) {
      ++probe_counts.at(destination.node.index);
    }
  }
  EXPECT_THAT(probe_counts, testing::Each(1));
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
