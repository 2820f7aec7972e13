#include "controller/backup_shed/shed_account.hpp"

#include <cmath>
#include <ranges>

#include "controller/backup_shed/false_contacts.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Nothing screens the load in a confirmation, so it counts only within this share of the table's.
constexpr double max_load_change = 0.3;
/// While its element is seen to be out, nobody restores a shed sooner.
constexpr Duration min_restoration_time = 2s;
/// Half of the rise at which the over-frequency reclose can start.
constexpr double max_replacement_frequency_pu = 1.0055;

/// The feeder's load before it opened.
double find_shed_mw(const PointRecord& point, const FeederCommand& command, double table_mw,
                    TimePoint now) {
  if (has_opened_since(point, command.issued_at) && point.value_before_opening) {
    if (command.confirmation) {
      return select_opened_mw(*point.value_before_opening, command.confirmation->load_mw, table_mw);
    }
    // Until the confirmation is due, a low last sample is no evidence of a short shed.
    return now < point.opened_at + timing::settling_time
               ? std::max<double>(*point.value_before_opening, table_mw)
               : *point.value_before_opening;
  }
  const bool is_confirmed =
      command.confirmation &&
      std::abs(command.confirmation->load_mw - table_mw) <= max_load_change * table_mw;
  return is_confirmed ? command.confirmation->load_mw : table_mw;
}

bool is_shown_failed(const ControllerContext& context, FeederId feeder,
                     const FeederCommand& command) {
  const Duration opening_timeout = 2 * timing::breaker_time;
  const PointRecord& point = context.get_feeder_point(feeder);
  if (!point.is_closed) {
    // A change of position is sent at once, so a substation that is heard has reported it.
    return context.telemetry.get_last_updated(point.substation) >= command.expires_at;
  }
  // A confirmed failure may only mean that the station LAN is slow, so a measurement must agree.
  const TimePoint commanded_at = command.has_outcome(TripOutcome::breaker_failed)
                                     ? command.confirmation->commanded_at
                                     : command.expires_at;
  return context.is_shown_closed(feeder, commanded_at + opening_timeout);
}

/// Whether an opening at the end of the command's life would have been reported by now.
bool is_result_due(const ControllerContext& context, FeederId feeder, const FeederCommand& command,
                   TimePoint now) {
  const TimePoint opened_by = command.expires_at + timing::breaker_time;
  return now >= opened_by + timing::get_settings().max_delay ||
         context.is_shown_closed(feeder, opened_by);
}

/// Whether the bay's own recloser has undone the trip. At a high frequency, the substation has.
/// A close that comes with the return of a lost element is a restoration.
bool is_reclosed_automatically(const ControllerContext& context, const ShedDemand& demand,
                               const PointRecord& point, const FeederCommand& command) {
  return demand.outage_measured_at > point.reclosed_at + timing::trip_deadline &&
         !demand.has_telemetry_gap && point.is_closed && point.opened_at >= command.issued_at &&
         point.reclosed_at <= command.issued_at + min_restoration_time &&
         context.telemetry.find_point({PointKind::frequency, point.substation})->value <
             max_replacement_frequency_pu * context.model.frequency.nominal_hz;
}

bool is_frequency_low(const ControllerContext& context, SubstationId substation) {
  const PointRecord& meter = *context.telemetry.find_point({PointKind::frequency, substation});
  return !meter.fault && meter.value < context.model.frequency.nominal_hz - min_deficit_drop_hz;
}

/// Whether a breaker has closed again at a time that a crew or an operator can have chosen.
bool is_restored(const ControllerContext& context, const ShedDemand& demand, FeederId feeder,
                 const FeederCommand& command) {
  const TimePoint reclosed_at = context.get_feeder_point(feeder).reclosed_at;
  if (reclosed_at > command.expires_at) {
    return demand.has_telemetry_gap || demand.action ||
           reclosed_at > command.issued_at + min_restoration_time;
  }
  return command.has_outcome(TripOutcome::tripped) &&
         context.is_shown_closed(feeder, command.expires_at);
}

}  // namespace

double select_opened_mw(double last_sample_mw, double confirmed_mw, double table_mw) {
  return confirmed_mw <= (1 + max_load_change) * table_mw ? std::max(last_sample_mw, confirmed_mw)
                                                          : last_sample_mw;
}

ShedAccount compute_shed_account(const ControllerContext& context, const ShedDemand& demand,
                                 std::span<const ShedDemand> others, const TableDetails& details,
                                 TimePoint now) {
  ShedAccount account;
  const auto commanded = std::views::keys(demand.commands);
  const std::vector<FeederId> false_contacts =
      find_false_open_contacts(context, {commanded.begin(), commanded.end()});
  std::size_t restored_count = 0;
  for (const auto& [feeder, command] : demand.commands) {
    const PointRecord& point = context.get_feeder_point(feeder);
    const auto has_tripped_it = [&](const ShedDemand& other) {
      const FeederCommand* const found = other.find_command(feeder, point, demand.started_at);
      return found != nullptr && found->has_outcome(TripOutcome::tripped);
    };
    const bool has_opened = has_opened_since(point, command.issued_at);
    // An opening after the command's expiry counts for its own demand, or as UncommandedShed.
    const bool was_surplus = is_reclosed_on_overfrequency(context, feeder, command.issued_at) &&
                             (point.is_closed || point.reclosed_at >= command.expires_at) &&
                             !demand.has_telemetry_gap && demand.has_lost_supply(context.model);
    // It counts as shed only until that surplus has gone.
    if (was_surplus && is_frequency_low(context, point.substation)) {
      continue;
    }
    if (!was_surplus && is_reclosed_automatically(context, demand, point, command)) {
      (now < command.expires_at ? account.pending_feeders : account.failed_feeders)
          .push_back(feeder);
      continue;
    }
    restored_count += !was_surplus && is_restored(context, demand, feeder, command) ? 1 : 0;
    // After a gap, a position is evidence only once the rest of the state has been reported too.
    const TimePoint resumed_at = context.get_resumption_time(point.substation);
    const bool is_catching_up =
        resumed_at > command.issued_at + (demand.has_telemetry_gap ? 0s : min_restoration_time) &&
        now < resumed_at + timing::telemetry_period;
    if (has_opened && std::ranges::binary_search(false_contacts, feeder)) {
      account.false_contact_feeders.push_back(feeder);
      account.failed_feeders.push_back(feeder);
      continue;
    }
    if (command.has_outcome(TripOutcome::tripped) ||
        (has_opened && std::ranges::none_of(others, has_tripped_it))) {
      account.opened_feeders.push_back(feeder);
      account.opened_mw += find_shed_mw(point, command, get_total_mw(details, {&feeder, 1}), now);
    } else if (is_catching_up || now < command.expires_at ||
               (command.has_outcome(TripOutcome::breaker_failed) &&
                !is_result_due(context, feeder, command, now))) {
      account.pending_feeders.push_back(feeder);
    } else if (is_shown_failed(context, feeder, command)) {
      account.failed_feeders.push_back(feeder);
    } else {
      account.unknown_feeders.push_back(feeder);
    }
  }
  // After a gap, the first reclose that is seen can precede the news that the element has returned.
  account.is_being_restored =
      restored_count > (demand.has_telemetry_gap ? 0 : account.opened_feeders.size() / 2);
  return account;
}

}  // namespace ras
