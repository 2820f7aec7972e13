#include "controller/model/model_recovery.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "arming/estimation/model_conversion.hpp"
#include "controller/model/model_parameters.hpp"
#include "grid/change/model_difference.hpp"
#include "grid/change/model_merge.hpp"

namespace ras {

std::optional<OperatorRequest> ModelRecovery::take_request(TimePoint now) {
  if (!deployed_ || !context_.consensus.is_ready_leader || !context_.clock.is_confirmed()) {
    return std::nullopt;
  }
  const ModelRevision& latest = *context_.get_history().models.back();
  if (std::exchange(reviewed_revision_, latest.revision) != latest.revision) {
    attempts_.reset();
  }
  if (!attempts_.try_acquire(now)) {
    return std::nullopt;
  }
  const bool is_behind =
      deployed_->revision > latest.revision && keeps_ids(*latest.grid, deployed_->grid);
  const std::string summary =
      is_behind ? summarize_model_changes(list_model_changes(*latest.grid, deployed_->grid)) : "";
  // A restore can use revision numbers again, and a clock can be set back, so both must be later
  // for a change. Nodes name their files by the number, so the model is repeated until it has that.
  if (!is_behind || (!summary.empty() && deployed_->committed_at <= latest.attribution.time)) {
    deployed_.reset();
    return std::nullopt;
  }
  const SettingsRevision& restored = *context_.get_history().settings.back();
  Settings settings =
      recover_settings(*latest.grid, deployed_->grid, restored.settings, deployed_->settings);
  requested_at_ = now;
  return OperatorRequest{
      fmt::format("model-recovery-{}", now.time_since_epoch().count()),
      {.user = to_string(NodeId{Role::controller, context_.index}),
       .comment = fmt::format("the history lacked revision {}, which the nodes' files are for",
                              deployed_->revision)},
      ChangeModel{latest.revision,
                  encode_model(deployed_->grid),
                  summary.empty() ? "no change" : summary,
                  {restored.revision, std::move(settings)}}};
}

bool ModelRecovery::is_commit_pending(TimePoint now) const {
  return deployed_ &&
         std::chrono::abs(now - requested_at_) < ModelParameters::model_commit_timeout &&
         context_.get_history().models.back()->attribution.time < deployed_->committed_at;
}

}  // namespace ras
