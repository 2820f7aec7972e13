#include "controller/infeed_meter.hpp"

#include <cmath>
#include <ranges>
#include <set>
#include <utility>

#include "common/quantile.hpp"
#include "common/time_units.hpp"

namespace ras {
namespace {

constexpr std::size_t max_baseline_count = 32;
constexpr Duration max_baseline_age = 1500ms;
/// The uncertainty of an estimate: a share of the area's load, a share more for each second
/// since the baseline, and a share of the pick-up that was not measured.
constexpr double load_error = 0.003;
constexpr double load_error_per_s = 0.002;
constexpr double pickup_error = 0.05;
/// Until this long after the flows have settled, some healthy points are still to be measured. An
/// area is then larger and less certain than it will be, so only a clear result counts.
constexpr Duration measurement_delay = 600ms;

/// NaN if there is no value. An estimate that needs it is then NaN too, and proves nothing.
double get_median(std::vector<double> values) {
  return values.empty() ? NAN : select_quantile(std::move(values), 0.5);
}

/// The median relative change of the feeders that carried load both times.
double estimate_load_drift(const InfeedMeter::Readings& before,
                           const InfeedMeter::Readings& after) {
  std::vector<double> drifts;
  const std::size_t feeder_count = before.mw[static_cast<std::size_t>(PointKind::feeder)].size();
  for (PointId point{PointKind::feeder, 0}; point.index < feeder_count; ++point.index) {
    if (before.get_mw(point) > 0 && after.get_mw(point) > 0) {
      drifts.push_back(after.get_mw(point) / before.get_mw(point) - 1);
    }
  }
  return get_median(std::move(drifts));
}

/// The size of the load's change beyond ordinary drift, as a fraction; 0 if it cannot be measured.
double estimate_load_step(const InfeedMeter::Readings& before, const InfeedMeter::Readings& after) {
  const double elapsed_s = to_seconds(after.taken_at - before.taken_at);
  return std::fmax(0, std::abs(estimate_load_drift(before, after)) - load_error_per_s * elapsed_s);
}

}  // namespace

struct InfeedMeter::Comparison {
  const Readings& before;
  Readings after;
  /// Those lost before or in the episode, and whether the relay has shown each to be still out.
  std::map<std::uint32_t, bool> lost_generators;
  double load_drift = 0;
  double pickup_mw_per_participation = 0;

  /// NaN unless the point was measured both times.
  double get_change_mw(PointId point) const { return after.get_mw(point) - before.get_mw(point); }

  double get_baseline_mw(PointId point, double nominal_mw) const {
    return std::isnan(before.get_mw(point)) ? nominal_mw : before.get_mw(point);
  }

  void estimate_trends(const GridModel& model) {
    load_drift = estimate_load_drift(before, after);
    std::vector<double> pickups;
    for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
      const PointId point{PointKind::generator, index};
      const double participation = model.generators[index].participation;
      if (participation > 0 && before.get_mw(point) != 0 && after.get_mw(point) != 0 &&
          !std::isnan(get_change_mw(point))) {
        pickups.push_back(get_change_mw(point) / participation);
      }
    }
    pickup_mw_per_participation = get_median(std::move(pickups));
  }
};

struct InfeedMeter::Area {
  std::vector<FeederId> feeders;
  bool has_measured_tie = false;
  /// The load that has gone, beyond what the area's own telemetry shows.
  double unexplained_shed_mw = 0;
  double unmeasured_load_mw = 0;
  double unmeasured_pickup_mw = 0;

  double get_error_mw(double relative_load_error) const {
    return unmeasured_load_mw * relative_load_error + unmeasured_pickup_mw * pickup_error;
  }

  FailedTargets select_connected(std::vector<FeederId> suspects, const auto& get_load_mw,
                                 double relative_load_error, bool accepts_partial_shed) const {
    double expected_mw = 0;
    for (const FeederId feeder : suspects) {
      expected_mw += get_load_mw(feeder);
    }
    const double error_mw = get_error_mw(relative_load_error);
    // A load that seems to have risen by much means that the balance is not to be trusted.
    const bool is_conclusive =
        has_measured_tie && expected_mw >= 3 * error_mw && unexplained_shed_mw >= -expected_mw / 2;
    if (is_conclusive && unexplained_shed_mw <= error_mw) {
      return {suspects};
    }
    if (!is_conclusive || !accepts_partial_shed) {
      return {};
    }
    double missing_mw = expected_mw - unexplained_shed_mw - error_mw;
    std::erase_if(suspects, [&](FeederId feeder) {
      const bool fits = get_load_mw(feeder) <= missing_mw;
      missing_mw -= fits ? get_load_mw(feeder) : 0;
      return !fits;
    });
    return {suspects, suspects};
  }
};

InfeedMeter::InfeedMeter(const ControllerContext& context)
    : context_(context), equipment_(context.model.substations.size()) {
  const GridModel& model = context.model;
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

void InfeedMeter::advance(TimePoint now) {
  if (!sampling_.try_acquire(now)) {
    return;
  }
  if (baselines_.size() == max_baseline_count) {
    baselines_.pop_front();
  }
  baselines_.push_back(take_readings(now - max_baseline_age, now));
}

InfeedMeter::Readings InfeedMeter::take_readings(TimePoint measured_since, TimePoint now) const {
  Readings readings{now};
  for (std::size_t kind = 0; kind < readings.mw.size(); ++kind) {
    PointId id{static_cast<PointKind>(kind), 0};
    for (; const PointRecord* const point = context_.telemetry.find_point(id); ++id.index) {
      const TimePoint measured_at = point->is_closed ? point->value_at : point->position_at;
      const bool is_usable = measured_at >= measured_since && !(point->is_closed && point->fault);
      readings.mw[kind].push_back(!is_usable ? NAN : point->is_closed ? point->value : 0);
    }
  }
  return readings;
}

InfeedMeter::Area InfeedMeter::measure_area(SubstationId start,
                                            const Comparison& comparison) const {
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
  Area area;
  for (const SubstationId substation : members) {
    measure_equipment(equipment_[substation], comparison, area);
    for (const Tie& tie : equipment_[substation].ties) {
      if (!members.contains(tie.far_substation)) {
        const double change_mw = comparison.get_change_mw(tie.far_end);
        area.unexplained_shed_mw -=
            tie.far_end.kind == PointKind::branch_from ? change_mw : -change_mw;
        area.has_measured_tie = true;
      }
    }
  }
  std::ranges::sort(area.feeders);
  return area;
}

void InfeedMeter::measure_equipment(const Equipment& equipment, const Comparison& comparison,
                                    Area& area) const {
  for (const FeederId feeder : equipment.feeders) {
    const PointId point{PointKind::feeder, feeder};
    double change_mw = comparison.get_change_mw(point);
    if (std::isnan(change_mw)) {
      const double load_mw =
          comparison.get_baseline_mw(point, context_.model.feeders[feeder].load_mw);
      change_mw = load_mw * comparison.load_drift;
      area.unmeasured_load_mw += std::abs(load_mw);
      area.feeders.push_back(feeder);
    }
    area.unexplained_shed_mw += change_mw;
  }
  for (const std::uint32_t index : equipment.generators) {
    const Generator& generator = context_.model.generators[index];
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

bool InfeedMeter::has_reclose_since(TimePoint time) const {
  const auto& restorations = context_.state.get_orders().restorations;
  return std::ranges::any_of(restorations,
                             [&](const auto& entry) { return entry.second >= time; }) ||
         std::ranges::any_of(context_.state.get_ledger().get_entries(), [&](const auto& item) {
           const auto& [feeder, entry] = item;
           const auto restoration = restorations.find(context_.model.get_feeder_zone(feeder));
           const bool is_ordered = entry.is_shed() && restoration != restorations.end() &&
                                   entry.opened_at < restoration->second &&
                                   time < restoration->second + restoration_life;
           return is_ordered || entry.closed_at >= time;
         });
}

FailedTargets InfeedMeter::find_connected_feeders(std::span<const FeederId> suspects,
                                                  std::span<const EventPointer> episode,
                                                  TimePoint settled_at, TimePoint now) {
  const GridModel& model = context_.model;
  auto newest_first = baselines_ | std::views::reverse;
  const auto baseline = std::ranges::find_if(newest_first, [&](const Readings& readings) {
    return readings.taken_at < episode.front()->record.detected_at;
  });
  if (suspects.empty() || baseline == newest_first.end() ||
      has_reclose_since(baseline->taken_at - max_baseline_age)) {
    return {};
  }
  Comparison comparison{*baseline, take_readings(settled_at, now)};
  comparison.estimate_trends(model);
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const Contingency& contingency = model.contingencies[id];
    const auto is_its_event = [&](const EventPointer& event) {
      return event->record.id.contingency == id;
    };
    if (contingency.kind != ContingencyKind::line &&
        (baseline->get_mw({PointKind::generator, contingency.element}) == 0 ||
         std::ranges::any_of(episode, is_its_event))) {
      const PointRecord& relay = *context_.telemetry.find_point({PointKind::contingency, id});
      comparison.lost_generators[contingency.element] =
          !relay.is_closed && relay.received_at >= settled_at;
    }
  }
  const auto get_load_mw = [&](FeederId feeder) {
    return comparison.get_baseline_mw({PointKind::feeder, feeder}, model.feeders[feeder].load_mw) *
           (1 + comparison.load_drift);
  };
  const double elapsed_s = to_seconds(now - baseline->taken_at);
  // A baseline's points are up to max_baseline_age old, so each may be from either side of a step
  // of the load in that time. The whole step is then uncertain.
  const auto earlier =
      std::ranges::find_if(baseline, newest_first.end(), [&](const Readings& readings) {
        return readings.taken_at <= baseline->taken_at - max_baseline_age;
      });
  const double relative_load_error =
      load_error + load_error_per_s * elapsed_s +
      estimate_load_step(earlier == newest_first.end() ? baselines_.front() : *earlier,
                         comparison.after);
  if (std::exchange(proven_since_, settled_at) != settled_at) {
    proven_shed_mw_.clear();
  }
  FailedTargets connected;
  for (std::vector<FeederId> remaining(suspects.begin(), suspects.end()); !remaining.empty();) {
    Area area = measure_area(model.get_feeder_substation(remaining.front()), comparison);
    const std::vector<FeederId> members = intersect_feeders(remaining, area.feeders);
    remaining = subtract_feeders(std::span(remaining).subspan(1), members);
    // The flows show a step of the load before the feeders' slower samples do.
    if (area.has_measured_tie && !std::isnan(area.unexplained_shed_mw)) {
      double& proven_mw = proven_shed_mw_.try_emplace(area.feeders, -HUGE_VAL).first->second;
      proven_mw =
          std::max(proven_mw, area.unexplained_shed_mw - area.get_error_mw(relative_load_error));
      area.unexplained_shed_mw = std::max(area.unexplained_shed_mw, proven_mw);
    }
    connected.add(area.select_connected(members, get_load_mw, relative_load_error,
                                        now >= settled_at + measurement_delay));
  }
  return connected;
}

}  // namespace ras
