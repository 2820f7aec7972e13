#include "grid/network_factors.hpp"

#include <Eigen/SparseCholesky>
#include <algorithm>
#include <numeric>

#include "base/errors.hpp"
#include "base/vectorized.hpp"

namespace ras {

namespace {

using LowerFactor = Eigen::SparseMatrix<double>;

/// Columns are reordered within groups of this size, whose buses fit in the fastest cache.
constexpr std::ptrdiff_t group_size = 256;

/// In each group, the deepest columns of the elimination tree first, and those of one depth by
/// their length. Neighbors are then independent and have equal loop counts, so the processor
/// overlaps them.
std::vector<Eigen::Index> order_columns(const LowerFactor& lower) {
  std::vector<std::pair<int, Eigen::Index>> keys(lower.cols());
  for (Eigen::Index column = lower.cols() - 1; column >= 0; --column) {
    if (const LowerFactor::InnerIterator parent(lower, column); parent) {
      keys[column] = {keys[parent.row()].first + 1, lower.col(column).nonZeros()};
    }
  }
  std::vector<Eigen::Index> order(keys.size());
  std::iota(order.begin(), order.end(), 0);
  for (std::ptrdiff_t begin = 0; begin < std::ssize(order); begin += group_size) {
    std::ranges::stable_sort(order.begin() + begin,
                             order.begin() + std::min(begin + group_size, std::ssize(order)),
                             std::greater{}, [&](Eigen::Index column) { return keys[column]; });
  }
  return order;
}

/// A larger element of L loses more accuracy than solve_block has to spare. With positive
/// reactances none exceeds 1.
constexpr double max_stable_element = 30;
constexpr int max_reorder_count = 100;

struct Factorization {
  /// The bus of each column.
  Eigen::VectorXi buses;
  LowerFactor lower;
  Eigen::VectorXd diagonal;
};

/// LDLT does not pivot, and a series capacitor can cancel the other susceptances of a bus. Such a
/// bus is eliminated last, when its neighbors have changed its pivot.
Factorization factor_matrix(const Eigen::SparseMatrix<double>& matrix,
                            Eigen::PermutationMatrix<Eigen::Dynamic> order) {
  std::optional<Factorization> best;
  double best_max_element = HUGE_VAL;
  for (int count = 0; count <= max_reorder_count && best_max_element > max_stable_element;
       ++count) {
    Eigen::SparseMatrix<double> permuted(matrix.rows(), matrix.cols());
    permuted.selfadjointView<Eigen::Upper>() =
        matrix.selfadjointView<Eigen::Lower>().twistedBy(order.inverse().eval());
    const Eigen::SimplicialLDLT<LowerFactor, Eigen::Upper, Eigen::NaturalOrdering<int>> factors(
        permuted);
    const Eigen::VectorXd diagonal = factors.vectorD();
    Eigen::VectorXi& buses = order.indices();
    std::vector<bool> is_stable(buses.size(), true);
    if (factors.info() == Eigen::Success) {
      const LowerFactor& lower = factors.matrixL().nestedExpression();
      double max_element = 0;
      for (Eigen::Index column = 0; column < lower.cols(); ++column) {
        for (LowerFactor::InnerIterator entry(lower, column); entry; ++entry) {
          max_element = std::max(max_element, std::abs(entry.value()));
          if (std::abs(entry.value()) > max_stable_element) {
            is_stable[buses[column]] = false;
          }
        }
      }
      if (max_element < best_max_element) {
        best_max_element = max_element;
        best = {buses, lower, diagonal};
      }
    } else {
      // The factorization has stopped at its first zero pivot.
      is_stable[buses[std::find(diagonal.begin(), diagonal.end(), 0.0) - diagonal.begin()]] = false;
      for (Eigen::Index bus = 0; bus < buses.size() && count == 0; ++bus) {
        is_stable[bus] = is_stable[bus] && matrix.coeff(bus, bus) != 0;
      }
    }
    std::stable_partition(buses.begin(), buses.end(), [&](int bus) { return is_stable[bus]; });
  }
  if (!best) {
    throw InputError("the network equations are singular: negative reactances cancel others");
  }
  return std::move(*best);
}

}  // namespace

NetworkFactors::NetworkFactors(const GridModel& model, const std::vector<bool>& is_closed,
                               const NetworkFactors* similar)
    : islands_(find_islands(model, is_closed)), susceptances_(model.branches.size()) {
  std::vector<Eigen::Triplet<double, BusIndex>> triplets;
  for (std::size_t index = 0; index < model.branches.size(); ++index) {
    const Branch& branch = model.branches[index];
    if (is_closed[index]) {
      const double susceptance = susceptances_[index] = 1 / branch.reactance_pu;
      triplets.emplace_back(branch.from_bus, branch.from_bus, susceptance);
      triplets.emplace_back(branch.to_bus, branch.to_bus, susceptance);
      triplets.emplace_back(branch.from_bus, branch.to_bus, -susceptance);
      triplets.emplace_back(branch.to_bus, branch.from_bus, -susceptance);
    }
  }
  for (const BusIndex bus : islands_.first_buses) {
    triplets.emplace_back(bus, bus, 1.0);
  }
  const Eigen::Index bus_count = std::ssize(model.buses);
  Eigen::SparseMatrix<double> matrix(bus_count, bus_count);
  matrix.setFromTriplets(triplets.begin(), triplets.end());
  Eigen::PermutationMatrix<Eigen::Dynamic> order(bus_count);
  if (similar != nullptr) {
    std::ranges::transform(similar->columns_, order.indices().data(), &Column::bus);
  } else {
    Eigen::AMDOrdering<int>()(matrix, order);
  }
  const auto [buses, lower, diagonal] = factor_matrix(matrix, std::move(order));
  column_indices_.resize(bus_count);
  for (const Eigen::Index index : order_columns(lower)) {
    const auto begin = static_cast<std::uint32_t>(entries_.size());
    for (LowerFactor::InnerIterator entry(lower, index); entry; ++entry) {
      entries_.push_back({entry.value(), float(entry.value()), BusIndex(buses[entry.row()])});
    }
    column_indices_[buses[index]] = columns_.size();
    columns_.push_back(
        {BusIndex(buses[index]), begin, std::uint32_t(entries_.size()), 1 / diagonal[index]});
  }
}

void NetworkFactors::solve_angles(std::span<double> values) const {
  for (const Column& column : columns_) {
    if (const double pivot = values[column.bus]; pivot != 0) {
      for (const Entry& entry : get_entries(column)) {
        values[entry.bus] -= entry.value * pivot;
      }
    }
  }
  for (std::size_t index = columns_.size(); index-- > 0;) {
    const Column& column = columns_[index];
    double sum = values[column.bus] * column.inverse_diagonal;
    for (const Entry& entry : get_entries(column)) {
      sum -= entry.value * values[entry.bus];
    }
    values[column.bus] = sum;
  }
}

std::vector<std::uint32_t> NetworkFactors::list_reached_columns(
    std::span<const std::vector<BusInjection>> cases) const {
  std::vector<std::uint32_t> reached;
  std::vector<bool> is_reached(columns_.size());
  for (const std::vector<BusInjection>& injections : cases) {
    for (const BusInjection& injection : injections) {
      for (std::uint32_t index = column_indices_[injection.bus]; !is_reached[index];) {
        is_reached[index] = true;
        reached.push_back(index);
        if (const auto entries = get_entries(columns_[index]); !entries.empty()) {
          index = column_indices_[entries.front().bus];
        }
      }
    }
  }
  std::ranges::sort(reached);
  return reached;
}

/// Opposite injections cancel in the forward substitution, so it needs double precision, but it
/// visits few columns. The backward substitution takes weighted means, which floats do accurately.
void NetworkFactors::solve_block(std::span<const std::vector<BusInjection>> cases,
                                 AngleBlock& angles) const {
  RAS_CHECK(cases.size() <= block_size, "{} cases in a block of {}", cases.size(), block_size);
  const std::vector<std::uint32_t> reached = list_reached_columns(cases);
  std::vector<std::uint32_t> slots(columns_.size());
  for (std::uint32_t slot = 0; slot < reached.size(); ++slot) {
    slots[columns_[reached[slot]].bus] = slot;
  }
  using ForwardBlock = Eigen::Array<double, block_size, Eigen::Dynamic>;
  ForwardBlock forward = ForwardBlock::Zero(block_size, std::ssize(reached));
  for (Eigen::Index row = 0; row < std::ssize(cases); ++row) {
    for (const auto [bus, power_mw] : cases[row]) {
      forward(row, slots[bus]) += power_mw;
    }
  }
  for (Eigen::Index slot = 0; slot < forward.cols(); ++slot) {
    const Eigen::Array<double, block_size, 1> pivot = forward.col(slot);
    for (const Entry& entry : get_entries(columns_[reached[slot]])) {
      forward.col(slots[entry.bus]) -= entry.value * pivot;
    }
    forward.col(slot) *= columns_[reached[slot]].inverse_diagonal;
  }

  angles.resize(Eigen::NoChange, std::ssize(columns_));
  const AngleBlock scaled = forward.cast<float>();
  run_vectorized([&, values = angles.data()] {
    Eigen::Index slot = scaled.cols();
    for (std::size_t index = columns_.size(); index-- > 0;) {
      const Column& column = columns_[index];
      std::array<float, block_size> sums{};
      if (slot > 0 && reached[slot - 1] == index) {
        --slot;
#pragma GCC unroll 16
        for (int row = 0; row < block_size; ++row) {
          sums[row] = scaled(row, slot);
        }
      }
      for (const Entry& entry : get_entries(column)) {
        const float* const known = values + std::size_t{entry.bus} * block_size;
#pragma GCC unroll 16
        for (int row = 0; row < block_size; ++row) {
          sums[row] -= entry.rounded_value * known[row];
        }
      }
#pragma GCC unroll 16
      for (int row = 0; row < block_size; ++row) {
        values[std::size_t{column.bus} * block_size + row] = sums[row];
      }
    }
  });
}

}  // namespace ras
