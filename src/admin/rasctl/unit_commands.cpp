#include "admin/rasctl/command.hpp"

namespace ras::rasctl {
namespace {

void print_units(const Json& units) {
  if (const Json& cap_mw = units.at("max_generation_trip_mw"); !cap_mw.is_null()) {
    fmt::print("An episode may trip {} MW of generation.\n\n", format_decimal(cap_mw));
  }
  TextTable table({"ID", "UNIT", "STATE", "OUTPUT MW", "COST", "ARMED FOR", "TRIPPED FOR"});
  for (const Json& unit : units.at("items")) {
    const Json& trip = unit.at("trip");
    const std::string state = unit.at("state");
    table.add_row(
        {unit.at("unit"), unit.at("name"),
         unit.at("is_inhibited") == true && state != "inhibited" ? state + ", inhibited" : state,
         format_decimal(unit.at("output_mw")), unit.at("cost"), unit.at("contingencies"),
         trip.is_null() ? Json() : trip.at("event_id")});
  }
  table.print("No unit is registered.");
}

void list_units(Session& session) {
  session.print_result(session.get_connection().fetch_json("/units"), print_units);
}

}  // namespace

void add_unit_commands(CLI::App& app, Session& session) {
  add_command(app, "units", "List the units that are registered for trips", session, list_units);
}

}  // namespace ras::rasctl
