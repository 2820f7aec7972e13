#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

namespace ras {

/// The element at index floor(fraction * size) in ascending order. values must not be empty, and
/// fraction must be below 1.
template <typename T>
T select_quantile(std::vector<T> values, double fraction) {
  const auto quantile = values.begin() + std::ptrdiff_t(fraction * double(values.size()));
  std::ranges::nth_element(values, quantile);
  return *quantile;
}

}  // namespace ras
