#include "controller/alarms/field_monitor.hpp"

#include "controller/alarms/detection_health.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "grid/retirement.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

TimePoint get_last_heard(const NodeHealth& node) {
  return std::ranges::max(node.heard_at);
}

}  // namespace

FieldMonitor::FieldMonitor(const Context& context, TimePoint now)
    : context_(context), started_at_(now) {
  adopt_model();
}

void FieldMonitor::adopt_model() {
  const auto update_nodes = [&](std::vector<NodeHealth>& nodes, Role role, std::size_t count) {
    nodes.resize(count);
    for (std::uint32_t index = 0; index < count; ++index) {
      nodes[index].node = {role, index};
      nodes[index].is_retired = is_retired(context_.get_model(), nodes[index].node);
      nodes[index].is_ems_only = role == Role::substation &&
                                 context_.get_model().substations[index].is_ems_only &&
                                 !context_.get_model().substations[index].is_retired;
      nodes[index].pending_step = PendingStep::none;
    }
  };
  health_.element_states.resize(context_.get_model().contingencies.size(), ElementState::unknown);
  update_nodes(health_.substations, Role::substation, context_.get_model().substations.size());
  update_nodes(health_.detectors, Role::detector, 2 * context_.get_model().detector_sites.size());
}

bool FieldMonitor::add_heartbeat(NodeId sender, const Heartbeat& heartbeat, std::size_t plane,
                                 TimePoint now) {
  NodeHealth& node = get_node(sender);
  // The time of receipt bounds the last sent_at, in case the sender's clock was ahead.
  if (heartbeat.sent_at < std::min(node.heartbeat.sent_at, get_last_heard(node))) {
    return false;
  }
  node.heartbeat = heartbeat;
  node.heard_at.at(plane) = now;
  node.is_silent = is_silent(node, now);
  update_element_health(context_.get_model(), context_.telemetry, node);
  if (sender.role == Role::detector) {
    auto readings = compare_with_partner(context_.get_model(), context_.telemetry,
                                         health_.detectors[sender.index ^ 1], node);
    const auto frequency =
        heartbeat.needs_frequency
            ? find_frequency_reading(context_.get_model(), context_.telemetry, sender, now)
            : std::nullopt;
    if (!readings.empty() || frequency) {
      context_.outbox.messages.push_back(
          {Destination::to_node(sender),
           PowerReadings{now, sender, std::move(readings), false, frequency},
           plane == 0 ? Planes::a : Planes::b});
    }
  }
  return true;
}

void FieldMonitor::shift_times(Duration step) {
  started_at_ += step;
  for (auto& [detector, time] : unlisted_at_) {
    time += step;
  }
  for (auto* const nodes : {&health_.substations, &health_.detectors}) {
    for (NodeHealth& node : *nodes) {
      for (TimePoint& heard_at : node.heard_at) {
        heard_at += heard_at == TimePoint{} ? Duration{} : step;
      }
    }
  }
}

bool FieldMonitor::is_silent(const NodeHealth& node, TimePoint now) const {
  return context_.estimator.nodes.is_heartbeat_overdue(node.heartbeat.sent_at, get_last_heard(node),
                                                       now);
}

bool FieldMonitor::is_unheard(const NodeHealth& detector) const {
  return detector.is_silent && !health_.detectors[detector.node.index ^ 1].is_silent;
}

std::vector<std::uint32_t> FieldMonitor::list_unheard_detectors() const {
  std::vector<std::uint32_t> indices;
  for (const NodeHealth& detector : health_.detectors) {
    if (is_unheard(detector)) {
      indices.push_back(detector.node.index);
    }
  }
  return indices;
}

TimePoint FieldMonitor::get_unlisted_expiry(const TableId& table) const {
  TimePoint expires_at{};
  for (const NodeHealth& detector : health_.detectors) {
    if (const auto unlisted = unlisted_at_.find(detector.node.index);
        unlisted != unlisted_at_.end() && !detector.is_retired &&
        detector.heartbeat.newest_table < table) {
      expires_at = std::max(expires_at, unlisted->second + timing::table_life);
    }
  }
  return expires_at;
}

void FieldMonitor::propose_health_changes(TimePoint now) const {
  if (!context_.consensus.is_ready_leader ||
      context_.get_history().format_level < FormatLevel::level_1) {
    return;
  }
  RecordBreakerHealth changes = context_.estimator.openings.find_health_changes(now);
  if (!changes.is_empty()) {
    context_.outbox.proposals.emplace_back(std::move(changes));
  }
}

void FieldMonitor::advance(TimePoint now) {
  if (silence_checks_.try_acquire(now)) {
    propose_health_changes(now);
    health_.element_states =
        context_.estimator.elements.list_states(context_.telemetry.take_snapshot(now));
    for (const NodeHealth& detector : health_.detectors) {
      if (!is_unheard(detector) && get_last_heard(detector) != TimePoint{}) {
        unlisted_at_[detector.node.index] = now;
      }
    }
    for (auto* const nodes : {&health_.substations, &health_.detectors}) {
      for (NodeHealth& node : *nodes) {
        node.is_silent = is_silent(node, now);
      }
    }
  }
}

std::optional<TimePoint> FieldMonitor::find_settlement_time(const TableId& table,
                                                            TimePoint now) const {
  TimePoint settled_at = table.snapshot_time;
  const auto has_acknowledged = [&](const NodeHealth& detector) {
    return detector.heartbeat.newest_table >= table;
  };
  for (const NodeHealth& detector : health_.detectors) {
    if (detector.is_retired) {
      continue;
    }
    if (has_acknowledged(detector)) {
      settled_at = std::max(settled_at, detector.heartbeat.newest_table_received_at);
      continue;
    }
    // It can name an older table until that expires. One that was never heard may have been
    // running when this controller started.
    const TimePoint expires_at =
        std::max(get_last_heard(detector), started_at_) + timing::table_life;
    // A silent detector may still be fetching tables late, so its partner's copy must outrank its.
    if (now < expires_at || !has_acknowledged(health_.detectors[detector.node.index ^ 1])) {
      return std::nullopt;
    }
    settled_at = std::max(settled_at, expires_at);
  }
  return settled_at;
}

}  // namespace ras
