#pragma once

#include <Eigen/Core>
#include <span>

#include "grid/islands.hpp"

namespace ras {

struct BusInjection {
  BusIndex bus = 0;
  double power_mw = 0;
};

/// The factored susceptance matrix, L * D * L^T. One bus of each island is tied to ground by a
/// susceptance of 1, which fixes the island's angles; the tie carries nothing while the island's
/// injections sum to zero. Angles are in radians times base_mva.
class NetworkFactors {
 public:
  static constexpr int block_size = 16;
  /// One column for each bus, and one row for each right-hand side.
  using AngleBlock = Eigen::Array<float, block_size, Eigen::Dynamic>;

  /// is_closed is by branch. Throws InputError if the matrix is singular. similar may be null; its
  /// order of elimination is reused, which halves the time if few branches differ.
  NetworkFactors(const GridModel& model, const std::vector<bool>& is_closed,
                 const NetworkFactors* similar = nullptr);

  const Islands& get_islands() const { return islands_; }
  /// 0 for a branch out of service.
  double get_susceptance(std::size_t branch) const { return susceptances_[branch]; }

  /// Replaces the injection of each bus with its angle.
  void solve_angles(std::span<double> values) const;
  /// solve_angles for up to block_size cases with a few injections each, about 20 times faster for
  /// each. An angle is accurate to about 1e-6 of the largest, so differences of angles are not.
  void solve_block(std::span<const std::vector<BusInjection>> cases, AngleBlock& angles) const;

 private:
  /// An element of L below the diagonal.
  struct Entry {
    double value = 0;
    float rounded_value = 0;
    BusIndex bus = 0;
  };

  struct Column {
    BusIndex bus = 0;
    /// The range in entries_. The first entry is the parent in the elimination tree.
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
    double inverse_diagonal = 0;
  };

  std::span<const Entry> get_entries(const Column& column) const {
    return {entries_.data() + column.begin, entries_.data() + column.end};
  }
  /// The indices of the columns that forward substitution reaches, in ascending order.
  std::vector<std::uint32_t> list_reached_columns(
      std::span<const std::vector<BusInjection>> cases) const;

  Islands islands_;
  std::vector<double> susceptances_;
  /// In the order of elimination.
  std::vector<Column> columns_;
  std::vector<Entry> entries_;
  /// By bus.
  std::vector<std::uint32_t> column_indices_;
};

}  // namespace ras
