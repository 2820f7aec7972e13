#pragma once

// The structure of a grid's AC equations, which every topology of that grid shares.

#include <array>
#include <complex>

#include "grid/ac/block_lu.hpp"
#include "grid/grid_model.hpp"

namespace ras {

using Complex = std::complex<double>;

/// A branch's pi model with its tap and phase shift. Index 0 is the from end, and 1 the to end.
struct TwoPort {
  std::array<BusIndex, 2> buses{};
  /// [i][j]: the current into end i for the voltage at end j.
  std::array<std::array<Complex, 2>, 2> admittances;
  /// Of each admittance among the elements of the bus admittance matrix.
  std::array<std::array<std::uint32_t, 2>, 2> element_indices{};
};

/// The position of one element of the bus admittance matrix.
struct AdmittanceElement {
  BusIndex column = 0;
  /// Of the Jacobian.
  std::uint32_t block = 0;
};

struct AcNetwork {
  std::vector<TwoPort> branches;
  /// The bus admittance matrix in compressed-row form. Each row starts with its diagonal.
  std::vector<std::uint32_t> row_starts;
  std::vector<AdmittanceElement> elements;
  /// A block's rows are the active and the reactive power of one bus. Its columns are the angle and
  /// the logarithm of the voltage of another.
  BlockPattern jacobian;
};

/// The model must have AC data.
AcNetwork make_ac_network(const GridModel& model);

/// Without the operator's recovery of infinite values, which is a branch in every inner loop.
inline Complex multiply_finite(Complex first, Complex second) {
  return {first.real() * second.real() - first.imag() * second.imag(),
          first.real() * second.imag() + first.imag() * second.real()};
}

}  // namespace ras
