#include "history/prefix_entry.hpp"

#include "history/feeder_set.hpp"
#include "table/entry.hpp"
#include "table/episode_entry.hpp"

namespace ras {

PrefixEntry compute_prefix_entry(std::span<const EventRecord> prefix, const PrefixEntry& earlier,
                                 const History& history, DecodedTableCache& decoded_tables) {
  TablePointer stored = history.find_table(prefix.front().pin);
  auto table = stored ? decoded_tables.get_table(*stored) : nullptr;
  if (uses_default_table(prefix, table ? &table->table.common : nullptr)) {
    stored = history.default_table;
    table = decoded_tables.get_table(*stored);
  }
  if (!table) {
    return {prefix.front().pin, false, earlier.feeders, earlier.load_mw};
  }
  std::vector<ContingencyId> contingencies;
  list_entry_contingencies(stored->image.id.version, prefix, contingencies);
  const std::vector<FeederId> added = subtract_feeders(
      prefix.back().id.is_test ? get_test_entry(table->table, prefix.back().id.contingency)
                               : get_entry(table->table, contingencies),
      earlier.feeders);
  return {stored->image.id, true, unite_feeders(earlier.feeders, added),
          earlier.load_mw + get_total_mw(table->details, added)};
}

}  // namespace ras
