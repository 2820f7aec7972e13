#include "sim/study/state_series.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/errors.hpp"

namespace ras::study {
namespace {

/// A load that differs from the grid's by a larger factor is in another unit than MW.
constexpr double max_load_multiple = 20;
constexpr double max_capacity_multiple = 1.1;
/// Of a load: by how much its rounded parts may exceed it.
constexpr double sum_tolerance_share = 0.001;

double sum_nominal_mw(const GridModel& grid, std::span<const FeederId> feeders) {
  double load_mw = 0;
  for (const FeederId feeder : feeders) {
    load_mw += grid.feeders[feeder].load_mw;
  }
  return load_mw;
}

/// The range of the values that a column of the target may have.
std::pair<double, double> get_value_range_mw(const GridModel& grid, const SeriesTarget& target) {
  if (target.generator) {
    const Generator& unit = grid.generators[*target.generator];
    const double max_mw =
        std::ceil(max_capacity_multiple * std::max(unit.capacity_mw, std::abs(unit.output_mw)));
    return {-max_mw, max_mw};
  }
  const double max_mw = std::ceil(
      std::max(100.0, max_load_multiple * std::abs(sum_nominal_mw(grid, target.feeders))));
  return {-max_mw, max_mw};
}

/// Multiplies the outputs of the units by one factor, each up to its capacity, so that they add up
/// to total_mw. Returns what they cannot supply, which is negative if total_mw is.
double scale_outputs(const GridModel& grid, std::vector<std::uint32_t> units, double total_mw,
                     std::vector<PointState>& states) {
  const auto get_max_mw = [&](std::uint32_t unit) {
    return std::max<double>(grid.generators[unit].capacity_mw, states[unit].mw);
  };
  // In this order, a unit that reaches its capacity leaves the rest to those after it.
  std::ranges::sort(units, {},
                    [&](std::uint32_t unit) { return get_max_mw(unit) / states[unit].mw; });
  double weight = 0;
  for (const std::uint32_t unit : units) {
    weight += states[unit].mw;
  }
  for (const std::uint32_t unit : units) {
    const double own_weight = states[unit].mw;
    const double output_mw =
        std::clamp(total_mw * own_weight / std::max(weight, own_weight), 0.0, get_max_mw(unit));
    states[unit].mw = static_cast<float>(output_mw);
    total_mw -= output_mw;
    weight -= own_weight;
  }
  return total_mw;
}

/// A column of the time that the times do not use must not hide the load of a zone of that name.
void reject_zones_named_like_times(const GridModel& grid, const CsvTable& table,
                                   const std::string& path) {
  const bool has_unused_day =
      table.has_column("day") && (table.has_column("date") || !table.has_column("year"));
  const bool has_unused_period = table.has_column("period") && table.has_column("time");
  for (const Zone& zone : grid.zones) {
    const std::string name = fold_name(zone.name);
    if ((name == "day" && has_unused_day) || (name == "he" && has_unused_period)) {
      throw InputError("{0}: the column '{1}' is ambiguous; rename it to 'zone {1}', or delete it",
                       path, zone.name);
    }
  }
}

}  // namespace

StateSeries::StateSeries(const GridModel& grid, const TargetIndex& targets,
                         const SeriesFiles& files)
    : grid_(grid) {
  for (const std::string& path : files.paths) {
    read_file(path, targets, files);
  }
  std::map<StateTime, std::size_t> step_counts;
  for (std::size_t index = 1; index < times_.starts.size(); ++index) {
    ++step_counts[times_.starts[index] - times_.starts[index - 1]];
  }
  if (!step_counts.empty()) {
    const auto most_common =
        std::ranges::max_element(step_counts, {}, [](const auto& item) { return item.second; });
    step_h_ = static_cast<double>(most_common->first.count()) / 60;
  }
  assign_feeders();
  check_load_magnitude(files);
}

std::vector<std::size_t> StateSeries::match_times(const CsvTable& table, const std::string& path,
                                                  const SeriesFiles& files) {
  if (table.get_rows().size() > max_state_count) {
    throw InputError("{}: the file has {} rows; expected at most {}", path, table.get_rows().size(),
                     max_state_count);
  }
  const StateTimes own = read_state_times(table, files.date_order);
  std::map<StateTime, std::size_t> rows;
  for (std::size_t row = 0; row < own.starts.size(); ++row) {
    if (const auto [earlier, is_new] = rows.emplace(own.starts[row], row); !is_new) {
      throw InputError(
          "{}:{}: the time {} is on line {} too; across a change of the clocks, give UTC or "
          "offsets",
          path, table.get_rows()[row].line, format_state_time(own.starts[row], own.has_dates),
          table.get_rows()[earlier->second].line);
    }
  }
  if (times_.starts.empty()) {
    times_ = own;
    std::ranges::sort(times_.starts);
  }
  std::vector<std::size_t> indices;
  for (std::size_t state = 0; state < times_.starts.size(); ++state) {
    const auto row = rows.extract(times_.starts[state]);
    if (!row) {
      throw InputError("{}: no row has the time {}, which {} has", path, format_time(state),
                       files.paths.front());
    }
    indices.push_back(row.mapped());
  }
  if (!rows.empty()) {
    throw InputError("{}:{}: {} has no row with the time {}", path,
                     table.get_rows()[rows.begin()->second].line, files.paths.front(),
                     format_state_time(rows.begin()->first, own.has_dates));
  }
  return indices;
}

void StateSeries::read_file(const std::string& path, const TargetIndex& targets,
                            const SeriesFiles& files) {
  const CsvTable table =
      CsvTable::load(path, files.encoding, get_time_columns(), CsvTable::Layout::series);
  reject_zones_named_like_times(grid_, table, path);
  const std::vector<std::size_t> rows = match_times(table, path, files);
  for (std::size_t index = 0; index < table.get_unknown_headers().size(); ++index) {
    const std::string& header = table.get_unknown_headers()[index];
    if (std::ranges::count(files.ignored_columns, fold_name(header), fold_name) > 0) {
      continue;
    }
    Column& column = columns_.emplace_back(
        Column{fmt::format("{}: '{}'", path, header), targets.resolve_header(header, path)});
    const auto [min_mw, max_mw] = get_value_range_mw(grid_, column.target);
    column.values_mw.reserve(rows.size());
    for (const std::size_t row : rows) {
      column.values_mw.push_back(static_cast<float>(
          table.get_series_number(table.get_rows()[row], index, min_mw, max_mw)));
    }
  }
}

void StateSeries::assign_feeders() {
  std::ranges::stable_sort(columns_, {}, [](const Column& column) {
    return std::pair(column.target.feeders.size(), column.target.generator);
  });
  // By feeder: the widest column so far that has it.
  std::vector<std::optional<std::size_t>> owners(grid_.feeders.size());
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    Column& column = columns_[index];
    const auto refuse_overlap = [&](const Column& other) {
      throw InputError("{} and {} state the same unit or load, or loads that overlap in part",
                       other.location, column.location);
    };
    if (index > 0 && column.target.generator == columns_[index - 1].target.generator &&
        column.target.feeders == columns_[index - 1].target.feeders) {
      refuse_overlap(columns_[index - 1]);
    }
    for (const FeederId feeder : column.target.feeders) {
      const auto inner = std::exchange(owners[feeder], index);
      if (!inner) {
        column.own_feeders.push_back(feeder);
      } else if (feeder == columns_[*inner].target.feeders.front() &&
                 std::ranges::includes(column.target.feeders, columns_[*inner].target.feeders)) {
        column.inner_columns.push_back(*inner);
      } else if (std::ranges::count(column.inner_columns, *inner) == 0) {
        refuse_overlap(columns_[*inner]);
      }
    }
    for (std::size_t state = 0; state < times_.starts.size() && !column.inner_columns.empty();
         ++state) {
      const double rest_mw = get_own_load_mw(column, state);
      const double tolerance_mw = 0.5 + sum_tolerance_share * std::abs(column.values_mw[state]);
      if (rest_mw < -tolerance_mw || (column.own_feeders.empty() && rest_mw > tolerance_mw)) {
        throw InputError("{} is {} MW at {}, but the columns of its parts add up to {:.1f} MW",
                         column.location, column.values_mw[state], format_time(state),
                         column.values_mw[state] - rest_mw);
      }
    }
  }
}

void StateSeries::check_load_magnitude(const SeriesFiles& files) const {
  double grid_load_mw = 0;
  for (const PointState& feeder : make_nominal_snapshot(grid_).feeders) {
    grid_load_mw += feeder.mw;
  }
  double peak_mw = 0;
  for (std::size_t state = 0; state < times_.starts.size(); ++state) {
    peak_mw = std::max(peak_mw, make_state(state).load_mw);
    if (peak_mw * max_load_multiple >= grid_load_mw) {
      return;
    }
  }
  throw InputError(
      "{}: the highest total load is {:.3g} MW, and the grid's is {:.0f} MW; give the loads in MW, "
      "not in GW or per unit",
      fmt::join(files.paths, ", "), peak_mw, grid_load_mw);
}

double StateSeries::get_own_load_mw(const Column& column, std::size_t state) const {
  double load_mw = column.values_mw[state];
  for (const std::size_t inner : column.inner_columns) {
    load_mw -= columns_[inner].values_mw[state];
  }
  return load_mw;
}

std::vector<std::string> StateSeries::describe_columns() const {
  std::size_t unit_count = 0;
  std::size_t feeder_count = 0;
  std::vector<bool> is_stated(grid_.generators.size());
  for (const Column& column : columns_) {
    if (column.target.generator) {
      ++unit_count;
      is_stated[*column.target.generator] = true;
    }
    feeder_count += column.own_feeders.size();
  }
  std::size_t balancing_count = 0;
  for (std::size_t unit = 0; unit < is_stated.size(); ++unit) {
    const Generator& generator = grid_.generators[unit];
    balancing_count +=
        !is_stated[unit] && generator.is_in_service && !generator.is_interconnector ? 1 : 0;
  }
  std::vector<std::string> sentences = {
      fmt::format("{} states of {:g} h each, from {} to {}.", times_.starts.size(), step_h_,
                  format_time(0), format_time(times_.starts.size() - 1)),
      fmt::format("{} columns give the load of {} of the {} feeders, and {} the output of a unit.",
                  columns_.size() - unit_count, feeder_count,
                  std::ranges::count(grid_.feeders, false, &Feeder::is_retired), unit_count)};
  if (balancing_count > 0) {
    sentences.push_back(fmt::format(
        "{} units have no column. They supply the rest of the load, and stay in service with "
        "their inertia and governors however little they generate.",
        balancing_count));
  }
  return sentences;
}

void StateSeries::keep_sample(std::size_t stride) {
  const auto thin_values = [&](auto& values) {
    for (std::size_t index = 0; index < values.size(); index += stride) {
      values[index / stride] = values[index];
    }
    values.resize((values.size() + stride - 1) / stride);
  };
  const double duration_h = step_h_ * static_cast<double>(times_.starts.size());
  thin_values(times_.starts);
  for (Column& column : columns_) {
    thin_values(column.values_mw);
  }
  step_h_ = duration_h / static_cast<double>(times_.starts.size());
}

GridState StateSeries::make_state(std::size_t state, double output_share) const {
  GridState result{make_nominal_snapshot(grid_)};
  std::vector<bool> is_stated(grid_.generators.size());
  for (const Column& column : columns_) {
    if (const auto unit = column.target.generator) {
      const Generator& generator = grid_.generators[*unit];
      const float stated_mw = column.values_mw[state];
      const float output_mw = generator.is_interconnector || stated_mw < 0
                                  ? stated_mw
                                  : static_cast<float>(output_share * stated_mw);
      result.curtailed_mw += stated_mw - output_mw;
      // An idle interconnector can still import, and a condenser never generates.
      const bool runs_idle =
          generator.is_in_service && (generator.is_interconnector || generator.capacity_mw == 0);
      result.snapshot.generators[*unit] = {output_mw, output_mw != 0 || runs_idle};
      is_stated[*unit] = true;
    }
    const double nominal_mw = sum_nominal_mw(grid_, column.own_feeders);
    const double load_mw = get_own_load_mw(column, state);
    for (const FeederId feeder : column.own_feeders) {
      result.snapshot.feeders[feeder].mw = static_cast<float>(
          nominal_mw != 0 ? load_mw * grid_.feeders[feeder].load_mw / nominal_mw
                          : load_mw / static_cast<double>(column.own_feeders.size()));
    }
  }
  for (const PointState& feeder : result.snapshot.feeders) {
    result.load_mw += feeder.mw;
  }
  balance_units(is_stated, result);
  return result;
}

void StateSeries::balance_units(const std::vector<bool>& is_stated, GridState& state) const {
  std::vector<PointState>& outputs = state.snapshot.generators;
  std::vector<std::uint32_t> free_units;
  std::vector<std::uint32_t> stated_units;
  std::vector<std::uint32_t> idle_units;
  std::vector<std::uint32_t> importing_links;
  double import_mw = 0;
  double rest_mw = state.load_mw;
  double stated_mw = 0;
  for (std::uint32_t unit = 0; unit < outputs.size(); ++unit) {
    const bool is_adjustable = outputs[unit].mw > 0 && !grid_.generators[unit].is_interconnector;
    if (is_adjustable && !is_stated[unit]) {
      free_units.push_back(unit);
      continue;
    }
    rest_mw -= outputs[unit].mw;
    if (is_adjustable) {
      stated_units.push_back(unit);
      stated_mw += outputs[unit].mw;
    } else if (outputs[unit].mw > 0) {
      importing_links.push_back(unit);
      import_mw += outputs[unit].mw;
    } else if (const Generator& generator = grid_.generators[unit];
               outputs[unit].mw == 0 && outputs[unit].is_closed && !is_stated[unit] &&
               !generator.is_interconnector && generator.capacity_mw > 0) {
      idle_units.push_back(unit);
    }
  }
  constexpr double min_imbalance_mw = 0.01;
  rest_mw = scale_outputs(grid_, std::move(free_units), rest_mw, outputs);
  if (rest_mw > min_imbalance_mw) {
    // These share the rest in proportion to their capacities.
    for (const std::uint32_t unit : idle_units) {
      outputs[unit].mw = static_cast<float>(grid_.generators[unit].capacity_mw);
    }
    rest_mw = scale_outputs(grid_, std::move(idle_units), rest_mw, outputs);
  }
  if (std::abs(rest_mw) > min_imbalance_mw) {
    const double unserved_mw =
        scale_outputs(grid_, std::move(stated_units), stated_mw + rest_mw, outputs);
    state.curtailed_mw += unserved_mw - rest_mw;
    state.unserved_mw = unserved_mw > min_imbalance_mw ? unserved_mw : 0;
    if (unserved_mw < -min_imbalance_mw) {
      scale_outputs(grid_, std::move(importing_links), import_mw + unserved_mw, outputs);
    }
  }
}

}  // namespace ras::study
