#include "sim/runner/node_control.hpp"

#include <fmt/format.h>

#include <csignal>

#include "sim/runner/data_directory.hpp"

namespace ras::sim {
namespace {

bool needs_shim(const Action& action) {
  return std::holds_alternative<action::PowerLoss>(action) ||
         std::holds_alternative<action::SlowDisk>(action) ||
         std::holds_alternative<action::FillDisk>(action) ||
         std::holds_alternative<action::SkewClock>(action);
}

/// Replaces a selector that depends on the state of the run by one that covers every outcome.
NodeSelector widen_selector(const NodeSelector& selector) {
  using enum NodeSelector::Kind;
  if (selector.kind == leader || selector.kind == followers) {
    return {role_share, Role::controller};
  }
  if (selector.kind == targets) {
    return {role_share, Role::substation};
  }
  return selector.kind == down ? NodeSelector{all} : selector;
}

std::vector<NodeId> list_shimmed_nodes(const Scenario& scenario, const GridModel& grid) {
  NodeSelectors selectors;
  if (scenario.is_interactive) {
    selectors.push_back({NodeSelector::Kind::all});
  }
  for (const Step& step : scenario.steps) {
    if (needs_shim(step.action)) {
      std::ranges::transform(step.nodes, std::back_inserter(selectors), widen_selector);
    }
  }
  return NodeResolver(grid, scenario.controller_count, scenario.seed).resolve_nodes(selectors, {});
}

}  // namespace

NodeControl::NodeControl(const Deployment& deployment, Supervisor& supervisor,
                         AvailabilityHistory& availability)
    : deployment_(deployment), supervisor_(supervisor), availability_(availability) {
  for (const NodeId node : list_shimmed_nodes(deployment.get_scenario(), deployment.get_grid())) {
    faults_.try_emplace(node, get_fault_path(node, "faults"), deployment.get_data_path(node));
  }
  for (std::uint32_t number = 0; number < deployment.get_plan().get_node_count(); ++number) {
    const NodeId node = deployment.get_plan().get_node(number);
    ProcessCommand command = deployment.make_node_command(node);
    if (faults_.contains(node)) {
      command.environment = faults_.at(node).get_environment();
    }
    supervisor.add_process(to_string(node), std::move(command));
  }
}

std::filesystem::path NodeControl::get_fault_path(NodeId node, std::string_view suffix) const {
  return deployment_.get_test_bed_path(
      fmt::format("{}-{}", get_node_directory({}, node).filename().string(), suffix));
}

void NodeControl::record_state(NodeId node) {
  availability_.record_node(node, started_nodes_.contains(node) && !is_paused(node),
                            read_wall_clock());
}

void NodeControl::start_nodes(Role role) {
  for (NodeId node{role, 0}; node.index < deployment_.get_plan().get_count(role); ++node.index) {
    if (deployment_.is_local(node)) {
      supervisor_.start_process(get_index(node));
    }
  }
}

void NodeControl::handle_start(NodeId node) {
  if (supervisor_.should_run(get_index(node))) {
    started_nodes_.insert(node);
    record_state(node);
  }
}

void NodeControl::handle_crash(NodeId node) {
  started_nodes_.erase(node);
  record_state(node);
}

std::set<NodeId> NodeControl::list_down_nodes() const {
  std::set<NodeId> nodes;
  for (std::uint32_t number = 0; number < deployment_.get_plan().get_node_count(); ++number) {
    if (deployment_.is_local(deployment_.get_plan().get_node(number)) &&
        (!supervisor_.should_run(number) || supervisor_.is_paused(number))) {
      nodes.insert(deployment_.get_plan().get_node(number));
    }
  }
  return nodes;
}

void NodeControl::apply(const action::Kill& /*kill*/, NodeId node) {
  handle_crash(node);
  supervisor_.stop_process(get_index(node), SIGKILL);
}

void NodeControl::apply(const action::Pause& /*pause*/, NodeId node) {
  supervisor_.set_paused(get_index(node), true);
  record_state(node);
}

void NodeControl::apply(const action::Resume& /*resume*/, NodeId node) {
  supervisor_.set_paused(get_index(node), false);
  record_state(node);
}

void NodeControl::apply(const action::PowerLoss& power_loss, NodeId node) {
  apply(action::Kill{}, node);
  const std::uint64_t seed = deployment_.get_scenario().seed << 32 ^ ++power_loss_count_;
  const auto tear_seed = power_loss.has_torn_writes ? std::optional(seed) : std::nullopt;
  supervisor_.add_disk_operation(get_index(node), [faults = faults_.at(node), tear_seed] {
    faults.apply_power_loss(tear_seed);
  });
}

void NodeControl::apply(const action::SlowDisk& slow_disk, NodeId node) {
  faults_.at(node).set_sync_delay(slow_disk.sync_time);
  has_disk_fault_ = true;
}

void NodeControl::apply(const action::FillDisk& /*fill_disk*/, NodeId node) {
  faults_.at(node).set_disk_full(true);
  has_disk_fault_ = true;
}

void NodeControl::heal_disks() {
  for (auto& [node, faults] : faults_) {
    faults.heal_disk();
  }
  has_disk_fault_ = false;
}

void NodeControl::apply(const action::SnapshotDisk& /*snapshot_disk*/, NodeId node) {
  supervisor_.add_disk_operation(
      get_index(node), std::bind_front(copy_data_directory, deployment_.get_data_path(node),
                                       get_fault_path(node, "snapshot")));
}

void NodeControl::apply(const action::Restart& restart, NodeId node) {
  using enum action::Restart::Disk;
  apply(action::Kill{}, node);
  if (restart.disk != intact) {
    // A source that does not exist gives an empty disk.
    const auto source = get_fault_path(node, restart.disk == old ? "snapshot" : "absent");
    supervisor_.add_disk_operation(
        get_index(node),
        std::bind_front(copy_data_directory, source, deployment_.get_data_path(node)));
    if (faults_.contains(node)) {
      supervisor_.add_disk_operation(
          get_index(node), [faults = faults_.at(node)] { faults.forget_unsynced_writes(); });
    }
  }
  supervisor_.start_process(get_index(node));
}

void NodeControl::apply(const action::SkewClock& skew_clock, NodeId node) {
  faults_.at(node).set_clock_offset(skew_clock.offset);
}

}  // namespace ras::sim
