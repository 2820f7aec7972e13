#include "sim/equipment/unit_commands.hpp"

#include <nlohmann/json.hpp>

#include "base/time_units.hpp"
#include "grid/trippable_units.hpp"
#include "sim/equipment/outcome_recorder.hpp"

namespace ras::sim {

Duration get_unit_response_time(const GridModel& model, UnitId unit) {
  const TrippableUnit* const registered = find_trippable_unit(model, unit);
  return std::chrono::round<Duration>(
      1.0ms * (registered != nullptr ? registered->response_ms : TrippableUnit{}.response_ms));
}

nlohmann::json describe_unit_command(const HandledUnitCommand& handled) {
  nlohmann::json record = describe_command(handled.command, handled.received_at);
  record.update({{"kind", "unit_trip"},
                 {"substation", handled.substation},
                 {"operated", handled.has_operated},
                 {"step_mw", 0 - handled.output_mw},
                 {"moved_us", to_microseconds(handled.moved_at)}});
  if (handled.is_test) {
    record["test"] = true;
  }
  if (handled.is_expired) {
    record["expired"] = true;
  }
  return record;
}

}  // namespace ras::sim
