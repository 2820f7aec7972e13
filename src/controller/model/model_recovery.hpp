#pragma once

#include "arming/types/deployed_model.hpp"
#include "controller/model/model_parameters.hpp"
#include "controller/types/context.hpp"

namespace ras {

/// Commits the model of this controller's files again if the history has lost it, as after a
/// restore from a backup. Tables of an earlier model would not protect the equipment added since.
class ModelRecovery {
 public:
  using Context = ContextOf<uses::State, uses::Consensus, uses::Clock>;

  /// deployed may be null.
  ModelRecovery(const Context& context, std::shared_ptr<const DeployedModel> deployed)
      : context_(context), deployed_(std::move(deployed)) {}

  /// The request that a leader must submit now, if any.
  std::optional<OperatorRequest> take_request(TimePoint now);
  /// Whether the next table should wait for that request.
  bool is_commit_pending(TimePoint now) const;

 private:
  Context context_;
  /// Null once the history is known not to need it.
  std::shared_ptr<const DeployedModel> deployed_;
  RateLimit attempts_{ModelParameters::model_retry_interval};
  std::uint64_t reviewed_revision_ = 0;
  TimePoint requested_at_{};
};

}  // namespace ras
