#include "grid/trippable_units.hpp"

#include <algorithm>

#include "base/errors.hpp"

namespace ras {
namespace {

void check_register_range(const std::string& name, double value, double minimum, double maximum) {
  if (!(value >= minimum && value <= maximum)) {
    throw InputError("{} is {}, but must be between {} and {}", name, value, minimum, maximum);
  }
}

}  // namespace

bool is_generating_unit(const GridModel& model, std::uint32_t generator) {
  return !model.generators[generator].is_interconnector &&
         std::ranges::count(model.embedded_dc_terminals, generator) == 0;
}

void register_units(const UnitRegistration& registration, GridModel& model) {
  if (!registration.registers_all) {
    return;
  }
  model.trippable_units.clear();
  for (std::uint32_t generator = 0; generator < model.generators.size(); ++generator) {
    if (is_generating_unit(model, generator) && !model.generators[generator].is_retired) {
      model.trippable_units.push_back({UnitId{generator}});
    }
  }
  model.max_generation_trip_mw = registration.max_generation_trip_mw;
}

const TrippableUnit* find_trippable_unit(const GridModel& model, UnitId unit) {
  const auto found = std::ranges::find(model.trippable_units, unit, &TrippableUnit::generator);
  return found == model.trippable_units.end() ? nullptr : &*found;
}

std::vector<std::vector<TrippableUnit>> list_substation_units(const GridModel& model) {
  std::vector<TrippableUnit> registered = model.trippable_units;
  std::ranges::sort(registered, {}, &TrippableUnit::generator);
  std::vector<std::vector<TrippableUnit>> units(model.substations.size());
  for (const TrippableUnit& unit : registered) {
    if (const Generator& generator = model.generators[get_generator_index(unit.generator)];
        !generator.is_retired) {
      units[model.buses[generator.bus].substation].push_back(unit);
    }
  }
  return units;
}

std::optional<ContingencyId> find_monitoring_contingency(const GridModel& model, UnitId unit) {
  const auto found = std::ranges::find_if(model.contingencies, [&](const Contingency& item) {
    return !item.is_retired && item.kind != ContingencyKind::line &&
           item.element == get_generator_index(unit);
  });
  return found == model.contingencies.end()
             ? std::nullopt
             : std::optional<ContingencyId>(found - model.contingencies.begin());
}

void validate_trippable_units(const GridModel& model) {
  if (model.max_generation_trip_mw) {
    check_register_range("max_generation_trip_mw", *model.max_generation_trip_mw, 0,
                         UnitRegistration::max_cap_mw);
  } else if (!model.trippable_units.empty()) {
    throw InputError("max_generation_trip_mw must be present, because trippable_units has {} units",
                     model.trippable_units.size());
  }
  std::vector<bool> is_registered(model.generators.size());
  for (std::size_t index = 0; index < model.trippable_units.size(); ++index) {
    const TrippableUnit& unit = model.trippable_units[index];
    const std::string name = fmt::format("trippable_units[{}]", index);
    const std::uint32_t generator = get_generator_index(unit.generator);
    if (generator >= model.generators.size()) {
      throw InputError("{}: generator is {}, but must be below {}", name, generator,
                       model.generators.size());
    }
    if (!is_generating_unit(model, generator)) {
      throw InputError("{}: generator {} is an interconnector or a DC terminal, and not a unit",
                       name, generator);
    }
    if (is_registered[generator]) {
      throw InputError("{}: generator {} is registered twice", name, generator);
    }
    is_registered[generator] = true;
    check_register_range(name + ": cost", unit.cost, min_unit_cost, max_unit_cost);
    check_register_range(name + ": response_ms", unit.response_ms, 0, max_unit_response_ms);
  }
}

}  // namespace ras
