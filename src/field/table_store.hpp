#pragma once

#include "protocol/table_fragments.hpp"
#include "table/arming_table.hpp"

namespace ras {

/// A table as a field node holds it. On a substation, content has its own zone only.
struct HeldTable {
  TableId id;
  TableHeader header;
  ArmingTable content;
  TimePoint received_at{};
  /// EventRecord::open_since of the events that pin this table. It is fixed at the receipt, since
  /// the node's acknowledgement tells the leader whether it differs from the header's.
  TimePoint open_since{};

  bool is_disputed() const { return open_since != header.covered_until; }
};

/// Decodes one zone's section, or all of them. Returns nullopt if a section is malformed.
std::optional<HeldTable> decode_held_table(const TableImage& image, std::optional<ZoneId> zone,
                                           TimePoint now);

/// The committed versions that an episode can still use.
class TableStore {
 public:
  void add(HeldTable table);
  /// Call after the node's time has moved back: no table was received later than now.
  void limit_receipt_times(TimePoint now);

  /// Oldest first.
  const std::map<TableId, HeldTable>& get_tables() const { return tables_; }

  // Each of these returns nullptr if there is no such table.
  const HeldTable* find(const TableId& table) const;
  const HeldTable* find_newest() const;
  /// The newest table whose activation time has passed, however old it is.
  const HeldTable* find_active(TimePoint time) const;

 private:
  std::map<TableId, HeldTable> tables_;
};

}  // namespace ras
