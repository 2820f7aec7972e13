#pragma once

#include <algorithm>
#include <vector>

namespace ras {

template <typename T>
void sort_unique(std::vector<T>& values) {
  // The input is mostly a concatenation of sorted runs, on which introsort falls back to heapsort.
  std::ranges::stable_sort(values);
  values.erase(std::ranges::unique(values).begin(), values.end());
}

/// The distinct values of all parts, in ascending order.
template <typename T>
std::vector<T> merge_unique(const std::vector<std::vector<T>>& parts) {
  std::vector<T> values;
  for (const std::vector<T>& part : parts) {
    values.insert(values.end(), part.begin(), part.end());
  }
  sort_unique(values);
  return values;
}

}  // namespace ras
