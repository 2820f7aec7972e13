#include "sim/audit/run_records.hpp"

#include <algorithm>

namespace ras::sim::audit {

bool RunRecords::has_alarm(std::string_view name, NodeId node, Interval interval) const {
  const auto nodes = alarms.find(name);
  if (nodes == alarms.end() || !nodes->second.contains(node)) {
    return false;
  }
  bool is_active = false;
  for (const AlarmRecord& record : nodes->second.at(node)) {
    if (record.time <= interval.to) {
      is_active = record.is_active || (is_active && record.time >= interval.from);
    }
  }
  return is_active;
}

bool RunRecords::has_controller_alarm(std::string_view name, Interval interval) const {
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    if (has_alarm(name, {Role::controller, index}, interval)) {
      return true;
    }
  }
  return false;
}

std::optional<TimePoint> RunRecords::find_majority_time(const StoreTimes& stores) const {
  std::vector<TimePoint> times;
  for (const auto& [controller, time] : stores) {
    times.push_back(time);
  }
  std::ranges::sort(times);
  const std::size_t majority = controller_count / 2 + 1;
  return times.size() < majority ? std::nullopt : std::optional(times[majority - 1]);
}

bool RunRecords::is_open(FeederId feeder, TimePoint time) const {
  bool is_open = false;
  for (const Command& command : commands[feeder]) {
    if (command.time <= time && command.has_operated) {
      is_open = command.is_trip;
    }
  }
  return is_open;
}

const Command* RunRecords::find_trip_command(FeederId feeder, TimePoint from) const {
  const auto command = std::ranges::find_if(commands[feeder], [&](const Command& item) {
    return item.time >= from && item.is_trip && !item.is_test && !item.is_expired;
  });
  return command == commands[feeder].end() ? nullptr : &*command;
}

std::array<NodeId, 2> RunRecords::get_detectors(const Event& event) const {
  const std::uint32_t site = grid.contingencies[event.contingency].detector_site;
  return {NodeId{Role::detector, 2 * site}, NodeId{Role::detector, 2 * site + 1}};
}

int RunRecords::count_paths(const Event& event, NodeId destination, Duration duration) const {
  int count = 0;
  for (const NodeId detector : get_detectors(event)) {
    count += faults.count_paths(detector, destination, {event.time, event.time + duration});
  }
  return count;
}

}  // namespace ras::sim::audit
