#include "detector/event_targets.hpp"

#include <algorithm>

#include "table/entry.hpp"
#include "table/episode_entry.hpp"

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

std::optional<std::vector<FeederId>> compute_entry(std::span<const EventRecord> prefix,
                                                   const TableStore& tables) {
  const HeldTable* const table = tables.find(prefix.front().pin);
  if (table != nullptr && prefix.back().id.is_test) {
    return get_test_entry(table->content, prefix.back().id.contingency);
  }
  if (table == nullptr || uses_default_table(prefix, &table->content.common)) {
    return std::nullopt;
  }
  std::vector<ContingencyId> contingencies;
  list_contingencies(prefix, contingencies);
  return get_entry(table->content, contingencies);
}

UnicastTargets compute_unicast_targets(std::span<const EventRecord> prefix,
                                       std::span<const FeederId> entry, const TableStore& tables) {
  const auto earlier_entry =
      prefix.size() > 1 ? compute_entry(prefix.first(prefix.size() - 1), tables) : std::nullopt;
  UnicastTargets targets;
  std::ranges::set_difference(entry, earlier_entry.value_or(std::vector<FeederId>()),
                              std::back_inserter(targets.added_feeders));

  const ArmingTable& table = tables.find(prefix.front().pin)->content;
  std::vector<ContingencyId> contingencies;
  list_contingencies(prefix, contingencies);
  append_largest_contingencies(table.common, contingencies);
  targets.likely_feeders = get_entry(table, contingencies);
  return targets;
}

}  // namespace ras
