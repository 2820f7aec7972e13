#pragma once

#include "controller/model/model_parameters.hpp"
#include "controller/types/context.hpp"
#include "controller/types/controller_view.hpp"

namespace ras {

/// Commits the position of the monitor-only switch again that the history has lost, as after a
/// restore from a backup. It takes the word of a majority of the substations, so that no single
/// node can block or release the others.
class SwitchRecovery {
 public:
  using Context = ContextOf<uses::State, uses::Consensus, uses::Upgrade>;

  explicit SwitchRecovery(const Context& context) : context_(context) {}

  /// The request that a leader must submit now, if any.
  std::optional<OperatorRequest> take_request(const FieldHealth& health, TimePoint now);

 private:
  Context context_;
  RateLimit reviews_{ModelParameters::reviews_interval};
};

}  // namespace ras
