#include "sim/study/study_report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/csv/csv_writer.hpp"
#include "grid/element_names.hpp"
#include "sim/report/html_markup.hpp"
#include "sim/report/svg_chart.hpp"

namespace ras::study {
namespace {

using sim::escape_html;
using sim::HtmlRow;
using Side = SafeImport StateResult::*;

constexpr std::size_t max_listed_constraint_count = 8;
/// A longer series is plotted as daily means.
constexpr double max_unaveraged_h = 31 * 24;
constexpr std::array<std::pair<const char*, Side>, 2> sides = {
    {{"without the scheme", &StateResult::without_scheme},
     {"with the scheme", &StateResult::with_scheme}}};

double sum_states(const CorridorResults& corridor, const auto& get_value) {
  double sum = 0;
  for (const StateResult& state : corridor.states) {
    sum += get_value(state);
  }
  return sum;
}

std::string get_contingency_name(const GridModel& grid, std::optional<ContingencyId> id) {
  return id ? grid.contingencies[*id].name : "";
}

/// Each is a label and a value.
std::vector<HtmlRow> list_totals(const StudyResults& results, const CorridorResults& corridor) {
  const double step_h = results.series.get_step_h();
  const auto count = static_cast<double>(corridor.states.size());
  std::vector<HtmlRow> rows;
  for (const auto& [name, side] : sides) {
    const double sum_mw = sum_states(corridor, [member = side](const StateResult& state) {
      return (state.*member).limit_mw.value_or(0);
    });
    const double insecure_count = sum_states(corridor, [member = side](const StateResult& state) {
      return (state.*member).limit_mw ? 0 : 1;
    });
    rows.push_back({fmt::format("Mean safe import {}", name),
                    fmt::format("{:.0f} MW; no import is secure for {:.0f} of {:.0f} h",
                                sum_mw / count, insecure_count * step_h, count * step_h)});
  }
  const auto get_comparable_gain_mw = [](const StateResult& state) {
    return state.without_scheme.limit_mw ? state.get_gain_mw() : 0;
  };
  rows.push_back(
      {"Import capacity gained",
       fmt::format("{:.0f} MWh, of which {:.0f} MWh in hours that have a secure import without it",
                   step_h * sum_states(corridor, std::mem_fn(&StateResult::get_gain_mw)),
                   step_h * sum_states(corridor, get_comparable_gain_mw))});
  if (const double curtailed_mwh = step_h * sum_states(corridor,
                                                       [](const StateResult& state) {
                                                         return std::max(0.0, state.curtailed_mw);
                                                       });
      curtailed_mwh >= 1) {
    rows.push_back({"Stated output curtailed",
                    fmt::format("{:.0f} MWh, with and without the scheme alike", curtailed_mwh)});
  }
  const auto get_shed_mw = [](const StateResult& state) { return state.with_scheme.max_shed_mw; };
  const auto worst = std::ranges::max_element(corridor.states, {}, get_shed_mw);
  rows.push_back({"Load at risk at that import",
                  get_shed_mw(*worst) == 0
                      ? "none"
                      : fmt::format("{:.0f} MW on average; at most {:.0f} MW, at {}, for {}",
                                    sum_states(corridor, get_shed_mw) / count, get_shed_mw(*worst),
                                    results.series.format_time(worst - corridor.states.begin()),
                                    get_contingency_name(
                                        results.grid, worst->with_scheme.max_shed_contingency))});
  return rows;
}

/// The descriptions, and how many states each has; the most common first. is_secure selects the
/// states that have a limit, or those that have none.
std::vector<std::pair<std::string, std::size_t>> count_constraints(const CorridorResults& corridor,
                                                                   Side side, bool is_secure) {
  std::map<std::string, std::size_t> counts;
  for (const StateResult& state : corridor.states) {
    if (const SafeImport& result = state.*side; result.limit_mw.has_value() == is_secure) {
      // Without the value of a voltage, which differs from state to state.
      const std::string& description = result.constraint.description;
      ++counts[result.constraint.contingency || result.constraint.branch
                   ? description
                   : description.substr(0, description.find(':'))];
    }
  }
  std::vector<std::pair<std::string, std::size_t>> sorted(counts.begin(), counts.end());
  std::ranges::stable_sort(sorted, std::greater{}, [](const auto& item) { return item.second; });
  return sorted;
}

std::string render_constraints(const StudyResults& results, const CorridorResults& corridor) {
  std::string markup;
  for (const bool is_secure : {true, false}) {
    for (const auto& [name, side] : sides) {
      auto counts = count_constraints(corridor, side, is_secure);
      while (counts.size() > max_listed_constraint_count + 1) {
        counts[max_listed_constraint_count] = {
            "others", counts[max_listed_constraint_count].second + counts.back().second};
        counts.pop_back();
      }
      std::vector<HtmlRow> rows;
      rows.reserve(counts.size());
      for (const auto& [description, count] : counts) {
        rows.push_back(
            {fmt::format("{:.1f}", static_cast<double>(count) * results.series.get_step_h()),
             escape_html(description)});
      }
      markup += sim::render_table(
          fmt::format("{} {}", is_secure ? "What limits the import" : "Why no import is secure",
                      name),
          {"hours", is_secure ? "at a higher import" : "at the import that comes nearest"}, rows);
    }
  }
  return markup;
}

std::vector<sim::ChartPoint> list_time_points(const StudyResults& results,
                                              const CorridorResults& corridor,
                                              const auto& get_value) {
  const std::vector<StateTime>& times = results.series.get_times();
  const bool is_averaged =
      static_cast<double>((times.back() - times.front()).count()) / 60 > max_unaveraged_h;
  std::map<double, std::pair<double, double>> sums;
  for (std::size_t state = 0; state < times.size(); ++state) {
    const double day = static_cast<double>((times[state] - times.front()).count()) / 1440;
    auto& [sum, count] = sums[is_averaged ? std::floor(day) : day];
    sum += get_value(corridor.states[state]);
    ++count;
  }
  std::vector<sim::ChartPoint> points;
  points.reserve(sums.size());
  for (const auto& [day, total] : sums) {
    points.push_back({day, total.first / total.second});
  }
  return points;
}

std::vector<sim::ChartPoint> list_duration_points(const StudyResults& results,
                                                  const CorridorResults& corridor,
                                                  const auto& get_value) {
  std::vector<double> values(corridor.states.size());
  std::ranges::transform(corridor.states, values.begin(), get_value);
  std::ranges::sort(values, std::greater{});
  std::vector<sim::ChartPoint> points;
  points.reserve(values.size());
  for (const double value : values) {
    points.push_back({static_cast<double>(points.size() + 1) * results.series.get_step_h(), value});
  }
  return points;
}

std::string render_charts(const StudyResults& results, const CorridorResults& corridor) {
  const auto render_pair = [&](const std::string& title, const auto& get_primary,
                               const auto& get_secondary) {
    const auto style =
        corridor.states.size() > 1 ? sim::ChartSeries::Style::line : sim::ChartSeries::Style::dots;
    auto primary = list_time_points(results, corridor, get_primary);
    const bool is_averaged = primary.size() < corridor.states.size();
    return sim::render_chart(
               {.title = title + (is_averaged ? ", daily mean" : ""),
                .x_label = "days since " + results.series.format_time(0),
                .series = {{style, list_time_points(results, corridor, get_secondary), true},
                           {style, std::move(primary)}}}) +
           sim::render_chart(
               {.title = title + ", sorted",
                .x_label = "hours with at least this value",
                .series = {{style, list_duration_points(results, corridor, get_secondary), true},
                           {style, list_duration_points(results, corridor, get_primary)}},
                .extent = {{0, 0}}});
  };
  return R"(<div class="charts">)" +
         render_pair(
             "Safe MW with (blue) and without (grey) the scheme",
             [](const StateResult& state) { return state.with_scheme.limit_mw.value_or(0); },
             [](const StateResult& state) { return state.without_scheme.limit_mw.value_or(0); }) +
         render_pair("MW gained (blue) and MW at risk (grey)",
                     std::mem_fn(&StateResult::get_gain_mw),
                     [](const StateResult& state) { return state.with_scheme.max_shed_mw; }) +
         "</div>\n";
}

double round_tenth(double value) {
  return std::round(10 * value) / 10 + 0.0;
}

void add_constraint_cells(const GridModel& grid, const SafeImport& result, CsvWriter& csv) {
  const ImportConstraint& constraint = result.constraint;
  csv.add_text(import_constraint_names.at(static_cast<std::size_t>(constraint.kind)))
      .add_text(get_contingency_name(grid, constraint.contingency))
      .add_text(constraint.branch
                    ? get_element_name(grid, {ElementKind::branch, *constraint.branch})
                    : "")
      .add_text((result.limit_mw ? "" : "no import is secure: ") + constraint.description);
}

}  // namespace

std::string format_results_csv(const StudyResults& results) {
  CsvWriter csv({"time", "corridor", "load_mw", "curtailed_mw", "import_mw", "safe_without_mw",
                 "safe_with_mw", "gain_mw", "gain_mwh", "at_risk_mw", "at_risk_contingency",
                 "without_constraint", "without_contingency", "without_branch",
                 "without_description", "with_constraint", "with_contingency", "with_branch",
                 "with_description"});
  for (const CorridorResults& corridor : results.corridors) {
    for (std::size_t index = 0; index < corridor.states.size(); ++index) {
      const StateResult& state = corridor.states[index];
      csv.add_text(results.series.format_time(index)).add_text(corridor.name);
      for (const double value_mw : {state.load_mw, state.curtailed_mw, state.import_mw}) {
        csv.add_number(round_tenth(value_mw));
      }
      for (const auto& [name, side] : sides) {
        const std::optional<double> limit_mw = (state.*side).limit_mw;
        limit_mw ? csv.add_number(round_tenth(*limit_mw)) : csv.add_text("");
      }
      csv.add_number(round_tenth(state.get_gain_mw()))
          .add_number(round_tenth(state.get_gain_mw() * results.series.get_step_h()))
          .add_number(round_tenth(state.with_scheme.max_shed_mw))
          .add_text(get_contingency_name(results.grid, state.with_scheme.max_shed_contingency));
      for (const auto& [name, side] : sides) {
        add_constraint_cells(results.grid, state.*side, csv);
      }
      csv.end_row();
    }
  }
  return csv.get_text();
}

std::string format_results_html(const StudyResults& results) {
  std::string page = sim::start_page("Safe import study") +
                     "<h1>Safe import study</h1><p>The safe import is the highest at which the "
                     "base case and the loss of any "
                     "one contingency are secure. The gain is capacity: whether it is used depends "
                     "on the market. The load "
                     "at risk is the most that one contingency sheds at that import.</p>\n";
  for (const CorridorResults& corridor : results.corridors) {
    std::vector<HtmlRow> totals = list_totals(results, corridor);
    for (HtmlRow& row : totals) {
      row.back() = escape_html(row.back());
    }
    page += sim::render_table(escape_html(corridor.name), {"result", "value"}, totals) + "<br>" +
            render_charts(results, corridor) + render_constraints(results, corridor);
  }
  page += "<h2>Inputs and assumptions</h2><ul>";
  for (const std::string& note : results.notes) {
    page += "\n<li>" + escape_html(note);
  }
  return page + "</ul></html>\n";
}

std::string format_results_summary(const StudyResults& results) {
  std::string text;
  for (const CorridorResults& corridor : results.corridors) {
    text += corridor.name + "\n";
    std::vector<HtmlRow> rows = list_totals(results, corridor);
    for (const bool is_secure : {true, false}) {
      if (const auto counts = count_constraints(corridor, &StateResult::with_scheme, is_secure);
          !counts.empty()) {
        rows.push_back({is_secure ? "Most common limit with the scheme"
                                  : "Most common cause of no secure import",
                        counts.front().first});
      }
    }
    for (const HtmlRow& row : rows) {
      text += fmt::format("  {:<39}{}\n", row.front(), row.back());
    }
  }
  return text;
}

}  // namespace ras::study
