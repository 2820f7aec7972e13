#include "grid/generator_fleet.hpp"

#include <algorithm>
#include <cmath>

namespace ras {
namespace {

/// Keeps the equations solvable when the last synchronous unit has tripped.
constexpr double min_inertia_mw_s = 1e-3;
constexpr double unlimited_hz = 1e6;

}  // namespace

GeneratorFleet::GeneratorFleet(const GridModel& model, std::span<const double> generator_output_mw)
    : model_(model) {
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    const Generator& generator = model.generators[index];
    const double gain = get_governor_gain_mw_per_hz(model.frequency, generator);
    if (gain <= 0) {
      continue;
    }
    double raising_hz = unlimited_hz;
    double lowering_hz = unlimited_hz;
    if (!generator_output_mw.empty()) {
      const double output_mw = generator_output_mw[index];
      const double max_mw =
          std::min(generator.capacity_mw, generator.governor_max_mw.value_or(HUGE_VAL));
      raising_hz = std::max(0.0, max_mw - output_mw) / gain;
      lowering_hz = std::max(0.0, output_mw - generator.governor_min_mw.value_or(0)) / gain;
    }
    raising_governors_.push_back({index, {gain, raising_hz}});
    lowering_governors_.push_back({index, {gain, lowering_hz}});
  }
  for (std::vector<Governor>* governors : {&raising_governors_, &lowering_governors_}) {
    std::ranges::sort(*governors, {}, [](const Governor& item) { return item.unit.limit_hz; });
  }
}

GovernorCurve GeneratorFleet::make_curve(std::span<const Governor> governors,
                                         const std::vector<bool>& is_in_service) {
  std::vector<GovernorCurve::Unit> units;
  units.reserve(governors.size());
  for (const auto& [generator, unit] : governors) {
    if (is_in_service[generator]) {
      units.push_back(unit);
    }
  }
  return GovernorCurve(std::move(units));
}

FrequencyResponse GeneratorFleet::compute_response(const std::vector<bool>& is_in_service,
                                                   double load_mw) const {
  const FrequencyModel& frequency = model_.frequency;
  double inertia_mw_s = 0;
  for (std::size_t index = 0; index < model_.generators.size(); ++index) {
    inertia_mw_s += is_in_service[index] ? model_.generators[index].inertia_mw_s : 0;
  }
  return {
      .inertia_mw_s_per_hz = 2 * std::max(inertia_mw_s, min_inertia_mw_s) / frequency.nominal_hz,
      .raising_governors = make_curve(raising_governors_, is_in_service),
      .lowering_governors = make_curve(lowering_governors_, is_in_service),
      .damping_mw_per_hz =
          frequency.load_damping_pu * std::max(load_mw, 0.0) / frequency.nominal_hz,
      .governor_fast_fraction = frequency.governor_fast_fraction,
      .governor_time_constant_s = frequency.governor_time_constant_s};
}

}  // namespace ras
