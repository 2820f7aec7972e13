#pragma once

// What tables and operators' commands need to know of the sheds in progress.

#include "controller/backup_shed/backup_shed_parameters.hpp"
#include "controller/tracking/event_registry.hpp"

namespace ras {

/// The load that the event opens of its targets' targets_mw. A substation learns of the
/// monitor-only switch after its commit, so the stored outcomes correct what the switch's position
/// implies.
double estimate_event_shed_mw(const History& history, const EventRecord& event, double targets_mw);

/// Whether a restoration applies to a loss. One that was accepted well within restoration_delay of
/// it was decided while the event was still on its way.
inline bool is_restoration_after(TimePoint restored_at, TimePoint loss_at) {
  return restored_at > loss_at + BackupShedParameters::restoration_delay / 2;
}

/// A failed command is replaced only this long after it. By then the frequency has passed its
/// nadir, and an overload is measured.
inline Duration get_replacement_timeout() {
  return timing::scale_to_telemetry(3s);
}

/// The grid for which an order is planned. is_sheddable marks the feeders that it can reach.
GridSnapshot take_shed_snapshot(const EstimateContext& context, const EventRegistry& registry,
                                TimePoint now);

/// Tells the next table what the loop knows: the actuators that are commanded already or have
/// failed, the sheds that the frequency does not show yet, and the surplus that withheld relief
/// needs.
void add_shed_state(const EstimateContext& context, const EventRegistry& registry,
                    GridSnapshot& snapshot);

/// Whether a recent shed has targets that are not known to be open.
bool has_unresolved_shed(const EstimateContext& context, TimePoint now);

}  // namespace ras
