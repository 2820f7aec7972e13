#include "controller/backup_shed/shed_account.hpp"

#include "controller/estimation/state_estimator.hpp"

namespace ras {

ShedAccount compute_shed_account(const EstimateContext& context, const ShedDemand& demand,
                                 std::span<const ShedDemand> others, const TableDetails& details,
                                 TimePoint now) {
  ShedAccount account{
      context.estimator.openings.estimate_shed(demand, list_commanded_sheds(others), details, now)};
  for (const Opening& opening : account.openings) {
    account.opened_mw += opening.has_opened() ? opening.removed.upper_mw : 0;
    (opening.has_opened()                       ? account.opened_feeders
     : opening.has_failed()                     ? account.failed_feeders
     : opening.state == OpeningState::commanded ? account.pending_feeders
                                                : account.unknown_feeders)
        .push_back(opening.feeder);
  }
  return account;
}

}  // namespace ras
