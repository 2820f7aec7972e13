#include "grid/ac/block_lu.hpp"

#include <Eigen/OrderingMethods>
#include <Eigen/SparseCore>
#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/vectorized.hpp"

namespace ras {
namespace {

std::vector<std::uint32_t> order_pivots(const std::vector<std::vector<std::uint32_t>>& neighbors) {
  const auto size = static_cast<int>(neighbors.size());
  std::vector<Eigen::Triplet<double>> elements;
  for (int row = 0; row < size; ++row) {
    elements.emplace_back(row, row, 1);
    for (const std::uint32_t column : neighbors[row]) {
      elements.emplace_back(row, column, 1);
    }
  }
  Eigen::SparseMatrix<double> matrix(size, size);
  matrix.setFromTriplets(elements.begin(), elements.end());
  Eigen::AMDOrdering<int>::PermutationType permutation;
  Eigen::AMDOrdering<int>()(matrix, permutation);
  return {permutation.indices().begin(), permutation.indices().end()};
}

BlockValue multiply_block(const Block& block, const BlockValue& value) {
  return {block[0] * value[0] + block[1] * value[1], block[2] * value[0] + block[3] * value[1]};
}

BlockValue multiply_transposed_block(const Block& block, const BlockValue& value) {
  return {block[0] * value[0] + block[2] * value[1], block[1] * value[0] + block[3] * value[1]};
}

void subtract_value(const BlockValue& value, BlockValue& total) {
  total = {total[0] - value[0], total[1] - value[1]};
}

/// Subtracts lower times each of the blocks of upper from the next block that targets names.
void update_row(const Block& lower, std::span<const Block> upper, const std::uint32_t* targets,
                Block* blocks) {
  using Vector = double __attribute__((vector_size(sizeof(Block))));
  const Vector same_row = {lower[0], lower[0], lower[3], lower[3]};
  const Vector other_row = {lower[1], lower[1], lower[2], lower[2]};
  for (const Block& block : upper) {
    Vector factor;
    Vector target;
    double* const destination = blocks[*targets++].data();
    std::memcpy(&factor, block.data(), sizeof(Block));
    std::memcpy(&target, destination, sizeof(Block));
    target -= same_row * factor + other_row * __builtin_shufflevector(factor, factor, 2, 3, 0, 1);
    std::memcpy(destination, &target, sizeof(Block));
  }
}

}  // namespace

BlockPattern::BlockPattern(const std::vector<std::vector<std::uint32_t>>& neighbors)
    : pivots_(order_pivots(neighbors)), steps_(neighbors.size()), starts_{0} {
  for (std::uint32_t step = 0; step < pivots_.size(); ++step) {
    steps_[pivots_[step]] = step;
  }
  // The later rows of a step pass to the first of them, which is its parent in the elimination
  // tree.
  std::vector<std::vector<std::uint32_t>> later_steps(pivots_.size());
  for (std::uint32_t step = 0; step < pivots_.size(); ++step) {
    std::vector<std::uint32_t> later = std::move(later_steps[step]);
    for (const std::uint32_t row : neighbors[pivots_[step]]) {
      if (steps_[row] > step) {
        later.push_back(steps_[row]);
      }
    }
    std::ranges::sort(later);
    later.erase(std::unique(later.begin(), later.end()), later.end());
    if (!later.empty()) {
      std::vector<std::uint32_t>& parent = later_steps[later.front()];
      parent.insert(parent.end(), later.begin() + 1, later.end());
    }
    for (const std::uint32_t other : later) {
      later_rows_.push_back(pivots_[other]);
    }
    starts_.push_back(later_rows_.size());
  }
  for (std::uint32_t step = 0; step < pivots_.size(); ++step) {
    for (std::uint32_t row = starts_[step]; row < starts_[step + 1]; ++row) {
      for (std::uint32_t column = starts_[step]; column < starts_[step + 1]; ++column) {
        targets_.push_back(find_block(later_rows_[row], later_rows_[column]));
      }
    }
  }
}

std::uint32_t BlockPattern::find_block(std::uint32_t row, std::uint32_t column) const {
  if (row == column) {
    return row;
  }
  const auto [first_step, second_step] = std::minmax(steps_[row], steps_[column]);
  const auto found = std::ranges::lower_bound(
      later_rows_.begin() + starts_[first_step], later_rows_.begin() + starts_[first_step + 1],
      second_step, {}, [&](std::uint32_t later) { return steps_[later]; });
  const std::size_t offset = steps_[row] < steps_[column] ? 0 : later_rows_.size();
  return pivots_.size() + offset + (found - later_rows_.begin());
}

std::span<Block> BlockLu::reset_blocks() {
  blocks_.assign(pattern_->pivots_.size() + 2 * pattern_->later_rows_.size(), Block{});
  return blocks_;
}

bool BlockLu::factor_matrix() {
  return run_vectorized([&pattern = *pattern_, blocks = blocks_.data()] {
    Block* const upper = blocks + pattern.pivots_.size();
    const Block* const lower = upper + pattern.later_rows_.size();
    const std::uint32_t* targets = pattern.targets_.data();
    for (std::size_t step = 0; step < pattern.pivots_.size(); ++step) {
      Block& pivot = blocks[pattern.pivots_[step]];
      const double scale = 1 / (pivot[0] * pivot[3] - pivot[1] * pivot[2]);
      if (!std::isfinite(scale)) {
        return false;
      }
      const Block inverse = {scale * pivot[3], -scale * pivot[1], -scale * pivot[2],
                             scale * pivot[0]};
      pivot = inverse;
      const std::span row(upper + pattern.starts_[step], upper + pattern.starts_[step + 1]);
      for (Block& block : row) {
        const BlockValue first = multiply_block(inverse, {block[0], block[2]});
        const BlockValue second = multiply_block(inverse, {block[1], block[3]});
        block = {first[0], second[0], first[1], second[1]};
      }
      for (const Block& block : std::span(lower + pattern.starts_[step], row.size())) {
        update_row(block, row, targets, blocks);
        targets += row.size();
      }
    }
    return true;
  });
}

void BlockLu::solve_in_place(std::span<BlockValue> right_side) const {
  const BlockPattern& pattern = *pattern_;
  const Block* const upper = blocks_.data() + pattern.pivots_.size();
  const Block* const lower = upper + pattern.later_rows_.size();
  for (std::size_t step = 0; step < pattern.pivots_.size(); ++step) {
    const std::uint32_t row = pattern.pivots_[step];
    const BlockValue value = right_side[row] = multiply_block(blocks_[row], right_side[row]);
    for (std::uint32_t index = pattern.starts_[step]; index < pattern.starts_[step + 1]; ++index) {
      subtract_value(multiply_block(lower[index], value), right_side[pattern.later_rows_[index]]);
    }
  }
  for (std::size_t step = pattern.pivots_.size(); step-- > 0;) {
    BlockValue value = right_side[pattern.pivots_[step]];
    for (std::uint32_t index = pattern.starts_[step]; index < pattern.starts_[step + 1]; ++index) {
      subtract_value(multiply_block(upper[index], right_side[pattern.later_rows_[index]]), value);
    }
    right_side[pattern.pivots_[step]] = value;
  }
}

void BlockLu::solve_transposed_in_place(std::span<BlockValue> right_side) const {
  const BlockPattern& pattern = *pattern_;
  const Block* const upper = blocks_.data() + pattern.pivots_.size();
  const Block* const lower = upper + pattern.later_rows_.size();
  for (std::size_t step = 0; step < pattern.pivots_.size(); ++step) {
    const BlockValue value = right_side[pattern.pivots_[step]];
    for (std::uint32_t index = pattern.starts_[step]; index < pattern.starts_[step + 1]; ++index) {
      subtract_value(multiply_transposed_block(upper[index], value),
                     right_side[pattern.later_rows_[index]]);
    }
  }
  for (std::size_t step = pattern.pivots_.size(); step-- > 0;) {
    const std::uint32_t row = pattern.pivots_[step];
    BlockValue value = right_side[row];
    for (std::uint32_t index = pattern.starts_[step]; index < pattern.starts_[step + 1]; ++index) {
      subtract_value(
          multiply_transposed_block(lower[index], right_side[pattern.later_rows_[index]]), value);
    }
    right_side[row] = multiply_transposed_block(blocks_[row], value);
  }
}

}  // namespace ras
