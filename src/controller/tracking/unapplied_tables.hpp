#pragma once

#include "controller/state/history.hpp"
#include "raft/node.hpp"

namespace ras {

/// The tables in the log that are not yet known to be committed. Without a quorum, a controller
/// that has restarted holds the field's tables and local default nowhere else.
class UnappliedTables {
 public:
  /// Reads the log's new entries. Call on every tick: a long log takes several calls.
  void scan_log(const raft::Node& raft);

  bool contains(const TableId& table) const { return tables_.contains(table); }
  /// A copy of history that also holds these tables.
  History extend_history(const History& history) const;

 private:
  /// Returns the table of the entry, or null if it has none.
  TablePointer add_entry(const raft::Entry& entry);

  std::map<TableId, TablePointer> tables_;
  raft::LogPosition scanned_position_;
  /// Oldest first: the entries that are too old for a version in use, but can hold a local default.
  std::vector<raft::Entry> skipped_entries_;
};

}  // namespace ras
