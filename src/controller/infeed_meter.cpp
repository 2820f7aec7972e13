#include "controller/infeed_meter.hpp"

#include <cmath>
#include <ranges>
#include <utility>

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

/// The size of the load's change beyond ordinary drift, as a fraction; 0 if it cannot be measured.
double estimate_load_step(const GridReadings& before, const GridReadings& after) {
  const double elapsed_s = to_seconds(after.taken_at - before.taken_at);
  return std::fmax(0, std::abs(estimate_load_drift(before, after)) - load_error_per_s * elapsed_s);
}

double estimate_error_mw(const AreaBalance& area, double relative_load_error) {
  return area.unmeasured_load_mw * relative_load_error + area.unmeasured_pickup_mw * pickup_error;
}

FailedTargets select_connected(const AreaBalance& area, std::vector<FeederId> suspects,
                               const auto& get_load_mw, const LoadError& relative_error,
                               bool accepts_partial_shed) {
  double expected_mw = 0;
  for (const FeederId feeder : suspects) {
    expected_mw += get_load_mw(feeder);
  }
  const double error_mw = estimate_error_mw(area, relative_error.get_total());
  // A load that seems to have risen by much means that the balance is not to be trusted.
  const bool is_conclusive = area.has_measured_tie && expected_mw >= 3 * error_mw &&
                             area.unexplained_shed_mw >= -expected_mw / 2;
  // A step's uncertainty can be as large as several targets, which must not be taken for no shed.
  if (is_conclusive && area.unexplained_shed_mw <= estimate_error_mw(area, relative_error.drift)) {
    return {suspects};
  }
  if (!is_conclusive || !accepts_partial_shed) {
    return {};
  }
  double missing_mw = expected_mw - area.unexplained_shed_mw - error_mw;
  std::erase_if(suspects, [&](FeederId feeder) {
    const bool fits = get_load_mw(feeder) <= missing_mw;
    missing_mw -= fits ? get_load_mw(feeder) : 0;
    return !fits;
  });
  return {suspects, suspects};
}

}  // namespace

void InfeedMeter::advance(TimePoint now) {
  if (!sampling_.try_acquire(now)) {
    return;
  }
  if (baselines_.size() == max_baseline_count) {
    baselines_.pop_front();
  }
  baselines_.push_back(take_readings(context_.telemetry, now - max_baseline_age, now));
}

bool InfeedMeter::has_reclose_since(TimePoint time, TimePoint episode_start) const {
  const auto& restorations = context_.state.get_orders().restorations;
  return std::ranges::any_of(restorations,
                             [&](const auto& entry) { return entry.second >= time; }) ||
         std::ranges::any_of(context_.state.get_ledger().get_entries(), [&](const auto& item) {
           const auto& [feeder, entry] = item;
           const auto restoration = restorations.find(context_.model.get_feeder_zone(feeder));
           const bool is_ordered = entry.is_shed() && restoration != restorations.end() &&
                                   entry.opened_at < restoration->second &&
                                   time < restoration->second + restoration_life;
           // A target of this episode that is recorded closed has only failed to open.
           return is_ordered || (entry.closed_at >= time && entry.opened_at < episode_start);
         });
}

const GridReadings* InfeedMeter::find_baseline(TimePoint before) const {
  auto newest_first = baselines_ | std::views::reverse;
  const auto baseline = std::ranges::find_if(
      newest_first, [&](const GridReadings& readings) { return readings.taken_at < before; });
  return baseline == newest_first.end() ? nullptr : &*baseline;
}

LoadError InfeedMeter::estimate_load_error(const ReadingComparison& comparison) const {
  const TimePoint baseline_time = comparison.before.taken_at;
  // A baseline's points are up to max_baseline_age old, so each may be from either side of a step
  // of the load in that time. The whole step is then uncertain.
  const GridReadings* const earlier = find_baseline(baseline_time - max_baseline_age + 1us);
  return {load_error + load_error_per_s * to_seconds(comparison.after.taken_at - baseline_time),
          estimate_load_step(earlier != nullptr ? *earlier : baselines_.front(), comparison.after)};
}

std::map<std::uint32_t, bool> InfeedMeter::list_lost_generators(
    const GridReadings& baseline, std::span<const EventPointer> episode,
    TimePoint settled_at) const {
  const GridModel& model = context_.model;
  std::map<std::uint32_t, bool> lost_generators;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const Contingency& contingency = model.contingencies[id];
    const auto is_its_event = [&](const EventPointer& event) {
      return event->record.id.contingency == id;
    };
    if (contingency.kind != ContingencyKind::line &&
        (baseline.get_mw({PointKind::generator, contingency.element}) == 0 ||
         std::ranges::any_of(episode, is_its_event))) {
      const PointRecord& relay = *context_.telemetry.find_point({PointKind::contingency, id});
      lost_generators[contingency.element] = !relay.is_closed && relay.received_at >= settled_at;
    }
  }
  return lost_generators;
}

FailedTargets InfeedMeter::find_connected_feeders(std::span<const FeederId> suspects,
                                                  std::span<const EventPointer> episode,
                                                  TimePoint settled_at, TimePoint now) {
  const GridModel& model = context_.model;
  const TimePoint episode_start = episode.front()->record.detected_at;
  const GridReadings* const baseline = find_baseline(episode_start);
  if (suspects.empty() || baseline == nullptr ||
      has_reclose_since(baseline->taken_at - max_baseline_age, episode_start)) {
    return {};
  }
  ReadingComparison comparison{*baseline, take_readings(context_.telemetry, settled_at, now),
                               list_lost_generators(*baseline, episode, settled_at)};
  comparison.estimate_trends(model);
  const auto get_load_mw = [&](FeederId feeder) {
    return comparison.get_baseline_mw({PointKind::feeder, feeder}, model.feeders[feeder].load_mw) *
           (1 + comparison.load_drift);
  };
  const LoadError relative_error = estimate_load_error(comparison);
  if (std::exchange(proven_since_, settled_at) != settled_at) {
    proven_shed_mw_.clear();
  }
  FailedTargets connected;
  for (std::vector<FeederId> remaining(suspects.begin(), suspects.end()); !remaining.empty();) {
    AreaBalance area =
        balancer_.measure_area(model.get_feeder_substation(remaining.front()), comparison);
    const std::vector<FeederId> members = intersect_feeders(remaining, area.feeders);
    remaining = subtract_feeders(std::span(remaining).subspan(1), members);
    // The flows show a step of the load before the feeders' slower samples do.
    if (area.has_measured_tie && !std::isnan(area.unexplained_shed_mw)) {
      double& proven_mw = proven_shed_mw_.try_emplace(area.feeders, -HUGE_VAL).first->second;
      proven_mw = std::max(proven_mw, area.unexplained_shed_mw -
                                          estimate_error_mw(area, relative_error.get_total()));
      area.unexplained_shed_mw = std::max(area.unexplained_shed_mw, proven_mw);
    }
    FailedTargets verdict = select_connected(area, members, get_load_mw, relative_error,
                                             now >= settled_at + measurement_delay);
    if (!verdict.feeders.empty()) {
      verdict.area_feeders = std::move(area.feeders);
    }
    connected.add(verdict);
  }
  return connected;
}

}  // namespace ras
