#pragma once

#include "scheme/protocol/episode_entry.hpp"
#include "scheme/protocol/table_contents.hpp"

namespace ras {

/// A table as a field node holds it. On a substation, content has its own zone only.
struct CachedTable {
  TableId id;
  TableHeader header;
  /// Never null. Its lists are in ListForm::packed. It is immutable, so that the nodes of a
  /// simulation can share it.
  std::shared_ptr<const ArmingTable> content = std::make_shared<const ArmingTable>();
  TimePoint received_at{};
};

/// Decodes one zone's section, or all of them. Returns nullopt if a section is malformed, or
/// the table is of a later release's format level. The content of a local default is left empty:
/// only DefaultEngine reads it.
std::optional<CachedTable> decode_cached_table(const TableImage& image, std::optional<ZoneId> zone,
                                               TimePoint now);
/// The same, with contents in place of the image's sections.
std::optional<CachedTable> decode_cached_table(const TableImage& image,
                                               const TableContents& contents,
                                               std::optional<ZoneId> zone, TimePoint now);

/// The committed versions that an episode can still use.
class TableStore {
 public:
  void add(CachedTable table);
  /// Call after the node's time has moved back: no table was received later than now.
  void limit_receipt_times(TimePoint now);

  /// Oldest first.
  const std::map<TableId, CachedTable>& get_tables() const { return tables_; }
  TableFinder make_table_finder() const;

  // Each of these returns nullptr if there is no such table.
  const CachedTable* find(const TableId& table) const;
  const CachedTable* find_newest() const;
  /// The newest table whose activation time has passed, however old it is.
  const CachedTable* find_active(TimePoint time) const;
  /// The active table, if it is within its life.
  const CachedTable* find_usable(TimePoint time) const;
  /// The table for a report that names none; version 0 if there is none. One that arrived after the
  /// detection is the last resort, so that the choice does not change while the event is live.
  TableId find_substitute(TimePoint detected_at) const;

 private:
  std::map<TableId, CachedTable> tables_;
};

}  // namespace ras
