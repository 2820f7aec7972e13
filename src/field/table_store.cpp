#include "field/table_store.hpp"

#include <ranges>

#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/table_image.hpp"
#include "scheme/table/default_codec.hpp"
#include "scheme/table/entry_cache.hpp"

namespace ras {

namespace {

std::optional<ArmingTable> decode_zone_table(std::span<const SectionContent> sections,
                                             ZoneId zone) {
  auto common = decode_common_section(sections[0], ListForm::packed);
  auto section = common && 1 + zone < sections.size() && sections[1 + zone]
                     ? decode_zone_section(*common, sections[1 + zone], ListForm::packed)
                     : std::nullopt;
  if (!section) {
    return std::nullopt;
  }
  ArmingTable table{std::move(*common)};
  table.zones.push_back(std::move(*section));
  return table;
}

/// A substation's cache has its memory in advance: for the extents of about 64 open events that
/// arrive out of order, and for the entries of the latest few.
std::shared_ptr<const ArmingTable> share_with_entry_cache(ArmingTable table, bool is_one_zone) {
  constexpr std::size_t max_extent_count = 2048;
  constexpr std::size_t max_entry_count = 8;
  constexpr std::size_t extent_bytes = 48 << 10;
  constexpr std::size_t entry_overhead_bytes = 512;
  EntryCache::Capacity extents{max_extent_count};
  EntryCache::Capacity entries{max_entry_count};
  if (is_one_zone) {
    extents.reserved_bytes = extent_bytes;
    entries.reserved_bytes =
        max_entry_count *
        (entry_overhead_bytes + sizeof(FeederId) * table.zones.front().feeders.size());
  }
  const auto shared = std::make_shared<ArmingTable>(std::move(table));
  shared->common.entries.set_cache(std::make_shared<EntryCache>(extents, entries));
  return shared;
}

}  // namespace

std::optional<CachedTable> decode_cached_table(const TableImage& image, std::optional<ZoneId> zone,
                                               TimePoint now) {
  return decode_cached_table(image, decompress_table(image, zone), zone, now);
}

std::optional<CachedTable> decode_cached_table(const TableImage& image,
                                               const TableContents& contents,
                                               std::optional<ZoneId> zone, TimePoint now) {
  if (image.header.format_level > newest_format_level) {
    return std::nullopt;
  }
  if (image.id.version == default_version && decode_default_common(image.common)) {
    return CachedTable{image.id, image.header};
  }
  auto content = zone ? decode_zone_table(contents.sections, *zone)
                      : decode_arming_table(contents.sections, ListForm::packed);
  if (!content) {
    return std::nullopt;
  }
  return CachedTable{.id = image.id,
                     .header = image.header,
                     .content = share_with_entry_cache(std::move(*content), zone.has_value()),
                     .received_at = now};
}

void TableStore::add(CachedTable table) {
  const TableId id = table.id;
  const TableId previous = tables_.empty() ? id : tables_.rbegin()->first;
  tables_.insert_or_assign(id, std::move(table));
  const TableId newest = tables_.rbegin()->first;
  // A live event on the previous table still needs the tables that its carried events have used.
  std::erase_if(tables_, [&](const auto& entry) {
    return !is_retained(entry.first,
                        entry.first.snapshot_time > newest.snapshot_time ? newest : previous);
  });
}

void TableStore::limit_receipt_times(TimePoint now) {
  for (auto& [id, table] : tables_) {
    table.received_at = std::min(table.received_at, now);
  }
}

const CachedTable* TableStore::find(const TableId& table) const {
  const auto held = tables_.find(table);
  return held == tables_.end() ? nullptr : &held->second;
}

TableFinder TableStore::make_table_finder() const {
  return [this](const TableId& id) {
    const CachedTable* const held = find(id);
    return held != nullptr ? held->content.get() : nullptr;
  };
}

const CachedTable* TableStore::find_newest() const {
  return tables_.empty() ? nullptr : &tables_.rbegin()->second;
}

const CachedTable* TableStore::find_active(TimePoint time) const {
  for (const CachedTable& table : tables_ | std::views::values | std::views::reverse) {
    if (table.header.activation_time <= time) {
      return &table;
    }
  }
  return nullptr;
}

const CachedTable* TableStore::find_usable(TimePoint time) const {
  const CachedTable* const active = find_active(time);
  return active != nullptr && is_within_life(active->id, time) ? active : nullptr;
}

TableId TableStore::find_substitute(TimePoint detected_at) const {
  for (const auto& [id, table] : tables_ | std::views::reverse) {
    if (std::max(table.header.activation_time, table.received_at) <= detected_at &&
        is_within_life(id, detected_at)) {
      return id;
    }
  }
  const CachedTable* const usable = find_usable(detected_at);
  return usable != nullptr ? usable->id : TableId{};
}

}  // namespace ras
