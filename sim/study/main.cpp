// Finds the safe import of a series of states, with and without the scheme.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <mutex>

#include "admin/registers/name_index.hpp"
#include "arming/types/deployed_model.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "base/parallel_for.hpp"
#include "base/scheduling.hpp"
#include "base/time_units.hpp"
#include "grid/grid_file.hpp"
#include "sim/study/study_report.hpp"

namespace ras::study {
namespace {

struct Arguments {
  std::string grid_file;
  std::string settings_file;
  SeriesFiles series;
  std::string areas_file;
  std::string unit_names_file;
  std::string corridors_file;
  std::vector<std::string> import_areas;
  std::vector<std::string> excluded_contingencies;
  std::filesystem::path output_directory;
  bool is_dc_only = false;
  bool may_curtail = false;
  std::size_t stride = 1;
  std::size_t thread_count = count_usable_cores();
};

/// Prints a line to standard error every few seconds. Thread-safe.
class ProgressMeter {
 public:
  explicit ProgressMeter(std::size_t total_count) : total_count_(total_count) {}

  void count_search() {
    const std::scoped_lock lock(mutex_);
    const Duration elapsed = read_monotonic_clock() - started_at_;
    if (++done_count_ == total_count_ || elapsed >= next_line_after_) {
      next_line_after_ = elapsed + 3s;
      const double share = static_cast<double>(done_count_) / static_cast<double>(total_count_);
      fmt::print(stderr, "{} of {} ({:.0f}%) after {:.0f} s, about {:.0f} s left\n", done_count_,
                 total_count_, 100 * share, to_seconds(elapsed),
                 to_seconds(elapsed) * (1 - share) / share);
    }
  }

 private:
  const std::size_t total_count_;
  const Duration started_at_ = read_monotonic_clock();
  std::mutex mutex_;
  std::size_t done_count_ = 0;
  Duration next_line_after_ = 3s;
};

std::vector<Corridor> list_corridors(const Arguments& arguments, const GridModel& grid,
                                     const Areas& areas) {
  std::vector<Corridor> corridors;
  if (!arguments.corridors_file.empty()) {
    corridors = load_corridors(arguments.corridors_file, arguments.series.encoding, grid);
  }
  for (const std::string& name : arguments.import_areas) {
    corridors.push_back({"Into " + name, find_area_buses(grid, areas, name)});
  }
  return corridors.empty() ? std::vector<Corridor>{{"Interconnectors"}} : corridors;
}

/// Returns the sentence that names them.
std::string exclude_contingencies(std::span<const std::string> names, GridModel& grid) {
  const NameIndex index("contingency", grid.contingencies);
  std::vector<std::string_view> excluded;
  for (const std::string& name : names) {
    Contingency& contingency = grid.contingencies[index.resolve_argument(name)];
    contingency.is_retired = true;
    excluded.emplace_back(contingency.name);
  }
  return fmt::format(
      "{} contingencies are studied, and no other loss.{}",
      std::ranges::count(grid.contingencies, false, &Contingency::is_retired),
      excluded.empty() ? "" : fmt::format(" Excluded: {}.", fmt::join(excluded, "; ")));
}

void run_study(const Arguments& arguments) {
  GridModel grid = load_grid(arguments.grid_file);
  Settings settings = make_default_settings(grid);
  if (!arguments.settings_file.empty()) {
    settings = load_settings_file(grid, settings, arguments.settings_file);
  }
  const std::string& encoding = arguments.series.encoding;
  const Areas areas =
      arguments.areas_file.empty() ? Areas{} : load_areas(arguments.areas_file, encoding, grid);
  TargetIndex targets(grid, areas);
  if (!arguments.unit_names_file.empty()) {
    targets.load_unit_names(arguments.unit_names_file, encoding);
  }
  StateSeries series(grid, targets, arguments.series);
  series.keep_sample(arguments.stride);
  const std::vector<Corridor> corridors = list_corridors(arguments, grid, areas);
  if (arguments.is_dc_only) {
    grid.ac.reset();
  }

  StudyResults results{grid, series, series.describe_columns()};
  for (const auto& [name, is_inside] : areas) {
    results.notes.push_back(
        fmt::format("Area {} has {} buses.", name, std::ranges::count(is_inside, true)));
  }
  const std::size_t state_count = series.get_times().size();
  for (const Corridor& corridor : corridors) {
    results.notes.push_back(describe_corridor(grid, corridor));
    results.corridors.push_back({corridor.name, std::vector<StateResult>(state_count)});
  }
  results.notes.push_back(exclude_contingencies(arguments.excluded_contingencies, grid));
  results.notes.emplace_back(grid.ac
                                 ? "Every limit has passed the AC check."
                                 : "The model is DC: voltages and reactive flows are not checked.");
  fmt::print(stderr, "{}\n", fmt::join(results.notes, "\n"));
  results.notes.push_back(
      fmt::format("Grid: {}. Settings: {}. States: {}.", arguments.grid_file,
                  arguments.settings_file.empty() ? "the defaults" : arguments.settings_file,
                  fmt::join(arguments.series.paths, ", ")));
  create_directories_durably(arguments.output_directory);

  const ImportStudy study(grid, settings, series, arguments.may_curtail);
  const std::size_t search_count = corridors.size() * state_count;
  ProgressMeter progress(search_count);
  run_parallel_for(search_count, arguments.thread_count, [&](std::size_t search) {
    const std::size_t corridor = search % corridors.size();
    const std::size_t state = search / corridors.size();
    results.corridors[corridor].states[state] = study.study_state(state, corridors[corridor]);
    progress.count_search();
  });
  const auto csv_path = arguments.output_directory / "study.csv";
  const auto html_path = arguments.output_directory / "study.html";
  write_file_durably(csv_path, as_byte_view(format_results_csv(results)));
  write_file_durably(html_path, as_byte_view(format_results_html(results)));
  fmt::print("{}Wrote {} and {}\n", format_results_summary(results), csv_path.string(),
             html_path.string());
}

void add_options(CLI::App& app, Arguments& arguments) {
  app.add_option("--grid", arguments.grid_file,
                 "The grid file (JSON), from ras-grid or a deployment")
      ->required();
  app.add_option("--states", arguments.series.paths,
                 "CSV files with a row for each time, and a column of MW for each load or unit")
      ->required();
  app.add_option("-o,--output-directory", arguments.output_directory,
                 "For study.csv and study.html")
      ->required();
  app.add_option("--settings", arguments.settings_file, "JSON object of the settings to change");
  app.add_option("--areas", arguments.areas_file, "CSV: the area of each bus, substation or zone");
  app.add_option("--unit-names", arguments.unit_names_file,
                 "CSV: the names that the states give to units");
  app.add_option("--import-area", arguments.import_areas,
                 "Study the AC branches into these areas or zones");
  app.add_option("--corridors", arguments.corridors_file,
                 "CSV: the branches of each AC corridor to study");
  app.add_option("--exclude", arguments.excluded_contingencies,
                 "Contingencies to leave out, by ID or name");
  app.add_option("--ignore-column", arguments.series.ignored_columns,
                 "Headers of the states to skip");
  const std::map<std::string, DateOrder> orders = {{"day-first", DateOrder::day_first},
                                                   {"month-first", DateOrder::month_first}};
  app.add_option_function<std::string>(
         "--date-order",
         [&arguments, orders](const std::string& name) {
           arguments.series.date_order = orders.at(name);
         },
         "For dates such as 01/02/2024")
      ->check(CLI::IsMember(orders));
  app.add_option("--encoding", arguments.series.encoding, "Of the CSV files")
      ->capture_default_str();
  app.add_flag("--curtail", arguments.may_curtail,
               "The stated outputs are available power: lower them until some import is secure");
  app.add_flag("--dc-only", arguments.is_dc_only, "Ignore the grid's AC data");
  app.add_option("--every", arguments.stride, "Study only every Nth state, for a quick estimate")
      ->check(CLI::Range(std::size_t{1}, StateSeries::max_state_count));
  app.add_option("--threads", arguments.thread_count, "By default one for each core")
      ->check(CLI::Range(1, 1024));
}

}  // namespace
}  // namespace ras::study

int main(int argument_count, char** argument_values) {
  ras::study::Arguments arguments;
  CLI::App app("Finds the safe import of each state of a series, with and without the scheme.",
               "ras-study");
  try {
    ras::study::add_options(app, arguments);
    app.parse(argument_count, argument_values);
    ras::study::run_study(arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "ras-study: {}\n", error.what());
    return dynamic_cast<const ras::InputError*>(&error) != nullptr ? 2 : 1;
  }
  return 0;
}
