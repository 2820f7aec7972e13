#pragma once

// Compares measurements that show the same thing: a contact with the power through it, and a
// supply's meter with its relays and with the other meters of its bus.

#include "arming/estimation/snapshot_estimation.hpp"
#include "arming/estimation/telemetry_store.hpp"

namespace ras {

/// Whether value_mw is more than the point's meter can read while its element is open.
bool is_carrying_power(const PointRecord& record, float value_mw);

/// Closes each branch end and supply whose contact reads open although its own meter and a second
/// device, or the flows from a supply's bus, have measured power since, and alarms it.
void overrule_false_contacts(const GridModel& model, const TelemetryStore& store,
                             std::span<PointState> from_ends, std::span<PointState> to_ends,
                             GridSnapshot& snapshot);

/// Closes each branch end and supply that was open when it was last measured and is no longer
/// trusted, if the far end or the relays have measured power since. It stays untrusted.
void close_returned_elements(const GridModel& model, const TelemetryStore& store,
                             std::span<PointState> from_ends, std::span<PointState> to_ends,
                             GridSnapshot& snapshot);

/// Clears is_bay_silent of each feeder that reads closed with a bad Quality, if the flows into its
/// bus lack less than half of its load. The feeders of snapshot have been substituted.
void confirm_doubtful_bays(const GridModel& model, const TelemetryStore& store,
                           std::span<const PointState> from_ends,
                           std::span<const PointState> to_ends, GridSnapshot& snapshot);

/// By generator. The feeders and generators of snapshot are screened, and not yet substituted.
std::vector<SupplyEvidence> list_supply_evidence(const GridModel& model,
                                                 const TelemetryStore& store,
                                                 std::span<const PointState> from_ends,
                                                 std::span<const PointState> to_ends,
                                                 const GridSnapshot& snapshot);

}  // namespace ras
