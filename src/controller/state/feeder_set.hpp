#pragma once

// Operations on lists of feeders or units in ascending order without repeats.

#include <algorithm>
#include <iterator>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "base/unit_id.hpp"

namespace ras {

inline std::vector<FeederId> unite_feeders(std::span<const FeederId> first,
                                           std::span<const FeederId> second) {
  std::vector<FeederId> result;
  std::ranges::set_union(first, second, std::back_inserter(result));
  return result;
}

inline UnitSet unite_units(const UnitSet& first, const UnitSet& second) {
  UnitSet result;
  std::ranges::set_union(first, second, std::back_inserter(result));
  return result;
}

inline std::vector<FeederId> subtract_feeders(std::span<const FeederId> feeders,
                                              std::span<const FeederId> removed) {
  std::vector<FeederId> result;
  std::ranges::set_difference(feeders, removed, std::back_inserter(result));
  return result;
}

inline std::vector<FeederId> intersect_feeders(std::span<const FeederId> first,
                                               std::span<const FeederId> second) {
  std::vector<FeederId> result;
  std::ranges::set_intersection(first, second, std::back_inserter(result));
  return result;
}

}  // namespace ras
