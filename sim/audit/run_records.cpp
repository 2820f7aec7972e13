#include "sim/audit/run_records.hpp"

#include <functional>
#include <ranges>

#include "grid/trippable_units.hpp"

namespace ras::sim::audit {
namespace {

/// From a loss until a detector has sent the copies that can arrive in time on the longest path.
constexpr Duration sending_time = 20ms;

/// Whether the network dropped all selected copies that were due at the node by the time. A scheme
/// that one dropped packet defeats is at fault, so there must have been two.
bool are_all_dropped(const Loss& loss, NodeId node, TimePoint time, auto is_selected) {
  const auto drops = loss.drops.find(node);
  if (drops == loss.drops.end()) {
    return false;
  }
  std::ptrdiff_t dropped_count = 0;
  for (const DroppedCopies& copies : drops->second | std::views::filter(is_selected)) {
    if (copies.arrived_at <= time) {
      return false;
    }
    dropped_count +=
        std::ranges::count_if(copies.due_times, [&](TimePoint due_at) { return due_at <= time; });
  }
  return dropped_count >= 2;
}

}  // namespace

double Table::sum_load_mw(const FeederSet& feeders) const {
  double total_mw = 0;
  for (const FeederId feeder : feeders) {
    total_mw += rule.get_feeder_mw(feeder);
  }
  return total_mw;
}

std::vector<NodeId> RunRecords::list_substations() const {
  std::vector<NodeId> nodes(grid.substations.size(), {Role::substation});
  for (std::uint32_t index = 0; index < nodes.size(); ++index) {
    nodes[index].index = index;
  }
  return nodes;
}

std::vector<NodeId> RunRecords::list_servers() const {
  std::vector<NodeId> nodes = faults.get_controllers();
  for (std::uint32_t index = 0; index < 2 * grid.detector_sites.size(); ++index) {
    nodes.push_back({Role::detector, index});
  }
  return nodes;
}

bool RunRecords::is_starting(NodeId node, TimePoint time, Duration duration) const {
  if (faults.has_started(node, {time - duration, time})) {
    return true;
  }
  if (node.role == Role::controller || !faults.has_started(node, {span.from, time})) {
    return false;
  }
  const std::vector<NodeId> servers = list_servers();
  for (TimePoint from = time - start_up_time; !faults.has_started(node, {from, time});
       from -= 250ms) {
    const Interval interval{from, from + start_up_time};
    if (std::ranges::any_of(servers, [&](NodeId server) {
          return server != node && faults.has_path(node, server, interval) &&
                 faults.has_path(server, node, interval);
        })) {
      return false;
    }
  }
  return true;
}

const Loss& RunRecords::find_latest_loss(TimePoint time) const {
  return *std::find_if(losses.rbegin(), losses.rend(),
                       [&](const Loss& loss) { return loss.time <= time; });
}

std::vector<NodeId> RunRecords::list_working_detectors(const Loss& loss) const {
  std::vector<NodeId> detectors = loss.detectors;
  std::erase_if(detectors, [&](NodeId detector) {
    return !faults.is_running(detector, {loss.time, loss.time + sending_time}) ||
           is_starting(detector, loss.time, catch_up_time);
  });
  return detectors;
}

Excuse RunRecords::find_delivery_fault(const Loss& loss, NodeId node, Duration time) const {
  const Interval transit{loss.time, loss.time + time};
  const std::vector<NodeId> detectors = list_working_detectors(loss);
  if (detectors.empty()) {
    return "every detector of the element was down or starting";
  }
  if (!faults.is_running(node, transit) || is_starting(node, loss.time, start_up_time)) {
    return "the node was down or starting";
  }
  const auto floor =
      node.role == Role::substation ? loss.floors.find(node.index) : loss.floors.end();
  const bool has_floor = floor != loss.floors.end();
  if ((has_floor && floor->second.value_or(Duration::max()) > time) ||
      std::ranges::none_of(detectors, [&](NodeId detector) {
        return faults.has_path(detector, node,
                               has_floor ? Interval{loss.time, loss.time + sending_time} : transit);
      })) {
    return "no path reached the node in time";
  }
  return excuse_if(
      are_all_dropped(loss, node, transit.to, [](const DroppedCopies&) { return true; }),
      "the network dropped every timely copy");
}

bool RunRecords::has_missed_targets(const Loss& loss, NodeId node, Duration time) {
  return are_all_dropped(loss, node, loss.time + time, &DroppedCopies::lists_targets);
}

bool RunRecords::has_missed_report(const Loss& loss, NodeId node, Duration time) const {
  const Interval sending{loss.time, loss.time + sending_time};
  return std::ranges::any_of(loss.detectors, [&](NodeId detector) {
    return (faults.is_running(detector, sending) && !faults.has_path(detector, node, sending)) ||
           are_all_dropped(loss, node, loss.time + time,
                           [&](const DroppedCopies& copies) { return copies.source == detector; });
  });
}

bool RunRecords::has_commit(Interval interval) const {
  return std::ranges::any_of(commits | std::views::values | std::views::join,
                             [&](const auto& commit) { return interval.contains(commit.second); });
}

bool RunRecords::can_commit(Interval interval) const {
  return faults.has_quorum(interval) &&
         (has_commit(interval) || faults.are_connected(faults.get_controllers(), interval));
}

bool RunRecords::has_alarm(const std::string& name, NodeId node, Interval interval) const {
  const auto nodes = alarms.find(name);
  return nodes != alarms.end() && nodes->second.contains(node) &&
         std::ranges::any_of(nodes->second.at(node), [&](const auto& subject) {
           return subject.second.is_ever_true(interval);
         });
}

bool RunRecords::has_controller_alarm(const std::string& name, Interval interval) const {
  return std::ranges::any_of(faults.get_controllers(),
                             [&](NodeId node) { return has_alarm(name, node, interval); });
}

bool RunRecords::is_degraded(NodeId substation, const Loss& loss) const {
  return has_alarm("degraded", substation, {loss.time, loss.time + trip_deadline});
}

const Command* RunRecords::find_last_operation(FeederId feeder, TimePoint time) const {
  const std::vector<Command>& all = commands[feeder];
  const auto end = std::ranges::upper_bound(all, time, {}, &Command::time);
  const auto last = std::find_if(std::make_reverse_iterator(end), all.rend(),
                                 std::mem_fn(&Command::has_operated));
  return last == all.rend() ? nullptr : &*last;
}

bool RunRecords::is_open(FeederId feeder, TimePoint time) const {
  const Command* const operation = find_last_operation(feeder, time);
  return operation != nullptr && operation->is_trip;
}

bool RunRecords::is_open(UnitId unit, TimePoint time) const {
  const auto is_opening = [&](const UnitCommand& command) {
    return command.unit == unit && command.has_operated && command.time <= time &&
           (time <= command.moved_at ||
            !faults.has_step({"restore", "close_by_hand"}, {command.moved_at, time}));
  };
  const auto is_own_loss = [&, own = find_monitoring_contingency(grid, unit)](const Loss& loss) {
    return loss.contingency == own && !loss.run_down && !loss.remaining_kw && loss.time <= time &&
           time < loss.returned_at;
  };
  return std::ranges::any_of(unit_commands, is_opening) || std::ranges::any_of(losses, is_own_loss);
}

TimePoint RunRecords::find_open_time(UnitId unit, TimePoint from) const {
  if (is_open(unit, from)) {
    return from;
  }
  TimePoint opened_at = TimePoint::max();
  for (const UnitCommand& command : unit_commands) {
    if (command.unit == unit && command.has_operated && command.time > from) {
      opened_at = std::min(opened_at, command.time);
    }
  }
  for (const Loss& loss : losses) {
    // The breaker opens before the relays report that.
    if (loss.time > from && is_open(unit, loss.time)) {
      opened_at = std::min(opened_at, std::max(from, loss.time - max_relay_delay));
    }
  }
  return opened_at;
}

TimePoint RunRecords::find_open_time(FeederId feeder, TimePoint from) const {
  if (is_open(feeder, from)) {
    return from;
  }
  const auto opening = std::ranges::find_if(commands[feeder], [&](const Command& command) {
    return command.time > from && command.is_trip && command.has_operated;
  });
  return opening == commands[feeder].end() ? TimePoint::max() : opening->time;
}

bool RunRecords::is_automatic_reclose(const Command& command) const {
  if (command.is_trip || !command.has_operated) {
    return false;
  }
  const Command* const trip = find_last_operation(command.feeder, command.time - 1us);
  const auto latest = std::find_if(losses.rbegin(), losses.rend(), [&](const Loss& loss) {
    return loss.time <= (trip == nullptr ? span.from : trip->time);
  });
  return latest != losses.rend() && latest->restored_at > command.time;
}

double RunRecords::sum_opened_mw(std::string_view cause, Interval interval) const {
  double total_mw = 0;
  for (const Command& command : commands | std::views::join) {
    if (command.has_operated && interval.contains(command.time) && command.cause == cause) {
      total_mw += command.load_mw;
    }
  }
  return total_mw;
}

Outcome RunRecords::find_extremes(Interval interval, std::optional<FeederId> feeder) const {
  const double nominal_hz = grid.frequency.nominal_hz;
  Outcome extremes{.min_frequency_hz = nominal_hz, .max_frequency_hz = nominal_hz};
  auto sample = samples.lower_bound(interval.from);
  for (sample = sample == samples.begin() ? sample : std::prev(sample);
       sample != samples.end() && sample->first <= interval.to; ++sample) {
    const auto& [main_hz, loading_percent, islands_hz] = sample->second;
    const auto local = feeder ? islands_hz.find(get_substation(*feeder).index) : islands_hz.end();
    const double frequency_hz = local != islands_hz.end() ? local->second : main_hz;
    extremes.min_frequency_hz = std::min(extremes.min_frequency_hz, frequency_hz);
    extremes.max_frequency_hz = std::max(extremes.max_frequency_hz, frequency_hz);
    extremes.max_loading_percent = std::max(extremes.max_loading_percent, loading_percent);
  }
  return extremes;
}

bool RunRecords::is_on_other_island(FeederId feeder, TimePoint time) const {
  return std::any_of(
      samples.lower_bound(time - 100ms), samples.upper_bound(time + 100ms),
      [&](const auto& sample) {
        return sample.second.island_frequencies_hz.contains(get_substation(feeder).index);
      });
}

}  // namespace ras::sim::audit
