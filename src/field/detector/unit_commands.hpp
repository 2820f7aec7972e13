#pragma once

#include "field/table_store.hpp"
#include "scheme/protocol/episode.hpp"

namespace ras {

/// Recognizes the loss of a unit that the scheme has just commanded, by a table or by an order.
///
/// The entry rule does the same for the events that are open on one table. It cannot once a newer
/// table covers the line's event and not the unit's report, and it does not know of orders.
class UnitCommands {
 public:
  /// The order must be authenticated. One without commanded_losses is ignored.
  void add_order(const BreakerOrder& order, TimePoint now);
  /// EventRecord::commanded_by for a report that is not in events yet.
  std::optional<EventId> find_cause(const EventRecord& report, const EventLog& events,
                                    const TableStore& tables) const;

 private:
  struct OrderedLoss {
    EventId event;
    /// The unit can open by the order within this interval.
    TimePoint from{};
    TimePoint until{};
  };

  std::map<ContingencyId, OrderedLoss> ordered_losses_;
};

}  // namespace ras
