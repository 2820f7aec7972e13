#pragma once

// The structure of a grid's AC equations, which every topology of that grid shares.

#include <array>
#include <complex>

#include "grid/ac/sparse_lu.hpp"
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

struct AcNetwork {
  std::vector<TwoPort> branches;
  /// The bus admittance matrix in compressed-column form.
  std::vector<std::uint32_t> column_starts;
  std::vector<BusIndex> rows;
  /// Its angle is 0, and the slack takes that angle's index among the unknowns.
  BusIndex reference_bus = 0;
  /// The Jacobian. Unknowns 2b and 2b + 1 are the angle and the logarithm of the voltage of bus b,
  /// and those rows are its active and reactive power.
  SparsePattern jacobian;
};

/// The model must have AC data.
AcNetwork make_ac_network(const GridModel& model, BusIndex reference_bus);

}  // namespace ras
