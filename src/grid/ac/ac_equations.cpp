#include "grid/ac/ac_equations.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "grid/ac_data.hpp"
#include "grid/islands.hpp"

namespace ras {
namespace {

constexpr double tolerance_mva = 0.005;
constexpr int max_iteration_count = 25;
/// The Jacobian is reused while each step reduces the mismatch to this fraction or less.
constexpr double max_reuse_ratio = 0.1;
/// A longer step of a voltage, relative to itself, is shortened to this.
constexpr double max_voltage_step = 0.25;
constexpr double diverged_mismatch_pu = 1e9;

}  // namespace

AcEquations::AcEquations(const GridModel& model, const AcNetwork& network, const AcInputs& inputs)
    : model_(model),
      network_(network),
      buses_(model.buses.size()),
      admittances_(network.rows.size()),
      powers_(buses_.size()),
      mismatches_(2 * buses_.size()),
      jacobian_(network.jacobian.get_element_count()),
      factors_(network.jacobian) {
  add_branches(inputs);
  add_loads(inputs);
  add_generators(inputs);
}

void AcEquations::add_branches(const AcInputs& inputs) {
  const Islands islands =
      find_islands(model_, {inputs.branch_service.begin(), inputs.branch_service.end()});
  for (BusIndex bus = 0; bus < buses_.size(); ++bus) {
    buses_[bus].is_energized = islands.bus_islands[bus] == 0;
  }
  for (std::size_t branch = 0; branch < network_.branches.size(); ++branch) {
    const TwoPort& port = network_.branches[branch];
    for (const std::size_t row : {0, 1}) {
      for (const std::size_t column : {0, 1}) {
        admittances_[port.element_indices[row][column]] +=
            inputs.branch_service[branch] * port.admittances[row][column];
      }
    }
  }
}

void AcEquations::add_loads(const AcInputs& inputs) {
  for (BusIndex bus = 0; bus < buses_.size(); ++bus) {
    const AcBus& data = model_.ac->buses[bus];
    BusTerms& terms = buses_[bus];
    if (data.load_mw != 0) {
      terms.shunt_share = data.shunt_mw / data.load_mw;
      terms.load_share = {1 - terms.shunt_share, data.load_mvar / data.load_mw};
    } else {
      terms.injection = {0, -data.load_mvar / model_.base_mva};
    }
    const double load_pu = inputs.bus_load_mw[bus] / model_.base_mva;
    terms.injection -= load_pu * terms.load_share;
    const auto diagonal =
        std::find(network_.rows.begin() + network_.column_starts[bus], network_.rows.end(), bus);
    admittances_[diagonal - network_.rows.begin()] +=
        Complex(load_pu * terms.shunt_share, data.shunt_mvar / model_.base_mva);
  }
}

void AcEquations::add_generators(const AcInputs& inputs) {
  double participation = 0;
  for (std::size_t index = 0; index < model_.generators.size(); ++index) {
    const Generator& unit = model_.generators[index];
    const AcGenerator& data = model_.ac->generators[index];
    BusTerms& terms = buses_[unit.bus];
    const double scale = terms.is_energized ? inputs.generator_service[index] / model_.base_mva : 0;
    terms.injection += scale * inputs.generator_mw[index];
    terms.min_reactive += scale * data.min_mvar;
    terms.max_reactive += scale * data.max_mvar;
    terms.slack_share += scale * unit.participation;
    participation += scale * unit.participation;
    if (scale > 0 && data.voltage_pu > 0) {
      terms.voltage_setpoint = data.voltage_pu;
    }
  }
  for (BusTerms& terms : buses_) {
    terms.slack_share = participation > 0 ? terms.slack_share / participation : 0;
  }
}

double AcEquations::compute_mismatches(const AcSolution& solution) {
  std::ranges::fill(powers_, Complex());
  for (BusIndex column = 0; column < buses_.size(); ++column) {
    for (auto index = network_.column_starts[column]; index < network_.column_starts[column + 1];
         ++index) {
      powers_[network_.rows[index]] += admittances_[index] * solution.voltages_pu[column];
    }
  }
  double max_square = 0;
  for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
    const BusTerms& terms = buses_[bus];
    powers_[bus] = solution.voltages_pu[bus] * std::conj(powers_[bus]);
    const Complex generation(terms.slack_share * solution.slack_mw, solution.generation_mvar[bus]);
    Complex mismatch =
        terms.is_energized ? terms.injection + generation / model_.base_mva - powers_[bus] : 0;
    if (solution.holds_voltage[bus]) {
      mismatch.imag(0);
    }
    mismatches_[2 * bus] = mismatch.real();
    mismatches_[2 * bus + 1] = mismatch.imag();
    const double square = std::norm(mismatch);
    max_square = std::isnan(square) ? HUGE_VAL : std::max(max_square, square);
  }
  return std::sqrt(max_square);
}

bool AcEquations::factor_jacobian(const AcSolution& solution) {
  auto value = jacobian_.begin();
  for (std::uint32_t column = 0; column < 2 * buses_.size(); ++column) {
    const BusIndex bus = column / 2;
    const bool is_angle = column % 2 == 0;
    if (column == 2 * network_.reference_bus) {
      value = std::ranges::transform(buses_, value, std::negate{}, &BusTerms::slack_share).out;
      continue;
    }
    const Complex direction = is_angle ? Complex(0, 1) : Complex(1, 0);
    const Complex identity = is_angle ? Complex(1, 0) : Complex(0, 1);
    const Complex change = direction * solution.voltages_pu[bus];
    for (auto index = network_.column_starts[bus]; index < network_.column_starts[bus + 1];
         ++index) {
      const BusIndex row = network_.rows[index];
      const auto own = double(row == bus);
      const Complex derivative =
          solution.voltages_pu[row] * std::conj(admittances_[index] * change) +
          own * direction * powers_[bus];
      const bool is_energized = buses_[row].is_energized;
      *value++ = is_energized ? derivative.real() : own * identity.real();
      *value++ =
          is_energized && !solution.holds_voltage[row] ? derivative.imag() : own * identity.imag();
    }
  }
  return factors_.factor_matrix(jacobian_);
}

void AcEquations::apply_newton_step(AcSolution& solution) {
  std::vector<double>& step = mismatches_;
  factors_.solve_in_place(step);
  double longest = max_voltage_step;
  for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
    longest = std::max(longest, std::abs(step[2 * bus + 1]));
  }
  const double scale = max_voltage_step / longest;
  solution.slack_mw +=
      scale * model_.base_mva * std::exchange(step[std::size_t{2} * network_.reference_bus], 0);
  for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
    const double angle_rad = scale * step[2 * bus];
    solution.voltages_pu[bus] *=
        (1 + scale * step[2 * bus + 1]) * Complex(std::cos(angle_rad), std::sin(angle_rad));
  }
}

bool AcEquations::run_newton(AcSolution& solution) {
  double previous = 0;
  for (int iteration = 0; iteration < max_iteration_count; ++iteration) {
    const double mismatch = compute_mismatches(solution);
    if (mismatch * model_.base_mva < tolerance_mva) {
      return true;
    }
    if (mismatch > diverged_mismatch_pu ||
        (mismatch > max_reuse_ratio * previous && !factor_jacobian(solution))) {
      return false;
    }
    apply_newton_step(solution);
    previous = mismatch;
  }
  return false;
}

bool AcEquations::apply_reactive_limits(AcSolution& solution) const {
  bool has_changed = false;
  for (BusIndex bus = 0; bus < buses_.size(); ++bus) {
    const BusTerms& terms = buses_[bus];
    const double required = (powers_[bus] - terms.injection).imag();
    const double limited = std::clamp(required, terms.min_reactive, terms.max_reactive);
    if (solution.holds_voltage[bus] &&
        std::abs(required - limited) * model_.base_mva > tolerance_mva) {
      solution.holds_voltage[bus] = false;
      solution.generation_mvar[bus] = limited * model_.base_mva;
      has_changed = true;
    }
  }
  return has_changed;
}

AcSolution AcEquations::make_start(const AcSolution* start) {
  AcSolution solution{.holds_voltage = std::vector<bool>(buses_.size(), true)};
  for (BusIndex bus = 0; bus < buses_.size(); ++bus) {
    const Complex voltage = start != nullptr ? start->unlimited_voltages_pu[bus] : 0;
    solution.voltages_pu.push_back(double(buses_[bus].is_energized) *
                                   (voltage == 0.0 ? 1 : voltage));
    solution.generation_mvar.push_back(buses_[bus].min_reactive * model_.base_mva);
  }
  // One step with every voltage held gives about the angles of a DC power flow.
  if (start == nullptr && compute_mismatches(solution) > 0 && factor_jacobian(solution)) {
    apply_newton_step(solution);
  }
  for (BusIndex bus = 0; bus < buses_.size(); ++bus) {
    solution.holds_voltage[bus] = buses_[bus].voltage_setpoint > 0;
    if (Complex& voltage = solution.voltages_pu[bus]; solution.holds_voltage[bus]) {
      voltage *= buses_[bus].voltage_setpoint / std::abs(voltage);
    }
  }
  return solution;
}

std::optional<AcSolution> AcEquations::solve(const AcSolution* start) {
  AcSolution solution = make_start(start);
  if (!buses_[network_.reference_bus].is_energized || !run_newton(solution)) {
    return std::nullopt;
  }
  solution.unlimited_voltages_pu = solution.voltages_pu;
  while (apply_reactive_limits(solution)) {
    if (std::ranges::none_of(solution.holds_voltage, std::identity{}) || !run_newton(solution)) {
      return std::nullopt;
    }
  }
  return solution;
}

std::vector<double> AcEquations::compute_shed_effects(const AcSolution& solution,
                                                      std::vector<double> gradient) {
  std::vector<double> effects(buses_.size());
  compute_mismatches(solution);
  if (!factor_jacobian(solution)) {
    return effects;
  }
  gradient[std::size_t{2} * network_.reference_bus] = 0;
  factors_.solve_transposed_in_place(gradient);
  for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
    if (const BusTerms& terms = buses_[bus]; terms.is_energized) {
      const Complex shed =
          terms.load_share + terms.shunt_share * std::norm(solution.voltages_pu[bus]);
      const double reactive = solution.holds_voltage[bus] ? 0 : gradient[2 * bus + 1] * shed.imag();
      effects[bus] = (gradient[2 * bus] * shed.real() + reactive) / model_.base_mva;
    }
  }
  return effects;
}

}  // namespace ras
