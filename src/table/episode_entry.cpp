#include "table/episode_entry.hpp"

#include "protocol/episode.hpp"
#include "table/entry.hpp"

namespace ras {

bool uses_default_table(std::span<const EventRecord> prefix, const CommonSection* common) {
  const TableId& table = prefix.front().pin;
  return table.version == default_version || has_outlived_table(prefix.back(), table) ||
         (common != nullptr && std::ranges::any_of(prefix, [&](const EventRecord& event) {
            return get_contingency_state(*common, event.id.contingency) ==
                   ContingencyState::out_of_service;
          }));
}

void list_contingencies(std::span<const EventRecord> events,
                        std::vector<ContingencyId>& contingencies) {
  contingencies.clear();
  for (const EventRecord& event : events) {
    contingencies.push_back(event.id.contingency);
  }
}

// An event's standing contingencies are trips from before it, which the earlier events and their
// own standing contingencies may have listed already.
void list_entry_contingencies(Version version, std::span<const EventRecord> events,
                              std::vector<ContingencyId>& contingencies) {
  if (version != default_version) {
    list_contingencies(events, contingencies);
    return;
  }
  contingencies.clear();
  for (const EventRecord& event : events) {
    for (const ContingencyId id : event.standing_contingencies) {
      if (std::ranges::count(contingencies, id) <
          std::ranges::count(event.standing_contingencies, id)) {
        contingencies.push_back(id);
      }
    }
    contingencies.push_back(event.id.contingency);
  }
}

}  // namespace ras
