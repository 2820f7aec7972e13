#pragma once

// Raises the format level. Invariant: the level rises only while no node that is heard reports an
// older one. Only a new deployment, or an operator, raises it while a node is silent.

#include "controller/alarms/field_monitor.hpp"
#include "controller/tracking/event_registry.hpp"
#include "controller/types/upgrade_status.hpp"
#include "controller/upgrade/upgrade_parameters.hpp"

namespace ras {

class UpgradeCoordinator {
 public:
  using Context = ContextOf<uses::State, uses::Consensus, uses::Clock, uses::Output>;

  /// Maintains status.
  UpgradeCoordinator(const Context& context, std::shared_ptr<const UpgradeStatus>& status,
                     const EventRegistry& registry, const FieldMonitor& field_monitor,
                     std::uint32_t controller_count, Duration monotonic);

  void add_peer_heartbeat(std::uint32_t peer, const Heartbeat& heartbeat, Duration monotonic);
  /// Returns the request that a leader must submit now, if any.
  std::optional<OperatorRequest> advance(Duration monotonic);
  /// Whether a new deployment must wait for its level before it computes its first table.
  bool is_first_level_pending() const { return is_first_level_pending_; }
  /// upgrade_pending and release_outdated.
  void add_alarms(Duration monotonic, std::vector<Alarm>& alarms) const;

 private:
  struct PeerReport {
    FormatLevel level = FormatLevel::level_0;
    Duration heard_at{};
  };

  UpgradeStatus survey_nodes(Duration monotonic) const;
  void propose_first_level(const UpgradeStatus& status, Duration monotonic);

  Context context_;
  std::shared_ptr<const UpgradeStatus>& status_;
  const EventRegistry& registry_;
  const FieldMonitor& field_monitor_;
  const Duration started_at_;
  std::vector<std::optional<PeerReport>> peers_;
  /// Since when every node has been heard at the newest level, on the monotonic clock.
  std::optional<Duration> ready_since_;
  bool is_first_level_pending_ = false;
  RateLimit proposals_{UpgradeParameters::proposal_interval};
};

/// Why the format level, or the releases of the nodes, do not allow the command; nullopt if they
/// do.
std::optional<std::string> find_format_refusal(const ContextOf<uses::State, uses::Upgrade>& context,
                                               const OperatorCommand& command);

}  // namespace ras
