#include "sim/runner/availability.hpp"

namespace ras::sim {
namespace {

constexpr Duration trip_deadline = 100ms;
/// What the deadline leaves for software beyond the longest rated delay.
constexpr Duration software_slack = 20ms;

}  // namespace

void AvailabilityHistory::record_node(NodeId node, bool is_now_up, TimePoint time) {
  if (is_up(node) != is_now_up) {
    node_states_[node][time] = is_now_up;
  }
}

void AvailabilityHistory::record_network(const NetworkModel& model, TimePoint time) {
  networks_.insert_or_assign(networks_.empty() ? TimePoint::min() : time, model);
}

bool AvailabilityHistory::is_up(NodeId node) const {
  const auto states = node_states_.find(node);
  return states != node_states_.end() && states->second.rbegin()->second;
}

bool AvailabilityHistory::is_up_throughout(NodeId node, TimePoint from, TimePoint to) const {
  const auto states = node_states_.find(node);
  if (states == node_states_.end()) {
    return false;
  }
  const auto next = states->second.upper_bound(from);
  return next != states->second.begin() && std::prev(next)->second &&
         (next == states->second.end() || next->first > to);
}

std::optional<Duration> AvailabilityHistory::find_lasting_delay(const Path& path,
                                                                TimePoint sent_at) const {
  auto network = std::prev(networks_.upper_bound(sent_at));
  const Duration delay = network->second.get_delay(path);
  const TimePoint arrival = sent_at + std::max(delay, software_slack);
  for (; network != networks_.end() && network->first <= arrival; ++network) {
    if (network->second.is_partitioned(path)) {
      return std::nullopt;
    }
  }
  return delay;
}

std::optional<Duration> AvailabilityHistory::find_floor(std::uint32_t detector_site,
                                                        SubstationId substation,
                                                        TimePoint detected_at) const {
  const NodeId destination{Role::substation, substation};
  if (!is_up_throughout(destination, detected_at, detected_at + trip_deadline)) {
    return std::nullopt;
  }
  const AddressPlan& plan = networks_.begin()->second.get_plan();
  std::optional<Duration> floor;
  for (const std::uint32_t side : {0, 1}) {
    const NodeId detector{Role::detector, 2 * detector_site + side};
    if (!is_up_throughout(detector, detected_at, detected_at + software_slack)) {
      continue;
    }
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      const Path path{plan.get_node_number(detector), plan.get_node_number(destination), plane};
      if (const auto delay = find_lasting_delay(path, detected_at)) {
        floor = std::min(*delay, floor.value_or(*delay));
      }
    }
  }
  return floor;
}

std::optional<ClockDelays> AvailabilityHistory::find_clock_delays(NodeId node,
                                                                  TimePoint time) const {
  const AddressPlan& plan = networks_.begin()->second.get_plan();
  std::optional<ClockDelays> delays;
  for (std::uint32_t index = 0; index < plan.controller_count; ++index) {
    const NodeId controller{Role::controller, index};
    const bool is_detector = node.role == Role::detector;
    const std::uint32_t source = plan.get_node_number(is_detector ? controller : node);
    const std::uint32_t destination = plan.get_node_number(is_detector ? node : controller);
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      const auto forward = find_lasting_delay({source, destination, plane}, time);
      const auto reverse = find_lasting_delay({destination, source, plane}, time);
      if (forward && reverse && is_up_throughout(controller, time, time)) {
        const ClockDelays known = delays.value_or(ClockDelays{*forward, *reverse});
        delays = {std::min(known.min_forward, *forward), std::max(known.max_reverse, *reverse)};
      }
    }
  }
  return delays;
}

}  // namespace ras::sim
