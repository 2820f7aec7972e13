#pragma once

// The matrix of how each row of a flow vector responds to a shed at each bus. It is dense, and
// takes a gigabyte at 12,000 substations, so it is never stored whole: a product with it is one
// sparse solve, and so is each of its rows and columns, which are kept once they have been used.

#include "arming/network/lazy_value.hpp"
#include "grid/network_factors.hpp"
#include "grid/power_flow.hpp"

namespace ras {

using FlowVector = Eigen::VectorXf;
/// A few rows of the matrix, which are processed together. Columns are buses, or sums over them.
using RowBlock = NetworkFactors::AngleBlock;
using BlockColumn = Eigen::Array<float, NetworkFactors::block_size, 1>;
inline constexpr std::size_t row_block_size = NetworkFactors::block_size;

struct ScaledVector {
  float weight = 0;
  const float* values = nullptr;
};

/// Adds vectors of the size of sum to it, several in each pass.
void add_scaled_vectors(std::span<const ScaledVector> vectors, FlowVector& sum);

/// Const methods may be called from several threads.
class ShedSensitivities {
 public:
  /// The rows are the branches and then the element of each contingency, in MW until scale_row.
  /// source is null, or has every branch in MW. Rows and columns are then taken from it, and not
  /// solved. It and power_flow must outlive this.
  ShedSensitivities(const GridModel& model, const PowerFlow& power_flow,
                    std::span<const std::uint32_t> branches,
                    const ShedSensitivities* source = nullptr);

  Eigen::Index get_row_count() const { return std::ssize(rows_); }
  std::size_t get_bus_count() const { return bus_count_; }
  /// Must precede the first get_row and add_effect.
  void scale_row(std::uint32_t row, double factor);

  /// Adds the effect of the injections, and of the generators' response, to a flow vector.
  void add_effect(std::span<const BusInjection> injections, FlowVector& effect) const;
  /// add_effect for a few buses that are likely to recur, whose columns are then worth keeping.
  void add_recurring_effect(std::span<const BusInjection> injections, FlowVector& effect) const;
  /// The effect alone, in double precision.
  Eigen::VectorXd solve_effect(std::span<const BusInjection> injections) const;
  /// By bus: the effect of 1 MW. Computed on first use.
  const Eigen::ArrayXf& get_row(std::uint32_t row) const;
  /// By row: the effect of 1 MW at the bus. Computed on first use.
  const Eigen::ArrayXf& get_column(BusIndex bus) const;
  /// Adds a vector in the rows of the source to one in these rows.
  void add_source_vector(const float* source_values, float* values) const;
  /// Up to row_block_size rows, each times factor. The rest of the block is 0.
  void compute_block(std::span<const std::uint32_t> rows, double factor, RowBlock& block) const;

 private:
  /// The value of a row, for injections that leave through the ground tie, is
  ///   weight * (angle[from_bus] - angle[to_bus]) + response * (the sum of the island's injections)
  struct Row {
    BusIndex from_bus = 0;
    BusIndex to_bus = 0;
    std::uint32_t island = 0;
    double weight = 0;
    double response = 0;
  };

  /// nullopt if a solve is faster.
  std::optional<std::vector<ScaledVector>> list_columns(
      std::span<const BusInjection> injections) const;
  template <typename Scalar>
  void add_solved_effect(std::span<const BusInjection> injections, Scalar* effect) const;
  /// The matrix is symmetric, so the angles after these injections are the row times factor.
  std::vector<BusInjection> list_adjoint_injections(std::uint32_t row, double factor) const;

  const PowerFlow& power_flow_;
  std::size_t bus_count_;
  std::vector<Row> rows_;
  const ShedSensitivities* source_;
  /// By row: its index in the source, and the factor from there.
  std::vector<std::uint32_t> source_rows_;
  std::vector<float> scales_;
  std::vector<LazyValue<Eigen::ArrayXf>> cached_rows_;
  std::vector<LazyValue<Eigen::ArrayXf>> cached_columns_;
};

}  // namespace ras
