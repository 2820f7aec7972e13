#pragma once

// The register of the units that are contracted for trips: GridModel::trippable_units.

#include "grid/grid_model.hpp"

namespace ras {

inline constexpr double min_unit_cost = 0.001;
inline constexpr double max_unit_cost = 100;
/// The tables assume that a unit opens together with the feeders that make up for it.
inline constexpr double max_unit_response_ms = 200;

/// False for an interconnector or a DC terminal, which cannot be registered.
bool is_generating_unit(const GridModel& model, std::uint32_t generator);

/// The keys trippable_units and max_generation_trip_mw of a scenario, and the flags of ras-grid.
struct UnitRegistration {
  static constexpr double max_cap_mw = 1e6;

  bool registers_all = false;
  double max_generation_trip_mw = 3000;
};

/// If registers_all is set, replaces the register with every unit that can be contracted, at the
/// default cost, and sets the cap. Otherwise the model is unchanged.
void register_units(const UnitRegistration& registration, GridModel& model);

/// Null if the unit is not registered.
const TrippableUnit* find_trippable_unit(const GridModel& model, UnitId unit);

/// By substation: its registered units that are not retired, in ascending order of generator.
std::vector<std::vector<TrippableUnit>> list_substation_units(const GridModel& model);

/// The contingency that is the unit's own loss, if there is one.
std::optional<ContingencyId> find_monitoring_contingency(const GridModel& model, UnitId unit);

/// Throws InputError, naming the element and field. The generators must be valid.
void validate_trippable_units(const GridModel& model);

}  // namespace ras
