#pragma once

#include <functional>

#include "scheme/table/arming_table.hpp"
#include "sim/scenario/step.hpp"

namespace ras::sim {

struct FetchedTable {
  explicit FetchedTable(ArmingTable content);

  ArmingTable table;
  SingleEntries entries;
};

/// Decides which elements each trip step takes out.
class TripPlanner {
 public:
  struct Inputs {
    std::function<const FetchedTable&()> get_active_table;
    /// That of the intact grid at its nominal load.
    std::function<const FetchedTable&()> get_first_table;
    std::function<bool(ContingencyId)> is_in_service;
  };

  TripPlanner(const GridModel& grid, std::uint64_t seed, Inputs inputs)
      : grid_(grid), inputs_(std::move(inputs)), random_(seed) {}

  /// The elements of a trip step that runs now.
  std::vector<ContingencyId> take_contingencies(const action::Trip& trip);
  /// The member near_pickup of a trip step's record: the elements that carry less than their
  /// pickup, but so little less that their relays can read more.
  nlohmann::json describe_near_pickup(
      const std::vector<ContingencyId>& contingencies,
      const std::function<double(ContingencyId)>& get_flow_mw) const;
  /// Makes the choice for the next trip step now, unless it has been made.
  void reserve_contingencies(const action::Trip& trip, bool is_restored);
  /// The substations that are armed for the first trip among the upcoming steps, which then uses
  /// the choice made here. Empty if there is no trip.
  std::set<SubstationId> find_target_substations(const std::vector<const Step*>& upcoming_steps);

 private:
  std::vector<ContingencyId> choose_contingencies(const action::Trip& trip, bool is_restored);

  const GridModel& grid_;
  Inputs inputs_;
  std::mt19937_64 random_;
  std::vector<ContingencyId> previous_choice_;
  struct Reservation {
    TripSelection selection = TripSelection::listed;
    std::size_t count = 0;
    std::vector<ContingencyId> contingencies;
  };
  std::optional<Reservation> reservation_;
};

}  // namespace ras::sim
