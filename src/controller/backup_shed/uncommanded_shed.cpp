#include "controller/backup_shed/uncommanded_shed.hpp"

#include <ranges>
#include <set>

#include "controller/backup_shed/shed_account.hpp"

namespace ras {
namespace {

/// A relay that has not tripped this long after its stage was reached is not relied on.
constexpr Duration underfrequency_timeout = 900ms;
/// The relay of a substation that was down picks up its stages in turn, within this time.
constexpr Duration relay_start_time = 1s;

bool is_commanded(std::span<const ShedDemand> demands, FeederId feeder, const PointRecord& point,
                  TimePoint since) {
  return std::ranges::any_of(demands, [&](const ShedDemand& demand) {
    // A target that has been closed again still counts for its own demand.
    if (point.is_closed && demand.commands.contains(feeder)) {
      return true;
    }
    const FeederCommand* const command = demand.find_command(feeder, point, since);
    return command != nullptr && has_opened_since(point, command->issued_at);
  });
}

/// By feeder: the load in the record of its first trip since the time, of those that have no event.
std::map<FeederId, double> list_confirmed_loads(const ControllerContext& context, TimePoint since) {
  std::map<FeederId, double> loads_mw;
  for (const TripRecord& trip : *context.get_history().other_trips) {
    if (trip.outcome == TripOutcome::tripped && trip.commanded_at >= since && trip.load_mw > 0) {
      loads_mw.try_emplace(trip.feeder, trip.load_mw);
    }
  }
  return loads_mw;
}

/// The load of a feeder that has opened. A controller that has restarted has not measured it, and a
/// table from before its last reclose has none.
double find_opened_mw(const ControllerContext& context, const TableDetails& details,
                      FeederId feeder, const std::map<FeederId, double>& confirmed_loads_mw) {
  const auto measured_mw = context.get_feeder_point(feeder).value_before_opening;
  const double table_mw = get_total_mw(details, {&feeder, 1});
  const auto confirmed = confirmed_loads_mw.find(feeder);
  if (confirmed == confirmed_loads_mw.end()) {
    return measured_mw ? *measured_mw : table_mw;
  }
  return measured_mw ? select_opened_mw(*measured_mw, confirmed->second, table_mw)
                     : confirmed->second;
}

}  // namespace

UncommandedShed::UncommandedShed(const ControllerContext& context,
                                 std::span<const ShedDemand> demands, const TableDetails& details,
                                 const std::map<FeederId, double>& connected_mw, TimePoint since,
                                 TimePoint now) {
  const FrequencyModel& frequency = context.model.frequency;
  std::vector<std::optional<TimePoint>> reached_at;
  for (const double stage_hz : frequency.underfrequency_stages_hz) {
    const auto find_time_below = [&](TimePoint from) {
      return context.telemetry.get_frequency_meter().find_time_below(frequency, stage_hz, from,
                                                                     now + timing::round_trip);
    };
    reached_at.push_back(find_time_below(since));
    if (!find_time_below(now - get_max_telemetry_gap())) {
      next_stage_hz_ = std::max(next_stage_hz_, static_cast<float>(stage_hz));
    }
  }
  const std::map<FeederId, double> confirmed_loads_mw = list_confirmed_loads(context, since);
  for (FeederId feeder = 0; feeder < context.model.feeders.size(); ++feeder) {
    const PointRecord& point = context.get_feeder_point(feeder);
    const auto stage = context.model.feeders[feeder].underfrequency_stage;
    if (has_opened_since(point, since) && !is_commanded(demands, feeder, point, since)) {
      openings_mw_.emplace(point.opened_at,
                           find_opened_mw(context, details, feeder, confirmed_loads_mw));
    } else if (point.is_closed && stage && reached_at[*stage]) {
      const TimePoint picked_up_at = std::max(
          *reached_at[*stage], context.get_resumption_time(point.substation) + relay_start_time);
      if (!context.is_shown_closed(feeder, picked_up_at + underfrequency_timeout)) {
        const auto connected = connected_mw.find(feeder);
        openings_mw_.emplace(now,
                             connected == connected_mw.end() ? point.value : connected->second);
      }
    }
  }
  // Telemetry shows no opening of a feeder that closed and tripped while it was not heard.
  std::set<FeederId> counted_feeders;
  for (const TripRecord& trip : *context.get_history().other_trips | std::views::reverse) {
    if (trip.commanded_at < since) {
      break;
    }
    if (const PointRecord& point = context.get_feeder_point(trip.feeder);
        trip.cause == TripCause::underfrequency && trip.outcome == TripOutcome::tripped &&
        trip.commanded_at <= now && !point.is_closed && !has_opened_since(point, since) &&
        counted_feeders.insert(trip.feeder).second) {
      openings_mw_.emplace(trip.commanded_at, trip.load_mw);
    }
  }
}

double UncommandedShed::take_mw(double max_mw, TimePoint since) {
  double taken_mw = 0;
  for (auto opening = openings_mw_.lower_bound(since); opening != openings_mw_.end(); ++opening) {
    const double share_mw = std::max(0.0, std::min(opening->second, max_mw - taken_mw));
    opening->second -= share_mw;
    taken_mw += share_mw;
  }
  return taken_mw;
}

}  // namespace ras
