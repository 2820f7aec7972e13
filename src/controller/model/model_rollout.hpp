#pragma once

// How a change of the grid model reaches the nodes. Tables and the local default carry what every
// node needs. A node's own equipment, and the addresses of new nodes, come in its files. Until it
// has loaded those it is outdated, and nothing that it lacks is armed.

#include <unordered_map>

#include "controller/types/alarm.hpp"
#include "controller/types/context.hpp"
#include "controller/types/controller_view.hpp"

namespace ras {

/// For the local default of the model in force; nullopt for revision 0. keys are a controller's.
std::optional<EventSources> make_event_sources(const History& history, const KeyRing& keys);

/// Compares what the nodes' files are for with the model in force.
class ModelRollout {
 public:
  using Context = ContextOf<uses::State, uses::Consensus>;

  ModelRollout(const Context& context, bool is_multicast);

  /// Call after the context's model has changed.
  void adopt_model();

  PendingStep get_pending_step(NodeId node, const ProvisionedModel& provisioned) const;
  EquipmentState get_equipment_state(SubstationId substation,
                                     const ProvisionedModel& provisioned) const;
  /// The substation's zone in the model, if its files may name another.
  std::optional<ZoneId> find_new_zone(SubstationId substation,
                                      const ProvisionedModel& provisioned) const;

  /// model_outdated, for the nodes that are heard and for this controller.
  void add_alarms(const FieldHealth& health, PendingStep own_step,
                  std::vector<Alarm>& alarms) const;

 private:
  struct NodeHash {
    std::size_t operator()(NodeId node) const {
      return std::size_t{node.index} * 3 + static_cast<std::size_t>(node.role);
    }
  };
  /// Each heartbeat is looked up three times.
  using Digests = std::unordered_map<NodeId, std::uint32_t, NodeHash>;

  static Digests index_digests(const GridModel& model);
  bool has_current_equipment(NodeId node, const ProvisionedModel& provisioned) const;

  Context context_;
  const bool is_multicast_;
  /// From compute_equipment_digests, for revision 0 and for the model in force.
  const Digests first_digests_;
  Digests digests_;
  /// The results of needs_new_routes so far, by role and stored revision.
  mutable std::map<std::pair<Role, std::uint64_t>, bool> route_needs_;
};

}  // namespace ras
