#include "controller/estimation/area_balance.hpp"

#include "base/quantile.hpp"
#include "controller/estimation/state_estimator.hpp"

namespace ras {
namespace {

/// NaN if there is no value. An estimate that needs it is then NaN too, and proves nothing.
double get_median(std::vector<double> values) {
  return values.empty() ? NAN : select_quantile(std::move(values), 0.5);
}

/// A generator above this share of its capacity may not follow the others.
constexpr double max_following_capacity_share = 0.97;

/// In a swing the generators depart from their shares of the pick-up. deviations are fractions of
/// their outputs.
double estimate_swing_share(const std::vector<double>& deviations) {
  // A smaller spread can come from the different times of the scans.
  constexpr double min_spread = 0.02;
  // Half of the spread is the amplitude, and the silent area can swing further than the others.
  constexpr double swing_per_spread = 0.75;
  if (deviations.empty()) {
    return 0;
  }
  const double spread = select_quantile(deviations, 0.9) - select_quantile(deviations, 0.1);
  return spread < min_spread ? 0 : swing_per_spread * spread;
}

}  // namespace

GridReadings take_readings(const TelemetryStore& telemetry, TimePoint measured_since,
                           TimePoint now) {
  GridReadings readings{now};
  for (std::size_t kind = 0; kind < readings.mw.size(); ++kind) {
    PointId id{static_cast<PointKind>(kind), 0};
    // Flows and outputs are comparable only if all were measured after the last breaker has moved.
    const TimePoint since = id.kind == PointKind::feeder
                                ? measured_since
                                : std::max(measured_since, telemetry.get_last_switching_time());
    for (; const PointRecord* const point = telemetry.find_point(id); ++id.index) {
      const bool is_usable = point->is_closed
                                 ? point->value_at >= since && !point->fault
                                 : point->position_at >= since || id.kind == PointKind::feeder;
      readings.mw[kind].push_back(!is_usable ? NAN : point->is_closed ? point->value : 0);
    }
  }
  return readings;
}

double estimate_load_drift(const GridReadings& before, const GridReadings& after) {
  std::vector<double> drifts;
  const std::size_t feeder_count = before.mw[static_cast<std::size_t>(PointKind::feeder)].size();
  for (PointId point{PointKind::feeder, 0}; point.index < feeder_count; ++point.index) {
    if (before.get_mw(point) > 0 && after.get_mw(point) > 0) {
      drifts.push_back(after.get_mw(point) / before.get_mw(point) - 1);
    }
  }
  return get_median(std::move(drifts));
}

void ReadingComparison::estimate_trends(const GridModel& model) {
  load_drift = estimate_load_drift(before, after);
  std::vector<double> pickups;
  std::vector<PointId> points;
  for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
    const PointId point{PointKind::generator, index};
    const double participation = model.generators[index].participation;
    if (participation > 0 && before.get_mw(point) != 0 && after.get_mw(point) != 0 &&
        !std::isnan(get_change_mw(point))) {
      pickups.push_back(get_change_mw(point) / participation);
      if (after.get_mw(point) <
          max_following_capacity_share * model.generators[index].capacity_mw) {
        points.push_back(point);
      }
    }
  }
  pickup_mw_per_participation = get_median(std::move(pickups));
  std::vector<double> deviations;
  deviations.reserve(points.size());
  for (const PointId point : points) {
    const double pickup_mw =
        model.generators[point.index].participation * pickup_mw_per_participation;
    deviations.push_back((get_change_mw(point) - pickup_mw) / std::abs(before.get_mw(point)));
  }
  swing_share = estimate_swing_share(deviations);
}

AreaBalancer::AreaBalancer(const Context& context)
    : context_(context), equipment_(context.get_model().substations.size()) {
  const GridModel& model = context.get_model();
  for (std::uint32_t index = 0; index < model.branches.size(); ++index) {
    const SubstationId from = model.buses[model.branches[index].from_bus].substation;
    const SubstationId to = model.buses[model.branches[index].to_bus].substation;
    if (from != to && model.branches[index].is_in_service) {
      equipment_[from].ties.push_back({to, {PointKind::branch_to, index}});
      equipment_[to].ties.push_back({from, {PointKind::branch_from, index}});
    }
  }
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    equipment_[model.get_feeder_substation(feeder)].feeders.push_back(feeder);
  }
  for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
    if (model.generators[index].is_in_service) {
      equipment_[model.buses[model.generators[index].bus].substation].generators.push_back(index);
    }
  }
}

AreaBalance AreaBalancer::measure_area(SubstationId start,
                                       const ReadingComparison& comparison) const {
  // The area grows across every tie whose far end is not measured.
  std::set<SubstationId> members{start};
  for (std::vector<SubstationId> frontier{start}; !frontier.empty();) {
    const SubstationId substation = frontier.back();
    frontier.pop_back();
    for (const Tie& tie : equipment_[substation].ties) {
      if (std::isnan(comparison.get_change_mw(tie.far_end)) &&
          members.insert(tie.far_substation).second) {
        frontier.push_back(tie.far_substation);
      }
    }
  }
  AreaBalance area;
  for (const SubstationId substation : members) {
    measure_equipment(equipment_[substation], comparison, area);
    for (const Tie& tie : equipment_[substation].ties) {
      if (!members.contains(tie.far_substation)) {
        const double change_mw = comparison.get_change_mw(tie.far_end);
        area.unexplained_shed_mw -=
            tie.far_end.kind == PointKind::branch_from ? change_mw : -change_mw;
        area.has_measured_tie = true;
        area.border_flow_mw += std::abs(comparison.after.get_mw(tie.far_end));
        area.measured_at =
            std::min(area.measured_at, context_.telemetry.find_point(tie.far_end)->value_at);
      }
    }
  }
  std::ranges::sort(area.feeders);
  area.substations = std::move(members);
  return area;
}

void AreaBalancer::measure_equipment(const Equipment& equipment,
                                     const ReadingComparison& comparison, AreaBalance& area) const {
  for (const FeederId feeder : equipment.feeders) {
    const PointId point{PointKind::feeder, feeder};
    double change_mw = comparison.get_change_mw(point);
    if (std::isnan(change_mw)) {
      const double load_mw =
          comparison.get_baseline_mw(point, context_.get_model().feeders[feeder].load_mw);
      // The load of a feeder that has closed since the baseline is not known.
      change_mw = load_mw == 0 && context_.estimator.breakers.get_reclose_time(feeder) >
                                      comparison.before.taken_at
                      ? NAN
                      : load_mw * comparison.load_drift;
      area.unmeasured_load_mw += std::abs(load_mw);
      area.feeders.push_back(feeder);
    }
    area.unexplained_shed_mw += change_mw;
  }
  for (const std::uint32_t index : equipment.generators) {
    const Generator& generator = context_.get_model().generators[index];
    const PointId point{PointKind::generator, index};
    double change_mw = comparison.get_change_mw(point);
    if (std::isnan(change_mw)) {
      const double output_mw = comparison.get_baseline_mw(point, generator.output_mw);
      const auto lost = comparison.lost_generators.find(index);
      const bool is_lost = lost != comparison.lost_generators.end() ||
                           !context_.telemetry.find_point(point)->is_closed;
      const double pickup_mw =
          is_lost || generator.participation == 0
              ? 0
              : generator.participation * comparison.pickup_mw_per_participation;
      const bool may_have_returned = lost != comparison.lost_generators.end() && !lost->second;
      change_mw = may_have_returned ? NAN : is_lost ? -output_mw : pickup_mw;
      area.unmeasured_pickup_mw += std::abs(pickup_mw);
    }
    area.unexplained_shed_mw -= change_mw;
  }
}

}  // namespace ras
