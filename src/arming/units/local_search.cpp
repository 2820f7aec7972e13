#include "arming/units/local_search.hpp"

namespace ras {
namespace {

constexpr int max_dive_depth = 40;
constexpr int max_move_count = 60;
/// A neighbor is solved if its bound is below this multiple of the best cost.
constexpr double max_bound_ratio = 0.995;
constexpr double trip_tolerance = 1e-6;

}  // namespace

LocalSearch::LocalSearch(UnitProgram program, const UnitTrips& trips, double rounding_cost,
                         std::optional<std::uint32_t> excluded_unit)
    : program_(std::move(program)),
      trips_(trips),
      unit_count_(std::ssize(trips.get_units())),
      rounding_cost_(rounding_cost),
      excluded_unit_(excluded_unit) {}

bool LocalSearch::can_evaluate(const UnitIndices& set) const {
  return !costs_.contains(set) && program_.allows_units(set) &&
         std::ranges::count(set, excluded_unit_) == 0;
}

double LocalSearch::add_rounding_cost(double load_cost) const {
  return load_cost > trip_tolerance ? load_cost + rounding_cost_ : 0;
}

void LocalSearch::evaluate_set(const UnitIndices& set) {
  if (!can_evaluate(set)) {
    return;
  }
  Eigen::VectorXd trips = Eigen::VectorXd::Zero(unit_count_);
  trips(set).setOnes();
  const UnitSolution solution = program_.solve(trips, trips);
  cuts_.push_back({solution.load_cost - solution.gradient.dot(trips), solution.gradient});
  const double cost = solution.unit_cost + add_rounding_cost(solution.load_cost);
  costs_[set] = solution.is_feasible ? cost : HUGE_VAL;
  if (cost < best_cost_) {
    best_cost_ = cost;
    best_set_ = set;
  }
}

void LocalSearch::dive() {
  Eigen::VectorXd lower = Eigen::VectorXd::Zero(unit_count_);
  Eigen::VectorXd upper = Eigen::VectorXd::Ones(unit_count_);
  if (excluded_unit_) {
    upper[*excluded_unit_] = 0;
  }
  UnitSolution solution = program_.solve(lower, upper);
  for (int depth = 0; depth < max_dive_depth && solution.is_feasible; ++depth) {
    const UnitIndices rounded_down = list_indices_above(solution.trips, 1 - trip_tolerance);
    const UnitIndices rounded_up = list_indices_above(solution.trips, trip_tolerance);
    evaluate_set(rounded_down);
    evaluate_set(rounded_up);
    UnitIndices fractional;
    std::ranges::set_difference(rounded_up, rounded_down, std::back_inserter(fractional));
    if (fractional.empty() || solution.get_cost() > max_bound_ratio * best_cost_) {
      return;
    }
    const std::uint32_t unit = std::ranges::max(
        fractional, {}, [&](std::uint32_t index) { return trips_.get_units()[index].output_mw; });
    upper[unit] = 0;
    const UnitSolution without_unit = program_.solve(lower, upper);
    lower[unit] = upper[unit] = 1;
    solution = program_.solve(lower, upper);
    if (without_unit.get_cost() < solution.get_cost()) {
      lower[unit] = upper[unit] = 0;
      solution = without_unit;
    }
  }
}

void LocalSearch::improve_best_set() {
  for (int move = 0; move < max_move_count; ++move) {
    const std::optional<UnitIndices> neighbor = find_best_neighbor();
    if (!neighbor) {
      return;
    }
    evaluate_set(*neighbor);
  }
}

std::optional<UnitIndices> LocalSearch::find_best_neighbor() const {
  std::optional<UnitIndices> best;
  double best_bound = max_bound_ratio * best_cost_;
  const auto consider_set = [&](UnitIndices set, double bound) {
    std::ranges::sort(set);
    if (bound < best_bound && can_evaluate(set)) {
      best_bound = bound;
      best = std::move(set);
    }
  };
  // The last position removes no unit.
  for (std::size_t position = 0; position <= best_set_.size(); ++position) {
    UnitIndices kept = best_set_;
    if (position < kept.size()) {
      kept.erase(kept.begin() + std::ptrdiff_t(position));
    }
    double kept_bound = 0;
    Eigen::VectorXd added_bounds = Eigen::VectorXd::Zero(unit_count_);
    for (const auto& [constant, gradient] : cuts_) {
      const double bound = constant + gradient(kept).sum();
      kept_bound = std::max(kept_bound, bound);
      added_bounds = added_bounds.array().max(bound + gradient.array());
    }
    const double kept_cost = trips_.sum_values(kept, &AvailableUnit::cost);
    consider_set(kept, kept_cost + add_rounding_cost(kept_bound));
    for (std::uint32_t unit = 0; unit < unit_count_; ++unit) {
      const double bound =
          kept_cost + trips_.get_units()[unit].cost + add_rounding_cost(added_bounds[unit]);
      if (bound < best_bound && !std::ranges::binary_search(best_set_, unit)) {
        UnitIndices set = kept;
        set.push_back(unit);
        consider_set(std::move(set), bound);
      }
    }
  }
  return best;
}

}  // namespace ras
