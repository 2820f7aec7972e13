#pragma once

// Why all substations use one version for an episode.
//
// The episode's version is the pin of its earliest event, so a substation may act on an event
// once no earlier event, and no copy of it, with another pin can still arrive. That is certain
// timing::arrival_bound after the detection, which is the longest hold. It is certain sooner if
// the pin is settled and its successor is not yet due: every detector has then pinned this same
// table, with the same open_since, since some instant, and whatever was detected before that
// instant has arrived.

#include "detector/signal_qualifier.hpp"
#include "field/table_store.hpp"
#include "protocol/episode.hpp"

namespace ras {

/// Chooses an event's pin, episode and hold.
class EventStamper {
 public:
  void add_settlement(const Settlement& settlement);

  /// started_at is when this run of the detector began.
  EventRecord stamp(const Detection& detection, const TableStore& tables,
                    TimePoint started_at) const;

 private:
  Duration get_hold(const HeldTable& table, TimePoint detected_at) const;

  std::map<TableId, TimePoint> settled_at_;
};

}  // namespace ras
