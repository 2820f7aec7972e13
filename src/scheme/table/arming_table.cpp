#include "scheme/table/arming_table.hpp"

#include <numeric>
#include <ranges>
#include <utility>

namespace ras {

void index_armed_feeders(ZoneSection& zone) {
  const auto visit_armed_feeders = [&](const auto& visit) {
    std::ranges::for_each(zone.balance_feeders, visit);
    for (Constraint& constraint : zone.constraints) {
      std::ranges::for_each(constraint.feeders, visit);
    }
  };
  constexpr std::uint32_t no_index = UINT32_MAX;
  // By FeederId.
  std::vector<std::uint32_t> indices;
  const auto insert_feeder = [&](FeederId feeder) {
    if (feeder >= indices.size()) {
      indices.resize(std::size_t{feeder} + 1, no_index);
    }
    indices[feeder] = 0;
  };
  std::ranges::for_each(std::exchange(zone.feeders, {}), insert_feeder);
  visit_armed_feeders([&](const ArmedFeeder& armed) { insert_feeder(armed.feeder_index); });
  for (FeederId feeder = 0; feeder < indices.size(); ++feeder) {
    if (indices[feeder] != no_index) {
      indices[feeder] = zone.feeders.size();
      zone.feeders.push_back(feeder);
    }
  }
  visit_armed_feeders(
      [&](ArmedFeeder& armed) { armed.feeder_index = indices[armed.feeder_index]; });
}

std::vector<std::vector<std::uint32_t>> compute_balance_loads(const ArmingTable& table) {
  std::vector<std::vector<std::uint32_t>> loads(table.zones.size());
  std::vector<std::uint32_t*> items;
  for (std::size_t zone = 0; zone < loads.size(); ++zone) {
    for (const ArmedFeeder& armed : table.zones[zone].balance_feeders) {
      loads[zone].push_back(armed.threshold);
    }
    for (std::uint32_t& threshold : loads[zone]) {
      items.push_back(&threshold);
    }
  }
  std::ranges::stable_sort(items, {}, [](const std::uint32_t* threshold) { return *threshold; });
  const auto& sizes = table.common.segment_sizes;
  std::uint32_t end = std::accumulate(sizes.begin(), sizes.end(), 0U);
  for (std::uint32_t* const item : items | std::views::reverse) {
    const std::uint32_t threshold = *item;
    *item = std::max(std::exchange(end, threshold), threshold) - threshold;
  }
  return loads;
}

void assign_balance_loads(ArmingTable& table) {
  auto loads = compute_balance_loads(table);
  for (std::size_t zone = 0; zone < loads.size(); ++zone) {
    table.zones[zone].balance_loads = std::move(loads[zone]);
  }
}

}  // namespace ras
