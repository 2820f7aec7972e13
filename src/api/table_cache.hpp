#pragma once

#include <deque>
#include <mutex>

#include "arming/arming_matrix.hpp"
#include "history/committed_table.hpp"

namespace ras::api {

/// A value that the first caller computes while any others wait. Thread-safe.
template <typename Value>
class LazyValue {
 public:
  const Value& get(const auto& compute_value) {
    const std::scoped_lock lock(mutex_);
    if (!value_) {
      value_ = compute_value();
    }
    return *value_;
  }

 private:
  std::mutex mutex_;
  std::optional<Value> value_;
};

/// A table and what the routes derive from it, so that 50 consoles cost no more than one.
struct CachedTable {
  TablePointer stored;
  LazyValue<ComputedTable> computed;
  LazyValue<ArmingMatrix> matrix;
  LazyValue<std::string> matrix_document;
  LazyValue<std::string> table_document;

  const ComputedTable& get_computed();
  const ArmingMatrix& get_matrix(const GridModel& grid);
};

/// Holds the few tables that were first requested most recently. Thread-safe.
class TableCache {
 public:
  std::shared_ptr<CachedTable> get_table(const TablePointer& stored);

 private:
  static constexpr std::size_t capacity = 4;

  std::mutex mutex_;
  std::deque<std::shared_ptr<CachedTable>> tables_;
};

}  // namespace ras::api
