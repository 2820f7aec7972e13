#include "sim/runner/step_detections.hpp"

#include <algorithm>

#include "base/time_units.hpp"

namespace ras::sim {
namespace {

using nlohmann::json;

constexpr const char* run_down_key = "run_down";
/// The relays' scans and the detectors' vote lag the power by less than this.
constexpr Duration max_step_lag = 1s;

TimePoint get_line_time(const json& record) {
  return TimePoint(Duration(record.at("time_us").get<std::int64_t>()));
}

/// The first step after the time that brings the element back.
std::optional<TimePoint> find_return_time(const std::vector<json>& steps, ContingencyId contingency,
                                          TimePoint time) {
  for (const json& step : steps) {
    const std::string action = step.at("action");
    if (get_line_time(step) > time &&
        (action == "restore" || action == "close_by_hand" ||
         (action == "return_supply" &&
          std::ranges::count(step.at("contingencies"), json(contingency)) > 0))) {
      return get_line_time(step);
    }
  }
  return std::nullopt;
}

/// Adds the report to its line, which another detector's report of the same step may have begun.
void add_step_line(const json& loss, const EventRecord& report, std::vector<EventRecord>& named,
                   std::vector<json>& lines) {
  const auto same = std::ranges::find_if(named, [&](const EventRecord& other) {
    return get_step_kind(other) == get_step_kind(report) &&
           report.detected_at - other.detected_at <= max_step_lag;
  });
  if (same != named.end()) {
    json& ids = lines[same - named.begin()].at("reported_ids");
    if (std::ranges::count(ids, json(to_string(report.id))) == 0) {
      ids.push_back(to_string(report.id));
    }
    return;
  }
  named.push_back(report);
  json& line = lines.emplace_back(loss);
  line["time_us"] = line["vote_time_us"] = to_microseconds(report.detected_at);
  line["loss_id"] = loss.at("event_id");
  line["event_id"] = to_string(report.id);
  line["reported_ids"] = json::array({to_string(report.id)});
  line["power_mw"] = report.power_kw.value_or(0) / 1000.0;
  if (report.remaining_kw) {
    line["remaining_mw"] = *report.remaining_kw / 1000.0;
  }
}

/// The lines of one physical loss and its return. reports are of its element, up to its next loss.
std::vector<json> list_loss_lines(json loss, std::optional<TimePoint> returned_at,
                                  std::span<const EventRecord> reports) {
  const TimePoint started_at = get_line_time(loss);
  const bool is_run_down = loss.contains(run_down_key);
  const Duration duration(is_run_down ? loss[run_down_key].value("duration_us", 0L) : 0);
  const TimePoint fell_until = std::min(started_at + duration, returned_at.value_or(no_deadline));
  if (is_run_down && returned_at) {
    loss[run_down_key]["returned_us"] = to_microseconds(*returned_at);
  }
  std::vector<EventRecord> named;
  std::vector<json> lines;
  for (const EventRecord& report : reports) {
    if (get_step_kind(report) == StepKind::recovery
            ? returned_at && report.detected_at >= *returned_at
            : is_run_down && report.detected_at <= fell_until + max_step_lag) {
      add_step_line(loss, report, named, lines);
    }
  }
  if (!is_run_down) {
    lines.push_back(std::move(loss));
  } else if (lines.empty() && fell_until >= started_at + duration / 3) {
    loss["time_us"] = loss["vote_time_us"] = to_microseconds(started_at + duration / 3);
    lines.push_back(std::move(loss));
  }
  return lines;
}

}  // namespace

std::vector<json> add_step_detections(std::vector<json> detections, const std::vector<json>& steps,
                                      std::vector<EventRecord> reports) {
  // A return that is found only at the next loss is reported with it.
  constexpr Duration max_vote_time = 50ms;
  std::ranges::stable_sort(detections, {}, get_line_time);
  std::ranges::stable_sort(reports, {}, &EventRecord::detected_at);
  std::vector<json> lines;
  for (auto loss = detections.begin(); loss != detections.end(); ++loss) {
    const ContingencyId contingency = loss->at("contingency");
    const TimePoint time = get_line_time(*loss);
    const auto next = std::find_if(loss + 1, detections.end(), [&](const json& other) {
      return other.at("contingency") == contingency;
    });
    const TimePoint next_at = next != detections.end() ? get_line_time(*next) : no_deadline;
    std::vector<EventRecord> own_reports;
    std::ranges::copy_if(reports, std::back_inserter(own_reports), [&](const EventRecord& report) {
      const TimePoint cause_at =
          report.detected_at - (is_surplus_step(report) ? max_vote_time : -max_vote_time / 10);
      return report.id.contingency == contingency && cause_at >= time && cause_at < next_at;
    });
    std::ranges::move(
        list_loss_lines(*loss, find_return_time(steps, contingency, time), own_reports),
        std::back_inserter(lines));
  }
  std::ranges::stable_sort(lines, {}, get_line_time);
  return lines;
}

}  // namespace ras::sim
