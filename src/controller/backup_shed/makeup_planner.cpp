#include "controller/backup_shed/makeup_planner.hpp"

#include <fmt/format.h>

#include <ranges>

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/backup_shed/backup_shed_parameters.hpp"
#include "controller/backup_shed/shed_state.hpp"
#include "controller/estimation/state_estimator.hpp"

namespace ras {
namespace {

/// A smaller change, as a share of the entry, waits for the next review.
constexpr double min_shortfall_change = 0.005;

/// The first under-frequency stage that the frequency is still above; 0 if none.
float find_next_stage_hz(const TelemetryContext& context, TimePoint now) {
  const FrequencyModel& frequency = context.get_model().frequency;
  float next_stage_hz = 0;
  for (const double stage_hz : frequency.underfrequency_stages_hz) {
    if (!context.telemetry.get_frequency_meter().find_time_below(
            frequency, stage_hz, now - get_max_telemetry_gap(), now + timing::round_trip)) {
      next_stage_hz = std::max(next_stage_hz, static_cast<float>(stage_hz));
    }
  }
  return next_stage_hz;
}

}  // namespace

MakeupPlanner::MakeupPlanner(const Context& context, const EventRegistry& registry,
                             DetailsCache& details_cache)
    : context_(context),
      registry_(registry),
      details_cache_(details_cache),
      infeed_meter_(context),
      branch_flows_(context.estimator.parameters, context.telemetry) {}

void MakeupPlanner::adopt_model() {
  infeed_meter_.adopt_model();
  proposal_.reset();
}

TimePoint MakeupPlanner::get_latest_order_time() const {
  const std::vector<TripOrder>& orders = context_.state.get_orders().trips;
  return orders.empty() ? TimePoint{} : orders.back().issued_at;
}

bool MakeupPlanner::has_pending_order(TimePoint now) const {
  return (is_computing_ && !is_planning_relief_ &&
          now < planned_at_ + BackupShedParameters::max_plan_age) ||
         (get_latest_order_time() < order_issued_at_ && now >= order_issued_at_ &&
          now < order_expires_at_);
}

bool MakeupPlanner::has_unexecuted_order(std::optional<TripCause> cause, TimePoint now) const {
  return std::ranges::any_of(context_.state.get_orders().trips, [&](const TripOrder& order) {
    return now < order.expires_at && cause.value_or(order.cause) == order.cause &&
           std::ranges::any_of(
               list_actuators(order.feeders, order.list_units()), [&](ActuatorId actuator) {
                 const auto trip =
                     context_.estimator.openings.find_trip_record(actuator, order.issued_at);
                 return context_.estimator.breakers.is_closed(actuator) &&
                        !context_.estimator.breakers.has_opened_since(actuator, order.issued_at) &&
                        (!trip || trip->outcome != TripOutcome::breaker_failed);
               });
  });
}

void MakeupPlanner::advance(TimePoint now) {
  infeed_meter_.advance(now);
  const std::vector<EventPointer>& events = context_.get_history().events;
  const TimePoint proposed_at = std::max(
      get_latest_order_time(), events.empty() ? TimePoint{} : events.back()->get_comparable_time());
  if (std::exchange(last_proposed_at_, proposed_at) != proposed_at) {
    commit_time_ =
        now - proposed_at < BackupShedParameters::max_commit_time ? now - proposed_at : 0us;
  }
  if (is_computing_ || !checks_.try_acquire(now) || !context_.get_history().find_newest_table()) {
    return;
  }
  if (!check_replacement(now)) {
    check_relief(now);
  }
}

bool MakeupPlanner::check_replacement(TimePoint now) {
  // A follower measures too, so that it has two scans of each silent area if it is elected.
  Shortfalls shortfalls = find_shortfalls(context_, registry_, details_cache_, infeed_meter_, now);
  double missing_mw = 0;
  double noise_mw = 0;
  for (const Shortfall& shortfall : shortfalls.items) {
    missing_mw += shortfall.missing_mw + shortfall.units.missing_mw;
    noise_mw += min_shortfall_change *
                (shortfall.demand.required_mw + sum_outputs_mw(shortfall.demand.required_units));
  }
  if (!context_.consensus.is_ready_leader || shortfalls.items.empty() ||
      has_unexecuted_order(TripCause::relief, now) ||
      (std::abs(missing_mw - planned_missing_mw_) <= noise_mw &&
       !replacement_reviews_.is_due(now))) {
    return false;
  }
  is_planning_relief_ = false;
  if (start_plan(std::bind(plan_replacement, std::placeholders::_1, std::placeholders::_2,
                           std::move(shortfalls)),
                 now)) {
    replacement_reviews_.restart(now);
    planned_missing_mw_ = missing_mw;
  }
  return true;
}

void MakeupPlanner::check_relief(TimePoint now) {
  if (!has_outage(context_, now)) {
    proposal_.reset();
    return release_deferred_load(nullptr, now);
  }
  branch_flows_.record_scans(now);
  if (!branch_flows_.has_overload_reading()) {
    proposal_.reset();
    return release_deferred_load(nullptr, now - timing::settling_time - timing::telemetry_period);
  }
  if (!relief_reviews_.is_due(now) || registry_.has_event_within(timing::event_life, now) ||
      has_unexecuted_order(std::nullopt, now)) {
    return;
  }
  ReliefNeed need = find_relief_need(context_, details_cache_, infeed_meter_,
                                     branch_flows_.list_settled_flows_mw(), now);
  if (need.overloads.empty()) {
    // One end can read an overload that the other refutes.
    if (proposal_ && now > proposal_->planned_at + get_max_value_age()) {
      proposal_.reset();
    }
    return release_deferred_load(nullptr, now - relief_window);
  }
  release_deferred_load(need.deferring_event, now);
  if (!context_.consensus.leader) {
    need.allowance.reset();
  }
  is_planning_relief_ = true;
  if (start_plan(
          std::bind(plan_relief, std::placeholders::_1, std::placeholders::_2, std::move(need)),
          now)) {
    relief_reviews_.restart(now);
  }
}

void MakeupPlanner::release_deferred_load(const EventPointer& kept_event,
                                          TimePoint detected_before) const {
  for (const EventPointer& event : list_deferring_events(context_.get_history())) {
    if (event != kept_event && event->get_comparable_time() < detected_before) {
      CommitMakeup verdict = make_verdict(*event);
      verdict.deferred_mw = 0;
      propose_verdict(std::move(verdict), get_latest_order_time());
    }
  }
}

bool MakeupPlanner::start_plan(std::function<LoopPlan(const GridModel&, const PlanInputs&)> plan,
                               TimePoint now) {
  const bool is_first_plan =
      now > std::exchange(planned_at_, now) + BackupShedParameters::max_plan_age;
  const History& history = context_.get_history();
  PlanInputs inputs{take_shed_snapshot(context_, registry_, now), history.settings.back(),
                    details_cache_.get_details(*history.find_newest_table())};
  // A leader that has just resumed measures the frequency by its next check.
  if (is_first_plan && !inputs.state.frequency_trend) {
    return false;
  }
  inputs.promised_surplus_mw = inputs.newest_details->safe_surplus_mw;
  if (const TablePointer active = history.find_active_table(now)) {
    inputs.promised_surplus_mw = std::max<double>(
        inputs.promised_surplus_mw, details_cache_.get_details(*active)->safe_surplus_mw);
  }
  planned_revision_ = inputs.settings->revision;
  previous_order_at_ = get_latest_order_time();
  min_frequency_hz_ = find_next_stage_hz(context_, now);
  is_computing_ = true;
  context_.outbox.computations.push_back(
      {ComputationKind::makeup, [&model = context_.get_model(), inputs = std::move(inputs),
                                 plan = std::move(plan)](std::size_t /*thread_count*/) {
         return ComputationResult{.kind = ComputationKind::makeup,
                                  .loop_plan = std::make_shared<LoopPlan>(plan(model, inputs))};
       }});
  return true;
}

void MakeupPlanner::handle_result(const ComputationResult& result, TimePoint now) {
  is_computing_ = false;
  if (!result.loop_plan) {
    return;
  }
  LoopPlan& plan = *result.loop_plan;
  const bool is_current = planned_revision_ == context_.get_history().settings.back()->revision &&
                          now < planned_at_ + BackupShedParameters::max_plan_age;
  if (is_current && is_planning_relief_) {
    proposal_ = plan.proposal ? std::make_shared<const ReliefProposal>(*plan.proposal) : nullptr;
  }
  if (!context_.consensus.is_ready_leader) {
    return;
  }
  if (!is_current || !plan.verdicts.empty() || !plan.action.order.is_empty()) {
    (is_planning_relief_ ? relief_reviews_ : replacement_reviews_).reset();
  }
  if (is_current) {
    propose_action(std::move(plan.action), std::move(plan.verdicts), now);
  }
}

void MakeupPlanner::propose_verdict(CommitMakeup verdict, TimePoint previous_order_at) const {
  verdict.previous_order_at = previous_order_at;
  context_.outbox.proposals.emplace_back(std::move(verdict));
}

void MakeupPlanner::propose_action(LoopAction action, std::vector<CommitMakeup> verdicts,
                                   TimePoint now) {
  for (const CommitMakeup& verdict : verdicts) {
    propose_verdict(verdict, previous_order_at_);
  }
  TripOrder& order = action.order;
  if (order.is_empty()) {
    return;
  }
  const bool is_commit_time_recent =
      now < last_proposed_at_ + 2 * BackupShedParameters::max_commit_time;
  order_issued_at_ = order.issued_at = now;
  order_expires_at_ = order.expires_at =
      now + timing::scale_to_network(BackupShedParameters::order_life) +
      (is_commit_time_recent ? std::max(commit_time_, 0us) : 0us);
  if (order.cause == TripCause::manual) {
    return propose_verdict({.order = std::move(order)}, previous_order_at_);
  }
  order.min_frequency_hz = min_frequency_hz_;
  const History& history = context_.get_history();
  if (history.format_level >= FormatLevel::level_1) {
    context_.outbox.proposals.emplace_back(CommitLoopAction{std::move(action), previous_order_at_});
    return;
  }
  // At level_0 every order is a make-up of an event.
  const auto episodes = history.get_episodes(1);
  const EventPointer event = order.replaced_event ? history.find_event(*order.replaced_event)
                             : episodes.empty()   ? nullptr
                                                  : episodes.back().back();
  if (event) {
    const bool has_verdict =
        !verdicts.empty() && verdicts.back().order.event->id == event->record.id;
    CommitMakeup command = has_verdict ? verdicts.back() : make_verdict(*event);
    command.order = std::move(order);
    command.order.cause = TripCause::makeup;
    command.order.event = event->record;
    command.order.replaced_event.reset();
    propose_verdict(std::move(command), previous_order_at_);
  }
}

void MakeupPlanner::add_alarms(std::vector<Alarm>& alarms) const {
  if (!proposal_) {
    return;
  }
  std::vector<ElementId> branches;
  for (const MeasuredOverload& overload : proposal_->overloads) {
    branches.push_back({ElementKind::branch, overload.branch});
  }
  const float max_percent =
      std::ranges::max(proposal_->overloads, {}, &MeasuredOverload::loading_percent)
          .loading_percent;
  add_alarm(alarms, alarm_names::overload_unrelieved, "",
            fmt::format("{} at up to {:.0f}%; {}", list_first_names(context_.get_model(), branches),
                        max_percent,
                        proposal_->feeders.empty()
                            ? "no available feeder gives relief"
                            : fmt::format("a shed of {:.0f} MW is proposed", proposal_->load_mw)),
            branches);
}

}  // namespace ras
