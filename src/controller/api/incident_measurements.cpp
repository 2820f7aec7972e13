// The measured and the predicted values of an incident's report.

#include <set>

#include "controller/api/historical_names.hpp"
#include "controller/api/incident_document.hpp"
#include "controller/api/json_values.hpp"
#include "grid/element_names.hpp"

namespace ras::api {
namespace {

constexpr std::size_t max_flow_row_count = 12;
/// Of the rating. A branch that changes less is not in the report unless it is overloaded.
constexpr double min_reported_change = 0.03;
constexpr std::size_t max_status_channel_count = 64;

/// A series of a plot, and a channel of the COMTRADE record.
struct NamedSeries {
  /// Such as "branch:17".
  std::string key;
  std::string name;
  std::string unit;
  TimeSeries series;
};

Json convert_value(std::optional<double> value) {
  return value && std::isfinite(*value) ? Json(std::round(*value * 1000) / 1000) : Json();
}

/// The load that is open at each instant by the scheme's trips, or that would be.
TimeSeries sum_shed_load(const IncidentReport& report, OperationStatus status) {
  TimeSeries series = report.trace.frequency_hz;
  std::vector<double> changes_mw(series.values.size() + 1);
  const auto get_index = [&](TimePoint time) {
    return std::clamp<std::int64_t>((time - series.started_at + series.step - 1us) / series.step, 0,
                                    std::ssize(series.values));
  };
  for (const BreakerOperation& operation : report.operations) {
    if (operation.status == status && operation.cause && operation.actuator.is_feeder() &&
        !operation.is_blocked_by_frequency()) {
      changes_mw[get_index(operation.opened_at.value_or(operation.time))] += operation.power_mw;
      if (operation.end && operation.end->closed_at) {
        changes_mw[get_index(*operation.end->closed_at)] -= operation.power_mw;
      }
    }
  }
  double load_mw = 0;
  for (std::size_t index = 0; index < series.values.size(); ++index) {
    series.values[index] = static_cast<float>(load_mw += changes_mw[index]);
  }
  return series;
}

std::vector<NamedSeries> list_series(const History& history, const IncidentReport& report) {
  const IncidentTrace& trace = report.trace;
  std::vector<NamedSeries> series;
  if (trace.has_segments) {
    series = {{"frequency", "Frequency", "Hz", trace.frequency_hz},
              {"load", "Total load", "MW", trace.load_mw},
              {"import", "Total import", "MW", trace.import_mw}};
  }
  if (report.prediction) {
    series.push_back({"predicted_frequency", "Predicted frequency with the scheme", "Hz",
                      report.prediction->with_scheme.frequency_hz});
    series.push_back({"unprotected_frequency", "Predicted frequency with no shed", "Hz",
                      report.prediction->without_scheme.frequency_hz});
  }
  series.push_back(
      {"shed_load", "Shed load", "MW", sum_shed_load(report, OperationStatus::opened)});
  if (std::ranges::count(report.operations, OperationStatus::blocked, &BreakerOperation::status) >
      0) {
    series.push_back({"blocked_load", "Load that the entries would have shed", "MW",
                      sum_shed_load(report, OperationStatus::blocked)});
  }
  for (const auto& [element, values_mw] : trace.channels_mw) {
    series.push_back(
        {fmt::format("{}:{}", element_kind_names.at(static_cast<std::size_t>(element.kind)),
                     element.index),
         get_element_name(get_model_at(history, element, report.incident.started_at), element),
         "MW", values_mw});
  }
  return series;
}

Json convert_extremes(const TimeSeries& frequency_hz, TimePoint since) {
  const auto lowest = frequency_hz.find_peak_index(since, [](float value) { return -value; });
  const auto highest = frequency_hz.find_peak_index(since, [](float value) { return value; });
  if (!lowest || !highest) {
    return {};
  }
  return {{"min_hz", convert_value(frequency_hz.values[*lowest])},
          {"min_at_us", to_microseconds(frequency_hz.get_time(*lowest))},
          {"max_hz", convert_value(frequency_hz.values[*highest])}};
}

Json convert_frequency(const FrequencyModel& model, const IncidentReport& report) {
  const TimePoint since = report.incident.started_at;
  const auto& prediction = report.prediction;
  return {{"nominal_hz", model.nominal_hz},
          {"first_stage_hz", model.get_first_stage_hz()},
          {"measured", convert_extremes(report.trace.frequency_hz, since)},
          {"predicted",
           prediction ? convert_extremes(prediction->with_scheme.frequency_hz, since) : Json()},
          {"unprotected",
           prediction ? convert_extremes(prediction->without_scheme.frequency_hz, since) : Json()}};
}

/// The flows of one branch, each from -> to.
struct FlowRow {
  std::uint32_t branch = 0;
  double rating_mw = 0;
  std::optional<double> measured_before_mw;
  std::optional<double> measured_peak_mw;
  std::optional<double> measured_mw;
  std::optional<double> predicted_before_mw;
  std::optional<double> unprotected_mw;
  std::optional<double> predicted_mw;

  /// The highest loading after the losses; 0 for a branch that they do not affect.
  double compute_relevance() const {
    double peak_mw = 0;
    double change_mw = 0;
    for (const auto& [before_mw, after_mw] : {std::pair(measured_before_mw, measured_peak_mw),
                                              std::pair(predicted_before_mw, unprotected_mw),
                                              std::pair(predicted_before_mw, predicted_mw)}) {
      peak_mw = std::max(peak_mw, std::abs(after_mw.value_or(0)));
      change_mw = std::max(change_mw, after_mw ? std::abs(*after_mw - before_mw.value_or(0)) : 0);
    }
    return rating_mw > 0 && (change_mw > min_reported_change * rating_mw || peak_mw > rating_mw)
               ? peak_mw / rating_mw
               : 0;
  }
};

FlowRow make_flow_row(const GridModel& grid, const IncidentReport& report, std::uint32_t branch) {
  FlowRow row{branch, grid.branches[branch].emergency_rating_mw};
  const Incident& incident = report.incident;
  const auto& channels_mw = report.trace.channels_mw;
  if (const auto found = channels_mw.find({ElementKind::branch, branch});
      found != channels_mw.end()) {
    const TimeSeries& series = found->second;
    const auto peak =
        series.find_peak_index(incident.started_at, [](float value) { return std::abs(value); });
    TimePoint lost_at = incident.events.empty() ? incident.ended_at : incident.started_at;
    for (const EventPointer& event : incident.events) {
      lost_at = std::max(lost_at, std::min(event->record.detected_at, incident.ended_at));
    }
    row.measured_before_mw = series.find_value(incident.started_at - series.step);
    row.measured_peak_mw = peak ? std::optional(series.values[*peak]) : std::nullopt;
    row.measured_mw = series.find_value(lost_at + 2s + timing::telemetry_period);
  }
  if (const auto& prediction = report.prediction;
      prediction && branch < prediction->initial_branch_mw.size()) {
    row.predicted_before_mw = prediction->initial_branch_mw[branch];
    row.unprotected_mw = prediction->without_scheme.branch_mw[branch];
    row.predicted_mw = prediction->with_scheme.branch_mw[branch];
  }
  return row;
}

Json convert_flows(const GridModel& grid, const IncidentReport& report) {
  std::multimap<double, FlowRow, std::greater<>> rows;
  for (std::uint32_t branch = 0; branch < grid.branches.size(); ++branch) {
    const FlowRow row = make_flow_row(grid, report, branch);
    // With a trace, a prediction alone is of interest only if it is an overload.
    const double min_relevance = report.trace.has_segments && !row.measured_mw ? 1 : 0;
    if (const double relevance = row.compute_relevance(); relevance > min_relevance) {
      rows.emplace(relevance, row);
    }
  }
  Json flows = Json::array();
  for (const auto& [relevance, row] : rows) {
    const bool is_measured_overloaded = std::abs(row.measured_peak_mw.value_or(0)) > row.rating_mw;
    if (flows.size() < max_flow_row_count || is_measured_overloaded) {
      flows.push_back({{"branch", row.branch},
                       {"name", get_element_name(grid, {ElementKind::branch, row.branch})},
                       {"rating_mw", round_mw(row.rating_mw)},
                       {"measured_before_mw", convert_value(row.measured_before_mw)},
                       {"measured_peak_mw", convert_value(row.measured_peak_mw)},
                       {"measured_mw", convert_value(row.measured_mw)},
                       {"predicted_before_mw", convert_value(row.predicted_before_mw)},
                       {"unprotected_mw", convert_value(row.unprotected_mw)},
                       {"predicted_mw", convert_value(row.predicted_mw)}});
    }
  }
  return flows;
}

}  // namespace

void add_measurements(const History& history, const IncidentReport& report, Json& document) {
  const TimePoint started_at = report.incident.started_at;
  const GridModel& grid = get_model_at(history, {ElementKind::branch, 0}, started_at);
  document["predicted_version"] =
      report.prediction ? Json(report.prediction->table.version) : Json();
  document["frequency"] = convert_frequency(grid.frequency, report);
  document["flows"] = convert_flows(grid, report);
  Json& switchings = document["switchings"] = Json::array();
  for (const auto& [element, is_closed, time] : report.trace.switchings) {
    if (element.kind != ElementKind::feeder) {
      switchings.push_back(
          {{"kind", element_kind_names.at(static_cast<std::size_t>(element.kind))},
           {"id", element.index},
           {"name", get_element_name(get_model_at(history, element, time), element)},
           {"is_closed", is_closed},
           {"time_us", to_microseconds(time)}});
    }
  }
  Json& trace = document["trace"] = {
      {"is_measured", report.trace.has_segments},
      {"started_at_us", to_microseconds(report.trace.frequency_hz.started_at)}};
  for (const auto& [key, name, unit, series] : list_series(history, report)) {
    Json values = Json::array();
    std::ranges::transform(series.values, std::back_inserter(values), convert_value);
    trace["channels"].push_back({{"key", key},
                                 {"name", name},
                                 {"unit", unit},
                                 {"step_ms", to_milliseconds(series.step)},
                                 {"values", std::move(values)}});
  }
}

comtrade::Record make_comtrade_record(const History& history, const IncidentReport& report) {
  const TimeSeries& samples = report.trace.frequency_hz;
  comtrade::Record record{.station_name = "Remedial action scheme",
                          .device_name = "Incident " + report.incident.get_id(),
                          .nominal_hz = history.models.back()->grid->frequency.nominal_hz,
                          .started_at = samples.started_at,
                          .triggered_at = report.incident.started_at,
                          .step = samples.step,
                          .sample_count = samples.values.size()};
  for (const auto& [key, name, unit, series] : list_series(history, report)) {
    comtrade::AnalogChannel& channel = record.analog_channels.emplace_back();
    channel = {name, unit};
    for (std::size_t index = 0; index < record.sample_count; ++index) {
      channel.values.push_back(series.find_value(samples.get_time(index)).value_or(NAN));
    }
  }
  for (const EventPointer& event : report.incident.events) {
    const EventRecord& loss = event->record;
    if (record.status_channels.size() < max_status_channel_count) {
      record.status_channels.push_back(
          {fmt::format("Event {} {}", to_string(loss.id),
                       get_contingency_name(history, loss.id.contingency, loss.detected_at)),
           loss.detected_at});
    }
  }
  std::set<std::pair<TripCause, bool>> causes;
  for (const BreakerOperation& operation : report.operations) {
    const bool is_blocked = operation.status == OperationStatus::blocked;
    if (operation.cause && operation.commanded_at &&
        causes.emplace(*operation.cause, is_blocked).second) {
      record.status_channels.push_back(
          {fmt::format("{} by {}", is_blocked ? "Blocked trip" : "Trip",
                       to_string(*operation.cause)),
           *operation.commanded_at});
    }
  }
  return record;
}

}  // namespace ras::api
