#include "controller/tracking/unapplied_tables.hpp"

#include "controller/state/log_command.hpp"
#include "controller/state/model_history.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Spans the tables that are within their life, and the trips of a few events between them.
constexpr std::size_t max_recent_entry_count = 64;
/// Of the older entries. Decoding that much takes about a millisecond.
constexpr std::size_t max_bytes_per_scan = std::size_t{1} << 20;

}  // namespace

void UnappliedTables::scan_log(const raft::Node& raft) {
  const std::vector<raft::Entry> recent = raft.list_unapplied_entries(max_recent_entry_count);
  if (!recent.empty() && recent.front().position > scanned_position_) {
    for (raft::Entry& entry : raft.list_unapplied_entries(SIZE_MAX)) {
      if (entry.position > scanned_position_ && entry.position < recent.front().position) {
        skipped_entries_.push_back(std::move(entry));
      }
    }
  }
  for (const raft::Entry& entry : recent) {
    if (entry.position > scanned_position_) {
      scanned_position_ = entry.position;
      add_entry(entry);
    }
  }
  for (std::size_t size = 0; !skipped_entries_.empty() && size < max_bytes_per_scan;) {
    size += skipped_entries_.back().payload->size();
    const TablePointer table = add_entry(skipped_entries_.back());
    skipped_entries_.pop_back();
    if (table && table->image.id.version == default_version) {
      skipped_entries_.clear();
    }
  }
}

TablePointer UnappliedTables::add_entry(const raft::Entry& entry) {
  LogCommand command = decode_log_command(*entry.payload);
  auto* const commit = std::get_if<CommitTable>(&command);
  if (commit == nullptr) {
    return nullptr;
  }
  const TableId id = commit->table.image.id;
  TablePointer table = tables_[id] = std::make_shared<const StoredTable>(std::move(commit->table));
  // The newest of each kind stays. A local default also stays while the one after it rolls out.
  const bool is_default = id.version == default_version;
  const auto is_default_table = [](const auto& other) {
    return other.first.version == default_version;
  };
  if (is_default && std::ranges::count_if(tables_, is_default_table) > 2) {
    tables_.erase(std::ranges::find_if(tables_, is_default_table));
  } else if (!is_default) {
    const TimePoint newest_at = tables_.rbegin()->first.snapshot_time;
    std::erase_if(tables_, [&](const auto& other) {
      return !is_default_table(other) &&
             other.first.snapshot_time < newest_at - timing::table_retention;
    });
  }
  return table;
}

History UnappliedTables::extend_history(const History& history) const {
  History extended = history;
  for (const auto& [id, unapplied] : tables_) {
    if (extended.find_table(id)) {
      continue;
    }
    // Their decoded form is cached, and must have every ID of the model in force.
    TablePointer table = bind_to_current_model(history, unapplied);
    if (id.version == default_version &&
        id.snapshot_time > extended.default_table->image.id.snapshot_time) {
      std::swap(table, extended.default_table);
    }
    extended.tables[table->image.id] = table;
  }
  return extended;
}

}  // namespace ras
