#include "controller/commands/load_pickup.hpp"

#include <cmath>
#include <numeric>
#include <ranges>

#include "arming/network/surplus_limit.hpp"
#include "base/time_units.hpp"
#include "controller/commands/command_parameters.hpp"
#include "controller/estimation/state_estimator.hpp"

namespace ras {
namespace {

/// Earlier steps and losses no longer matter once the frequency stays within this drop.
constexpr double max_settled_drop_hz = 0.1;
/// Measurements that are further from a straight line can hide the effect of a step.
constexpr double max_steady_residual_hz = 0.04;

/// When the value of any working frequency meter last changed. Absent if none works. A meter's
/// first value after a restart or a gap counts as a change only with is_first_value_counted.
std::optional<TimePoint> find_frequency_change_time(const TelemetryContext& context,
                                                    bool is_first_value_counted, TimePoint now) {
  std::optional<TimePoint> changed_at;
  for (SubstationId id = 0; id < context.get_model().substations.size(); ++id) {
    const PointRecord& point = *context.telemetry.find_point({PointKind::frequency, id});
    if (!point.fault && point.value_at >= now - get_max_value_age()) {
      const bool is_counted =
          is_first_value_counted ||
          point.changed_at > context.estimator.nodes.get_resumption_time(id) + get_max_report_gap();
      changed_at =
          std::max(changed_at.value_or(TimePoint{}), is_counted ? point.changed_at : TimePoint{});
    }
  }
  return changed_at;
}

/// The latest time at which a shed feeder can have closed before this controller first heard it.
/// Absent if it is open, or if the controller has seen it close.
std::optional<TimePoint> find_missed_close_time(
    const ContextOf<uses::Estimator, uses::Clock>& context, FeederId feeder,
    const ShedLedger::Entry& entry) {
  const BreakerPositions& breakers = context.estimator.breakers;
  if (breakers.get_reclose_time(feeder) != TimePoint{} ||
      entry.opened_at >= context.clock.get_start_time() ||
      !breakers.is_shown_closed(feeder, entry.opened_at + timing::event_life)) {
    return std::nullopt;
  }
  return entry.is_shed() ? breakers.get_position_time(feeder) : entry.closed_at;
}

void add_pickup(TimePoint time, double load_mw, const GridModel& model, GridSnapshot& snapshot) {
  if (load_mw <= 0) {
    return;
  }
  // Without a trend, a recent loss has an unknown size. This one's is known.
  if (!snapshot.has_recent_loss) {
    snapshot.frequency_trend = estimate_frequency_trend(model, snapshot);
  }
  snapshot.has_recent_loss = true;
  snapshot.recent_imbalances.push_back({time, -load_mw});
}

/// The last step, or one of a single feeder, may use half of the gap to the first stage.
double get_max_final_drop_hz(const FrequencyModel& frequency) {
  return frequency.nominal_hz -
         std::midpoint(frequency.security_limit_hz, frequency.get_first_stage_hz());
}

/// The snapshot with the worse of its trend and the mean one of a swing's period. A swing or noise
/// can make the first look like a recovery. Absent if neither shows the latest step reliably.
std::optional<GridSnapshot> assume_worse_trend(const TelemetryContext& context,
                                               GridSnapshot snapshot) {
  const auto fit = context.telemetry.get_frequency_meter().fit_trend(
      context.get_model().frequency, snapshot.time, CommandParameters::swing_period);
  if (!fit) {
    return snapshot;
  }
  const auto has_just_closed = [&](FeederId feeder) {
    return context.estimator.breakers.get_reclose_time(feeder) +
               CommandParameters::max_transducer_lag >
           snapshot.time - CommandParameters::swing_period;
  };
  const bool is_unsteady = fit->residual_hz > max_steady_residual_hz;
  if (is_unsteady && std::ranges::any_of(std::views::keys(context.state.get_ledger().get_entries()),
                                         has_just_closed)) {
    return std::nullopt;
  }
  FrequencyTrend trend = estimate_frequency_trend(context.get_model(), snapshot);
  trend.drop_hz = std::max(trend.drop_hz, fit->drop_hz);
  trend.drop_rate_hz_per_s = std::max(trend.drop_rate_hz_per_s, fit->drop_rate_hz_per_s);
  if (is_unsteady) {
    trend.drop_hz = std::max(trend.drop_hz, 0.0);
    trend.drop_rate_hz_per_s = std::max(trend.drop_rate_hz_per_s, 0.0);
  }
  snapshot.frequency_trend = trend;
  return snapshot;
}

}  // namespace

void add_recent_pickup(
    const ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Clock>& context,
    const std::map<FeederId, TimePoint>& possible_closes, std::span<const double> load_mw,
    bool is_step_pending, GridSnapshot& snapshot) {
  const auto last_change_at = find_frequency_change_time(context, true, snapshot.time);
  const auto observed_change_at = find_frequency_change_time(context, false, snapshot.time);
  const TimePoint measured_from = snapshot.frequency_trend
                                      ? snapshot.frequency_trend->rate_measured_from
                                      : snapshot.time - get_max_report_gap();
  // Generation control has taken up the load after this many of its time constants.
  constexpr double max_relative_age = 4;
  double unseen_mw = 0;
  for (const auto& [feeder, entry] : context.state.get_ledger().get_entries()) {
    const auto missed_at =
        is_step_pending ? find_missed_close_time(context, feeder, entry) : std::nullopt;
    const TimePoint closed_at =
        possible_closes.contains(feeder)
            ? possible_closes.at(feeder)
            : missed_at.value_or(context.estimator.breakers.get_reclose_time(feeder));
    const std::optional<TimePoint>& changed_at = missed_at ? observed_change_at : last_change_at;
    const double relative_age = std::max(0.0, to_seconds(snapshot.time - closed_at)) /
                                context.get_model().frequency.agc_time_constant_s;
    if (relative_age < max_relative_age &&
        (!changed_at || (is_step_pending && *changed_at < closed_at) ||
         closed_at + CommandParameters::max_transducer_lag > measured_from)) {
      unseen_mw += load_mw[feeder] * std::exp(-relative_age);
    }
  }
  add_pickup(snapshot.time, unseen_mw, context.get_model(), snapshot);
}

double compute_max_feeder_pickup_mw(const GridModel& model, GridSnapshot snapshot) {
  const double max_drop_hz = get_max_final_drop_hz(model.frequency);
  const double present_mw = compute_max_pickup_mw(model, snapshot, max_drop_hz);
  snapshot.frequency_trend = FrequencyTrend{};
  snapshot.recent_imbalances.clear();
  return std::max(present_mw, compute_max_pickup_mw(model, snapshot, max_drop_hz));
}

std::vector<FeederId> select_pickup_step(const TelemetryContext& context,
                                         std::vector<FeederId> candidates,
                                         std::span<const double> load_mw, double max_feeder_mw,
                                         GridSnapshot& snapshot) {
  const GridModel& model = context.get_model();
  if (candidates.empty() || (snapshot.has_recent_loss && !snapshot.frequency_trend)) {
    return {};
  }
  const std::optional<GridSnapshot> assumed = assume_worse_trend(context, snapshot);
  if (!assumed) {
    return {};
  }
  // The zones that are shed last are restored first. Large feeders need the large first step.
  const auto& priorities = context.get_history().settings.back()->settings.zone_priorities;
  std::ranges::stable_sort(candidates, std::greater{}, [&](FeederId feeder) {
    return std::pair(priorities[model.get_feeder_zone(feeder)], model.feeders[feeder].load_mw);
  });
  // Load that stays clear of the stages in one step is not split.
  const FrequencyModel& frequency = model.frequency;
  double candidates_mw = 0;
  for (const FeederId feeder : candidates) {
    candidates_mw += std::max(0.0, load_mw[feeder]);
  }
  const double final_mw = compute_max_pickup_mw(model, *assumed, get_max_final_drop_hz(frequency));
  const double max_mw =
      candidates_mw < final_mw
          ? final_mw
          : compute_max_pickup_mw(model, *assumed,
                                  frequency.nominal_hz - frequency.security_limit_hz);
  std::vector<FeederId> selected;
  double selected_mw = 0;
  // A feeder that needs a step of its own goes first, since its pickup grows while it waits.
  const auto single = std::ranges::find_if(candidates, [&](FeederId feeder) {
    return load_mw[feeder] >= max_mw &&
           (load_mw[feeder] < final_mw || load_mw[feeder] >= max_feeder_mw);
  });
  if (single != candidates.end() &&
      compute_max_pickup_mw(model, *assumed, max_settled_drop_hz) > 0) {
    selected = {*single};
    selected_mw = load_mw[*single];
    candidates.clear();
  }
  for (const FeederId feeder : candidates) {
    // A feeder's embedded generation returns only minutes after its load.
    if (const double total_mw = selected_mw + std::max(0.0, load_mw[feeder]); total_mw < max_mw) {
      selected.push_back(feeder);
      selected_mw = total_mw;
    }
  }
  add_pickup(snapshot.time + timing::snapshot_lead, selected_mw, model, snapshot);
  std::ranges::sort(selected);
  return selected;
}

}  // namespace ras
