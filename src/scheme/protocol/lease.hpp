#pragma once

// Why all substations use one version for an event, and which feeders need not wait for that.
//
// The version follows from the tables that this and the earlier events name. It is certain
// timing::arrival_bound after the detection, which is the longest hold. A Lease states which
// versions any detector can name, and when. Those that could be named within that time of a report
// are its candidates, and the version that wins is one of them. With one candidate there is no
// hold. With several, what all of them select is tripped at once.
//
// models/lease_retirement.pml and lease_promise.pml check these, with two leaders and clock errors.
//  - Retirement. A version stops being a candidate once every detector holds a later one that is
//    active, or at the end of its life. Silence retires nothing that a site could still name.
//  - Restart. A detector may have lost a table that it has acknowledged. So it names a table from
//    before its start only if a lease from after its start lists no later one that is active.
//  - Promise. No version that a lease omits activates before Lease::valid_until. A leader promises
//    at most the newest table's successor time, or the activation lead from when a majority
//    confirmed its term. A new leader can therefore bound the promises that it has not seen.
//  - Revocation. A table activates sooner only once every detector that may hold such a promise has
//    acknowledged a later lease. A detector never returns to an earlier one.

#include "scheme/protocol/table_fragments.hpp"

namespace ras {

/// When the table's scheduled successor activates: a multiple of timing::table_period.
TimePoint get_successor_time(const TableId& table, const TableHeader& header);
/// The first multiple of timing::table_period after time.
TimePoint get_next_slot(TimePoint time);
/// From format level 1, a scheduled table activates at least this long after its proposal. That
/// covers its commit and its push on the longest paths.
Duration get_activation_lead();
/// No lease is valid for longer, so one that claims to be is from before a step of the time.
Duration get_max_lease_duration();

/// In EventRecord::candidate_mask, the bit of the version that the record names.
inline constexpr unsigned named_candidate_bit = 12;

/// The bit of version in the mask of a record that names named_version; 0 if it is out of range.
constexpr std::uint16_t get_candidate_bit(Version named_version, Version version) {
  const Version index = version + named_candidate_bit - named_version;
  return index < 16 ? static_cast<std::uint16_t>(1U << index) : 0;
}

}  // namespace ras
