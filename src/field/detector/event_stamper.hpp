#pragma once

// scheme/protocol/lease.hpp says why all substations use one version for an event.
//
// A full hold is stated from the sending, so a report that a stall has delayed ranks behind its
// partner's, on which substations may have acted. Substations wait longer for that only if the
// report states its EventRecord::send_delay.

#include "field/detector/detection.hpp"
#include "field/detector/lease_holder.hpp"
#include "field/table_store.hpp"
#include "scheme/protocol/episode.hpp"

namespace ras {

/// Chooses an event's table and hold.
class EventStamper {
 public:
  explicit EventStamper(std::uint32_t detector_index) : detector_index_(detector_index) {}

  LeaseHolder& get_lease_holder() { return lease_holder_; }

  /// started_at is when this run of the detector began.
  EventRecord stamp(const Detection& detection, const TableStore& tables, TimePoint started_at,
                    TimePoint sent_at, bool may_name_table = true) const;

 private:
  /// Whether the leader can have retired the table without counting on this run of the detector.
  bool may_be_retired(const CachedTable& table, TimePoint started_at, TimePoint time) const;
  /// The table that a report names if it is sent too late for the holds of other events; nullptr if
  /// it is on time, or cannot state its delay.
  const CachedTable* find_table_at_sending(const EventRecord& event, const TableStore& tables,
                                           TimePoint started_at, TimePoint sent_at) const;

  std::uint32_t detector_index_;
  LeaseHolder lease_holder_{detector_index_};
};

}  // namespace ras
