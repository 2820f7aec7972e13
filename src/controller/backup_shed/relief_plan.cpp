// The relief loop: which feeders relieve the overloads.

#include <cmath>

#include "arming/network/surplus_limit.hpp"
#include "arming/optimization/makeup.hpp"
#include "controller/backup_shed/relief_loop.hpp"

namespace ras {
namespace {

/// A smaller change of StoredEvent::deferred_mw is not worth a commit.
constexpr double min_deferred_change = 0.1;
/// Relief keeps the frequency high for a minute, so it leaves this share of the band free.
constexpr double relief_margin = 0.1;

/// Returns the load that the frequency does not allow yet.
double assign_allowed_relief(const GridModel& model, const PlanInputs& inputs,
                             const OperatingPoint& point, const ReliefAllowance& allowance,
                             MakeupTarget target, LoopAction& action) {
  const auto remove_used_feeders = [&](std::vector<FeederId> feeders) {
    std::erase_if(feeders,
                  [&](FeederId feeder) { return allowance.used_feeders.contains(feeder); });
    return feeders;
  };
  target.max_mw = allowance.remaining_mw;
  target.entry_mw = std::isfinite(allowance.remaining_mw) ? allowance.remaining_mw : 0;
  target.relief_bound = {inputs.settings->settings, point.feeder_mw};
  target.contingencies = allowance.contingencies;
  const MakeupSelection selection = select_makeup(
      model, point, remove_used_feeders(list_order_candidates(model, inputs, *allowance.details)),
      target, remove_used_feeders(list_last_resorts(model, inputs)));
  // This surplus counts on no deficit, since the frequency loop can shed for that at any moment.
  const double surplus_mw = compute_safe_surplus_mw(model, inputs.state);
  const double margin_mw = relief_margin * compute_quiet_surplus_mw(model, inputs.state);
  const double budgeted_mw = std::min(allowance.budgeted_mw, surplus_mw - margin_mw);
  // What was not in a table's budget may use only the surplus that no table has promised.
  const double free_surplus_mw = surplus_mw - std::max(inputs.promised_surplus_mw, margin_mw);
  action.order.version = allowance.version;
  return assign_feeders(selection.feeders, point.feeder_mw, std::max(budgeted_mw, free_surplus_mw),
                        action);
}

}  // namespace

LoopPlan plan_relief(const GridModel& model, const PlanInputs& inputs, const ReliefNeed& need) {
  const OperatingPoint point = make_operating_point(model, inputs.state);
  const MakeupTarget target{
      .planned_flows_mw = need.earliest_details
                              ? compute_base_flows_mw(model, *need.earliest_details)
                              : std::vector<double>(model.branches.size()),
      .max_mw = HUGE_VAL,
      .min_relief = inputs.settings->settings.min_relief_percent / 100,
      .measured_flows_mw = need.flows_mw};
  LoopPlan plan{.action = {.order = {.cause = TripCause::relief}, .overloads = need.overloads}};
  const double deferred_mw =
      need.allowance && need.allowance->remaining_mw > 0
          ? assign_allowed_relief(model, inputs, point, *need.allowance, target, plan.action)
          : 0;
  if (const EventPointer& event = need.deferring_event;
      event &&
      std::abs(deferred_mw - event->deferred_mw) > min_deferred_change * event->deferred_mw) {
    plan.verdicts.push_back(make_verdict(*event));
    plan.verdicts.back().deferred_mw = deferred_mw;
  }
  if (plan.action.order.feeders.empty() && (deferred_mw == 0 || !need.deferring_event)) {
    const MakeupSelection selection = select_makeup(
        model, point, list_order_candidates(model, inputs, *inputs.newest_details), target);
    if (!selection.feeders.empty() || !selection.is_sufficient) {
      LoopAction proposed;
      // A manual shed beyond this is refused. The next proposal has the rest.
      const double rest_mw = assign_feeders(
          selection.feeders, point.feeder_mw,
          (1 - max_shed_error) * compute_safe_surplus_mw(model, inputs.state), proposed);
      plan.proposal = {inputs.state.time, need.overloads, std::move(proposed.order.feeders),
                       proposed.planned_mw, selection.is_sufficient && rest_mw == 0};
    }
  }
  return plan;
}

}  // namespace ras
