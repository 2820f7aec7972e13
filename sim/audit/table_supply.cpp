#include "sim/audit/table_supply.hpp"

#include <algorithm>

namespace ras::sim::audit {
namespace {

bool is_reached_by_controller(const RunRecords& run, NodeId node, Interval instant) {
  for (std::uint32_t index = 0; index < run.controller_count; ++index) {
    if (run.faults.count_paths({Role::controller, index}, node, instant) > 0) {
      return true;
    }
  }
  return false;
}

bool can_get_tables(const RunRecords& run, NodeId substation, TimePoint time) {
  const Interval instant{time, time};
  if (!run.faults.is_running(substation, instant)) {
    return false;
  }
  bool is_reached = is_reached_by_controller(run, substation, instant);
  for (NodeId detector{Role::detector, 0};
       !is_reached && detector.index < 2 * run.grid.detector_sites.size(); ++detector.index) {
    is_reached = run.faults.count_paths(detector, substation, instant) > 0 &&
                 is_reached_by_controller(run, detector, instant);
  }
  return is_reached;
}

}  // namespace

std::vector<Interval> list_cut_off_intervals(const RunRecords& run, SubstationId substation) {
  const NodeId node{Role::substation, substation};
  std::vector<Interval> intervals;
  bool is_cut_off = false;
  for (const TimePoint time : run.faults.get_change_times()) {
    // A restart is an outage of no duration.
    if (!is_cut_off && !can_get_tables(run, node, time)) {
      intervals.push_back({time});
      is_cut_off = true;
    }
    if (is_cut_off && can_get_tables(run, node, time + 1us)) {
      intervals.back().to = time;
      is_cut_off = false;
    }
  }
  return intervals;
}

std::optional<TimePoint> find_commit_time(const RunRecords& run, Version version) {
  std::optional<TimePoint> commit_time;
  if (const auto digests = run.versions.find(version); digests != run.versions.end()) {
    for (const auto& [digest, stores] : digests->second) {
      commit_time = std::max(commit_time, run.find_majority_time(stores));
    }
  }
  return commit_time;
}

}  // namespace ras::sim::audit
