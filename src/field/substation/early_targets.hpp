#pragma once

// What an event may trip during its hold: whatever it trips on every version that can still win.
// See scheme/protocol/lease.hpp.

#include "field/table_store.hpp"
#include "field/trip_wait.hpp"

namespace ras {

/// Does not allocate.
class EarlyTargets {
 public:
  /// The substation's feeders and units, in ascending order. They must outlive this.
  EarlyTargets(std::span<const FeederId> own_feeders, std::span<const UnitId> own_units);

  /// held_events are the prefix's events from the first whose hold has not ended. Selects nothing
  /// unless tables has every version that can win. Returns why the event's other targets wait.
  WaitCause select_targets(const EventLog& log, const EventPrefix& prefix,
                           std::span<const EventRecord> held_events, const TableStore& tables,
                           TargetSelector& selector);
  /// In ascending order, and valid until the next call of select_targets.
  std::span<const FeederId> get_feeders() const { return feeders_; }
  std::span<const UnitId> get_units() const { return units_; }
  /// The versions that all select those: a mask around named_version, as in
  /// EventRecord::candidate_mask.
  std::uint16_t get_version_mask(Version named_version) const;

 private:
  /// Keeps the targets that the event has on the table. Returns whether its relief is in doubt.
  bool keep_common_targets(const EventLog& log, const EventRecord& event, const CachedTable& table,
                           const TableStore& tables, TargetSelector& selector);
  /// Each returns false if tables lacks one of the versions, or they are not known.
  bool list_possible_tables(const EventLog& log, std::span<const EventRecord> held_events,
                            const TableStore& tables);
  bool add_named_table(const EventLog& log, std::span<const EventRecord> held_events,
                       const TableId& named, const TableStore& tables);
  bool add_table(const TableId& id, const TableStore& tables);

  std::span<const FeederId> own_feeders_;
  std::span<const UnitId> own_units_;
  std::vector<const CachedTable*> possible_tables_;
  std::vector<FeederId> feeders_;
  UnitSet units_;
};

}  // namespace ras
