// The relief loop: the overloads, and how much may still be shed against them.

#include "controller/backup_shed/relief_loop.hpp"

#include <ranges>

#include "controller/backup_shed/backup_shed_parameters.hpp"
#include "controller/backup_shed/shed_demand.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"
#include "grid/trippable_units.hpp"
#include "scheme/protocol/balance_step.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// The scheme may shed 5% more than the entry. The rest is left for load drift until the trip.
constexpr double max_entry_multiple = 1.048;
/// Of its power before a partial loss: a supply that delivers this has recovered.
constexpr double min_recovered_share = 0.95;

struct RecentLoss {
  ContingencyId contingency = 0;
  TimePoint time{};
  /// Null for an opening that no detector has reported.
  EventPointer event;
  bool has_returned = false;
};

/// Those of armed contingencies, oldest first.
std::vector<RecentLoss> list_recent_losses(const EstimateContext& context, TimePoint now) {
  const History& history = context.get_history();
  TimePoint since = now - BackupShedParameters::allowance_life;
  for (const EventPointer& event : list_deferring_events(history)) {
    since = std::clamp(event->entry.table.snapshot_time, now - relief_window, since);
  }
  std::vector<RecentLoss> losses;
  const GridModel& model = context.get_model();
  // By contingency: an opening is a further loss only if the element carried power from then on.
  std::vector<TimePoint> known_until(model.contingencies.size(), since);
  const auto add_known_opening = [&](ContingencyId id, TimePoint until) {
    known_until[id] = std::max(known_until[id], until);
  };
  // A commanded unit's entry has counted its opening.
  for (const auto& [unit, trip] : context.estimator.openings.list_tripped_units()) {
    if (const auto monitor = find_monitoring_contingency(model, unit)) {
      add_known_opening(*monitor, no_deadline);
    }
  }
  const ElementEstimator& elements = context.estimator.elements;
  std::set<ContingencyId> opened_later;
  for (const EventPointer& event : history.events | std::views::reverse) {
    if (event->get_comparable_time() < since) {
      break;
    }
    const EventRecord& record = event->record;
    if (record.id.is_test || event->is_unverified) {
      continue;
    }
    if (record.commanded_by) {
      add_known_opening(record.id.contingency,
                        record.detected_at + BackupShedParameters::max_meter_decay);
    } else if (!is_surplus_step(record)) {
      // An element that is out again has had another loss. After a restart only the history shows
      // that.
      const bool has_returned =
          (get_step_kind(record) == StepKind::opening &&
           (!opened_later.insert(record.id.contingency).second ||
            elements.get_last_powered_time(record.id.contingency) >
                record.detected_at + BackupShedParameters::max_meter_decay)) ||
          elements.estimate_loss(record, now) == ElementState::returned;
      losses.push_back({record.id.contingency, record.detected_at, event, has_returned});
      add_known_opening(record.id.contingency,
                        has_returned ? record.detected_at + timing::event_life : no_deadline);
    }
  }
  for (ContingencyId id = 0; id < context.get_model().contingencies.size(); ++id) {
    // Power refutes an open contact.
    if (const TimePoint powered_at = elements.get_last_powered_time(id);
        elements.is_measured_open(id) && powered_at >= known_until[id] &&
        powered_at < now - get_max_telemetry_gap()) {
      losses.push_back({id, powered_at});
    }
  }
  std::erase_if(losses, [&](const RecentLoss& loss) {
    return history.settings.back()->settings.modes[loss.contingency] != ContingencyMode::armed;
  });
  std::ranges::stable_sort(losses, {}, &RecentLoss::time);
  return losses;
}

/// Null unless a version was within its life at the loss, and the scheme may shed for it.
TablePointer find_bounding_table(const History& history, const RecentLoss& loss) {
  if (history.is_monitor_only() ||
      (loss.event ? loss.event->is_monitor_only : history.was_monitor_only(loss.time))) {
    return nullptr;
  }
  if (loss.event && loss.event->entry.table.version != default_version) {
    return history.find_table(loss.event->entry.table);
  }
  TablePointer table = history.find_active_table(loss.time);
  return table && is_within_life(table->image.id, loss.time) ? table : nullptr;
}

/// Whether the feeder's position is still that from before a gap in its substation's telemetry, and
/// the gap ended after the time. The feeder can then have opened for an event that was missed too.
bool is_position_outdated(const EstimateContext& context, FeederId feeder, TimePoint since,
                          TimePoint now) {
  const TimePoint resumed_at = context.estimator.nodes.get_resumption_time(
      context.get_model().get_feeder_substation(feeder));
  return resumed_at > since && now < resumed_at + get_max_value_age() &&
         context.estimator.breakers.is_closed(feeder) &&
         context.estimator.breakers.get_position_time(feeder) < resumed_at - timing::arrival_bound;
}

/// What the scheme can have shed since the time. Sets used_feeders. A silent target counts unless
/// its area's balance shows it connected, and a loop's own order until it is shown to have failed.
double sum_shed_mw(const EstimateContext& context, const InfeedMeter& infeed_meter,
                   std::span<const RecentLoss> losses, TimePoint since, ReliefAllowance& allowance,
                   TimePoint now) {
  std::set<FeederId> silent_targets;
  for (const RecentLoss& loss : losses) {
    if (loss.event && loss.time >= since) {
      std::ranges::copy_if(
          loss.event->entry.feeders, std::inserter(silent_targets, silent_targets.end()),
          [&](FeederId feeder) {
            const BreakerPositions& breakers = context.estimator.breakers;
            return breakers.is_closed(feeder) &&
                   !breakers.is_shown_closed(feeder, loss.time + timing::shed_delay);
          });
    }
  }
  std::set<FeederId> unrefuted_feeders;
  for (const TripOrder& order : context.state.get_orders().trips) {
    for (const FeederId feeder : order.feeders) {
      if (order.issued_at >= since && allowance.used_feeders.insert(feeder).second &&
          order.cause != TripCause::manual &&
          !context.estimator.breakers.is_shown_closed(feeder, order.expires_at)) {
        unrefuted_feeders.insert(feeder);
      }
    }
  }
  double shed_mw = 0;
  for (FeederId feeder = 0; feeder < context.get_model().feeders.size(); ++feeder) {
    const double table_mw = get_total_mw(*allowance.details, {&feeder, 1});
    const auto opening =
        context.estimator.openings.find_opening_since(feeder, since, now, table_mw);
    // A controller that has restarted has only the record of a feeder that has closed again.
    const auto trip = context.estimator.openings.find_trip_record(feeder, since);
    if (opening || (trip && trip->outcome == TripOutcome::tripped)) {
      allowance.used_feeders.insert(feeder);
      const TripCause cause = opening ? opening->cause.value_or(TripCause::table) : trip->cause;
      if (cause != TripCause::manual && !is_frequency_cause(cause)) {
        shed_mw += std::max<double>(table_mw, opening ? opening->removed.upper_mw : trip->load_mw);
      }
    } else if (unrefuted_feeders.contains(feeder) ||
               is_position_outdated(context, feeder, since, now)) {
      shed_mw += table_mw;
    } else if (silent_targets.contains(feeder)) {
      shed_mw += table_mw * (1 - infeed_meter.get_connected_share(feeder, since));
    }
  }
  return shed_mw;
}

ReliefAllowance compute_allowance(const EstimateContext& context, const StoredTable& stored,
                                  std::span<const RecentLoss> losses, DetailsCache& details_cache,
                                  const InfeedMeter& infeed_meter, TimePoint now) {
  const TableId& id = stored.image.id;
  ReliefAllowance allowance{id.version, details_cache.get_details(stored)};
  std::vector<FeederId> withheld_feeders;
  for (const RecentLoss& loss : losses) {
    if (loss.time >= id.snapshot_time &&
        std::ranges::count(allowance.contingencies, loss.contingency) == 0) {
      allowance.contingencies.push_back(loss.contingency);
    }
    if (loss.event && loss.event->entry.table == id) {
      withheld_feeders = loss.event->entry.withheld_feeders;
    }
  }
  const auto decoded = context.state.get_decoded_tables().get_table(stored);
  withheld_feeders = unite_feeders(withheld_feeders,
                                   list_withheld_feeders(decoded->table, allowance.contingencies));
  const double entry_mw = get_total_mw(
      *allowance.details,
      unite_feeders(get_entry(decoded->table, allowance.contingencies), withheld_feeders));
  const Settings& settings = context.get_history().settings.back()->settings;
  double caps_mw = 0;
  for (const ContingencyId contingency : allowance.contingencies) {
    caps_mw += get_contingency_cap_mw(settings, contingency);
  }
  const double bound_mw = settings.allows_relief_beyond_entry
                              ? caps_mw
                              : std::min(caps_mw, max_entry_multiple * entry_mw);
  const double shed_mw =
      sum_shed_mw(context, infeed_meter, losses, id.snapshot_time, allowance, now);
  allowance.remaining_mw = bound_mw - shed_mw;
  allowance.budgeted_mw =
      max_entry_multiple * (entry_mw - get_total_mw(*allowance.details, withheld_feeders)) -
      shed_mw;
  return allowance;
}

/// Telemetry can no longer show a return once the controller has restarted and the element is
/// silent or unloaded. The table of the latest loss has the power that it measured.
void mark_measured_returns(const History& history, DetailsCache& details_cache,
                           std::span<RecentLoss> losses) {
  const TablePointer table = losses.empty() ? nullptr : find_bounding_table(history, losses.back());
  for (RecentLoss& loss : losses) {
    if (!table || loss.has_returned || !loss.event ||
        table->image.id.snapshot_time <= loss.time + BackupShedParameters::max_meter_decay) {
      continue;
    }
    const auto details = details_cache.get_details(*table);
    const double lost_mw = std::abs(loss.event->record.power_kw.value_or(0) / 1000.0);
    // A detector reports no recovery from a brief partial loss.
    const double min_share = get_step_kind(loss.event->record) == StepKind::opening
                                 ? EstimatorParameters::max_idle_share
                                 : min_recovered_share;
    loss.has_returned =
        lost_mw > 0 && loss.contingency < details->contingencies.size() &&
        std::abs(details->contingencies[loss.contingency].flow_mw) > min_share * lost_mw;
  }
}

}  // namespace

bool has_outage(const EstimateContext& context, TimePoint now) {
  for (ContingencyId id = 0; id < context.get_model().contingencies.size(); ++id) {
    if (context.estimator.elements.is_measured_open(id)) {
      return true;
    }
  }
  return !std::ranges::all_of(list_recent_losses(context, now), &RecentLoss::has_returned);
}

ReliefNeed find_relief_need(const EstimateContext& context, DetailsCache& details_cache,
                            const InfeedMeter& infeed_meter, std::vector<double> flows_mw,
                            TimePoint now) {
  ReliefNeed need{std::move(flows_mw)};
  for (std::uint32_t branch = 0; branch < need.flows_mw.size(); ++branch) {
    const double rating_mw = context.get_model().branches[branch].emergency_rating_mw;
    if (rating_mw > 0 && need.flows_mw[branch] > rating_mw) {
      need.overloads.push_back(
          {branch, static_cast<float>(100 * need.flows_mw[branch] / rating_mw)});
    }
  }
  if (need.overloads.empty()) {
    return need;
  }
  std::vector<RecentLoss> losses = list_recent_losses(context, now);
  mark_measured_returns(context.get_history(), details_cache, losses);
  std::set<TableId> bounding_tables;
  for (const RecentLoss& loss : losses) {
    const TablePointer table = find_bounding_table(context.get_history(), loss);
    if (loss.has_returned || !table || !bounding_tables.insert(table->image.id).second) {
      continue;
    }
    ReliefAllowance allowance =
        compute_allowance(context, *table, losses, details_cache, infeed_meter, now);
    if (!need.allowance) {
      need.earliest_details = allowance.details;
    }
    if (!need.allowance || allowance.remaining_mw > need.allowance->remaining_mw) {
      need.allowance = std::move(allowance);
    }
  }
  // The latest episode that has withheld relief, or else the latest.
  const auto deferring = std::ranges::max_element(losses, {}, [](const RecentLoss& loss) {
    return std::tuple(loss.event != nullptr, loss.event && loss.event->entry.withheld_mw > 0,
                      loss.time);
  });
  if (deferring != losses.end() && deferring->event) {
    need.deferring_event = context.get_history().find_episode(deferring->event->record.id).back();
  }
  return need;
}

}  // namespace ras
