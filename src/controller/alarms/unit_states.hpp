#pragma once

#include "controller/types/controller_view.hpp"

namespace ras {

/// Whether the next table can arm a registered unit, or else the first reason why not.
enum class UnitState : std::uint8_t {
  available,
  tripped,  ///< By the scheme, and not closed since.
  breaker_failed,
  inhibited,
  unreachable,  ///< Its substation is silent or degraded, or has no command for it.
  unmeasured,
  not_generating,
};
inline constexpr std::array<std::string_view, 7> unit_state_names = {
    "available",   "tripped",    "breaker_failed", "inhibited",
    "unreachable", "unmeasured", "not_generating"};

/// model is the view's, and registers the unit.
UnitState get_unit_state(const GridModel& model, const ControllerView& view, UnitId unit);

}  // namespace ras
