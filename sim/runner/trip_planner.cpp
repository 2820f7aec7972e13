#include "sim/runner/trip_planner.hpp"

#include "grid/detector_sites.hpp"
#include "scheme/table/entry.hpp"
#include "sim/runner/console_output.hpp"

namespace ras::sim {

FetchedTable::FetchedTable(ArmingTable content) : table(std::move(content)) {
  for (ContingencyId id = 0; id < table.common.contingencies.size(); ++id) {
    auto& entry = entries.emplace_back(get_entry(table, std::array{id}));
    // The selection only counts and compares targets, so a unit takes a number beyond the feeders'.
    for (const UnitId unit : get_unit_entry(table.common, std::array{id})) {
      entry.push_back(table.common.feeder_count + get_generator_index(unit));
    }
  }
}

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
  const SingleEntries& entries = inputs_.get_active_table().entries;
  std::set<ContingencyId> excluded;
  for (ContingencyId id = 0; id < entries.size() && !is_restored; ++id) {
    if (!inputs_.is_in_service(id)) {
      excluded.insert(id);
    }
  }
  auto choice = select_contingencies(trip.selection, trip.count, entries, excluded, random_);
  if (choice.size() < trip.count) {
    // At light load few elements need a shed.
    print_line("warning: the active table has {} non-empty entries; the first supplies the rest",
               choice.size());
    excluded.insert(choice.begin(), choice.end());
    std::ranges::copy(select_contingencies(trip.selection, trip.count - choice.size(),
                                           inputs_.get_first_table().entries, excluded, random_),
                      std::back_inserter(choice));
  }
  return choice;
}

std::vector<ContingencyId> TripPlanner::take_contingencies(const action::Trip& trip) {
  previous_choice_ = choose_contingencies(trip, false);
  reservation_.reset();
  return previous_choice_;
}

nlohmann::json TripPlanner::describe_near_pickup(
    const std::vector<ContingencyId>& contingencies,
    const std::function<double(ContingencyId)>& get_flow_mw) const {
  // A simulated relay's gain error and deadband add at most 0.41 of the pickup.
  constexpr double min_pickup_share = 0.5;
  nlohmann::json elements = nlohmann::json::array();
  for (const ContingencyId id : contingencies) {
    const double flow_mw = get_flow_mw(id);
    const double pickup_mw = get_standard_pickup_mw(grid_, grid_.contingencies[id]);
    if (inputs_.is_in_service(id) && std::abs(flow_mw) >= min_pickup_share * pickup_mw &&
        std::abs(flow_mw) < pickup_mw) {
      elements.push_back({{"contingency", id}, {"power_mw", flow_mw}});
    }
  }
  return elements;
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
    std::vector<FeederId> feeders =
        get_entry(inputs_.get_active_table().table, reservation_->contingencies);
    if (feeders.empty()) {
      // The active table has the elements out of service.
      feeders = get_entry(inputs_.get_first_table().table, reservation_->contingencies);
    }
    std::set<SubstationId> substations;
    for (const FeederId feeder : feeders) {
      substations.insert(grid_.get_feeder_substation(feeder));
    }
    for (const UnitId unit :
         get_unit_entry(inputs_.get_active_table().table.common, reservation_->contingencies)) {
      substations.insert(grid_.buses[grid_.generators[get_generator_index(unit)].bus].substation);
    }
    return substations;
  }
  return {};
}

}  // namespace ras::sim
