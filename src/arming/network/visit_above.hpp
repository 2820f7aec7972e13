#pragma once

#include <Eigen/Core>

namespace ras {

/// Calls function(index) for each element of an Eigen vector that is above threshold, in ascending
/// order. Few are, so whole blocks are tested first.
void visit_above(const auto& values, float threshold, const auto& function) {
  constexpr Eigen::Index block_size = 32;
  for (Eigen::Index begin = 0; begin < values.size(); begin += block_size) {
    const Eigen::Index end = std::min(begin + block_size, values.size());
    if (end - begin == block_size &&
        values.template segment<block_size>(begin).maxCoeff() <= threshold) {
      continue;
    }
    for (Eigen::Index index = begin; index < end; ++index) {
      if (values[index] > threshold) {
        function(index);
      }
    }
  }
}

}  // namespace ras
