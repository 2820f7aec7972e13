#include "controller/model_scope.hpp"

#include "grid/retirement.hpp"

namespace ras {

void ModelScope::set_provisioning(KeyRing keys, std::uint64_t model_revision) {
  keys_ = std::move(keys);
  provisioned_revision_ = model_revision;
  components_.status.key_epochs = list_key_epochs(keys_);
  components_.endorser.set_keys(keys_);
  components_.dispatcher.discard_signatures();
  components_.distributor.discard_signatures();
  review_provisioning({Role::controller, components_.index});
}

void ModelScope::adopt_model() {
  const auto& current = components_.state.get_history().models.back()->grid;
  if (current == adopted_model_) {
    return;
  }
  replaced_models_.push_back(std::exchange(adopted_model_, current));
  components_.state.get_decoded_tables() = {};
  components_.details_cache = {};
  components_.telemetry.adopt_model(components_.get_model());
  components_.field_monitor.adopt_model();
  components_.makeup_planner.adopt_model();
  components_.restorations.adopt_model();
  components_.scheduler.adopt_model(*replaced_models_.back());
  components_.rollout.adopt_model();
  review_provisioning({Role::controller, components_.index});
  for (const NodeId node : list_active_field_nodes(components_.get_model())) {
    review_provisioning(node);
  }
  views_.refresh_field_view();
  alarms_.request_update();
}

void ModelScope::review_provisioning(NodeId node) {
  if (node.role == Role::controller) {
    components_.status.pending_step =
        components_.rollout.get_pending_step(node, {provisioned_revision_});
    components_.scheduler.set_event_sources(
        make_event_sources(components_.state.get_history(), keys_));
    return;
  }
  NodeHealth& health = components_.field_monitor.get_node(node);
  const ProvisionedModel& provisioned = health.heartbeat.provisioned_model;
  health.pending_step = components_.rollout.get_pending_step(node, provisioned);
  if (node.role == Role::substation) {
    components_.telemetry.set_equipment_state(
        node.index, components_.rollout.get_equipment_state(node.index, provisioned));
    components_.scheduler.set_substation_zone(
        node.index, components_.rollout.find_new_zone(node.index, provisioned));
  }
}

}  // namespace ras
