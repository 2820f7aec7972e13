#include "api/table_cache.hpp"

namespace ras::api {

const ComputedTable& CachedTable::get_computed() {
  return computed.get([&] { return decode_stored_table(*stored); });
}

const ArmingMatrix& CachedTable::get_matrix(const GridModel& grid) {
  return matrix.get([&] { return compute_arming_matrix(grid, get_computed()); });
}

std::shared_ptr<CachedTable> TableCache::get_table(const TablePointer& stored) {
  const std::scoped_lock lock(mutex_);
  for (const auto& table : tables_) {
    if (table->stored->digest == stored->digest) {
      return table;
    }
  }
  if (tables_.size() == capacity) {
    tables_.pop_front();
  }
  tables_.push_back(std::make_shared<CachedTable>());
  tables_.back()->stored = stored;
  return tables_.back();
}

}  // namespace ras::api
