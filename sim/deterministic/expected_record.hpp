#pragma once

// Which record of an event the rules of docs/protocol.md select.

#include "sim/deterministic/trace.hpp"

namespace ras::sim::deterministic {

/// The record that the timely copies combine to, as the substations' tables correct it.
EventRecord compute_expected_record(const Trace& trace, const DetectionTrace& detection);

/// Whether the node, with the tables that it had, was obliged to take the copy for the record.
bool is_same_record(const Trace& trace, const NodeTrace& node, const RecordCopy& copy,
                    const EventRecord& record);

}  // namespace ras::sim::deterministic
