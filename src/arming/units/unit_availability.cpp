#include "arming/units/unit_availability.hpp"

#include <algorithm>

namespace ras {
namespace {

bool is_unit_usable(const GridModel& model, const GridSnapshot& snapshot, const Settings& settings,
                    UnitId id) {
  const PointState& state = snapshot.generators[get_generator_index(id)];
  const BusIndex bus = model.generators[get_generator_index(id)].bus;
  return state.is_closed && state.is_measured() && state.is_sheddable && !state.is_bay_silent &&
         !state.has_failed_breaker && state.mw >= min_unit_output_mw &&
         snapshot.substations[model.buses[bus].substation] == SubstationHealth::healthy &&
         !model.substations[model.buses[bus].substation].is_ems_only &&
         !std::ranges::binary_search(settings.inhibited_units, id);
}

}  // namespace

bool is_unit_available(const GridModel& model, const GridSnapshot& snapshot,
                       const Settings& settings, const PowerFlow& power_flow, UnitId id) {
  return is_unit_usable(model, snapshot, settings, id) &&
         power_flow.get_island(model.generators[get_generator_index(id)].bus) == 0;
}

UnitSet list_usable_units(const GridModel& model, const GridSnapshot& snapshot,
                          const Settings& settings) {
  UnitSet units;
  for (const TrippableUnit& unit : model.trippable_units) {
    if (is_unit_usable(model, snapshot, settings, unit.generator)) {
      units.push_back(unit.generator);
    }
  }
  std::ranges::sort(units);
  return units;
}

double compute_free_cap_mw(const GridModel& model, const GridSnapshot& snapshot) {
  double cap_mw = model.max_generation_trip_mw.value_or(0);
  for (const auto& [unit, output_mw] : snapshot.storm_units_mw) {
    cap_mw -= output_mw;
  }
  return std::max(0.0, cap_mw);
}

}  // namespace ras
