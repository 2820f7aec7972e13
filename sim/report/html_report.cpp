#include "sim/report/html_report.hpp"

#include <fmt/format.h>

#include "base/files.hpp"
#include "grid/grid_file.hpp"
#include "sim/audit/json_records.hpp"
#include "sim/report/html_markup.hpp"
#include "sim/report/svg_chart.hpp"

namespace ras::sim {
namespace {

using nlohmann::json;
using Style = ChartSeries::Style;

constexpr std::size_t max_listed_violation_count = 50;
constexpr std::size_t max_listed_element_count = 6;

/// The member as escaped text; empty if it is absent.
std::string format_member(const json& object, const char* key, int decimal_count = 1) {
  const json value = object.value(key, json());
  if (value.is_number_float()) {
    return fmt::format("{:.{}f}", value.get<double>(), decimal_count);
  }
  return value.is_null() ? ""
                         : escape_html(value.is_string() ? value.get<std::string>() : value.dump());
}

std::string highlight(const std::string& markup, bool is_abnormal) {
  return is_abnormal ? fmt::format(R"(<span class="abnormal">{}</span>)", markup) : markup;
}

std::string render_outcome(const json& outcome) {
  const auto format_count = [&](const std::string& key) {
    return highlight(format_member(outcome, key.c_str()), outcome.at(key) != 0);
  };
  std::vector<HtmlRow> limits;
  for (const auto& [title, kind, extreme, unit] :
       {std::array{"under the first stage", "underfrequency", "min_frequency_hz", " Hz"},
        {"over the upper limit", "overfrequency", "max_frequency_hz", " Hz"},
        {"overloaded", "overloaded", "max_loading_percent", "%"}}) {
    limits.push_back(
        {title, format_count(fmt::format("{}_episodes", kind)),
         format_count(fmt::format("{}_excursions", kind)),
         outcome.at(extreme).is_null() ? "" : format_member(outcome, extreme, 2) + unit});
  }
  std::vector<HtmlRow> causes{{"all", format_member(outcome, "shed_mw")}};
  const json& shed_mw = outcome.at("shed_mw_by_cause");
  for (const auto& [cause, load_mw] : shed_mw.items()) {
    causes.push_back({escape_html(cause), format_member(shed_mw, cause.c_str())});
  }
  return render_table(
             fmt::format("Physical outcome, with nothing excused: {} of {} episodes insecure",
                         format_count("insecure_episodes"), format_member(outcome, "episodes")),
             {"", "episodes", "excursions", "extreme"}, limits) +
         render_table("Load shed", {"cause", "MW"}, causes);
}

std::string render_promises(const json& summary) {
  std::vector<HtmlRow> promises;
  std::vector<HtmlRow> violations;
  for (const auto& [name, result] : summary.at("promises").items()) {
    std::string exceptions;
    for (const auto& [reason, count] : result.at("exceptions").items()) {
      exceptions += fmt::format("{}: {}<br>", escape_html(reason), escape_html(count.dump()));
    }
    promises.push_back(
        {escape_html(name), format_member(result, "title"), format_member(result, "checked"),
         highlight(format_member(result, "violated"), result.at("violated") != 0), exceptions});
    const json& messages = result.at("violations");
    for (std::size_t index = 0; index < std::min(messages.size(), max_listed_violation_count);
         ++index) {
      violations.push_back({escape_html(name), escape_html(messages[index].get<std::string>())});
    }
  }
  for (const json& fault : summary.at("test_bed_faults")) {
    violations.push_back({"test bed", escape_html(fault.get<std::string>())});
  }
  return render_table("Promises", {"", "promise", "checked", "violated", "exceptions"}, promises) +
         render_table(
             fmt::format("Violations (the first {} of each promise)", max_listed_violation_count),
             {"promise", "violation"}, violations);
}

std::string render_latencies(const json& summary) {
  std::vector<HtmlRow> rows;
  for (const auto& [key, label] : {std::pair{"trip_latency_ms", "each trip"},
                                   {"event_latency_ms", "each event's last trip"},
                                   {"event_overhead_ms", "the same, less the network's delay"},
                                   {"report_latency_ms", "each first report"}}) {
    HtmlRow& row = rows.emplace_back(HtmlRow{label});
    for (const char* statistic : {"count", "p50", "p99", "p999", "max"}) {
      row.push_back(format_member(summary.at(key), statistic, 2));
    }
  }
  return render_table("Latency from detection, ms", {"", "count", "p50", "p99", "p99.9", "max"},
                      rows);
}

std::string render_events(const json& summary) {
  std::vector<HtmlRow> rows;
  for (const json& event : summary.at("events")) {
    rows.push_back(
        {format_member(event, "time_s", 3), format_member(event, "event_id"),
         format_member(event, "contingency"), format_member(event, "target_count"),
         highlight(format_member(event, "latency_ms"), event.value("latency_ms", 0.0) > 100),
         format_member(event, "floor_ms"), format_member(event, "episode_entry_mw"),
         format_member(event, "episode_shed_mw")});
  }
  return render_table("Events",
                      {"time, s", "event", "element", "new targets", "last trip, ms", "network, ms",
                       "episode's entry, MW", "episode's shed, MW"},
                      rows);
}

std::string render_physics(const std::filesystem::path& directory) {
  std::vector<HtmlRow> rows;
  read_json_lines(directory / "physics.jsonl", [&](const json& record) {
    const auto ids = record.at("event_ids").get<std::vector<std::string>>();
    rows.push_back({escape_html(fmt::format("{}", fmt::join(ids, ", "))),
                    format_member(record, "shed_mw"), format_member(record, "min_frequency_hz", 2),
                    highlight(format_member(record, "max_loading_percent"),
                              record.at("max_loading_percent") > 100),
                    format_member(record, "max_loading_without_shed_percent")});
  });
  return render_table(
      "Grid after each episode",
      {"events", "shed, MW", "nadir if not restored, Hz", "highest loading, %", "with no shed, %"},
      rows);
}

double get_scenario_time_s(const json& record, TimePoint start) {
  return std::chrono::duration<double>(read_time(record) - start).count();
}

std::string render_steps(const std::filesystem::path& directory, TimePoint start) {
  std::vector<HtmlRow> rows;
  read_json_lines(directory / "steps.jsonl", [&](const json& step) {
    std::string keys;
    for (const auto& [key, value] : step.items()) {
      if (key != "time_us" && key != "at_s" && key != "action" && !value.empty()) {
        keys += fmt::format("{} = {}; ", key,
                            value.size() > max_listed_element_count
                                ? fmt::format("({} items)", value.size())
                                : value.dump());
      }
    }
    rows.push_back({fmt::format("{:.3f}", get_scenario_time_s(step, start)),
                    format_member(step, "action"), escape_html(keys)});
  });
  return render_table("Steps", {"time, s", "action", "keys"}, rows);
}

std::string render_histogram(const json& histogram, const char* title, double deadline_ms) {
  ChartSeries bars{Style::bars, {}};
  const double bin_ms = histogram.at("bin_ms");
  for (const double count : histogram.at("counts")) {
    bars.points.push_back({bin_ms * static_cast<double>(bars.points.size()), count});
  }
  return render_chart({title, "ms from detection", {bars}, {deadline_ms, "deadline", true}, {}});
}

std::string render_time_charts(const std::filesystem::path& directory, const json& summary,
                               TimePoint start) {
  ChartSeries frequency;
  ChartSeries loading;
  read_json_lines(directory / "frequency.jsonl", [&](const json& sample) {
    if (const double time_s = get_scenario_time_s(sample, start); time_s >= 0) {
      frequency.points.push_back({time_s, sample.at("frequency_hz")});
      loading.points.push_back({time_s, sample.at("max_loading_percent")});
    }
  });
  ChartSeries latencies{Style::dots, {}};
  ChartSeries floors{Style::dots, {}, true};
  for (const json& event : summary.at("events")) {
    if (event.contains("latency_ms")) {
      latencies.points.push_back({event.at("time_s"), event.at("latency_ms")});
      floors.points.push_back({event.at("time_s"), event.at("floor_ms")});
    }
  }
  const FrequencyModel model = load_grid(directory / "grid.json").frequency;
  const double end_s = frequency.points.empty() ? 0 : frequency.points.back().x;
  const char* const x_label = "scenario time, s";
  return render_chart({"Frequency, Hz",
                       x_label,
                       {frequency},
                       {model.get_first_stage_hz(), "first under-frequency stage"},
                       {{0, model.nominal_hz}}}) +
         render_chart({"Highest branch loading, %",
                       x_label,
                       {loading},
                       {100, "emergency rating"},
                       {{0, 60}, {0, 110}}}) +
         render_chart({"Last trip of each event, ms (grey: the network's delay)",
                       x_label,
                       {floors, latencies},
                       {100, "deadline"},
                       {{0, 0}, {end_s, 110}}});
}

}  // namespace

std::filesystem::path write_html_report(const std::filesystem::path& directory) {
  TimePoint start;
  read_json_file(directory / "run.json",
                 [&](const json& run) { start = read_time(run, "start_time_us"); });
  json summary;
  read_json_file(directory / "summary.json", [&](const json& content) { summary = content; });
  const std::string verdict = format_member(summary, "verdict");
  const std::string scenario = format_member(summary, "scenario");
  std::string page =
      start_page(scenario) +
      fmt::format(
          "<h1>{}: {}</h1><p>Seed {}, {} events, {} processes, {} telemetry datagrams/s at the "
          "slowest controller.</p>\n",
          scenario, highlight(verdict, verdict != "passed"), format_member(summary, "seed"),
          summary.at("events").size(), format_member(summary, "process_count"),
          format_member(summary, "telemetry_received_per_s", 0));
  page +=
      render_outcome(summary.at("outcome")) + render_promises(summary) + render_latencies(summary);
  page +=
      R"(<h2>Plots</h2><div class="charts">)" +
      render_histogram(summary.at("trip_latency_histogram"), "Trips by latency", 100) +
      render_histogram(summary.at("report_latency_histogram"), "First reports by latency", 150) +
      render_time_charts(directory, summary, start) + "</div>\n";
  page += render_events(summary) + render_physics(directory) + render_steps(directory, start) +
          "</html>\n";

  std::filesystem::path path = directory / "report.html";
  write_file_durably(path, as_byte_view(page));
  return path;
}

}  // namespace ras::sim
