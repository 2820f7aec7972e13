#include "controller/backup_shed/false_contacts.hpp"

#include "controller/alarms/meter_balance.hpp"

namespace ras {
namespace {

/// The meters of a substation can all lag a breaker by this long.
constexpr Duration max_meter_lag = 2s;
/// A meter that still reads this share of the load after that lag is not settling towards 0.
constexpr double min_remaining_share = 0.9;
/// The share of that reading which the substation's inflow must show.
constexpr double min_inflow_share = 0.75;
/// In multiples of PointRecord::scale: what the meter of an open feeder may still read.
constexpr double max_idle_share = 0.1;

TimePoint get_settling_time(const PointRecord& point) {
  return point.opened_at + timing::scale_to_telemetry(max_meter_lag);
}

bool has_load_reading(const PointRecord& point) {
  return !point.is_closed && point.value_before_opening &&
         point.open_value > max_idle_share * point.scale &&
         point.open_value >= min_remaining_share * *point.value_before_opening &&
         point.open_value_changed_at > get_settling_time(point);
}

}  // namespace

std::vector<FeederId> find_false_open_contacts(const ControllerContext& context,
                                               std::vector<FeederId> feeders) {
  std::erase_if(feeders, [&](FeederId feeder) {
    return !has_load_reading(context.get_feeder_point(feeder));
  });
  if (feeders.empty()) {
    return feeders;
  }
  std::map<SubstationId, double> readings_mw;
  TimePoint min_value_time{};
  for (const FeederId feeder : feeders) {
    const PointRecord& point = context.get_feeder_point(feeder);
    readings_mw[point.substation] += point.open_value;
    min_value_time = std::max(min_value_time, get_settling_time(point));
  }
  const std::vector<double> inflows_mw =
      compute_net_inflows_mw(context.model, context.telemetry, min_value_time);
  std::erase_if(feeders, [&](FeederId feeder) {
    const SubstationId substation = context.get_feeder_point(feeder).substation;
    return !(inflows_mw[substation] >= min_inflow_share * readings_mw[substation]);
  });
  return feeders;
}

}  // namespace ras
