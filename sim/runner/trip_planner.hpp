#pragma once

#include "sim/runner/cluster.hpp"

namespace ras::sim {

/// Decides which elements each trip step takes out.
class TripPlanner {
 public:
  explicit TripPlanner(Cluster& cluster);

  /// The elements of a trip step that runs now.
  std::vector<ContingencyId> take_contingencies(const action::Trip& trip);
  /// Makes the choice for the next trip step now, unless it has been made.
  void reserve_contingencies(const action::Trip& trip, bool is_restored);
  /// The substations that are armed for the first trip among the upcoming steps, which then uses
  /// the choice made here. Empty if there is no trip.
  std::set<SubstationId> find_target_substations(const std::vector<const Step*>& upcoming_steps);

 private:
  std::vector<ContingencyId> choose_contingencies(const action::Trip& trip, bool is_restored);

  Cluster& cluster_;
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
