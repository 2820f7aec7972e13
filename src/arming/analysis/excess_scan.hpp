#pragma once

#include "arming/analysis/excess_bound.hpp"

namespace ras {

struct SetExcess {
  ContingencySet set;
  double excess_mw = 0;
};

/// Finds the sets of one size whose excess is above a threshold, in batches of SetRows. The rows
/// with the highest bounds come first. The batches do not depend on thread_count.
class ExcessScan {
 public:
  /// bound must outlive this. A row whose bound is at most min_excess_mw now is never checked.
  ExcessScan(const ExcessBound& bound, LimitKind kind, std::size_t set_size, double min_excess_mw,
             std::size_t thread_count);

  /// An upper bound for the sets that no batch has checked, or the constructor's min_excess_mw.
  double get_max_unchecked_mw() const;
  /// The sets of the next batch with an excess above min_excess_mw, the largest first. Each batch
  /// has twice the rows of the previous one, up to a limit. Without is_exact, a set's bound
  /// counts as its excess.
  std::vector<SetExcess> check_batch(double min_excess_mw, bool is_exact = true);
  /// Makes the next batch as small as the first.
  void reset_batch_size() { batch_size_ = min_batch_size; }
  /// Since the previous call. The exact entry of one set counts 1.
  std::uint64_t take_work_count();

 private:
  static constexpr std::size_t min_batch_size = 4;

  struct OpenRow {
    float max_excess_mw = 0;
    SetRow row;
  };

  const ExcessBound& bound_;
  LimitKind kind_;
  double min_excess_mw_;
  std::size_t thread_count_;
  /// In descending order of bound.
  std::vector<OpenRow> rows_;
  std::size_t checked_count_ = 0;
  std::size_t batch_size_ = min_batch_size;
  std::uint64_t work_count_ = 0;
};

}  // namespace ras
