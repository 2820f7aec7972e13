#include "controller/estimation/infeed_meter.hpp"

#include <cmath>
#include <ranges>
#include <set>

#include "base/time_units.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"

namespace ras {
namespace {

constexpr std::size_t max_baseline_count = 32;
/// The uncertainty of an estimate: a share of the area's load, a share more for each second
/// since the baseline, and a share of the pick-up that was not measured.
constexpr double load_error = 0.003;
constexpr double load_error_per_s = 0.002;
constexpr double pickup_error = 0.05;
/// A smaller share can be the error of a unit that was lost or is at a limit inside the area.
constexpr double min_connected_share = 0.15;
constexpr double max_connected_share = 1.5;
/// A feeder that has just closed draws at most this multiple of its normal load.
constexpr double max_cold_load_factor = 2;

Duration get_max_baseline_age() {
  return timing::scale_to_telemetry(1500ms);
}

/// The most load that a restoration can have closed in the area unseen since the time. It would
/// hide as much of a shed.
double compute_max_reclosed_mw(const TelemetryContext& context, const AreaBalance& area,
                               TimePoint since, TimePoint now) {
  std::vector<FeederId> unseen_feeders;
  for (const auto& [feeder, entry] : context.state.get_ledger().get_entries()) {
    const SubstationId substation = context.get_model().get_feeder_substation(feeder);
    if (entry.is_shed() && !context.estimator.breakers.is_closed(feeder) &&
        area.substations.contains(substation) &&
        (!context.estimator.nodes.is_live(substation, now) ||
         context.telemetry.get_last_updated(substation) <
             area.measured_at - timing::telemetry_period / 4)) {
      unseen_feeders.push_back(feeder);
    }
  }
  std::map<FeederId, double> listed_mw;
  for (const auto& [id, table] : context.get_history().tables) {
    // A feeder closes only if a table lists it, and its close commands end within table_life.
    const TableHeader& header = table->image.header;
    if (unseen_feeders.empty() || !header.recloses_feeders || header.activation_time > now ||
        header.activation_time + timing::table_life < since) {
      continue;
    }
    const TableDetails details = decode_stored_details(*table);
    for (const FeederId feeder : intersect_feeders(unseen_feeders, details.reclosing_feeders)) {
      if (context.estimator.breakers.get_opening_time(feeder) < header.activation_time) {
        listed_mw[feeder] = std::max({listed_mw[feeder], get_total_mw(details, {&feeder, 1}),
                                      context.get_model().feeders[feeder].load_mw});
      }
    }
  }
  double total_mw = 0;
  for (const double load_mw : std::views::values(listed_mw)) {
    total_mw += load_mw;
  }
  return max_cold_load_factor * total_mw;
}

/// See ReadingComparison::lost_generators.
std::map<std::uint32_t, bool> list_lost_generators(const EstimateContext& context,
                                                   const GridReadings& baseline,
                                                   TimePoint settled_at) {
  std::set<ContingencyId> recent_losses;
  for (const EventPointer& event : context.get_history().events | std::views::reverse) {
    if (event->get_comparable_time() < baseline.taken_at) {
      break;
    }
    if (!event->record.id.is_test) {
      recent_losses.insert(event->record.id.contingency);
    }
  }
  std::map<std::uint32_t, bool> lost_generators;
  for (ContingencyId id = 0; id < context.get_model().contingencies.size(); ++id) {
    const Contingency& contingency = context.get_model().contingencies[id];
    if (contingency.kind != ContingencyKind::line &&
        (baseline.get_mw({PointKind::generator, contingency.element}) == 0 ||
         recent_losses.contains(id))) {
      lost_generators[contingency.element] =
          context.estimator.elements.is_reported_open(id, settled_at);
    }
  }
  for (const EventPointer& event : context.get_history().events | std::views::reverse) {
    if (event->get_comparable_time() < baseline.taken_at) {
      break;
    }
    for (const UnitOutputs* const units : {&event->entry.units, &event->makeup_units}) {
      for (const UnitId unit : std::views::keys(*units)) {
        if (!event->record.id.is_test) {
          const auto trip = context.estimator.openings.find_trip_record(unit, baseline.taken_at);
          lost_generators[get_generator_index(unit)] |=
              trip && trip->outcome == TripOutcome::tripped;
        }
      }
    }
  }
  return lost_generators;
}

}  // namespace

void InfeedMeter::adopt_model() {
  balancer_.emplace(context_);
  const GridReadings present = take_readings(context_.telemetry, {}, {});
  for (GridReadings& baseline : baselines_) {
    for (std::size_t kind = 0; kind < baseline.mw.size(); ++kind) {
      baseline.mw[kind].resize(present.mw[kind].size(), NAN);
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
  baselines_.push_back(take_readings(context_.telemetry, now - get_max_baseline_age(), now));
}

const GridReadings* InfeedMeter::find_baseline(TimePoint before) const {
  auto newest_first = baselines_ | std::views::reverse;
  const auto baseline = std::ranges::find_if(
      newest_first, [&](const GridReadings& readings) { return readings.taken_at < before; });
  return baseline == newest_first.end() ? nullptr : &*baseline;
}

double InfeedMeter::estimate_load_step(const ReadingComparison& comparison) const {
  // Each point of a baseline may be from either side of a step of the load within its age.
  const GridReadings* const found =
      find_baseline(comparison.before.taken_at - get_max_baseline_age() + 1us);
  const GridReadings& earlier = found != nullptr ? *found : baselines_.front();
  return std::fmax(0,
                   std::abs(estimate_load_drift(earlier, comparison.after)) -
                       load_error_per_s * to_seconds(comparison.after.taken_at - earlier.taken_at));
}

std::map<FeederId, InfeedMeter::Scan> InfeedMeter::measure_areas(
    const ReadingComparison& comparison, std::span<const FeederId> suspects) const {
  std::map<FeederId, Scan> scans;
  const GridModel& model = context_.get_model();
  const double drift_error = load_error + load_error_per_s * to_seconds(comparison.after.taken_at -
                                                                        comparison.before.taken_at);
  const double step_error = estimate_load_step(comparison);
  for (std::vector<FeederId> remaining(suspects.begin(), suspects.end()); !remaining.empty();) {
    const AreaBalance area =
        balancer_->measure_area(model.get_feeder_substation(remaining.front()), comparison);
    const std::vector<FeederId> members = intersect_feeders(remaining, area.feeders);
    remaining = subtract_feeders(std::span(remaining).subspan(1), members);
    double expected_mw = 0;
    for (const FeederId feeder : members) {
      expected_mw +=
          comparison.get_baseline_mw({PointKind::feeder, feeder}, model.feeders[feeder].load_mw) *
          (1 + comparison.load_drift);
    }
    const double noise_mw =
        area.unmeasured_load_mw * drift_error + area.unmeasured_pickup_mw * pickup_error;
    const double error_mw = noise_mw + area.unmeasured_load_mw * step_error +
                            area.border_flow_mw * comparison.swing_share;
    const double shed_mw =
        area.unexplained_shed_mw +
        compute_max_reclosed_mw(context_, area, comparison.before.taken_at - get_max_baseline_age(),
                                comparison.after.taken_at);
    if (area.has_measured_tie && expected_mw > 3 * error_mw && !std::isnan(shed_mw)) {
      for (const FeederId feeder : members) {
        scans[feeder] = {1 - shed_mw / expected_mw, noise_mw / expected_mw, error_mw / expected_mw,
                         area.measured_at, comparison.after.taken_at};
      }
    }
  }
  return scans;
}

void InfeedMeter::update_verdict(Verdict& verdict, const Scan& scan, TimePoint expired_at) const {
  const EstimatorParameters& parameters = context_.estimator.parameters;
  std::erase_if(verdict.scans, [&](const Scan& earlier) {
    return std::chrono::abs(scan.taken_at - earlier.taken_at) > 2 * get_max_value_age();
  });
  auto newest_first = verdict.scans | std::views::reverse;
  const auto earlier = std::ranges::find_if(newest_first, [&](const Scan& other) {
    return other.measured_at + parameters.min_scan_interval <= scan.measured_at;
  });
  if (earlier != newest_first.end() && scan.measured_at >= expired_at) {
    const double lower_share = parameters.bound_settled_value(earlier->share, scan.share);
    const double upper_share = -parameters.bound_settled_value(-earlier->share, -scan.share);
    // A rise that has reached the whole load needs no closer agreement.
    const double least_share = scan.share >= earlier->share ? scan.share : lower_share;
    const bool is_whole = least_share >= 1 - scan.noise_share && lower_share >= 0.5;
    const bool is_steady = upper_share - lower_share <= min_connected_share + scan.noise_share;
    // A load that seems to have risen by much means that the balance is not to be trusted.
    if ((is_whole || is_steady) && scan.share <= max_connected_share) {
      const double share = is_whole ? 1 : least_share - scan.error_share;
      verdict.share = share < min_connected_share ? 0 : share;
      verdict.reached_at = scan.taken_at;
    }
  }
  verdict.scans.push_back(scan);
}

std::map<FeederId, double> InfeedMeter::measure_connected_shares(const CommandedShed& shed,
                                                                 std::span<const FeederId> suspects,
                                                                 TimePoint now) {
  std::map<FeederId, double> connected;
  const GridReadings* const baseline = find_baseline(shed.started_at);
  if (suspects.empty() || baseline == nullptr) {
    return connected;
  }
  // The targets of a later event may be in the same area.
  const std::vector<EventPointer>& events = context_.get_history().events;
  const TimePoint shed_at =
      events.empty() ? TimePoint{} : events.back()->get_comparable_time() + timing::shed_delay;
  TimePoint expired_at = shed_at;
  for (const FeederId feeder : suspects) {
    if (const TimePoint expires_at = shed.commands.at(feeder).expires_at; expires_at <= now) {
      expired_at = std::max(expired_at, expires_at);
    }
  }
  const TimePoint settled_at = std::max(expired_at, context_.telemetry.get_last_switching_time());
  ReadingComparison comparison{*baseline, take_readings(context_.telemetry, expired_at, now),
                               list_lost_generators(context_, *baseline, settled_at)};
  comparison.estimate_trends(context_.get_model());
  const std::map<FeederId, Scan> scans = measure_areas(comparison, suspects);
  for (const FeederId feeder : suspects) {
    Verdict& verdict = verdicts_[feeder];
    const FeederCommand& command = shed.commands.at(feeder);
    std::erase_if(verdict.scans,
                  [&](const Scan& scan) { return scan.measured_at < command.issued_at; });
    // Once a feeder is shown to have shed, a rise of the infeed is other load.
    if (scans.contains(feeder) && !is_shown_shed(feeder, command.issued_at)) {
      update_verdict(verdict, scans.at(feeder), command.expires_at);
    }
    connected[feeder] = verdict.reached_at >= command.issued_at ? verdict.share : 0;
  }
  return connected;
}

double InfeedMeter::get_connected_share(FeederId feeder, TimePoint since) const {
  const auto verdict = verdicts_.find(feeder);
  return verdict != verdicts_.end() && verdict->second.reached_at >= since ? verdict->second.share
                                                                           : 0;
}

bool InfeedMeter::is_shown_shed(FeederId feeder, TimePoint since) const {
  const auto verdict = verdicts_.find(feeder);
  return verdict != verdicts_.end() && verdict->second.share == 0 &&
         verdict->second.reached_at >= since;
}

}  // namespace ras
