#include "controller/backup_shed/makeup_planner.hpp"

#include <ranges>

#include "arming/optimization/makeup.hpp"
#include "controller/backup_shed/makeup_delay.hpp"
#include "controller/backup_shed/shed_account.hpp"
#include "controller/backup_shed/shed_state.hpp"
#include "controller/backup_shed/uncommanded_shed.hpp"
#include "controller/state/feeder_set.hpp"
#include "controller/state/prefix_entry.hpp"
#include "scheme/protocol/handover.hpp"

namespace ras {
namespace {

constexpr Duration order_life = 1500ms;
constexpr Duration max_commit_time = 6s;
/// After a longer pause the evidence of a plan is out of date.
constexpr Duration max_plan_age = 1s;

/// An operator asks for an amount on top of whatever else opens, so only episodes count it.
void count_uncommanded_shed(const ControllerContext& context, std::span<const ShedDemand> demands,
                            MakeupInputs& inputs, TimePoint now) {
  auto episodes = inputs.shortfalls | std::views::filter([](const Shortfall& shortfall) {
                    return !shortfall.demand.action;
                  });
  if (episodes.empty()) {
    return;
  }
  UncommandedShed shed(context, demands, *episodes.front().details, inputs.connected_mw,
                       episodes.front().demand.started_at, now);
  inputs.min_frequency_hz = shed.get_next_stage_hz();
  for (const Shortfall& shortfall : episodes) {
    shed.add_surplus(-shortfall.missing_mw, shortfall.demand.last_command_at);
  }
  for (Shortfall& shortfall : episodes) {
    shortfall.uncommanded_mw =
        shed.take_mw(shortfall.missing_mw, shortfall.demand.table->image.id.snapshot_time);
    shortfall.missing_mw -= shortfall.uncommanded_mw;
  }
}

double sum_reclosed_mw(const ControllerContext& context, const ShedDemand& demand,
                       const TableDetails& details) {
  double reclosed_mw = 0;
  for (FeederId feeder = 0; feeder < context.model.feeders.size(); ++feeder) {
    const PointRecord& point = context.get_feeder_point(feeder);
    if (point.is_closed && point.reclosed_at > demand.table->image.id.snapshot_time &&
        point.reclosed_at < demand.episode.back()->record.detected_at + timing::event_life &&
        get_total_mw(details, {&feeder, 1}) == 0) {
      reclosed_mw += std::max(point.value, 0.0F);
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
  ShedAccount account = compute_shed_account(context_, demand, demands, *details, now);
  if (account.is_being_restored) {
    return release_deferred_load(demand);
  }
  const auto openings =
      list_missed_event_openings(context_, registry_, demand, account.failed_feeders);
  account.failed_feeders = subtract_feeders(account.failed_feeders, openings);
  account.pending_feeders = unite_feeders(account.pending_feeders, openings);
  auto shares = infeed_meter_.measure_connected_shares(demand, account.unknown_feeders, now);
  for (const FeederId feeder : account.failed_feeders) {
    const PointRecord& point = context_.get_feeder_point(feeder);
    inputs.connected_mw[feeder] = std::ranges::binary_search(account.false_contact_feeders, feeder)
                                      ? point.open_value
                                      : point.value;
  }
  double missing_mw = demand.required_mw - demand.carried_surplus_mw - account.opened_mw;
  for (const FeederId feeder : unite_feeders(account.pending_feeders, account.unknown_feeders)) {
    const double share = shares[feeder];
    const double load_mw = get_total_mw(*details, {&feeder, 1});
    inputs.connected_mw[feeder] = share * load_mw;
    missing_mw -= (1 - share) * load_mw;
    if (share == 1) {
      account.failed_feeders.push_back(feeder);
    }
  }
  std::ranges::sort(account.failed_feeders);
  if (demand.is_relief_only) {
    missing_mw = std::min(missing_mw, 0.0);
  }
  inputs.shortfalls.push_back({demand, details, missing_mw, std::move(account.failed_feeders)});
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
  const bool are_flows_steady = are_flows_settled(context_, now);
  for (Shortfall& shortfall : inputs.shortfalls) {
    // While breakers move, a mix of old and new positions can show an overload that is none.
    if (are_flows_steady && !shortfall.demand.action && !shortfall.demand.is_relief_only) {
      shortfall.reclosed_mw = sum_reclosed_mw(context_, shortfall.demand, *shortfall.details);
    }
  }
  std::erase_if(inputs.shortfalls, [&](const Shortfall& shortfall) {
    return is_settled(shortfall, are_flows_steady);
  });
  const bool has_reclose = !inputs.shortfalls.empty() && has_unsettled_reclose(context_, now);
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
