#pragma once

#include "history/feeder_set.hpp"

namespace ras {

/// Targets that have not opened, each list in ascending order.
struct FailedTargets {
  std::vector<FeederId> feeders;
  /// Those of feeders that only stand for the load that is left in a partly shed area.
  std::vector<FeederId> presumed_feeders;
  /// The unmeasured feeders of the areas whose balance gave some of feeders. A balance credits an
  /// area's whole shed to its unresolved targets, so it takes its earlier exclusions as closed.
  std::vector<FeederId> area_feeders;

  void add(const FailedTargets& other) {
    feeders = unite_feeders(feeders, other.feeders);
    presumed_feeders = unite_feeders(presumed_feeders, other.presumed_feeders);
    area_feeders = unite_feeders(area_feeders, other.area_feeders);
  }
  /// Keeps the feeders that are also in other. One that either presumes is presumed.
  void intersect(const FailedTargets& other) {
    feeders = intersect_feeders(feeders, other.feeders);
    presumed_feeders =
        intersect_feeders(feeders, unite_feeders(presumed_feeders, other.presumed_feeders));
    area_feeders = intersect_feeders(area_feeders, other.area_feeders);
  }
};

}  // namespace ras
