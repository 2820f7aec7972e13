#include "field/table_store.hpp"

#include <ranges>

#include "field/table_decoding.hpp"
#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/table_image.hpp"
#include "scheme/table/default_codec.hpp"

namespace ras {

namespace {

std::optional<ArmingTable> decode_zone_table(const TableImage& image, ZoneId zone) {
  auto common = decode_common_section(image.common);
  auto section = common && zone < image.zones.size()
                     ? decode_zone_section(*common, image.zones[zone])
                     : std::nullopt;
  if (!section) {
    return std::nullopt;
  }
  ArmingTable table{std::move(*common)};
  table.zones.push_back(std::move(*section));
  return table;
}

std::size_t measure_content_size(const ArmingTable& table) {
  std::size_t size = sizeof(Term) * table.common.storm.terms.size() +
                     sizeof(ContingencyRule) * table.common.contingencies.size();
  for (const ZoneSection& zone : table.zones) {
    for (const Constraint& constraint : zone.constraints) {
      size += sizeof(Constraint) + sizeof(Term) * constraint.terms.size() +
              sizeof(ArmedFeeder) * constraint.feeders.size();
    }
  }
  return size;
}

}  // namespace

std::optional<CachedTable> decode_cached_table(const TableImage& image, std::optional<ZoneId> zone,
                                               TimePoint now) {
  if (image.header.format_level > newest_format_level) {
    return std::nullopt;
  }
  if (image.id.version == default_version && decode_default_common(image.common)) {
    return CachedTable{image.id, image.header};
  }
  auto content = zone ? decode_zone_table(image, *zone) : decode_arming_table(image);
  if (!content) {
    return std::nullopt;
  }
  const std::size_t content_size = measure_content_size(*content);
  return CachedTable{.id = image.id,
                     .header = image.header,
                     .content = std::make_shared<const ArmingTable>(std::move(*content)),
                     .received_at = now,
                     .zone = zone,
                     .content_size = content_size};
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

void TableStore::release_contents(std::size_t max_size, std::span<const EventRecord> events,
                                  TimePoint now) {
  std::size_t size = 0;
  bool is_replaced = false;
  for (CachedTable& table : tables_ | std::views::values | std::views::reverse) {
    size += table.content ? table.content_size : 0;
    if (is_replaced && size > max_size && table.fragments &&
        std::ranges::count(events, table.id, &EventRecord::table) == 0) {
      table.content.reset();
    }
    is_replaced |= table.header.activation_time + timing::event_life < now;
  }
}

const CachedTable* TableStore::restore_content(const CachedTable& table) {
  if (!table.content) {
    TableDecoding decoding{table.fragments, table.zone};
    decoding.decode_table();
    table.content = decoding.table.value().content;
  }
  return &table;
}

const CachedTable* TableStore::find(const TableId& table) const {
  const auto held = tables_.find(table);
  return held == tables_.end() ? nullptr : restore_content(held->second);
}

TableFinder TableStore::make_table_finder() const {
  return [this](const TableId& id) {
    const CachedTable* const held = find(id);
    return held != nullptr ? held->content.get() : nullptr;
  };
}

const CachedTable* TableStore::find_newest() const {
  return tables_.empty() ? nullptr : restore_content(tables_.rbegin()->second);
}

const CachedTable* TableStore::find_active(TimePoint time) const {
  for (const CachedTable& table : tables_ | std::views::values | std::views::reverse) {
    if (table.header.activation_time <= time) {
      return restore_content(table);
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
