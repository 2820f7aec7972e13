#pragma once

// What tables and operators' commands need to know of the sheds in progress.

#include "controller/tracking/event_registry.hpp"

namespace ras {

/// By then every target of an event has its final status, and the next snapshot covers the event.
inline constexpr Duration restoration_delay = 1s;
/// Allows for a change of the frequency between a table's snapshot and a shed that it reserves.
inline constexpr double reserve_factor = 1.1;

/// Whether a restoration applies to a loss. One that was accepted well within restoration_delay of
/// it was decided while the event was still on its way.
inline bool is_restoration_after(TimePoint restored_at, TimePoint loss_at) {
  return restored_at > loss_at + restoration_delay / 2;
}

/// The grid for which an order is planned. is_sheddable marks the feeders that it can reach.
GridSnapshot take_shed_snapshot(const ControllerContext& context, const EventRegistry& registry,
                                TimePoint now);

/// Tells the next table what the loop knows: the feeders that are commanded already or have failed,
/// the sheds that the frequency does not show yet, and the surplus that withheld relief needs.
void add_shed_state(const ControllerContext& context, const EventRegistry& registry,
                    GridSnapshot& snapshot);

/// Whether a recent shed has feeders that are not known to be open.
bool has_unresolved_shed(const ControllerContext& context, TimePoint now);

/// The active version, or an earlier one against which an event is still open.
TableId choose_next_event_table(const ControllerContext& context, const EventRegistry& registry,
                                TimePoint now);

/// What the measured frequency allows beyond the surplus that this or any later version promises.
double compute_unpromised_surplus_mw(const ControllerContext& context,
                                     const EventRegistry& registry, TimePoint now);

}  // namespace ras
