#include "grid/ac/block_lu.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace ras {
namespace {

TEST(BlockLu, SolvesARandomMatrixWithFillInAndItsTranspose) {
  constexpr std::uint32_t size = 60;
  std::mt19937 random(size);
  const auto draw_value = [&] { return std::uniform_real_distribution(-1.0, 1.0)(random); };
  std::vector<std::vector<std::uint32_t>> neighbors(size);
  std::map<std::pair<std::uint32_t, std::uint32_t>, Block> matrix;
  for (std::uint32_t row = 0; row < size; ++row) {
    // A pivot with a diagonal of zeros is regular as a block.
    matrix[{row, row}] = {0, 20, -20, 0};
    for (std::uint32_t column = 0; column < row; ++column) {
      if (random() % 15 == 0) {
        neighbors[row].push_back(column);
        neighbors[column].push_back(row);
        std::ranges::generate(matrix[{row, column}], draw_value);
        std::ranges::generate(matrix[{column, row}], draw_value);
      }
    }
  }
  const BlockPattern pattern(neighbors);
  BlockLu factors(pattern);
  const std::span<Block> blocks = factors.reset_blocks();
  std::vector<BlockValue> expected(size);
  std::ranges::generate(expected, [&] { return BlockValue{draw_value(), draw_value()}; });
  std::vector<BlockValue> product(size);
  std::vector<BlockValue> transposed_product(size);
  for (const auto& [position, block] : matrix) {
    const auto [row, column] = position;
    blocks[pattern.find_block(row, column)] = block;
    for (std::size_t index = 0; index < block.size(); ++index) {
      product[row][index / 2] += block[index] * expected[column][index % 2];
      transposed_product[column][index % 2] += block[index] * expected[row][index / 2];
    }
  }
  ASSERT_TRUE(factors.factor_matrix());
  factors.solve_in_place(product);
  factors.solve_transposed_in_place(transposed_product);
  for (std::uint32_t index = 0; index < 2 * size; ++index) {
    EXPECT_NEAR(product[index / 2][index % 2], expected[index / 2][index % 2], 1e-12);
    EXPECT_NEAR(transposed_product[index / 2][index % 2], expected[index / 2][index % 2], 1e-12);
  }
}

TEST(BlockLu, RejectsASingularMatrix) {
  const BlockPattern pattern({{1}, {0}});
  BlockLu factors(pattern);
  std::ranges::fill(factors.reset_blocks(), Block{1, 0, 0, 1});
  EXPECT_FALSE(factors.factor_matrix());
}

}  // namespace
}  // namespace ras
