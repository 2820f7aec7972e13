#pragma once

#include <map>

#include "controller/state/shed_ledger.hpp"

namespace ras {

/// The substations' latest statements of why their breakers are open. A heartbeat has only some of
/// a substation's openings.
class OpeningReports {
 public:
  /// Ignores the feeders that the model does not have at the substation.
  void add_openings(const GridModel& model, SubstationId substation,
                    std::span<const BreakerOpening> openings);

  /// Null unless the feeder has been reported open since the entry's opening.
  const BreakerOpening* find_opening(FeederId feeder, const ShedLedger::Entry& entry) const;
  /// Null unless the entry is shed, and its substation reports that it has no proof of the trip.
  const BreakerOpening* find_unproven_opening(FeederId feeder,
                                              const ShedLedger::Entry& entry) const;
  /// The results of find_unproven_opening for feeders, in their order.
  std::vector<BreakerOpening> list_unproven_openings(const ShedLedger& ledger,
                                                     std::span<const FeederId> feeders) const;
  /// The feeder's load before the trip, as its substation has recorded it; 0 if it is unknown.
  float get_tripped_load_mw(FeederId feeder, const ShedLedger::Entry& entry) const;

 private:
  std::map<FeederId, BreakerOpening> openings_;
};

}  // namespace ras
