#pragma once

#include "controller/state/history.hpp"
#include "controller/types/controller_view.hpp"

namespace ras {

/// Decides whether the leader pushes a table's delta, or the whole table.
///
/// A node that lacks the delta's base must fetch the whole table. If many do, as after a cold start
/// or a partition, one whole push serves them all. But nodes can also lag because whole pushes
/// overload their network, so those are rationed, and the deltas leave room for the repairs.
class DeltaPolicy {
 public:
  /// Removes the image's delta if the whole table is to be pushed.
  void review_delta(TableImage& image, const History& history, const FieldHealth& health,
                    TimePoint now);

 private:
  /// A token bucket on the whole pushes, as the time at which it is full again.
  TimePoint refilled_at_{};
};

}  // namespace ras
