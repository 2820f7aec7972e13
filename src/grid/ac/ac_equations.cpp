#include "grid/ac/ac_equations.hpp"

#include <algorithm>
#include <functional>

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
/// Any value gives the same steps. This is of the order of a line's admittance.
constexpr double reference_term_pu = 100;

/// Turns by angle_rad, with an error of its fifth power over 720.
Complex compute_rotation(double angle_rad) {
  const Complex half(1 - angle_rad * angle_rad / 12, angle_rad / 2);
  return multiply_finite(half, half) * (1 / std::norm(half));
}

}  // namespace

AcEquations::AcEquations(const GridModel& model, const AcNetwork& network, const AcInputs& inputs)
    : model_(model),
      network_(network),
      inputs_(inputs),
      buses_(model.buses.size()),
      admittances_(network.elements.size()),
      powers_(buses_.size()),
      mismatches_(buses_.size()),
      factors_(network.jacobian),
      slack_steps_(buses_.size()) {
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
  const std::vector<BusIndex>& pivots = network_.jacobian.get_pivots();
  reference_bus_ = *std::find_if(pivots.rbegin(), pivots.rend(),
                                 [&](BusIndex bus) { return buses_[bus].is_energized; });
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
    admittances_[network_.row_starts[bus]] +=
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
  const double scale = 1 / model_.base_mva;
  double max_square = 0;
  double total_square = 0;
  for (BusIndex bus = 0; bus < buses_.size(); ++bus) {
    Complex current;
    for (auto index = network_.row_starts[bus]; index < network_.row_starts[bus + 1]; ++index) {
      current += multiply_finite(admittances_[index],
                                 solution.voltages_pu[network_.elements[index].column]);
    }
    const BusTerms& terms = buses_[bus];
    powers_[bus] = multiply_finite(solution.voltages_pu[bus], std::conj(current));
    const Complex generation(terms.slack_share * solution.slack_mw, solution.generation_mvar[bus]);
    Complex mismatch = terms.is_energized ? terms.injection + scale * generation - powers_[bus] : 0;
    if (solution.holds_voltage[bus]) {
      mismatch.imag(0);
    }
    mismatches_[bus] = {mismatch.real(), mismatch.imag()};
    max_square = std::max(max_square, std::norm(mismatch));
    total_square += std::norm(mismatch);
  }
  return std::isnan(total_square) ? HUGE_VAL : std::sqrt(max_square);
}

bool AcEquations::factor_jacobian(const AcSolution& solution) {
  const std::span<Block> blocks = factors_.reset_blocks();
  for (BusIndex bus = 0; bus < buses_.size(); ++bus) {
    if (!buses_[bus].is_energized) {
      blocks[bus] = {1, 0, 0, 1};
      continue;
    }
    const double reactive = solution.holds_voltage[bus] ? 0 : 1;
    const Complex voltage = solution.voltages_pu[bus];
    for (auto index = network_.row_starts[bus]; index < network_.row_starts[bus + 1]; ++index) {
      const auto [column, block] = network_.elements[index];
      const Complex term = multiply_finite(
          voltage, std::conj(multiply_finite(admittances_[index], solution.voltages_pu[column])));
      blocks[block] = {term.imag(), term.real(), -reactive * term.real(), reactive * term.imag()};
    }
    const Block own = blocks[bus];
    const Complex power = powers_[bus];
    blocks[bus] = {own[0] - power.imag(), own[1] + power.real(), own[2] + reactive * power.real(),
                   own[3] + reactive * power.imag() + (1 - reactive)};
  }
  return factor_blocks(blocks);
}

bool AcEquations::factor_blocks(std::span<Block> blocks) {
  blocks[reference_bus_][0] += reference_term_pu;
  if (!factors_.factor_matrix()) {
    return false;
  }
  std::ranges::transform(buses_, slack_steps_.begin(), [](const BusTerms& terms) {
    return BlockValue{terms.slack_share, 0};
  });
  factors_.solve_in_place(slack_steps_);
  return slack_steps_[reference_bus_][0] != 0;
}

double AcEquations::solve_step() {
  factors_.solve_in_place(mismatches_);
  const double slack_pu = -mismatches_[reference_bus_][0] / slack_steps_[reference_bus_][0];
  for (BusIndex bus = 0; bus < buses_.size(); ++bus) {
    mismatches_[bus][0] += slack_pu * slack_steps_[bus][0];
    mismatches_[bus][1] += slack_pu * slack_steps_[bus][1];
  }
  return slack_pu;
}

void AcEquations::apply_newton_step(AcSolution& solution) {
  const double slack_pu = solve_step();
  double longest = max_voltage_step;
  for (const BlockValue& step : mismatches_) {
    longest = std::max(longest, std::abs(step[1]));
  }
  const double scale = max_voltage_step / longest;
  solution.slack_mw += scale * model_.base_mva * slack_pu;
  for (BusIndex bus = 0; bus < buses_.size(); ++bus) {
    const auto [angle_rad, rise] = mismatches_[bus];
    solution.voltages_pu[bus] = multiply_finite((1 + scale * rise) * solution.voltages_pu[bus],
                                                compute_rotation(scale * angle_rad));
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

// From equal angles, a phase shifter of low reactance carries many times its rating, and
// Newton's method diverges.
std::vector<Complex> AcEquations::compute_dc_voltages() {
  const std::span<Block> blocks = factors_.reset_blocks();
  for (BusIndex bus = 0; bus < buses_.size(); ++bus) {
    const BusTerms& terms = buses_[bus];
    blocks[bus] = {terms.is_energized ? 0.0 : 1.0, 0, 0, 1};
    const double shunt_pu = terms.shunt_share * inputs_.bus_load_mw[bus] / model_.base_mva;
    mismatches_[bus] = {terms.is_energized ? terms.injection.real() - shunt_pu : 0, 0};
  }
  for (std::size_t index = 0; index < network_.branches.size(); ++index) {
    const Branch& branch = model_.branches[index];
    const double susceptance = buses_[branch.from_bus].is_energized
                                   ? inputs_.branch_service[index] / branch.reactance_pu
                                   : 0;
    for (const std::size_t row : {0, 1}) {
      for (const std::size_t column : {0, 1}) {
        const std::uint32_t element = network_.branches[index].element_indices[row][column];
        blocks[network_.elements[element].block][0] += row == column ? susceptance : -susceptance;
      }
    }
    mismatches_[branch.from_bus][0] += susceptance * branch.phase_shift_rad;
    mismatches_[branch.to_bus][0] -= susceptance * branch.phase_shift_rad;
  }
  std::vector<Complex> voltages_pu;
  if (factor_blocks(blocks)) {
    solve_step();
    std::ranges::transform(mismatches_, std::back_inserter(voltages_pu),
                           [](const BlockValue& step) { return std::polar(1.0, step[0]); });
  }
  return voltages_pu;
}

AcSolution AcEquations::make_start(std::span<const Complex> voltages_pu) const {
  AcSolution solution{.voltages_pu = std::vector<Complex>(buses_.size()),
                      .holds_voltage = std::vector<bool>(buses_.size()),
                      .generation_mvar = std::vector<double>(buses_.size())};
  for (BusIndex bus = 0; bus < buses_.size(); ++bus) {
    const BusTerms& terms = buses_[bus];
    Complex voltage = voltages_pu[bus] == 0.0 ? 1 : voltages_pu[bus];
    if (terms.voltage_setpoint > 0) {
      solution.holds_voltage[bus] = true;
      voltage *= terms.voltage_setpoint / std::sqrt(std::norm(voltage));
    }
    solution.voltages_pu[bus] = terms.is_energized ? voltage : 0;
    solution.generation_mvar[bus] = terms.min_reactive * model_.base_mva;
  }
  return solution;
}

std::optional<AcSolution> AcEquations::solve(const AcSolution* start) {
  const std::vector<Complex> voltages_pu =
      start != nullptr ? start->unlimited_voltages_pu : compute_dc_voltages();
  if (voltages_pu.empty()) {
    return std::nullopt;
  }
  AcSolution solution = make_start(voltages_pu);
  if (!run_newton(solution)) {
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
                                                      std::vector<BlockValue> gradient) {
  std::vector<double> effects(buses_.size());
  compute_mismatches(solution);
  if (!factor_jacobian(solution)) {
    return effects;
  }
  double slack_effect = 0;
  for (BusIndex bus = 0; bus < buses_.size(); ++bus) {
    slack_effect +=
        gradient[bus][0] * slack_steps_[bus][0] + gradient[bus][1] * slack_steps_[bus][1];
  }
  gradient[reference_bus_][0] -= slack_effect / slack_steps_[reference_bus_][0];
  factors_.solve_transposed_in_place(gradient);
  for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
    if (const BusTerms& terms = buses_[bus]; terms.is_energized) {
      const Complex shed =
          terms.load_share + terms.shunt_share * std::norm(solution.voltages_pu[bus]);
      const double reactive = solution.holds_voltage[bus] ? 0 : gradient[bus][1] * shed.imag();
      effects[bus] = (gradient[bus][0] * shed.real() + reactive) / model_.base_mva;
    }
  }
  return effects;
}

}  // namespace ras
