#include <set>

#include "controller/alarms/armed_load.hpp"
#include "controller/alarms/unit_states.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/routes.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras::api {
namespace {

/// By unit: the contingencies that would trip it on the active table, alone or in a pair.
std::map<UnitId, std::set<ContingencyId>> list_arming_contingencies(Context& context,
                                                                    const Request& request) {
  std::map<UnitId, std::set<ContingencyId>> contingencies;
  const TablePointer stored = request.get_history().find_active_table(request.view->status.time);
  if (!stored || !request.view->status.is_armed) {
    return contingencies;
  }
  const auto table = context.tables.get_table(request.get_history(), stored);
  const ComputedTable& computed = table->get_computed();
  const ArmingMatrix& matrix = table->get_matrix();
  const ArmedLoad armed =
      compute_armed_load(*table->grid, computed, matrix,
                         list_inactive_contingencies(*table->grid, computed, *request.view->field));
  for (ContingencyId id = 0; id < matrix.rows.size(); ++id) {
    for (const UnitId unit : armed.is_armed[id] ? matrix.rows[id].units : UnitSet{}) {
      contingencies[unit].insert(id);
    }
  }
  visit_pair_units(computed.table.common, [&](ContingencyId member, UnitId unit) {
    if (armed.is_armed[member]) {
      contingencies[unit].insert(member);
    }
  });
  return contingencies;
}

Json convert_output(const ControllerView& view, UnitId unit) {
  const std::uint32_t index = get_generator_index(unit);
  if (view.tripped_units.contains(unit)) {
    return 0.0;
  }
  return view.grid_snapshot && index < view.grid_snapshot->generators.size() &&
                 view.grid_snapshot->generators[index].is_trusted
             ? Json(round_mw(view.grid_snapshot->generators[index].mw))
             : Json();
}

}  // namespace

Reply list_units(Context& context, const Request& request) {
  const GridModel& grid = context.grid;
  const ControllerView& view = *request.view;
  const UnitSet& inhibited = request.get_history().settings.back()->settings.inhibited_units;
  auto contingencies = list_arming_contingencies(context, request);
  Json items = Json::array();
  for (const auto& [unit, cost, response_ms] : grid.trippable_units) {
    const auto trip = view.tripped_units.find(unit);
    items.push_back(
        {{"unit", unit},
         {"name", get_element_name(grid, to_actuator_element(unit))},
         {"substation", get_actuator_substation(grid, unit)},
         {"cost", cost},
         {"response_ms", response_ms},
         {"state", unit_state_names.at(static_cast<std::size_t>(get_unit_state(grid, view, unit)))},
         {"is_inhibited", std::ranges::binary_search(inhibited, unit)},
         {"output_mw", convert_output(view, unit)},
         {"contingencies", contingencies[unit]},
         {"trip", trip != view.tripped_units.end() ? convert_trip({trip->second}) : Json()}});
  }
  return Json{{"max_generation_trip_mw", convert_optional(grid.max_generation_trip_mw)},
              {"items", std::move(items)}};
}

}  // namespace ras::api
