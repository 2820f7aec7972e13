#pragma once

#include "controller/state/replicated_state.hpp"

namespace ras {

/// The lost supply with the largest entry, in the newest table, that one step of a restoration
/// closes with room to spare.
inline ContingencyId find_one_step_contingency(const GridModel& model, const History& history) {
  constexpr double max_load_share = 0.015;
  double max_mw = 0;
  for (const Feeder& feeder : model.feeders) {
    max_mw += max_load_share * feeder.load_mw;
  }
  const TableDetails details = decode_stored_details(*history.find_newest_table());
  const auto get_eligible_mw = [&](const ContingencyDetails& entry) {
    return entry.armed_mw <= max_mw ? entry.armed_mw : 0;
  };
  return std::ranges::max_element(details.contingencies, {}, get_eligible_mw) -
         details.contingencies.begin();
}

}  // namespace ras
