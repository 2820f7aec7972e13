#pragma once

// Why all substations use one version for an event.
//
// The version follows from the tables that this and the earlier events name, so a substation may
// act once no report with another table can still arrive. That is certain timing::arrival_bound
// after the detection, which is the longest hold. It is certain sooner if the table is settled and
// its successor is not yet due: every detector has then named this same table since some instant,
// and whatever was detected before that instant has arrived.
//
// A full hold is stated from the sending, so a report that a stall has delayed ranks behind its
// partner's, on which substations may have acted. No substation waits longer for that.

#include "field/detector/detection.hpp"
#include "field/table_store.hpp"
#include "scheme/protocol/episode.hpp"

namespace ras {

/// Chooses an event's table and hold.
class EventStamper {
 public:
  explicit EventStamper(std::uint32_t detector_index) : detector_index_(detector_index) {}

  void add_settlement(const Settlement& settlement);

  /// started_at is when this run of the detector began.
  EventRecord stamp(const Detection& detection, const TableStore& tables, TimePoint started_at,
                    TimePoint sent_at, bool may_name_table = true) const;

 private:
  std::uint32_t detector_index_;
  std::map<TableId, TimePoint> settled_at_;
};

}  // namespace ras
