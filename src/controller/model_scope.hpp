#pragma once

#include "controller/view_builder.hpp"

namespace ras {

/// Keeps the components on the grid model in force, and compares each node's files with it.
class ModelScope {
 public:
  ModelScope(ControllerComponents& components, AlarmCollector& alarms, ViewBuilder& views)
      : components_(components), alarms_(alarms), views_(views) {}

  /// Moves every component to the state's grid model, if that has changed.
  void adopt_model();
  /// See Controller::set_provisioning.
  void set_provisioning(KeyRing keys, std::uint64_t model_revision);
  void review_provisioning(NodeId node);
  const KeyRing& get_keys() const { return keys_; }
  /// Call while no computation is outstanding.
  void release_replaced_models() { replaced_models_.clear(); }

 private:
  ControllerComponents& components_;
  AlarmCollector& alarms_;
  ViewBuilder& views_;
  std::shared_ptr<const GridModel> adopted_model_ = components_.provisioned_model;
  /// Those that an outstanding computation may refer to.
  std::vector<std::shared_ptr<const GridModel>> replaced_models_;
  KeyRing keys_;
  std::uint64_t provisioned_revision_ = 0;
};

}  // namespace ras
