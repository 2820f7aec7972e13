#include "sim/scenario/contingency_selection.hpp"

#include <algorithm>
#include <bit>

namespace ras::sim {
namespace {

/// One bit for each feeder. Comparing all pairs of sorted lists would delay the step.
using FeederMask = std::vector<std::uint64_t>;

std::vector<FeederMask> make_masks(const SingleEntries& entries) {
  std::vector<FeederMask> masks(entries.size());
  for (std::size_t index = 0; index < entries.size(); ++index) {
    masks[index].resize(entries[index].empty() ? 0 : entries[index].back() / 64 + 1);
    for (const FeederId feeder : entries[index]) {
      masks[index][feeder / 64] |= std::uint64_t{1} << (feeder % 64);
    }
  }
  return masks;
}

int count_shared_feeders(const FeederMask& left, const FeederMask& right) {
  int count = 0;
  for (std::size_t word = 0; word < std::min(left.size(), right.size()); ++word) {
    count += std::popcount(left[word] & right[word]);
  }
  return count;
}

/// Moves to the front the pair that shares the most feeders, then each time the candidate that
/// shares the most with those before it. The candidates arrive largest first.
void order_by_overlap(std::vector<ContingencyId>& candidates, std::size_t count,
                      const SingleEntries& entries) {
  const std::vector<FeederMask> masks = make_masks(entries);
  int best_shared = 0;
  std::size_t best_first = 0;
  for (std::size_t first = 0; first < candidates.size(); ++first) {
    for (std::size_t second = first + 1;
         second < candidates.size() && std::ssize(entries[candidates[second]]) > best_shared;
         ++second) {
      const int shared = count_shared_feeders(masks[candidates[first]], masks[candidates[second]]);
      if (shared > best_shared) {
        best_shared = shared;
        best_first = first;
      }
    }
  }
  std::swap(candidates[0], candidates[best_first]);

  std::vector<int> shared_counts(entries.size());
  for (auto next = candidates.begin() + 1; next < candidates.begin() + std::ptrdiff_t(count);
       ++next) {
    for (auto other = next; other != candidates.end(); ++other) {
      shared_counts[*other] += count_shared_feeders(masks[*other], masks[*(next - 1)]);
    }
    std::iter_swap(next, std::ranges::max_element(next, candidates.end(), {},
                                                  [&](auto id) { return shared_counts[id]; }));
  }
}

}  // namespace

std::vector<ContingencyId> select_contingencies(TripSelection selection, std::size_t count,
                                                const SingleEntries& entries,
                                                const std::set<ContingencyId>& out_of_service,
                                                std::mt19937_64& random) {
  std::vector<ContingencyId> candidates;
  for (ContingencyId id = 0; id < entries.size(); ++id) {
    if (!entries[id].empty() && !out_of_service.contains(id)) {
      candidates.push_back(id);
    }
  }
  count = std::min(count, candidates.size());
  if (selection == TripSelection::random) {
    std::ranges::shuffle(candidates, random);
  } else {
    std::ranges::stable_sort(candidates, std::greater(),
                             [&](auto id) { return entries[id].size(); });
  }
  if (selection == TripSelection::overlapping && count > 0) {
    order_by_overlap(candidates, count, entries);
  }
  candidates.resize(count);
  return candidates;
}

}  // namespace ras::sim
