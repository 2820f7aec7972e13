#pragma once

#include <algorithm>
#include <vector>

namespace ras {

template <typename T>
void append(std::vector<T>& values, const std::vector<T>& more) {
  values.insert(values.end(), more.begin(), more.end());
}

template <typename T>
void sort_unique(std::vector<T>& values) {
  // The input is mostly a concatenation of sorted runs, on which introsort falls back to heapsort.
  const auto sorted_end = std::ranges::is_sorted_until(values);
  std::ranges::stable_sort(sorted_end, values.end());
  std::ranges::inplace_merge(values, sorted_end);
  values.erase(std::ranges::unique(values).begin(), values.end());
}

/// The distinct values of all parts, in ascending order.
template <typename T>
std::vector<T> merge_unique(const std::vector<std::vector<T>>& parts) {
  std::vector<T> values;
  for (const std::vector<T>& part : parts) {
    append(values, part);
  }
  sort_unique(values);
  return values;
}

}  // namespace ras
