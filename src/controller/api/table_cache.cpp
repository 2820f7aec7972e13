#include "controller/api/table_cache.hpp"

#include "controller/state/model_history.hpp"

namespace ras::api {

const ComputedTable& CachedTable::get_computed() {
  return computed.get([&] { return decode_stored_table(*stored); });
}

const ArmingMatrix& CachedTable::get_matrix() {
  return matrix.get([&] { return compute_arming_matrix(*grid, get_computed()); });
}

std::shared_ptr<CachedTable> TableCache::get_table(const History& history,
                                                   const TablePointer& stored) {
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
  std::tie(tables_.back()->grid, tables_.back()->stored) = bind_to_own_model(history, stored);
  return tables_.back();
}

}  // namespace ras::api
