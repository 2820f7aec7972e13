#pragma once

// What the real and the virtual plant share of a command to a unit's breaker.

#include <nlohmann/json_fwd.hpp>

#include "base/points.hpp"
#include "grid/grid_model.hpp"

namespace ras::sim {

/// From a trip command until the unit has stopped generating. An unregistered unit has the default.
Duration get_unit_response_time(const GridModel& model, UnitId unit);

struct HandledUnitCommand {
  SubstationId substation = 0;
  BreakerCommand command;
  TimePoint received_at{};
  /// When the breaker opens, or would have.
  TimePoint moved_at{};
  /// 0 if the breaker was open.
  double output_mw = 0;
  /// A close never operates, since the plant's synchronism check blocks it.
  bool has_operated = false;
  bool is_test = false;
  bool is_expired = false;
};

/// A line of actuators.jsonl.
nlohmann::json describe_unit_command(const HandledUnitCommand& handled);

}  // namespace ras::sim
