#include "arming/optimization/default_credit.hpp"

namespace ras {

DefaultCredit::DefaultCredit(const ComputedTable* default_table, const GridModel& model,
                             const GridSnapshot& snapshot, const Settings& settings,
                             std::span<const double> feeder_mw, double headroom_mw)
    : headroom_mw_(headroom_mw) {
  if (default_table == nullptr || !default_table->local_default ||
      std::ranges::count(snapshot.substations, SubstationHealth::degraded) == 0) {
    return;
  }
  const LocalDefault local_default =
      remove_stack_gaps(*default_table->local_default,
                        list_stack_gaps(*default_table->local_default, model, snapshot, settings));
  degraded_.common = local_default.common;
  for (const DefaultZone& zone : local_default.zones) {
    std::ranges::copy_if(zone.substations, std::back_inserter(degraded_.zones.front().substations),
                         [&](const DefaultSubstation& listed) {
                           return snapshot.substations.at(listed.substation) ==
                                  SubstationHealth::degraded;
                         });
  }
  state_ = estimate_default_state(local_default.common, snapshot, headroom_mw);
  feeder_kw_ = convert_loads_to_kw(feeder_mw);
}

std::vector<FeederId> DefaultCredit::list_single_feeders(ContingencyId contingency,
                                                         double power_mw) const {
  const DefaultLoss loss = make_studied_loss(contingency, power_mw);
  return get_default_entry(degraded_, {&loss, 1}, feeder_kw_, state_);
}

std::vector<CreditedFeeder> DefaultCredit::list_balance_feeders() const {
  std::vector<CreditedFeeder> feeders;
  for (const auto [loss_kw, feeder] :
       list_due_feeders(degraded_.common, degraded_.zones.front(), feeder_kw_, state_)) {
    feeders.push_back({static_cast<double>(loss_kw) / 1000 - headroom_mw_, feeder});
  }
  return feeders;
}

}  // namespace ras
