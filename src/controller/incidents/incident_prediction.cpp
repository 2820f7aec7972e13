#include "controller/incidents/incident_prediction.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "arming/estimation/operating_point.hpp"
#include "base/errors.hpp"
#include "base/time_units.hpp"
#include "controller/state/model_history.hpp"
#include "controller/tracking/event_summary.hpp"
#include "grid/frequency_response.hpp"
#include "scheme/protocol/balance_step.hpp"

namespace ras {
namespace {

/// The governors' limits follow the dispatch after this many steps of the series.
constexpr std::size_t response_update_step_count = 5;

/// One change of the grid.
struct BalanceChange {
  TimePoint time{};
  double deficit_mw = 0;
  /// A supply that opens, and takes its inertia and its governor with it.
  std::optional<std::uint32_t> opened_generator;
  double shed_mw = 0;
};

/// The state after the changes, which are in time order.
struct Disturbance {
  OperatingPoint point;
  std::vector<BalanceChange> changes;
};

void add_loss(const GridModel& model, const TableDetails& details, const EventRecord& event,
              Disturbance& disturbance) {
  // The unit's trip is part of its entry.
  if (event.commanded_by || event.id.contingency >= model.contingencies.size()) {
    return;
  }
  const Contingency& contingency = model.contingencies[event.id.contingency];
  OperatingPoint& point = disturbance.point;
  if (contingency.kind == ContingencyKind::line) {
    point.topology.set_in_service(contingency, false);
    disturbance.changes.push_back(
        {event.detected_at, event.lost_supply_kw
                                ? *event.lost_supply_kw / 1000.0
                                : details.contingencies[event.id.contingency].radial_supply_mw});
    return;
  }
  double& output_mw = point.generator_mw[contingency.element];
  const auto step_kw = get_step_kw(event);
  BalanceChange change{event.detected_at,
                       step_kw ? static_cast<double>(*step_kw) / 1000 : output_mw};
  if (has_no_lost_supply(event)) {
    change = {event.detected_at, 0};
  }
  point.topology.set_in_service(contingency, event.remaining_kw.has_value());
  output_mw = event.remaining_kw.value_or(0) / 1000.0;
  if (!event.remaining_kw) {
    change.opened_generator = contingency.element;
  }
  disturbance.changes.push_back(change);
}

void add_entries(std::span<const EventPointer> episode, Disturbance& disturbance) {
  const EpisodeSummary summary = summarize_episode(episode);
  OperatingPoint& point = disturbance.point;
  for (std::size_t index = 0; index < episode.size(); ++index) {
    const PrefixEntry& entry = summary.prefix_entries[index];
    const TimePoint time = summary.events[index].detected_at + timing::shed_delay;
    double shed_mw = 0;
    for (const FeederId feeder : entry.feeders) {
      shed_mw += feeder < point.feeder_mw.size() ? std::exchange(point.feeder_mw[feeder], 0) : 0;
    }
    disturbance.changes.push_back({time, -shed_mw, std::nullopt, shed_mw});
    for (const auto& [unit, output_mw] : entry.units) {
      const std::uint32_t generator = get_generator_index(unit);
      if (generator < point.generator_mw.size() && point.topology.generators[generator]) {
        point.topology.generators[generator] = false;
        point.generator_mw[generator] = 0;
        disturbance.changes.push_back({time, output_mw, generator});
      }
    }
  }
}

/// Moves the units' outputs by change_mw, in proportion to their participation and within their
/// ranges. Returns the part that they have taken.
double redispatch_units(const GridModel& model, double change_mw, OperatingPoint& point) {
  const auto get_room_mw = [&](std::size_t unit) {
    const double output_mw = point.generator_mw[unit];
    return std::max(0.0,
                    change_mw > 0 ? model.generators[unit].capacity_mw - output_mw : output_mw);
  };
  const auto get_weight = [&](std::size_t unit) {
    return point.topology.generators[unit] && get_room_mw(unit) > 0
               ? model.generators[unit].participation
               : 0;
  };
  double total_weight = 0;
  for (std::size_t unit = 0; unit < model.generators.size(); ++unit) {
    total_weight += get_weight(unit);
  }
  double taken_mw = 0;
  for (std::size_t unit = 0; total_weight > 0 && unit < model.generators.size(); ++unit) {
    const double share_mw = std::copysign(
        std::min(std::abs(change_mw) * get_weight(unit) / total_weight, get_room_mw(unit)),
        change_mw);
    point.generator_mw[unit] += share_mw;
    taken_mw += share_mw;
  }
  return taken_mw;
}

/// initial is the main island before the changes. Generation control removes the deficit with
/// FrequencyModel::agc_time_constant_s, from the same reserve as the governors use.
TimeSeries predict_frequency(const GridModel& model, OperatingPoint initial,
                             std::span<const BalanceChange> changes, TimeSeries series,
                             double initial_hz) {
  double load_mw = std::reduce(initial.feeder_mw.begin(), initial.feeder_mw.end());
  const auto compute_response = [&] {
    return compute_frequency_response(model, initial.topology, load_mw, initial.generator_mw);
  };
  FrequencyResponse response = compute_response();
  FrequencyState state;
  double deficit_mw = 0;
  TimePoint time = series.started_at;
  const auto advance_to = [&](TimePoint until) {
    if (until > time) {
      state = advance_frequency(response, state, deficit_mw, until - time);
      const double share =
          -std::expm1(-to_seconds(until - time) / model.frequency.agc_time_constant_s);
      deficit_mw -= redispatch_units(model, share * deficit_mw, initial);
      time = until;
    }
  };
  for (std::size_t index = 0; index < series.values.size(); ++index) {
    bool has_changed = index % response_update_step_count == 0;
    for (; !changes.empty() && changes.front().time <= series.get_time(index);
         changes = changes.subspan(1)) {
      const BalanceChange& change = changes.front();
      advance_to(change.time);
      deficit_mw += change.deficit_mw;
      load_mw -= change.shed_mw;
      if (change.opened_generator) {
        initial.topology.generators[*change.opened_generator] = false;
      }
      has_changed = true;
    }
    if (has_changed) {
      response = compute_response();
    }
    advance_to(series.get_time(index));
    series.values[index] = static_cast<float>(initial_hz - state.drop_hz);
  }
  return series;
}

}  // namespace

std::optional<IncidentPrediction> predict_incident(const History& history, const Incident& incident,
                                                   const IncidentTrace& trace) {
  const TablePointer stored =
      incident.events.empty() ? nullptr : history.find_table(incident.events.front()->entry.table);
  if (!stored) {
    return std::nullopt;
  }
  const auto [model, table] = bind_to_own_model(history, stored);
  const TableDetails details = decode_stored_details(*table);
  IncidentPrediction prediction{stored->image.id, model};
  OperatingPoint initial = make_operating_point(*model, details);
  try {
    const PowerFlow intact(*model, initial.topology);
    FlowSolution solution = intact.solve(initial.feeder_mw, initial.generator_mw);
    initial.generator_mw = std::move(solution.generator_output_mw);
    prediction.initial_branch_mw = std::move(solution.branch_flow_mw);

    Disturbance unprotected{initial};
    for (const EventPointer& event : incident.events) {
      const ContingencyId id = event->record.id.contingency;
      prediction.element_mw.push_back(id < details.contingencies.size()
                                          ? std::optional<double>(details.contingencies[id].flow_mw)
                                          : std::nullopt);
      add_loss(*model, details, event->record, unprotected);
    }
    Disturbance protected_case = unprotected;
    for (const std::vector<EventPointer>& episode : incident.episodes) {
      add_entries(episode, protected_case);
    }
    std::ranges::stable_sort(protected_case.changes, {}, &BalanceChange::time);

    const PowerFlow disturbed = intact.with_topology(unprotected.point.topology);
    const OperatingPoint main_island = restrict_to_main_island(*model, initial);
    const double initial_hz = trace.frequency_hz.find_value(incident.started_at - 500ms)
                                  .value_or(model->frequency.nominal_hz);
    const auto predict_course = [&, &grid = *model](const Disturbance& disturbance) {
      return PredictedCourse{
          predict_frequency(grid, main_island, disturbance.changes, trace.frequency_hz, initial_hz),
          disturbed.with_topology(disturbance.point.topology)
              .solve_disturbed(disturbance.point.feeder_mw, disturbance.point.generator_mw)
              .branch_flow_mw};
    };
    prediction.with_scheme = predict_course(protected_case);
    prediction.without_scheme = predict_course(unprotected);
  } catch (const InputError&) {
    // The losses have left a singular network.
    return std::nullopt;
  }
  return prediction;
}

}  // namespace ras
