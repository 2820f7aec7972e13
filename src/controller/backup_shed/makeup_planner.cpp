#include "controller/backup_shed/makeup_planner.hpp"

#include <ranges>

#include "arming/optimization/makeup.hpp"
#include "controller/backup_shed/makeup_delay.hpp"
#include "controller/backup_shed/shed_account.hpp"
#include "controller/backup_shed/shed_state.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"
#include "controller/state/prefix_entry.hpp"
#include "scheme/protocol/handover.hpp"

namespace ras {
namespace {

constexpr Duration order_life = 1500ms;
constexpr Duration max_commit_time = 6s;
/// After a longer pause the evidence of a plan is out of date.
constexpr Duration max_plan_age = 1s;

/// The first under-frequency stage that the frequency is still above; 0 if none.
float find_next_stage_hz(const ControllerContext& context, TimePoint now) {
  const FrequencyModel& frequency = context.model.frequency;
  float next_stage_hz = 0;
  for (const double stage_hz : frequency.underfrequency_stages_hz) {
    if (!context.telemetry.get_frequency_meter().find_time_below(
            frequency, stage_hz, now - get_max_telemetry_gap(), now + timing::round_trip)) {
      next_stage_hz = std::max(next_stage_hz, static_cast<float>(stage_hz));
    }
  }
  return next_stage_hz;
}

/// Credits each MW that has opened on no demand's command, or beyond an episode's entry, to one
/// episode. An operator asks for an amount on top of whatever else opens.
void count_uncommanded_shed(const ControllerContext& context, std::span<const ShedDemand> demands,
                            MakeupInputs& inputs, TimePoint now) {
  auto episodes = inputs.shortfalls | std::views::filter([](const Shortfall& shortfall) {
                    return !shortfall.demand.action;
                  });
  if (episodes.empty()) {
    return;
  }
  inputs.min_frequency_hz = find_next_stage_hz(context, now);
  std::multimap<TimePoint, double> credits_mw;
  for (const Opening& opening : context.estimator.openings.list_uncommanded_openings(
           list_commanded_sheds(demands), *episodes.front().details,
           episodes.front().demand.started_at, now)) {
    // A target is counted as shed already, but for its connected load.
    const auto connected = inputs.connected_mw.find(opening.feeder);
    const bool is_target = !opening.has_opened() && connected != inputs.connected_mw.end();
    credits_mw.emplace(opening.opened_at, is_target ? connected->second : opening.removed.upper_mw);
  }
  for (const Shortfall& shortfall : episodes) {
    credits_mw.emplace(shortfall.demand.last_command_at, -shortfall.missing_mw);
  }
  for (Shortfall& shortfall : episodes) {
    for (auto& [time, credit_mw] : credits_mw) {
      const double share_mw = time < shortfall.demand.table->image.id.snapshot_time
                                  ? 0
                                  : std::max(0.0, std::min(credit_mw, shortfall.missing_mw));
      credit_mw -= share_mw;
      shortfall.missing_mw -= share_mw;
      shortfall.uncommanded_mw += share_mw;
    }
  }
}

double sum_reclosed_mw(const ControllerContext& context, const ShedDemand& demand,
                       const TableDetails& details) {
  double reclosed_mw = 0;
  for (FeederId feeder = 0; feeder < context.model.feeders.size(); ++feeder) {
    const TimePoint reclosed_at = context.estimator.breakers.get_reclose_time(feeder);
    if (reclosed_at > demand.table->image.id.snapshot_time &&
        reclosed_at < demand.episode.back()->record.detected_at + timing::event_life &&
        get_total_mw(details, {&feeder, 1}) == 0) {
      reclosed_mw += std::max(context.estimator.breakers.get_load_mw(feeder), 0.0F);
    }
  }
  return reclosed_mw;
}

/// Whether the shortfall needs no plan.
bool is_settled(const Shortfall& shortfall, bool are_flows_steady) {
  if (shortfall.demand.action) {
    return shortfall.missing_mw <= max_shed_error * shortfall.demand.required_mw;
  }
  const StoredEvent& latest = *shortfall.demand.episode.back();
  return !is_short(shortfall) && shortfall.reclosed_mw == 0 &&
         (is_verified(shortfall) || !are_flows_steady) &&
         latest.entry.withheld_mw + latest.deferred_mw == 0 && latest.is_makeup_sufficient;
}

}  // namespace

TimePoint MakeupPlanner::get_latest_order_time() const {
  const std::vector<TripOrder>& orders = context_.state.get_orders().trips;
  return orders.empty() ? TimePoint{} : orders.back().issued_at;
}

bool MakeupPlanner::has_pending_order(TimePoint now) const {
  return (is_computing_ && now < planned_at_ + max_plan_age) ||
         (get_latest_order_time() < order_issued_at_ && now >= order_issued_at_ &&
          now < order_expires_at_);
}

void MakeupPlanner::release_deferred_load(const ShedDemand& demand) const {
  if (demand.has_deferred_load()) {
    const StoredEvent& latest = *demand.episode.back();
    context_.outbox.proposals.emplace_back(
        CommitMakeup{.order = {.event = latest.record},
                     .is_sufficient = latest.is_makeup_sufficient,
                     .previous_order_at = get_latest_order_time()});
  }
}

void MakeupPlanner::measure_shortfall(const ShedDemand& demand, std::span<const ShedDemand> demands,
                                      MakeupInputs& inputs, TimePoint now) {
  const auto details = details_cache_.get_details(*demand.table);
  const ShedAccount account = compute_shed_account(context_, demand, demands, *details, now);
  if (account.is_being_restored) {
    return release_deferred_load(demand);
  }
  const std::vector<FeederId> missed_openings =
      list_missed_event_openings(context_, registry_, demand, account.failed_feeders);
  auto shares = infeed_meter_.measure_connected_shares(
      demand, account.unknown_feeders, !demand.is_relief_only && !demand.has_deferred_load(), now);
  double missing_mw = demand.required_mw - demand.carried_surplus_mw - account.opened_mw;
  std::vector<FeederId> failed_feeders;
  for (const Opening& opening : account.openings) {
    const FeederId feeder = opening.feeder;
    if (opening.has_failed() && !std::ranges::binary_search(missed_openings, feeder)) {
      inputs.connected_mw[feeder] = opening.connected_mw;
      failed_feeders.push_back(feeder);
    } else if (!opening.has_opened()) {
      const double load_mw = get_total_mw(*details, {&feeder, 1});
      inputs.connected_mw[feeder] = shares[feeder] * load_mw;
      missing_mw -= (1 - shares[feeder]) * load_mw;
      if (shares[feeder] == 1) {
        failed_feeders.push_back(feeder);
      }
    }
  }
  if (demand.is_relief_only) {
    missing_mw = std::min(missing_mw, 0.0);
  }
  inputs.shortfalls.push_back({demand, details, missing_mw, std::move(failed_feeders)});
}

void MakeupPlanner::advance(TimePoint now) {
  infeed_meter_.advance(now);
  const std::vector<EventPointer>& events = context_.get_history().events;
  const TimePoint proposed_at = std::max(
      get_latest_order_time(), events.empty() ? TimePoint{} : events.back()->get_comparable_time());
  if (std::exchange(last_proposed_at_, proposed_at) != proposed_at) {
    commit_time_ = now - proposed_at < max_commit_time ? now - proposed_at : 0us;
  }
  if (!context_.consensus.is_ready_leader || is_computing_ || !checks_.try_acquire(now)) {
    return;
  }
  infeed_meter_.start_check();
  const std::vector<ShedDemand> demands = list_shed_demands(context_, now);
  MakeupInputs inputs;
  for (const ShedDemand& demand : demands) {
    if (now >= demand.ends_at || !demand.table) {
      release_deferred_load(demand);
    } else if (now >= demand.started_at + timing::event_life) {
      measure_shortfall(demand, demands, inputs, now);
    }
  }
  count_uncommanded_shed(context_, demands, inputs, now);
  const bool are_flows_steady = context_.estimator.breakers.are_flows_settled(now);
  for (Shortfall& shortfall : inputs.shortfalls) {
    // While breakers move, a mix of old and new positions can show an overload that is none.
    if (are_flows_steady && !shortfall.demand.action && !shortfall.demand.is_relief_only) {
      shortfall.reclosed_mw = sum_reclosed_mw(context_, shortfall.demand, *shortfall.details);
    }
  }
  std::erase_if(inputs.shortfalls, [&](const Shortfall& shortfall) {
    return is_settled(shortfall, are_flows_steady);
  });
  const bool has_reclose =
      !inputs.shortfalls.empty() && context_.estimator.breakers.has_unsettled_reclose(now);
  std::erase_if(inputs.shortfalls, [&](const Shortfall& shortfall) {
    return (has_reclose && !shortfall.demand.action) ||
           has_live_overtaking_event(registry_, shortfall.demand, now);
  });
  // A committed amount comes before withheld relief.
  std::ranges::stable_partition(inputs.shortfalls, [](const Shortfall& shortfall) {
    return shortfall.demand.action || (is_short(shortfall) && shortfall.missing_mw > 0);
  });
  double missing_mw = 0;
  for (const Shortfall& shortfall : inputs.shortfalls) {
    missing_mw += shortfall.missing_mw;
  }
  if (inputs.shortfalls.empty() || (missing_mw == planned_missing_mw_ && !reviews_.is_due(now))) {
    return;
  }
  reviews_.restart(now);
  planned_missing_mw_ = missing_mw;
  start_plan(std::move(inputs), now);
}

void MakeupPlanner::start_plan(MakeupInputs inputs, TimePoint now) {
  const bool is_first_plan = now > std::exchange(planned_at_, now) + max_plan_age;
  inputs.state = take_shed_snapshot(context_, registry_, now);
  // A leader that has just resumed measures the frequency by its next check.
  if (is_first_plan && !inputs.state.frequency_trend) {
    return reviews_.reset();
  }
  const History& history = context_.get_history();
  inputs.settings = history.settings.back();
  planned_revision_ = inputs.settings->revision;
  inputs.newest_details = details_cache_.get_details(*history.find_newest_table());
  inputs.promised_surplus_mw = inputs.newest_details->safe_surplus_mw;
  if (const TablePointer active = history.find_active_table(now)) {
    inputs.promised_surplus_mw = std::max<double>(
        inputs.promised_surplus_mw, details_cache_.get_details(*active)->safe_surplus_mw);
  }
  for (Shortfall& shortfall : inputs.shortfalls) {
    if (!shortfall.demand.action) {
      shortfall.top_up_feeders =
          list_next_top_up(registry_.get_log(), shortfall.demand.episode.back()->record.detected_at,
                           history.find_newest_table()->image.id,
                           make_table_finder(history, context_.state.get_decoded_tables()));
    }
  }
  is_computing_ = true;
  context_.outbox.computations.push_back(
      {ComputationKind::makeup,
       [&model = context_.model, inputs = std::move(inputs),
        previous_order_at = get_latest_order_time()](std::size_t /*thread_count*/) {
         ComputationResult result{ComputationKind::makeup};
         if (std::optional<CommitMakeup> command = plan_makeup(model, inputs)) {
           command->previous_order_at = previous_order_at;
           result.command = std::move(*command);
         }
         return result;
       }});
}

void MakeupPlanner::handle_result(ComputationResult result, TimePoint now) {
  is_computing_ = false;
  if (planned_revision_ != context_.get_history().settings.back()->revision) {
    return reviews_.reset();
  }
  if (result.command && now < planned_at_ + max_plan_age) {
    TripOrder& order = std::get<CommitMakeup>(*result.command).order;
    const bool is_commit_time_recent = now < last_proposed_at_ + 2 * max_commit_time;
    order.issued_at = now;
    order.expires_at = now + timing::scale_to_network(order_life) +
                       (is_commit_time_recent ? std::max(commit_time_, 0us) : 0us);
    if (!order.feeders.empty()) {
      order_issued_at_ = order.issued_at;
      order_expires_at_ = order.expires_at;
    }
    context_.outbox.proposals.push_back(std::move(*result.command));
    reviews_.reset();
  }
}

}  // namespace ras
