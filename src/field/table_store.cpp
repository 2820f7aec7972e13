#include "field/table_store.hpp"

#include <ranges>

#include "protocol/timing.hpp"
#include "table/table_codec.hpp"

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

}  // namespace

std::optional<HeldTable> decode_held_table(const TableImage& image, std::optional<ZoneId> zone,
                                           TimePoint now) {
  auto content = zone ? decode_zone_table(image, *zone) : decode_arming_table(image);
  if (!content) {
    return std::nullopt;
  }
  return HeldTable{image.id, image.header, std::move(*content), now, image.header.covered_until};
}

void TableStore::add(HeldTable table) {
  const TableId id = table.id;
  tables_.insert_or_assign(id, std::move(table));
  const TableId oldest{tables_.rbegin()->first.snapshot_time - timing::table_retention};
  tables_.erase(tables_.begin(), tables_.lower_bound(oldest));
}

void TableStore::limit_receipt_times(TimePoint now) {
  for (auto& [id, table] : tables_) {
    table.received_at = std::min(table.received_at, now);
  }
}

const HeldTable* TableStore::find(const TableId& table) const {
  const auto held = tables_.find(table);
  return held == tables_.end() ? nullptr : &held->second;
}

const HeldTable* TableStore::find_newest() const {
  return tables_.empty() ? nullptr : &tables_.rbegin()->second;
}

const HeldTable* TableStore::find_active(TimePoint time) const {
  for (const HeldTable& table : tables_ | std::views::values | std::views::reverse) {
    if (table.header.activation_time <= time) {
      return &table;
    }
  }
  return nullptr;
}

}  // namespace ras
