#include "scheme/table/arming_table.hpp"

namespace ras {

void index_armed_feeders(ZoneSection& zone) {
  const auto visit_armed_feeders = [&](const auto& visit) {
    std::ranges::for_each(zone.balance_feeders, visit);
    for (Constraint& constraint : zone.constraints) {
      std::ranges::for_each(constraint.feeders, visit);
    }
  };
  visit_armed_feeders([&](const ArmedFeeder& armed) {
    const auto next = std::ranges::lower_bound(zone.feeders, armed.feeder_index);
    if (next == zone.feeders.end() || *next != armed.feeder_index) {
      zone.feeders.insert(next, armed.feeder_index);
    }
  });
  visit_armed_feeders([&](ArmedFeeder& armed) {
    armed.feeder_index =
        std::ranges::lower_bound(zone.feeders, armed.feeder_index) - zone.feeders.begin();
  });
}

}  // namespace ras
