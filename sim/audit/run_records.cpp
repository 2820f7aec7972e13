#include "sim/audit/run_records.hpp"

#include <algorithm>
#include <functional>

namespace ras::sim::audit {
namespace {

const Command* find_command(const std::vector<Command>& commands, TimePoint from, auto predicate) {
  const auto command = std::find_if(std::ranges::lower_bound(commands, from, {}, &Command::time),
                                    commands.end(), predicate);
  return command == commands.end() ? nullptr : &*command;
}

bool is_ever_active(const std::vector<AlarmRecord>& records, Interval interval) {
  bool is_active = false;
  for (const AlarmRecord& record : records) {
    if (record.time <= interval.to) {
      is_active = record.is_active || (is_active && record.time >= interval.from);
    }
  }
  return is_active;
}

}  // namespace

bool RunRecords::has_alarm(std::string_view name, NodeId node, Interval interval) const {
  return alarms.contains(node) && std::ranges::any_of(alarms.at(node), [&](const auto& alarm) {
           const std::string_view key = alarm.first;
           return (key == name || key.substr(0, key.find('/')) == name) &&
                  is_ever_active(alarm.second, interval);
         });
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
  const std::vector<Command>& all = commands[feeder];
  const auto end = std::ranges::upper_bound(all, time, {}, &Command::time);
  const auto last = std::find_if(std::make_reverse_iterator(end), all.rend(),
                                 std::mem_fn(&Command::has_operated));
  return last != all.rend() && last->is_trip;
}

const Command* RunRecords::find_trip_command(FeederId feeder, TimePoint from) const {
  return find_command(commands[feeder], from, [](const Command& command) {
    return command.is_trip && !command.is_test && !command.is_expired;
  });
}

TimePoint RunRecords::find_open_time(FeederId feeder, TimePoint from) const {
  if (is_open(feeder, from)) {
    return from;
  }
  const Command* const opening = find_command(commands[feeder], from, [](const Command& command) {
    return command.is_trip && command.has_operated;
  });
  return opening == nullptr ? TimePoint::max() : opening->time;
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
