#include "arming/units/unit_program.hpp"

#include <utility>

#include "arming/optimization/covering_lp.hpp"

namespace ras {
namespace {

/// For each MW of a shortfall. Relief at the minimum sensitivity costs far less.
constexpr double unit_shortfall_cost = 2000;
constexpr double row_tolerance_mw = 1e-3;
constexpr float flow_tolerance = 1e-4F;
constexpr int max_linearization_count = 4;
/// A solution is accepted if its own margins take a row this far beyond its requirement.
constexpr double margin_tolerance_mw = 0.05;
/// The first one is, if they also differ this little from those that it was solved with.
constexpr double first_margin_tolerance_mw = 0.5;
/// The index of the row that bounds the surplus.
constexpr std::size_t surplus_row = 0;

double sum_products(std::span<const std::uint32_t> indices, const Eigen::VectorXd& first,
                    const Eigen::VectorXd& second) {
  double total = 0;
  for (const std::uint32_t index : indices) {
    total += first[index] * second[index];
  }
  return total;
}

}  // namespace

std::vector<std::uint32_t> list_indices_above(const Eigen::VectorXd& values, double threshold) {
  std::vector<std::uint32_t> indices(values.size());
  std::size_t count = 0;
  for (std::uint32_t index = 0; index < values.size(); ++index) {
    indices[count] = index;
    count += values[index] > threshold ? 1 : 0;
  }
  indices.resize(count);
  return indices;
}

UnitProgram::UnitProgram(const OutageModel& outages, const ShedOrder& order,
                         const ShedLimits& limits, UnitProblem problem)
    : outages_(outages),
      order_(order),
      trips_(*outages.get_unit_trips()),
      problem_(std::move(problem)),
      search_(outages, order),
      load_costs_(order.groups.size()),
      free_mw_(order.groups.size()),
      last_shed_mw_(Eigen::VectorXd::Zero(load_costs_.size())) {
  for (Eigen::Index index = 0; index < load_costs_.size(); ++index) {
    const BusGroup& group = order.groups[index];
    load_costs_[index] = group.cost;
    free_mw_[index] = 0;
    for (const Rank rank : group.ranks) {
      const RankedFeeder& feeder = order.feeders[rank];
      const bool is_free = !feeder.is_silent && !problem_.initial_shed.members.contains(rank);
      free_mw_[index] += is_free ? feeder.load_mw : 0;
    }
  }
  const auto map_units = [&](const auto& get_value) -> Eigen::VectorXd {
    Eigen::VectorXd values(trips_.get_units().size());
    std::ranges::transform(trips_.get_units(), values.data(), get_value);
    return values;
  };
  outputs_mw_ = map_units(std::mem_fn(&AvailableUnit::output_mw));
  unit_costs_ = map_units(std::mem_fn(&AvailableUnit::cost));

  const ContingencyId id = problem_.contingency;
  const double initial_mw = order.compute_load_mw(problem_.initial_shed.members);
  const Eigen::VectorXd ones = Eigen::VectorXd::Ones(load_costs_.size());
  const Eigen::VectorXd losses_mw = map_units(std::mem_fn(&AvailableUnit::loss_mw));
  surplus_requirement_ = initial_mw - limits.surplus_mw - limits.allowances_mw[id];
  const auto get_allowance_mw = [&](const AvailableUnit& unit) {
    return limits.compute_allowance_mw(unit);
  };
  const auto get_max_output_mw = [](const AvailableUnit& unit) { return unit.max_output_kw / 1e3; };
  rows_ = {{-ones, map_units(get_allowance_mw)},
           {ones, -losses_mw, -problem_.headroom_mw - initial_mw},
           {-ones, 0 * losses_mw, -problem_.max_relief_mw},
           {-ones, 0 * losses_mw, initial_mw - limits.caps_mw[id]},
           {0 * ones, -map_units(get_max_output_mw), problem_.max_output_kw / -1e3},
           {0 * ones, -outputs_mw_, -trips_.get_limits().max_single_mw}};
}

UnitProgram::Point UnitProgram::make_point(const UnitSolution& solution) const {
  const UnitIndices units = list_indices_above(solution.trips, 0.5);
  Point point{Outage(outages_, {problem_.contingency}, units),
              solution.shed_mw,
              {},
              trips_.sum_output_mw(units) - solution.shed_mw.sum()};
  order_.list_shed_loads(problem_.initial_shed.members, point.loads);
  for (Eigen::Index index = 0; index < solution.shed_mw.size(); ++index) {
    if (const BusGroup& group = order_.groups[index]; solution.shed_mw[index] > 0) {
      point.loads.push_back({group.bus, group.zone, float(solution.shed_mw[index])});
    }
  }
  return point;
}

void UnitProgram::linearize_margin(const Point& point, Row& row) const {
  if (const std::optional<Loading>& loading = row.loading) {
    const double limit_mw = outages_.get_monitored(*loading).limit_mw;
    row.slope =
        limit_mw * point.outage.compute_margin_slope(loading->row, point.loads, loading->direction);
    row.margin_mw =
        limit_mw * point.outage.compute_margin(loading->row, point.loads, loading->direction) -
        row.slope * point.deficit_mw;
    if (problem_.counts_incidental_relief) {
      row.margin_mw -= row.incidental_relief.dot(point.shed_mw);
    }
  }
}

double UnitProgram::linearize_margins(const UnitSolution& solution) {
  const Point point = make_point(solution);
  double max_change_mw = 0;
  for (std::size_t index = 0; index < rows_.size(); ++index) {
    Row& row = rows_[index];
    const double previous_mw = row.margin_mw + row.slope * point.deficit_mw;
    linearize_margin(point, row);
    if (std::ranges::count(binding_rows_, index) > 0) {
      max_change_mw = std::max(
          max_change_mw, std::abs(row.margin_mw + row.slope * point.deficit_mw - previous_mw));
    }
  }
  return max_change_mw;
}

UnitSolution UnitProgram::solve(const Eigen::VectorXd& lower, const Eigen::VectorXd& upper) {
  rows_[surplus_row].requirement =
      surplus_requirement_ + trips_.compute_max_substation_mw(list_indices_above(lower, 0));
  const UnitIndices free_units = list_indices_above(upper - lower, 0);
  UnitSolution solution{last_shed_mw_, lower};
  for (int count = 0; count < max_linearization_count; ++count) {
    const double change_mw = linearize_margins(solution);
    const double tolerance_mw = count == 1 ? first_margin_tolerance_mw : margin_tolerance_mw;
    if (solution.is_feasible && (count > 1 || change_mw < tolerance_mw) &&
        !find_violated_row(solution, tolerance_mw, {})) {
      break;
    }
    const bool had_shed = !solution.shed_mw.isZero();
    solution = solve_linearized(lower, free_units);
    // With no shed and no free unit, the margins were those of this very solution.
    if (free_units.empty() && !had_shed && solution.shed_mw.isZero()) {
      break;
    }
  }
  last_shed_mw_ = solution.shed_mw;
  return solution;
}

UnitSolution UnitProgram::solve_linearized(const Eigen::VectorXd& lower,
                                           const UnitIndices& free_units) {
  // The variable of a free unit is in MW, like those of the load.
  const Eigen::VectorXd free_outputs_mw = outputs_mw_(free_units);
  const auto join_variables = [&](const Eigen::VectorXd& load, const Eigen::VectorXd& units) {
    return (Eigen::VectorXd(load.size() + units.size()) << load, units).finished();
  };
  const auto convert_to_mw = [&](const Eigen::VectorXd& values) -> Eigen::VectorXd {
    return values(free_units).cwiseQuotient(free_outputs_mw);
  };
  CoveringLp program(join_variables(load_costs_, convert_to_mw(unit_costs_)),
                     join_variables(free_mw_, free_outputs_mw), unit_shortfall_cost);
  UnitSolution solution{Eigen::VectorXd::Zero(load_costs_.size()), lower};
  std::vector<std::size_t> active_rows;
  std::vector<Eigen::VectorXd> unit_rows;
  const auto activate_row = [&](std::size_t index) {
    const Row& row = rows_[active_rows.emplace_back(index)];
    const Eigen::VectorXd& units = unit_rows.emplace_back(row.units - row.slope * outputs_mw_);
    program.add_row(join_variables(row.load.array() + row.slope, convert_to_mw(units)),
                    row.requirement + row.margin_mw - units.dot(lower));
  };
  std::ranges::for_each(std::exchange(binding_rows_, {}), activate_row);
  while (true) {
    program.solve();
    solution.shed_mw = program.get_values().head(load_costs_.size());
    solution.trips(free_units) =
        program.get_values().tail(free_outputs_mw.size()).cwiseQuotient(free_outputs_mw);
    if (program.get_row_count() == CoveringLp::max_row_count) {
      break;
    }
    const std::optional<std::size_t> index =
        find_violated_row(solution, row_tolerance_mw, active_rows);
    if (!index && !add_branch_row(solution)) {
      solution.is_feasible = program.get_total_shortfall() <= row_tolerance_mw;
      break;
    }
    activate_row(index.value_or(rows_.size() - 1));
  }
  solution.load_cost =
      load_costs_.dot(solution.shed_mw) + unit_shortfall_cost * program.get_total_shortfall();
  solution.unit_cost = unit_costs_.dot(solution.trips);
  solution.gradient.setZero(lower.size());
  for (Eigen::Index index = 0; index < std::ssize(unit_rows); ++index) {
    solution.gradient -= program.get_price(index) * unit_rows[index];
    if (solution.is_feasible && program.is_binding(index)) {
      binding_rows_.push_back(active_rows[index]);
    }
  }
  return solution;
}

std::optional<std::size_t> UnitProgram::find_violated_row(
    const UnitSolution& solution, double tolerance_mw,
    std::span<const std::size_t> ignored_rows) const {
  const double deficit_mw = outputs_mw_.dot(solution.trips) - solution.shed_mw.sum();
  // Few buses shed, and few units trip.
  const std::vector<std::uint32_t> groups = list_indices_above(solution.shed_mw, 0);
  const UnitIndices units = list_indices_above(solution.trips, 0);
  std::optional<std::size_t> worst;
  double max_violation_mw = tolerance_mw;
  for (std::size_t index = 0; index < rows_.size(); ++index) {
    if (std::ranges::count(ignored_rows, index) > 0) {
      continue;
    }
    const Row& row = rows_[index];
    const double violation_mw = row.requirement + row.margin_mw + row.slope * deficit_mw -
                                sum_products(groups, row.load, solution.shed_mw) -
                                sum_products(units, row.units, solution.trips);
    if (violation_mw > max_violation_mw) {
      max_violation_mw = violation_mw;
      worst = index;
    }
  }
  return worst;
}

bool UnitProgram::add_branch_row(const UnitSolution& solution) {
  const Point point = make_point(solution);
  FlowVector effect = problem_.initial_shed.effect;
  std::vector<BusInjection> injections;
  for (Eigen::Index group = 0; group < solution.shed_mw.size(); ++group) {
    if (solution.shed_mw[group] > 0) {
      injections.push_back({order_.groups[group].bus, solution.shed_mw[group]});
    }
  }
  // The outage has the rounded units.
  for (const std::uint32_t unit : list_indices_above(solution.trips, 0)) {
    const double rounding = (solution.trips[unit] > 0.5 ? 1 : 0) - solution.trips[unit];
    injections.push_back({trips_.get_units()[unit].bus, rounding * outputs_mw_[unit]});
  }
  outages_.get_sensitivities().add_effect(injections, effect);
  const FlowVector thresholds = problem_.targets.array() + flow_tolerance;
  const std::optional<Loading> found =
      search_.find_excess(point.outage, point.loads, effect, thresholds, loadings_);
  if (!found) {
    return false;
  }
  const Loading& loading = loadings_.emplace_back(Loading{found->row, found->direction});
  const Outage::Sensitivity sensitivity =
      Outage(outages_, {problem_.contingency}, UnitIndices{}).make_sensitivity(loading);
  const MonitoredBranch& monitored = outages_.get_monitored(loading);
  Row& row = rows_.emplace_back(
      Row{load_costs_, outputs_mw_,
          sensitivity.get_excess_mw(problem_.initial_shed.effect) +
              (monitored.target - problem_.targets[loading.row]) * monitored.limit_mw,
          loading});
  for (Eigen::Index group = 0; group < row.load.size(); ++group) {
    row.load[group] = sensitivity.get_relief(order_.groups[group].bus);
  }
  row.incidental_relief = (row.load.array() < order_.min_relief).select(row.load.cwiseMax(0), 0);
  row.load -= row.incidental_relief;
  linearize_margin(point, row);
  for (std::uint32_t unit = 0; unit < row.units.size(); ++unit) {
    row.units[unit] *= -sensitivity.get_relief(trips_.get_units()[unit].bus);
  }
  return true;
}

}  // namespace ras
