#include "field/detector/event_targets.hpp"

#include <algorithm>

#include "scheme/protocol/episode_entry.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// The rated load is three overlapping events.
constexpr std::size_t anticipated_event_count = 2;

/// Appends the armed contingencies with the largest losses that are not yet in the list.
void append_largest_contingencies(const CommonSection& common,
                                  std::vector<ContingencyId>& contingencies) {
  std::vector<ContingencyId> candidates;
  for (ContingencyId id = 0; id < common.contingencies.size(); ++id) {
    if (common.contingencies[id].state == ContingencyState::armed &&
        std::ranges::count(contingencies, id) == 0) {
      candidates.push_back(id);
    }
  }
  const auto end = candidates.begin() + static_cast<std::ptrdiff_t>(
                                            std::min(anticipated_event_count, candidates.size()));
  std::ranges::partial_sort(candidates, end, std::greater(),
                            [&](ContingencyId id) { return common.contingencies[id].loss; });
  contingencies.insert(contingencies.end(), candidates.begin(), end);
}

}  // namespace

std::vector<FeederId> list_likely_feeders(const ArmingTable& table,
                                          std::span<const EventRecord> events) {
  std::vector<ContingencyId> contingencies;
  list_contingencies(events, contingencies);
  append_largest_contingencies(table.common, contingencies);
  return get_entry(table, contingencies);
}

}  // namespace ras
