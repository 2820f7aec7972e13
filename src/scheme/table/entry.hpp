#pragma once

// The entry rule. Contingencies are listed in detection order, and the entry of a list contains
// that of each of its prefixes. Within the storm budget the order is irrelevant. A contingency is
// listed once for each of its trips: a unit that returns and trips again needs the balance again,
// from feeders that are still closed. Contingencies that are not armed, or that the table does not
// know, are ignored. unit_rule.hpp has the first phase, which selects the units.

#include "scheme/table/arming_table.hpp"

namespace ras {

/// out_of_service for a contingency that the table does not know.
ContingencyState get_contingency_state(const CommonSection& common, ContingencyId contingency);

/// See ContingencyRule::is_on_other_island.
bool is_on_other_island(const CommonSection& common, ContingencyId contingency);

/// All that the entry rule derives from the common section. It is the same in every zone.
struct EntryExtent {
  /// See count_relieved_events.
  std::size_t relieved_count = 0;
  /// In balance units.
  std::uint64_t balance_level = 0;
  /// The greatest depth in the balance list while relief was withheld. That load is open, so the
  /// storm budget is charged for it even if the withheld losses are released and have their own.
  std::uint64_t withheld_depth = 0;
  /// The greatest depth of any prefix, with its other supply.
  std::uint64_t max_depth = 0;

  bool operator==(const EntryExtent&) const = default;
};

/// The changes of the power balance in a prefix that the rules of its contingencies do not state.
/// The amounts are in balance units.
struct PrefixBalance {
  /// Smaller and partial losses, and what larger ones exceed the table by. It is shed for.
  std::uint64_t other_supply = 0;
  /// Manual sheds and recovered supply. It uses the storm budget. It does not lower the level,
  /// since the generators back off for it within seconds.
  std::uint64_t surplus = 0;
  /// A contingency's own entry follows a shed for its partial loss, and can add to that.
  bool has_late_member = false;

  bool operator==(const PrefixBalance&) const = default;
};

/// The extent of one more prefix of an episode. extent is that of the prefix before it, and is read
/// only if common.uses_running_maximum.
EntryExtent extend_entry(const CommonSection& common, EntryExtent extent,
                         std::span<const ContingencyId> prefix, const PrefixBalance& balance = {});
/// known_surplus is PrefixBalance::surplus for every prefix.
EntryExtent compute_entry_extent(const CommonSection& common,
                                 std::span<const ContingencyId> contingencies,
                                 std::uint64_t known_surplus = 0);
/// The storm budget's upper bound on the load of the entry in all zones, in balance units.
std::int64_t bound_entry_load(const CommonSection& common, std::span<const ContingencyId> prefix,
                              const EntryExtent& extent);
/// Whether two more events could take the prefix over the storm budget, unless it is one of the
/// sets that a quiet grid assures. A substation then waits for the events in flight before its
/// relief.
bool is_near_budget(const CommonSection& common, std::span<const ContingencyId> prefix,
                    const EntryExtent& extent, const PrefixBalance& balance);

/// How many of the contingencies, from the first, get their branch relief. The others shed only for
/// the supply that they lose, because more could take the frequency above its limit.
std::size_t count_relieved_events(const CommonSection& common,
                                  std::span<const ContingencyId> contingencies);

/// The depth that the contingencies reach in the balance list, in balance units, if the first
/// relieved_count get their relief.
std::uint64_t compute_balance_level(const CommonSection& common,
                                    std::span<const ContingencyId> contingencies,
                                    std::size_t relieved_count = SIZE_MAX);
/// contingencies are those that get their relief.
std::uint64_t compute_constraint_level(const CommonSection& common, const Constraint& constraint,
                                       std::span<const ContingencyId> contingencies);

/// Replaces out with the zone's part of the entry, in ascending order. Allocates nothing if the
/// capacity of out is at least zone.feeders.size().
void select_feeders(const CommonSection& common, const ZoneSection& zone,
                    std::span<const ContingencyId> contingencies, std::vector<FeederId>& out);
void select_feeders(const CommonSection& common, const ZoneSection& zone,
                    std::span<const ContingencyId> contingencies, const EntryExtent& extent,
                    std::vector<FeederId>& out);

/// As select_feeders, for a functional test: the entry of one contingency as if it were armed.
void select_test_feeders(const CommonSection& common, const ZoneSection& zone,
                         ContingencyId contingency, std::vector<FeederId>& out);

/// The whole entry, in ascending order.
std::vector<FeederId> get_entry(const ArmingTable& table,
                                std::span<const ContingencyId> contingencies);
std::vector<FeederId> get_entry(const ArmingTable& table,
                                std::span<const ContingencyId> contingencies,
                                const EntryExtent& extent);
std::vector<FeederId> get_test_entry(const ArmingTable& table, ContingencyId contingency);

/// The units that the entry trips. Its feeders make up for them, so both come from one list of
/// contingencies.
UnitSet get_unit_entry(const CommonSection& common, std::span<const ContingencyId> contingencies);
UnitSet get_test_units(const CommonSection& common, ContingencyId contingency);
/// These two replace out, and allocate nothing if its capacity is at least common.units.size().
void select_units(const CommonSection& common, std::span<const ContingencyId> contingencies,
                  const EntryExtent& extent, UnitSet& out);
void select_test_units(const CommonSection& common, ContingencyId contingency, UnitSet& out);
/// Whether the storm budget or the cap on generation keeps a unit out of the entry.
bool has_withheld_units(const CommonSection& common, std::span<const ContingencyId> contingencies);
bool has_withheld_units(const CommonSection& common, std::span<const ContingencyId> contingencies,
                        const EntryExtent& extent);

/// The feeders that the storm budget keeps out of the entry, in ascending order.
std::vector<FeederId> list_withheld_feeders(const ArmingTable& table,
                                            std::span<const ContingencyId> contingencies);
std::vector<FeederId> list_withheld_feeders(const ArmingTable& table,
                                            std::span<const ContingencyId> contingencies,
                                            const EntryExtent& extent);

}  // namespace ras
