#include "sim/runner/trip_planner.hpp"

#include "sim/runner/console_output.hpp"
#include "table/entry.hpp"

namespace ras::sim {

TripPlanner::TripPlanner(Cluster& cluster)
    : cluster_(cluster), random_(cluster.get_deployment().get_scenario().seed) {}

std::vector<ContingencyId> TripPlanner::choose_contingencies(const action::Trip& trip,
                                                             bool is_restored) {
  if (trip.selection == TripSelection::listed) {
    return trip.contingencies;
  }
  if (trip.selection == TripSelection::previous) {
    return previous_choice_;
  }
  if (reservation_ && reservation_->selection == trip.selection &&
      reservation_->count == trip.count) {
    return reservation_->contingencies;
  }
  const TableArchive& tables = cluster_.get_tables();
  const SingleEntries& entries = tables.get_active_table(read_wall_clock()).entries;
  std::set<ContingencyId> excluded;
  for (ContingencyId id = 0; id < entries.size() && !is_restored; ++id) {
    if (!cluster_.get_equipment().is_element_in_service(id)) {
      excluded.insert(id);
    }
  }
  auto choice = select_contingencies(trip.selection, trip.count, entries, excluded, random_);
  if (choice.size() < trip.count) {
    // At light load few elements need a shed. The default is computed for every load.
    print_line("warning: the active table has {} non-empty entries; the default supplies the rest",
               choice.size());
    excluded.insert(choice.begin(), choice.end());
    std::ranges::copy(select_contingencies(trip.selection, trip.count - choice.size(),
                                           tables.get_default_table().entries, excluded, random_),
                      std::back_inserter(choice));
  }
  return choice;
}

std::vector<ContingencyId> TripPlanner::take_contingencies(const action::Trip& trip) {
  previous_choice_ = choose_contingencies(trip, false);
  reservation_.reset();
  return previous_choice_;
}

void TripPlanner::reserve_contingencies(const action::Trip& trip, bool is_restored) {
  reservation_ = {trip.selection, trip.count, choose_contingencies(trip, is_restored)};
}

std::set<SubstationId> TripPlanner::find_target_substations(
    const std::vector<const Step*>& upcoming_steps) {
  bool is_restored = false;
  for (const Step* step : upcoming_steps) {
    is_restored = is_restored || std::holds_alternative<action::Restore>(step->action);
    const auto* trip = std::get_if<action::Trip>(&step->action);
    if (trip == nullptr) {
      continue;
    }
    reserve_contingencies(*trip, is_restored);
    const TableArchive& tables = cluster_.get_tables();
    std::vector<FeederId> feeders =
        get_entry(tables.get_active_table(read_wall_clock()).table, reservation_->contingencies);
    if (feeders.empty()) {
      // The active table has the elements out of service.
      feeders = get_entry(tables.get_default_table().table, reservation_->contingencies);
    }
    std::set<SubstationId> substations;
    for (const FeederId feeder : feeders) {
      substations.insert(cluster_.get_deployment().get_grid().get_feeder_substation(feeder));
    }
    return substations;
  }
  return {};
}

}  // namespace ras::sim
