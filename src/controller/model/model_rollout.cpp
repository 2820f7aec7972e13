#include "controller/model/model_rollout.hpp"

#include "controller/alarms/alarm_conditions.hpp"
#include "grid/change/node_equipment.hpp"
#include "grid/detector_sites.hpp"

namespace ras {

std::optional<EventSources> make_event_sources(const History& history, const KeyRing& keys) {
  if (history.models.back()->revision == 0) {
    return std::nullopt;
  }
  const GridModel& model = *history.models.back()->grid;
  EventSources sources{
      list_first_sites(model), list_remote_sites(model), model.retired_detector_sites,
      static_cast<std::uint32_t>(2 * history.models.front()->grid->detector_sites.size())};
  for (const KeyEpoch& epoch : keys.epochs) {
    for (NodeId node{Role::detector, sources.first_added_detector};
         node.index < 2 * model.detector_sites.size(); ++node.index) {
      if (const PublicKey* const key = epoch.find_public_key(node)) {
        sources.added_keys[epoch.epoch].push_back(*key);
      } else if (epoch.scheme == KeyScheme::shared) {
        sources.added_keys[epoch.epoch].push_back(
            derive_public_key(derive_node_secret(epoch.secret, node)));
      }
    }
    // An earlier leader can have loaded the keys of detectors that this controller's files lack.
    if (const auto& committed = history.default_table->image.header.event_sources;
        committed && committed->added_keys.contains(epoch.epoch) &&
        epoch.detector_public_keys.size() < 2 * model.detector_sites.size() &&
        epoch.scheme == KeyScheme::individual) {
      const std::vector<PublicKey>& committed_keys = committed->added_keys.at(epoch.epoch);
      if (committed_keys.size() > sources.added_keys[epoch.epoch].size()) {
        sources.added_keys[epoch.epoch] = committed_keys;
      }
    }
  }
  return sources;
}

ModelRollout::ModelRollout(const Context& context, bool is_multicast)
    : context_(context),
      is_multicast_(is_multicast),
      first_digests_(index_digests(context.get_model())),
      digests_(first_digests_) {}

void ModelRollout::adopt_model() {
  digests_ = index_digests(context_.get_model());
  route_needs_.clear();
}

ModelRollout::Digests ModelRollout::index_digests(const GridModel& model) {
  const auto digests = compute_equipment_digests(model);
  return {digests.begin(), digests.end()};
}

bool ModelRollout::has_current_equipment(NodeId node, const ProvisionedModel& provisioned) const {
  const auto expected = digests_.find(node);
  const auto first =
      provisioned.equipment_digest == 0 ? first_digests_.find(node) : first_digests_.end();
  return expected == digests_.end() ||
         expected->second ==
             (first != first_digests_.end() ? first->second : provisioned.equipment_digest);
}

PendingStep ModelRollout::get_pending_step(NodeId node, const ProvisionedModel& provisioned) const {
  const auto& models = context_.get_history().models;
  const auto stored =
      std::ranges::lower_bound(models, provisioned.revision, {}, &ModelRevision::revision);
  if (!has_current_equipment(node, provisioned)) {
    return PendingStep::restart;
  }
  // A retired node needs no route.
  if (node.role != Role::controller && !digests_.contains(node)) {
    return PendingStep::none;
  }
  // After a restore from a backup, a later revision's number will be used again for another model.
  if (stored == models.end()) {
    return node.role == Role::substation ? PendingStep::none : PendingStep::reload;
  }
  const auto [need, is_new] = route_needs_.try_emplace({node.role, (*stored)->revision});
  if (is_new) {
    need->second =
        needs_new_routes(*(*stored)->grid, context_.get_model(), node.role, is_multicast_);
  }
  return need->second ? PendingStep::reload : PendingStep::none;
}

EquipmentState ModelRollout::get_equipment_state(SubstationId substation,
                                                 const ProvisionedModel& provisioned) const {
  return has_current_equipment({Role::substation, substation}, provisioned)
             ? EquipmentState::current
             : EquipmentState::outdated;
}

std::optional<ZoneId> ModelRollout::find_new_zone(SubstationId substation,
                                                  const ProvisionedModel& provisioned) const {
  const ZoneId zone = context_.get_model().substations[substation].zone;
  const auto has_other_zone = [&](const auto& revision) {
    const std::vector<Substation>& substations = revision->grid->substations;
    return substation < substations.size() && substations[substation].zone != zone;
  };
  const bool may_differ = provisioned.zone
                              ? provisioned.zone != zone
                              : std::ranges::any_of(context_.get_history().models, has_other_zone);
  return may_differ ? std::optional(zone) : std::nullopt;
}

void ModelRollout::add_alarms(const FieldHealth& health, PendingStep own_step,
                              std::vector<Alarm>& alarms) const {
  std::vector<ElementId> outdated;
  if (own_step != PendingStep::none) {
    outdated.push_back({ElementKind::controller, context_.index});
  }
  for (const auto* const nodes : {&health.detectors, &health.substations}) {
    for (const NodeHealth& node : *nodes) {
      if (!node.is_silent && node.pending_step != PendingStep::none) {
        outdated.push_back(to_element(node.node));
      }
    }
  }
  if (!outdated.empty()) {
    add_alarm(alarms, alarm_names::model_outdated, "",
              list_first_names(context_.get_model(), outdated), outdated);
  }
}

}  // namespace ras
