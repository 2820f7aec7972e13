// The scheme's frequency model gives each unit its own inertia, gain and limits, but all of them
// one lag. That lag is fitted here to a simulation in which each governor has its full model.

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/errors.hpp"
#include "grid/frequency_response.hpp"
#include "grid/import/case_derivation.hpp"
#include "grid/import/psse/dyr_file.hpp"

namespace ras {
namespace {

/// The fitted drop exceeds the simulated one by this share, for what one frequency and a lossless
/// network leave out. journal/dynamic-data.md has the measurements.
constexpr double drop_margin = 0.02;
/// The fitted losses, as shares of the one that reaches the security limit.
constexpr std::array fitted_loss_shares = {1.0, 0.25, 0.5, 0.75};
constexpr double horizon_s = 60;
constexpr auto sample_period = 500ms;
constexpr double min_lag_s = 0.05;
constexpr double max_lag_s = 300;
constexpr int fraction_step_count = 20;

struct SimulatedUnit {
  Governor governor;
  double inertia_mw_s = 0;
};

struct SimulatedLoss {
  double loss_mw = 0;
  double max_drop_hz = 0;
  /// At each multiple of sample_period from the first, until the recovery from max_drop_hz.
  std::vector<double> drops_hz;
};

/// response gives the inertia and the damping.
SimulatedLoss simulate_loss(std::span<const SimulatedUnit> initial_units,
                            const FrequencyResponse& response, double nominal_hz, double loss_mw) {
  constexpr double recovered_share = 0.85;
  const auto steps_per_sample =
      std::lround(std::chrono::duration<double>(sample_period).count() / governor_step_s);
  // Each governor keeps its state, so the simulation needs copies.
  std::vector<SimulatedUnit> units(initial_units.begin(), initial_units.end());
  SimulatedLoss result{loss_mw};
  double drop_hz = 0;
  double rate_hz_per_s = 0;
  bool has_recovered = false;
  std::size_t sample_count = 0;
  // A load controller withdraws its governor's response, so a deeper drop can follow a recovery.
  for (int step = 1; step * governor_step_s <= horizon_s; ++step) {
    double deficit_mw = loss_mw - response.damping_mw_per_hz * drop_hz;
    for (SimulatedUnit& unit : units) {
      deficit_mw -= unit.governor.advance(
          {drop_hz / nominal_hz, 2 * unit.inertia_mw_s * rate_hz_per_s / nominal_hz});
    }
    rate_hz_per_s =
        deficit_mw / (response.inertia_mw_s_per_hz + governor_step_s * response.damping_mw_per_hz);
    drop_hz += governor_step_s * rate_hz_per_s;
    result.max_drop_hz = std::max(result.max_drop_hz, drop_hz);
    if (step % steps_per_sample == 0) {
      result.drops_hz.push_back(drop_hz);
    }
    has_recovered = has_recovered && drop_hz < result.max_drop_hz;
    sample_count = has_recovered ? sample_count : result.drops_hz.size();
    has_recovered = has_recovered || drop_hz < recovered_share * result.max_drop_hz;
  }
  result.drops_hz.resize(sample_count);
  return result;
}

std::vector<SimulatedLoss> simulate_fitted_losses(const std::vector<SimulatedUnit>& units,
                                                  const FrequencyResponse& response,
                                                  const FrequencyModel& frequency) {
  const double limit_hz = frequency.nominal_hz - frequency.security_limit_hz;
  // No lag allows more than governors without one.
  FrequencyResponse prompt = response;
  prompt.governor_fast_fraction = 1;
  double unsafe_mw = compute_max_loss_mw(prompt, limit_hz);
  double safe_mw = 0;
  for (int step = 0; step < 8; ++step) {
    const double loss_mw = std::midpoint(safe_mw, unsafe_mw);
    const double drop_hz =
        simulate_loss(units, response, frequency.nominal_hz, loss_mw).max_drop_hz;
    (drop_hz <= limit_hz ? safe_mw : unsafe_mw) = loss_mw;
  }
  std::vector<SimulatedLoss> losses;
  losses.reserve(fitted_loss_shares.size());
  for (const double share : fitted_loss_shares) {
    losses.push_back(simulate_loss(units, response, frequency.nominal_hz, share * unsafe_mw));
  }
  return losses;
}

bool covers_losses(const FrequencyResponse& response, const std::vector<SimulatedLoss>& losses) {
  return std::ranges::all_of(losses, [&](const SimulatedLoss& loss) {
    return predict_extremes(response, {}, loss.loss_mw).max_drop_hz >=
           (1 + drop_margin) * loss.max_drop_hz;
  });
}

/// The mean square error of the trajectories, plus the square errors of their nadirs.
double compute_fit_error(const FrequencyResponse& response,
                         const std::vector<SimulatedLoss>& losses) {
  double error = 0;
  for (const SimulatedLoss& loss : losses) {
    FrequencyState state;
    for (const double drop_hz : loss.drops_hz) {
      state = advance_frequency(response, state, loss.loss_mw, sample_period);
      error += std::pow(state.drop_hz - drop_hz, 2) / static_cast<double>(loss.drops_hz.size());
    }
    error +=
        std::pow(predict_extremes(response, {}, loss.loss_mw).max_drop_hz - loss.max_drop_hz, 2);
  }
  return error;
}

/// For each fast fraction, the shortest lag that covers every loss. Returns the best of those.
std::optional<FrequencyResponse> fit_lag(FrequencyResponse response,
                                         const std::vector<SimulatedLoss>& losses) {
  std::optional<FrequencyResponse> best;
  double best_error = HUGE_VAL;
  for (int index = 0; index < fraction_step_count; ++index) {
    response.governor_fast_fraction = static_cast<double>(index) / fraction_step_count;
    double short_s = min_lag_s;
    double long_s = max_lag_s;
    for (int step = 0; step < 12; ++step) {
      response.governor_time_constant_s = std::sqrt(short_s * long_s);
      (covers_losses(response, losses) ? long_s : short_s) = response.governor_time_constant_s;
    }
    response.governor_time_constant_s = std::ceil(100 * long_s) / 100;
    if (const double error = compute_fit_error(response, losses);
        error < best_error && covers_losses(response, losses)) {
      best = response;
      best_error = error;
    }
  }
  return best;
}

/// Returns the governors that run on the main island, and adds up its machines' damping.
std::vector<SimulatedUnit> set_unit_dynamics(GridModel& model, const GridCase& source,
                                             const std::vector<MachineDynamics>& machines,
                                             const Topology& running, double& damping_mw) {
  std::vector<SimulatedUnit> units;
  for (std::size_t index = 0; index < machines.size(); ++index) {
    Generator& unit = model.generators[index];
    if (unit.is_interconnector) {
      continue;
    }
    const MachineDynamics& machine = machines[index];
    const double base_mva = source.machines[index].base_mva;
    unit.inertia_mw_s = machine.inertia_constant_s * base_mva;
    damping_mw += running.generators[index] ? machine.damping_pu * base_mva : 0;
    unit.governor_gain_mw_per_hz = 0;
    if (!machine.governor || !source.machines[index].can_raise_output) {
      continue;
    }
    Governor governor =
        make_governor(*machine.governor, {base_mva, unit.output_mw, unit.capacity_mw});
    unit.governor_gain_mw_per_hz = governor.gain_mw / model.frequency.nominal_hz;
    unit.governor_min_mw = governor.min_mw;
    unit.governor_max_mw = governor.max_mw;
    if (running.generators[index] && get_governor_gain_mw_per_hz(model.frequency, unit) > 0) {
      units.push_back({std::move(governor), unit.inertia_mw_s});
    }
  }
  return units;
}

}  // namespace

void derive_dynamics(ImportedGrid& grid, const GridCase& source, const CaseOverrides& overrides) {
  GridModel& model = grid.model;
  FrequencyModel& frequency = model.frequency;
  const std::string text = read_psse_file(overrides.dynamics_file, overrides.encoding);
  const std::vector<MachineDynamics> machines =
      parse_dyr_file(text, overrides.dynamics_file, source, grid.notes);
  const PowerFlow power_flow(model, Topology(model));
  Topology running = power_flow.get_topology();
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    running.generators[index] =
        running.generators[index] && power_flow.get_island(model.generators[index].bus) == 0;
  }
  double load_mw = 0;
  for (const Feeder& feeder : model.feeders) {
    load_mw += power_flow.get_island(feeder.bus) == 0 ? feeder.load_mw : 0;
  }
  double damping_mw = 0;
  const std::vector<SimulatedUnit> units =
      set_unit_dynamics(model, source, machines, running, damping_mw);
  frequency.load_damping_pu = load_mw > 0 ? damping_mw / load_mw : 0;
  FrequencyResponse response =
      compute_frequency_response(model, running, load_mw, get_nominal_setpoints(model));
  if (!units.empty()) {
    const std::optional<FrequencyResponse> fitted =
        fit_lag(response, simulate_fitted_losses(units, response, frequency));
    if (!fitted) {
      throw InputError(
          "the governors of {} deepen the nadir more than any lag up to {} s; check their gains "
          "and water starting times",
          overrides.dynamics_file, max_lag_s);
    }
    response = *fitted;
    frequency.governor_fast_fraction = response.governor_fast_fraction;
    frequency.governor_time_constant_s = response.governor_time_constant_s;
  }
  add_itemized_note(
      grid.notes, fmt::format("Derived: the dynamics, from {}", overrides.dynamics_file),
      {describe_frequency_limits(frequency),
       fmt::format("{:.0f} MW s of inertia, {} governors, damping {:.3g} pu of the load",
                   response.inertia_mw_s_per_hz * frequency.nominal_hz / 2, units.size(),
                   frequency.load_damping_pu),
       fmt::format("fitted governor time constant {} s and fast fraction {}",
                   frequency.governor_time_constant_s, frequency.governor_fast_fraction),
       fmt::format(
           "a loss of up to {:.0f} MW needs no shed at this dispatch",
           compute_max_loss_mw(response, frequency.nominal_hz - frequency.security_limit_hz))});
}

}  // namespace ras
