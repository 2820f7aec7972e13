#pragma once

#include <deque>
#include <mutex>

#include "controller/alarms/protection_state.hpp"
#include "controller/state/committed_table.hpp"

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
  /// The model that the table was computed for, and the table as it decodes for that model.
  std::shared_ptr<const GridModel> grid;
  TablePointer stored;
  LazyValue<ComputedTable> computed;
  LazyValue<ArmingMatrix> matrix;
  LazyValue<std::string> table_document;
  /// The latest matrix document, and the protection states that it shows.
  std::mutex matrix_mutex;
  std::string matrix_document;
  std::vector<Protection> protections;
  std::vector<ContingencyId> inactive_contingencies;

  const ComputedTable& get_computed();
  const ArmingMatrix& get_matrix();
};

/// Holds the few tables that were first requested most recently. Thread-safe.
class TableCache {
 public:
  std::shared_ptr<CachedTable> get_table(const History& history, const TablePointer& stored);

 private:
  static constexpr std::size_t capacity = 4;

  std::mutex mutex_;
  std::deque<std::shared_ptr<CachedTable>> tables_;
};

}  // namespace ras::api
