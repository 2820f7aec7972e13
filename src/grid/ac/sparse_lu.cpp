#include "grid/ac/sparse_lu.hpp"

#include <suitesparse/klu.h>

#include "base/errors.hpp"

namespace ras {
namespace {

klu_common make_options() {
  klu_common options;
  klu_defaults(&options);
  // A power flow's Jacobian is irreducible, and its diagonal stays a good pivot as values change.
  options.btf = 0;
  options.scale = -1;
  options.tol = 1e-8;
  return options;
}

/// KLU declares its read-only arrays without const.
int* get_pointer(const std::vector<int>& indices) {
  return const_cast<int*>(indices.data());
}

}  // namespace

SparsePattern::SparsePattern(std::vector<int> column_starts, std::vector<int> rows)
    : column_starts_(std::move(column_starts)), rows_(std::move(rows)) {
  klu_common options = make_options();
  symbolic_.reset(
      klu_analyze(int(column_starts_.size()) - 1, column_starts_.data(), rows_.data(), &options),
      [options](klu_symbolic* symbolic) mutable { klu_free_symbolic(&symbolic, &options); });
  RAS_CHECK(symbolic_, "klu_analyze returned status {}", options.status);
}

void SparseLu::free_numeric(void* numeric) {
  klu_common options = make_options();
  auto* factors = static_cast<klu_numeric*>(numeric);
  klu_free_numeric(&factors, &options);
}

bool SparseLu::factor_matrix(std::span<double> values) {
  klu_common options = make_options();
  int* const starts = get_pointer(pattern_->column_starts_);
  int* const rows = get_pointer(pattern_->rows_);
  auto* const symbolic = static_cast<klu_symbolic*>(pattern_->symbolic_.get());
  if (!numeric_ || klu_refactor(starts, rows, values.data(), symbolic,
                                static_cast<klu_numeric*>(numeric_.get()), &options) == 0) {
    numeric_.reset(klu_factor(starts, rows, values.data(), symbolic, &options));
  }
  return numeric_ != nullptr;
}

void SparseLu::solve_in_place(std::span<double> right_side) const {
  klu_common options = make_options();
  klu_solve(static_cast<klu_symbolic*>(pattern_->symbolic_.get()),
            static_cast<klu_numeric*>(numeric_.get()), int(right_side.size()), 1, right_side.data(),
            &options);
}

void SparseLu::solve_transposed_in_place(std::span<double> right_side) const {
  klu_common options = make_options();
  klu_tsolve(static_cast<klu_symbolic*>(pattern_->symbolic_.get()),
             static_cast<klu_numeric*>(numeric_.get()), int(right_side.size()), 1,
             right_side.data(), &options);
}

}  // namespace ras
