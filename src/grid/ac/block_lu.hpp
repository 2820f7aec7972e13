#pragma once

// LU factors of sparse matrices of 2 x 2 blocks that share one symmetric pattern. The pivots are
// the diagonal blocks in a fixed order, so a factorization only replays a list of block updates.
// journal/ac-speed.md compares it with KLU.

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace ras {

/// In row-major order.
using Block = std::array<double, 4>;
/// The two elements of a vector that belong to one block row.
using BlockValue = std::array<double, 2>;

/// The positions of the blocks, with their fill-in. Threads may share it.
class BlockPattern {
 public:
  /// neighbors is by block row: the columns of its blocks off the diagonal. It must be symmetric.
  explicit BlockPattern(const std::vector<std::vector<std::uint32_t>>& neighbors);

  /// The index in BlockLu::reset_blocks of a block of the pattern. On the diagonal, that is its
  /// row.
  std::uint32_t find_block(std::uint32_t row, std::uint32_t column) const;
  /// The rows, in the order of their elimination.
  const std::vector<std::uint32_t>& get_pivots() const { return pivots_; }

 private:
  friend class BlockLu;

  std::vector<std::uint32_t> pivots_;
  /// By row: its index in pivots_.
  std::vector<std::uint32_t> steps_;
  /// By step, and one more: where the later rows that its pivot touches start in later_rows_.
  std::vector<std::uint32_t> starts_;
  /// Within a step, in the order of elimination. Each has a block in U, and one in L.
  std::vector<std::uint32_t> later_rows_;
  /// For each step, and each ordered pair of its later rows: the block that it updates.
  std::vector<std::uint32_t> targets_;
};

class BlockLu {
 public:
  /// The pattern must outlive this.
  explicit BlockLu(const BlockPattern& pattern) : pattern_(&pattern) {}

  /// Starts a matrix of zeros, which the caller fills through the result.
  std::span<Block> reset_blocks();
  /// Replaces that matrix with its factors. Returns false if a pivot is singular.
  bool factor_matrix();
  void solve_in_place(std::span<BlockValue> right_side) const;
  void solve_transposed_in_place(std::span<BlockValue> right_side) const;

 private:
  const BlockPattern* pattern_;
  /// The diagonal, then U, then L. The factors are L times U with a unit diagonal, and the diagonal
  /// holds the inverses of the pivots of L.
  std::vector<Block> blocks_;
};

}  // namespace ras
