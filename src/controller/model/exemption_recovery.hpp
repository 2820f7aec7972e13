#pragma once

#include "controller/model/model_parameters.hpp"
#include "controller/types/context.hpp"
#include "controller/types/controller_view.hpp"

namespace ras {

/// Commits the exemptions again that the history has lost, as after a restore from a backup. The
/// evidence is a substation's local default that the history lacks, and that is later than the last
/// recorded lifting of the exemption.
class ExemptionRecovery {
 public:
  using Context = ContextOf<uses::State, uses::Consensus, uses::Clock>;

  explicit ExemptionRecovery(const Context& context) : context_(context) {}

  /// The request that a leader must submit now, if any.
  std::optional<OperatorRequest> take_request(const FieldHealth& health, TimePoint now);
  /// Whether the next table should wait for that request.
  bool is_commit_pending(TimePoint now) const;

 private:
  Context context_;
  RateLimit reviews_{ModelParameters::exemption_review_interval};
  /// The settings revision that the last request replaces, and the time of that request.
  std::optional<std::uint64_t> replaced_revision_;
  TimePoint requested_at_{};
};

}  // namespace ras
