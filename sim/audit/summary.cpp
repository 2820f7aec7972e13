#include "sim/audit/summary.hpp"

#include <algorithm>
#include <cmath>

#include "base/time_units.hpp"
#include "sim/audit/trip_waits.hpp"

namespace ras::sim::audit {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array<std::pair<const char*, const char*>, 11> promise_names = {{
    {"P1", "one committed version"},
    {"P2", "trips within 100 ms"},
    {"P3", "reports within 150 ms"},
    {"P4", "at most one operation"},
    {"P5", "shed within 5% of the entry"},
    {"P6", "degraded operation"},
    {"P7", "durable history"},
    {"P8", "no false trip, secure grid"},
    {"P9", "no over-frequency"},
    {"expect", "the scenario's expectations"},
    {"run", "complete run and records"},
}};
constexpr std::array distribution_names = {"trip_latency_ms", "event_latency_ms",
                                           "event_overhead_ms", "report_latency_ms"};
constexpr Duration histogram_bin = 2ms;
constexpr Duration histogram_range = 200ms;

/// Nearest-rank percentiles; null with no samples.
Json summarize_distribution(std::vector<Duration> samples) {
  std::ranges::sort(samples);
  Json result = {{"count", samples.size()}};
  for (const auto& [name, per_mille] :
       {std::pair{"p50", 500U}, {"p99", 990U}, {"p999", 999U}, {"max", 1000U}}) {
    const std::size_t rank = (samples.size() * per_mille + 999) / 1000;
    result[name] = samples.empty() ? Json() : Json(to_milliseconds(samples[rank - 1]));
  }
  return result;
}

/// The last bin also holds everything beyond the range.
Json make_histogram(const std::vector<Duration>& samples) {
  std::vector<std::size_t> counts(histogram_range / histogram_bin);
  for (const Duration sample : samples) {
    ++counts[std::min<std::size_t>(sample / histogram_bin, counts.size() - 1)];
  }
  return {{"bin_ms", to_milliseconds(histogram_bin)}, {"counts", counts}};
}

Json list_events(const RunRecords& run, const Findings& findings) {
  Json list = Json::array();
  for (const auto& [index, figures] : findings.losses) {
    const Loss& loss = run.losses[index];
    if (loss.is_unloaded && !loss.is_reported) {
      continue;
    }
    Json item = {{"event_id", loss.event_id},
                 {"time_s", to_seconds(loss.time - run.span.from)},
                 {"contingency", run.grid.contingencies[loss.contingency].name},
                 {"target_count", figures.target_count}};
    if (figures.latency) {
      item["latency_ms"] = to_milliseconds(*figures.latency);
      item["floor_ms"] = to_milliseconds(figures.max_floor);
      if (const Duration overhead = compute_overhead(loss, figures);
          overhead > max_prompt_overhead) {
        item["overhead_ms"] = to_milliseconds(overhead);
        item["wait_cause"] = find_wait_cause(run, loss, figures);
      }
    }
    if (figures.episode_mw) {
      item["episode_entry_mw"] = figures.episode_mw->first;
      item["episode_shed_mw"] = figures.episode_mw->second;
    }
    list.push_back(std::move(item));
  }
  return list;
}

Json count_wait_causes(const Json& events) {
  Json causes = Json::object();
  for (const Json& event : events) {
    if (event.contains("wait_cause")) {
      Json& cause = causes
                        .emplace(event.at("wait_cause").get<std::string>(),
                                 Json{{"count", 0}, {"max_ms", 0.0}})
                        .first.value();
      cause["count"] = cause.at("count").get<int>() + 1;
      cause["max_ms"] = std::max(cause.at("max_ms"), event.at("overhead_ms"));
    }
  }
  return causes;
}

Json convert_counts(const RuleCounts& counts) {
  Json exceptions = Json::object();
  for (const auto& [excuse, count] : counts.excused) {
    exceptions[std::string(excuse)] = count;
  }
  return {{"checked", counts.checked}, {"violated", counts.violated}, {"exceptions", exceptions}};
}

Json summarize_promise(const Findings& findings, const std::string& prefix, const char* title) {
  RuleCounts total;
  for (const auto& [rule, counts] : findings.rules) {
    if (rule.starts_with(prefix)) {
      total.add_counts(counts);
    }
  }
  Json result = convert_counts(total);
  result["title"] = title;
  result["violations"] = Json::array();
  for (const std::string& violation : findings.violations) {
    if (violation.starts_with(prefix)) {
      result["violations"].push_back(violation.substr(violation.find(": ") + 2));
    }
  }
  return result;
}

std::string format_number(const Json& value, int decimal_count) {
  return value.is_number() ? fmt::format("{:.{}f}", value.get<double>(), decimal_count) : "-";
}

std::string format_promises(const Json& summary) {
  std::string text = fmt::format("{:<36} {:>9} {:>9}\n", "promise", "checked", "violated");
  for (const auto& [name, result] : summary.at("promises").items()) {
    text += fmt::format("{:<7}{:<29} {:>9} {:>9}\n", name, result.at("title").get<std::string>(),
                        result.at("checked").dump(), result.at("violated").dump());
    for (const auto& [reason, count] : result.at("exceptions").items()) {
      text += fmt::format("         {} excused: {}\n", count.dump(), reason);
    }
  }
  return text;
}

std::string format_violations(const Json& summary, std::size_t max_violation_count) {
  std::string text;
  for (const auto& [name, result] : summary.at("promises").items()) {
    const Json& violations = result.at("violations");
    const std::size_t listed_count = std::min(violations.size(), max_violation_count);
    for (std::size_t index = 0; index < listed_count; ++index) {
      text += fmt::format("{}: {}\n", name, violations[index].get<std::string>());
    }
    if (const std::size_t count = result.at("violated"); count > listed_count) {
      text += fmt::format("{}: and {} more\n", name, count - listed_count);
    }
  }
  if (const std::size_t count = summary.at("stalled_violation_count"); count > 0) {
    text += fmt::format(
        "test bed: something outside the run took the processor for {} violations\n", count);
  }
  for (const Json& fault : summary.at("test_bed_faults")) {
    text += fmt::format("test bed: {}\n", fault.get<std::string>());
  }
  return text;
}

}  // namespace

Json make_summary(const RunRecords& run, const Findings& findings) {
  const std::size_t violation_count = findings.violation_count;
  Json summary = {
      {"format_version", 1},
      {"outcome", convert_outcome(run.physical_outcome)},
      {"verdict", choose_verdict(run.physical_outcome, violation_count > 0)},
      {"passed", violation_count == 0},
      {"has_only_timing_violations", violation_count > 0 && violation_count == findings.late_count},
      {"stalled_violation_count", findings.stalled_count}};
  for (const char* key : {"scenario", "seed", "process_count", "telemetry_received_per_s"}) {
    summary[key] = run.description.value(key, nlohmann::json());
  }
  summary["test_bed_faults"] = run.description.value("test_bed_faults", nlohmann::json::array());
  for (const auto& [name, title] : promise_names) {
    summary["promises"][name] = summarize_promise(findings, name + std::string(" "), title);
  }
  for (const auto& [rule, counts] : findings.rules) {
    summary["rules"][std::string(rule)] = convert_counts(counts);
  }
  std::vector<Duration> event_latencies;
  std::vector<Duration> event_overheads;
  for (const auto& [index, figures] : findings.losses) {
    if (figures.latency) {
      event_latencies.push_back(*figures.latency);
      event_overheads.push_back(compute_overhead(run.losses[index], figures));
    }
  }
  summary["trip_latency_ms"] = summarize_distribution(findings.trip_latencies);
  summary["event_latency_ms"] = summarize_distribution(event_latencies);
  summary["event_overhead_ms"] = summarize_distribution(event_overheads);
  summary["report_latency_ms"] = summarize_distribution(findings.report_latencies);
  summary["unconfirmed_percent"] =
      findings.healthy_report_count == 0
          ? Json()
          : Json(100.0 * static_cast<double>(findings.unconfirmed_report_count) /
                 static_cast<double>(findings.healthy_report_count));
  summary["trip_latency_histogram"] = make_histogram(findings.trip_latencies);
  summary["report_latency_histogram"] = make_histogram(findings.report_latencies);
  summary["events"] = list_events(run, findings);
  summary["wait_causes"] = count_wait_causes(summary.at("events"));
  return summary;
}

std::string format_summary(const Json& summary, const PhysicalOutcome& outcome,
                           std::size_t max_violation_count) {
  std::string text = format_outcome(outcome);
  text += fmt::format(
      "\n{} events, {} processes, {} telemetry datagrams/s at the slowest controller\n\n",
      summary.at("events").size(), format_number(summary.at("process_count"), 0),
      format_number(summary.at("telemetry_received_per_s"), 0));
  text +=
      fmt::format("{:<18}{:>8}{:>8}{:>8}{:>8}{:>8}\n", "", "count", "p50", "p99", "p999", "max");
  for (const char* name : distribution_names) {
    text += fmt::format("{:<18}", name);
    for (const auto& [key, value] : summary.at(name).items()) {
      text += fmt::format("{:>8}", format_number(value, key == "count" ? 0 : 2));
    }
    text += "\n";
  }
  for (const auto& [name, cause] : summary.at("wait_causes").items()) {
    text += fmt::format("{} events waited, for up to {} ms: {}\n", cause.at("count").dump(),
                        format_number(cause.at("max_ms"), 1), name);
  }
  return fmt::format("{}\n{}\n{}{}\n", text, format_promises(summary),
                     format_violations(summary, max_violation_count),
                     format_verdict(outcome, summary.at("passed") == false));
}

}  // namespace ras::sim::audit
