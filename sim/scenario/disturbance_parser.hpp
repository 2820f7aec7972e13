#pragma once

// The steps that disturb the grid or its meters by other means than a sudden loss.

#include "sim/scenario/step_parser.hpp"

namespace ras::sim {

Action parse_run_down(const TomlValue& table);
Action parse_return_supply(const TomlValue& table);
Action parse_set_meters(const TomlValue& table);
Action parse_oscillate(const TomlValue& table);
Action parse_phase_jump(const TomlValue& table);

}  // namespace ras::sim
