#include "controller/upgrade/upgrade_coordinator.hpp"

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/estimation/estimator_parameters.hpp"
#include "controller/upgrade/upgrade_parameters.hpp"

namespace ras {
namespace {

std::vector<ElementId> make_node_elements(std::span<const NodeId> nodes) {
  std::vector<ElementId> elements;
  std::ranges::transform(nodes, std::back_inserter(elements), to_element);
  return elements;
}

std::string list_node_names(const GridModel& model, std::span<const NodeId> nodes) {
  return list_first_names(model, make_node_elements(nodes));
}

std::vector<NodeId> list_running_outdated_nodes(const UpgradeStatus& status) {
  std::vector<NodeId> nodes;
  std::ranges::set_difference(status.outdated_nodes, status.silent_nodes,
                              std::back_inserter(nodes));
  return nodes;
}

bool has_command_in_progress(const History& history) {
  return std::ranges::any_of(history.actions, [](const auto& action) {
    return action->field_command &&
           action->field_command->outcome.state == CommandState::in_progress;
  });
}

std::optional<std::string> find_finish_refusal(const GridModel& model, const UpgradeStatus& status,
                                               const FinishUpgrade& finish) {
  if (const std::vector<NodeId> nodes = list_running_outdated_nodes(status); !nodes.empty()) {
    return "these nodes run the previous release: " + list_node_names(model, nodes);
  }
  if (!status.silent_nodes.empty() && !finish.ignores_silent_nodes) {
    return "these nodes are silent, and may return with the previous release: " +
           list_node_names(model, status.silent_nodes);
  }
  if (status.is_scheme_busy) {
    return "an episode is open, or a command is in progress";
  }
  return std::nullopt;
}

}  // namespace

UpgradeCoordinator::UpgradeCoordinator(const Context& context,
                                       std::shared_ptr<const UpgradeStatus>& status,
                                       const EventRegistry& registry,
                                       const FieldMonitor& field_monitor,
                                       std::uint32_t controller_count, Duration monotonic)
    : context_(context),
      status_(status),
      registry_(registry),
      field_monitor_(field_monitor),
      started_at_(monotonic),
      peers_(controller_count) {
  status_ = std::make_shared<const UpgradeStatus>(survey_nodes(monotonic));
}

void UpgradeCoordinator::add_peer_heartbeat(std::uint32_t peer, const Heartbeat& heartbeat,
                                            Duration monotonic) {
  peers_.at(peer) = {heartbeat.supported_format_level, monotonic};
}

UpgradeStatus UpgradeCoordinator::survey_nodes(Duration monotonic) const {
  UpgradeStatus status;
  const auto add_node = [&](NodeId node, bool is_outdated, bool is_silent) {
    if (is_outdated) {
      status.outdated_nodes.push_back(node);
    }
    if (is_silent) {
      status.silent_nodes.push_back(node);
    }
  };
  for (std::uint32_t peer = 0; peer < peers_.size(); ++peer) {
    if (const std::optional<PeerReport>& report = peers_[peer]; peer != context_.index) {
      add_node({Role::controller, peer}, report && report->level < newest_format_level,
               !report || monotonic > report->heard_at + EstimatorParameters::heartbeat_timeout);
    }
  }
  const FieldHealth& health = field_monitor_.get_health();
  for (const auto* const nodes : {&health.detectors, &health.substations}) {
    for (const NodeHealth& node : *nodes) {
      if (!node.is_retired) {
        add_node(node.node, node.heartbeat.supported_format_level < newest_format_level,
                 node.is_silent);
      }
    }
  }
  return status;
}

std::optional<OperatorRequest> UpgradeCoordinator::advance(Duration monotonic) {
  const History& history = context_.get_history();
  const TimePoint now = context_.clock.get_time(monotonic);
  UpgradeStatus status = survey_nodes(monotonic);
  const bool is_pending = history.format_level < newest_format_level;
  is_first_level_pending_ = is_pending && history.get_newest_version() == default_version &&
                            status.outdated_nodes.empty() && !history.upgrade_hold;
  if (is_first_level_pending_) {
    propose_first_level(status, monotonic);
  }
  status.is_scheme_busy =
      is_pending && (registry_.is_episode_open(now) || has_command_in_progress(history));
  const bool is_ready = is_pending && status.outdated_nodes.empty() && status.silent_nodes.empty();
  ready_since_ = is_ready ? std::optional(ready_since_.value_or(monotonic)) : std::nullopt;
  if (is_ready && !history.upgrade_hold) {
    status.finishes_at =
        now + std::max(*ready_since_ + UpgradeParameters::soak_time - monotonic, Duration{});
  }
  const bool is_due = status.finishes_at == now && !status.is_scheme_busy;
  status_ = std::make_shared<const UpgradeStatus>(std::move(status));
  if (!is_due || !context_.consensus.is_ready_leader || !proposals_.try_acquire(now)) {
    return std::nullopt;
  }
  return OperatorRequest{fmt::format("finish-upgrade-{}", now.time_since_epoch().count()),
                         {.user = to_string(NodeId{Role::controller, context_.index}),
                          .comment = "every node in service runs the new release"},
                         FinishUpgrade{.level = newest_format_level, .is_automatic = true}};
}

void UpgradeCoordinator::propose_first_level(const UpgradeStatus& status, Duration monotonic) {
  const bool has_heard_running_nodes =
      status.silent_nodes.empty() ||
      monotonic >= started_at_ + timing::scale_to_network(UpgradeParameters::heartbeat_round_time);
  if (context_.consensus.is_ready_leader && has_heard_running_nodes &&
      proposals_.try_acquire(context_.clock.get_time(monotonic))) {
    context_.outbox.proposals.emplace_back(RaiseFormatLevel{newest_format_level});
  }
}

void UpgradeCoordinator::add_alarms(Duration monotonic, std::vector<Alarm>& alarms) const {
  const History& history = context_.get_history();
  const UpgradeStatus& status = *status_;
  if (history.format_level == newest_format_level) {
    if (const std::vector<NodeId> nodes = list_running_outdated_nodes(status); !nodes.empty()) {
      add_alarm(alarms, alarm_names::release_outdated, "",
                fmt::format("format level {} is committed, but these nodes run the previous "
                            "release: {}",
                            to_number(history.format_level),
                            list_node_names(context_.get_model(), nodes)),
                make_node_elements(nodes));
    }
  } else if (!is_first_level_pending_) {
    const std::string reason = history.upgrade_hold
                                   ? fmt::format("{} holds it", history.upgrade_hold->user)
                                   : find_finish_refusal(context_.get_model(), status, {})
                                         .value_or("it is about to finish");
    add_alarm(alarms, alarm_names::upgrade_pending, "", reason);
    alarms.back().is_notice = monotonic < started_at_ + UpgradeParameters::max_upgrade_time;
  }
}

std::optional<std::string> find_format_refusal(const ContextOf<uses::State, uses::Upgrade>& context,
                                               const OperatorCommand& command) {
  const History& history = context.get_history();
  const UpgradeStatus& status = *context.upgrade;
  const auto* const finish = std::get_if<FinishUpgrade>(&command);
  if (const FormatLevel required = get_required_format_level(command);
      required > history.format_level) {
    return fmt::format("this command needs format level {}; finish the upgrade first",
                       to_number(required));
  }
  // An upgrade restarts the substations, so confirmations are needed before it has finished. A
  // leader of the previous release would ignore the names, and restore every feeder.
  if (const auto* const restoration = std::get_if<RestoreFeeders>(&command);
      restoration != nullptr && restoration->has_named_feeders() &&
      history.format_level == FormatLevel::level_0 &&
      (std::ranges::count(status.outdated_nodes, Role::controller, &NodeId::role) > 0 ||
       std::ranges::count(status.silent_nodes, Role::controller, &NodeId::role) > 0)) {
    return "until the upgrade has finished, feeders can be named only while every controller runs "
           "the new release";
  }
  if (finish == nullptr && !std::holds_alternative<HoldUpgrade>(command)) {
    return std::nullopt;
  }
  if (history.format_level == newest_format_level) {
    return fmt::format("no upgrade is pending: format level {} is committed, and cannot be lowered",
                       to_number(history.format_level));
  }
  if (finish != nullptr) {
    return finish->is_automatic && history.upgrade_hold
               ? "the upgrade is held"
               : find_finish_refusal(context.get_model(), status, *finish);
  }
  // The previous release ignores the hold, so it would be missing from that controller's state.
  std::vector<NodeId> controllers = status.outdated_nodes;
  std::erase_if(controllers, [](NodeId node) { return node.role != Role::controller; });
  if (!controllers.empty()) {
    return "upgrade these controllers first: " + list_node_names(context.get_model(), controllers);
  }
  return std::nullopt;
}

}  // namespace ras
