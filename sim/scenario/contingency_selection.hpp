#pragma once

#include <random>
#include <set>
#include <vector>

#include "base/ids.hpp"

namespace ras::sim {

enum class TripSelection : std::uint8_t { listed, largest, overlapping, random, previous };

/// For each contingency, the feeders of its single entry, sorted.
using SingleEntries = std::vector<std::vector<FeederId>>;

/// Applies `largest`, `overlapping` or `random` to the non-empty entries of the elements in
/// service. Returns fewer than `count` contingencies if there are no more of those.
std::vector<ContingencyId> select_contingencies(TripSelection selection, std::size_t count,
                                                const SingleEntries& entries,
                                                const std::set<ContingencyId>& out_of_service,
                                                std::mt19937_64& random);

}  // namespace ras::sim
