#pragma once

// LU factors of square sparse matrices that share one pattern, by KLU.

#include <memory>
#include <span>
#include <vector>

namespace ras {

/// The positions of the elements, and a fill-reducing order. Threads may share it.
class SparsePattern {
 public:
  /// In compressed-column form.
  SparsePattern(std::vector<int> column_starts, std::vector<int> rows);

  std::size_t get_element_count() const { return rows_.size(); }

 private:
  friend class SparseLu;

  std::vector<int> column_starts_;
  std::vector<int> rows_;
  std::shared_ptr<void> symbolic_;
};

class SparseLu {
 public:
  /// The pattern must outlive the factors.
  explicit SparseLu(const SparsePattern& pattern) : pattern_(&pattern) {}

  /// Returns false if the matrix is singular. A repeated call keeps the pivots if it can.
  bool factor_matrix(std::span<double> values);
  void solve_in_place(std::span<double> right_side) const;
  void solve_transposed_in_place(std::span<double> right_side) const;

 private:
  static void free_numeric(void* numeric);

  const SparsePattern* pattern_;
  std::unique_ptr<void, void (*)(void*)> numeric_{nullptr, free_numeric};
};

}  // namespace ras
