#include "arming/analysis/excess_scan.hpp"

#include <numeric>
#include <utility>

#include "base/parallel_for.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

constexpr std::size_t max_excess_batch_size = 256;
/// The bounds of this many sets take as long as one exact entry.
constexpr std::uint64_t bounds_per_work_unit = 4000;

}  // namespace

ExcessScan::ExcessScan(const ExcessBound& bound, LimitKind kind, std::size_t set_size,
                       double min_excess_mw, std::size_t thread_count)
    : bound_(bound), kind_(kind), min_excess_mw_(min_excess_mw), thread_count_(thread_count) {
  const std::uint32_t count = bound.get_index_count();
  const bool has_first = set_size == ContingencySet::max_size;
  const Eigen::ArrayXf third_shares_mw =
      has_first ? bound.compute_third_shares_mw(kind) : Eigen::ArrayXf();
  std::vector<std::vector<OpenRow>> groups(has_first ? count - 1 : 1);
  std::atomic<std::uint64_t> bound_count = 0;
  run_parallel_for(
      groups.size(), thread_count,
      [&, excesses_mw = Eigen::ArrayXf()](std::uint32_t group) mutable {
        std::uint64_t own_count = 0;
        for (SetRow row{has_first ? group + 1 : 0, set_size == 1 ? 0 : group + 1};
             row.second < (set_size == 1 ? 1 : count); ++row.second) {
          if (has_first && bound.bound_row_mw(kind, row, third_shares_mw) <= min_excess_mw) {
            continue;
          }
          own_count += count - row.second;
          if (const float max_mw = bound.bound_excesses(kind, row, excesses_mw);
              max_mw > min_excess_mw) {
            groups[group].push_back({max_mw, row});
          }
        }
        bound_count += own_count;
      });
  work_count_ = (bound_count + bounds_per_work_unit - 1) / bounds_per_work_unit;
  std::ranges::for_each(groups, [&](const auto& group) { append(rows_, group); });
  std::ranges::stable_sort(rows_, std::greater{}, &OpenRow::max_excess_mw);
}

double ExcessScan::get_max_unchecked_mw() const {
  return checked_count_ < rows_.size() ? rows_[checked_count_].max_excess_mw : min_excess_mw_;
}

std::vector<SetExcess> ExcessScan::check_batch(double min_excess_mw, bool is_exact) {
  const auto batch = std::span(rows_).subspan(checked_count_,
                                              std::min(batch_size_, rows_.size() - checked_count_));
  checked_count_ += batch.size();
  batch_size_ = std::min(2 * batch_size_, max_excess_batch_size);
  std::vector<std::vector<SetExcess>> found(batch.size());
  std::vector<std::uint64_t> entry_counts(batch.size());
  run_parallel_for(
      batch.size(), thread_count_,
      [&, entry = bound_.get_table().make_case_entry(),
       excesses_mw = Eigen::ArrayXf()](std::size_t index) mutable {
        const SetRow row = batch[index].row;
        bound_.bound_excesses(kind_, row, excesses_mw);
        for (std::uint32_t third = row.second; third < excesses_mw.size(); ++third) {
          if (excesses_mw[third] <= min_excess_mw) {
            continue;
          }
          entry_counts[index] += is_exact ? 1 : 0;
          const ContingencySet set = row.make_set(third);
          if (const double excess_mw =
                  is_exact ? bound_.compute_excess_mw(kind_, set, entry) : excesses_mw[third];
              excess_mw > min_excess_mw) {
            found[index].push_back({set, excess_mw});
          }
        }
      });
  work_count_ += std::reduce(entry_counts.begin(), entry_counts.end());
  std::vector<SetExcess> sets;
  std::ranges::for_each(found, [&](const auto& part) { append(sets, part); });
  std::ranges::stable_sort(sets, std::greater{}, &SetExcess::excess_mw);
  return sets;
}

std::uint64_t ExcessScan::take_work_count() {
  return std::exchange(work_count_, 0);
}

}  // namespace ras
