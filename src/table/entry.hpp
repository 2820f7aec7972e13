#pragma once

// The entry rule. It is monotone: the entry of a set contains the entry of each subset. The
// order of the contingencies is irrelevant. A contingency is listed once for each of its trips: a
// unit that returns and trips again needs the balance again, from feeders that are still closed.
// Contingencies that are not armed, or that the table does not know, are ignored.

#include "table/arming_table.hpp"

namespace ras {

/// out_of_service for a contingency that the table does not know.
ContingencyState get_contingency_state(const CommonSection& common, ContingencyId contingency);

/// The depth that the contingencies reach in the balance list, in balance units.
std::uint64_t compute_balance_level(const CommonSection& common,
                                    std::span<const ContingencyId> contingencies);
std::uint64_t compute_constraint_level(const CommonSection& common, const Constraint& constraint,
                                       std::span<const ContingencyId> contingencies);

/// Replaces out with the zone's part of the entry, in ascending order. Allocates nothing if the
/// capacity of out is at least zone.feeders.size().
void select_feeders(const CommonSection& common, const ZoneSection& zone,
                    std::span<const ContingencyId> contingencies, std::vector<FeederId>& out);

/// As select_feeders, for a functional test: the entry of one contingency as if it were armed.
void select_test_feeders(const CommonSection& common, const ZoneSection& zone,
                         ContingencyId contingency, std::vector<FeederId>& out);

/// The whole entry, in ascending order.
std::vector<FeederId> get_entry(const ArmingTable& table,
                                std::span<const ContingencyId> contingencies);
std::vector<FeederId> get_test_entry(const ArmingTable& table, ContingencyId contingency);

}  // namespace ras
