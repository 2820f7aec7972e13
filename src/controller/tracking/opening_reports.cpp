#include "controller/tracking/opening_reports.hpp"

#include <cmath>

namespace ras {

void OpeningReports::add_openings(const GridModel& model, SubstationId substation,
                                  std::span<const BreakerOpening> openings) {
  for (const BreakerOpening& opening : openings) {
    if (opening.feeder < model.feeders.size() &&
        model.get_feeder_substation(opening.feeder) == substation) {
      openings_[opening.feeder] = opening;
    }
  }
}

const BreakerOpening* OpeningReports::find_opening(FeederId feeder,
                                                   const ShedLedger::Entry& entry) const {
  const auto found = openings_.find(feeder);
  return found != openings_.end() && entry.is_shed() &&
                 std::max(found->second.known_at, found->second.opened_at) >= entry.opened_at
             ? &found->second
             : nullptr;
}

const BreakerOpening* OpeningReports::find_unproven_opening(FeederId feeder,
                                                            const ShedLedger::Entry& entry) const {
  const BreakerOpening* const opening = find_opening(feeder, entry);
  return opening != nullptr && opening->cause != OpeningCause::trip && !entry.is_proven() ? opening
                                                                                          : nullptr;
}

std::vector<BreakerOpening> OpeningReports::list_unproven_openings(
    const ShedLedger& ledger, std::span<const FeederId> feeders) const {
  std::vector<BreakerOpening> openings;
  for (const FeederId feeder : feeders) {
    const auto entry = ledger.get_entries().find(feeder);
    if (entry == ledger.get_entries().end()) {
      continue;
    }
    if (const BreakerOpening* const opening = find_unproven_opening(feeder, entry->second)) {
      openings.push_back(*opening);
    }
  }
  return openings;
}

float OpeningReports::get_tripped_load_mw(FeederId feeder, const ShedLedger::Entry& entry) const {
  const BreakerOpening* const opening = find_opening(feeder, entry);
  const float load_mw = opening != nullptr ? opening->tripped_load_mw.value_or(0) : 0;
  return std::isfinite(load_mw) ? std::max(load_mw, 0.0F) : 0;
}

}  // namespace ras
