#pragma once

// What the ground truth shows that a node cannot have known at a loss.

#include "sim/audit/expected_shed.hpp"

namespace ras::sim::audit {

/// Why the node cannot have known in time of each loss that is open or overlaps.
Excuse find_missed_loss(const RunRecords& run, const ExpectedShed& shed, NodeId node);
/// Why the node cannot have held the table at the loss.
Excuse find_missed_table(const RunRecords& run, const ExpectedShed& shed, NodeId node);
/// Why neither the table nor a detector's list can have given the node its targets within the time.
Excuse find_missed_list(const RunRecords& run, const ExpectedShed& shed, NodeId node, Duration time,
                        bool has_late_trip);
/// Why two nodes can have used different versions for the loss, one of them being this node.
Excuse find_disagreement(const RunRecords& run, const ExpectedShed& shed, NodeId node);
/// Why the shares of the local default need not add up to the loss.
Excuse find_default_disagreement(const RunRecords& run, const Loss& loss);
/// Why a loss cannot share the version of an earlier one: P6 forbids it.
Excuse find_expiry(const RunRecords& run, const ExpectedShed& earlier, const Loss& later);
/// Why some feeder that the shed needed did not open on time.
Excuse find_missed_target(const RunRecords& run, const ExpectedShed& shed);
/// A change of the grid that the table cannot have been computed for. The closing of feeders for a
/// restoration is none, since the scheme chooses its time.
Excuse find_unmeasured_change(const RunRecords& run, const ExpectedShed& shed);

/// Why the unit's substation could not trip it on time. No detector lists a unit among its targets,
/// so the substation needs the table itself.
Excuse find_missed_unit(const RunRecords& run, const ExpectedShed& shed, UnitId unit);

}  // namespace ras::sim::audit
